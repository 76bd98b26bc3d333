// Energy, availability and losses, from the readings of simulated turbines to the report.
#include <gmock/gmock.h>

#include "gateway/energy/report.hpp"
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
    return *reader.read(view, reference_model, {})->point;
  }

  static auto is(TimeCategory category, const std::map<LossCause, double>& lost = {}) {
    decltype(OperatingPoint::lost_w) lost_w{};
    for (const auto& [cause, power_w] : lost) lost_w.at(static_cast<std::size_t>(cause)) = power_w;
    return testing::AllOf(testing::Field(&OperatingPoint::category, category),
                          testing::Field(&OperatingPoint::lost_w, lost_w));
  }

  TurbineView view{.condition = Condition::commanded, .state = TurbineState::generating};
  EnergyReader reader;
};

TEST_F(OneReading, NothingIsLostWithoutACause) {
  EXPECT_THAT(with_power(470'000), is(TimeCategory::full_performance));
  view.newest.setpoints.power_limit_w = 300'000;
  view.sample.sensors.flow_mm_s = 1'000;
  EXPECT_THAT(with_power(55'000), is(TimeCategory::full_performance)) << "the limit does not bind";
  view.state = TurbineState::parked;
  EXPECT_THAT(with_power(0), is(TimeCategory::out_of_environmental_specification));
}

TEST_F(OneReading, TheExportLimitIsChargedOnlyWithWhatADerateLetsThrough) {
  view.newest.setpoints.power_limit_w = 300'000;
  EXPECT_THAT(with_power(300'000),
              is(TimeCategory::partial_performance, {{LossCause::derate, 200'000}}));
  view.newest.setpoints.export_share_w = {250'000};
  EXPECT_THAT(with_power(250'000),
              is(TimeCategory::partial_performance,
                 {{LossCause::derate, 200'000}, {LossCause::export_limit, 50'000}}));
}

TEST_F(OneReading, ALockOutranksAFaultWhichOutranksAStop) {
  view.newest.setpoints.run = false;
  EXPECT_THAT(with_power(0), is(TimeCategory::requested_shutdown, {{LossCause::stop, 500'000}}));
  view.condition = Condition::stopped;
  EXPECT_THAT(with_power(0), is(TimeCategory::forced_outage, {{LossCause::fault, 500'000}}));
  view.newest.locks.value.held.push_back(LockId{7});
  EXPECT_THAT(with_power(0), is(TimeCategory::scheduled_maintenance, {{LossCause::lock, 500'000}}));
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

TEST(PowerCurve, IsCloseToWhatAnUnlimitedTurbineProduces) {
  ClosedLoop turbine{SeaState{.profile = SeaProfile::slack}};
  for (int hour = 0; hour < 3; ++hour) {  // from slack water to the tide's peak
    const auto before_j = static_cast<double>(turbine.model.energy_j());
    double potential_j = 0;
    for (int second = 0; second < 3'600; ++second) {
      turbine.run_for(1s);
      potential_j +=
          potential_power_w(reference_model, turbine.model.read_sensors().flow_mm_s / 1e3);
    }
    EXPECT_NEAR((static_cast<double>(turbine.model.energy_j()) - before_j) / potential_j, 1, 0.04);
  }
}

// ---- Two readings ----

EnergyReading reading_at(Duration time, std::uint64_t meter_j, double power_w = 400'000) {
  return {midnight + std::chrono::floor<UtcTime::duration>(time), Cycle{} + time / 10ms, meter_j,
          OperatingPoint{.power_w = power_w}};
}

std::int64_t energy_between(std::uint64_t before_j, Duration span, std::uint64_t after_j) {
  return totals_between(reading_at(0s, before_j), reading_at(span, after_j), rules).energy_j;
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
  const EnergyTotals totals =
      totals_between(reading_at(0s, 5'000'000'000), reading_at(1h, 9'000'000), rules);
  EXPECT_EQ(totals.energy_j, 9'000'000);
  EXPECT_EQ(totals.metered_ms, 0);
}

TEST(Meter, GoingBackToItsSavedValueIsNotTakenForAReset) {
  EXPECT_EQ(energy_between(1'000'000'000, 1h, 999'600'000), 0);
}

// ---- The log ----

// A turbine that stands still for three hours from midnight, and then gives 400 kW.
class EnergyOnDisk : public testing::Test {
 protected:
  using Json = nlohmann::ordered_json;

  static void observe(EnergyLog& log, Duration from, Duration to) {
    std::vector<EnergyReading> readings;
    for (Duration time = from; time <= to; time += 30s) {
      readings.push_back(reading_at(time, 1 + 400'000 * std::max((time - 3h) / 1s, 0L)));
    }
    log.record({{0, readings}}, readings.back().at);
  }

  static void backfill(EnergyLog& log, EnergyLog& other, PeriodLength length, UtcTime to) {
    for (std::vector<EnergyRow> rows;
         !(rows = other.first_period(length, log.merged_until(1, length), to)).empty();) {
      log.merge(1, length, rows);
    }
    log.share_out_surplus();
  }

  static Json report(EnergyLog& log, UtcTime now, CalendarUnit unit = CalendarUnit::day) {
    const std::string name = CalendarPeriod{unit, midnight}.name();
    return energy_report(log, {parse_period(unit, name, now), {}, {1}, now});
  }

  ScratchFolder folder;
  EnergyLog own{folder / "energy.db", rules};
  EnergyLog other{{}, rules};
};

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
  EXPECT_THAT(own.rows(ten_minutes, midnight, midnight + 48h), testing::IsEmpty());

  backfill(other, own, one_day, first_detailed_day(now));
  backfill(other, own, ten_minutes, now);
  EXPECT_EQ(report(other, now, CalendarUnit::year), year) << "at a gateway with a new disk";
}

TEST_F(EnergyOnDisk, AGapThatAnotherGatewayFillsInPartKeepsTheMetersTotal) {
  observe(own, 0h, 1h);
  observe(own, 6h + 5min, 7h);
  observe(other, 0h, 30min);
  observe(other, 4h + 5min, 7h);
  backfill(own, other, ten_minutes, midnight + 7h);
  backfill(other, own, ten_minutes, midnight + 7h);
  for (EnergyLog* log : {&own, &other}) {
    const Json day = report(*log, midnight + 7h);
    EXPECT_NEAR(day["energy_kwh"], 1'600, 0.001);
    EXPECT_EQ(day["gap_s"], 3 * 3'600 + 300);
    EXPECT_NEAR(day["gap_energy_kwh"], 400 * 65 / 60.0, 0.001);
  }
}

TEST_F(EnergyOnDisk, WhatWasCopiedWhileCutOffIsNotCountedAgainFromTheMeter) {
  observe(own, 0h, 1h);
  observe(other, 0h, 6h);
  backfill(own, other, ten_minutes, midnight + 5h);
  observe(own, 5h + 5min, 6h);
  own.share_out_surplus();
  EXPECT_NEAR(report(own, midnight + 6h)["energy_kwh"], 1'200, 0.001);
  EXPECT_EQ(report(own, midnight + 6h)["gap_s"], 300);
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
        replica.report.sample.feedback.energy_j = {has_meters ? turbine.model.energy_j() : 0};
        replica.report.actuation = turbine.actuation;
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

TEST_F(EnergyReport, AgreesWithTheMetersAcrossAGatewaysCrash) {
  produce_for(15'500ms);
  const double gap_before_s = report(0)["gap_s"];
  produce_for(900ms);  // which it has not written yet
  kill(0);
  produce_for(10s);
  start(0);
  produce_for(5s);
  const Json restarted = report(0);
  const Json steady = report(1);
  EXPECT_THAT(restarted["energy_kwh"].get<double>() / meters_kwh(), DoubleNear(1, 0.005));
  EXPECT_THAT(steady["energy_kwh"].get<double>() / meters_kwh(), DoubleNear(1, 0.005));
  EXPECT_GT(restarted["gap_energy_kwh"], meters_kwh() / 4);
  EXPECT_NEAR(restarted["gap_s"].get<double>() - gap_before_s, 2 * 10.5, 2);
  EXPECT_EQ(steady["gap_s"], gap_before_s);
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
  start(0);
  produce_for(1s);
  const auto observed_s = [&](int gateway) { return report(gateway)["steps"][49]["time_s"]; };
  EXPECT_NE(observed_s(0), observed_s(1));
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
