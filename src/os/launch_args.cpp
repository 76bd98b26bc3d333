#include "os/launch_args.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <thread>

namespace tidal::os {
namespace {

// A descriptor number that the supervisor left closed may have been taken before `main`, by a
// preloaded library. The supervisor's descriptors can be recognized: they are unlinked files.
bool is_inherited(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink == 0;
}

constexpr int executable_descriptor = inherited::libraries + 1;
constexpr int first_unused_descriptor = executable_descriptor + 1;

// Runs after vfork, in the parent's memory, so it may only make system calls. posix_spawn cannot
// set the parent-death signal, and fork would copy the supervisor's page tables.
[[noreturn]] void exec_child(char* const* arguments, std::array<int, 8> descriptors, pid_t parent) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) ::_exit(1);
  ::setpgid(0, 0);
  (void)std::signal(SIGTTOU, SIG_IGN);  // so that the child can still print to the terminal

  // Renumber in two steps, because one descriptor's number may be another's destination.
  for (int& number : descriptors) number = ::fcntl(number, F_DUPFD, first_unused_descriptor);
  int destination = inherited::args;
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

static_assert(std::is_trivially_copyable_v<NodeConfig>);

SharedArgs::SharedArgs(std::size_t max_configs)
    : file_(create_memory(sizeof(ArgsHeader), "launch-args")),
      mapping_(descriptor(), window_for(max_configs)) {
  header().max_configs = max_configs;
}

SharedArgs::SharedArgs(Descriptor inherited)
    : file_(std::move(inherited)), mapping_(descriptor(), [this] {
        const Mapping first{descriptor(), window_for(0)};
        return window_for(reinterpret_cast<const ArgsHeader*>(first.bytes().data())->max_configs);
      }()) {}

void SharedArgs::publish(Bytes args, std::span<const NodeConfig> node_configs) {
  ensure(node_configs.size() <= header().max_configs, "a process cannot gain a node");
  const std::size_t args_offset = window_for(node_configs.size()).bytes;
  reserve_memory(file_, args_offset + args.size());
  const Mapping entire{descriptor(), {0, args_offset + args.size()}};
  ++header().version;
  std::ranges::copy(std::as_bytes(node_configs), &entire.bytes()[sizeof(ArgsHeader)]);
  std::ranges::copy(args, entire.bytes().subspan(args_offset).begin());
  header().node_configs = node_configs.size();
  header().args_bytes = args.size();
  ++header().version;
}

SharedArgs::VersionedArgs SharedArgs::read() const {
  for (;; std::this_thread::sleep_for(1ms)) {
    VersionedArgs copy{version()};
    copy.args.resize(header().args_bytes);
    const auto offset = static_cast<off_t>(window_for(header().node_configs).bytes);
    const auto got = ::pread(descriptor(), copy.args.data(), copy.args.size(), offset);
    if (copy.version % 2 != 0 || version() != copy.version) continue;
    ensure(got == std::ssize(copy.args), "the launch arguments are shorter than their header says");
    return copy;
  }
}

MemoryWindow SharedArgs::window_for(std::size_t node_configs) {
  return {0, sizeof(ArgsHeader) + node_configs * sizeof(NodeConfig)};
}

void SharedArgs::copy_configs_of(NodeId node, std::vector<NodeConfig>& units) const {
  const std::span all{reinterpret_cast<const NodeConfig*>(&header() + 1), header().node_configs};
  units.clear();
  for (auto each = std::ranges::lower_bound(all, node, {}, &NodeConfig::self);
       each != all.end() && each->node() == node && units.size() < units.capacity(); ++each) {
    units.push_back(*each);
  }
}

ChildContext::ChildContext() {
  if (!is_inherited(inherited::args)) refuse();
  shared_args_.emplace(Descriptor{inherited::args});
  if (is_inherited(inherited::lab)) {
    lab_ = std::make_unique<LabMemory>(Descriptor{inherited::lab});
  }
  if (is_inherited(inherited::demo)) {
    demo_ = std::make_unique<DemoMailbox>(Descriptor{inherited::demo});
  }
}

RecordRing ChildContext::ring(MemoryWindow records) const {
  const Mapping& mapping = mappings_.emplace_back(inherited::records, records);
  mapping.populate();
  return RecordRing{mapping.bytes()};
}

RetainedMemory ChildContext::retained_memory() {
  if (!is_inherited(inherited::retained)) refuse();
  return RetainedMemory{Descriptor{inherited::retained}};
}

void ChildContext::refuse() {
  throw InputError("this program is started by `tidal up` or `tidal host` of the same build");
}

int run_child(const char* name, void (*program)(const ChildContext&)) {
  ::prctl(PR_SET_NAME, name);  // or `top` would show the number of the descriptor it was run from
  try {
    program(ChildContext{});
    return 0;
  } catch (const InputError& error) {
    (void)std::fprintf(stderr, "%s: %s\n", name, error.what());
    return 2;
  } catch (const std::system_error& error) {  // which may pass, so the child is started again
    (void)std::fprintf(stderr, "%s: %s\n", name, error.what());
    return 1;
  }
}

std::optional<pid_t> spawn(const SpawnOptions& options) {
  std::string program = options.program;
  std::string title = options.title;
  const std::array<char*, 3> arguments{program.data(), title.data(), nullptr};
  const std::array descriptors{options.args,
                               options.records,
                               options.lab.value_or(-1),
                               options.demo.value_or(-1),
                               options.retained.value_or(-1),
                               options.statuses.value_or(-1),
                               options.libraries.value_or(-1),
                               options.executable};
  const pid_t parent = ::getpid();

  const pid_t child = ::vfork();  // NOLINT(*vfork*): see `exec_child`
  if (child == 0) exec_child(arguments.data(), descriptors, parent);  // NOLINT(*Vfork*)
  return child > 0 ? std::optional{child} : std::nullopt;
}

}  // namespace tidal::os
