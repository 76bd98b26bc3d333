// A gateway's one network thread, as those who live on it see it. It must never wait for a disk or
// a long computation: that is a Worker's, whose results come back through `post`.
#pragma once

#include <functional>

#include "core/base/time.hpp"

namespace tidal::gateway {

// A gateway keeps no synchronized clock, and needs only to measure short spans.
inline LocalTime local(TrueTime time) { return LocalTime{time.time_since_epoch()}; }

class Loop {
 public:
  virtual ~Loop() = default;

  // Runs `task` on the loop, later and in order. Any thread may call this.
  virtual void post(std::function<void()> task) = 0;

  [[nodiscard]] virtual LocalTime now() const = 0;
  [[nodiscard]] virtual UtcTime utc() const = 0;
};

}  // namespace tidal::gateway
