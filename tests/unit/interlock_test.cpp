// Maintenance locks: first the rules, and then a running unit with its turbine.
#include "core/unit/interlock.hpp"

#include <gtest/gtest.h>

#include <set>

#include "core/unit/seal.hpp"
#include "core/unit/setpoint_state.hpp"
#include "fuzz/insider.hpp"

namespace tidal {
namespace {

constexpr LockId ann{1};
constexpr LockId bob{2};
constexpr Change start{.run = true};

Change lock(LockId holder) {
  Change change{.run = false};
  change.lock.push_back(holder);
  return change;
}
Change unlock(LockId holder) { return {.unlock = holder}; }

class Interlock : public testing::Test {
 protected:
  // As from a gateway that has heard of every stop so far.
  Request request(const Change& change) {
    return {RequestId{++requests}, cycle + 45, change, {}, {}, {}, state.last_stop};
  }

  // Whether it becomes a revision in the next cycle.
  bool takes(const Request& asked) {
    cycle = cycle + 1;
    drop_old_receipts(state, cycle);
    if (is_within(reference_model, asked.change)) assign_revision(state, asked, cycle);
    return revision_of(state, asked).has_value();
  }
  bool takes(const Change& change) { return takes(request(change)); }

  std::uint64_t requests = 0;
  Cycle cycle{1'000};
  SetpointState state{.configuration = {.format = newest_format}};
};

TEST_F(Interlock, BarsStartsAndRestartsUntilItsLastHolderHasUnlocked) {
  ASSERT_TRUE(takes(lock(ann)) && takes(lock(bob)));
  EXPECT_FALSE(takes(start));
  EXPECT_FALSE(takes(Change{.release_stop = Cycle{900}}));
  EXPECT_FALSE(takes(Change{.run = false, .release_stop = Cycle{900}}));
  EXPECT_TRUE(takes(Change{.power_limit_w = 5}));

  ASSERT_TRUE(takes(unlock(ann)));
  EXPECT_FALSE(takes(start));
  const Request sent_while_locked = request(start);
  ASSERT_TRUE(takes(unlock(bob)));
  EXPECT_FALSE(takes(sent_while_locked));
  EXPECT_FALSE(state.in_force.setpoints.run) << "an unlock starts nothing";
  EXPECT_TRUE(takes(start));
}

TEST_F(Interlock, IsNotRemovedByAnUnlockThatWasSentBeforeIt) {
  ASSERT_TRUE(takes(lock(ann)));
  const Request delayed = request(unlock(ann));
  ASSERT_TRUE(takes(unlock(ann)) && takes(lock(ann)));
  EXPECT_FALSE(takes(delayed));
}

TEST_F(Interlock, RefusesALockThatItHasNoRoomForButNotOneThatItHolds) {
  for (std::uint32_t holder = 1; holder <= limits::locks; ++holder) {
    ASSERT_TRUE(takes(lock(LockId{holder})));
  }
  EXPECT_FALSE(takes(lock(LockId{99})));
  EXPECT_TRUE(takes(lock(ann)));
}

TEST_F(Interlock, MakesRoomForARetakenLockAtTheCostOfItsOldestOtherHolder) {
  for (std::uint32_t holder = 1; holder <= limits::locks; ++holder) {
    ASSERT_TRUE(takes(lock(LockId{holder})));
  }
  Change retaken = lock(LockId{99});
  retaken.lock.push_back(ann);
  retaken.displaces = true;
  ASSERT_TRUE(takes(retaken));
  EXPECT_TRUE(state.locks.holds(ann) && state.locks.holds(LockId{99}));
  EXPECT_FALSE(state.locks.holds(bob));
}

TEST_F(Interlock, TellsHoldersApartByAllTheirBitsButKnowsALockFromBeforeFormat12) {
  constexpr LockId finn{0x1'00000007};
  constexpr LockId luke{0x2'00000007};
  ASSERT_TRUE(takes(lock(finn)) && takes(lock(luke)) && takes(unlock(luke)));
  EXPECT_TRUE(state.locks.holds(finn));
  ASSERT_TRUE(takes(unlock(finn)) && takes(lock(short_id_of(finn))) && takes(unlock(finn)));
  EXPECT_FALSE(state.locks.is_locked());
}

TEST_F(Interlock, TakesNeitherAStartNorAnUnlockWhileItsUnitIsHeld) {
  state.seal.is_held = true;
  EXPECT_FALSE(takes(start));
  ASSERT_TRUE(takes(lock(ann)));
  EXPECT_FALSE(takes(unlock(ann)));
}

TEST_F(Interlock, TakesARetakenLockOnlyWhileItsUnitIsHeld) {
  Change retaken = lock(ann);
  retaken.only_in_hold = state.seal.hold_number();
  EXPECT_FALSE(takes(retaken));
  state.seal.is_held = true;
  EXPECT_TRUE(takes(retaken));
  begin_hold(state.seal);
  EXPECT_FALSE(takes(retaken)) << "its holder may have unlocked between the two holds";
}

TEST_F(Interlock, RaisesNoLimitWithARetakenLock) {
  state.seal.is_held = true;
  Change retaken = lock(ann);
  retaken.power_limit_w = 200'000;
  retaken.speed_limit_urad_s = 900'000;
  retaken.only_in_hold = state.seal.hold_number();
  ASSERT_TRUE(takes({.power_limit_w = 100'000}));
  ASSERT_TRUE(takes(retaken));
  EXPECT_EQ(state.in_force.setpoints.power_limit_w, 100'000);
  EXPECT_EQ(state.in_force.setpoints.speed_limit_urad_s, 900'000);
}

TEST_F(Interlock, RetakesNoParameterThatWasSetInTheHold) {
  state.seal.is_held = true;
  ASSERT_TRUE(takes({.tuning = {0, 9}}));
  EXPECT_FALSE(takes({.tuning = {7, 8}, .only_in_hold = state.seal.hold_number()}));
  EXPECT_TRUE(takes({.tuning = {7}, .only_in_hold = state.seal.hold_number()}));
  EXPECT_EQ(state.in_force.setpoints.tuning, (Tuning{7, 9}));
}

TEST_F(Interlock, TakesNoLockThatDoesNotStop) {
  Change running = lock(ann);
  running.run.reset();
  EXPECT_FALSE(takes(running));
}

TEST_F(Interlock, IsRestoredFromTheTurbineOnlyIfTheTurbinesSetIsTheNewer) {
  const SetpointState old_disk = state;
  ASSERT_TRUE(takes(lock(ann)));
  const LockSet at_turbine = state.locks;
  ASSERT_TRUE(takes(unlock(ann)));
  EXPECT_FALSE(relock_request(state, at_turbine, cycle + 1));

  state = old_disk;
  ASSERT_TRUE(takes(relock_request(state, at_turbine, cycle + 1).value()));
  EXPECT_TRUE(state.locks.holds(ann));
  EXPECT_FALSE(relock_request(state, at_turbine, cycle + 1));
}

TEST(ALockedUnit, TakesItsLockBackAfterAForcedColdStartFromEmptyDisks) {
  using namespace fuzz;
  Insider unit = Insider::running();
  unit.perform(lock(ann));
  unit.run(100ms);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    unit.perform(Restart{.index = index, .keeps_disk = false});
  }
  unit.run(500ms);

  std::set<Cycle> commanded;
  unit.tell_replicas(ForceColdStart{});
  unit.run(200ms, [&](const Rig::Frame& /*frame*/, const Message& message) {
    if (const auto* sampled = std::get_if<SampleFrame>(&message)) {
      EXPECT_TRUE(sampled->sample.feedback.locks.holds(ann));
    }
    const auto* vote = std::get_if<Vote>(&message);
    if (vote == nullptr || !vote->ballot) return;
    commanded.insert(vote->cycle);
    EXPECT_TRUE(vote->ballot->command.locks.holds(ann));
    EXPECT_TRUE(vote->ballot->command.stop);
  });
  EXPECT_GT(commanded.size(), 10);
}

TEST_F(Interlock, MakesRoomForTheTurbinesLockAmongHoldersThatOldDisksBroughtBack) {
  for (std::uint32_t old = 10; old < 10 + limits::locks; ++old)
    ASSERT_TRUE(takes(lock(LockId{old})));
  cycle = cycle + 10;
  const LockSet at_turbine{cycle, lock(ann).lock};
  const std::optional<Request> relock = relock_request(state, at_turbine, cycle + 1);
  ASSERT_TRUE(relock && takes(*relock));
  for (std::uint32_t old = 10; old < 10 + limits::locks; ++old) takes(unlock(LockId{old}));
  EXPECT_TRUE(state.locks.holds(ann));
  EXPECT_FALSE(takes(start));
}

}  // namespace
}  // namespace tidal
