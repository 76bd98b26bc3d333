#include "core/unit/waiting_orders.hpp"

#include <gtest/gtest.h>

namespace tidal {
namespace {

class AWaitingOrder : public testing::Test {
 protected:
  AWaitingOrder() { begin_hold(state.setpoint_state.seal); }

  void receive_both(bool is_forwarded) {
    const Testimony confirmed{
        .round = state.setpoint_state.seal.round, .gateways = 1, .confirmation = Confirmation{}};
    orders.receive(confirmed, is_forwarded, arrived);
    orders.receive(DrainOrder{.replica = 1}, is_forwarded, arrived);
  }

  // In three wakes, of which the first is this long after the arrival.
  int forwarded_after(std::int64_t cycles) {
    int count = 0;
    for (int wake = 0; wake < 3; ++wake) {
      Outbox outbox;
      orders.discard_stale(arrived + cycles + wake);
      orders.forward(NodeId::replica(0, 0), state, outbox);
      orders.grow_older();
      for (; outbox.next() != nullptr; ++count) outbox.next()->to.pop_front();
    }
    return count;
  }

  static constexpr Cycle arrived{5000};
  GroundState state;
  WaitingOrders orders;
};

TEST_F(AWaitingOrder, IsForwardedOnceAndByOneReplica) {
  for (const bool is_forwarded : {false, true}) {
    receive_both(is_forwarded);
    EXPECT_EQ(forwarded_after(0), is_forwarded ? 0 : 2);
    EXPECT_TRUE(orders.due_testimony(state.setpoint_state));
  }
}

TEST_F(AWaitingOrder, IsDroppedAfterAPauseOrIfTheCyclesGoBack) {
  for (const std::int64_t cycles : {2000, -2000}) {
    receive_both(/*is_forwarded=*/false);
    EXPECT_EQ(forwarded_after(cycles), 0);
    EXPECT_FALSE(orders.due_testimony(state.setpoint_state));
  }
}

}  // namespace
}  // namespace tidal
