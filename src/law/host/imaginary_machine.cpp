#include "law/host/imaginary_machine.hpp"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cerrno>
#include <span>

#include "law/host/layout.hpp"

namespace tidal::law {
namespace {

template <typename Answer>
greg_t put(greg_t address, const Answer& answer) {
  if (address != 0) *at_address<Answer>(address) = answer;
  return 0;
}

std::span<char> buffer_in(const Arguments& arguments) {
  return {at_address<char>(arguments[0]), static_cast<std::size_t>(arguments[1])};
}

greg_t name_working_folder(std::span<char> room) {
  if (room.size() <= working_folder.size()) return -ERANGE;
  *std::ranges::copy(working_folder, room.begin()).out = '\0';
  return static_cast<greg_t>(working_folder.size()) + 1;
}

// Knuth's linear congruential generator. Its state is part of the library's.
greg_t fill_randomly(std::span<char> room) {
  std::uint64_t& state = heap_header().random_state;
  for (char& each : room) {
    state = state * 6'364'136'223'846'793'005U + 1'442'695'040'888'963'407U;
    each = static_cast<char>(state >> 56);
  }
  return std::ssize(room);
}

}  // namespace

std::optional<greg_t> answer_about_the_machine(int call, const Arguments& arguments) {
  using Memory = struct sysinfo;
  constexpr std::uint64_t one_core = 1;
  switch (call) {
    case SYS_sysinfo:
      return put(arguments[0], Memory{.totalram = heap_limit_bytes,
                                      .freeram = heap_limit_bytes,
                                      .procs = 1,
                                      .mem_unit = 1});
    case SYS_uname: return put(arguments[0], utsname{"Linux", "tidal", "6.1.0", "", "x86_64"});
    case SYS_prlimit64: return put(arguments[3], rlimit{stack_bytes, stack_bytes});
    case SYS_sched_getaffinity: return put(arguments[2], one_core) + greg_t{sizeof one_core};
    case SYS_getcwd: return name_working_folder(buffer_in(arguments));
    case SYS_getrandom: return fill_randomly(buffer_in(arguments));
    case SYS_getpid:
    case SYS_getppid:
    case SYS_gettid:
    case SYS_getuid:
    case SYS_geteuid:
    case SYS_getgid:
    case SYS_getegid: return 1;
    case SYS_umask:
    case SYS_sched_yield: return 0;
    case SYS_statx:
    case SYS_faccessat2: return -ENOSYS;  // libc then makes the older call
    default: return std::nullopt;
  }
}

}  // namespace tidal::law
