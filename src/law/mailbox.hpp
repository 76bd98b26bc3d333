// What a program and its tidal-law-host process share: one request, and its answer. Whoever does
// not have the turn sleeps on a futex. The library can write here too, so the caller trusts nothing
// that it reads.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdint>
#include <ctime>
#include <string_view>

namespace tidal::law {

// The descriptors that the host is started with. Its arguments name the input files, which follow
// the library in that order. A name that begins with a slash is that of a system's library.
inline constexpr int mailbox_descriptor = 3;
// The host ends when the other end of this is closed. It is a pipe, or for a template a socket.
inline constexpr int lifeline_descriptor = 4;
inline constexpr int library_descriptor = 5;

// libc looks for these by itself, and does as well without them: a law's time is UTC.
constexpr bool is_asked_for_by_libc(std::string_view path) {
  constexpr std::array prefixes{"/etc/localtime",
                                "/usr/share/zoneinfo/",
                                "/usr/share/locale",
                                "/usr/lib/locale/",
                                "/usr/lib/x86_64-linux-gnu/gconv/",
                                "/proc/",
                                "/sys/"};
  return std::ranges::any_of(prefixes, [&](const char* each) { return path.starts_with(each); });
}

// Ends the call that `overdue_request` names, if that is still running.
inline constexpr int overdue_signal = SIGUSR1;

// Both come with a state, and a call is answered with the next. The host keeps none.
enum class HostTask : std::uint32_t { call, check_state };
enum class HostAnswer : std::uint32_t { done, crashed, overran, out_of_memory, refused, put_aside };

// A shared host searches all the pages that any of its turbines has written, after every call. So
// it lets no call write more than these. ROSCO writes 21 of the first kind.
inline constexpr std::size_t most_shared_pages = 128;
inline constexpr std::size_t most_shared_stack_pages = 64;

struct NumberedValue {
  std::uint32_t number;
  float value;
};

// An upgrade replaces the host's program under a running supervisor, so no field may move.
struct HostMailbox {
  // Even while the caller has the turn, and odd while the host has.
  std::atomic<std::uint32_t> turn;
  std::atomic<std::uint32_t> overdue_request;
  std::atomic<std::uint32_t> caller_sleeps;
  std::uint32_t pause_period_us;     // if not zero, the host pauses this often until it is woken
  std::uint32_t put_aside_after_us;  // if not zero, a call that takes longer may be broken off
  std::uint32_t is_shared;  // once set, the host stays fit to be shared: see own_memory.hpp
  HostTask task;
  HostAnswer answer;
  std::uint32_t input_count;
  std::uint32_t output_count;
  std::uint32_t state_words;
  std::uint16_t written_pages;
  std::uint16_t is_crowded;  // it has as many written pages as a shared host allows
  std::uint64_t heap_bytes;
  std::int64_t call_ns;
  std::int64_t scan_ns;
  std::array<NumberedValue, 128> records;  // the inputs, and then the outputs
  std::array<std::uint64_t, 8 * 1024> state;

  std::array<char, 512> cause;
  // These concern start-up.
  std::uint32_t is_template;
  pid_t copy_id;                         // which a copy gives before it has run any of the library
  std::uint32_t hide_processor;          // the host clears it if this machine cannot do that
  std::array<char, 4096> missing_files;  // one on each line
  std::array<char, 16384> missing_objects;  // where the dynamic linker looked in vain, likewise
};

inline void wake_other_side(HostMailbox& mailbox) {
  syscall(SYS_futex, &mailbox.turn, FUTEX_WAKE, 1);
}

// Sleeps while the turn is `current`. It may return early.
inline void sleep_during_turn(HostMailbox& mailbox, std::uint32_t current, const timespec* limit) {
  if (mailbox.turn.load(std::memory_order_acquire) != current) return;
  syscall(SYS_futex, &mailbox.turn, FUTEX_WAIT, current, limit);
}

}  // namespace tidal::law
