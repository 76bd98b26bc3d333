#include <gmock/gmock.h>

#include <random>

#include "gateway/stamped_events.hpp"

namespace tidal::gateway {
namespace {

using testing::ElementsAre;
using enum AlarmEvent::Action;
using Json = nlohmann::json;

AlarmEvent raising(std::uint64_t cycle, std::uint16_t gateway = 0, HostId host = 7) {
  return {.point = {AlarmKind::host_lost, host},
          .cycle = {cycle},
          .gateway = gateway,
          .from = {cycle},
          .cycle_length = 10ms,
          .stamp = stamp_at({cycle}, gateway)};
}

AlarmEvent stopping(std::uint64_t cycle, const char* cause) {
  AlarmEvent event = raising(cycle);
  event.point = {AlarmKind::safe_stop, 1, {cycle}};
  event.note = cause;
  return event;
}

ClockReadings at(std::uint64_t cycle) { return {{}, {}, {cycle}, 10ms}; }

// On behalf of the gateway that raised it.
AlarmEvent answer(const AlarmEvent& raised, AlarmEvent::Action action, std::uint64_t cycle) {
  AlarmEvent event = Occurrence{{raised}}.answer(action, raised.gateway, at(cycle));
  event.stamp = stamp_at({cycle}, raised.gateway);
  return event;
}

AlarmEvent shelving_of(const AlarmEvent& raised, std::uint64_t from, std::uint64_t until) {
  AlarmEvent event = answer(raised, shelve, from);
  event.until = {until};
  return event;
}

AlarmTable table_of(const std::vector<AlarmEvent>& events) {
  AlarmTable table;
  for (const AlarmEvent& each : events) table.add_entry(Json::array({to_json(each)}), each.stamp);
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

// An S for each alarm that is shelved.
std::string shelved_in(const AlarmTable& table, std::uint64_t cycle) {
  std::string marks;
  for (const Alarm& alarm : table.alarms()) {
    marks += table.shelf_of(alarm, at(cycle)) != nullptr ? 'S' : '-';
  }
  return marks;
}

TEST(AlarmTable, MakesTheSameAlarmsOfEventsInAnyOrder) {
  const std::array raises{raising(1000, 0), raising(1007, 1), raising(3000, 1), raising(3004, 0)};
  std::vector events{answer(raises[1], acknowledge, 1500), answer(raises[0], clear, 2000),
                     answer(raises[1], clear, 2003), answer(raises[2], clear, 4000), raises[0]};
  events.insert(events.end(), raises.begin(), raises.end());
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::ranges::shuffle(events, std::mt19937{seed});
    ASSERT_THAT(lines_of(table_of(events)),
                ElementsAre("host_lost-7-1000 acknowledged", "host_lost-7-3000 active"));
  }
}

TEST(AlarmTable, KnowsAnAlarmByTheIdThatAnyGatewayFirstGaveIt) {
  const AlarmTable table = table_of({raising(1000, 0), raising(1007, 1)});
  EXPECT_EQ(table.find("host_lost-7-1007").value().id, "host_lost-7-1000");
  EXPECT_FALSE(table.find("host_lost-7-1003"));
}

TEST(AlarmTable, AnAcknowledgementThatOvertakesItsRaiseTouchesNoOther) {
  EXPECT_THAT(lines_of(table_of({raising(1000), answer(raising(3000), acknowledge, 3100)})),
              ElementsAre("host_lost-7-1000 active"));
}

TEST(AlarmTable, AFloodThatHasGrownNoLongerAnswersToItsOldId) {
  std::vector events{raising(1000, 0, 1), raising(1001, 0, 2), raising(1050, 0, 3),
                     raising(5000, 0, 4)};
  EXPECT_THAT(lines_of(table_of(events)),
              ElementsAre("host_lost-1-1000-x3 active", "host_lost-4-5000 active"));
  events.push_back(raising(1100, 0, 5));
  EXPECT_FALSE(table_of(events).find("host_lost-1-1000-x3"));
  EXPECT_EQ(table_of(events).find("host_lost-1-1000").value().occurrences.size(), 1U);
}

TEST(AlarmTable, AShelfHoldsRecurrencesAndRunsOutByCyclesWhateverTheWallClockSays) {
  const AlarmEvent first = raising(10'000'000);
  const AlarmTable table = table_of({first, shelving_of(first, 10'000'100, 10'005'000),
                                     answer(first, clear, 10'001'000), raising(10'002'000)});
  const auto is_shelved = [&](std::uint64_t cycle, std::chrono::hours wall) {
    return table.shelf_of(table.alarms().back(), {{}, UtcTime{wall}, {cycle}, 10ms}) != nullptr;
  };
  EXPECT_TRUE(is_shelved(10'004'999, 1'000'000h));
  EXPECT_FALSE(is_shelved(10'005'000, 0h));
  EXPECT_FALSE(is_shelved(5, 0h)) << "the cycles have started again";
  EXPECT_NE(table.version(at(10'004'999)), table.version(at(10'005'000)));
}

// PANEL-1.
TEST(AlarmTable, AShelvedStopCoversNoLaterStopWhateverItsCause) {
  const AlarmEvent first = stopping(1000, "unproven");
  AlarmEvent from_an_old_disk = raising(2000);
  from_an_old_disk.point = first.point;
  for (const AlarmEvent& later :
       {stopping(2000, "unproven"), stopping(2000, "overspeed"), from_an_old_disk}) {
    const std::vector events{first, shelving_of(first, 1100, 9000), answer(first, clear, 1500),
                             later};
    EXPECT_EQ(shelved_in(table_of({events[0], events[1]}), 1200), "S");
    EXPECT_EQ(shelved_in(table_of(events), 3000), "--");
  }
}

// PANEL-5.
TEST(AlarmTable, AShelvingCoversNoAlarmThatHadEndedBeforeIt) {
  for (const auto& [first, second] : {std::pair{raising(1000), raising(2000)},
                                      {stopping(1000, "unproven"), stopping(2000, "unproven")}}) {
    std::vector events{first, answer(first, clear, 1500), second, shelving_of(second, 2100, 9000)};
    EXPECT_EQ(shelved_in(table_of(events), 3000), "-S");
    events.push_back(answer(first, acknowledge, 1600));
    EXPECT_EQ(shelved_in(table_of(events), 3000), "-S");
  }
}

TEST(AlarmTable, KeepsAShelvingForEachOfATurbinesStops) {
  const std::array stops{stopping(1000, "unproven"), stopping(2000, "overspeed")};
  std::vector events{stops[0], shelving_of(stops[0], 1100, 9000), stops[1],
                     shelving_of(stops[1], 2100, 5000)};
  EXPECT_EQ(shelved_in(table_of(events), 4000), "SS");
  events.push_back(table_of(events).shelves().ends(at(6000), at(6000), false).at(0));
  EXPECT_EQ(shelved_in(table_of(events), 4000), "S-");
  events.push_back(shelving_of(stops[0], 3100, 0));  // at a gateway that lacks the shelving
  EXPECT_EQ(shelved_in(table_of(events), 4000), "--");
}

TEST(AlarmTable, AShelvingThatIsReplacedStaysEndedThoughTheClockHasLeaptMeanwhile) {
  const AlarmEvent raised = raising(1000);
  AlarmTable table = table_of({raised, shelving_of(raised, 1100, 9000)});
  write_entry(table, table.shelves().shelve({{raised}}, 1s, "eve", "", at(1200)),
              stamp_at({1'000'000}));
  EXPECT_EQ(shelved_in(table, 1250) + shelved_in(table, 1350), "S-");
}

TEST(AlarmTable, AFloodStaysShelvedWithoutOnlyThoseThatWereOverWhenItWasShelved) {
  const auto shelved_at = [](std::uint64_t cycle) {
    const std::array raises{raising(1000, 0, 1), raising(1000, 0, 2), raising(1000)};
    return shelved_in(
        table_of({raises[0], answer(raises[0], clear, 2000), raises[1],
                  answer(raises[1], clear, 2000), raises[2], answer(raises[2], clear, 3000),
                  shelving_of(raises[2], cycle, 9000)}),
        4000);
  };
  EXPECT_EQ(shelved_at(2500), "S");
  EXPECT_EQ(shelved_at(500), "-");
  EXPECT_EQ(shelved_at(3500), "-");
}

TEST(AlarmTable, GivesAlarmsFromBothSidesOfATotalLossIdsOfTheirOwn) {
  std::vector events{raising(1000), answer(raising(1000), clear, 1001), raising(1000)};
  events.back().stamp.tick += 24h / 1us;
  const AlarmTable table = table_of(events);
  EXPECT_THAT(lines_of(table), ElementsAre("host_lost-7-1000-10000000", "host_lost-7-1000 active"));
  EXPECT_TRUE(table.find("host_lost-7-1000").value().is_active());
  EXPECT_FALSE(table.find("host_lost-7-1000-10000000").value().is_active());
}

// STORED-5. The second pair of events comes from a gateway's disk from before a total loss.
TEST(AlarmTable, EndsNoAlarmByAClearFromBeforeTheCyclesBeganAgain) {
  AlarmEvent present = raising(500);
  present.stamp.tick += 24h / 1us;
  const std::vector events{present, answer(present, acknowledge, 9'000'000), raising(9000),
                           answer(raising(9000), clear, 9500)};
  EXPECT_THAT(lines_of(table_of(events)),
              ElementsAre("host_lost-7-9000", "host_lost-7-500 active acknowledged"));
}

TEST(AlarmTable, AShelvingIsNotStretchedBySlowerCycles) {
  const AlarmTable table =
      table_of({raising(49'000), shelving_of(raising(49'000), 50'000, 410'000)});
  EXPECT_NE(table.shelf_of(table.alarms().back(), {{}, {}, {60'000}, 10ms}), nullptr);
  EXPECT_EQ(table.shelf_of(table.alarms().back(), {{}, {}, {60'000}, 20ms}), nullptr);
}

TEST(AlarmTable, AShelvingEndsForGoodOnceCyclesAreBeforeItsStartAndANewerOneOutlivesThat) {
  const AlarmEvent raised = raising(49'000);
  std::vector events{raised, shelving_of(raised, 50'000, 55'000)};
  EXPECT_TRUE(table_of(events).shelves().ends(at(52'000), at(52'000), false).empty());
  events.push_back(table_of(events).shelves().ends(at(100), at(100), false).at(0));
  EXPECT_EQ(shelved_in(table_of(events), 52'000), "-");
  EXPECT_TRUE(table_of(events).shelves().ends(at(100), at(100), true).empty());
  events.push_back(shelving_of(raised, 50'001, 55'000));
  EXPECT_EQ(shelved_in(table_of(events), 52'000), "S");
}

TEST(AlarmTable, AShelvingIsNotStretchedByABlackout) {
  AlarmEvent shelving = shelving_of(raising(49'000), 50'000, 50'000 + 24h / 10ms);
  shelving.utc = UtcTime{1h};
  AlarmTable table = table_of({raising(49'000), shelving});
  const auto start_after = [&](std::chrono::hours blackout) {
    return ClockReadings{{}, shelving.utc + blackout, shelving.from + 1h / 10ms, 10ms};
  };
  EXPECT_TRUE(table.shelves().ends(start_after(1h), start_after(1h), false).empty());
  const ClockReadings start = start_after(20h);
  write_entry(table, table.shelves().ends(start, start, false), stamp_at(start.cycle));
  const Shelving* shortened = table.shelf_of(table.alarms().back(), start);
  ASSERT_NE(shortened, nullptr);
  EXPECT_EQ(shortened->until, start.cycle + 4h / 10ms);
  EXPECT_TRUE(table.shelves().ends(start, start, false).empty());
}

TEST(AlarmTable, ForgetsTheOldestButNeverOneThatIsActive) {
  std::vector events{raising(1, 0, 1)};
  for (std::uint64_t count = 1; count <= AlarmTable::most_occurrences + 50; ++count) {
    const AlarmEvent raised = raising(count * 1000);
    events.insert(events.end(), {raised, answer(raised, clear, count * 1000 + 1)});
  }
  AlarmTable table = table_of(events);
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(table.alarms().size(), AlarmTable::most_occurrences);
    EXPECT_EQ(table.alarms()[0].id, "host_lost-1-1");
    EXPECT_EQ(table.alarms()[1].id, "host_lost-7-52000");
    write_entry(table, std::array{events.back()}, events.back().stamp);
  }
}

// Entries as formats 12 and 13 wrote them. Each has a stamp of its own, in no useful order.
class StoredAlarms : public testing::Test {
 protected:
  void store(const char* kind, std::uint64_t stop, std::uint64_t cycle, AlarmEvent::Action action,
             int gateway = 0, std::uint64_t until = 0) {
    const std::uint64_t from = until == 0 ? 0 : cycle;
    const Json event{kind, 7,     stop, cycle, action, gateway,
                     0,    until, "",   "",    from,   until == 0 ? 0 : 10'000'000,
                     false};
    table.add_entry(Json::array({event}), {--tick_});
    table.refresh();
  }

  AlarmTable table;

 private:
  std::int64_t tick_ = 100;
};

TEST_F(StoredAlarms, AreReadInTheOrderOfTheirCyclesAndGoOnUnderTodaysEvents) {
  for (const auto& [action, cycle, gateway] : {std::tuple{clear, 4000, 1},
                                               {raise, 1007, 1},
                                               {acknowledge, 1007, 0},
                                               {clear, 2003, 1},
                                               {raise, 3004, 0},
                                               {clear, 2000, 0},
                                               {raise, 3000, 1},
                                               {raise, 1000, 0},
                                               {acknowledge, 5000, 0}}) {
    store("host_lost", 0, cycle, action, gateway);
  }
  EXPECT_THAT(lines_of(table),
              ElementsAre("host_lost-7-1000 acknowledged", "host_lost-7-3000 active"));
  const Occurrence open = table.active().begin()->second;
  write_entry(table, std::array{open.answer(clear, 0, at(10))}, {200});
  write_entry(table, std::array{open.answer(acknowledge, 0, at(20))}, {201});
  write_entry(table, std::array{raising(30)}, {202});
  EXPECT_THAT(lines_of(table),
              ElementsAre("host_lost-7-1000 acknowledged", "host_lost-7-3000 acknowledged",
                          "host_lost-7-30 active"));
}

TEST_F(StoredAlarms, OfTwoErasKeepIdsOfTheirOwn) {
  constexpr std::uint64_t first_era = std::uint64_t{1} << 48U;
  store("safe_stop", first_era + 1000, 1000, raise);
  store("safe_stop", first_era + 1000, 1001, clear);
  store("safe_stop", 1000, 1000, raise);
  EXPECT_THAT(lines_of(table), ElementsAre("safe_stop-7-1000-era1", "safe_stop-7-1000 active"));
  EXPECT_TRUE(table.find("safe_stop-7-1000").value().is_active());
  EXPECT_EQ(table.find("safe_stop-7-1000-era1").value().raised().point.stop, Cycle{1000});
}

TEST_F(StoredAlarms, KeepTheirLastShelvingsUntilThoseEnd) {
  store("host_lost", 0, 900, raise);
  store("host_lost", 0, 950, shelve, 0, 9000);
  store("host_lost", 0, 960, shelve, 0, 5000);
  for (const std::uint64_t stop : {1000, 2000, 3000}) store("safe_stop", stop, stop, raise);
  store("safe_stop", 1000, 1100, shelve, 0, 9000);
  store("safe_stop", 2000, 2100, shelve, 0, 9000);
  store("safe_stop", 0, 2100, shelve, UINT16_MAX);
  EXPECT_EQ(shelved_in(table, 4000), "SS--");
  EXPECT_EQ(shelved_in(table, 6000), "-S--");
  const Occurrence stop = table.alarms()[1].occurrences[0];
  write_entry(table, table.shelves().shelve(stop, 0s, "eve", "", at(4000)), {200});
  EXPECT_EQ(shelved_in(table, 4000), "S---");
}

}  // namespace
}  // namespace tidal::gateway
