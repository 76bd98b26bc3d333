// The path of operators' requests, in virtual time.
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

std::int64_t count_requests(const Run& run, auto matches) {
  return count(run, &UnitEvidence::requests, matches);
}

TEST(Dispatch, StartsInOneCycleEverywhereThroughFailoversAndDelaysNoOtherSetpoint) {
  Scenario scenario = scenario_with(
      R"({at_s = 0.55, do = "kill", target = "leader:all", for_ms = 200, every_s = 0.505, times = 5})",
      {.turbines = 12, .hosts = 6, .setpoints_per_s = 100});
  scenario.operators.dispatch_hz = 2;
  const auto run = play(scenario);
  const auto is_dispatch = [](const Requested& one) { return one.named_start != Cycle{}; };
  EXPECT_GE(count_requests(run, is_dispatch), 5 * 12);
  EXPECT_EQ(count_requests(run,
                           [&](const Requested& one) {
                             return is_dispatch(one) && one.outcome == RequestOutcome::saved &&
                                    one.start != one.named_start;
                           }),
            0);
  EXPECT_LT(run.report.figures.curtail_effect_ms_max, 250);
  EXPECT_LT(run.report.figures.setpoint_effect_ms_p99, 30);
  EXPECT_LT(run.report.figures.setpoint_ack_ms_p99, 40);
}

TEST(AFloodOfOrders, ToOneGroupLeavesNoneUnknownAndCrowdsOutNoRestart) {
  const auto run =
      play(load_scenario(TIDAL_SOURCE_DIR "/tests/sim/scenarios/orders-flood-one-group.toml"));
  EXPECT_EQ(run.report.figures.setpoints_unknown, 0U);
  EXPECT_LT(run.report.figures.setpoint_effect_ms_p99, 30);
  EXPECT_TRUE(run.report.recovered()) << summarize(run);
}

TEST(AFloodOfOrders, IsNotHeldUpByTheCopiesOfThoseThatWaitForSlowDisks) {
  Scenario scenario =
      scenario_with(R"({at_s = 0.5, do = "slow_disk", target = "host:all", delay_ms = 200})",
                    {.turbines = 50, .hosts = 3, .duration_s = 2, .setpoints_per_s = 1000});
  scenario.array.turbines_per_station = scenario.array.turbines_per_controller = 50;
  scenario.operators.dispatch_hz = 10;
  const auto run = play(scenario);
  EXPECT_EQ(run.report.figures.setpoints_refused, 0U);
  EXPECT_LT(run.report.figures.setpoint_effect_ms_p99, 30);
}

TEST(Setpoints, AreAnsweredInTheCycleAfterTheyAreConfirmedIfTheDisksAreQuick) {
  const auto run = play("");
  const auto within = [&](Duration span) {
    return count_requests(run,
                          [&](const Recorded<Requested>& one) { return one.at - one.sent < span; });
  };
  EXPECT_GT(within(28ms), within(1s) / 5);
  EXPECT_EQ(within(36ms), within(1s));
}

// Only one follower can pass requests to the leader, and a gateway needs the answers of two
// replicas.
TEST(Setpoints, AreSavedThoughTheLeaderIsCutFromTheGatewaysAndFromAFollower) {
  constexpr auto cut = R"({{at_s = 0.5, do = "cut", target = "leader:0", one_way = {}, from = [
      "gateway:all", "follower:0"]}})";
  for (const bool one_way : {false, true}) {
    Scenario scenario = scenario_with(fmt::format(cut, one_way));
    scenario.operators.setpoints_until = scenario.duration;
    scenario.duration += 100ms;  // for the last answers
    const auto run = play(scenario);
    EXPECT_GT(run.report.figures.setpoints_saved, 40) << one_way;
    EXPECT_EQ(run.report.figures.setpoints_unknown, 0) << one_way;
    EXPECT_EQ(run.report.figures.setpoints_refused, 0) << one_way;
    EXPECT_EQ(count(run, EventKind::leading), 0) << one_way;
  }
}

// Returns how many of 700 a second are not saved.
std::int64_t unsaved_at_a_busy_unit(std::string_view fault) {
  Scenario scenario = scenario_with(fault, {.setpoints_per_s = 700});
  scenario.operators.setpoints_until = scenario.duration;
  scenario.duration += 2s;  // for the last answers
  const auto figures = play(scenario).report.figures;
  EXPECT_GT(figures.setpoints_saved, 1'800);
  return figures.setpoints_refused + figures.setpoints_unknown;
}

TEST(Setpoints, AreAllSavedAtABusyUnitWhoseLeaderIsCutFromTheGateways) {
  EXPECT_EQ(unsaved_at_a_busy_unit(
                R"({at_s = 0.5, do = "cut", target = "leader:0", from = "gateway:all"})"),
            0);
}

TEST(Setpoints, AreAllSavedAtABusyUnitWhoseLeadersDiskIsSlow) {
  EXPECT_EQ(unsaved_at_a_busy_unit(
                R"({at_s = 0.5, do = "slow_disk", target = "leader:0", delay_ms = 1500})"),
            0);
}

// Only host 0 hears the plant for three cycles, and both then restart.
TEST(Setpoints, ThatADeputyHasCarriedOutAreNeverDropped) {
  Scenario scenario = scenario_with(R"(
      {at_s = 1, do = "cut", target = "plant", from = ["host:1", "host:2"], one_way = true, for_ms = 30},
      {at_s = 1.028, do = "kill", target = "plant", for_ms = 50},
      {at_s = 1.028, do = "kill", target = "host:0", for_ms = 400})",
                                    {.duration_s = 4, .setpoints_per_s = 100, .horizon_cycles = 3});
  std::int64_t by_deputies = 0;
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    const auto run = play(scenario);
    const UnitEvidence& unit = run.evidence.units.at(0);
    const DecisionHistory history{unit};
    for (const CommandRecord& command : unit.commands) {
      if (command.verdict != Verdict::accepted || !command.is_solo()) continue;
      ++by_deputies;
      // The revision as the deputy knew it must be the one that the unit has kept.
      const auto is_kept = [&](const Recorded<RevisionAssigned>& each) {
        return each.revision == command.revision && each.start <= command.cycle &&
               std::ranges::any_of(history.steps(), [&](const HistoryStep& step) {
                 return step.record->hash == each.step;
               });
      };
      EXPECT_TRUE(std::ranges::any_of(unit.revisions, is_kept)) << "seed " << scenario.seed;
    }
  }
  EXPECT_GT(by_deputies, 20);
}

TEST(Dispatch, ToALargeFarmStartsInOneCycleWithDeputiesToo) {
  Scenario scenario =
      scenario_with("", {.turbines = 100, .hosts = 10, .duration_s = 1.5, .horizon_cycles = 3});
  scenario.operators.dispatch_hz = 2;
  const auto run = play(scenario);
  const auto is_dispatch = [](const Requested& one) { return one.named_start != Cycle{}; };
  EXPECT_GE(count_requests(run, is_dispatch), 200);
  EXPECT_EQ(count_requests(run,
                           [&](const Requested& one) {
                             return is_dispatch(one) && one.start != one.named_start;
                           }),
            0);
}

TEST(Setpoints, ForTheHottestTurbineAreNotRefusedAtASlowCycle) {
  Scenario scenario = scenario_with("", {.duration_s = 60, .setpoints_per_s = 40});
  scenario.timing.cycle = 20ms;
  scenario.timing.slot = 2ms;
  scenario.timing.clock_bound = 500us;
  EXPECT_EQ(play(scenario).report.figures.setpoints_refused, 0);
}

TEST(Setpoints, BeyondWhatAUnitTakesAreRefusedAtOnceAndNotLeftToExpire) {
  for (const int gateways : {2, 4}) {
    Scenario scenario = scenario_with("", {.duration_s = 2, .setpoints_per_s = 3000});
    scenario.array.gateways = static_cast<std::uint16_t>(gateways);
    scenario.operators.count = 4;
    const auto run = play(scenario);
    EXPECT_GT(run.report.figures.setpoints_saved, 1800);
    EXPECT_GT(run.report.figures.setpoints_refused, 3000);
    EXPECT_EQ(count_requests(run,
                             [](const Recorded<Requested>& one) {
                               return one.outcome == RequestOutcome::refused &&
                                      one.at > one.sent + 10ms;
                             }),
              0);
  }
}

TEST(Setpoints, GoToTheOtherGatewayWhenOneIsCutOff) {
  const auto run = play(R"({at_s = 0.5, do = "cut", target = "gateway:0", for_ms = 1500})",
                        {.turbines = 4, .setpoints_per_s = 100});
  EXPECT_EQ(run.report.figures.setpoints_refused, 0);
  EXPECT_EQ(run.report.figures.setpoints_unknown, 0);
}

// The checker compares each order to run with the stops that came after it was sent.
void play_races(std::string_view events) {
  Scenario scenario = scenario_with(events, {.turbines = 4, .duration_s = 20});
  scenario.operators.races_per_s = 5;
  const auto run = play(scenario);
  const auto orders_to_run = [&](RequestOutcome outcome) {
    return count_requests(run, [&](const Requested& one) {
      return one.change.run == true && one.outcome == outcome;
    });
  };
  EXPECT_GT(orders_to_run(RequestOutcome::refused), 10);
  EXPECT_GT(orders_to_run(RequestOutcome::saved), 50);
}

TEST(Stops, AreNotUndoneByOrdersThatWaitedForTheirKeysOrStartCycles) { play_races(""); }

TEST(Stops, AreNotUndoneByOrdersThatAPausedGatewayHeldOrByTheirRetries) {
  play_races(
      R"({at_s = 0.5, do = "pause", target = "gateway:any", for_ms = 300, every_s = 0.7, times = 26})");
}

// Gateway 0 starts while gateway 1 is paused, so it knows of no key but those repeated to
// it. Gateway 1 then dies with their first attempts unread.
TEST(Stops, AreNotUndoneByAKeyWhoseFirstAttemptIsLostAfterItsSecondWasAnswered) {
  Scenario scenario = scenario_with(R"(
      {at_s = 0.5, do = "pause", target = "gateway:1", for_ms = 900, every_s = 3, times = 12},
      {at_s = 0.51, do = "kill", target = "gateway:0", for_ms = 5, every_s = 3, times = 12},
      {at_s = 1.3, do = "kill", target = "gateway:1", for_ms = 5, every_s = 3, times = 12})",
                                    {.turbines = 12, .duration_s = 38});
  scenario.operators.races_per_s = 10;
  play(scenario);
}

// With the majority, the entire unit or the turbine away for almost as long as can be ridden
// through.
TEST(Stops, OutlastAnOutageThatIsRiddenThrough) {
  for (const auto* fault :
       {R"(do = "pause", target = "hosts-of:0:2")", R"(do = "pause", target = "unit:0")",
        R"(do = "cut", target = "plant")"}) {
    for (const int for_ms : {480, 700, 930}) {
      Scenario scenario = scenario_with(
          fmt::format("{{at_s = 0.5, {}, for_ms = {}, every_s = 7, times = 4}}", fault, for_ms),
          {.duration_s = 26, .setpoints_per_s = 0, .ride_through_ms = 1000});
      scenario.operators.races_per_s = 10;
      scenario.operators.plain_stops = true;
      const auto run = play(scenario);
      const auto stops = [&](RequestOutcome outcome) {
        return count_requests(run, [&](const Requested& one) {
          return one.change.run == false && one.outcome == outcome;
        });
      };
      SCOPED_TRACE(fmt::format("{} for {} ms", fault, for_ms));
      EXPECT_EQ(run.report.figures.released_stops, 4);
      EXPECT_GT(stops(RequestOutcome::saved), 100);
      EXPECT_EQ(stops(RequestOutcome::refused), 0);
      EXPECT_EQ(stops(RequestOutcome::unknown), 0);
    }
  }
}

TEST(SafeStops, AreNotReleasedByRestartsThatAPausedGatewayHeld) {
  Scenario scenario = scenario_with(R"(
      {at_s = 0.5, do = "pause", target = "gateway:0", for_ms = 900, every_s = 2, times = 50},
      {at_s = 1.1, do = "pause", target = "hosts-of:0:2", for_ms = 60, every_s = 2, times = 50},
      {at_s = 2, do = "restart_turbine", target = "turbine:all", every_s = 2, times = 50})",
                                    {.turbines = 4, .duration_s = 101, .ride_through_ms = 0});
  scenario.operators.count = 1;
  scenario.operators.races_per_s = 8;
  EXPECT_GT(count(play(scenario), StopCause::no_majority), 5);
}

}  // namespace
}  // namespace tidal::lab::sim
