// Runs a library's code on its own stack, and comes back whatever that code does: crash, hang or
// make a system call. All of those arrive here as signals.
#pragma once

#include <string_view>

#include "law/host/pages.hpp"
#include "law/mailbox.hpp"

namespace tidal::law {

void install_guard(HostMailbox& mailbox, WrittenPages& pages);

// At real-time priority, the work on a request goes on only for as long as the caller keeps waking
// it. So neither a slow library nor the search for its changes can hold a core, even if the caller
// has been stopped.
HostAnswer with_pauses(HostAnswer (*request)());

// In place of that, for a shared host: a call is put aside at the first tick that finds it late.
// It is timed from the scratch's `call_began_us`.
HostAnswer with_ticks(HostAnswer (*request)());
std::int64_t now_us();

// Unless it answers `done`, the mailbox has the cause.
HostAnswer guarded_call(void (*function)());

// Ends the guarded call that is running, with a cause made of these two parts.
[[noreturn]] void abandon_call(std::string_view cause, std::string_view detail = {});

// Keeps what the library printed last, which often explains why it ended.
void note_printed(std::string_view text);

// Adds to a C string, as much as fits.
void append_text(std::span<char> text, std::string_view more);

}  // namespace tidal::law
