// Real-time priority and pinning. They help only together: a pinned thread without priority waits
// behind whatever else runs on its core.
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

// SCHED_FIFO priorities. A drill's own threads go above them all.
inline constexpr int joiner_priority = 49;
inline constexpr int controller_priority = 50;
inline constexpr int migrator_priority = 55;
inline constexpr int plant_priority = 60;

// The cores that this process may run on.
std::vector<Core> allowed_cores();

bool may_run_in_real_time();
inline constexpr std::string_view how_to_get_real_time =
    "allow it with LimitRTPRIO=60 in a systemd unit, or with `sudo prlimit --rtprio=60 --pid $$` "
    "in a shell";

// These apply to the calling thread, and say whether they worked. Threads that it goes on to start
// inherit the core, but not the priority.
bool raise_to_real_time(int priority);
bool pin_to(const std::vector<Core>& cores, pid_t thread = 0);  // or to the one named

// Readies the calling thread to keep a timetable. Without the right to real-time priority it stays
// an ordinary thread, and is not pinned.
void become_cycle_thread(Core core, int priority);

// Asks the kernel to cache a program's file in huge pages. A process that is then started from it
// finds all its code by one entry of its page tables, and that saves a controller a twelfth of its
// CPU (journal/cpu.md). Not every kernel and file system can, and then nothing changes.
void load_in_huge_pages(const std::filesystem::path& program);

// For a thread that is about to end, or for the first thread of a process that is about to be
// killed. A process frees its memory at the priority that it dies with, and would hold up its core.
void leave_real_time(pid_t thread = 0);

// When a replica is next due to wake, kept where its supervisor can see that it is late.

// All zeros until the replica first sleeps.
struct WakeDeadline {
  std::atomic<pid_t> thread = 0;
  std::atomic<TrueTime> due;
  std::atomic<TrueTime> arrived;  // when it first ended a wake on its present core

  // When a move that was made between these times had surely taken effect. The mover may have
  // stalled since, or may have waited all along for a replica that was stuck on its old core.
  // Only the replica can tell which.
  [[nodiscard]] TrueTime moved_by(TrueTime before, TrueTime after) const {
    const TrueTime seen = arrived;
    return before < seen && seen < after ? seen : after;
  }
};

// Ends a replica's sleep, or has its LawGuard look at a law that is running.
inline constexpr int wake_signal = SIGURG;

// Lets a cycle's thread wake a slower one. Ringing takes no lock, so it can never be made to wait.

// Not std::counting_semaphore, whose waiters spin and can miss a release in libstdc++ 12.
class Semaphore {
 public:
  Semaphore() { ::sem_init(&semaphore_, 0, 0); }
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;
  ~Semaphore() { ::sem_destroy(&semaphore_); }

  void ring() { ::sem_post(&semaphore_); }

  // Answers all rings so far. May return early, so the caller must look for itself what is to do.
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
