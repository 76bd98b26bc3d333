// Energy, availability and losses, from the readings of simulated turbines to the report.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/base/random.hpp"
#include "core/control/arithmetic.hpp"
#include "gateway/energy/report.hpp"
#include "gateway/kernel_faults.hpp"
#include "gateway/site.hpp"
#include "plant/closed_loop.hpp"

namespace tidal::gateway {
namespace {

using testing::DoubleNear;
using testing::HasSubstr;
using testing::StartsWith;

constexpr double joules_per_kwh = 3.6e6;
constexpr UtcTime midnight = std::chrono::sys_days{std::chrono::year{2027} / 3 / 1};
constexpr AccountingRules rules{reference_model, 10ms, 1min};

// ---- One reading ----

class OneReading : public testing::Test {
 protected:
  OneReading() {
    view.sample.sensors = {.flow_mm_s = 2'300, .power_w = 500'000};
    view.newest.setpoints = unlimited(reference_model);
  }

  OperatingPoint with_power(std::int32_t power_w) {
    view.sample.cycle = view.sample.cycle + 1;
    view.sample.sensors.power_w = power_w;
    return reader.read(view, {}, {.local = now, .cycle_length = 10ms})->point;
  }

  static auto is(TimeCategory category, const std::map<LossCause, double>& lost = {}) {
    decltype(OperatingPoint::lost_w) lost_w{};
    for (const auto& [cause, power_w] : lost) lost_w.at(static_cast<std::size_t>(cause)) = power_w;
    return testing::AllOf(testing::Field(&OperatingPoint::category, category),
                          testing::Field(&OperatingPoint::lost_w, lost_w));
  }

  TurbineView view{.condition = Condition::commanded, .state = TurbineState::generating};
  EnergyReader reader;
  LocalTime now;
};

TEST_F(OneReading, NothingIsLostWithoutACause) {
  EXPECT_THAT(with_power(470'000), is(TimeCategory::full_performance));
  view.newest.setpoints.power_limit_w = 300'000;
  view.sample.sensors.flow_mm_s = 1'000;
  EXPECT_THAT(with_power(55'000), is(TimeCategory::full_performance)) << "the limit does not bind";
  view.state = TurbineState::parked;
  EXPECT_THAT(with_power(0), is(TimeCategory::out_of_environmental_specification));
}

// OFFICE-1.
TEST_F(OneReading, BooksNoLossByAFlowThatIsNotMeasured) {
  view.newest.setpoints.run = false;
  EXPECT_FALSE(with_power(0).is_loss_unknown);
  view.sample.sensors.suspect = 1U << standard_input::flow;
  EXPECT_THAT(with_power(0), is(TimeCategory::requested_shutdown));
  EXPECT_TRUE(with_power(0).is_loss_unknown);
}

TEST_F(OneReading, TheExportLimitIsChargedOnlyWithWhatADerateLetsThrough) {
  view.newest.setpoints.power_limit_w = 300'000;
  EXPECT_THAT(with_power(300'000),
              is(TimeCategory::partial_performance, {{LossCause::derate, 200'000}}));
  view.newest.setpoints.export_share_w = 250'000;
  EXPECT_THAT(with_power(250'000),
              is(TimeCategory::partial_performance,
                 {{LossCause::derate, 200'000}, {LossCause::export_limit, 50'000}}));
}

TEST_F(OneReading, ALockOutranksAFaultWhichOutranksAStop) {
  view.newest.setpoints.run = false;
  EXPECT_THAT(with_power(0), is(TimeCategory::requested_shutdown, {{LossCause::stop, 500'000}}));
  view.condition = Condition::stopped;
  EXPECT_THAT(with_power(0), is(TimeCategory::forced_outage, {{LossCause::fault, 500'000}}));
  view.newest.locks.held.push_back(LockId{7});
  EXPECT_THAT(with_power(0), is(TimeCategory::scheduled_maintenance, {{LossCause::lock, 500'000}}));
}

TEST_F(OneReading, TheLastPowerOfADeadDeviceHidesNoLoss) {
  view.sample.sensors.suspect = 1U << standard_input::power;
  EXPECT_EQ(with_power(500'000).power_w, 500'000) << "one late reply changes nothing";
  view.condition = Condition::stopped;
  view.sample.feedback.latch = {Cycle{1}, StopCause::bad_sensor};
  EXPECT_THAT(with_power(500'000), is(TimeCategory::forced_outage, {{LossCause::fault, 500'000}}));
}

TEST_F(OneReading, TheWayBackToPowerIsChargedToWhatStoppedIt) {
  view.condition = Condition::stopped;
  with_power(0);
  view.condition = Condition::commanded;
  EXPECT_THAT(with_power(100'000),
              is(TimeCategory::full_performance, {{LossCause::fault, 400'000}}));
  with_power(490'000);
  EXPECT_THAT(with_power(100'000), is(TimeCategory::full_performance));
}

TEST_F(OneReading, TheWayBackUnderAnExportLimitLastsUntilTheTurbineGivesItsShare) {
  view.newest.setpoints.export_share_w = 300'000;
  view.allowance = Allowance{};
  view.newest.setpoints.run = false;
  with_power(0);
  view.newest.setpoints.run = true;
  view.state = TurbineState::parked;
  with_power(0);
  view.state = TurbineState::starting;
  EXPECT_THAT(with_power(0), is(TimeCategory::technical_standby, {{LossCause::stop, 500'000}}));
  view.state = TurbineState::generating;
  for (const auto& [power_w, cause] :
       {std::pair{100'000, LossCause::stop}, {290'000, LossCause::export_limit}}) {
    view.allowance = Allowance{.power_w = power_w};
    EXPECT_THAT(with_power(power_w),
                is(TimeCategory::partial_performance, {{cause, 500'000 - power_w}}));
  }
}

TEST_F(OneReading, ARestartBetweenTwoReadingsIsAFault) {
  with_power(500'000);
  view.state = TurbineState::starting;
  EXPECT_THAT(with_power(0), is(TimeCategory::technical_standby, {{LossCause::fault, 500'000}}));
}

// For a cycle or a few, the law's mode is still the one of the stop. Only some readings see that.
TEST_F(OneReading, ATurbineThatIsParkedForAMomentAfterItsStopIsStillOnItsWayBack) {
  view.newest.setpoints.run = false;
  with_power(0);
  view.newest.setpoints.run = true;
  view.state = TurbineState::parked;
  with_power(0);
  view.state = TurbineState::starting;
  EXPECT_THAT(with_power(0), is(TimeCategory::technical_standby, {{LossCause::stop, 500'000}}));
  now += 5s;
  view.state = TurbineState::parked;
  EXPECT_THAT(with_power(0), is(TimeCategory::out_of_environmental_specification));
}

TEST_F(OneReading, TheFirstStartOfANewTurbineIsNoFaultUnlessItTakesTooLong) {
  view.newest.version.generation = view.sample.cycle = Cycle{1'000};
  view.condition = Condition::waiting;
  view.state = TurbineState::not_commanded;
  EXPECT_THAT(with_power(0), is(TimeCategory::technical_standby));
  const EnergyReader waiting = reader;
  view.condition = Condition::commanded;
  view.state = TurbineState::starting;
  EXPECT_THAT(with_power(0), is(TimeCategory::technical_standby));
  reader = waiting;
  now += 1min;
  view.condition = Condition::waiting;
  EXPECT_THAT(with_power(0), is(TimeCategory::forced_outage, {{LossCause::fault, 500'000}}));
}

TEST_F(OneReading, ARealTurbineThatHasNeverBeenStartedHasNoFault) {
  view.condition = Condition::stopped;
  view.state = TurbineState::parked;
  view.sample.feedback.latch = {Cycle{1}, StopCause::unproven};
  view.restarts = 1;
  EXPECT_THAT(with_power(0), is(TimeCategory::forced_outage, {{LossCause::fault, 500'000}}))
      << "it has run, and has lost its disk";
  reader = {};
  view.sample.feedback.latch.cause = StopCause::untested;
  // The sample shows the stop for some cycles after the unit has counted the restart.
  for (const std::uint32_t restarts : {0U, 0U, 1U}) {
    now += 1h;
    view.restarts = restarts;
    EXPECT_THAT(with_power(0), is(TimeCategory::requested_shutdown, {{LossCause::stop, 500'000}}));
  }
  view.sample.feedback.latch = {};
  view.condition = Condition::commanded;
  view.state = TurbineState::starting;
  EXPECT_THAT(with_power(0), is(TimeCategory::technical_standby, {{LossCause::stop, 500'000}}));
}

TEST_F(OneReading, AColdStartThatWasOverBeforeTheFirstReadingIsAFault) {
  view.sample.feedback.energy_j = 9'000'000;
  view.state = TurbineState::starting;
  view.newest.version.generation = Cycle{1'000};
  view.sample.cycle = Cycle{1'020};
  EXPECT_THAT(with_power(0), is(TimeCategory::technical_standby, {{LossCause::fault, 500'000}}));
  reader = {};
  view.sample.cycle = Cycle{100'000};
  EXPECT_THAT(with_power(0), is(TimeCategory::technical_standby)) << "it was long ago";
  reader = {};
  view.sample.cycle = Cycle{2'500};
  EXPECT_THAT(with_power(0), is(TimeCategory::technical_standby)) << "it may have run since";
}

TEST_F(OneReading, ASpeedLimitsLossIsChargedNeitherToTheExportLimitNorToAnEarlierStop) {
  view.newest.setpoints.speed_limit_urad_s = view.sample.sensors.rotor_speed_urad_s = 400'000;
  const auto lost_to_derate = is(TimeCategory::partial_performance, {{LossCause::derate, 350'000}});
  view.allowance = Allowance{.power_w = 180'000};
  EXPECT_THAT(with_power(150'000), lost_to_derate);
  view.allowance.reset();
  view.condition = Condition::stopped;
  with_power(0);
  view.condition = Condition::commanded;
  EXPECT_THAT(with_power(150'000), lost_to_derate);
}

TEST(PowerCurve, IsCloseToWhatAnUnlimitedTurbineProduces) {
  ClosedLoop turbine{SeaState{.profile = SeaProfile::slack}};
  for (int hour = 0; hour < 3; ++hour) {  // from slack water to the tide's peak
    const auto before_j = static_cast<double>(turbine.model.energy_j());
    double potential_j = 0;
    for (int second = 0; second < 3'600; ++second) {
      turbine.run_for(1s);
      potential_j += TurbineType{}.potential_power_w(turbine.model.read_sensors().flow_mm_s / 1e3);
    }
    EXPECT_NEAR((static_cast<double>(turbine.model.energy_j()) - before_j) / potential_j, 1, 0.04);
  }
}

// ---- Two readings ----

EnergyReading reading_at(Duration time, std::uint64_t meter_j, double power_w = 400'000) {
  return {{midnight + std::chrono::floor<UtcTime::duration>(time), Cycle{} + time / 10ms, meter_j},
          {.power_w = power_w},
          false,
          RunId{1}};
}

EnergyReading in_run(std::uint32_t run, std::optional<std::uint64_t> start_j,
                     EnergyReading reading) {
  reading.run = RunId{run};
  reading.meter_at_start_j = start_j;
  return reading;
}

EnergyTotals totals_of(const std::vector<EnergyReading>& readings) {
  EnergyLog log{{}, rules};
  log.record({{0, readings}}, readings.back().at);
  EnergyTotals totals;
  for (const EnergyRow& row : log.rows(one_day, midnight, midnight + 24h)) totals += row.totals;
  return totals;
}

std::int64_t energy_between(std::uint64_t before_j, Duration span, std::uint64_t after_j) {
  return totals_of({reading_at(0s, before_j), reading_at(span, after_j)}).energy_j;
}

TEST(Meter, IsBelievedOverThePowerSensor) {
  EXPECT_EQ(energy_between(5'000'000, 1s, 5'300'000), 300'000);
}

TEST(Meter, PowerIsIntegratedWhereThereIsNoneOrItJumps) {
  EXPECT_EQ(energy_between(0, 1s, 0), 400'000);
  EXPECT_EQ(energy_between(5'000'000'000, 1s, 0), 400'000);
  EXPECT_EQ(energy_between(0, 1s, 5'000'000'000), 400'000);
  EXPECT_EQ(energy_between(5'000'000'000, 1s, 20), 400'000);
}

TEST(Meter, AfterAResetInAGapOnlyWhatItHasCountedSinceIsKnown) {
  const EnergyTotals totals = totals_of({reading_at(0s, 5'000'000'000), reading_at(1h, 9'000'000)});
  EXPECT_EQ(totals.energy_j, 9'000'000);
  EXPECT_EQ(totals.metered_ms, 0);
}

// LOGBOOK-4. The turbine came back an hour ago, with an old disk or with none.
TEST_F(OneReading, AMeterThatWentBackCountsFromItsStartThoughNoGatewaySawThat) {
  const auto energy_since = [&](std::optional<std::uint64_t> start_j, std::uint64_t meter_j) {
    view.sample.cycle = view.sample.cycle + 1h / 10ms;
    view.sample.feedback.run = RunId{2};
    view.sample.feedback.energy_j = meter_j;
    view.sample.feedback.energy_at_start_j = {start_j};
    const auto after = reader.read(view, {}, {now, midnight + 1h, {}, 10ms});
    const EnergyTotals totals = totals_of({reading_at(0s, 9'000'000), after.value()});
    EXPECT_EQ(totals.metered_ms, 0) << "the earlier run may have made more";
    return totals.energy_j;
  };
  EXPECT_EQ(energy_since(2'000'000, 2'000'000), 0);
  EXPECT_EQ(energy_since(1'500'000, 2'000'000), 500'000);
  EXPECT_EQ(energy_since(0, 2'000'000), 2'000'000);
  EXPECT_EQ(energy_since(3'000'000, 10'000'000), 7'000'000) << "it has passed its last reading";
  EXPECT_EQ(energy_since(9'500'000, 10'000'000), 1'000'000) << "the earlier run made half of it";
  EXPECT_EQ(energy_since(std::nullopt, 2'000'000), 0) << "it may be an old disk's";
}

TEST(Meter, ThatComesBackFromANewerDiskCountsNothingTwice) {
  EXPECT_EQ(totals_of({reading_at(0s, 1), reading_at(1h, 9'000'001),
                       in_run(2, 2'000'000, reading_at(2h, 3'000'000)),
                       in_run(3, 8'000'000, reading_at(3h, 8'000'000))})
                .energy_j,
            10'000'000);
}

TEST(Meter, KeepsARiseBetweenRunsThoughAnOldDiskLaterCountsThroughIt) {
  EXPECT_EQ(totals_of({reading_at(0s, 1'000'000), in_run(2, 9'000'000, reading_at(1h, 9'000'000)),
                       in_run(3, 0, reading_at(2h, 0)), in_run(4, 0, reading_at(3h, 20'000'000))})
                .energy_j,
            28'000'000);
}

TEST(Meter, CountsFromTheStartOfAFirstRunThatWasSeenBeforeItWasChecked) {
  const EnergyTotals totals =
      totals_of({in_run(0, 7, reading_at(0s, 7)), in_run(0, 7, reading_at(30s, 1'007)),
                 in_run(1, 7, reading_at(1h, 9'000'007))});
  EXPECT_EQ(totals.energy_j, 9'000'000);
  EXPECT_EQ(totals.observed_ms(), 30'000);
}

TEST(Meter, GoingBackToItsSavedValueIsNotTakenForAReset) {
  EXPECT_EQ(energy_between(1'000'000'000, 1h, 999'600'000), 0);
}

TEST(Meter, AJumpIsNotBelievedThoughCyclesLeaptWhenTheSiteRestarted) {
  constexpr std::uint64_t jumped_j = 5'000'000 + 900 * 3'600'000ULL;
  for (const auto& [down, leap] : {std::pair<Duration, Duration>{5s, 1h}, {20min, 40min}}) {
    EnergyReading after = in_run(2, jumped_j, reading_at(down, jumped_j));
    after.cycle = after.cycle + leap / 10ms;
    EXPECT_EQ(totals_of({reading_at(0s, 5'000'000), after}).energy_j, 0);
  }
}

// A crashed plant is silent for about as long as readings may be apart. Gateways read at different
// moments, so by the length alone one would charge that time as lost and the other would not.
TEST_F(OneReading, TheTimeAcrossARestartIsAGapHoweverShort) {
  const TurbineView running = view;
  const auto is_observed_across = [&](const std::function<void(ActuatorFeedback&)>& change) {
    view = running;
    view.sample.cycle = view.sample.feedback.accepted_cycle = Cycle{100};
    view.sample.feedback.energy_j = 9'000'000;
    const EnergyReading before = *reader.read(view, {}, {});
    view.sample.cycle = Cycle{150};
    change(view.sample.feedback);
    return is_observed(before, *reader.read(view, {}, {}), rules);
  };
  EXPECT_FALSE(is_observed_across([](auto& it) { it.energy_j = 8'900'000; }));
  EXPECT_FALSE(is_observed_across([](auto& it) { it.accepted_cycle = {}; }));
  EXPECT_FALSE(is_observed_across([&](auto&) { view.state = TurbineState::starting; }));
  EXPECT_TRUE(is_observed_across([](auto& it) { ++it.released_stops; }));
}

// ---- The log ----

// A turbine that stands still for three hours from midnight, and then gives 400 kW.
class EnergyOnDisk : public testing::Test {
 protected:
  using Json = nlohmann::ordered_json;

  static std::uint64_t made_j(Duration time) { return 400'000 * std::max((time - 3h) / 1s, 0L); }

  // The gateway's clock is `ahead`.
  void observe(EnergyLog& log, Duration from, Duration to, UtcTime::duration ahead = {}) const {
    std::vector<EnergyReading> readings;
    for (Duration time = from; time <= to; time += 30s) {
      readings.push_back(in_run(run, start_j, reading_at(time, 1 + made_j(time) - lost_j)));
      readings.back().at += ahead;
    }
    log.record({{0, readings}}, readings.back().at);
  }

  // The turbine's meter then lacks `more_lost_j`.
  void restart_turbine(Duration time, std::uint64_t more_lost_j = 0) {
    ++run;
    lost_j += more_lost_j;
    start_j = 1 + made_j(time) - lost_j;
  }

  static void backfill(EnergyLog& log, EnergyLog& other, std::uint16_t gateway = 1) {
    for (bool is_last = false; !is_last;) {
      const EnergyChanges changes =
          changes_in(to_message(other.changes_after(log.mark_of(gateway))));
      is_last = log.merge(gateway, changes, log.reopenings()) && changes.is_last;
    }
  }

  void exchange() {
    backfill(own, other);
    backfill(other, own);
  }

  static double kwh(EnergyLog& log) { return report(log, midnight + 23h)["energy_kwh"]; }

  static Json report(EnergyLog& log, UtcTime now, CalendarUnit unit = CalendarUnit::day) {
    const std::string name = CalendarPeriod{unit, midnight}.name();
    return energy_report(log, {parse_period(unit, name, now), {}, {1}, now});
  }

  ScratchFolder folder;
  EnergyLog own{folder / "energy.db", rules};
  EnergyLog other{{}, rules};
  std::uint32_t run = 1;
  std::uint64_t start_j = 1;
  std::uint64_t lost_j = 0;
};

TEST(EnergyLogFile, IsSyncedAfterATurbinesFirstReadingUntilThatSucceeds) {
  const ScratchFolder folder;
  EnergyLog log{folder / "energy.db", rules};
  const auto record = [&](TurbineId turbine, Duration time) {
    log.record({{turbine, {reading_at(time, 1)}}}, midnight);
  };
  record(0, 0s);
  const ForgetfulDisk disk;
  ForgetfulDisk::fail_syncs(true);
  EXPECT_NO_THROW(record(0, 1s));
  EXPECT_THROW(record(1, 2s), DiskError);
  EXPECT_THROW(record(1, 3s), DiskError);
  ForgetfulDisk::fail_syncs(false);
  EXPECT_NO_THROW(record(1, 4s));
}

TEST_F(EnergyOnDisk, ALargeFarmWritesGrowthInTurnsAndLosesNoneOfIt) {
  constexpr TurbineId turbines = 2'000;
  const auto made_j_in_all = [&] {
    std::int64_t sum_j = 0;
    for (const EnergyRow& row : own.rows(one_day, midnight, midnight + one_day))
      sum_j += row.totals.energy_j;
    return sum_j;
  };
  // The turbines all restart in the eighth second, which ends their spans.
  std::int64_t counted_j = 0;
  for (int second = 0; second <= 20; ++second) {
    const Duration time = 4h + 1s * second;
    if (second == 8) restart_turbine(time);
    if (second != 0 && second != 8) counted_j += 400'000L * turbines;
    ReadingsByTurbine readings;
    for (TurbineId id = 0; id < turbines; ++id)
      readings[id] = {in_run(run, start_j, reading_at(time, 1 + made_j(time)))};
    own.record(readings, midnight + 4h);
  }
  counted_j += 400'000L * turbines;  // the meter's rise between the two runs
  EXPECT_LT(made_j_in_all(), counted_j);
  EXPECT_GE(made_j_in_all(), counted_j - 4 * 400'000L * turbines);
  own.write_deferred();
  EXPECT_EQ(made_j_in_all(), counted_j);
}

TEST_F(EnergyOnDisk, WhatIsSyncedAfterAFailedSyncSurvivesAReboot) {
  const ForgetfulDisk disk;
  create_directory(folder / "live");
  EnergyLog log{folder / "live" / "energy.db", rules};
  observe(log, 3h, 4h);
  ForgetfulDisk::fail_syncs(true);
  EXPECT_THROW(log.sync(), DiskError);
  ForgetfulDisk::fail_syncs(false);
  EXPECT_THROW(log.sync(), DiskError) << "nothing has been written again";
  observe(log, 4h + 30s, 4h + 10min);
  log.sync();
  ForgetfulDisk::copy_durable(folder / "live", folder / "rebooted");
  EnergyLog rebooted{folder / "rebooted" / "energy.db", rules};
  EXPECT_GT(kwh(log), 400);
  EXPECT_EQ(kwh(rebooted), kwh(log));
}

TEST_F(EnergyOnDisk, ARunningPeriodFromAClockThatIsAheadAddsNoTime) {
  observe(own, 4h, 4h + 2min);
  observe(other, 4h - 1min, 4h + 2min, /*ahead=*/30s);
  const UtcTime start = midnight + 4h;
  backfill(own, other);
  observe(own, 4h + 150s, 4h + 10min);
  EXPECT_EQ(own.rows(ten_minutes, start, start + 10min).at(0).totals.observed_ms(), 600'000);
}

TEST_F(EnergyOnDisk, AGapIsNeitherAvailableNorZero) {
  observe(own, 1h, 2h);
  observe(own, 4h, 5h);
  const Json day = report(own, midnight + 6h);
  EXPECT_EQ(day["energy_kwh"], 800);
  EXPECT_EQ(day["gap_energy_kwh"], 400);
  EXPECT_EQ(day["gap_s"], 4 * 3'600);
  EXPECT_EQ(day["unmetered_s"], 2 * 3'600);
  EXPECT_EQ(day["time_s"]["full_performance"], 2 * 3'600);
  for (const int step : {0, 33}) EXPECT_EQ(day["steps"][step]["energy_kwh"], nullptr);
  for (const int step : {0, 15, 33}) {
    EXPECT_EQ(day["steps"][step]["availability"], nullptr);
    EXPECT_EQ(day["steps"][step]["lost_kwh"]["fault"], nullptr);
  }
  EXPECT_EQ(day["steps"][6]["energy_kwh"], 0) << "it was seen to stand still";
  EXPECT_THAT(energy_csv(day["steps"]),
              HasSubstr("\n2027-03-01T00:00:00Z,2027-03-01T00:10:00Z,,,,,,,,0.0,600.0,"));
}

TEST_F(EnergyOnDisk, DaysAndMonthsAddUpAndOutliveTheDetail) {
  observe(own, 23h, 25h);
  observe(own, 40 * 24h, 40 * 24h + 1h);
  const UtcTime now = midnight + 40 * 24h + 1h;
  const Json year = report(own, now, CalendarUnit::year);
  EXPECT_EQ(year["energy_kwh"], 400 * (40 * 24 + 1 - 23));
  EXPECT_EQ(year["steps"][2]["energy_kwh"], 400 * (31 * 24 - 23));
  EXPECT_EQ(report(own, now, CalendarUnit::month)["steps"][1]["energy_kwh"], 400 * 24);
  EXPECT_EQ(report(own, now)["energy_kwh"], 400);

  backfill(other, own);
  EXPECT_EQ(report(other, now, CalendarUnit::year), year) << "at a gateway with a new disk";
}

TEST_F(EnergyOnDisk, AGapThatAnotherGatewayFillsInPartKeepsTheMetersTotal) {
  observe(own, 0h, 1h);
  observe(own, 6h + 5min, 7h);
  observe(other, 0h, 30min);
  observe(other, 4h + 5min, 7h);
  backfill(own, other);
  backfill(other, own);
  for (EnergyLog* log : {&own, &other}) {
    const Json day = report(*log, midnight + 7h);
    EXPECT_NEAR(day["energy_kwh"], 1'600, 0.001);
    EXPECT_EQ(day["gap_s"], 3 * 3'600 + 300);
    EXPECT_NEAR(day["gap_energy_kwh"], 400 * 65 / 60.0, 0.001);
  }
}

TEST_F(EnergyOnDisk, AGapBeforeAMeterHasCountedAnythingIsGivenNoEnergy) {
  const auto observe_new_meter = [](EnergyLog& log, Duration from, Duration to) {
    for (Duration time = from; time <= to; time += 30s) {
      const std::int64_t running_s = std::max((time - 3h - 6min) / 1s, 0L);
      const EnergyReading reading = reading_at(time, 400'000 * running_s, running_s > 0 ? 4e5 : 0);
      log.record({{0, {reading}}}, reading.at);
    }
  };
  observe_new_meter(own, 3h, 3h + 1min);
  observe_new_meter(own, 3h + 5min, 3h + 21min);
  observe_new_meter(other, 3h, 3h + 21min);
  exchange();
  for (EnergyLog* log : {&own, &other}) EXPECT_NEAR(kwh(*log), 100, 0.001);
}

// The meter goes back at 4:14, to where it was when the first gateway's disk was copied.
TEST_F(EnergyOnDisk, APeriodGetsItsPartOfAnothersGapThatEndsInTheNext) {
  observe(own, 4h, 4h + 2min);
  observe(other, 4h, 4h + 5min);
  observe(other, 4h + 12min, 4h + 13min);
  restart_turbine(4h + 14min, 400'000UL * 720);
  for (EnergyLog* log : {&own, &other}) observe(*log, 4h + 14min, 4h + 15min);
  exchange();
  for (EnergyLog* log : {&own, &other}) {
    EXPECT_NEAR(report(*log, midnight + 5h)["steps"][24]["energy_kwh"], 400 / 6.0, 0.01);
  }
}

TEST_F(EnergyOnDisk, AllOfALogIsCopiedThoughItsDiskHasGoneBack) {
  const auto watch = [&](const char* name, Duration from, Duration to) {
    EnergyLog log{folder / name, rules};
    observe(log, from, to);
    backfill(other, log);
  };
  watch("live.db", 3h, 4h);
  copy(folder / "live.db", folder / "image.db");
  watch("live.db", 4h, 7h);
  watch("image.db", 7h, 8h);
  EXPECT_EQ(report(other, midnight + 8h)["time_s"]["full_performance"], 5 * 3'600);
}

TEST_F(EnergyOnDisk, ALogOfManyPagesIsCopiedWholeAndItsFoldedDaysCountOnce) {
  observe(own, 3h, 24h);
  backfill(other, own);
  for (int day = 1; day <= 36; ++day) observe(own, day * 24h + 30s, (day + 1) * 24h);
  ASSERT_FALSE(own.changes_after({}).is_last);
  EnergyLog empty{{}, rules};
  backfill(empty, own);
  exchange();
  const Json year = report(own, midnight + 37 * 24h, CalendarUnit::year);
  EXPECT_EQ(year["energy_kwh"], 400 * (37 * 24 - 3));
  for (EnergyLog* log : {&other, &empty}) {
    EXPECT_EQ(report(*log, midnight + 37 * 24h, CalendarUnit::year), year);
  }
}

TEST_F(EnergyOnDisk, WhatWasCopiedWhileCutOffIsNotCountedAgainFromTheMeter) {
  observe(own, 0h, 1h);
  observe(other, 0h, 5h);
  backfill(own, other);
  observe(own, 5h + 5min, 6h);
  EXPECT_NEAR(report(own, midnight + 6h)["energy_kwh"], 1'200, 0.001);
  EXPECT_EQ(report(own, midnight + 6h)["gap_s"], 300);
}

TEST_F(EnergyOnDisk, DetailGoesOnceThereAreEnoughNewerDays) {
  for (int day = 0; day <= 35; ++day) observe(own, day * 24h + 4h, day * 24h + 5h);
  for (const EnergyRow& row : own.rows(ten_minutes, midnight, midnight + 48h)) {
    EXPECT_EQ(row.totals.energy_j, row.totals.gap_energy_j) << "only gaps are not stored";
    EXPECT_EQ(row.totals.observed_ms(), 0);
  }
  const Json month = report(own, midnight + 36 * 24h, CalendarUnit::month);
  EXPECT_NEAR(month["steps"][1]["energy_kwh"], 400 * 24, 0.001);
}

TEST_F(EnergyOnDisk, AWallClockThatIsFarAheadErasesNothing) {
  observe(own, 3h, 5h);
  observe(own, 5h + 30s, 5h + 1min, 40 * 24h);
  observe(own, 5h + 90s, 6h);
  EXPECT_EQ(report(own, midnight + 6h)["steps"][20]["coverage"], 1);
  EXPECT_NEAR(kwh(own), 1'200, 7);
}

TEST_F(EnergyOnDisk, AnOutageKeepsItsEnergyOnceAClockThatWasWrongAtTheStartIsCorrected) {
  observe(other, 3h, 6h);
  for (const auto ahead : {-48h, 48h, -57 * 365 * 24h, 400 * 24h}) {
    EnergyLog log{{}, rules};
    observe(log, 3h, 4h);
    observe(log, 7h, 7h, ahead);
    if (ahead > 0h) backfill(log, other);
    observe(log, 7h + 30s, 8h);
    EXPECT_NEAR(kwh(log), 2'000, 3.5) << ahead.count();
  }
}

TEST_F(EnergyOnDisk, AnOutageKeepsItsEnergyThoughTheClockIsCorrectedInTwoSteps) {
  for (const auto& [first, second] : std::to_array<std::pair<UtcTime::duration, UtcTime::duration>>(
           {{48h, 24h}, {-48h, -24h}, {48h, -24h}, {-24h, 48h}, {24h, 48h}, {-24h, -48h}})) {
    EnergyLog log{{}, rules};
    observe(log, 3h, 4h);
    observe(log, 7h, 7h, first);
    observe(log, 7h + 30s, 7h + 30s, second);
    observe(log, 7h + 1min, 8h);
    EXPECT_NEAR(kwh(log), 2'000, 7) << first / 1h << " h, and then " << second / 1h;
  }
}

// Only the 400 kW of the times that were read by the wrong clock may be missing.
TEST_F(EnergyOnDisk, AnOutageKeepsItsEnergyThoughTheGatewayRestartsBeforeItsClockIsCorrected) {
  for (const auto ahead : {48h, -48h, 2h, -57 * 365 * 24h}) {
    for (const Duration corrected : {7h + 10min + 30s, 7h + 20min + 0s, 9h + 0s}) {
      const auto file = folder / fmt::format("{}-{}.db", ahead / 1h, corrected / 1s);
      EnergyLog first{file, rules};
      observe(first, 3h, 4h);
      EnergyLog second{file, rules};
      observe(second, 7h, 7h, ahead);
      EnergyLog third{file, rules};
      observe(third, 7h + 10min, 7h + 10min, ahead);
      EnergyLog fourth{file, rules};
      EnergyLog& last = corrected < 7h + 11min ? third : fourth;
      observe(last, corrected, corrected + 1h);
      EXPECT_NEAR(kwh(last), 400 * in_s(corrected - 2h) / 3'600, 0.001) << file;
    }
  }
}

// LISTED-16.
TEST_F(EnergyOnDisk, AnOutageKeepsItsEnergyThoughTheClockStartsOverAYearAhead) {
  const auto file = folder / "far.db";
  EnergyLog first{file, rules};
  observe(first, 3h, 4h);
  EnergyLog second{file, rules};
  observe(second, 7h, 7h, 400 * 24h);
  EnergyLog third{file, rules};
  observe(third, 9h, 10h);
  EXPECT_NEAR(kwh(third), 400 * 7, 0.001);
}

TEST_F(EnergyOnDisk, AnOutageKeepsItsEnergyThoughTheClockIsWrongInSeveralWaysInTurn) {
  const std::vector<std::vector<std::chrono::hours>> errors{
      {48h, 120h}, {120h, 48h}, {-48h, 72h}, {48h, -72h}, {2h, 5h}, {48h, 120h, -24h}};
  for (int count = 0; const auto& in_turn : errors) {
    const auto file = folder / fmt::format("{}.db", ++count);
    EnergyLog first{file, rules};
    observe(first, 3h, 4h);
    for (Duration at = 7h; const auto ahead : in_turn) {
      EnergyLog restarted{file, rules};
      observe(restarted, at, at, ahead);
      at += 10min;
    }
    EnergyLog last{file, rules};
    observe(last, 7h + 30min, 8h);
    EXPECT_NEAR(kwh(last), 2'000, 0.001) << file;
  }
}

TEST_F(EnergyOnDisk, AnOutageKeepsItsEnergyIfTheClockWentWrongJustBeforeIt) {
  observe(own, 3h, 4h);
  observe(own, 4h + 30s, 4h + 30s, -48h);
  EnergyLog restarted{folder / "energy.db", rules};
  observe(restarted, 4h + 30min, 5h);
  EXPECT_NEAR(kwh(restarted), 800, 0.001);
}

TEST_F(EnergyOnDisk, AClockThatIsWrongAtEveryStartMovesNothingThatWasDatedRightly) {
  observe(own, 3h, 3h, 48h);
  observe(own, 3h + 30s, 4h);
  observe(own, 4h + 30min, 5h);
  EnergyLog restarted{folder / "energy.db", rules};
  observe(restarted, 5h + 30min, 5h + 30min, 48h);
  observe(restarted, 5h + 30min + 30s, 6h);
  EXPECT_NEAR(kwh(restarted), 1'200, 0.001);
}

// Cycles leap by an hour when the site restarts. So two hours down look like a clock that is an
// hour ahead, and a quick restart like its correction.
TEST_F(EnergyOnDisk, TwoRestartsOfTheSiteAreNotTakenForAWrongClock) {
  observe(own, 3h, 5h);
  restart_turbine(6h);
  observe(own, 6h, 6h + 5min, 1h);
  restart_turbine(7h + 10min);
  observe(own, 7h + 10min, 8h);
  EXPECT_NEAR(report(own, midnight + 9h)["steps"][33]["energy_kwh"], 400 / 12.0, 0.001);
}

TEST_F(EnergyOnDisk, ANewDiskCatchesUpOnceAClockThatWasWrongAtItsStartIsCorrected) {
  EnergyLog so_far{{}, rules};
  observe(so_far, 3h, 6h);
  observe(other, 3h, 8h);
  for (const auto ahead :
       std::to_array<std::chrono::minutes>({-48h, 48h, -125min, -57 * 365 * 24h})) {
    EnergyLog log{{}, rules};
    observe(log, 7h, 7h, ahead);
    backfill(log, so_far, 2);
    observe(log, 7h + 30s, 8h);
    backfill(log, other);
    EXPECT_NEAR(kwh(log), 2'000, 3.5) << ahead.count();
    EXPECT_NEAR(report(log, midnight + 8h)["steps"][29]["energy_kwh"], 400 / 6.0, 3.5);
  }
}

TEST_F(EnergyOnDisk, ANewDiskTakesNothingThatAClockMisdatedBeforeItWasCorrected) {
  observe(other, 3h, 4h);
  observe(other, 5h, 5h + 1min, -48h);
  observe(other, 5h + 90s, 8h);
  observe(own, 7h, 8h);
  exchange();
  EXPECT_NEAR(kwh(own), 2'000, 0.001);
}

TEST_F(EnergyOnDisk, AnOutageThatTheCyclesBearOutStaysWhenTheClockGoesWrongLater) {
  observe(own, 3h, 4h);
  observe(own, 7h, 8h);
  observe(own, 8h + 30s, 9h, 48h);
  EXPECT_NEAR(kwh(own), 2'000, 3.5);
}

// The meter goes back by a second in the blackout, so only the gateway that returns late meters it.
TEST_F(EnergyOnDisk, AGuessOfAGatewayThatReturnedLateIsNeverCopied) {
  observe(own, 3h, 5h);
  observe(other, 3h, 5h);
  restart_turbine(6h, 400'000UL * 3'601);
  observe(own, 6h, 8h);
  observe(other, 7h + 5min, 8h);
  exchange();
  for (EnergyLog* log : {&own, &other}) EXPECT_NEAR(kwh(*log), 1'600, 0.2);
}

TEST_F(EnergyOnDisk, ANewDiskTakesNoGuessForTimeThatItSawItself) {
  observe(other, 1h, 2h);
  observe(own, 3h, 6h);
  observe(other, 5h + 5min, 6h);
  exchange();
  for (EnergyLog* log : {&own, &other}) EXPECT_NEAR(kwh(*log), 1'200, 0.001);
}

TEST_F(EnergyOnDisk, AGapThatIsFilledBitByBitIsCountedOnce) {
  for (EnergyLog* log : {&own, &other}) observe(*log, 0h, 1h);
  observe(other, 3h, 4h + 8min);
  observe(own, 4h + 5min, 4h + 8min);
  exchange();
  EXPECT_NEAR(kwh(own), 400 * 68 / 60.0, 0.001);
  for (EnergyLog* log : {&own, &other}) observe(*log, 4h + 510s, 5h);
  exchange();
  EXPECT_NEAR(kwh(own), 800, 0.001);
  EXPECT_EQ(report(own, midnight + 5h), report(other, midnight + 5h));
}

TEST_F(EnergyOnDisk, AGatewayThatWasCutOffIsRightAsSoonAsItReadsAgain) {
  observe(own, 0h, 1h);
  observe(other, 0h, 5h);
  exchange();
  observe(own, 5h + 5min, 6h);
  EXPECT_NEAR(kwh(own), 1'200, 0.001);
}

TEST_F(EnergyOnDisk, AnotherGatewaysWrongClockChangesNothingThatWasRead) {
  observe(own, 4h, 5h);
  observe(other, 4h, 4h + 23min);
  observe(other, 4h + 23min + 30s, 4h + 26min, -10min);
  observe(other, 4h + 26min + 30s, 5h);
  const Json before = report(own, midnight + 5h);
  exchange();
  EXPECT_EQ(report(own, midnight + 5h), before);
  EXPECT_NEAR(kwh(other), 400, 0.001);
}

TEST_F(EnergyOnDisk, APeriodInWhichThePlantRestartedReachesANewDisk) {
  observe(other, 4h, 4h + 3min);
  restart_turbine(4h + 5min, 400'000UL * 121);
  observe(other, 4h + 5min, 5h);
  observe(own, 4h + 30min, 5h);
  exchange();
  EXPECT_EQ(report(own, midnight + 5h), report(other, midnight + 5h));
}

// After a period's end, old disks take the cycles and the meter back by a minute.
TEST_F(EnergyOnDisk, NothingIsCountedTwiceWhenCyclesComeAgain) {
  for (EnergyLog* log : {&own, &other}) {
    observe(*log, 4h, 5h + 30s);
    const std::uint64_t meter_j = 1 + made_j(5h - 30s);
    EnergyReading again = in_run(2, meter_j, reading_at(5h - 30s, meter_j));
    again.at = midnight + 5h + 40s;
    again.follows_restart = true;
    log->record({{0, {again}}}, again.at);
  }
  const double before_kwh = kwh(own);
  exchange();
  for (EnergyLog* log : {&own, &other}) EXPECT_EQ(kwh(*log), before_kwh);
}

// The gateways miss random times and have wrong clocks. Each must still end at the meter's total.
TEST(EnergyOfTwoGateways, AlwaysSumsToTheMeter) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random{seed};
    std::array<EnergyLog, 2> logs{EnergyLog{{}, rules}, EnergyLog{{}, rules}};
    std::array<UtcTime::duration, 2> ahead{};
    std::array<bool, 2> is_up{true, true};
    std::uint64_t meter_j = 1;
    for (Duration time = 4h; time <= 6h; time += 20s) {
      if (time > 4h) meter_j += random.below(10'000'000);
      for (std::size_t own = 0; own < 2; ++own) {
        if (time > 4h && random.chance(0.03)) is_up.at(own) = !is_up.at(own);
        if (random.chance(0.01))
          ahead.at(own) = (static_cast<int>(random.below(61)) - 30) * (seed % 2 == 0 ? 1s : 30s);
        if (!is_up.at(own) && time < 6h) continue;
        EnergyReading reading = reading_at(time, meter_j);
        const UtcTime now = reading.at += ahead.at(own);
        EnergyLog& log = logs.at(own);
        log.record({{0, {reading}}}, now);
        log.merge(1, logs.at(1 - own).changes_after(log.mark_of(1)), 0);
      }
    }
    for (EnergyLog& log : logs) {
      const EnergyTotals day = log.rows(one_day, midnight, midnight + 24h).at(0).totals;
      EXPECT_EQ(day.energy_j + 1, meter_j) << seed;
    }
  }
}

// In one period, `own` misses the fifth and sixth minutes, and `other` the second.
class TwoGapsInOnePeriod : public EnergyOnDisk {
 protected:
  void expect_locked_in(const std::set<std::int64_t>& minutes) {
    for (Duration time = 0s; time <= 10min; time += 30s) {
      EnergyReading reading = reading_at(1h + time, 1);
      if (minutes.contains((time + 30s) / 1min)) {
        reading.point = OperatingPoint{TimeCategory::scheduled_maintenance};
      }
      for (const auto& [log, from, to] : {std::tuple{&own, 4min, 6min}, {&other, 1min, 2min}}) {
        reading.follows_restart = time == to;
        if (time <= from || time >= to) log->record({{0, {reading}}}, reading.at);
      }
    }
    exchange();
    for (EnergyLog* log : {&own, &other}) {
      EXPECT_EQ(report(*log, midnight + 2h)["time_s"]["scheduled_maintenance"],
                60 * minutes.size());
      EXPECT_EQ(report(*log, midnight + 2h)["time_s"]["full_performance"],
                60 * (10 - minutes.size()));
    }
  }
};

TEST_F(TwoGapsInOnePeriod, KeepADowntimeThatOnlyOneGatewaySaw) { expect_locked_in({2}); }

TEST_F(TwoGapsInOnePeriod, AddUpTheDowntimesThatEachSawAlone) { expect_locked_in({2, 5}); }

TEST_F(EnergyOnDisk, LossesWithoutAMeasuredFlowAreUnknownAtEveryGateway) {
  for (const Duration time : {1h + 0s, 1h + 30s}) {
    EnergyReading reading = reading_at(time, 1);
    reading.point = OperatingPoint{.is_loss_unknown = true};
    own.record({{0, {reading}}}, reading.at);
  }
  exchange();
  for (EnergyLog* log : {&own, &other}) {
    EXPECT_EQ(report(*log, midnight + 2h)["unknown_loss_s"], 30);
    EXPECT_TRUE(report(*log, midnight + 2h)["lost_kwh"]["fault"].is_null());
  }
}

// LOGBOOK-3. The cycles and the meter begin again, and the cycles then leap past the first ones.
TEST_F(EnergyOnDisk, EnergyFromBeforeTheCyclesWentBackFillsNoLaterGapThatHasItsCycles) {
  const auto read = [&](Duration time, std::uint64_t cycle, std::uint64_t meter_j, bool restarts) {
    run += restarts ? 1 : 0;
    EnergyReading reading = in_run(run, 1, reading_at(1h + time, meter_j));
    reading.cycle = Cycle{cycle};
    reading.follows_restart = restarts;
    for (EnergyLog* log : {&own, &other}) log->record({{0, {reading}}}, reading.at);
  };
  read(1s, 500, 1, false);
  read(16s, 2'000, 1 + 3'600'000, false);
  read(20s, 100, 1, true);
  read(23s, 400, 1, false);
  read(26s, 360'400, 1, true);
  read(28s, 360'600, 1, false);
  exchange();
  for (EnergyLog* log : {&own, &other}) {
    EXPECT_NEAR(kwh(*log), 1, 0.001);
    EXPECT_EQ(report(*log, midnight + 2h)["time_s"]["full_performance"], 20);
  }
}

// Every disk is lost at 6 h, and the cycles and the meter begin again at 8 h.
class EnergyOfARebuiltSite : public EnergyOnDisk {
 protected:
  // The run is named for the hour of its `start`, unless it is given.
  static void watch(EnergyLog& log, Duration start, Duration from, Duration to,
                    std::int64_t power_w, std::optional<std::uint32_t> id = {}) {
    std::vector<EnergyReading> readings;
    for (Duration time = from; time <= to; time += 30s) {
      readings.push_back(
          in_run(id.value_or(start / 1h), 1, reading_at(start + time, 1 + power_w * (time / 1s))));
      readings.back().cycle = Cycle{100} + time / 10ms;
    }
    log.record({{0, readings}}, readings.back().at);
  }

  static void restore(EnergyLog& log, EnergyLog& backup) {
    log.merge(records_in(to_message(backup.changes_after({}).records)));
  }
};

TEST_F(EnergyOfARebuiltSite, ComesBackOnceFromABackupAndReachesANewGateway) {
  for (const auto old_first : {0min, 5min}) {
    for (const std::chrono::minutes age : {15min, 60min, 180min}) {
      SCOPED_TRACE(fmt::format("{} and {} min", old_first.count(), age.count()));
      EnergyLog backup{{}, rules};
      EnergyLog rebuilt{{}, rules};
      EnergyLog replaced{{}, rules};
      watch(backup, 5h, old_first, 1h, 360'000);
      watch(rebuilt, 8h, 1min, age, 360'000);
      const double expected = kwh(backup) + 6 * static_cast<double>(age.count());
      for (int count = 0; count < 2; ++count) restore(rebuilt, backup);
      EXPECT_NEAR(kwh(rebuilt), expected, 0.01);
      watch(replaced, 8h, age - 1min, age, 360'000);
      backfill(replaced, rebuilt);
      EXPECT_NEAR(kwh(replaced), expected, 0.01);
    }
  }
}

// LISTED-16. Both gateways have watched the same hour.
TEST_F(EnergyOfARebuiltSite, IsNotFoundInABackupWhoseClockWasBehind) {
  watch(other, 5h, 0min, 1h, 360'000, 8);
  watch(own, 8h, 0min, 1h, 360'000);
  restore(own, other);
  EXPECT_NEAR(kwh(own), 360, 0.01);
}

TEST_F(EnergyOfARebuiltSite, ReachesANewGatewayThoughTheMeterWasResetSince) {
  EnergyLog backup{{}, rules};
  EnergyLog yet_to_read{{}, rules};
  watch(backup, 5h, 0min, 2min, 360'000);
  watch(own, 8h, 0min, 5min, 360'000);
  restore(own, backup);
  for (EnergyLog* log : {&own, &other}) watch(*log, 8h, 2h, 2h + 1min, 0);
  for (EnergyLog* log : {&other, &yet_to_read}) {
    backfill(*log, own);
    EXPECT_NEAR(kwh(*log), 42, 0.01);
  }
}

TEST_F(EnergyOfARebuiltSite, ComesBackFromAGatewayThatKeptItsDisk) {
  for (const std::chrono::minutes age : {15min, 180min}) {
    EnergyLog kept{{}, rules};
    EnergyLog rebuilt{{}, rules};
    watch(kept, 5h, 0min, 1h, 360'000);
    watch(rebuilt, 8h, 0min, age, 120'000);
    backfill(rebuilt, kept);
    EXPECT_NEAR(kwh(rebuilt), 360 + 2 * static_cast<double>(age.count()), 0.01) << age.count();
  }
}

TEST_F(EnergyOnDisk, AnOldMeterThatHasStoodSinceCountsAtNoGateway) {
  const std::vector readings{reading_at(1h, 9'000'000), reading_at(1h + 10s, 9'000'000),
                             in_run(2, {}, reading_at(1h + 5min, 2'000'000)),
                             in_run(2, {}, reading_at(1h + 5min + 10s, 2'000'000))};
  other.record({{0, {readings.front(), readings.back()}}}, readings.back().at);
  own.record({{0, readings}}, readings.back().at);
  EnergyLog empty{{}, rules};
  backfill(empty, own);
  exchange();
  for (EnergyLog* log : {&own, &other, &empty}) EXPECT_EQ(kwh(*log), 0);
}

TEST_F(EnergyOnDisk, AnOldMeterCountsFromItsStartAtEveryGateway) {
  std::vector readings{reading_at(1h, 90'000'000), reading_at(1h + 10s, 90'000'000),
                       reading_at(1h + 5min, 23'600'000), reading_at(1h + 5min + 9s, 27'200'000)};
  for (const std::size_t later : {2U, 3U}) readings[later] = in_run(2, 20'000'000, readings[later]);
  other.record({{0, {readings.front(), readings.back()}}}, readings.back().at);
  own.record({{0, readings}}, readings.back().at);
  EnergyLog empty{{}, rules};
  backfill(empty, own);
  exchange();
  for (EnergyLog* log : {&own, &other, &empty}) EXPECT_EQ(kwh(*log), 2);
}

TEST_F(EnergyOnDisk, APeriodThatAStepOfTheClockHasLengthenedReachesANewDisk) {
  for (const PeriodLength length : {ten_minutes, one_day}) {
    EnergyTotals totals{.energy_j = 3'600'000, .metered_ms = length / 1ms};
    totals.time_ms.front() = length / 1ms + 400;
    EnergyLog empty{{}, rules};
    for (int count = 0; count < 2; ++count)
      empty.merge({.dated_rows = {{length, {midnight, 0, totals}}}});
    const std::vector<EnergyRow> rows = empty.rows(length, midnight, midnight + length);
    ASSERT_EQ(rows.size(), 1);
    EXPECT_EQ(rows.front().totals.observed_ms(), totals.observed_ms());
    EXPECT_EQ(rows.front().totals.energy_j, totals.energy_j);
  }
}

// WARDEN-4. The other gateway has observed longer, but started during the way back from a stop.
TEST_F(EnergyOnDisk, ALossThatOnlyOneGatewayCouldChargeIsKeptAtBoth) {
  for (Duration time = 0min; time <= 10min; time += 30s) {
    EnergyReading reading = reading_at(1h + time, 1);
    if (time > 0s) other.record({{0, {reading}}}, reading.at);
    if (time == 1min) reading.point.lost_w.at(static_cast<std::size_t>(LossCause::stop)) = 120'000;
    reading.follows_restart = time == 5min;
    own.record({{0, {reading}}}, reading.at);
  }
  exchange();
  for (EnergyLog* log : {&own, &other})
    EXPECT_EQ(report(*log, midnight + 2h)["lost_kwh"]["stop"], 1);
}

TEST_F(EnergyOnDisk, ALossThatOnlyOneGatewayCouldChargeIsTakenFromItsShorterRunningPeriod) {
  for (Duration time = 0min; time <= 5min; time += 30s) {
    EnergyReading reading = reading_at(1h + time, 1 + 400'000 * (time / 1s));
    if (time > 0s) other.record({{0, {reading}}}, reading.at);
    if (time == 1min) reading.point.lost_w.at(static_cast<std::size_t>(LossCause::stop)) = 120'000;
    if (time <= 3min) own.record({{0, {reading}}}, reading.at);
  }
  const UtcTime start = midnight + 1h;
  backfill(other, own);
  EXPECT_EQ(report(other, start + 5min)["lost_kwh"]["stop"], 1);
}

TEST_F(EnergyOnDisk, ALossThatTwoClocksPutIntoDifferentPeriodsCountsOnce) {
  for (const auto& [log, ahead] : {std::pair{&own, 0s}, {&other, 30s}}) {
    std::uint64_t meter_j = 1;
    for (Duration time = -10min; time <= 20min; time += 30s) {
      const bool is_stopped = time == 10min;
      EnergyReading reading = reading_at(1h + time, meter_j += is_stopped ? 0 : 14'400'000);
      reading.point.lost_w.at(static_cast<std::size_t>(LossCause::stop)) = is_stopped ? 480'000 : 0;
      reading.at += ahead;
      log->record({{0, {reading}}}, reading.at);
    }
  }
  exchange();
  for (EnergyLog* log : {&own, &other})
    EXPECT_NEAR(report(*log, midnight + 2h)["lost_kwh"]["stop"], 4, 0.001);
}

// LOGBOOK-2. The other gateway starts late, and so does not know what had stopped the turbine.
TEST_F(EnergyOnDisk, ALossThatTwoGatewaysChargeToDifferentCausesCountsOnce) {
  for (Duration time = 1min; time <= 10min; time += 30s) {
    for (const auto& [log, cause] :
         {std::pair{&own, LossCause::stop}, {&other, LossCause::derate}}) {
      EnergyReading reading = reading_at(1h + time, 1);
      reading.point = OperatingPoint{TimeCategory::partial_performance};
      reading.point.lost_w.at(static_cast<std::size_t>(cause)) = 60'000;
      if (log == &own || time >= 2min) log->record({{0, {reading}}}, reading.at);
    }
  }
  exchange();
  for (EnergyLog* log : {&own, &other}) {
    const Json lost = report(*log, midnight + 2h)["lost_kwh"];
    EXPECT_EQ(lost["stop"], 9);
    EXPECT_EQ(lost["limit"], 0);
  }
}

TEST_F(EnergyOnDisk, ARetiredTurbineKeepsItsGapsUntilItsRetirement) {
  observe(own, 1h, 2h);
  own.note_retired(0, midnight + 30h);
  const auto gap_s = [&](UtcTime day) {
    return energy_report(own, {{CalendarUnit::day, day}, {}, {1, {0}}, midnight + 60h})["gap_s"];
  };
  EXPECT_EQ(gap_s(midnight), 23 * 3'600);
  EXPECT_EQ(gap_s(midnight + 24h), 6 * 3'600);
  EXPECT_EQ(gap_s(midnight + 48h), 0);
}

TEST_F(EnergyOnDisk, AnAddedTurbineHasNoGapsBeforeItsFirstReading) {
  observe(own, 0h, 2h);
  const auto gap_s = [&] {
    return energy_report(own,
                         {{CalendarUnit::day, midnight}, {}, {2, {}, 1}, midnight + 2h})["gap_s"];
  };
  EXPECT_EQ(gap_s(), 0);
  own.record({{1, {reading_at(1h, 1), reading_at(1h + 30s, 1)}}}, midnight + 2h);
  EXPECT_EQ(gap_s(), 3'570);
}

TEST_F(EnergyOnDisk, AGatewayThatMissedARetirementLearnsWhenItWas) {
  for (EnergyLog* log : {&own, &other}) observe(*log, 1h, 2h);
  other.note_retired(0, midnight + 5h);
  other.record({{1, {reading_at(6h, 1), reading_at(6h + 30s, 1)}}}, midnight + 6h);
  exchange();
  EXPECT_EQ(own.retired_at(0), midnight + 5h);
}

TEST_F(EnergyOnDisk, AWallClockThatStepsBackLosesNoEnergy) {
  observe(own, 3h, 5h);
  EnergyReading stepped = reading_at(5h + 30s, 1 + 400'000ULL * 7'230);
  stepped.at -= 1h;
  own.record({{0, {stepped}}}, stepped.at);
  EXPECT_NEAR(report(own, midnight + 6h)["energy_kwh"], 400 * 7'230 / 3'600.0, 0.001);
}

// ---- Two gateways that watch two simulated turbines ----

class EnergyReport : public Site {
 protected:
  // Threads decide how long the start took. This puts every test midway between two readings.
  EnergyReport() {
    pass(ScriptedArray{}.now + ScriptedArray::warm_up + 50ms - machines[0].array.now);
  }

  void produce_for(Duration span) {
    for (; span > 0s; span -= 10ms) {
      for (TurbineId id = 0; id < turbines.size(); ++id) {
        turbines.at(id).step();
        show(id);
      }
      pass(10ms);
    }
  }

  void show(TurbineId id) {
    ClosedLoop& turbine = turbines.at(id);
    const Sensors sensors = turbine.model.read_sensors();
    for (Machine& machine : machines) {
      machine.array.for_unit(id, [&](ScriptedArray::Replica& replica) {
        replica.report.sample.sensors = sensors;
        replica.report.sample.feedback.run = RunId{1};
        replica.report.sample.feedback.energy_j = has_meters ? turbine.model.energy_j() : 0;
        replica.report.actuation = turbine.actuation.standard();
      });
    }
  }

  void set_reporting(bool reports) {
    for (Machine& machine : machines) {
      for (TurbineId id = 0; id < turbines.size(); ++id) {
        machine.array.for_unit(id, [&](auto& replica) { replica.reports = reports; });
      }
    }
  }

  // Of gateway 0. Returns its gap_s from before.
  double crash_for_ten_seconds() {
    produce_for(15'500ms);
    const double gap_before_s = report(0)["gap_s"];
    produce_for(900ms);  // which it has not written yet
    kill(0);
    produce_for(10s);
    return gap_before_s;
  }

  void start_apart(int gateway) {
    cut(0, 1);
    start(gateway, /*waits=*/false);
  }

  [[nodiscard]] double meters_kwh() const {
    return static_cast<double>(turbines[0].model.energy_j() + turbines[1].model.energy_j()) /
           joules_per_kwh;
  }

  Json report(int gateway, const std::string& query = "") {
    return call(gateway, "GET", "report?" + query).body;
  }

  std::array<ClosedLoop, 2> turbines{ClosedLoop{SeaState{.seed = 1}},
                                     ClosedLoop{SeaState{.seed = 2}}};
  bool has_meters = true;
};

TEST_F(EnergyReport, AgreesWithTheMetersAcrossACrashThoughNoOtherGatewayFillsTheGap) {
  const double gap_before_s = crash_for_ten_seconds();
  start_apart(0);
  produce_for(5s);
  pass(100ms);  // until its next reading
  const Json restarted = report(0);
  EXPECT_THAT(restarted["energy_kwh"].get<double>() / meters_kwh(), DoubleNear(1, 0.005));
  EXPECT_GT(restarted["gap_energy_kwh"], meters_kwh() / 4);
  EXPECT_NEAR(restarted["gap_s"].get<double>() - gap_before_s, 2 * 10.5, 2);
}

TEST_F(EnergyReport, AgreesWithTheMetersAcrossAGatewaysCrash) {
  const double gap_before_s = crash_for_ten_seconds();
  start(0);
  produce_for(5s);
  pass(100ms);  // until each has read the meters' last values
  const Json restarted = report(0);
  const Json steady = report(1);
  EXPECT_THAT(restarted["energy_kwh"].get<double>() / meters_kwh(), DoubleNear(1, 0.005));
  EXPECT_THAT(steady["energy_kwh"].get<double>() / meters_kwh(), DoubleNear(1, 0.005));
  EXPECT_LT(restarted["gap_energy_kwh"], meters_kwh() / 4);
  EXPECT_NEAR(restarted["gap_s"].get<double>() - gap_before_s, 0, 2);
  EXPECT_EQ(steady["gap_s"], gap_before_s);
}

// A meter may go back in a power cut, and then nothing brings back what the file has lost.
TEST_F(EnergyReport, IsShownOnlyOnceItIsSynced) {
  produce_for(2s);
  std::filesystem::rename(folder(0) / "energy.db-wal", folder(0) / "aside");
  produce_for(1s);
  EXPECT_EQ(call(0, "GET", "report").status, 503);
  std::filesystem::rename(folder(0) / "aside", folder(0) / "energy.db-wal");
  EXPECT_EQ(call(0, "GET", "report").status, 200);
}

// The sync hangs as it opens a pipe that has taken the name of the write-ahead log.
TEST_F(EnergyReport, ASyncThatHangsCostsOnlyTheReportsThatWaitForIt) {
  produce_for(2s);
  const Json gap_before_s = report(0)["gap_s"];
  const std::filesystem::path log = folder(0) / "energy.db-wal";
  std::filesystem::rename(log, folder(0) / "aside");
  ASSERT_EQ(::mkfifo(log.c_str(), 0600), 0);
  machines[0].hung_workers = 1;
  const auto ask_for_report = [&] {
    return ask(0, {"GET", "/api/v1/report", {{"Authorization", "Bearer secret"}}});
  };
  const auto first = ask_for_report();
  while (first->status == 0) produce_for(100ms);
  EXPECT_EQ(first->status, 503);
  EXPECT_EQ(call(0, "GET", "summary").status, 200);

  const auto second = ask_for_report();
  std::filesystem::rename(log, folder(0) / "pipe");
  std::filesystem::rename(folder(0) / "aside", log);
  const int pipe = ::open((folder(0) / "pipe").c_str(), O_RDWR | O_CLOEXEC);
  machines[0].hung_workers = 0;
  EXPECT_TRUE(until([&] { return second->status != 0; }));
  ::close(pipe);
  EXPECT_EQ(second->status, 200);
  EXPECT_EQ(second->body["gap_s"], gap_before_s);
}

TEST_F(EnergyReport, IntegratesPowerWhereThereIsNoMeter) {
  has_meters = false;
  produce_for(35s);
  EXPECT_THAT(report(0)["energy_kwh"].get<double>() / meters_kwh(), DoubleNear(1, 0.01));
}

TEST_F(EnergyReport, AGatewayLearnsWhatTheOtherSawWhileItWasDown) {
  produce_for(10s);
  leap(10min);
  produce_for(1s);
  kill(0);
  produce_for(3s);
  start_apart(0);
  produce_for(1s);
  const auto observed_s = [&](int gateway) { return report(gateway)["steps"][49]["time_s"]; };
  EXPECT_NE(observed_s(0), observed_s(1));
  heal();
  leap(11min);
  set_reporting(false);  // so it asks before the other has read the meters again
  for (int second = 0; second < 3; ++second) {
    produce_for(1s);
    report(0);
  }
  set_reporting(true);
  for (int second = 0; second < 60 && observed_s(0) != observed_s(1); ++second) produce_for(1s);
  EXPECT_EQ(observed_s(0), observed_s(1));
  EXPECT_NEAR(report(0)["energy_kwh"], report(1)["energy_kwh"], 0.02);
}

TEST_F(EnergyReport, GatewaysStillCatchUpAfterBothClocksWereAhead) {
  const auto step_clocks = [&](auto by) {
    for (Machine& machine : machines) machine.loop.step_wall_clock(by);
    leap(2min);
    produce_for(2s);
  };
  produce_for(10s);
  step_clocks(72h);
  leap(11min);
  produce_for(20s);
  step_clocks(-72h);
  kill(0);
  produce_for(3s);
  start_apart(0);
  produce_for(1s);
  const auto observed_s = [&](int gateway) { return report(gateway)["steps"][49]["time_s"]; };
  EXPECT_NE(observed_s(0), observed_s(1));
  heal();
  leap(11min);
  for (int second = 0; second < 60 && observed_s(0) != observed_s(1); ++second) produce_for(1s);
  EXPECT_EQ(observed_s(0), observed_s(1));
}

TEST_F(EnergyReport, AGatewayCatchesUpThoughItWasDownUntilItsMarkWasNoLongerAhead) {
  const auto step_clocks = [&](auto by) {
    for (Machine& machine : machines) machine.loop.step_wall_clock(by);
    leap(2min);
    produce_for(2s);
  };
  produce_for(10s);
  step_clocks(2h);
  leap(11min);
  produce_for(20s);
  kill(0);
  step_clocks(-2h);
  leap(3h);
  produce_for(3s);
  start_apart(0);
  const auto observed_s = [&](int gateway) { return report(gateway)["steps"][49]["time_s"]; };
  EXPECT_NE(observed_s(0), observed_s(1));
  heal();
  for (int second = 0; second < 60 && observed_s(0) != observed_s(1); ++second) produce_for(1s);
  EXPECT_EQ(observed_s(0), observed_s(1));
}

TEST_F(EnergyReport, OutlivesDisksThatAreReplacedInTurnAsSoonAsEachIsCurrent) {
  produce_for(10s);
  leap(40 * 24h);  // which leaves a day without its detail
  for (int period = 0; period < 3; ++period) {
    leap(10min);
    produce_for(5s);
  }
  pass(100ms);  // until each has read the meters' last values
  const std::string old_day =
      "day=" +
      CalendarPeriod{CalendarUnit::day, start_of_period(machines[0].loop.utc() - 40 * 24h, one_day)}
          .name();
  const Json before = report(0);
  const double old_kwh = report(0, old_day)["energy_kwh"];
  for (const int gateway : {0, 1}) {
    kill(gateway);
    remove_all(folder(gateway));
    start(gateway);
  }
  for (const int gateway : {0, 1}) {
    const Json after = report(gateway);
    EXPECT_NEAR(after["energy_kwh"], before["energy_kwh"], 0.05);
    EXPECT_NEAR(after["gap_s"], before["gap_s"], 4);
    EXPECT_NEAR(report(gateway, old_day)["energy_kwh"], old_kwh, 0.001);
  }
}

TEST_F(EnergyReport, IsSweptAgainOnceItsFileHasBeenReplaced) {
  produce_for(5s);
  {
    const ForgetfulDisk disk;
    ForgetfulDisk::fail_syncs(true);
    ASSERT_EQ(call(0, "GET", "report").status, 503);  // so the file is opened anew
  }
  for (const char* name : {"energy.db", "energy.db-wal", "energy.db-shm"}) remove(folder(0) / name);
  produce_for(4s);
  ASSERT_TRUE(is_current(0));
  EXPECT_NEAR(report(0)["gap_s"], report(1)["gap_s"], 2);
}

TEST_F(EnergyReport, AFileThatCannotBeOpenedIsAFailingDisk) {
  kill(0);
  remove_all(folder(0));
  create_directories(folder(0) / "energy.db");
  start(0, /*waits=*/false);
  produce_for(3s);
  EXPECT_EQ(call(0, "GET", "gateways").body["disk"], "failing");
}

TEST_F(EnergyReport, AGatewayThatLeavesHandsOverWhatOnlyItSawOfTheRunningPeriod) {
  const auto let_hear = [&](bool hears) {
    for (TurbineId id = 0; id < turbines.size(); ++id) {
      machines[0].array.for_unit(id, [&](auto& replica) { replica.reports = hears; });
    }
  };
  produce_for(3s);
  let_hear(false);
  produce_for(10s);
  let_hear(true);
  produce_for(2s);
  const double gap_s = report(1)["gap_s"];
  ASSERT_GT(report(0)["gap_s"], gap_s + 15);
  machines[1].api->leave();
  ASSERT_TRUE(until([&] { return machines[1].api->departure() == Departure::done; }));
  kill(1);
  EXPECT_NEAR(report(0)["gap_s"], gap_s, 2);
  EXPECT_THAT(report(0)["energy_kwh"].get<double>() / meters_kwh(), DoubleNear(1, 0.005));
}

TEST_F(EnergyReport, AWallClockThatIsWrongForAMomentMovesNoEnergy) {
  produce_for(15s);
  machines[0].loop.step_wall_clock(40 * 24h);
  produce_for(3s);
  machines[0].loop.step_wall_clock(-40 * 24h);
  produce_for(2s);
  EXPECT_EQ(report(0)["turbines"], report(1)["turbines"]);
}

TEST_F(EnergyReport, AWallClockThatIsSteppedAwayFromTheOtherGatewaysMovesNoEnergy) {
  produce_for(2s);
  machines[0].loop.step_wall_clock(-48h);
  produce_for(65s);
  machines[0].loop.step_wall_clock(48h);
  produce_for(2s);
  EXPECT_NEAR(report(0)["time_s"]["full_performance"], report(1)["time_s"]["full_performance"], 1);
}

// WARDEN-5.
TEST_F(EnergyReport, AGatewayWhoseClockIsOutvotedReportsAllOfTodayThoughTheOtherRestarts) {
  produce_for(2s);
  machines[0].loop.step_wall_clock(-1h);
  produce_for(65s);
  kill(1);
  produce_for(3s);
  start(1);
  produce_for(3s);
  EXPECT_NEAR(report(0).value("energy_kwh", 0.0), meters_kwh(), 0.1);
}

// LISTED-16.
TEST_F(EnergyReport, AWallClockThatIsWrongAtTheOnlyRunningGatewayMovesNoTime) {
  kill(1);
  produce_for(2s);
  machines[0].loop.step_wall_clock(-48h);
  produce_for(80s);
  machines[0].loop.step_wall_clock(48h);
  produce_for(62s);
  pass(100ms);  // until its next reading
  double observed_s = 0;
  const Json times = report(0)["time_s"];
  for (const double each : times) observed_s += each;
  EXPECT_GE(std::lround(1e3 * observed_s), 2 * 144'000);
}

TEST_F(EnergyReport, ComesBackFromABackupWhateverTheClockSays) {
  produce_for(5s);
  pass(100ms);
  const double saved_kwh = report(0)["energy_kwh"];
  const Json batches = call(0, "GET", "ledgers/energy/periods").body["batches"];
  set_reporting(false);
  pass(2s);
  for (const int gateway : {0, 1}) {
    kill(gateway);
    remove_all(folder(gateway));
  }
  machines[0].loop.step_wall_clock(-48h);
  start(0, /*waits=*/false);
  start(1);
  for (int count = 0; count < 2; ++count) {
    for (const Json& batch : batches) {
      EXPECT_EQ(call(0, "POST", "ledgers/energy/periods", batch).status, 200);
    }
  }
  leap(20s);
  pass(1s);
  EXPECT_GT(saved_kwh, 0);
  EXPECT_EQ(report(1)["energy_kwh"], saved_kwh);
}

TEST_F(EnergyReport, TakesNoBatchThatNoGatewayGave) {
  produce_for(1s);
  const Json batch = call(0, "GET", "ledgers/energy/periods").body["batches"].at(0);
  Json endless = Json::parse(batch["records"].get<std::string>());
  endless["spans"][0][8] = std::int64_t{1} << 43U;
  for (const Json& body :
       {Json{{"records", "[]"}}, Json{{"records", endless.dump()}}, Json{{"length_s", 600}},
        Json{{"length_s", 0}, {"periods", {"[0,[[0,[]]],[],[]]"}}}}) {
    EXPECT_EQ(call(0, "POST", "ledgers/energy/periods", body).status, 400) << body;
  }
  EXPECT_EQ(call(0, "GET", "ledgers/energy/periods?after=soon").status, 400);
}

TEST_F(EnergyReport, BadQuestionsGetOneMessage) {
  for (const auto& [query, message] : std::map<std::string, std::string>{
           {"day=2026-02-30", "give a day of the calendar, like 2027-01-15"},
           {"day=2026-02", "give a day of the calendar"},
           {"month=2026-1", "give a month of the calendar, like 2027-01"},
           {"year=", "give a year of the calendar, like 2027"},
           {"day=2027-01-16", "2027-01-16 has not begun"},
           {"day=2027-01-15&year=2027", "give only one of"},
           {"turbine=2", "turbine must be"},
           {"format=xls", "format must be"},
           {"by=host", "by must be"}}) {
    const Answered answer = call(0, "GET", "report?" + query);
    EXPECT_EQ(answer.status, 400) << query;
    EXPECT_THAT(answer.body.value("detail", ""), StartsWith(message));
  }
  EXPECT_EQ(report(0, "year=2026")["energy_kwh"], nullptr);
  EXPECT_EQ(call(0, "GET", "report", {}, "wrong").status, 401);
}

}  // namespace
}  // namespace tidal::gateway
