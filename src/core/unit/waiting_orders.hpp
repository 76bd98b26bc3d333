// What gateways have asked of a unit, besides requests, and the log does not show yet. Gateways
// send to all three replicas, and each keeps its own copy, so that a change of leader loses
// nothing.
//
// A testimony or a drain carries no expiry that the step could check. So a replica keeps one for
// only a few cycles from its arrival, and passes it on at most once.
#pragma once

#include <optional>

#include "core/unit/outlook.hpp"
#include "core/unit/seal.hpp"

namespace tidal {

template <typename Order>
struct Aged {
  Order order;
  int wakes = 0;
  Cycle arrived;  // a replica that is paused has no wakes to count
  bool is_forwarded = false;
};

class WaitingOrders {
 public:
  static constexpr std::int64_t lifetime_cycles = limits::report_period_cycles;

  // Replaces the last one from its gateway.
  void receive(const Testimony& testimony, bool is_forwarded, Cycle now);
  void receive(const DrainOrder& order, bool is_forwarded, Cycle now) {
    drain_ = {order, 0, now, is_forwarded};
  }
  // Of those that wait together, the highest rank wins, and then the latest.
  void receive(const Allowance& allowance, bool is_forwarded, Cycle now);

  // Call these once a cycle, before and after the other two. A gateway repeats an order for as long
  // as it wants it.
  void discard_stale(Cycle now);
  void grow_older();

  // Adds them to the note that follows `state`.
  void write(Note& note, const Outlook& replica, const GroundState& state) const;
  // The leader may be cut off from a gateway, so it is sent those that it has had time to log.
  void forward(NodeId leader, const GroundState& state, Outbox& outbox);

  // One that is news to this state, if there is any. Objections go first.
  [[nodiscard]] std::optional<Testimony> due_testimony(const SetpointState& state) const;

 private:
  [[nodiscard]] std::optional<Allowance> due_allowance(const GroundState& state) const;

  std::array<std::optional<Aged<Testimony>>, limits::gateways> testimonies_;
  std::optional<Aged<DrainOrder>> drain_;
  std::optional<Aged<Allowance>> allowance_;
};

}  // namespace tidal
