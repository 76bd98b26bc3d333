#include "os/supervisor/spawn.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "os/brief.hpp"

namespace tidal::os {
namespace {

constexpr int executable_descriptor = inherited::demo + 1;
constexpr int first_unused_descriptor = executable_descriptor + 1;

// Runs in the parent's memory while the parent waits, so it may only make system calls. posix_spawn
// would do, if it could ask for the death signal; fork would copy the supervisor's page tables.
[[noreturn]] void become(char* const* arguments, std::array<int, 5> descriptors, pid_t parent) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) ::_exit(1);
  ::setpgid(0, 0);
  (void)std::signal(SIGTTOU, SIG_IGN);  // so that it may still complain to the terminal

  // In two steps, as one's number may be another's destination.
  for (int& number : descriptors) number = ::fcntl(number, F_DUPFD, first_unused_descriptor);
  int destination = inherited::brief;
  for (const int number : descriptors) {
    if (::dup2(number, destination) < 0) ::close(destination);
    ++destination;
  }
  ::closefrom(first_unused_descriptor);

  sigset_t none;
  ::sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
  ::fcntl(executable_descriptor, F_SETFD, FD_CLOEXEC);
  ::fexecve(executable_descriptor, arguments, environ);
  ::_exit(1);
}

}  // namespace

std::optional<pid_t> spawn(const Recipe& recipe) {
  std::string program = recipe.program;
  std::string title = recipe.title;
  const std::array<char*, 3> arguments{program.data(), title.data(), nullptr};
  const std::array descriptors{recipe.brief, recipe.records, recipe.lab.value_or(-1),
                               recipe.demo.value_or(-1), recipe.executable};
  const pid_t parent = ::getpid();

  const pid_t child = ::vfork();                                  // NOLINT(*vfork*): see `become`
  if (child == 0) become(arguments.data(), descriptors, parent);  // NOLINT(*Vfork*)
  return child > 0 ? std::optional{child} : std::nullopt;
}

}  // namespace tidal::os
