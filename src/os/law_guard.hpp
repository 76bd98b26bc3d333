// Gets a thread back from a control law that crashes or does not return.
//
// A crash is a signal or an exception, and the guard jumps out of the law. An endless loop is
// harder, because a timer for each call would cost more than the law does, and because a stalled
// host also makes a call look long. So the guard sleeps until a signal happens to find a law
// running: from a timer on the thread's CPU time, at the kernel's next tick, or from the lifeguard.
// From then on it interrupts that call several times in its budget, setting each timer only when
// the last has fired. A stall of any length passes only one of those. The call has overrun once it
// has met them all and has also used its budget of CPU time. After that each call is timed from its
// start.
//
// A law that writes outside its memory, ends the process or blocks signals is beyond any guard.
#pragma once

#include <csignal>
#include <ctime>
#include <memory>

#include "core/control/installed_law.hpp"

namespace tidal::os {

// Guards the calls that this thread makes while it lives. A process has one at a time.
class LawGuard {
 public:
  explicit LawGuard(Duration budget);
  ~LawGuard();
  LawGuard(const LawGuard&) = delete;
  LawGuard& operator=(const LawGuard&) = delete;
  LawGuard(LawGuard&&) = delete;
  LawGuard& operator=(LawGuard&&) = delete;

  // A Guard.
  static LawFault call(Law law, LawMemory& memory, const LawInput& input, Actuation& result);

 private:
  static constexpr std::array crash_signals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT};

  // A law may have used up the thread's own. It is left untouched, so it costs only what is used.
  using Stack = std::array<std::byte, std::size_t{64} * 1024>;
  std::unique_ptr<Stack> signal_stack_ = std::make_unique_for_overwrite<Stack>();
  stack_t previous_stack_{};
  std::array<struct sigaction, crash_signals.size()> previous_actions_{};
  timer_t cpu_timer_{};
};

// The leader runs the law twice in its slot.
constexpr Duration law_budget(Duration slot) { return slot / 2; }

// This build's laws, fingerprinted under a guard the first time that they are asked for.
Laws installed_laws();

// The same by name. Throws InputError, which lists them.
const InstalledLaw& installed_law(std::string_view name);

}  // namespace tidal::os
