// What a cold clock makes of narrow and wide readings, and when it keeps its own time.
#include <gtest/gtest.h>

#include "clock/scripted_clock.hpp"

namespace tidal {
namespace {

constexpr NodeId peer = ScriptedClock::peer;
constexpr NodeId other_peer = ScriptedClock::other_peer;
constexpr NodeId turbine = ScriptedClock::turbine;
constexpr NodeId distant = NodeId::replica(1, 0);

// One-way trips, and so the errors of readings.
constexpr Duration narrow = 10us;
constexpr Duration wide = 2ms;

// One that has listened for long enough, and steps in its next cycle.
ScriptedClock cold_clock() {
  ScriptedClock clock{distant};
  clock.pass(3);
  return clock;
}

TEST(AColdClock, AmongNarrowReadingsTakesFromAWideOneOnlyWhatThatProves) {
  for (const auto& [ahead, step] : {std::pair{1500us, 0us}, {2500us, 500us}}) {
    ScriptedClock clock = cold_clock();
    clock.hear(distant, 0ns, ClockState::cold, narrow);
    clock.hear(peer, ahead, ClockState::cold, wide);
    EXPECT_EQ(clock.pass(1), step);
  }
}

TEST(AColdClock, AmongNarrowReadingsLosesNoTripToAMuchLaterClock) {
  ScriptedClock clock = cold_clock();
  clock.hear(distant, 0ns, ClockState::cold, narrow);
  clock.hear(turbine, 1h, ClockState::cold, wide);
  EXPECT_EQ(clock.pass(1), 1h);
}

TEST(AColdClock, AmongWideReadingsAveragesANarrowOneToo) {
  ScriptedClock clock = cold_clock();
  clock.hear(distant, 0ns, ClockState::cold, wide);
  clock.hear(peer, 900us, ClockState::cold, narrow);
  EXPECT_EQ(clock.pass(1), 300us);
}

// For 20 cycles it reads every peer `lead` ahead. Then one of them runs, and seems 1.5 ms ahead.
Duration step_to_running_peer(Duration lead, Duration trip) {
  ScriptedClock clock = cold_clock();
  for (int cycle = 0; cycle < 20; ++cycle) {
    for (const NodeId from : {peer, other_peer, turbine, distant}) {
      clock.hear(from, lead, ClockState::cold);
    }
    clock.pass(1);
  }
  clock.hear(peer, 1500us, ClockState::unsynchronized, trip);
  return clock.pass(1);
}

TEST(AColdClock, ThatHasSettledKeepsItsTimeUnlessARunningOneProvesItWrong) {
  EXPECT_EQ(step_to_running_peer(0ns, wide), 0ns);
  EXPECT_EQ(step_to_running_peer(0ns, narrow), 1500us);
}

TEST(AColdClock, HasNotSettledWhileItStepsByOverASlot) {
  EXPECT_EQ(step_to_running_peer(900us, wide), 0ns);
  EXPECT_EQ(step_to_running_peer(1100us, wide), 1500us);
}

}  // namespace
}  // namespace tidal
