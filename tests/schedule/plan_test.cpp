#include <gmock/gmock.h>

#include <map>
#include <set>

#include "core/base/fields.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "schedule/refusal.hpp"

namespace tidal {
namespace {

using testing::Each;
using testing::Field;
using testing::HasSubstr;
using testing::Pair;

const ReplicaPlan& replica_of(const Schedule& schedule, NodeId id) {
  return schedule.units[id.unit].replicas[id.index];
}

// How many time links lie between turbine 0 and the unit furthest from it.
int links_to_furthest_unit(const Schedule& schedule) {
  std::set<TurbineId> reached{0};
  int links = 0;
  for (; reached.size() < schedule.units.size(); ++links) {
    for (const TurbineId turbine : std::set{reached}) {
      for (const ReplicaPlan& replica : schedule.units[turbine].replicas) {
        for (const NodeId peer : replica.distant_peers) reached.insert(peer.unit);
      }
    }
  }
  return links;
}

TEST(Plan, GivesEachOfFortyHostsThirtyReplicasAndTenLeaders) {
  const PlacementStats stats = placement_stats_of(plan(loopback_config(400, 40)));
  EXPECT_THAT(stats.hosts, Each(Field(&HostStats::replicas, 30)));
  EXPECT_THAT(stats.hosts, Each(Field(&HostStats::leaders, 10)));
}

TEST(Plan, WakesThreeReplicasAndOneLeaderOfAHostInEachOfTenPhases) {
  const Schedule schedule = plan(loopback_config(400, 40));
  EXPECT_THAT(placement_stats_of(schedule).hosts, Each(Field(&HostStats::most_in_one_phase, 3)));

  std::map<Duration, std::set<HostId>> leading_in_phase;
  for (const UnitPlan& unit : schedule.units) {
    leading_in_phase[unit.phase].insert(unit.replicas[0].host);
  }
  EXPECT_EQ(leading_in_phase.size(), 10);
  EXPECT_THAT(leading_in_phase, Each(Pair(testing::_, testing::SizeIs(40))));
}

TEST(Plan, LetsNoTwoHostsShareMoreUnitsThanSomePairMust) {
  EXPECT_EQ(placement_stats_of(plan(loopback_config(400, 40))).worst_pair, 2);
  EXPECT_EQ(placement_stats_of(plan(loopback_config(400, 40, 3))).worst_pair, 3);
  EXPECT_EQ(placement_stats_of(plan(loopback_config(4000, 400))).worst_pair, 1);
  EXPECT_EQ(placement_stats_of(plan(loopback_config(7, 7))).worst_pair, 1);  // the Fano plane
  EXPECT_EQ(placement_stats_of(plan(loopback_config(5, 3))).worst_pair, 5);
}

TEST(Plan, SatisfiesTheVerifierAtEverySmallSize) {
  for (std::size_t turbines = 1; turbines <= 25; ++turbines) {
    for (std::size_t hosts = 3; hosts <= 12; ++hosts) {
      for (const std::size_t zones : {std::size_t{0}, std::size_t{3}, std::max(3UL, hosts - 1)}) {
        EXPECT_EQ(refusal_of([&] { plan(loopback_config(turbines, hosts, zones)); }), "")
            << turbines << " turbines, " << hosts << " hosts, " << zones << " zones";
      }
    }
  }
}

TEST(Plan, GivesAHostThatIsAloneInOneOfThreeZonesEveryUnit) {
  ArrayConfig config = loopback_config(20, 6, 3);
  config.hosts[3].zone = config.hosts[1].zone;
  EXPECT_EQ(placement_stats_of(plan(config)).hosts[0].replicas, 20);
}

TEST(Plan, RefusesTwoZones) {
  ArrayConfig config = loopback_config(4, 3, 3);
  config.hosts[2].zone = config.hosts[0].zone;
  EXPECT_THAT(refusal_of([&] { plan(config); }), HasSubstr("no zones or three or more"));
}

TEST(Plan, RefusesImpossibleSizes) {
  EXPECT_THAT(refusal_of([] { loopback_config(0, 3); }), HasSubstr("0 turbines"));
  EXPECT_THAT(refusal_of([] { loopback_config(65'537, 3); }), HasSubstr("65537 turbines"));
  EXPECT_THAT(refusal_of([] { loopback_config(1, 2); }), HasSubstr("2 hosts"));
  ArrayConfig config = loopback_config(4, 3);
  config.plants.clear();
  EXPECT_THAT(refusal_of([&] { plan(config); }), HasSubstr("0 plants"));
}

TEST(Plan, RefusesPortsPastTheLast) {
  ArrayConfig config = loopback_config(4, 3);
  config.hosts[1].ports.first_port = 65'532;
  EXPECT_EQ(refusal_of([&] { plan(config); }), "");
  config.hosts[1].ports.first_port = 65'533;
  EXPECT_THAT(refusal_of([&] { plan(config); }), HasSubstr("127.1.0.2 runs out of ports"));
}

TEST(Plan, GivesEachReplicaFourTimePeersOnFourOtherHosts) {
  const Schedule schedule = plan(loopback_config(400, 40));
  for (const UnitPlan& unit : schedule.units) {
    for (const ReplicaPlan& replica : unit.replicas) {
      std::set hosts{replica.host};
      for (const NodeId peer : replica.distant_peers) hosts.insert(replica_of(schedule, peer).host);
      EXPECT_EQ(hosts.size(), 5);
    }
  }
}

TEST(Plan, KeepsTheTimeLinksOfASiteWithStationsOffTheNetwork) {
  ArrayConfig config = loopback_config(1000, 3);
  config.turbines_per_station = 50;
  const Schedule schedule = plan(config);
  int to_other_hosts = 0;
  for (const UnitPlan& unit : schedule.units) {
    for (const ReplicaPlan& replica : unit.replicas) {
      for (const NodeId peer : replica.distant_peers) {
        to_other_hosts += replica_of(schedule, peer).host == replica.host ? 0 : 1;
      }
    }
  }
  EXPECT_LT(to_other_hosts, 60);  // of 12,000
  EXPECT_LE(links_to_furthest_unit(schedule), 6);
}

TEST(Plan, KeepsEveryUnitOfALargeArrayAFewTimeLinksAway) {
  EXPECT_LE(links_to_furthest_unit(plan(loopback_config(4000, 400))), 6);
}

// Hosts plan for themselves, so a build that planned differently could not join a running array.
TEST(Plan, IsTheSameWithEveryCompiler) {
  ArrayConfig config = loopback_config(400, 40);
  config.timing.clock_bound = 250us;
  EXPECT_EQ(plan(config).fingerprint, Hash{0x09de72c59880cf98});
}

TEST(Plan, ChangesItsFingerprintWithAllThatNodesMustAgreeOn) {
  const ArrayConfig base = loopback_config(12, 6);
  const auto fingerprint_after = [&](auto change) {
    ArrayConfig config = base;
    change(config);
    return plan(config).fingerprint;
  };
  const std::set fingerprints{
      plan(base).fingerprint,
      fingerprint_after([](auto& config) { ++config.turbines; }),
      fingerprint_after([](auto& config) { config.timing.clock_bound -= 1us; }),
      fingerprint_after([](auto& config) { config.hosts.pop_back(); }),
      fingerprint_after([](auto& config) {
        config.plants.push_back({{"10.0.0.1", 20'000}});
      }),
      fingerprint_after([](auto& config) { config.gateways.pop_back(); })};
  EXPECT_EQ(fingerprints.size(), 6);
}

TEST(Plan, LeavesTheTypesOutOfItsFingerprints) {
  ArrayConfig config = loopback_config(12, 6);
  const Schedule before = plan(config);
  config.types = one_type({.pitch_bandwidth_hz = 0.5}, {.faults = {"leak"}});
  EXPECT_EQ(plan(config).fingerprint, before.fingerprint);
  EXPECT_EQ(plan(config).timing_fingerprint, before.timing_fingerprint);
}

TEST(AType, HasAnotherTagForAnyOtherRatingOrSignal) {
  std::set tags{TurbineType{}.tag(), TurbineType{.signals = {.faults = {"leak"}}}.tag()};
  std::size_t types = tags.size();
  TurbineType type;
  for_each_field(type.ratings, [&](auto& rating) {
    rating *= 2;
    tags.insert(type.tag());
    rating /= 2;
    ++types;
  });
  EXPECT_EQ(tags.size(), types);
  EXPECT_EQ((TurbineType{.name = "other", .law = "storm_control"}.tag()), TypeTag{});
}

TEST(Plan, KeepsItsFingerprintWhenMachinesChangeTheirAddresses) {
  ArrayConfig moved = loopback_config(12, 6, 0, 2, 7);
  moved.hosts[5].ports = {"10.0.0.1", 30'000};
  ++moved.gateways[0].http_port;
  EXPECT_EQ(plan(moved).fingerprint, plan(loopback_config(12, 6)).fingerprint);
}

TEST(Loopback, KeepsArraysOnDifferentNetworksApart) {
  ArrayConfig both = loopback_config(1000, 300, 0, 2, 1);
  const ArrayConfig second = loopback_config(1000, 300, 0, 2, 2);
  both.hosts.insert(both.hosts.end(), second.hosts.begin(), second.hosts.end());
  both.plants.insert(both.plants.end(), second.plants.begin(), second.plants.end());
  both.gateways.insert(both.gateways.end(), second.gateways.begin(), second.gateways.end());
  EXPECT_EQ(refusal_of([&] { plan(both); }), "");
}

}  // namespace
}  // namespace tidal
