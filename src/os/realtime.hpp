// What a thread needs to meet its deadlines: real-time priority, a fixed core, and
// ways to share state with other threads without waiting for them. Priority and pinning help only
// together: a pinned thread without priority waits behind whatever else runs on its core.
#pragma once

#include <semaphore.h>
#include <sys/types.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <string_view>
#include <vector>

#include "core/base/time.hpp"
#include "os/clocks.hpp"

namespace tidal::os {

using Core = int;

// SCHED_FIFO priorities. A drill's own threads run above all of these.
inline constexpr int overrunning_priority = 15;
inline constexpr int late_law_priority = 16;
inline constexpr int joiner_priority = 17;
inline constexpr int joiner_library_priority = 18;
inline constexpr int lowest_controller_priority = 19;  // see core/schedule/precedence.hpp
inline constexpr int controller_priority = 50;         // that of the first group
inline constexpr int library_priority = 51;
inline constexpr int watch_priority = 55;
inline constexpr int plant_priority = 60;

// The cores that this process may run on.
std::vector<Core> allowed_cores();

bool may_run_in_real_time();
inline constexpr std::string_view how_to_get_real_time =
    "allow it with LimitRTPRIO=60 in a systemd unit, or with `sudo prlimit --rtprio=60 --pid $$` "
    "in a shell";

// These apply to the calling thread, and return whether they worked. Threads that it starts later
// inherit its cores, but not its priority.
bool raise_to_real_time(int priority, pid_t thread = 0);
bool pin_to(const std::vector<Core>& cores, pid_t thread = 0);  // 0 is the calling thread
bool pin_to(Core core, pid_t thread = 0);                       // this one allocates nothing

int priority_of(pid_t thread);  // zero for an ordinary thread
Duration cpu_time_of(pid_t process);

// Prepares the calling thread to run the cycle. Without the right to real-time priority, it remains
// an ordinary thread and is not pinned.
void become_cycle_thread(Core core, int priority);

// Has the kernel kill this process if one of its real-time threads runs for this long without
// sleeping. That frees its core even while no supervisor does.
void limit_real_time_runs(Duration longest);

// Asks the kernel to cache a program's file in huge pages. A process started from that file then
// needs one page table entry for all its code, which saves a controller a twelfth of its CPU
// (journal/cpu.md). Does nothing if the kernel or the file system cannot do it.
void load_in_huge_pages(const std::filesystem::path& program);

// For a thread that is about to end, or the main thread of a process that is about to be killed. A
// process frees its memory at the priority that it dies with, which would hold up its core.
void leave_real_time(pid_t thread = 0);

// Interrupts a controller's sleep, or makes its LawGuard check a law that is running.
inline constexpr int wake_signal = SIGURG;

// Lets a real-time thread wake a slower one, without taking a lock. This is not
// std::counting_semaphore, whose waiters spin and can miss a release in libstdc++ 12.
class Semaphore {
 public:
  Semaphore() { ::sem_init(&semaphore_, 0, 0); }
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;
  ~Semaphore() { ::sem_destroy(&semaphore_); }

  void post() { ::sem_post(&semaphore_); }

  // Consumes all posts so far. May return early, so the caller must check its own condition.
  void wait_until(TrueTime deadline = TrueTime::max()) {
    const timespec until = to_timespec(deadline.time_since_epoch());
    ::sem_clockwait(&semaphore_, CLOCK_MONOTONIC, &until);
    while (::sem_trywait(&semaphore_) == 0) {
    }
  }

 private:
  sem_t semaphore_{};
};

}  // namespace tidal::os
