// Stops asking for a unit that its Modbus gateway cannot reach.
//
// BackOff waits until the unit's turbine has stopped. By then the gateway's other units have gone
// stale too, since each of their requests waited behind one of those. A gateway that says that it
// cannot reach the unit is shared for certain, so here the pauses begin as soon as the silence is
// more than one lost reply.
#pragma once

#include <chrono>

#include "core/base/time.hpp"

namespace tidal {

class AbsentUnit {
 public:
  using Instant = std::chrono::steady_clock::time_point;

  void on_answer() { *this = {}; }

  void on_silence(Instant began, Instant now, bool gateway_says_so) {
    if (now - began < harmless) return;
    is_behind_gateway_ |= gateway_says_so;
    wasted_ += now - began;
    if (++requests_ >= 2 && wasted_ >= patience && is_behind_gateway_) resume_at_ = now + pause;
  }

  [[nodiscard]] bool may_be_asked(Instant now) const { return now >= resume_at_; }

 private:
  static constexpr Duration harmless = 5ms;
  static constexpr Duration patience = 100ms;
  static constexpr Duration pause = 400ms;

  // These describe the present silence.
  int requests_ = 0;
  Duration wasted_{};
  bool is_behind_gateway_ = false;
  Instant resume_at_;
};

}  // namespace tidal
