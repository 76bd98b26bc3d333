// All that the host itself writes while it serves a request, apart from the mailbox and its stack.
// A shared host makes the rest of its memory read-only: see own_memory.hpp. A library's wild write
// can land here, so no request's result may depend on what an earlier request left.
#pragma once

#include <array>
#include <csetjmp>
#include <csignal>

#include "law/host/layout.hpp"

namespace tidal::law {

struct alignas(page_bytes) CallScratch {
  std::uintptr_t host_stack_pointer;  // `call_on_stack` expects it first
  std::uint32_t turn;                 // which the caller checks
  volatile std::sig_atomic_t calling;
  sigjmp_buf way_out;

  // These decide only when a call is interrupted, and when the host looks for damage.
  volatile std::sig_atomic_t pause_period_us;     // zero between requests
  volatile std::sig_atomic_t put_aside_after_us;  // likewise
  volatile std::sig_atomic_t is_ticking;
  volatile std::sig_atomic_t is_wary;  // a call has been put aside since the ticks began
  volatile std::int64_t call_began_us;
  std::uint32_t unchecked_calls;
  std::size_t next_scrubbed_page;

  std::array<char, 256> printed;
  std::array<char, 1024> looked_for;  // a file, in vain, during this call
  std::array<std::byte, std::size_t{64} * 1024> signal_stack;
};

extern "C" CallScratch call_scratch;

}  // namespace tidal::law
