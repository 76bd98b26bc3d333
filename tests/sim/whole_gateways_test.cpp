// The gateways' own ledgers, keys, witnesses and confirmations, on disks that go back in time.
#include <gmock/gmock.h>

#include "lab/check/check.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Run play_whole(std::string_view events) {
  return play(parse_scenario(fmt::format(R"(
      duration_s = 9
      array = {{ turbines = 1, hosts = 3, whole_gateways = true }}
      event = [{}])",
                                         events),
                             "test"));
}

// A copy of every disk is taken first, and then the turbine is limited to 100 kW and locked.
Run play_after_a_lock(std::string_view events) {
  return play_whole(R"(
      { at_s = 0.1, do = "copy_disks", target = ["host:all", "plant", "gateway:all"] },
      { at_s = 0.3, do = "curtail", target = "turbine:0", percent = 20 },
      { at_s = 0.5, do = "lock", target = "turbine:0", holder = "divers" },)" +
                    std::string{events});
}

std::string put_back(std::string_view targets) {
  return fmt::format(
      R"({{ at_s = 2, do = "kill", target = [{}], disk = "stale", copy = 1, for_ms = 50 }})",
      targets);
}

bool ends_locked_and_limited(const Run& run) {
  const UnitEvidence& unit = run.evidence.units.at(0);
  return unit.samples.back().locks.is_locked() &&
         unit.steps.back().setpoints.power_limit_w == 100'000;
}

TEST(WholeGateways, ReleaseAUnitByThemselvesWhateverBecameOfTheirOwnDisks) {
  const auto run = play_after_a_lock(put_back(R"("gateway:0")") + R"(,
      { at_s = 2, do = "kill", target = "gateway:1", disk = "empty", for_ms = 50 },
      { at_s = 2, do = "kill", target = ["host:all", "plant"], for_ms = 50 })");
  EXPECT_THAT(run.report.held_turbines, IsEmpty());
  EXPECT_TRUE(ends_locked_and_limited(run));
}

TEST(WholeGateways, HoldAUnitWhoseDisksWentBackAndRestoreNothing) {
  const auto run = play_after_a_lock(put_back(R"("host:all", "plant", "gateway:0")"));
  EXPECT_THAT(run.report.held_turbines, ElementsAre(0));
  EXPECT_FALSE(run.evidence.units.at(0).samples.back().locks.is_locked());
}

TEST(WholeGateways, CannotTellWhenEveryDiskWentBack) {
  const auto run = play_after_a_lock(put_back(R"("host:all", "plant", "gateway:all")"));
  EXPECT_THAT(run.report.held_turbines, IsEmpty());
  EXPECT_FALSE(ends_locked_and_limited(run));
}

TEST(WholeGateways, OneThatWasLeftOutHoldsTheUnitAgainUntilAnEngineerRetakesWhatItKnows) {
  const auto run = play(load_scenario(TIDAL_SOURCE_DIR "/scenarios/old-disks.toml"));
  EXPECT_THAT(run.evidence.units.at(0).begun_holds, testing::Not(IsEmpty()));
  EXPECT_THAT(run.report.held_turbines, IsEmpty());
  EXPECT_TRUE(ends_locked_and_limited(run));
  EXPECT_GT(run.oracle_counts.at("I2: what was lost came back"), 0);
  EXPECT_GT(run.oracle_counts.at("a saved entry was listed"), 0);
}

// The lock raises the seal's top past that of the lost limit, before its witness is back.
TEST(WholeGateways, ALaterOrderDoesNotHideThatALimitFromAHoldWasLost) {
  const auto run = play_whole(R"(
      { at_s = 0.1, do = "copy_disks", target = ["host:all", "plant"] },
      { at_s = 0.5, do = "kill", target = "gateway:1", for_ms = 3500 },
      { at_s = 0.6, do = "kill", target = ["host:all", "plant"], for_ms = 50 },
      { at_s = 2, do = "curtail", target = "turbine:0", percent = 20 },
      { at_s = 3.9, do = "kill", target = "gateway:0", for_ms = 2100 },
      { at_s = 4, do = "kill", target = ["host:all", "plant"], disk = "stale", copy = 1, for_ms = 50 },
      { at_s = 5.5, do = "lock", target = "turbine:0", holder = "divers" })");
  EXPECT_THAT(run.report.held_turbines, ElementsAre(0));
}

// The power cut gives the copies higher cycles than the history that begins on the empty disks.
TEST(WholeGateways, TwoCopiesFromAnEarlierHistoryDoNotOutrankTheOneDiskThatHasALock) {
  const auto run = play_whole(R"(
      { at_s = 0.1, do = "kill", target = ["host:all", "plant"], for_ms = 50 },
      { at_s = 2, do = "copy_disks", target = ["host:all", "plant", "gateway:all"] },
      { at_s = 2.5, do = "kill", target = ["host:all", "plant", "gateway:all"], disk = "empty", for_ms = 50 },
      { at_s = 4.5, do = "lock", target = "turbine:0", holder = "divers" },
      { at_s = 5, do = "kill", target = ["host:0", "host:1", "plant", "gateway:all"], disk = "stale", copy = 1, for_ms = 50 })");
  EXPECT_THAT(run.report.uncommanded_turbines, ElementsAre(0));
  EXPECT_LT(run.evidence.units.at(0).cold_starts.back().at, TrueTime{5s});
}

// The plant keeps its disk, so no cycle repeats, and the record checker can replay this run.
TEST(WholeGateways, ASecondHoldIsReplayedAndCountedAsUnserved) {
  const auto run =
      play_whole(R"({ at_s = 0.1, do = "copy_disks", target = ["host:all", "gateway:0"] },)" +
                 put_back(R"("host:all", "gateway:0")") + R"(,
      { at_s = 0.3, do = "curtail", target = "turbine:0", percent = 20 },
      { at_s = 1.9, do = "kill", target = "gateway:1", for_ms = 3100 },
      { at_s = 3, do = "reform", target = "turbine:0" },
      { at_s = 3.5, do = "confirm_locks", target = "turbine:0", without_gateway = 1 },
      { at_s = 4.2, do = "restart_turbine", target = "turbine:0" })");
  EXPECT_THAT(run.evidence.units.at(0).begun_holds, testing::Not(IsEmpty()));
  const RunReport checked = check(run.report.run, run.evidence);
  EXPECT_EQ(checked.tally(PromiseId::p1).broken, 0) << summarize(checked);
  EXPECT_THAT(checked.held_turbines, ElementsAre(0));
}

// The oracle demands a hold for each order that was answered before the cut.
TEST(WholeGateways, AnOrderThatIsAnsweredJustBeforeAPowerCutKeepsOldDisksHeld) {
  std::set<bool> outcomes;
  for (int cut_ms = 2060; cut_ms < 2300; cut_ms += 20) {
    const auto run = play_whole(fmt::format(R"(
      {{ at_s = 0.1, do = "copy_disks", target = ["host:all", "plant"] }},
      {{ at_s = 1.9, do = "slow_disk", target = "gateway:all", delay_ms = 80, for_ms = 500 }},
      {{ at_s = 2, do = "curtail", target = "turbine:0", percent = 20 }},
      {{ at_s = {0}, do = "kill", target = "gateway:all", disk = "unsynced_lost", for_ms = 50 }},
      {{ at_s = {0}, do = "kill", target = ["host:all", "plant"], disk = "stale", copy = 1, for_ms = 50 }})",
                                            cut_ms / 1e3));
    outcomes.insert(run.report.held_turbines.empty());
  }
  EXPECT_THAT(outcomes, ElementsAre(false, true)) << "the cuts span the gateways' saves";
}

// Gateway 0 is away, so only gateway 1 can witness the second lock.
TEST(WholeGateways, OneThatHasForgottenItsObjectionStillWitnessesNewOrders) {
  const auto run = play_after_a_lock(put_back(R"("host:all", "plant")") + R"(,
      { at_s = 1.9, do = "kill", target = "gateway:0", disk = "empty", for_ms = 5200 },
      { at_s = 3, do = "kill", target = "gateway:1", disk = "empty", for_ms = 50 },
      { at_s = 4.5, do = "lock", target = "turbine:0", holder = "crane" },
      { at_s = 7, do = "kill", target = ["host:all", "plant"], disk = "stale", copy = 1, for_ms = 50 })");
  EXPECT_THAT(run.report.held_turbines, ElementsAre(0));
}

// Gateway 1 passes the order on as it returns. The power fails before either has told the unit.
TEST(WholeGateways, AnExportOrderThatOnlyALeftOutGatewayHadComesBackWithIt) {
  for (int cut_ms = 5020; cut_ms < 5200; cut_ms += 20) {
    const auto run = play_whole(fmt::format(R"(
      {{ at_s = 0.2, do = "export_limit", mw = 0.17, ramp_mw_min = 1000000 }},
      {{ at_s = 1.9, do = "kill", target = "gateway:1", for_ms = 3100 }},
      {{ at_s = 2, do = "kill", target = ["host:all", "plant", "gateway:0"], disk = "empty", for_ms = 50 }},
      {{ at_s = 4, do = "confirm_locks", target = "turbine:0", without_gateway = 1 }},
      {{ at_s = {}, do = "kill", target = ["host:all", "plant"], disk = "empty", for_ms = 50 }})",
                                            cut_ms / 1e3));
    const Setpoints& last = run.evidence.units.at(0).steps.back().setpoints;
    EXPECT_THAT(last.export_share_w, testing::Optional(testing::Le(170'000))) << cut_ms;
  }
}

// Each gateway takes one limit, and they learn of each other's only after the cut. The oracle
// judges how soon the hold then ends.
TEST(WholeGateways, ReleaseAUnitWithTheLowerOfTwoExportLimitsFromOneHold) {
  for (int cut_ms = 5000; cut_ms < 6200; cut_ms += 150) {
    const auto run = play_whole(fmt::format(R"(
      {{ at_s = 0.3, do = "cut", target = "gateway:0", from = "gateway:all", for_ms = {} }},
      {{ at_s = 0.5, do = "kill", target = ["host:all", "plant", "gateway:all"], for_ms = 50 }},
      {{ at_s = 1.9, do = "export_limit", mw = 0.08, ramp_mw_min = 1000000 }},
      {{ at_s = 1.97, do = "export_limit", mw = 0.37, ramp_mw_min = 1000000 }},
      {{ at_s = 2.03, do = "kill", target = "gateway:1", for_ms = 3200 }},
      {{ at_s = 2.05, do = "kill", target = ["host:all", "plant"], for_ms = 50 }})",
                                            cut_ms));
    EXPECT_THAT(run.report.held_turbines, IsEmpty()) << cut_ms;
    EXPECT_EQ(run.evidence.units.at(0).steps.back().setpoints.export_share_w, 79'600) << cut_ms;
  }
}

// The first power cut puts the cycles ahead, so the earlier and higher limit has the higher
// ordinal. Each gateway misses the other's limit, and then the disks with the higher one return.
TEST(WholeGateways, AgreeOnTheLowerOfTwoExportLimitsFromTwoHistories) {
  const auto run = play(parse_scenario(R"(
      duration_s = 15
      array = { turbines = 1, hosts = 3, whole_gateways = true }
      event = [
        { at_s = 0.2, do = "kill", target = ["host:all", "plant"], for_ms = 50 },
        { at_s = 1.9, do = "kill", target = "gateway:0", for_ms = 2200 },
        { at_s = 2, do = "export_limit", mw = 0.37, ramp_mw_min = 1000000 },
        { at_s = 3.8, do = "copy_disks", target = ["host:all", "plant"] },
        { at_s = 3.9, do = "kill", target = "gateway:1", for_ms = 4200 },
        { at_s = 4, do = "kill", target = ["host:all", "plant"], disk = "empty", for_ms = 50 },
        { at_s = 6, do = "export_limit", mw = 0.08, ramp_mw_min = 1000000 },
        { at_s = 8, do = "kill", target = ["host:all", "plant"], disk = "stale", copy = 1, for_ms = 50 }])",
                                       "test"));
  EXPECT_GT(run.oracle_counts.at("the export limit came into force"), 0);
  EXPECT_EQ(run.evidence.units.at(0).steps.back().setpoints.export_share_w, 79'600);
}

// The gateways hear the unit, which has lost its share, before they have read their own disks. The
// oracle judges what they show meanwhile.
TEST(WholeGateways, DoNotShowALostExportLimitAsOffWhileTheyReadTheirLedgers) {
  const auto run = play_whole(R"(
      { at_s = 0.1, do = "copy_disks", target = ["host:all", "plant"] },
      { at_s = 0.3, do = "export_limit", mw = 0.17, ramp_mw_min = 1000000 },
      { at_s = 1.9, do = "kill", target = "gateway:all", for_ms = 2000 },
      { at_s = 3.5, do = "slow_disk", target = "gateway:all", delay_ms = 500, for_ms = 2000 },)" +
                              put_back(R"("host:all", "plant")"));
  EXPECT_GT(run.oracle_counts.at("the export limit was shown"), 0);
}

// The copies are from one orderly stop, so the unit accepts the turbine's old proof.
TEST(WholeGateways, ALostLatchComesBackAsALatchThatOnlyARestartLifts) {
  const auto stop_at_end = [](std::string_view more) {
    const auto run = play_whole(R"(
      { at_s = 0.1, do = "kill", target = ["host:all", "plant"], disk = "unsynced_lost", warning = true, for_ms = 200 },
      { at_s = 0.2, do = "copy_disks", target = ["host:all", "plant"] },
      { at_s = 3, do = "pause", target = "host:all", for_ms = 700 },
      { at_s = 4.5, do = "kill", target = ["host:all", "plant"], disk = "stale", copy = 1, for_ms = 50 })" +
                                std::string{more});
    return run.evidence.units.at(0).samples.back().stop_cause;
  };
  const std::string confirm = R"(, { at_s = 7, do = "confirm_locks", target = "turbine:0" })";
  const std::string restart = R"(, { at_s = 8, do = "restart_turbine", target = "turbine:0" })";
  EXPECT_EQ(stop_at_end(""), StopCause::none);
  EXPECT_EQ(stop_at_end(confirm), StopCause::unproven);
  EXPECT_EQ(stop_at_end(confirm + restart), StopCause::none);
}

// Only unit 1 keeps the order. While it is away, this is a power cut from which one unit has not
// returned, and the others must start.
TEST(WholeGateways, AnExportLimitThatOneUnitHasKeptHoldsFromWhenThatUnitIsHeard) {
  for (const int away_ms : {50, 3500}) {
    const auto run = play(parse_scenario(fmt::format(R"(
      duration_s = 14
      array = {{ turbines = 2, hosts = 3, whole_gateways = true }}
      event = [
        {{ at_s = 0.1, do = "copy_disks", target = ["unit:0", "plant", "gateway:all"] }},
        {{ at_s = 1, do = "export_limit", mw = 0.2 }},
        {{ at_s = 4, do = "kill", target = "unit:1", for_ms = {} }},
        {{ at_s = 4, do = "kill", target = ["unit:0", "plant", "gateway:all"], disk = "stale", copy = 1, for_ms = 50 }}])",
                                                     away_ms),
                                         "test"));
    const auto& steps = run.evidence.units.at(0).steps;
    const TrueTime released = run.evidence.units.at(0).ended_holds.back().at;
    const bool was_unlimited = std::ranges::any_of(steps, [&](const auto& step) {
      return step.at > released && step.setpoints.run && !step.setpoints.export_share_w;
    });
    EXPECT_EQ(was_unlimited, away_ms > 50);
    EXPECT_LE(steps.back().setpoints.export_share_w.value_or(no_export_share), 100'000);
  }
}

}  // namespace
}  // namespace tidal::lab::sim
