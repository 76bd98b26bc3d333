// Groups, in the config and in the plan.
#include <gmock/gmock.h>

#include <set>

#include "config/config.hpp"
#include "core/base/random.hpp"
#include "core/schedule/host_needs.hpp"
#include "core/schedule/link_budget.hpp"
#include "core/schedule/link_rates.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "schedule/refusal.hpp"

namespace tidal {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

ArrayConfig grouped(std::size_t turbines, std::size_t hosts, TurbineId per_station,
                    TurbineId per_controller) {
  ArrayConfig config = loopback_config(turbines, hosts);
  config.turbines_per_station = per_station;
  config.turbines_per_controller = per_controller;
  return config;
}

std::vector<int> sizes_in(const Schedule& schedule) {
  std::vector<int> sizes;
  for (const Group& group : schedule.groups()) sizes.push_back(group.size);
  return sizes;
}

TEST(Groups, DivideEachStation) {
  const Schedule schedule = plan(grouped(27, 3, 12, 5));
  EXPECT_THAT(sizes_in(schedule), ElementsAre(5, 5, 2, 5, 5, 2, 3));
  EXPECT_EQ(schedule.node_of(NodeId::replica(11, 2)), NodeId::replica(10, 2));
  EXPECT_EQ(schedule.address_of(NodeId::turbine(11)), schedule.address_of(NodeId::turbine(0)));
}

TEST(Groups, OfFiftyEachHaveAPortAndShareTheLeadEvenly) {
  const Schedule schedule = plan(with_loopback_spares(grouped(1000, 3, 50, 50), 1));
  for (HostId host = 0; host < 4; ++host) {
    std::set<Address> ports;
    for (const NodeId node : schedule.controllers_on(host % 3)) {
      ports.insert(schedule.address_of(Instance{node, host}));
    }
    EXPECT_EQ(ports.size(), 20U);
  }
  std::vector<HostStats> hosts = placement_stats_of(schedule).hosts;
  hosts.pop_back();
  EXPECT_THAT(hosts, Each(Field(&HostStats::leaders, testing::AnyOf(300, 350))));
}

TEST(Groups, OfUnequalSizesAreBalancedByReplicas) {
  for (const HostStats& host : placement_stats_of(plan(grouped(480, 6, 60, 50))).hosts) {
    EXPECT_EQ(host.replicas, 240);
    EXPECT_NEAR(host.leaders, 80, 50);
  }
}

TEST(Groups, AreAddedByGrowthAndNeverFilled) {
  const Schedule grown = plan(with_stage(grouped(13, 3, 10, 10), {.new_turbines = 12}));
  EXPECT_THAT(sizes_in(grown), ElementsAre(10, 3, 10, 2));
}

TEST(Groups, KeepTheirNamesAndHostsWhenUnitsRetire) {
  const ArrayConfig config = grouped(40, 6, 4, 4);
  const Schedule before = plan(config);
  const Schedule after = plan(with_stage(config, {.retired_turbines = {0, 1, 2, 9}}));
  EXPECT_THAT(after.groups().front().units(), ElementsAre(3));
  EXPECT_EQ(placement_stats_of(after).moves, 0);
  for (HostId host = 0; host < 6; ++host) {
    EXPECT_EQ(after.controllers_on(host), before.controllers_on(host));
  }
  EXPECT_EQ(plan(with_stage(config, {.retired_turbines = {4, 5, 6, 7}})).groups().size(), 9U);
}

TEST(Groups, DoNotMoveForALoadThatIsEvenEnough) {
  const ArrayConfig config = with_stage(grouped(149, 4, 50, 50), {.new_turbines = 30});
  EXPECT_EQ(placement_stats_of(plan(with_stage(config, {.new_turbines = 50}))).moves, 0);
}

TEST(Groups, OfUnequalSizesStartWithLeadersThatGrowthNeedNotMove) {
  const ArrayConfig config = grouped(290, 6, 50, 50);
  EXPECT_EQ(placement_stats_of(plan(with_stage(config, {.new_turbines = 10}))).moves, 0);
}

Stage random_stage(const ArrayConfig& config, Random& random) {
  Stage stage{.new_turbines = static_cast<TurbineId>(1 + random.below(70)),
              .new_hosts = more_loopback_hosts(config, random.below(3))};
  for (const TurbineId turbine : config.turbines_in_service()) {
    if (random.below(3) == 0) stage.retired_turbines.push_back(turbine);
  }
  const std::vector<HostId> active = config.hosts_that_are(HostRole::active);
  if (active.size() > 4 && random.below(2) == 0) stage.retired_hosts = {active.front()};
  return stage;
}

// `plan` also verifies each result.
TEST(Groups, OfAnySizeKeepTheirUnitsAndAddressesThroughAnyStages) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Random random{seed};
    const auto size = static_cast<TurbineId>(2 + random.below(49));
    const auto station = static_cast<TurbineId>(size + random.below(2) * random.below(60));
    const std::size_t turbines = 1 + random.below(600);
    Schedule before =
        plan(with_loopback_spares(grouped(turbines, 3 + random.below(9), station, size), 1));
    for (int stage = 0; stage < 2; ++stage) {
      Schedule after = plan(with_stage(before.config, random_stage(before.config, random)));
      for (const TurbineId turbine : before.config.turbines_in_service()) {
        if (!after.config.in_service(turbine)) continue;
        ASSERT_EQ(after.units[turbine].group.first, before.units[turbine].group.first);
        ASSERT_EQ(after.units[turbine].group.size, before.units[turbine].group.size);
        for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
          for (const Instance each : before.instances_of({turbine, index})) {
            ASSERT_EQ(after.address_of(each), before.address_of(each));
          }
        }
      }
      after.config.stage_in_progress = false;
      before = plan(after.config);
    }
  }
}

TEST(Groups, OfAnotherSizeHaveAnotherTimingFingerprint) {
  std::set<Hash> fingerprints;
  for (const int size : {1, 2, 10}) {
    fingerprints.insert(plan(grouped(20, 3, 10, static_cast<TurbineId>(size))).timing_fingerprint);
  }
  EXPECT_EQ(fingerprints.size(), 3U);
}

TEST(Groups, CannotChangeOnASiteThatHasRun) {
  const auto refusal = [](TurbineId per_station, TurbineId per_controller) {
    const ArrayConfig next = grouped(20, 3, per_station, per_controller);
    EXPECT_FALSE(keeps_placement(grouped(20, 3, 10, 4), next));
    return refusal_of([&] { require_successor(grouped(20, 3, 10, 4), next); });
  };
  EXPECT_THAT(refusal(10, 5), HasSubstr("turbines_per_controller was 4 and is now 5"));
  EXPECT_THAT(refusal(10, 1), HasSubstr("set it back to 4"));
  EXPECT_THAT(refusal(20, 4), HasSubstr("turbines_per_station was 10 and is now 20"));
}

TEST(Groups, AreReadBackFromTheConfigThatIsWritten) {
  ArrayConfig config = grouped(20, 3, 10, 4);
  config.link_mbit_s = 12.5;
  const ArrayConfig read = parse_config(to_toml({config})).array;
  EXPECT_EQ(read.turbines_per_controller, 4);
  EXPECT_EQ(read.link_mbit_s, 12.5);
  EXPECT_THAT(to_toml({loopback_config(2, 3)}), HasSubstr("turbines_per_controller = 1"));
}

TEST(Groups, OfAnImpossibleSizeAreRefused) {
  const auto refusal = [](TurbineId per_station, TurbineId per_controller) {
    const ArrayConfig config = grouped(100, 3, per_station, per_controller);
    EXPECT_NE(refusal_of([&] { plan(config); }), "");
    return refusal_of([&] { parse_config(to_toml({config})); });
  };
  EXPECT_THAT(refusal(10, 11), HasSubstr("is more than turbines_per_station, which is 10"));
  EXPECT_THAT(refusal(100, 51), HasSubstr("turbines_per_controller"));
  EXPECT_THAT(refusal(100, 0), HasSubstr("turbines_per_controller"));
}

TEST(Groups, WhoseUnitsDifferAreUnsound) {
  const Schedule sound = plan(grouped(20, 3, 10, 5));
  Schedule schedule = sound;
  std::swap(schedule.units[7].replicas[1], schedule.units[7].replicas[2]);
  EXPECT_THAT(refusal_of([&] { verify(schedule); }), HasSubstr("turbine 7 is not planned like"));
  schedule = sound;
  schedule.stations[0].turbines = 9;
  schedule.stations.insert(schedule.stations.begin() + 1, {.first = 9, .turbines = 1});
  EXPECT_THAT(refusal_of([&] { verify(schedule); }), HasSubstr("group of turbine 5 has the wrong"));
}

TEST(LinkRates, AddUpTheBudgetsOfAMachinesLinks) {
  const Schedule schedule = plan(grouped(100, 3, 50, 50));
  const LinkBudget samples =
      link_budget(schedule.config, 50, NodeId::turbine(0), NodeId::replica(0, 0));
  const double mbit_s = 3 * (samples.bytes + 66.0 * samples.datagrams) * 8 * 100 / 1e6;
  const LinkRates rates = link_rates_of(schedule);
  EXPECT_THAT(rates.stations, Each(testing::DoubleNear(mbit_s, 0.1)));
  EXPECT_NEAR(rates.of(schedule.config.plants[0].ports), 2 * mbit_s, 0.1);

  const ArrayConfig spared = with_loopback_spares(schedule.config, 1);
  const LinkRates with_learner = link_rates_of(plan(spared));
  EXPECT_NEAR(with_learner.stations[0], mbit_s * 4 / 3, 0.1);
  EXPECT_EQ(with_learner.of(spared.hosts[3].ports), with_learner.of(spared.hosts[0].ports));
}

TEST(LinkRates, ThatAreStatedTooLowAreRefused) {
  for (const int size : {1, 50}) {
    ArrayConfig config = grouped(100, 3, 50, static_cast<TurbineId>(size));
    double needed = 0;
    for (const auto& [ip, rate] : link_rates_of(plan(config)).machines) {
      needed = std::max(needed, rate);
    }
    config.link_mbit_s = needed;
    EXPECT_EQ(refusal_of([&] { plan(config); }), "");
    config.link_mbit_s = needed - 0.1;
    EXPECT_THAT(refusal_of([&] { plan(config); }), HasSubstr("give it a faster link"));
  }
}

TEST(Groups, AHostsNeedsFollowItsControllersAndItsCycleAndASpareIsSizedLikeTheBusiest) {
  ArrayConfig config = with_loopback_spares(grouped(950, 4, 50, 50), 1);
  const std::vector<HostNeeds> needs = host_needs_of(plan(config));
  const auto cores = [](const HostNeeds& host) { return host.built_in.cores; };
  const auto [least, most] = std::ranges::minmax(std::span{needs}.first(4), {}, cores);
  EXPECT_LT(cores(least), cores(most));
  EXPECT_EQ(cores(needs[4]), cores(most));
  EXPECT_GT(most.with_library.cores, most.built_in.cores);
  config.timing.cycle *= 2;
  EXPECT_NEAR(cores(host_needs_of(plan(config))[4]), cores(most) / 2, 0.1);
  EXPECT_GT(cores(host_needs_of(plan(grouped(950, 4, 50, 1)))[0]), 2 * cores(most));
}

}  // namespace
}  // namespace tidal
