#include <gmock/gmock.h>

#include <set>

#include "config/config.hpp"
#include "config/describe.hpp"
#include "core/base/hash.hpp"
#include "core/base/random.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "schedule/refusal.hpp"

namespace tidal {
namespace {

using testing::Each;
using testing::Field;
using testing::HasSubstr;
using testing::Not;

ArrayConfig grown(const ArrayConfig& config, TurbineId turbines, std::size_t hosts,
                  int worst_pair = 0) {
  return with_stage(config, {.new_turbines = turbines,
                             .new_hosts = more_loopback_hosts(config, hosts),
                             .worst_pair = worst_pair});
}

ArrayConfig finished(ArrayConfig config) {
  config.stage_in_progress = false;
  return config;
}

bool leaders_are_even(const Schedule& schedule) {
  return std::ranges::all_of(placement_stats_of(schedule).hosts, [](const HostStats& host) {
    return std::abs(3 * host.leaders - host.replicas) < 3;
  });
}

// All that running nodes rely on when they are given `after` in place of `before`.
void expect_continuity(const Schedule& before, const Schedule& after) {
  std::set<Address> in_use;
  for (const TurbineId turbine : before.config.turbines_in_service()) {
    for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
      in_use.insert(before.address_of(NodeId{turbine, index}));
    }
  }
  for (const TurbineId turbine : after.config.turbines_in_service()) {
    const bool is_old = before.config.in_service(turbine);
    for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
      const NodeId node{turbine, index};
      if (is_old) {
        EXPECT_EQ(after.address_of(before.planned(node)), before.address_of(node));
        EXPECT_EQ(after.units[turbine].phase, before.units[turbine].phase);
      }
      const bool stays = is_old && before.planned(node) == after.planned(node);
      if (node.is_turbine()) {
        EXPECT_EQ(in_use.contains(after.address_of(node)), stays);
      }
    }
  }
}

TEST(Stage, GrowsFrom300On30To400On40WithoutMovingAReplica) {
  const Schedule before = plan(loopback_config(300, 30));
  const Schedule after = plan(grown(before.config, 100, 10));
  expect_continuity(before, after);
  const PlacementStats stats = placement_stats_of(after);
  EXPECT_EQ(stats.moves, 0);
  EXPECT_THAT(stats.hosts, Each(Field(&HostStats::replicas, 30)));
  EXPECT_THAT(stats.hosts, Each(Field(&HostStats::leaders, 10)));
  EXPECT_LE(stats.worst_pair, 8);  // 300 pairs of replicas on 45 pairs of new hosts make 7
}

TEST(Stage, MovesHardlyMoreThanItMustToKeepTheWorstPair) {
  const Schedule before = plan(loopback_config(300, 30));
  const Schedule after = plan(grown(before.config, 100, 10, placement_stats_of(before).worst_pair));
  expect_continuity(before, after);
  EXPECT_EQ(placement_stats_of(after).worst_pair, 3);
  EXPECT_EQ(fewest_moves(after), 83);
  EXPECT_LE(placement_stats_of(after).moves, 85);
  EXPECT_TRUE(leaders_are_even(after));
}

TEST(Stage, MovesOnlyWhatNewHostsTakeOn) {
  const Schedule after = plan(grown(loopback_config(300, 30), 0, 6));
  EXPECT_EQ(placement_stats_of(after).moves, 6 * 25);
  EXPECT_EQ(fewest_moves(after), 6 * 25);
  EXPECT_TRUE(leaders_are_even(after));
}

TEST(Stage, MovesOnlyTheReplicasOfARetiredHost) {
  const Schedule before = plan(loopback_config(400, 40));
  const Schedule after = plan(with_stage(before.config, {.retired_hosts = {7}}));
  expect_continuity(before, after);
  EXPECT_TRUE(after.replicas_on(7).empty());
  EXPECT_EQ(placement_stats_of(after).moves, 30);
  EXPECT_TRUE(leaders_are_even(after));
}

TEST(Stage, LeavesAGapForARetiredTurbine) {
  const Schedule before = plan(loopback_config(400, 40));
  const Schedule after = plan(with_stage(before.config, {.retired_turbines = {0}}));
  expect_continuity(before, after);
  EXPECT_EQ(placement_stats_of(after).moves, 0);
  EXPECT_EQ(after.replicas_on(before.units[0].replicas[0].host).size(), 29);
  EXPECT_THAT(describe_in_json(after), Not(HasSubstr(R"("turbine":0,)")));
  EXPECT_EQ(plan(grown(finished(after.config), 1, 0)).config.turbines_in_service().back(), 400);
}

TEST(Stage, KeepsMostTimeLinks) {
  const Schedule before = plan(loopback_config(400, 40));
  const Schedule after = plan(grown(before.config, 10, 1));
  int kept = 0;
  for (TurbineId turbine = 0; turbine < 400; ++turbine) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      for (const NodeId peer : before.units[turbine].replicas[index].distant_peers) {
        kept += static_cast<int>(
            std::ranges::count(after.units[turbine].replicas[index].distant_peers, peer));
      }
    }
  }
  EXPECT_GT(kept, 400 * 3 * 4 * 9 / 10);
}

ArrayConfig with_stations(ArrayConfig config) {
  config.turbines_per_station = 5;
  return config;
}

// The share of time links whose two hosts satisfy `counts`.
int percent_of_time_links(const ArrayConfig& config, auto counts) {
  const Schedule schedule = plan(config);
  int links = 0;
  int counted = 0;
  for (const UnitPlan& unit : schedule.units) {
    for (const ReplicaPlan& replica : unit.replicas) {
      for (const NodeId peer : replica.distant_peers) {
        ++links;
        counted += counts(replica.host, schedule.planned(peer).host) ? 1 : 0;
      }
    }
  }
  return 100 * counted / std::max(links, 1);
}

TEST(Stage, KeepsTheTimeLinksOfStationsOnTheirHostsWhileUnitsJoinThose) {
  const ArrayConfig first = with_stations(loopback_config(400, 4));
  for (const ArrayConfig& config :
       {grown(first, 100, 0), grown(first, 100, 1), grown(first, 0, 2),
        with_stage(first, {.retired_turbines = {7}, .retired_hosts = {1}})}) {
    EXPECT_GE(percent_of_time_links(config, std::equal_to{}), 85);
  }
}

TEST(Stage, GivesStationsOnNewHostsManyTimeLinksToTheOld) {
  const ArrayConfig config = grown(with_stations(loopback_config(200, 3)), 200, 3);
  const auto joins_old_and_new = [](HostId a, HostId b) { return (a < 3) != (b < 3); };
  EXPECT_GE(percent_of_time_links(config, joins_old_and_new), 40);
  EXPECT_GE(percent_of_time_links(grown(finished(config), 2, 0), joins_old_and_new), 40);
}

TEST(Stage, ForgetsPreviousHostsOnceItIsFinishedAndChangesNothingElse) {
  const Schedule moving = plan(grown(loopback_config(12, 4), 0, 2));
  const Schedule done = plan(finished(moving.config));
  EXPECT_GT(placement_stats_of(moving).moves, 0);
  EXPECT_EQ(placement_stats_of(done).moves, 0);
  for (HostId host = 0; host < 6; ++host) {
    EXPECT_EQ(done.replicas_on(host), moving.replicas_on(host));
  }
  expect_continuity(moving, done);
}

Stage drawn_stage(const ArrayConfig& config, Random& random) {
  Stage stage{.new_turbines = static_cast<TurbineId>(1 + random.below(4)),
              .new_hosts = more_loopback_hosts(config, random.below(3))};
  const std::vector<TurbineId> turbines = config.turbines_in_service();
  if (random.below(2) == 0) stage.retired_turbines = {turbines[random.below(turbines.size())]};
  const std::vector<HostId> hosts = config.hosts_that_are(HostRole::active);
  const HostId host = hosts[random.below(hosts.size())];
  const auto in_its_zone = std::ranges::count(hosts, config.hosts[host].zone,
                                              [&](HostId id) { return config.hosts[id].zone; });
  if (hosts.size() > 3 && in_its_zone > 1 && random.below(2) == 0) stage.retired_hosts = {host};
  return stage;
}

TEST(Stage, SatisfiesTheVerifierThroughAnySeriesOfStages) {
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    Random random{seed};
    const std::size_t zones = std::array{0, 3, 4}.at(seed % 3);
    const ArrayConfig first = loopback_config(1 + random.below(12), 4 + random.below(5), zones);
    Schedule before =
        plan(with_loopback_spares(seed < 60 ? first : with_stations(first), seed % 2));
    for (int stage = 0; stage < 4; ++stage) {
      const Schedule after = plan(with_stage(before.config, drawn_stage(before.config, random)));
      expect_continuity(before, after);
      EXPECT_GE(placement_stats_of(after).moves, fewest_moves(after));
      before = plan(finished(after.config));
    }
  }
}

// Replicas run where a site's stages put them, so every later build must plan those stages alike.
TEST(Stage, IsPlannedTheSameByEveryBuild) {
  const ArrayConfig config = with_stage(grown(loopback_config(30, 9, 3), 10, 3, 4),
                                        {.retired_turbines = {2}, .retired_hosts = {4}});
  Hash hash{};
  Hash without_ports{};
  for (const UnitPlan& unit : plan(config).units) {
    for (const ReplicaPlan& replica : unit.replicas) {
      hash = hash_of(std::array{hash, hash_of(replica.address), hash_of(replica.distant_peers)});
      without_ports =
          hash_of(std::array{without_ports, hash_of(replica.host), hash_of(replica.distant_peers)});
    }
  }
  EXPECT_EQ(static_cast<std::uint64_t>(hash), 11088966143895561421U);
  // Every release has placed them so.
  EXPECT_EQ(static_cast<std::uint64_t>(without_ports), 13552404450595850661U);
}

TEST(Stage, LeavesEachControllerThatStaysAtItsPortAndGivesNoOtherThePortOfOneThatLeaves) {
  const ArrayConfig config = loopback_config(120, 4);
  const Schedule before = plan(config);
  const Schedule after = plan(grown(config, 80, 3, 200));
  std::map<Address, NodeId> owners;
  for (HostId host = 0; host < 4; ++host) {
    for (const NodeId node : before.controllers_on(host)) owners[before.address_of(node)] = node;
  }
  ASSERT_EQ(owners.size(), 360U);
  for (HostId host = 0; host < 7; ++host) {
    for (const NodeId node : after.controllers_on(host)) {
      EXPECT_EQ(owners.try_emplace(after.address_of(node), node).first->second, node);
      const bool stays = node.unit < 120 && before.planned(node).host == host;
      EXPECT_TRUE(!stays || after.address_of(node) == before.address_of(node));
    }
  }
}

TEST(Stage, IsRefusedWithAReason) {
  const ArrayConfig config = with_stage(loopback_config(4, 3), {.retired_turbines = {1}});
  const auto refusal = [&](const Stage& stage) {
    return refusal_of([&] { plan(with_stage(config, stage)); });
  };
  EXPECT_THAT(refusal({}), HasSubstr("must add or retire"));
  EXPECT_THAT(refusal({.retired_turbines = {1}}), HasSubstr("turbine 1 is not in service"));
  EXPECT_THAT(refusal({.retired_turbines = {0, 2, 3}}), HasSubstr("0 turbines in service"));
  EXPECT_THAT(refusal({.retired_hosts = {3}}), HasSubstr("host 3 is not in service"));
  EXPECT_THAT(refusal({.retired_hosts = {2}}), HasSubstr("2 active hosts"));
  EXPECT_THAT(refusal({.new_hosts = {config.hosts[0]}}), HasSubstr("two nodes would use"));
  EXPECT_THAT(refusal({.worst_pair = 2}), HasSubstr("two hosts share 3 units"));
}

TEST(Stage, IsUnsoundIfAReplicaMovesToAHostThatAnotherIsLeaving) {
  Schedule schedule = plan(loopback_config(1, 4));
  auto& [first, second, third] = schedule.units[0].replicas;
  first.previous = {second.host, {second.address.ip, 30'000}};
  EXPECT_THAT(refusal_of([&] { verify(schedule); }), HasSubstr("two replicas on host"));
}

TEST(Stage, IsReadBackFromTheConfigThatListsIt) {
  ArrayConfig config = grown(with_loopback_spares(loopback_config(12, 6, 3), 2), 4, 3, 4);
  config = with_stage(config, {.retired_turbines = {3, 13}, .retired_hosts = {1, 6}});
  config.spare_after = 2500ms;
  const std::string text = to_toml({config});
  const ArrayConfig read = parse_config(text).array;
  EXPECT_EQ(describe_in_json(plan(read)), describe_in_json(plan(config)));
  EXPECT_EQ(read.spare_after, 2500ms);
  EXPECT_EQ(read.hosts_that_are(HostRole::spare), std::vector<HostId>{7});
  EXPECT_EQ(with_stage_finished(text), to_toml({finished(config)}));

  EXPECT_THAT(refusal_of([&] { parse_config(text + "[[stage]]\nturbines = 20\n"); }),
              HasSubstr("only if it is the last"));
  EXPECT_THAT(refusal_of([&] {
                parse_config(with_stage_finished(text) + "[[stage]]\nretire_hosts = [1]\n");
              }),
              HasSubstr("`stage` is wrong: host 1 is not in service"));
}

TEST(Spares, DoNotChangeThePlacementWhereverTheyAreListed) {
  const Schedule without = plan(loopback_config(12, 6));
  const Schedule last = plan(with_loopback_spares(without.config, 2));
  ArrayConfig config = loopback_config(12, 7);
  config.hosts[0].role = HostRole::spare;
  const Schedule first = plan(config);
  for (HostId host = 0; host < 6; ++host) {
    EXPECT_EQ(last.replicas_on(host), without.replicas_on(host));
    EXPECT_EQ(first.replicas_on(host + 1), without.replicas_on(host));
  }
}

TEST(Spares, NeedAPortForEveryLane) {
  ArrayConfig config = with_loopback_spares(loopback_config(12, 6), 1);
  config.hosts[6].ports.first_port = UINT16_MAX;
  EXPECT_THAT(refusal_of([&] { plan(config); }), HasSubstr("runs out of ports"));
  config.hosts[6].ports = {config.plants[0].ports.address, 20'000 - 1};
  EXPECT_THAT(refusal_of([&] { plan(config); }), HasSubstr("two nodes would use"));
}

TEST(AStage, IsPlannedAnewIfTheFirstSearchEndsUnbalanced) {
  ArrayConfig config = with_loopback_spares(loopback_config(4, 5), 1);
  config = with_stage(config, {.retired_hosts = {3}});
  std::vector<HostConfig> added = more_loopback_hosts(config, 2, HostRole::active);
  added[1].role = HostRole::spare;
  config = with_stage(config, {.new_hosts = added});
  config = with_stage(config, {.retired_hosts = {4}});
  config = with_stage(config, {.retired_hosts = {1}});
  EXPECT_NO_THROW(
      plan(with_stage(config, {.new_hosts = more_loopback_hosts(config, 1, HostRole::active)})));
}

}  // namespace
}  // namespace tidal
