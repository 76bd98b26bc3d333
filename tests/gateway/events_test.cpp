// A real unit in virtual time, and what a gateway makes of its reports.
#include <gmock/gmock.h>

#include "gateway/link/gateway.hpp"
#include "gateway/monitoring/events.hpp"
#include "gateway/monitoring/history.hpp"
#include "gateway/monitoring/signals.hpp"
#include "os/law_guard.hpp"
#include "rig/rig.hpp"

namespace tidal::gateway {
namespace {

using Json = History::Json;
using testing::ElementsAre;

SignalCatalog most_signals() {
  SignalCatalog catalog{.faults = {"leak"}};
  while (catalog.all_inputs() < max_input_signals) {
    catalog.inputs.push_back({"oil_" + std::to_string(catalog.all_inputs()), "degC", 1e3, 0, 100});
  }
  return catalog;
}

class EventExtraction : public testing::Test {
 protected:
  void SetUp() override {
    gateway.set_listener([this](NodeId from, const Report& report, ArrayTime, LocalTime) {
      extractor.observe(from.unit, report);
    });
    run(5s);
  }

  [[nodiscard]] LocalTime now() const { return LocalTime{rig.now().time_since_epoch()}; }
  [[nodiscard]] UtcTime utc() const {
    return UtcTime{1000h + std::chrono::floor<HistoryTime>(now().time_since_epoch())};
  }
  [[nodiscard]] ClockReadings clocks() const { return gateway.view().clocks(now(), utc()); }

  void run(Duration span) {
    for (; span > 0ms; span -= 10ms) {
      rig.run(10ms, [&](const Rig::Frame& frame) {
        if (frame.to == NodeId::gateway(0)) gateway.receive(frame.bytes, now());
        return takes_commands || !frame.to.is_turbine();
      });
      gateway.advance(now());
      while (const auto datagram = gateway.transmit(now())) {
        rig.deliver(datagram->to.index, datagram->bytes);
      }
      if (now().time_since_epoch() % 100ms != 0ms) continue;
      history.record(extractor.take(take_snapshot(gateway.view(), Rig::schedule(), now(), utc())));
    }
  }

  std::vector<Json> events(std::string_view kind) {
    const Json answer = history.history({Rig::unit, utc() - 1min, utc(), 1}, clocks());
    std::vector<Json> found;
    std::ranges::copy_if(answer["events"], std::back_inserter(found),
                         [&](const Json& event) { return event["kind"] == kind; });
    return found;
  }

  Rig rig;
  Gateway gateway{gateway_node_config_of(0, Rig::schedule(), Rig::site_key, os::installed_laws()),
                  Incarnation{77}};
  EventExtractor extractor;
  History history{"", one_type({}, most_signals())};
  bool takes_commands = true;
};

// LEAK-1. A recorded value that is still known is not passed on again.
TEST_F(EventExtraction, RemembersNoRecordedSignalsForMuchOverAMinute) {
  SignalReport report;
  report.recorded.push_back({.cycle = Cycle{7}});
  const auto is_passed_on = [&] {
    extractor.observe_signals(Rig::unit, report);
    return !extractor.take(take_snapshot(gateway.view(), Rig::schedule(), now(), utc()))
                .signals.empty();
  };
  EXPECT_TRUE(is_passed_on());
  EXPECT_FALSE(is_passed_on());
  run(61s);
  EXPECT_TRUE(is_passed_on());
}

TEST_F(EventExtraction, CountsASingleMissedCycleBetweenTwoReports) {
  for (int times = 0; times < 7; ++times) {
    takes_commands = false;
    run(10ms);
    takes_commands = true;
    run(20ms);
  }
  run(2s);
  int missed = 0;
  for (const Json& event : events("missed")) missed += event["count"].get<int>();
  EXPECT_EQ(missed, 7);
}

TEST_F(EventExtraction, HasNoTotalsWhileATurbineIsUnheard) {
  Snapshot snapshot = take_snapshot(gateway.view(), Rig::schedule(), now(), utc());
  const auto has_totals_with_one = [&](TurbineState state) {
    snapshot.summary.turbines_by_state = {};
    snapshot.summary.turbines_by_state[static_cast<std::size_t>(state)] = 1;
    return !std::isnan(extractor.take(snapshot).readings[0][0]);
  };
  EXPECT_FALSE(has_totals_with_one(TurbineState::unheard));
  EXPECT_TRUE(has_totals_with_one(TurbineState::no_samples));
}

TEST_F(EventExtraction, RecordsOneRestartOfAStopThatNoSnapshotHeld) {
  Report report{.cycle = clocks().cycle};
  report.sample.cycle = report.cycle;
  report.sample.feedback.latch = {report.cycle - 20, StopCause::watchdog};
  extractor.observe(Rig::unit, report);
  run(2s);
  EXPECT_EQ(events("stop").size(), 1U);
  EXPECT_EQ(events("restart").size(), 1U);
}

TEST_F(EventExtraction, DatesATakeoverToItsCycle) {
  run(30ms);
  const CommandRecord before = rig.last_obeyed();
  rig.stall(before.replica, 1h);
  run(20ms);
  const CommandRecord after = rig.last_obeyed();
  run(2s);
  ASSERT_EQ(events("leader").size(), 1U);
  EXPECT_EQ(events("leader")[0]["replica"], after.replica);
  EXPECT_GT(events("leader")[0]["cycle"], before.cycle.value);
  EXPECT_LE(events("leader")[0]["cycle"], after.cycle.value);
  EXPECT_TRUE(events("missed").empty());
}

TEST_F(EventExtraction, RecordsARideThroughButKeepsNoBlackBox) {
  takes_commands = false;
  run(300ms);
  takes_commands = true;
  run(5s);
  ASSERT_EQ(events("ride_through").size(), 1U);
  EXPECT_EQ(events("ride_through")[0]["count"], 1);
  EXPECT_EQ(events("missed").size(), 1U);
  EXPECT_TRUE(events("stop").empty());
  EXPECT_TRUE(events("restart").empty());
}

TEST_F(EventExtraction, TakesNoStopThatLatchesForARestart) {
  takes_commands = false;
  run(300ms);
  const Latch riding = gateway.view().turbine(Rig::unit, now()).sample.feedback.latch;
  ASSERT_TRUE(riding.recoverable);
  run(3s);
  ASSERT_EQ(events("stop").size(), 1U);
  EXPECT_EQ(events("stop")[0]["cycle"], riding.since.value);
  EXPECT_TRUE(events("restart").empty());
  EXPECT_TRUE(events("ride_through").empty());

  takes_commands = true;
  run(1s);
  gateway.submit({{Rig::unit}, {.release_stop = the_latched_stop}}, now());
  run(3s);
  EXPECT_EQ(events("restart").size(), 1U);
}

TEST_F(EventExtraction, HasEverySignalAroundAStopFromTwoReplicas) {
  gateway.set_signal_listener(std::bind_front(&EventExtractor::observe_signals, &extractor));
  rig.declare(most_signals());
  rig.restart(turbine_node_index, true);
  run(5s);
  rig.stall(0, 1h);
  rig.set_sensor_fault(SensorFault::stale);
  run(13s);

  const Json stops = history.stops(std::nullopt, clocks())["stops"];
  ASSERT_EQ(stops.size(), 1U);
  EXPECT_EQ(stops[0]["reason"], "rotor_speed is stale");
  EXPECT_EQ(events("stop").at(0)["reason"], "rotor_speed is stale");
  const Json cycles = history.stop(Rig::unit, {stops[0]["since"]}, clocks())["cycles"];
  ASSERT_EQ(cycles.size(), 201U);
  for (const Json& cycle : cycles) {
    ASSERT_NEAR(cycle.at("signals").at("oil_63 (degC)").get<double>(), 50, 25);
    ASSERT_EQ(cycle.at("signals").at("pitch (deg)"), cycle.at("pitch_mdeg").get<int>() / 1e3);
  }
  EXPECT_EQ(cycles[0]["not_good"], "");
  EXPECT_EQ(cycles[100]["not_good"], "rotor_speed:stale");
  EXPECT_THAT(recording_csv(cycles), testing::HasSubstr(",oil_63 (degC),not_good,oldest_ms\n"));
  EXPECT_THAT(recording_csv(cycles), testing::HasSubstr(",rotor_speed:stale,500\n"));
}

TEST_F(EventExtraction, HasEveryCycleAroundAStopThatNoReplicaLivedToSee) {
  const CommandRecord last = rig.last_obeyed();
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) rig.stall(index, 1h);
  run(30s);
  rig.restart(2, false);
  run(10s);

  const Json stops = history.stops(std::nullopt, clocks())["stops"];
  ASSERT_EQ(stops.size(), 1U);
  EXPECT_EQ(stops[0]["cause"], "watchdog");
  const Json cycles = history.stop(Rig::unit, {stops[0]["since"]}, clocks())["cycles"];
  std::string outcomes;
  for (const Json& cycle : cycles) outcomes += cycle["outcome"].get<std::string>().front();
  EXPECT_EQ(outcomes, std::string(97, 'c') + "mmmm" + std::string(100, 's'));
  EXPECT_EQ(cycles[96]["cycle"], last.cycle.value);
  EXPECT_EQ(cycles[96]["epoch"], last.epoch.value);
  EXPECT_EQ(cycles[96]["command_pitch_mdeg"], last.actuation.pitch_mdeg);
  EXPECT_EQ(std::ranges::count(recording_csv(cycles), '\n'), 202);
  EXPECT_EQ(events("stop").size(), 1U);
}

// DRIVE-5.
TEST_F(EventExtraction, HasTheSecondsBeforeAStopAndItsRotorComingToRest) {
  run(50s);
  takes_commands = false;
  run(40s);
  const Json since = history.stops(std::nullopt, clocks())["stops"].at(0)["since"];
  const Json stop = history.stop(Rig::unit, {since}, clocks());
  EXPECT_EQ(stop["lead_in"].size(), 40U);
  EXPECT_GT(stop["cycles"].back()["speed_urad_s"], 100'000);
  EXPECT_LT(stop["run_down"].at(stop["run_down"].size() - 1)["speed_urad_s"], 10'000);
  EXPECT_EQ(whole_recording(stop).size(), 241 + stop["run_down"].size());
}

TEST(RecordedSignals, ShowNoNumberForAValueThatIsTooLargeToBeCounted) {
  const SignalCatalog catalog = most_signals();
  for (const double sent : {3e15, -3e15}) {
    SignalValues values;
    for (std::size_t input = 0; input < catalog.all_inputs(); ++input) {
      values.inputs.push_back({.counts = catalog.input(input).to_counts(sent),
                               .quality = MeasurementQuality::out_of_range});
    }
    const Json recorded = recorded_json(values, catalog);
    EXPECT_EQ(recorded["signals"].at("oil_63 (degC)"), nullptr);
  }
}

}  // namespace
}  // namespace tidal::gateway
