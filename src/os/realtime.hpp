// Real-time priority and pinning. They help only together: a pinned thread without priority waits
// behind whatever else runs on its core.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string_view>
#include <vector>

namespace tidal::os {

using Core = int;

// SCHED_FIFO priorities. A drill's own threads go above them all.
inline constexpr int newcomer_priority = 49;
inline constexpr int controller_priority = 50;
inline constexpr int lifeguard_priority = 55;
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

}  // namespace tidal::os
