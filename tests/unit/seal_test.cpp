// What a witness could not tell from the setpoints. tests/gateway/witness_test.cpp has the rest.
#include "core/unit/seal.hpp"

#include <gtest/gtest.h>

#include "unit/scripted_log.hpp"

namespace tidal {
namespace {

using LogScript = void (*)(ScriptedLog&);

Mark mark_after(LogScript script, bool is_held) {
  GroundState base;
  if (is_held) begin_hold(base.setpoint_state.seal);
  ScriptedLog log{base};
  script(log);
  return log.state().setpoint_state.seal.mark_for(0);
}

TEST(AMark, RisesWithAMoveALawOrARunOfTheTurbineButNotDuringAHold) {
  const LogScript move = [](ScriptedLog& log) {
    log.step(Note{.reconfiguration = Configuration{.assignment = {.hosts = {0, 7, 0}}}});
    for (int left = 10; left > 0; --left) log.step();  // its replicas have only just come
    log.step(Note{.move_step = MoveStep::decide});
  };
  const LogScript switch_law = [](ScriptedLog& log) {
    log.step(Note{.reconfiguration = Configuration{.law = Hash{1}}});
    EXPECT_TRUE(log.state().setpoint_state.seal.has_switched_law);
  };
  const LogScript show_run = [](ScriptedLog& log) { log.step(LogEntry{.turbine_run = RunId{1}}); };
  for (const LogScript script : {move, switch_law, show_run}) {
    EXPECT_GT(mark_after(script, /*is_held=*/false), Mark{});
    EXPECT_EQ(mark_after(script, /*is_held=*/true), Mark{});
  }
  EXPECT_EQ(mark_after([](ScriptedLog& log) { log.step(); }, /*is_held=*/false), Mark{});
}

TEST(ALostLatch, RefutesTheTurbinesRunUntilAPairHasToldItSo) {
  GroundState base;
  begin_hold(base.setpoint_state.seal);
  ScriptedLog log{base};
  const auto run_after = [&](LogEntry entry) {
    entry.turbine_run = RunId{7};
    return log.step(entry).setpoint_state.turbine_run.id;
  };
  const Testimony confirmed{.round = base.setpoint_state.seal.round,
                            .gateways = 1,
                            .confirmation = Confirmation{.has_lost_latch = true}};
  EXPECT_EQ(run_after(log.next_entry({.testimony = confirmed})), refuted_run);
  EXPECT_EQ(run_after({.cycle = log.state().cycle + 1}), refuted_run);
  EXPECT_EQ(run_after(log.next_entry()), RunId{7});
}

}  // namespace
}  // namespace tidal
