// A state is a function of the log alone, and travels whole in a checkpoint.
#include "control/input_hash.hpp"
#include "core/base/random.hpp"
#include "unit/scripted_log.hpp"

namespace tidal {
namespace {

// Any difference in what it has been told, or in the order, shows in its command.
Actuation hashing_law(LawMemory& memory, const LawInput& input) {
  memory[0] =
      static_cast<std::uint64_t>(hash_of(std::array{Hash{memory[0]}, hash_of_input(input)}));
  return {.pitch_mdeg = static_cast<std::int32_t>(memory[0] % 90'000),
          .trip = input.sensors.flow_mm_s < 100 ? Trip::overspeed : Trip::none};
}

constexpr std::array hashing{InstalledLaw{{.step = hashing_law}}};

class AStateMachine : public testing::Test {
 protected:
  LogEntry any_entry() {
    Note note;
    while (note.requests.size() < 5 && random.chance(0.5)) {
      const Change change{.power_limit_w = static_cast<std::int32_t>(random.below(100'000))};
      note.requests.push_back({RequestId{random.next()}, log.state().cycle + 5, change});
    }
    LogEntry entry = random.chance(0.3) ? LogEntry{log.state().cycle + 2} : log.next_entry(note);
    entry.sensors.flow_mm_s = static_cast<std::int32_t>(random.below(1'000));
    entry.stop = static_cast<StopCause>(random.chance(0.7) ? 0 : random.below(5));
    return entry;
  }

  [[nodiscard]] std::vector<std::byte> checkpoint() const {
    std::vector<std::byte> bytes(log.machine.most_checkpoint_bytes());
    bytes.resize(log.machine.checkpoint(bytes).size());
    return bytes;
  }

  ScriptedLog log{{}, hashing};
  ScriptedLog joiner = log;
  Random random{1};
};

TEST_F(AStateMachine, ThatStartsFromAnyCheckpointVotesAsItsGiverDoes) {
  for (int place = 0; place < 5'000; ++place) {
    if (random.chance(0.3)) {
      joiner = ScriptedLog{{}, hashing};
      ASSERT_TRUE(joiner.machine.restore(checkpoint(), log.machine.digest(), {}));
    }
    const LogEntry entry = any_entry();
    log.step(entry);
    joiner.step(entry);
    ASSERT_EQ(joiner.machine.ballot(0), log.machine.ballot(0)) << place;
  }
  EXPECT_GT(log.state().setpoint_state.version.revision, Revision{1'000});
}

TEST_F(AStateMachine, SavesEachLaterProofTestAndForgetsNone) {
  const auto show = [&](std::uint64_t number) {
    LogEntry entry = log.next_entry({.is_run_saved = true});
    entry.last_test = {number};
    const DiskVersion before = DiskState{log.state().setpoint_state}.version();
    const bool must_be_saved = DiskState{log.step(entry).setpoint_state}.version() > before;
    const Command command = log.machine.ballot(0).command;
    EXPECT_EQ(command.is_run_saved, !must_be_saved);
    return std::pair{command.last_test.value, must_be_saved};
  };
  EXPECT_EQ(show(7), std::pair(7UL, true));
  EXPECT_EQ(show(7), std::pair(7UL, false));
  EXPECT_EQ(show(6), std::pair(7UL, false));
  EXPECT_EQ(show(8), std::pair(8UL, true));
}

TEST_F(AStateMachine, TakesNoCheckpointInWhichAnyBitHasFlipped) {
  for (int place = 0; place < 20; ++place) log.step(any_entry());
  for (std::size_t bit = 0; bit < 8 * checkpoint().size(); ++bit) {
    std::vector altered = checkpoint();
    altered[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(joiner.machine.restore(altered, log.machine.digest(), {})) << bit;
  }
}

TEST_F(AStateMachine, ShowsAFlippedBitOfItsLawInItsDigestButKeepsTheRightOrders) {
  joiner.step(log.next_entry());
  log.step();
  joiner.machine.law_memory()[1] ^= std::byte{1};
  EXPECT_FALSE(joiner.machine.is_intact());
  for (int place = 0; place < 20; ++place) {
    const LogEntry entry = any_entry();
    EXPECT_EQ(hash_of(joiner.step(entry).setpoint_state), hash_of(log.step(entry).setpoint_state));
    EXPECT_NE(joiner.machine.digest(), log.machine.digest());
  }
}

TEST_F(AStateMachine, KeepsATripUntilAnEntryShowsItLatched) {
  const auto trip_after = [&](StopCause stop, std::int32_t flow_mm_s = 500) {
    return log.step(LogEntry{log.state().cycle + 2, {.flow_mm_s = flow_mm_s}, stop}).actuation.trip;
  };
  EXPECT_EQ(trip_after(StopCause::none, 0), Trip::overspeed);
  EXPECT_EQ(trip_after(StopCause::none), Trip::overspeed);
  EXPECT_EQ(trip_after(StopCause::watchdog), Trip::overspeed);
  EXPECT_EQ(trip_after(StopCause::no_majority), Trip::overspeed);
  EXPECT_EQ(trip_after(StopCause::overspeed), Trip::none);
}

}  // namespace
}  // namespace tidal
