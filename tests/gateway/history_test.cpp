#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "gateway/monitoring/history.hpp"
#include "os/scratch_folder.hpp"

namespace tidal::gateway {
namespace {

using Json = History::Json;
using testing::Each;
using testing::ElementsAre;

class TheHistory : public testing::Test {
 protected:
  void pass(std::chrono::seconds span) {
    now.local += span;
    now.utc += span;
    now.cycle = now.cycle + span / now.cycle_length;
  }

  // Turbine 40 makes this much power, and no other reports.
  void record(std::chrono::seconds span, float power_w) {
    for (; span > 0s; span -= 1s) {
      HistoryBatch batch{now, std::vector(42, no_readings), std::exchange(events, {})};
      batch.readings.back() = {0, 0, 0, power_w};
      batch.last_cold_start = last_cold_start;
      batch.units_heard = heard();
      pass(1s);
      history->record(batch);
    }
  }

  [[nodiscard]] decltype(HistoryBatch::units_heard) heard() const {
    return {{40, {now.cycle, last_cold_start}}};
  }

  void restart() {
    history.emplace(file);
    now.local = {};
  }

  // Up to the last second that has been written.
  Json last(std::chrono::seconds span, std::int64_t points = 600) {
    return history->history({40, now.utc - 1s - span, now.utc - 1s, points}, now);
  }

  ScratchFolder folder;
  std::filesystem::path file = folder / "history.db";
  std::optional<History> history{file};
  ClockReadings now{{}, UtcTime{1'800'000'000s}, {1000}, 10ms};
  std::vector<TurbineEvent> events;
  Cycle last_cold_start;
};

TEST_F(TheHistory, SurvivesARestartAndShowsItAsAGap) {
  record(3s, 100);
  pass(2s);
  restart();
  record(3s, 200);
  EXPECT_THAT(last(7s)["power_w"], ElementsAre(100, 100, nullptr, nullptr, nullptr, 200, 200));
  EXPECT_EQ(last(7s)["utc_ms"][0], 1'800'000'000'000);
  EXPECT_THAT(history->history({39, now.utc - 9s, now.utc, 9}, now)["power_w"], Each(nullptr));
}

TEST_F(TheHistory, SaysThatItLeavesOutTheEarliestStopsAndEvents) {
  const auto stop_often = [&](int times) {
    HistoryBatch batch{
        .clocks = now, .readings = std::vector(42, no_readings), .units_heard = heard()};
    for (int each = 1; each <= times; ++each) {
      batch.stops.push_back({40, {now.cycle - each, StopCause::overspeed}});
    }
    history->record(batch);
    record(10s, 100);
  };
  record(10s, 100);
  for (const bool has_more : {false, true}) {
    stop_often(500);
    EXPECT_EQ(last(60s)["more_events"], has_more);
    EXPECT_EQ(history->stops({}, now)["more"], false);
  }
  stop_often(1);
  EXPECT_EQ(history->stops({}, now)["more"], true);
  EXPECT_EQ(history->stops({}, now)["stops"].size(), 1000);
}

TEST_F(TheHistory, KeepsItsDatesThroughQuickRestarts) {
  const ClockReadings first = now;
  for (int count = 0; count < 3; ++count) {
    record(3s, 100);
    history->record({now, std::vector(42, no_readings)});
    restart();
  }
  EXPECT_EQ(history->time_of(first.cycle, now)["utc_ms"], milliseconds_of(first.utc));
}

TEST_F(TheHistory, KeepsTheOldOnlyCoarsely) {
  record(5min, 100);
  pass(5min);
  record(130min + 2s, 200);
  const Json old = history->history({40, UtcTime{1'800'000'000s}, now.utc, 5000}, now);
  EXPECT_EQ(old["step_ms"], 10'000);
  EXPECT_EQ(old["power_w"][29], 100);
  EXPECT_EQ(old["power_w"][30], nullptr);
  EXPECT_EQ(old["power_w"][60], 200);
  const Json coarse = last(140min, 28)["power_w"];
  EXPECT_THAT((std::array{coarse[0], coarse[1], coarse[27]}), ElementsAre(100, nullptr, 200));

  const auto [seconds] =
      Database{file, {}}.query<int>("SELECT count(*) FROM trends WHERE step = 1 AND first = 0")[0];
  EXPECT_NEAR(seconds, 7200, 60);
}

TEST_F(TheHistory, GivesTheMeanOfTheVerySpanThatWasAskedFor) {
  record(33s, 500);
  record(21s, 100);
  EXPECT_THAT(last(20s, 1)["power_w"], ElementsAre(100));
}

TEST_F(TheHistory, ShowsNoCoarseStepBeforeItsMeanIsWritten) {
  record(5min + 2s, 100);
  for (int second = 0; second < 300; ++second) {
    ClockReadings asked = now;
    record(1s, 100);
    asked.local += 500ms;
    asked.utc += 500ms;
    for (const auto span : {10min, 300min}) {
      const Json answer = history->history({40, asked.utc - span, asked.utc, 60}, asked);
      ASSERT_EQ(answer["power_w"].back(), 100) << second;
    }
  }
}

TEST_F(TheHistory, IsNeitherReorderedNorDeletedByAStepOfTheWallClock) {
  const Cycle first = now.cycle;
  events = {{40, "missed", first, {{"count", 1}}}};
  record(70s, 100);
  for (const auto step : {24h * 3650, -24h * 7300}) {
    now.utc += step;
    record(70s, step > 0h ? 200 : 300);
  }
  const Json answer = last(209s);
  std::vector<Json> expected(70, 100);
  expected.resize(140, 200);
  expected.resize(209, 300);
  EXPECT_EQ(answer["power_w"], Json(expected));
  EXPECT_EQ(answer["utc_ms"][0], milliseconds_of(now.utc - 210s));
  EXPECT_EQ(answer["events"].at(0)["utc_ms"], answer["utc_ms"][0]);
  EXPECT_EQ(history->time_of(first, now)["utc_ms"], answer["utc_ms"][0]);
}

TEST_F(TheHistory, IsNotOverwrittenIfTheWallClockWentBackWhileTheGatewayWasDown) {
  record(3s, 100);
  now.utc -= 1h;
  restart();
  record(3s, 200);
  EXPECT_THAT(last(5s)["power_w"], ElementsAre(100, 100, nullptr, 200, 200));
}

TEST_F(TheHistory, IsDatedRightlyOnceAClockThatWasWrongSinceTheRestartIsCorrected) {
  for (const auto error : {24h, -24h}) {
    const ClockReadings before = now;
    record(3s, 100);
    pass(5s);
    now.utc += error;
    restart();
    const ClockReadings after = now;
    record(3s, 200);
    now.utc -= error;
    record(3s, 300);
    EXPECT_EQ(history->time_of(before.cycle + 100, now)["utc_ms"],
              milliseconds_of(before.utc + 1s));
    EXPECT_EQ(history->time_of(after.cycle + 100, now)["utc_ms"],
              milliseconds_of(after.utc - error + 1s));
    EXPECT_THAT(last(13s)["power_w"], ElementsAre(100, 100, nullptr, nullptr, nullptr, nullptr,
                                                  nullptr, nullptr, 200, 200, 200, 300, 300));
  }
}

TEST_F(TheHistory, DoesNotMoveAStopOfTheDowntimeWhenTheClockIsCorrected) {
  for (const auto& [error, before_stop] :
       {std::pair{24h, 20s}, {-24h, 20s}, {24h, 7200s}, {-24h, 7200s}}) {
    record(3s, 100);
    pass(before_stop);
    const ClockReadings stopped = now;
    pass(20s);
    now.utc += error;
    restart();
    history->record({.clocks = now,
                     .readings = std::vector(42, no_readings),
                     .stops = {{40, {stopped.cycle, StopCause::overspeed}}},
                     .units_heard = heard()});
    record(3s, 200);
    now.utc -= error;
    record(3s, 300);
    EXPECT_EQ(history->stop(40, stopped.cycle, now)["utc_ms"], milliseconds_of(stopped.utc));
  }
}

TEST_F(TheHistory, KeepsADowntimeThatTheCyclesConfirmWhenAClockThatWasAlwaysWrongIsCorrected) {
  const ClockReadings before = now;
  record(3s, 100);
  pass(5h);
  restart();
  record(3s, 200);
  now.utc -= 1h;
  record(3s, 200);
  EXPECT_EQ(history->time_of(before.cycle, now)["utc_ms"], milliseconds_of(before.utc - 1h));
}

TEST_F(TheHistory, DatesCyclesFromBeforeABlackout) {
  record(5s, 100);
  const ClockReadings before = now;
  record(5s, 100);
  now.cycle = now.cycle + 360'000;
  record(5s, 100);
  EXPECT_EQ(history->time_of(before.cycle, now)["utc_ms"], milliseconds_of(before.utc));
}

TEST_F(TheHistory, DatesAStopBetweenABlackoutAndItsOwnLaterStart) {
  for (const auto& [blackout, delay] : {std::pair{1min, 1min}, {180min, 1min}, {1min, 40min}}) {
    record(3s, 100);
    const ClockReadings before = now;
    pass(blackout);
    now.cycle = last_cold_start = before.cycle + 360'000;
    pass(10s);
    const ClockReadings stopped = now;
    pass(delay);
    restart();
    history->record({.clocks = now,
                     .readings = std::vector(42, no_readings),
                     .stops = {{40, {stopped.cycle, StopCause::overspeed}}},
                     .last_cold_start = last_cold_start,
                     .units_heard = heard()});
    record(3s, 200);
    EXPECT_EQ(history->stop(40, stopped.cycle, now)["utc_ms"], milliseconds_of(stopped.utc));
    EXPECT_EQ(history->time_of(before.cycle, now)["utc_ms"], milliseconds_of(before.utc));
  }
}

// A turbine can stop before the last unit has cold-started.
TEST_F(TheHistory, DatesAStopBetweenABlackoutAndTheLastColdStartThoughItWasOnlyCutOff) {
  for (const auto blackout : {1min, 180min}) {
    record(3s, 100);
    const ClockReadings before = now;
    record(3s, 100);
    const Cycle last = now.cycle;
    pass(blackout);
    now.cycle = last + 360'000;
    const ClockReadings stopped = now;
    pass(10s);
    last_cold_start = now.cycle;
    pass(1min);
    record(3s, 200);
    EXPECT_EQ(history->time_of(stopped.cycle, now)["utc_ms"], milliseconds_of(stopped.utc));
    EXPECT_EQ(history->time_of(before.cycle, now)["utc_ms"], milliseconds_of(before.utc));
  }
}

TEST_F(TheHistory, DatesACycleFromLongBeforeItsStartThoughItHearsOfTheColdStartLate) {
  record(3s, 100);
  const Cycle cold_start = now.cycle + 360'000;
  pass(1min);
  now.cycle = cold_start;
  pass(10s);
  const ClockReadings then = now;
  pass(40min);
  restart();
  record(1s, 200);
  last_cold_start = cold_start;
  record(3s, 200);
  EXPECT_EQ(history->time_of(then.cycle, now)["utc_ms"], milliseconds_of(then.utc));
}

class ALateGateway : public TheHistory {
 protected:
  // The stop is dated by the gateway's clock, both while that is wrong and once it is corrected.
  void expect_stop_dated(std::chrono::seconds delay, std::chrono::seconds error) {
    SCOPED_TRACE(testing::Message() << delay.count() << " s late, " << error.count() << " s wrong");
    const ClockReadings stopped = now;
    pass(delay);
    now.utc += error;
    restart();
    history->record({.clocks = now,
                     .readings = std::vector(42, no_readings),
                     .stops = {{40, {stopped.cycle, StopCause::overspeed}}},
                     .last_cold_start = last_cold_start,
                     .units_heard = heard()});
    for (const std::chrono::seconds left : {error, 0s}) {
      record(3s, 200);
      const std::int64_t utc_ms = milliseconds_of(stopped.utc + left);
      EXPECT_EQ(history->stop(40, stopped.cycle, now)["utc_ms"], utc_ms);
      EXPECT_EQ(history->time_of(stopped.cycle, now)["utc_ms"], utc_ms);
      now.utc -= left;
    }
  }
};

TEST_F(ALateGateway, DatesAStopFromAfterABlackoutWhateverItsClockAndHoweverLate) {
  for (const std::chrono::seconds error : {0s, -60s, 60s, -86'400s, 86'400s}) {
    for (const std::chrono::seconds delay : {5s, 2'400s, 36'000s}) {
      for (const std::chrono::seconds blackout : {10s, 10'800s}) {
        record(3s, 100);
        const ClockReadings before = now;
        record(3s, 100);
        const Cycle last = now.cycle;
        pass(blackout);
        now.cycle = last + 360'000;
        last_cold_start = now.cycle + 100;
        pass(10s);
        expect_stop_dated(delay, error);
        EXPECT_EQ(history->time_of(before.cycle, now)["utc_ms"], milliseconds_of(before.utc));
      }
    }
  }
}

TEST_F(ALateGateway, DatesAStopFromJustBeforeItsStartThoughItKnowsOfNoColdStart) {
  for (const std::int64_t leap_cycles : {0, 360'000}) {
    record(3s, 100);
    now.cycle = now.cycle + leap_cycles;
    pass(30s);
    expect_stop_dated(5s, -60s);
  }
}

TEST_F(ALateGateway, StillDatesAStopFromBeforeTheBlackoutByItsLastRun) {
  record(3s, 100);
  pass(10min);
  const ClockReadings stopped = now;
  pass(2h);
  last_cold_start = stopped.cycle + 360'000;
  now.cycle = last_cold_start + 1'000;
  restart();
  record(3s, 200);
  EXPECT_EQ(history->time_of(stopped.cycle, now)["utc_ms"], milliseconds_of(stopped.utc));
}

TEST_F(ALateGateway, GivesNoDateToAStopBetweenTwoBlackoutsThatItMissed) {
  const auto black_out = [&](std::chrono::seconds span) {
    last_cold_start = now.cycle + 360'000;
    pass(span);
    now.cycle = last_cold_start;
    pass(1h);
  };
  for (const bool was_down : {true, false}) {
    record(3s, 100);
    const ClockReadings before = now;
    record(3s, 100);
    black_out(3h);
    const Cycle stopped = now.cycle;
    black_out(30min);
    if (was_down) restart();
    const std::int64_t seen_ms = milliseconds_of(now.utc);
    history->record({.clocks = now,
                     .readings = std::vector(42, no_readings),
                     .stops = {{40, {stopped, StopCause::overspeed}}},
                     .last_cold_start = last_cold_start,
                     .units_heard = heard()});
    record(3s, 200);
    EXPECT_EQ(history->time_of(stopped, now)["utc_ms"], nullptr);
    for (const Json& stop : {history->stop(40, stopped, now), last(10s)["events"].at(0)}) {
      EXPECT_EQ(stop.at("utc_ms"), nullptr);
      EXPECT_EQ(stop.at("first_seen_utc_ms"), seen_ms);
    }
    EXPECT_EQ(history->time_of(before.cycle, now)["utc_ms"], milliseconds_of(before.utc));
  }
}

TEST_F(TheHistory, DatesTheStopsOfAUnitThatIsApartOnlyBackToItsLeap) {
  for (int second = 0; second < 3; ++second) {  // in which only other units are heard
    history->record({now, std::vector(42, no_readings)});
    pass(1s);
  }
  const Cycle own = now.cycle + 360'000;
  const Cycle before_leap = now.cycle - 100;
  const std::int64_t stopped_ms = milliseconds_of(now.utc - 1s);
  history->record(
      {.clocks = now,
       .readings = std::vector(42, no_readings),
       .stops = {{40, {before_leap, StopCause::overspeed}}, {40, {own - 100, StopCause::unproven}}},
       .units_apart = {{40, {own, own - 100}}},
       .units_heard = {{40, {own, own - 100}}}});
  record(3s, 100);
  EXPECT_EQ(history->stop(40, own - 100, now).at("utc_ms"), stopped_ms);
  EXPECT_EQ(history->stop(40, before_leap, now).at("utc_ms"), nullptr);
}

// MOOR-2. The unit and the rest of the array each leap or not, and the gateway restarts or not.
TEST_F(TheHistory, DatesEveryStopRightlyOrNotAtAllThroughAnyBlackoutsAndRestarts) {
  std::mt19937 random{14};
  const auto below = [&](int end) {
    return static_cast<int>(random() % static_cast<unsigned>(end));
  };
  UnitCount unit{now.cycle, now.cycle};
  const auto run = [&](std::chrono::seconds span) {
    pass(span);
    unit.cycle = unit.cycle + span / 10ms;
  };
  const auto black_out = [&] {
    run(1s * below(7'200));
    const std::int64_t leap = 180'000 + below(180'000);
    if (below(3) > 0) now.cycle = now.cycle + leap;
    unit.cycle = below(2) == 0 && now.cycle - unit.cycle >= 180'000 ? now.cycle : unit.cycle + leap;
    unit.last_cold_start = unit.cycle;
  };
  const auto hear = [&](std::vector<std::pair<TurbineId, Latch>> stops) {
    for (int second = 0; second < 3; ++second) {
      HistoryBatch batch{.clocks = now,
                         .readings = std::vector(42, no_readings),
                         .stops = std::exchange(stops, {}),
                         .units_heard = {{40, unit}}};
      if (is_apart(unit.cycle, now)) batch.units_apart = batch.units_heard;
      history->record(batch);
      run(1s);
    }
  };
  hear({});
  for (int round = 0; round < 200; ++round) {
    const int before = below(2);
    const int after = below(3);
    if (before > 0) black_out();
    const int unheard_s = before > 0 || below(4) == 0 ? 3'000 : 5;
    run(1s * unheard_s);
    const Cycle since = unit.cycle;
    const std::int64_t stopped_ms = milliseconds_of(now.utc);
    for (int blackout = 0; blackout < after; ++blackout) black_out();
    run(1s * below(3'000));
    if (below(2) == 0) restart();
    hear({{40, {since, StopCause::watchdog}}});
    const Json date = history->stop(40, since, now).at("utc_ms");
    const bool is_knowable = after == 0 || unheard_s == 5;
    ASSERT_EQ(date, is_knowable || !date.is_null() ? Json(stopped_ms) : date) << round;
  }
}

TEST_F(TheHistory, GoesOnOnceAFullDiskHasRoom) {
  record(3s, 100);
  std::optional<FullDisk> full_disk{std::in_place};
  EXPECT_THROW(record(1s, 100), DiskError);
  full_disk.reset();
  record(2s, 200);
  EXPECT_THAT(last(5s)["power_w"], ElementsAre(100, 100, nullptr, 100, 200));
}

TEST_F(TheHistory, BeginsAgainOnADamagedFile) {
  std::ofstream{file} << std::string(10'000, 'x');
  record(3s, 100);
  EXPECT_THAT(last(2s)["power_w"], ElementsAre(100, 100));
}

}  // namespace
}  // namespace tidal::gateway
