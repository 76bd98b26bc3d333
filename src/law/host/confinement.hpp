// What a library may ask of the system. A seccomp filter turns every other system call into a
// signal, whose handler either answers in the kernel's place or ends the library's call. No call
// that names a file ever reaches the kernel, not even the dynamic linker's.
//
//   at start-up   it can open its input files, which are copies in memory, and scratch files
//   afterwards    it can read nothing, and the process holds no file or socket
//   always        what it prints or logs is dropped, and the machine is an imaginary one
#pragma once

#include <sched.h>
#include <ucontext.h>

#include <span>

#include "law/mailbox.hpp"

namespace tidal::law {

// How a template forks. The filter passes no other flags, so a library's own fork is still a fault.
inline constexpr unsigned copy_flags = CLONE_CHILD_SETTID | SIGCHLD;

// Until `finish_loading`, the dynamic linker is given the law's copies of the system's libraries.
[[nodiscard]] bool confine_for_start_up(HostMailbox& mailbox, std::span<char* const> input_names);
void finish_loading();
[[nodiscard]] bool confine_for_good();

// Around each call of DISCON. The second abandons one that went on without a file that it wanted.
void begin_confined_call();
void end_confined_call();

void answer_system_call(const siginfo_t& info, greg_t* registers);

// The filters refuse these to a library, so the host has its own way to ask.
[[noreturn]] void end_process();
bool protect(std::uintptr_t address, std::size_t bytes, int access);
void unblock_signals();

}  // namespace tidal::law
