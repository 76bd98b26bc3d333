#include "os/realtime.hpp"

#include <fcntl.h>
#include <link.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <span>
#include <thread>

#include "os/system.hpp"

namespace tidal::os {
namespace {

int load_and_lock(dl_phdr_info* object, std::size_t /*size*/, void* /*context*/) {
  for (const auto& segment : std::span{object->dlpi_phdr, object->dlpi_phnum}) {
    const auto* start = std::bit_cast<const void*>(object->dlpi_addr + segment.p_vaddr);
    if (segment.p_type == PT_LOAD) ::mlock(start, segment.p_memsz);
  }
  return 0;
}

// Since Linux 6.12 an ordinary thread may ask for short time slices, and then runs sooner after it
// wakes. Earlier kernels ignore the request. The C library has no declaration of it.
void ask_for_short_slices() {
  struct SchedulingAttributes {
    std::uint32_t size = sizeof(SchedulingAttributes);
    std::uint32_t policy = SCHED_OTHER;
    std::uint64_t flags = 0;
    std::int32_t nice = ::getpriority(PRIO_PROCESS, 0);
    std::uint32_t priority = 0;
    std::uint64_t runtime_ns = 100'000;
    std::uint64_t deadline_ns = 0;
    std::uint64_t period_ns = 0;
  };
  const SchedulingAttributes attributes;
  if (::sched_getscheduler(0) == SCHED_OTHER) ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

std::vector<Core> allowed_cores() {
  cpu_set_t set;
  ::sched_getaffinity(0, sizeof set, &set);
  std::vector<Core> cores;
  for (Core core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

bool may_run_in_real_time() {
  bool allowed = false;
  std::thread{[&] { allowed = raise_to_real_time(plant_priority); }}.join();
  return allowed;
}

bool raise_to_real_time(int priority, pid_t thread) {
  const sched_param parameters{.sched_priority = priority};
  return ::sched_setscheduler(thread, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters) == 0;
}

int priority_of(pid_t thread) {
  sched_param parameters{};
  ::sched_getparam(thread, &parameters);
  return parameters.sched_priority;
}

Duration cpu_time_of(pid_t process) {
  clockid_t clock{};
  timespec used{};
  if (::clock_getcpuclockid(process, &clock) == 0) ::clock_gettime(clock, &used);
  return to_duration(used);
}

bool pin_to(Core core, pid_t thread) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(core, &set);
  return ::sched_setaffinity(thread, sizeof set, &set) == 0;
}

bool pin_to(const std::vector<Core>& cores, pid_t thread) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const Core core : cores) CPU_SET(core, &set);
  return ::sched_setaffinity(thread, sizeof set, &set) == 0;
}

void become_cycle_thread(Core core, int priority) {
  // Each of these may fail harmlessly. They keep memory from being paged out, load the code that
  // runs only after a fault, and remove the 50 us of timer slack that an ordinary thread has.
  ::mlockall(MCL_CURRENT | MCL_ONFAULT);
  ::dl_iterate_phdr(load_and_lock, nullptr);
  ::prctl(PR_SET_TIMERSLACK, 1UL);
  if (raise_to_real_time(priority)) {
    pin_to(core);
  } else {
    ask_for_short_slices();
  }
}

void limit_real_time_runs(Duration longest) {
  const auto us = static_cast<rlim_t>(longest / 1us);
  const rlimit limit{us, us};
  ::setrlimit(RLIMIT_RTTIME, &limit);
}

void load_in_huge_pages(const std::filesystem::path& program) {
  constexpr int collapse = 25;  // MADV_COLLAPSE, which the C library may not know yet
  const Descriptor file{::open(program.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file.is_open()) return;
  // Pages that have yet to be written cannot be moved. Unlike a sync, this waits for the disk only
  // if there are such pages, which there are not at a boot or after a package's installation.
  ::sync_file_range(file.number(), 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  const auto size = static_cast<std::size_t>(::lseek(file.number(), 0, SEEK_END));
  void* start = ::mmap(nullptr, size, PROT_READ | PROT_EXEC, MAP_PRIVATE, file.number(), 0);
  if (start == MAP_FAILED) return;
  ::madvise(start, size, collapse);
  ::munmap(start, size);
}

void leave_real_time(pid_t thread) {
  const sched_param ordinary{};
  ::sched_setscheduler(thread, SCHED_OTHER | SCHED_RESET_ON_FORK, &ordinary);
}

}  // namespace tidal::os
