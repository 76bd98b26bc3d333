// Which cycle each turbine is in, as a client must know to give a request its expiry. It asks a
// gateway now and then, and counts on by its own clock in between.
#pragma once

#include "gateway/client/doors.hpp"
#include "gateway/json/status.hpp"

namespace tidal::gateway {

class CycleEstimate {
 public:
  explicit CycleEstimate(Doors& doors) : doors_(doors) {}

  // Lists no turbines if no gateway can tell. A busy client renews it without waiting for that,
  // unless it asks about a turbine that the array may have gained since.
  boost::asio::awaitable<Cycles> current(TurbineId up_to = 0);

  // The usual length, until a gateway has told another.
  [[nodiscard]] Duration cycle_length() const { return told_.length; }

 private:
  using Clock = std::chrono::steady_clock;

  boost::asio::awaitable<void> renew();
  [[nodiscard]] bool is_trusted() const;

  Doors& doors_;
  Cycles told_{.length = Timing{}.cycle};
  Clock::time_point told_at_;
  Clock::time_point asked_at_;
};

}  // namespace tidal::gateway
