// Tells the kernel where a controller's thread may run, and at which priority. The kernel does the
// rest: it runs the best thread of each core, and finds another core for a thread that may roam.
//
// A thread that is punctual stays on its home core, where its memory is cached and it shares a
// timer interrupt with its neighbours. See journal/direct-sockets.md.
//
// A timer on the thread's own CPU time finds a wake that does not end. The thread then drops below
// all others, until ten wakes in a row have been moderate. If the wake still goes on, it becomes an
// ordinary thread. That needs no supervisor.
#pragma once

#include <ctime>
#include <vector>

#include "os/realtime.hpp"

namespace tidal::os {

// A process may have one at a time. Without the right to real-time priority it does nothing.
class CycleThread {
 public:
  // Takes over the calling thread, at a joiner's priority. A wake is too long once it has used from
  // one to two times `longest_wake` of CPU. Throws InputError.
  CycleThread(Core home, std::vector<Core> all_cores, Duration longest_wake);
  ~CycleThread();  // makes it an ordinary thread again
  CycleThread(const CycleThread&) = delete;
  CycleThread& operator=(const CycleThread&) = delete;

  // Makes a system call only if something changes. Priority zero is that of an ordinary thread.
  void place(int priority, bool roams);

  // Whether someone else has taken it off its home core since it was last placed there.
  [[nodiscard]] bool is_rescued() const;

  // Call before each sleep.
  void finish_wake();

 private:
  Core home_;
  std::vector<Core> all_cores_;
  timer_t cpu_timer_{};
  bool is_real_time_ = false;
  int priority_ = joiner_priority;
  int wakes_to_forgive_ = 0;
};

// Keeps a roaming thread on its core until its wake is finished, and returns that core. Otherwise
// the kernel would move it whenever it woke a helper of higher priority there.
Core hold_core();

}  // namespace tidal::os
