// How a gateway has answered its callers: with which statuses, and how long their orders took.
#pragma once

#include <array>
#include <map>

#include "gateway/http/messages.hpp"
#include "gateway/metrics/exposition.hpp"
#include "gateway/storage/loop.hpp"

namespace tidal::gateway {

class CallCounts {
 public:
  explicit CallCounts(const Loop& loop) : loop_(loop) {}

  // The same as `respond`, but the answer is counted, and timed if it is to an order.
  Respond counting(const HttpRequest& request, Respond respond);

  void add_to(Exposition& out) const;

 private:
  // The histogram's buckets. One ends at 40 ms, the target for saving a setpoint.
  static constexpr auto latency_bounds =
      std::to_array<Duration>({10ms, 20ms, 30ms, 40ms, 60ms, 100ms, 250ms, 500ms, 1s, 2500ms});

  const Loop& loop_;
  std::map<HttpStatus, std::uint64_t> answers_;
  std::array<std::uint64_t, latency_bounds.size()> orders_within_{};
  std::uint64_t orders_ = 0;
  Duration orders_waited_{};
};

}  // namespace tidal::gateway
