// What a library may ask of the system. A seccomp filter turns every other system call into a
// signal, whose handler either answers in the kernel's place or ends the library's call.
//
//   at start-up   it can open its input files, which are copies in memory, and no others
//   afterwards    it can open nothing, and the process holds no file or socket
//   always        what it prints or logs is dropped
#pragma once

#include <sched.h>
#include <ucontext.h>

#include <span>

#include "law/mailbox.hpp"

namespace tidal::law {

// How a template forks. The filter passes no other flags, so a library's own fork is still a fault.
inline constexpr unsigned copy_flags = CLONE_CHILD_SETTID | SIGCHLD;

// Until `finish_loading`, the dynamic linker can also read the system's libraries.
[[nodiscard]] bool confine_for_start_up(HostMailbox& mailbox, std::span<char* const> input_names);
void finish_loading();
[[nodiscard]] bool confine_for_good();

void answer_system_call(const siginfo_t& info, greg_t* registers);

// The filters refuse these to a library, so the host has its own way to ask.
[[noreturn]] void end_process();
void unblock_signals();

// From now on, each tick of the kernel that finds this process running raises SIGPROF. Call it
// before `confine_for_good`. Returns whether it worked.
bool ask_for_ticks();

}  // namespace tidal::law
