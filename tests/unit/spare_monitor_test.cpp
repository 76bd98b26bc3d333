// A spare deletes the disk of a replica that its monitor gives up. So a monitor that has just
// started must not give one up before it knows where that replica is assigned.
#include <gtest/gtest.h>

#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/unit/spare_monitor.hpp"

namespace tidal {
namespace {

class RestartedSpare : public testing::Test {
 protected:
  static constexpr HostId spare = 3;
  static constexpr NodeId hosted = NodeId::replica(0, 1);

  void let_the_replica_call() {
    for (int round = 0; round < 2; ++round) {
      now_ += 10ms;
      monitor_.receive(replica_.seal(NodeId::monitor(spare), TimeOnly{}, now_).bytes, now_);
      while (const auto challenge = monitor_.transmit(now_)) replica_.open(challenge->bytes, now_);
    }
  }

  bool runs_it_after(Duration span) {
    now_ += span;
    monitor_.advance(now_);
    return monitor_.replicas().contains(hosted);
  }

  const Schedule schedule_ = plan(with_loopback_spares(loopback_config(1, 3), 1));
  const std::array<Instance, 2> here_{{{hosted, spare}, {NodeId::monitor(spare), spare}}};
  const Keyring keyring_ = keyring_of(here_, schedule_, {});
  LocalTime now_;
  SpareMonitor monitor_{monitor_node_config_of(spare, schedule_, keyring_), Incarnation{1},
                        std::array{hosted}, now_};
  Endpoint replica_{hosted, Incarnation{2}, schedule_.timing_fingerprint,
                    peers_of(here_[0], schedule_, keyring_)};
};

TEST_F(RestartedSpare, KeepsAReplicaHoweverLongItTakesToSayThatItIsAssigned) {
  EXPECT_TRUE(runs_it_after(1min));
  Assignment saved{Cycle{7}, replica_.assignment(0).hosts};
  saved.hosts[hosted.index] = spare;
  replica_.adopt(0, saved);
  let_the_replica_call();
  EXPECT_TRUE(runs_it_after(1min));
}

TEST_F(RestartedSpare, GivesUpAReplicaOnceItHasShownThatItIsNotAssigned) {
  let_the_replica_call();
  EXPECT_FALSE(runs_it_after(1min));
}

}  // namespace
}  // namespace tidal
