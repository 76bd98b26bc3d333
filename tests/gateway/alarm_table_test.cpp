#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "gateway/monitoring/alarm_era.hpp"
#include "gateway/monitoring/alarm_table.hpp"

namespace tidal::gateway {
namespace {

using testing::ElementsAre;
using enum AlarmEvent::Action;

AlarmEvent event(AlarmEvent::Action action, std::uint64_t cycle, std::uint16_t gateway = 0,
                 HostId host = 7) {
  return {{AlarmKind::host_lost, host}, {cycle}, action, gateway};
}

AlarmTable table_of(const std::vector<AlarmEvent>& events) {
  AlarmTable table;
  for (const AlarmEvent& each : events) table.add(alarm_event_from(to_json(each)).value());
  table.refresh();
  return table;
}

std::vector<std::string> lines_of(const AlarmTable& table) {
  std::vector<std::string> lines;
  for (const Alarm& alarm : table.alarms()) {
    lines.push_back(alarm.id + (alarm.is_active() ? " active" : "") +
                    (alarm.is_acknowledged() ? " acknowledged" : ""));
  }
  return lines;
}

TEST(AlarmTable, MakesTheSameAlarmsOfEventsInAnyOrder) {
  std::vector events{event(raise, 1000, 0), event(raise, 1007, 1), event(acknowledge, 1007),
                     event(clear, 2000, 0), event(clear, 2003, 1), event(raise, 3000, 1),
                     event(raise, 3004, 0), event(clear, 4000, 1), event(raise, 1000, 0)};
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::ranges::shuffle(events, std::mt19937{seed});
    ASSERT_THAT(lines_of(table_of(events)),
                ElementsAre("host_lost-7-1000 acknowledged", "host_lost-7-3000 active"));
  }
}

TEST(AlarmTable, KnowsAnAlarmByTheIdThatAnyGatewayFirstGaveIt) {
  const AlarmTable table = table_of({event(raise, 1000, 0), event(raise, 1007, 1)});
  EXPECT_EQ(table.find("host_lost-7-1007").value().id, "host_lost-7-1000");
  EXPECT_FALSE(table.find("host_lost-7-1003"));
}

TEST(AlarmTable, AnAcknowledgementThatOvertakesItsRaiseTouchesNoOther) {
  EXPECT_THAT(lines_of(table_of({event(raise, 1000), event(acknowledge, 3000)})),
              ElementsAre("host_lost-7-1000 active"));
}

TEST(AlarmTable, AFloodThatHasGrownNoLongerAnswersToItsOldId) {
  std::vector events{event(raise, 1000, 0, 1), event(raise, 1001, 0, 2), event(raise, 1050, 0, 3),
                     event(raise, 5000, 0, 4)};
  EXPECT_THAT(lines_of(table_of(events)),
              ElementsAre("host_lost-1-1000-x3 active", "host_lost-4-5000 active"));
  events.push_back(event(raise, 1100, 0, 5));
  EXPECT_FALSE(table_of(events).find("host_lost-1-1000-x3"));
  EXPECT_EQ(table_of(events).find("host_lost-1-1000").value().occurrences.size(), 1U);
}

TEST(AlarmTable, AShelfHoldsRecurrencesAndRunsOutByCyclesWhateverTheWallClockSays) {
  AlarmEvent shelving = event(shelve, 10'000'100);
  shelving.from = shelving.cycle;
  shelving.cycle_length = 10ms;
  shelving.until = {10'005'000};
  const AlarmTable table = table_of(
      {event(raise, 10'000'000), shelving, event(clear, 10'001'000), event(raise, 10'002'000)});
  const auto is_shelved = [&](std::uint64_t cycle, std::chrono::hours wall) {
    return table.shelf_of(table.alarms().back(), {{}, UtcTime{wall}, {cycle}, 10ms}) != nullptr;
  };
  EXPECT_TRUE(is_shelved(10'004'999, 1'000'000h));
  EXPECT_FALSE(is_shelved(10'005'000, 0h));
  EXPECT_FALSE(is_shelved(5, 0h)) << "the cycles have started again";
  EXPECT_NE(table.version({.cycle = {10'004'999}, .cycle_length = 10ms}),
            table.version({.cycle = {10'005'000}, .cycle_length = 10ms}));
}

TEST(AlarmTable, AShelvedStopCoversOnlyLaterStopsOfItsCause) {
  const auto stop = [](std::uint64_t cycle, const char* cause) {
    return AlarmEvent{.point = {AlarmKind::safe_stop, 1, {cycle}}, .cycle = {cycle}, .note = cause};
  };
  AlarmEvent shelving = stop(1000, "divers");
  shelving.action = shelve;
  shelving.cycle_length = 10ms;
  shelving.until = {9000};
  const auto covers = [&](const char* cause) {
    const AlarmTable table = table_of({stop(1000, "unproven"), shelving, stop(2000, cause)});
    return table.shelf_of(table.alarms().back(), {{}, {}, {3000}, 10ms}) != nullptr;
  };
  EXPECT_TRUE(covers("unproven"));
  EXPECT_FALSE(covers("overspeed"));
}

TEST(AlarmTable, KeepsAShelvingForEachCauseOfATurbinesStops) {
  std::vector<AlarmEvent> events;
  const auto shelve_stop = [&](std::uint64_t stop, std::uint64_t cycle, std::uint64_t until) {
    events.push_back({.point = {AlarmKind::safe_stop, 1, {stop}},
                      .cycle = {cycle},
                      .action = shelve,
                      .until = {until},
                      .cycle_length = 10ms});
  };
  const auto stop = [&](std::uint64_t cycle, const char* cause) {
    events.push_back(
        {.point = {AlarmKind::safe_stop, 1, {cycle}}, .cycle = {cycle}, .note = cause});
  };
  const auto shelved = [&] {
    std::ranges::reverse(events);
    const AlarmTable table = table_of(events);
    std::string marks;
    for (const Alarm& alarm : table.alarms()) {
      marks += table.shelf_of(alarm, {{}, {}, {4000}, 10ms}) != nullptr ? 'S' : '-';
    }
    return marks;
  };
  stop(1000, "unproven");
  shelve_stop(1000, 1100, 9000);
  stop(2000, "overspeed");
  shelve_stop(2000, 2100, 5000);
  stop(3000, "unproven");
  EXPECT_EQ(shelved(), "SSS");
  const ClockReadings later{{}, {}, {6000}, 10ms};
  events.push_back(table_of(events).shelving_ends(later, later, false).at(0));
  EXPECT_EQ(shelved(), "S-S");
  shelve_stop(3000, 3100, 0);
  EXPECT_EQ(shelved(), "---");
}

TEST(AlarmTable, AFloodStaysShelvedWithoutOnlyThoseThatWereOverWhenItWasShelved) {
  const auto is_shelved_at = [](std::uint64_t cycle) {
    std::vector events{event(raise, 1000, 0, 1), event(clear, 2000, 0, 1), event(raise, 1000, 0, 2),
                       event(clear, 2000, 0, 2), event(raise, 1000),       event(clear, 3000),
                       event(shelve, cycle)};
    events.back().until = {9000};
    events.back().cycle_length = 10ms;
    const AlarmTable table = table_of(events);
    return table.shelf_of(table.alarms().back(), {{}, {}, {4000}, 10ms}) != nullptr;
  };
  EXPECT_TRUE(is_shelved_at(2500));
  EXPECT_FALSE(is_shelved_at(500));
  EXPECT_FALSE(is_shelved_at(3500));
}

TEST(AlarmTable, GivesAlarmsOfTwoErasIdsOfTheirOwn) {
  std::vector events{event(raise, 1000), event(clear, 1001), event(raise, 1000)};
  events[0].point = events[1].point = in_era(1, events[0].point);
  const AlarmTable table = table_of(events);
  EXPECT_THAT(lines_of(table), ElementsAre("host_lost-7-1000-era1", "host_lost-7-1000 active"));
  EXPECT_TRUE(table.find("host_lost-7-1000").value().is_active());
  EXPECT_FALSE(table.find("host_lost-7-1000-era1").value().is_active());
}

// STORED-5. The second pair of events comes from a gateway's disk from before a total loss.
TEST(AlarmTable, DISABLED_EndsNoAlarmByAClearFromBeforeTheCyclesBeganAgain) {
  std::vector events{event(raise, 500), event(acknowledge, 500), event(raise, 9000),
                     event(clear, 9500)};
  events[0].utc = events[1].utc = UtcTime{24h};
  EXPECT_THAT(lines_of(table_of(events)), testing::Contains("host_lost-7-500 active acknowledged"));
}

TEST(AlarmTable, AShelvingIsNotStretchedBySlowerCycles) {
  AlarmEvent shelving = event(shelve, 50'000);
  shelving.until = {410'000};
  shelving.cycle_length = 10ms;
  const AlarmTable table = table_of({event(raise, 49'000), shelving});
  EXPECT_NE(table.shelf_of(table.alarms().back(), {{}, {}, {60'000}, 10ms}), nullptr);
  EXPECT_EQ(table.shelf_of(table.alarms().back(), {{}, {}, {60'000}, 20ms}), nullptr);
}

TEST(AlarmTable, AShelvingEndsForGoodOnceCyclesAreBeforeItsStartAndANewerOneOutlivesThat) {
  AlarmEvent shelving = event(shelve, 50'000);
  shelving.from = {50'000};
  shelving.cycle_length = 10ms;
  shelving.until = {55'000};
  std::vector events{event(raise, 49'000), shelving};
  const auto at = [](std::uint64_t cycle) { return ClockReadings{{}, {}, {cycle}, 10ms}; };
  const auto is_shelved = [&] {
    const AlarmTable table = table_of(events);
    return table.shelf_of(table.alarms().back(), at(52'000)) != nullptr;
  };
  EXPECT_TRUE(table_of(events).shelving_ends(at(52'000), at(52'000), false).empty());
  events.push_back(table_of(events).shelving_ends(at(100), at(100), false).at(0));
  EXPECT_FALSE(is_shelved());
  EXPECT_TRUE(table_of(events).shelving_ends(at(100), at(100), true).empty());
  shelving.cycle = {50'001};
  events.push_back(shelving);
  EXPECT_TRUE(is_shelved());
}

TEST(AlarmTable, AShelvingIsNotStretchedByABlackout) {
  AlarmEvent shelving = event(shelve, 50'000);
  shelving.utc = UtcTime{1h};
  shelving.from = {50'000};
  shelving.cycle_length = 10ms;
  shelving.until = shelving.from + 24h / 10ms;
  AlarmTable table = table_of({event(raise, 49'000), shelving});
  const auto start_after = [&](std::chrono::hours blackout) {
    return ClockReadings{{}, shelving.utc + blackout, shelving.from + 1h / 10ms, 10ms};
  };
  EXPECT_TRUE(table.shelving_ends(start_after(1h), start_after(1h), false).empty());
  const ClockReadings start = start_after(20h);
  for (const AlarmEvent& each : table.shelving_ends(start, start, false)) table.add(each);
  const AlarmEvent* shortened = table.shelf_of(table.alarms().back(), start);
  ASSERT_NE(shortened, nullptr);
  EXPECT_EQ(shortened->until, start.cycle + 4h / 10ms);
  EXPECT_TRUE(table.shelving_ends(start, start, false).empty());
}

TEST(AlarmTable, ForgetsTheOldestButNeverOneThatIsActive) {
  std::vector events{event(raise, 1, 0, 1)};
  for (std::uint64_t count = 1; count <= AlarmTable::most_occurrences + 50; ++count) {
    events.insert(events.end(), {event(raise, count * 1000), event(clear, count * 1000 + 1)});
  }
  const AlarmTable table = table_of(events);
  ASSERT_EQ(table.alarms().size(), AlarmTable::most_occurrences);
  EXPECT_EQ(table.alarms()[0].id, "host_lost-1-1");
  EXPECT_EQ(table.alarms()[1].id, "host_lost-7-52000");
}

}  // namespace
}  // namespace tidal::gateway
