#include "client/restored_alarms.hpp"

#include <gmock/gmock.h>

namespace tidal::gateway {
namespace {

using Action = AlarmEvent::Action;

// The backup is one log, and what the gateways have written since is another. Unless a test says
// otherwise, the cycles began again with the second, an hour after the first began.
class ARestoreOfAlarms : public testing::Test {
 protected:
  // Any event but a raise answers the log's last raise.
  void write(LogSegment& log, Action action, std::uint64_t cycle, std::uint64_t until = 0) {
    const UtcTime utc{(&log == &since ? began_again : 0ms) + 10ms * cycle};
    AlarmEvent event{.point = point,
                     .cycle = {cycle},
                     .action = action,
                     .utc = utc,
                     .until = {until},
                     .from = {cycle},
                     .cycle_length = 10ms};
    const LamportStamp stamp{utc.time_since_epoch() / 1us + log.through, log.log};
    if (action == Action::raise) last_raise_[log.log] = stamp;
    if (action != Action::raise) event.names = {last_raise_.at(log.log)};
    log.rows.push_back({.number = ++log.through,
                        .tick = stamp.tick,
                        .kind = "alarm",
                        .body = nlohmann::json::array({to_json(event)}).dump()});
  }

  void shelve(LogSegment& log, std::uint64_t from, std::uint64_t until) {
    write(log, Action::shelve, from, until);
  }

  // Only the backup's first `rows` arrive.
  void restore(std::int64_t rows = INT64_MAX) {
    take(since);
    LoggedAlarms in_backup;
    in_backup.add(backup);
    now.utc = UtcTime{began_again + 10ms * now.cycle.value};
    take(ends_of_restored_alarms(in_backup, at_gateways_, now));
    LogSegment sent = backup;
    sent.through = std::min(sent.through, rows);
    sent.rows.resize(static_cast<std::size_t>(sent.through));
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
  std::chrono::milliseconds began_again = 1h;

 private:
  void take(const LogSegment& segment) {
    at_gateways_.add(segment);
    for (const LedgerRow& row : segment.rows) {
      table_.add_entry(nlohmann::json::parse(row.body), {row.tick, segment.log});
    }
    table_.refresh();
  }

  std::map<LogId, LamportStamp> last_raise_;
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
  restore();
  EXPECT_THAT(listed(), testing::ElementsAre("100", "3000 active"));
}

TEST_F(ARestoreOfAlarms, BringsBackAShelvingIfTheCyclesHaveGoneOn) {
  began_again = 0h;
  write(backup, Action::raise, 100);
  shelve(backup, 200, 360'200);
  write(since, Action::raise, 3000);
  restore();
  EXPECT_EQ(listed().back(), "3000 active shelved");
}

TEST_F(ARestoreOfAlarms, JoinsAStopThatWasLearnedAgainIfTheCyclesKeptPaceWithTheClock) {
  began_again = 0h;
  point = {AlarmKind::safe_stop, 2, {40}};
  write(backup, Action::raise, 40);
  write(backup, Action::acknowledge, 40);
  write(since, Action::raise, 40);
  restore();
  EXPECT_THAT(listed(), testing::ElementsAre("40 active acknowledged"));
}

TEST_F(ARestoreOfAlarms, DropsNoShelvingForAStopThatMayHaveBeenLearnedAgain) {
  began_again = 0h;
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

TEST_F(ARestoreOfAlarms, ThatBrokeOffIsFinishedByTheNext) {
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
