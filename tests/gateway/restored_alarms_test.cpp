#include "client/restored_alarms.hpp"

#include <gmock/gmock.h>

namespace tidal::gateway {
namespace {

using Action = AlarmEvent::Action;

// The backup is one log, and what the gateways have written since is another.
class ARestoreOfAlarms : public testing::Test {
 protected:
  static void write(LogSegment& log, const AlarmEvent& event) {
    log.rows.push_back({.number = ++log.through,
                        .kind = "alarm",
                        .body = nlohmann::json::array({to_json(event)}).dump()});
  }

  void write(LogSegment& log, Action action, std::uint64_t cycle) const {
    write(log, {point, {cycle}, action});
  }

  void shelve(LogSegment& log, std::uint64_t from, std::uint64_t until) const {
    write(log, {.point = point,
                .cycle = {from},
                .action = Action::shelve,
                .until = {until},
                .from = {from},
                .cycle_length = 10ms});
  }

  // Only the backup's first `rows` arrive.
  void restore(std::int64_t rows = INT64_MAX) {
    take(since);
    LoggedAlarms in_backup;
    in_backup.add(backup);
    const RestoredAlarms restored{in_backup, at_gateways_, now.cycle, now.utc, now.cycle_length};
    take(restored.clears());
    LogSegment sent = backup;
    sent.through = std::min(sent.through, rows);
    sent.rows.resize(static_cast<std::size_t>(sent.through));
    restored.adapt(sent);
    take(sent);
  }

  [[nodiscard]] std::vector<std::string> listed() const {
    std::vector<std::string> lines;
    for (const Alarm& alarm : table_.alarms()) {
      lines.push_back(std::to_string(alarm.raised().cycle.value) +
                      (alarm.is_active() ? " active" : "") +
                      (alarm.is_acknowledged() ? " acknowledged" : "") +
                      (table_.shelf_of(alarm, now) != nullptr ? " shelved" : ""));
    }
    return lines;
  }

  AlarmPoint point{AlarmKind::host_lost, 2};
  LogSegment backup{1};
  LogSegment since{2};
  ClockReadings now{{}, {}, {5000}, 10ms};

 private:
  void take(LogSegment segment) {
    std::erase_if(segment.rows, [&](const LedgerRow& row) {
      return at_gateways_.versions.includes(segment.log, row.number);
    });
    at_gateways_.add(segment);
    for (const LedgerRow& row : segment.rows) table_.add_entry(nlohmann::json::parse(row.body));
    table_.refresh();
  }

  LoggedAlarms at_gateways_;
  AlarmTable table_;
};

TEST_F(ARestoreOfAlarms, AcknowledgesNoLaterAlarmWhoseCyclesOverlap) {
  write(backup, Action::raise, 900);
  write(backup, Action::acknowledge, 900);
  write(backup, Action::clear, 1500);
  write(since, Action::raise, 300);
  write(since, Action::clear, 1200);
  restore();
  EXPECT_THAT(listed(), testing::ElementsAre("900 acknowledged", "300"));
}

TEST_F(ARestoreOfAlarms, AcknowledgesNoLaterStopOfTheSameCycle) {
  point = {AlarmKind::safe_stop, 2, {40}};
  write(backup, Action::raise, 40);
  write(backup, Action::acknowledge, 40);
  write(since, Action::raise, 40);
  restore();
  EXPECT_THAT(listed(), testing::ElementsAre("40 acknowledged", "40 active"));
}

TEST_F(ARestoreOfAlarms, UndoesNoLaterAcknowledgementOrShelving) {
  write(backup, Action::raise, 1800);
  shelve(backup, 1900, 2100);
  write(backup, Action::clear, 2500);
  write(since, Action::raise, 300);
  write(since, Action::acknowledge, 300);
  shelve(since, 400, 720'400);
  restore();
  EXPECT_EQ(listed().back(), "300 active acknowledged shelved");
}

TEST_F(ARestoreOfAlarms, HidesNoLaterAlarmByAShelvingThatHasRunOut) {
  write(backup, Action::raise, 100);
  shelve(backup, 200, 360'200);
  write(since, Action::raise, 3000);
  now.utc = UtcTime{2h};
  restore();
  EXPECT_THAT(listed(), testing::ElementsAre("100", "3000 active"));
}

TEST_F(ARestoreOfAlarms, BringsBackAShelvingIfTheCyclesHaveGoneOn) {
  write(backup, Action::raise, 100);
  shelve(backup, 200, 360'200);
  write(since, Action::raise, 3000);
  restore();
  EXPECT_EQ(listed().back(), "3000 active shelved");
}

TEST_F(ARestoreOfAlarms, JoinsAStopThatWasLearnedAgainIfTheCyclesKeptPaceWithTheClock) {
  point = {AlarmKind::safe_stop, 2, {40}};
  write(backup, Action::raise, 40);
  write(backup, Action::acknowledge, 40);
  write(since, Action::raise, 40);
  now.utc = UtcTime{50s};
  restore();
  EXPECT_THAT(listed(), testing::ElementsAre("40 active acknowledged"));
}

TEST_F(ARestoreOfAlarms, DropsNoShelvingForAStopThatMayHaveBeenLearnedAgain) {
  write(backup, Action::raise, 100);
  shelve(backup, 200, 360'200);
  write(since, Action::raise, 3000);
  point = {AlarmKind::safe_stop, 2, {40}};
  write(backup, Action::raise, 40);
  shelve(backup, 300, 360'300);
  write(since, Action::raise, 40);
  restore();
  EXPECT_THAT(listed(), testing::IsSupersetOf({"40 active shelved", "3000 active shelved"}));
}

TEST_F(ARestoreOfAlarms, ThatBrokeOffIsFinishedInTheSameEra) {
  write(backup, Action::raise, 6000);
  write(backup, Action::acknowledge, 6000);
  write(backup, Action::clear, 7000);
  restore(1);
  now.cycle = {9000};
  restore();
  EXPECT_THAT(listed(), testing::ElementsAre("6000 acknowledged"));
}

}  // namespace
}  // namespace tidal::gateway
