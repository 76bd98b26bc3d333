// When a unit's step grants the end of a harmless stop, over days of its log.
#include "core/unit/automatic_restart.hpp"

#include <functional>
#include <map>

#include "unit/scripted_log.hpp"

namespace tidal {
namespace {

constexpr std::int64_t wait_cycles = 100;
constexpr std::int64_t day_cycles = 24h / 10ms;

// It trips on a flow of one.
Actuation plain_law(LawMemory& /*memory*/, const LawInput& input) {
  return {.trip = input.sensors.flow_mm_s == 1 ? Trip::overspeed : Trip::none};
}

constexpr std::array plain{InstalledLaw{{.step = plain_law}}};

class AnAutomaticRestart : public testing::Test {
 protected:
  AnAutomaticRestart() { start({.cycle = Cycle{1'000}}); }

  void start(GroundState base) {
    base.place = {};
    base.setpoint_state.configuration.format = newest_format;
    log.machine = {{plain}, 10ms, reference_model, {}, 0, RestartRules{1s, 0s, 2}};
    log.machine.start(base, NoteKey{1});
  }

  RestartVerdict step(const std::function<void(LogEntry&)>& change = {}, Note note = {}) {
    note.is_run_saved = do_disks_work;
    LogEntry entry = log.next_entry(note);
    if (stop != Cycle{}) entry.stop = StopCause::bad_sensor;
    entry.harmless.since = stop;
    if (change) change(entry);
    log.step(entry);
    return log.machine.ballot(0).command.restart;
  }

  // Returns after how many cycles the unit has a verdict, if it has one soon.
  std::optional<std::int64_t> cycles_to_verdict() {
    for (std::int64_t cycles = 0; cycles < 3 * wait_cycles; ++cycles) {
      if (step().stop == stop) return cycles;
    }
    return std::nullopt;
  }

  bool restarts_after(std::int64_t running_cycles) {
    step([&](LogEntry& entry) { entry.cycle = entry.cycle + running_cycles; });
    stop = log.state().cycle;
    const bool is_granted = cycles_to_verdict() && step().is_granted;
    stop = {};
    step();
    return is_granted;
  }

  ScriptedLog log;
  Cycle stop;
  bool do_disks_work = true;
};

TEST_F(AnAutomaticRestart, ComesNoMoreOftenThanAnyDayAllows) {
  EXPECT_TRUE(restarts_after(0));
  EXPECT_TRUE(restarts_after(day_cycles / 2));
  EXPECT_FALSE(restarts_after(day_cycles / 2 - 1'000));
  EXPECT_TRUE(restarts_after(1'000));
  EXPECT_FALSE(restarts_after(day_cycles / 4));
  EXPECT_EQ(log.state().setpoint_state.last_automatic_restart.number, 3U);
}

TEST_F(AnAutomaticRestart, WaitsAfreshAfterAnythingThatIsNotQuiet) {
  const std::map<std::string, std::function<void()>> disturbances{
      {"an alarm", [&] { step([](LogEntry& it) { it.harmless.has_alarm = true; }); }},
      {"a bad sensor", [&] { step([](LogEntry& it) { it.sensors.suspect = 1; }); }},
      {"a lock", [&] { step([](LogEntry& it) { it.locks.held.push_back(LockId{1}); }); }},
      {"a pause of the plant", [&] { step([](LogEntry& it) { it.cycle = it.cycle + 3; }); }},
      {"three cycles without a pair", [&] {
         for (int cycle = 0; cycle < 3; ++cycle) step([](LogEntry& it) { it.poll = {}; });
       }}};
  for (const auto& [name, disturb] : disturbances) {
    for (const std::int64_t before : {wait_cycles / 2, 2 * wait_cycles}) {
      start({.cycle = Cycle{1'000}});
      stop = Cycle{999};
      for (std::int64_t cycle = 0; cycle < before; ++cycle) step();
      disturb();
      EXPECT_LE(std::abs(cycles_to_verdict().value_or(0) - wait_cycles), 1)
          << name << " after " << before;
      EXPECT_EQ(log.state().setpoint_state.counted_restarts.size(), 1U);
    }
  }
}

TEST_F(AnAutomaticRestart, IsGrantedOnlyOnceTwoDisksHaveCountedIt) {
  step();
  do_disks_work = false;
  stop = log.state().cycle;
  const DiskVersion before = DiskState{log.state().setpoint_state}.version();
  EXPECT_EQ(cycles_to_verdict(), std::nullopt);
  EXPECT_GT(DiskState{log.state().setpoint_state}.version(), before);
  do_disks_work = true;
  EXPECT_EQ(step(), (RestartVerdict{stop, true}));
}

TEST_F(AnAutomaticRestart, NeverComesAfterATripThatTheTurbineHasYetToLatch) {
  stop = Cycle{999};
  step([](LogEntry& entry) { entry.sensors.flow_mm_s = 1; });
  EXPECT_EQ(cycles_to_verdict(), std::nullopt);
  EXPECT_EQ(log.state().actuation.trip, Trip::overspeed);
}

TEST_F(AnAutomaticRestart, IsSpentWhereTheCountIsInDoubt) {
  ASSERT_TRUE(restarts_after(0) && restarts_after(0));
  GroundState after_a_leap = log.state();
  after_a_leap.cycle = after_a_leap.cycle + day_cycles;
  redate_restarts(after_a_leap.setpoint_state, after_a_leap.cycle, 10ms);
  start(after_a_leap);
  EXPECT_FALSE(restarts_after(day_cycles - 1'000));
  EXPECT_TRUE(restarts_after(1'000));

  start({.cycle = Cycle{1'000}});
  step({}, {.testimony = Testimony{.confirmation = Confirmation{}}});
  EXPECT_FALSE(restarts_after(day_cycles - 1'000));
  EXPECT_TRUE(restarts_after(1'000));
}

}  // namespace
}  // namespace tidal
