// The simulator's own parts, apart from the protocol.
#include "core/base/errors.hpp"
#include "core/schedule/plan.hpp"
#include "lab/sim/disk.hpp"
#include "lab/sim/process.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

using Payload = std::vector<std::byte>;

// Asks for the same wake every time, and counts its turns.
class Sleeper final : public SimulatedProcess {
 public:
  Sleeper(Environment& env, Wake wake)
      : SimulatedProcess(env, env.schedule.planned(NodeId::replica(0, 0))), asked(wake) {
    set_plan(env.schedule);
    set_wanted(true);
  }

  Wake asked;
  int turns = 0;

 private:
  void boot(DiskFate /*disk*/) override {}
  void halt() override {}
  void relink() override {}
  void receive(Bytes /*bytes*/, LocalTime /*arrived*/, NetworkIndex /*network*/) override {}
  Wake advance(LocalTime /*now*/) override {
    ++turns;
    return asked;
  }
  std::optional<Datagram> transmit(LocalTime /*now*/) override { return std::nullopt; }
  void record_log_entries() override {}
  [[nodiscard]] const Traffic* traffic() const override { return nullptr; }
};

class Shell : public testing::Test {
 protected:
  void pass(Duration span) { env.queue.run_until(env.now() + span); }

  int turns_with_one_datagram(Wake wake) {
    Sleeper sleeper{env, wake};
    pass(10ms);
    sleeper.arrive(env.network.pack(Payload(8)));
    pass(10ms);
    return sleeper.turns;
  }

  Scenario scenario = scenario_with("");
  Schedule schedule = plan(array_config(scenario));
  Environment env{scenario, schedule, [](const Entry& /*unheeded*/) {}, {}, Random{1}};
};

TEST_F(Shell, ANodeThatKeepsAskingToWakeInThePastIsReported) {
  const Sleeper sleeper{env, {LocalTime{}}};
  EXPECT_THROW(pass(1s), BusyLoopError);
}

TEST_F(Shell, ADatagramWakesANodeThatAskedForThat) {
  EXPECT_EQ(turns_with_one_datagram({LocalTime{1min}, true}), 2);
}

TEST_F(Shell, ADatagramWakesNoOtherNode) {
  EXPECT_EQ(turns_with_one_datagram({LocalTime{1min}, false}), 1);
}

TEST_F(Shell, RefusesToTraceATurbineThatTheRunLacks) {
  Trace trace;
  trace.unit = scenario.array.turbines;
  EXPECT_THROW(simulate(scenario, trace), InputError);
}

// The real shell sets its timer before its sends.
TEST_F(Shell, AClockStepDuringATurnDoesNotMoveTheTimer) {
  Sleeper sleeper{env, {}};
  sleeper.asked.at = sleeper.local_now() + 10ms;
  while (sleeper.turns == 0) pass(1us);
  sleeper.step_clock(-1s);
  pass(11ms);
  EXPECT_EQ(sleeper.turns, 2);
}

using EventQueueOfArray = testing::TestWithParam<std::size_t>;

// Delays of every size, many of them equal, so that items meet by way of each wheel.
TEST_P(EventQueueOfArray, RunsItemsByTimeAndThenInTheOrderOfAdding) {
  EventQueue queue{GetParam()};
  Random random{1};
  std::vector<std::pair<TrueTime, std::size_t>> added;
  std::vector<std::pair<TrueTime, std::size_t>> ran;
  const std::function<void()> add = [&] {
    const Duration grain{std::int64_t{1} << random.below(27)};
    const TrueTime due = rounded_up(queue.now(), grain) + grain * static_cast<int>(random.below(3));
    queue.after(due - queue.now(), [&, number = added.size()] {
      ran.emplace_back(queue.now(), number);
      if (added.size() < 20'000) add();
    });
    added.emplace_back(due, added.size());
  };
  for (int round = 0; round < 500; ++round) {
    add();
    const TrueTime limit = queue.now() + draw_between(random, 0us, 300us);
    queue.run_until(limit);
    ASSERT_EQ(queue.now(), limit);
    ASSERT_EQ(std::ranges::count_if(added, [&](auto item) { return item.first <= limit; }),
              std::ssize(ran));
  }
  queue.run_until(TrueTime{10s});
  std::ranges::sort(added);
  EXPECT_EQ(ran, added);
}

INSTANTIATE_TEST_SUITE_P(Shell, EventQueueOfArray, testing::Values(1, 400, 4000));

TEST_F(Shell, APowerCutMayLoseTearOrKeepAnUnsyncedWriteButKeepsASyncedOne) {
  constexpr std::size_t bytes = 1024;
  std::map<std::string, int> found;
  for (int cut = 0; cut < 50; ++cut) {
    SimulatedDisk disk{env, bytes};
    disk.write(0, Payload(bytes, std::byte{1}));
    disk.sync();
    disk.write(0, Payload(bytes, std::byte{2}));
    disk.apply(DiskFate::unsynced_lost);

    Payload read(bytes);
    disk.read(0, read);
    const auto [low, high] = std::ranges::minmax(read);
    ++found[fmt::format("{} to {}", static_cast<int>(low), static_cast<int>(high))];
  }
  EXPECT_EQ(found.size(), 3);
  EXPECT_EQ(found["1 to 1"] + found["1 to 2"] + found["2 to 2"], 50);
}

}  // namespace
}  // namespace tidal::lab::sim
