// What is drawn at random has the distribution that the scenario asked for.
#include <gmock/gmock.h>

#include <set>

#include "core/link/node_links.hpp"
#include "core/schedule/plan.hpp"
#include "lab/scenario/network_faults.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/scenario/workload.hpp"

namespace tidal::lab {
namespace {

TEST(Workload, HasTheRateAndSkewAskedFor) {
  Workload workload{
      {.array = {.turbines = 400}, .operators = {.count = 40, .setpoints_per_s = 200, .zipf = 1.1}},
      TrueTime{}};
  std::vector<double> per_s(400);
  double total_per_s = 0;
  while (workload.next_due() < TrueTime{200s}) {
    per_s.at(workload.take().turbines.at(0)) += 1.0 / 200;
    total_per_s += 1.0 / 200;
  }
  std::sort(per_s.rbegin(), per_s.rend());
  EXPECT_NEAR(total_per_s, 200, 4);
  EXPECT_NEAR(per_s[0], 39.3, 2);
  EXPECT_NEAR(per_s[1], 18.3, 1.5);
}

TEST(RestartPolicy, NeitherRestartsNorCountsAStopThatIsRiddenThrough) {
  RestartPolicy restart{{.auto_restarts = 1, .auto_restart_after = 0ms}};
  EXPECT_FALSE(restart.is_due(0, {{100}, StopCause::watchdog, true}, TrueTime{1s}));
  EXPECT_TRUE(restart.is_due(0, {{200}, StopCause::watchdog}, TrueTime{2s}));
}

TEST(RestartPolicy, WaitsRetriesAndGivesUpAfterItsLimit) {
  RestartPolicy restart{{.auto_restarts = 1}};
  const Latch first{.since = Cycle{10}};
  EXPECT_FALSE(restart.is_due(0, first, TrueTime{0s}));
  EXPECT_TRUE(restart.is_due(0, first, TrueTime{1s}));
  EXPECT_FALSE(restart.is_due(0, first, TrueTime{1010ms}));
  EXPECT_TRUE(restart.is_due(0, first, TrueTime{2s}));
  const Latch second{.since = Cycle{900}};
  EXPECT_FALSE(restart.is_due(0, second, TrueTime{9s}));
  EXPECT_FALSE(restart.is_due(0, second, TrueTime{19s}));
}

TEST(Links, LoseRepeatAndReorderTheirShares) {
  const Impairment impairment{.loss_percent = 20,
                              .delay = 1ms,
                              .jitter = 1ms,
                              .duplicate_percent = 50,
                              .reorder_percent = 10};
  Random random{1};
  int copies = 0;
  int held = 0;
  for (int sent = 0; sent < 10'000; ++sent) {
    for (const Duration delay : draw_delays(impairment, random)) {
      ++copies;
      held += delay >= 2ms ? 1 : 0;
      ASSERT_GE(delay, 1ms);
    }
  }
  EXPECT_NEAR(copies, 12'000, 300);
  EXPECT_NEAR(held, 1200, 120);
}

TEST(ClockErrors, AtTheExtremesDriftBothWaysAndStartApart) {
  const Scenario scenario{.clocks = {.pattern = DriftPattern::extremes}};
  std::set<double> drifts;
  std::set<Duration> offsets;
  for (TurbineId id = 0; id < 100; ++id) {
    const os::Crystal crystal = clock_error_of(scenario, NodeId::turbine(id));
    drifts.insert(crystal.drift_ppm);
    offsets.insert(crystal.offset);
  }
  EXPECT_THAT(drifts, testing::ElementsAre(-200, 200));
  EXPECT_GT(*offsets.rbegin() - *offsets.begin(), 900ms);
  EXPECT_LE(*offsets.rbegin(), 1s);
}

TEST(Garbage, ReachesEachOfANodesDefencesAndPassesNone) {
  const Schedule schedule = plan(array_config({.array = {.turbines = 1, .hosts = 3}}));
  const NodeId victim_id = NodeId::replica(0, 0);
  const NodeId peer_id = NodeId::turbine(0);
  const auto links_of = [&](NodeId node, Incarnation incarnation) {
    return NodeLinks{{node, incarnation, schedule.timing_fingerprint, Timing{}.cycle},
                     peers_of(node, schedule, SiteKey{})};
  };
  NodeLinks victim = links_of(victim_id, Incarnation{1});
  NodeLinks peer = links_of(peer_id, Incarnation{2});
  GarbageGenerator generator{schedule, victim_id, Random{1}};
  for (int sent = 0; sent < 6; ++sent) {
    peer.touch(schedule.planned(victim_id));
    const Bytes frame = peer.transmit({}).value().bytes;
    generator.capture(frame);
    victim.open(frame, {});
    while (const auto challenge = victim.transmit({})) peer.open(challenge->bytes, {});
  }
  ASSERT_EQ(victim.traffic().delivered, 5U);
  for (int sent = 0; sent < 1000; ++sent) EXPECT_EQ(victim.open(generator.next(), {}), nullptr);
  EXPECT_GT(victim.traffic().malformed, 100U);
  EXPECT_GT(victim.traffic().forged, 100U);
  EXPECT_GT(victim.traffic().stale, 100U);
}

}  // namespace
}  // namespace tidal::lab
