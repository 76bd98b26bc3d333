// A spare deletes the disk of a replica that its monitor gives up. So a monitor that has just
// started must not give one up before it knows where that replica is assigned.
#include <gtest/gtest.h>

#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/unit/spare_monitor.hpp"
#include "rig/scripted_peer.hpp"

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
  ScriptedPeer replica_{hosted, Incarnation{2}, schedule_.timing_fingerprint,
                        peers_of(here_[0], schedule_, keyring_)};
};

TEST_F(RestartedSpare, KeepsAReplicaHoweverLongItTakesToSayThatItIsAssigned) {
  EXPECT_TRUE(runs_it_after(1min));
  Assignment saved{Cycle{7}, replica_.links().assignment().hosts};
  saved.hosts[hosted.index] = spare;
  replica_.links().adopt(saved);
  let_the_replica_call();
  EXPECT_TRUE(runs_it_after(1min));
}

TEST_F(RestartedSpare, GivesUpAReplicaOnceItHasShownThatItIsNotAssigned) {
  let_the_replica_call();
  EXPECT_FALSE(runs_it_after(1min));
}

// Host 0's replicas are on the first spare, host 3, but for the first unit's, which has moved on.
class ASpareWithOneReplica : public testing::Test {
 protected:
  static constexpr HostId first = 3;
  static constexpr HostId second = 4;

  [[nodiscard]] NodeId on_host(HostId host, TurbineId unit) const {
    ReplicaIndex index = 0;
    while (schedule_.planned({unit, index}).host != host) ++index;
    return {unit, index};
  }

  // The peers of `subject` say for some seconds that it is on `host`, and is silent or not.
  void tell(SpareMonitor& monitor, NodeId subject, HostId host, bool is_silent) {
    std::vector<ScriptedPeer> peers;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (index == subject.index) continue;
      const Instance peer = schedule_.planned({subject.unit, index});
      peers.emplace_back(peer.node, Incarnation{2}, schedule_.timing_fingerprint,
                         peers_of(peer, schedule_, keyring_of({&peer, 1}, schedule_, {})));
      Assignment moved{Cycle{7}, peers.back().links().assignment().hosts};
      moved.hosts[subject.index] = host;
      peers.back().links().adopt(moved);
    }
    MissingReplicas missing;
    missing.silent_cycles[subject.index] = is_silent ? 1'000'000 : 0;
    for (const LocalTime end = now_ + 2 * schedule_.config.spare_after; now_ < end; now_ += 50ms) {
      for (ScriptedPeer& peer : peers) {
        monitor.receive(peer.seal(NodeId::monitor(second), missing, now_).bytes, now_);
        while (const auto reply = monitor.transmit(now_)) peer.open(reply->bytes, now_);
      }
      monitor.advance(now_);
    }
  }

  SpareMonitor restarted_with(std::span<const NodeId> on_disk) const {
    const Instance self{NodeId::monitor(second), second};
    return {monitor_node_config_of(second, schedule_, keyring_of({&self, 1}, schedule_, {})),
            Incarnation{1}, on_disk, now_};
  }

  const Schedule schedule_ = plan(with_loopback_spares(loopback_config(2, 3), 2));
  LocalTime now_;
};

TEST_F(ASpareWithOneReplica, TakesTheRestOfThatHostsFromADeadSpareAfterARestart) {
  SpareMonitor monitor = restarted_with(std::array{on_host(0, 0)});
  tell(monitor, on_host(0, 0), second, false);
  tell(monitor, on_host(0, 1), first, true);
  EXPECT_TRUE(monitor.replicas().contains(on_host(0, 1)));
}

TEST_F(ASpareWithOneReplica, TakesTheRestOfThatHostsThoughAnotherHostsFolderWasLeftOver) {
  SpareMonitor monitor = restarted_with(std::array{on_host(0, 0), on_host(1, 0)});
  monitor.advance(now_);
  tell(monitor, on_host(1, 0), second, false);
  tell(monitor, on_host(1, 1), 1, true);
  EXPECT_TRUE(monitor.replicas().contains(on_host(1, 1)));
}

TEST_F(ASpareWithOneReplica, TakesNoneOfAnotherHost) {
  SpareMonitor monitor = restarted_with(std::array{on_host(0, 0)});
  tell(monitor, on_host(0, 0), second, false);
  tell(monitor, on_host(1, 1), 1, true);
  EXPECT_FALSE(monitor.replicas().contains(on_host(1, 1)));
}

}  // namespace
}  // namespace tidal
