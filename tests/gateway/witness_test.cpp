// The witnesses' rule, against a unit that is only a state and its seal.
#include "gateway/link/witness.hpp"

#include <gtest/gtest.h>

#include "core/unit/ancestry.hpp"
#include "core/unit/interlock.hpp"
#include "core/unit/seal.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal::gateway {
namespace {

constexpr LockId olga{1};
constexpr LockId otto{2};
constexpr GatewaySet gateway_1{0b10};

Change lock(LockId holder) {
  Change change{.run = false};
  change.lock.push_back(holder);
  return change;
}

class AWitness : public testing::Test {
 protected:
  AWitness() {
    for (GatewayIndex index = 0; index < 2; ++index) empty_disk_of(index);
    cold_start_from({});
    first_disks = unit.setpoint_state;
  }

  void empty_disk_of(GatewayIndex index) {
    witnesses.at(index) = {index, 2};
    witnesses.at(index).load({});
    witnesses.at(index).set_utc(UtcTime{1000h}, LocalTime{});
  }

  Report report() {
    return {.sample = {.cycle = unit.cycle, .feedback = {.latch = latch, .run = run}},
            .decided = unit.cycle,
            .newest = state().newest_setpoints(),
            .saved_stop = {state().last_stop},
            .restarts = state().restarts,
            .seal = state().seal,
            .is_seal_saved = true};
  }

  // Each gateway that is up hears the unit, and the unit its testimony, until all is said.
  void talk() {
    for (int round = 0; round < 4; ++round) {
      for (GatewayIndex index = 0; index < 2; ++index) {
        now += 100ms;
        unit.cycle = unit.cycle + 10;
        if (std::exchange(state().turbine_run.id, RunId{}) == refuted_run) {
          latch = {unit.cycle, StopCause::unproven};
        }
        if (away.contains(index)) continue;
        Witness& witness = witnesses.at(index);
        witness.on_decided(0, state().sealed());
        witness.on_sample(0, report(), /*is_deciding=*/true);
        for (ReplicaIndex disk = 0; disk < 2; ++disk) witness.on_saved({0, disk}, state().sealed());
        if (const auto testimony = witness.testimony(0, now)) apply_testimony(state(), *testimony);
      }
    }
  }

  void order(const Change& change) {
    drop_old_receipts(state(), unit.cycle);
    const Revision before = state().version.revision;
    assign_revision(state(),
                    {.id = RequestId{++ids},
                     .expiry = unit.cycle,
                     .change = change,
                     .known_stop = state().last_stop,
                     .clock = witnesses[0].clock(now)},
                    unit.cycle);
    ASSERT_NE(state().version.revision, before);
    talk();
  }

  void cold_start_from(SetpointState disks) {
    const HistoryPoint parent = disks.sealed().point();
    disks.generation_id = static_cast<GenerationId>(++ids);
    run = static_cast<RunId>(ids);
    add_ancestor(disks, parent);
    disks.version.generation = unit.cycle;
    disks.configuration.format = newest_format;
    state() = disks;
    begin_hold(state().seal);
    talk();
  }

  void confirm_at(GatewayIndex index, GatewaySet left_out = {}, Keep keep = Keep::surely_later) {
    if (const auto change = witnesses.at(index).retaking(0)) order(*change);
    EXPECT_EQ(witnesses.at(index).confirm(0, state().generation_id, left_out, now + 2s, keep),
              unit.is_held());
    talk();
  }

  bool differs_at(GatewayIndex index) {
    const Witness& witness = witnesses.at(index);
    return witness.lost_law(0, Keep::witnessed) || witness.lost_parameters(0, Keep::witnessed);
  }

  // The witnessed parameters that a confirmation neither retakes nor gives up by itself.
  Tuning in_question_at(GatewayIndex index) {
    Witness& witness = witnesses.at(index);
    if (const auto change = witness.retaking(0)) order(*change);
    EXPECT_FALSE(witness.lost_parameters(0));
    EXPECT_FALSE(witness.confirm(0, state().generation_id, {}, now + 2s));
    EXPECT_TRUE(unit.is_held());
    return witness.lost_parameters(0, Keep::witnessed).value_or(Change{}).tuning;
  }

  SetpointState& state() { return unit.setpoint_state; }

  GroundState unit{.cycle = Cycle{1000}};
  SetpointState first_disks;
  std::array<Witness, 2> witnesses{Witness{0, 2}, Witness{1, 2}};
  Latch latch;
  RunId run{};
  GatewaySet away;
  LocalTime now;
  std::uint64_t ids = 0;
};

TEST_F(AWitness, VouchesForNothingUntilItHasReadItsDisk) {
  witnesses[1] = {1, 2};
  cold_start_from(state());
  EXPECT_TRUE(unit.is_held());
  witnesses[1].load({});
  talk();
  EXPECT_FALSE(unit.is_held());
}

TEST_F(AWitness, ObjectsToOldDisksHoweverManyOrdersTheyThenTake) {
  order({.power_limit_w = 100'000});
  cold_start_from(first_disks);
  for (int count = 0; count < 5; ++count) order({.power_limit_w = 200'000 - count});
  ASSERT_TRUE(unit.is_held());
  confirm_at(0);
  EXPECT_FALSE(unit.is_held());
  EXPECT_EQ(state().in_force.setpoints.power_limit_w, 100'000);
}

// The witness compares no parameters, and orders raise the top, so only the mark shows the loss.
TEST_F(AWitness, ObjectsToOldDisksThatLackOnlyParametersHoweverManyOrdersTheyThenTake) {
  order({.tuning = {7}, .tuned_for = LawFamily{1}});
  cold_start_from(first_disks);
  for (int count = 0; count < 5; ++count) order({.power_limit_w = 200'000 - count});
  EXPECT_TRUE(witnesses[0].objects(0));
  EXPECT_TRUE(unit.is_held());
}

TEST_F(AWitness, ObjectsToTheLossOfAnOrderThatWasTakenDuringAHold) {
  for (const Change& change : {lock(olga), Change{.run = false}, Change{.power_limit_w = 9}}) {
    for (GatewayIndex index = 0; index < 2; ++index) empty_disk_of(index);
    away = gateway_1;
    cold_start_from(first_disks);
    order(change);
    away = {};
    cold_start_from(first_disks);
    EXPECT_TRUE(witnesses[0].objects(0));
    EXPECT_TRUE(witnesses[0].retaking(0));
  }
}

// The witness compares no parameters, so only the top shows that these are lost.
TEST_F(AWitness, ObjectsToTheLossOfParametersThatWereSetDuringAHold) {
  away = gateway_1;
  cold_start_from(first_disks);
  order({.tuning = {7}, .tuned_for = LawFamily{1}});
  away = {};
  cold_start_from(first_disks);
  EXPECT_TRUE(witnesses[0].objects(0));
  EXPECT_TRUE(unit.is_held());
}

TEST_F(AWitness, ObjectsThoughALaterOrderInTheHoldHasRaisedTheTop) {
  away = gateway_1;
  cold_start_from(first_disks);
  order({.run = false});
  away = GatewaySet::first(2);
  cold_start_from(first_disks);
  order({.power_limit_w = 9});
  away = {};
  talk();
  EXPECT_TRUE(witnesses[0].objects(0));
}

TEST_F(AWitness, ObjectsToNoOrderThatAHeldUnitStillHas) {
  order({.power_limit_w = 9});
  away = gateway_1;
  cold_start_from(state());
  order(lock(olga));
  order({.power_limit_w = 200'000, .run = false});  // only with a stop is a higher limit taken
  away = {};
  cold_start_from(state());
  EXPECT_FALSE(unit.is_held());
}

// TOOLS-7. An added turbine begins stopped, and its first order starts it unless it was told to
// stop.
TEST_F(AWitness, RetakesAStopThatTheEmptyDisksOfAnAddedTurbineHaveByDefault) {
  order({.run = false});
  SetpointState empty_disks;
  empty_disks.in_force.setpoints.run = false;
  cold_start_from(empty_disks);
  confirm_at(0);
  ASSERT_FALSE(unit.is_held());
  EXPECT_TRUE(conflict_of(state(), {.change = {.run = true}, .seen = Revision{}}));
}

TEST_F(AWitness, ObjectsToAnotherHistoryThatHasItsStopOnlyByDefault) {
  order({.run = false});
  SetpointState other{.seal = {.top = state().seal.top + 100}};
  other.configuration = state().configuration;
  other.in_force.setpoints.run = false;
  cold_start_from(other);
  EXPECT_TRUE(unit.is_held());
}

TEST_F(AWitness, TakesOnlyWhatTwoDisksHave) {
  const SetpointState before = state();
  away = GatewaySet::first(2);
  order(lock(olga));
  witnesses[0].on_saved({0, 0}, state().sealed());
  away = {};
  cold_start_from(before);
  EXPECT_FALSE(unit.is_held());
}

TEST_F(AWitness, TakesTheEarlierOfTwoDisksThatNeverMatch) {
  away = GatewaySet::first(2);
  order(lock(olga));
  witnesses[0].on_saved({0, 0}, state().sealed());
  order(lock(otto));
  witnesses[0].on_saved({0, 2}, state().sealed());
  EXPECT_EQ(witnesses[0].entry(0).locks(), lock(olga).lock);
}

TEST_F(AWitness, ThatWasLeftOutStopsTheTurbineAgainAtOnce) {
  order(lock(olga));
  empty_disk_of(0);
  away = gateway_1;
  cold_start_from(first_disks);
  confirm_at(0, gateway_1);
  order({.power_limit_w = 9});
  ASSERT_FALSE(unit.is_held());

  witnesses[1].on_decided(0, state().sealed());
  apply_testimony(state(), witnesses[1].testimony(0, now).value());
  EXPECT_TRUE(unit.is_held());
}

// It hears the unit's disks before it testifies, and they are ahead of the mark that it is owed.
TEST_F(AWitness, ThatWasLeftOutStopsNoTurbineWhoseDisksLostNothing) {
  away = gateway_1;
  cold_start_from(state());
  confirm_at(0, gateway_1);
  order({.power_limit_w = 9});
  ASSERT_TRUE(state().seal.owes(1));
  away = {};
  talk();
  EXPECT_FALSE(unit.is_held());
  EXPECT_FALSE(state().seal.owes(1));
}

TEST_F(AWitness, ThatWasLeftOutObjectsToTheLossOfALockFromAHold) {
  away = GatewaySet::first(1);
  cold_start_from(first_disks);
  order(lock(olga));
  away = gateway_1;
  cold_start_from(first_disks);
  order({.power_limit_w = 9});
  confirm_at(0, gateway_1);
  ASSERT_FALSE(unit.is_held());
  away = {};
  talk();
  ASSERT_TRUE(unit.is_held());
  confirm_at(1);
  EXPECT_TRUE(!unit.is_held() && state().locks.holds(olga));
}

TEST_F(AWitness, ThatWasLeftOutObjectsToTheLossOfALockThatItSawWhileItObjected) {
  order({.power_limit_w = 9});
  away = GatewaySet::first(1);
  cold_start_from(first_disks);
  order(lock(olga));
  away = gateway_1;
  cold_start_from(first_disks);
  confirm_at(0, gateway_1);
  away = {};
  talk();
  confirm_at(1);
  EXPECT_TRUE(!unit.is_held() && state().locks.holds(olga));
}

TEST_F(AWitness, ThatWasLeftOutStopsNoTurbineForALockFromAHoldThatWasRemoved) {
  away = GatewaySet::first(1);
  cold_start_from(state());
  order(lock(olga));
  away = gateway_1;
  cold_start_from(state());
  confirm_at(0, gateway_1);
  order({.unlock = olga});
  away = {};
  talk();
  EXPECT_FALSE(unit.is_held() || state().seal.owes_any());
}

TEST_F(AWitness, ObjectsToTheRightDisksIfOrdersWereGivenToTheWrongOnes) {
  for (const Change& change :
       {Change{.power_limit_w = 9}, Change{.tuning = {7}}, Change{.run = false}}) {
    cold_start_from(state());
    const SetpointState right_disks = state();
    cold_start_from(first_disks);
    order(change);
    cold_start_from(right_disks);
    EXPECT_TRUE(witnesses[0].objects(0));
    if (const auto lost = witnesses[0].lost_parameters(0)) order(*lost);
    confirm_at(0);
    ASSERT_FALSE(unit.is_held());
  }
}

TEST_F(AWitness, ObjectsToTheRightDisksOfAStoppedTurbineIfTheWrongOnesWereRetuned) {
  order({.run = false});
  const SetpointState right_disks = state();
  cold_start_from(first_disks);
  order({.tuning = {7}});
  cold_start_from(right_disks);
  EXPECT_TRUE(unit.is_held());
  EXPECT_TRUE(witnesses[0].lost_parameters(0));
}

TEST_F(AWitness, ObjectsToTheRightDisksIfTheTurbineTrippedOnTheWrongOnes) {
  order({.power_limit_w = 9});
  for (const StopCause cause : {StopCause::unproven, StopCause::overspeed}) {
    const SetpointState right_disks = state();
    cold_start_from(first_disks);
    latch = {unit.cycle, cause};
    talk();
    latch = {};
    cold_start_from(right_disks);
    EXPECT_EQ(unit.is_held(), cause == StopCause::overspeed);
  }
  confirm_at(0);
  EXPECT_FALSE(unit.is_held() || state().in_force.setpoints.run);
}

TEST_F(AWitness, ThatKeepsAUnitHeldForItsExportShareWitnessesItsLocks) {
  away = GatewaySet::first(1);
  cold_start_from(state());
  witnesses[0].on_decided(0, state().sealed());
  apply_testimony(state(), witnesses[0].testimony(0, now, /*may_release=*/false).value());
  ASSERT_TRUE(unit.is_held());
  order(lock(olga));
  for (ReplicaIndex disk = 0; disk < 2; ++disk) witnesses[0].on_saved({0, disk}, state().sealed());
  EXPECT_EQ(witnesses[0].entry(0).locks(), lock(olga).lock);
}

TEST_F(AWitness, PassesOnWhatItsUnitOwedToAnotherGateway) {
  order(lock(olga));
  empty_disk_of(0);
  away = gateway_1;
  cold_start_from(first_disks);
  confirm_at(0, gateway_1);
  cold_start_from(first_disks);
  confirm_at(0);
  away = {};
  talk();
  EXPECT_TRUE(witnesses[1].objects(0));
}

TEST_F(AWitness, RaisesTheMarkThatAnotherGatewayIsOwedToTheOneThatItWitnessed) {
  order({.power_limit_w = 9});
  const Mark witnessed = state().seal.top;
  away = gateway_1;
  cold_start_from(first_disks);
  ASSERT_LT(state().seal.mark_for(1), witnessed);
  confirm_at(0);
  EXPECT_EQ(state().seal.mark_for(1), witnessed);
}

// The values are the same on both branches, so only the mark tells them apart.
TEST_F(AWitness, ThatWasLeftOutObjectsToALowerMarkThoughTheUnitHasRunOn) {
  away = GatewaySet::first(1);
  order({.run = false});
  order({.run = true});
  away = gateway_1;
  cold_start_from(first_disks);
  confirm_at(0, gateway_1);
  for (int count = 0; count < 5; ++count) order({.run = true});
  ASSERT_FALSE(unit.is_held());
  away = {};
  talk();
  EXPECT_TRUE(unit.is_held());
}

TEST_F(AWitness, RetakesNoLawUnaskedOnceAConfirmationHasSpokenForAGateway) {
  state().configuration = {.since = unit.cycle, .law = Hash{7}, .format = newest_format};
  count_change(state().seal);
  talk();
  cold_start_from(first_disks);
  ASSERT_EQ(witnesses[0].lost_law(0), Hash{7});
  state().seal.spoken_for.insert(1);
  talk();
  EXPECT_FALSE(witnesses[0].lost_law(0));
}

TEST_F(AWitness, IsNotHeededWithATestimonyFromBeforeAConfirmation) {
  away = gateway_1;
  cold_start_from(state());
  witnesses[1].on_decided(0, state().sealed());
  const Testimony late = witnesses[1].testimony(0, now).value();
  confirm_at(0);
  apply_testimony(state(), late);
  EXPECT_TRUE(unit.is_held());
}

TEST_F(AWitness, RetakesItsLocksInPlaceOfOldHoldersButOfNoNewOne) {
  for (std::uint64_t holder = 11; holder <= 15; ++holder) order(lock(LockId{holder}));
  const SetpointState crowded = state();
  for (std::uint64_t holder = 11; holder <= 15; ++holder) order({.unlock = LockId{holder}});
  order(lock(olga));
  cold_start_from(crowded);
  order(lock(otto));
  confirm_at(0);
  EXPECT_FALSE(unit.is_held());
  EXPECT_TRUE(state().locks.holds(olga) && state().locks.holds(otto));
}

// Otto locks the held unit, so his lock is its oldest. The witness has six others.
TEST_F(AWitness, KeepsATurbineLockedForAHolderWhoFindsNoRoom) {
  for (std::uint64_t holder = 11; holder <= 16; ++holder) order(lock(LockId{holder}));
  cold_start_from(first_disks);
  order(lock(otto));
  confirm_at(0);
  ASSERT_FALSE(unit.is_held());
  for (std::uint64_t holder = 11; holder <= 16; ++holder) order({.unlock = LockId{holder}});
  EXPECT_TRUE(state().locks.is_locked());
  for (const LockId holder : {otto, displaced_holders}) order({.unlock = holder});
  EXPECT_FALSE(state().locks.is_locked());
}

// A unit that owes a gateway is given no higher share of the export limit.
TEST_F(AWitness, ThatWasLeftOutIsOwedNothingOnceItHasBeenRemovedFromTheSite) {
  away = gateway_1;
  cold_start_from(state());
  confirm_at(0, gateway_1);
  ASSERT_TRUE(state().seal.owes_any());
  witnesses[0] = {0, 1};
  witnesses[0].load({});
  cold_start_from(state());
  EXPECT_FALSE(unit.is_held() || state().seal.owes_any());
}

constexpr Latch tripped{Cycle{7}, StopCause::overspeed};

TEST_F(AWitness, HasATurbineSwitchedOffWhoseLatchedStopWentBackWithItsUnitsDisks) {
  latch = tripped;
  cold_start_from(state());
  latch = {};
  cold_start_from(first_disks);
  EXPECT_EQ(witnesses[0].entry(0).latched, StopCause::overspeed);
  confirm_at(0);
  EXPECT_FALSE(unit.is_held() || state().in_force.setpoints.run);
}

TEST_F(AWitness, ObjectsToALostLatchThoughAGatewayThatNeverSawItIsConfirmed) {
  order({.power_limit_w = 9});
  away = GatewaySet::first(1);
  latch = tripped;
  talk();
  away = {};
  latch = {};
  cold_start_from(first_disks);
  confirm_at(0);
  ASSERT_TRUE(unit.is_held());
  confirm_at(1);
  EXPECT_FALSE(unit.is_held() || state().in_force.setpoints.run);
}

// An ancestry that was stored before format 13 does not mark what a confirmation has joined. Only
// the seal then shows that the latch's history is not the unit's own.
TEST_F(AWitness, ObjectsToALostLatchThoughItFirstHearsTheUnitAfterTheConfirmation) {
  for (const auto& [is_join_marked, left_out] : {std::pair{false, GatewaySet{}},
                                                 {false, gateway_1},
                                                 {true, GatewaySet{}},
                                                 {true, gateway_1}}) {
    latch = {};
    order({.run = true});
    away = GatewaySet::first(1);
    latch = tripped;
    talk();
    away = gateway_1;
    latch = {};
    cold_start_from(first_disks);
    confirm_at(0, left_out);
    if (!is_join_marked) state().ancestry.joined = {};
    away = {};
    talk();
    ASSERT_TRUE(unit.is_held());
    confirm_at(1);
    EXPECT_FALSE(unit.is_held() || state().in_force.setpoints.run);
  }
}

// It has missed all that two disks held since the copy, and hears only a unit's last replica.
TEST_F(AWitness, ObjectsToALostLatchThoughItsEntryIsAsOldAsTheDisks) {
  away = GatewaySet::first(2);
  count_change(state().seal);
  latch = {unit.cycle, StopCause::no_majority};
  witnesses[1].on_sample(0, report(), /*is_deciding=*/false);
  latch = {};
  away = {};
  cold_start_from(first_disks);
  ASSERT_TRUE(unit.is_held());
  confirm_at(1);
  EXPECT_FALSE(unit.is_held() || state().in_force.setpoints.run);
}

TEST_F(AWitness, OverwritesNoParameterThatWasSetWhileItWasAway) {
  order({.tuning = {7, 8}, .tuned_for = LawFamily{1}});
  away = GatewaySet::first(2);
  cold_start_from(first_disks);
  order({.tuning = {0, 9}, .tuned_for = LawFamily{1}});
  cold_start_from(state());
  witnesses[0].on_decided(0, state().sealed());
  order(witnesses[0].lost_parameters(0).value());
  EXPECT_EQ(state().in_force.setpoints.tuning, (Tuning{7, 9}));
  witnesses[0].on_decided(0, state().sealed());
  EXPECT_EQ(in_question_at(0), (Tuning{0, 8}));
}

TEST_F(AWitness, TrustsNoParameterOnDisksThatWereCopiedDuringAHold) {
  away = gateway_1;
  cold_start_from(state());
  order({.tuning = {7}, .tuned_for = LawFamily{1}});
  const SetpointState copy = state();
  away = {};
  talk();
  order({.tuning = {8}, .tuned_for = LawFamily{1}});
  cold_start_from(copy);
  EXPECT_TRUE(differs_at(0));
}

TEST_F(AWitness, RetakesLostParametersButNoneThatWasSetAgainDuringTheHold) {
  order({.tuning = {7, 8}, .tuned_for = LawFamily{1}});
  cold_start_from(first_disks);
  order({.tuning = {0, 9}, .tuned_for = LawFamily{1}});
  order(witnesses[0].lost_parameters(0).value());
  EXPECT_EQ(state().in_force.setpoints.tuning, (Tuning{7, 9}));
  EXPECT_FALSE(witnesses[0].lost_parameters(0));
}

TEST_F(AWitness, HasNoTurbineSwitchedOffThatIsStillLatchedOrWasRestarted) {
  for (const Latch& later : {tripped, Latch{}}) {
    latch = tripped;
    cold_start_from(state());
    latch = later;
    talk();
    cold_start_from(first_disks);
    ASSERT_TRUE(unit.is_held());
    confirm_at(0);
    EXPECT_TRUE(!unit.is_held() && state().in_force.setpoints.run);
  }
}

// Gateway 0 has missed a history that counted on with no order, and so with no clock. The unit then
// goes back to its first disks, and is held for gateway 1.
class AWitnessOfAHold : public AWitness {
 protected:
  AWitnessOfAHold() {
    for (int count = 0; count < 9; ++count) count_change(other_history.seal);
    away = gateway_1;
  }

  void put_back_the_other_history() {
    latch = {};
    away = {};
    cold_start_from(other_history);
  }

  SetpointState other_history = state();
};

TEST_F(AWitnessOfAHold, ObjectsToAnotherHistoryThatLacksItsLatch) {
  cold_start_from(first_disks);
  latch = tripped;
  talk();
  put_back_the_other_history();
  EXPECT_TRUE(unit.is_held());
}

TEST_F(AWitnessOfAHold, ObjectsToAnotherHistoryThatLacksALatchWhichItSawWhileItObjected) {
  order({.power_limit_w = 9});
  other_history.in_force = state().in_force;
  cold_start_from(first_disks);
  latch = tripped;
  talk();
  const std::uint64_t changes = witnesses[0].changes();
  talk();
  EXPECT_EQ(witnesses[0].changes(), changes) << "it saves the latch only once";
  put_back_the_other_history();
  EXPECT_TRUE(unit.is_held());
}

TEST_F(AWitnessOfAHold, ObjectsToAnotherHistoryThatLacksItsLaw) {
  cold_start_from(first_disks);
  state().configuration.law = Hash{7};
  state().configuration.since = unit.cycle;
  count_change(state().seal);
  talk();
  put_back_the_other_history();
  EXPECT_EQ(witnesses[0].lost_law(0, Keep::witnessed), Hash{7});
  EXPECT_FALSE(witnesses[0].lost_law(0)) << "the gateway that vouched may know of a later order";
  EXPECT_FALSE(witnesses[0].confirm(0, state().generation_id, {}, now + 2s));
  EXPECT_TRUE(unit.is_held());
}

TEST_F(AWitnessOfAHold, ObjectsToAnotherHistoryIfTheUnitWasReconfiguredInTheHold) {
  cold_start_from(first_disks);
  state().configuration.since = unit.cycle;
  count_change(state().seal);
  talk();
  put_back_the_other_history();
  EXPECT_TRUE(unit.is_held());
}

TEST_F(AWitnessOfAHold, VouchesForAnotherHistoryIfNothingHappenedInTheHold) {
  cold_start_from(first_disks);
  put_back_the_other_history();
  EXPECT_FALSE(unit.is_held());
}

TEST_F(AWitnessOfAHold, HoldsNoTurbineThatWasRestartedWhileItWasLeftOutThoughItsClockIsAhead) {
  witnesses[0].set_utc(UtcTime{9000h}, now);
  latch = tripped;
  cold_start_from(state());
  away = GatewaySet::first(1);
  cold_start_from(state());
  confirm_at(1, away);
  latch = {};
  away = {};
  talk();
  EXPECT_FALSE(unit.is_held() || state().seal.owes_any());
}

TEST_F(AWitness, ObjectsToALostLatchThoughTheTurbineIsSwitchedOff) {
  order({.run = false});
  const SetpointState right_disks = state();
  cold_start_from(first_disks);
  latch = tripped;
  talk();
  latch = {};
  cold_start_from(right_disks);
  EXPECT_TRUE(unit.is_held());
}

TEST_F(AWitness, ObjectsToAStoppedTurbinesLostParameterThoughAGatewayThatMissedItIsConfirmed) {
  order({.run = false});
  away = GatewaySet::first(1);
  cold_start_from(first_disks);
  order({.tuning = {7}});
  away = {};
  cold_start_from(first_disks);
  confirm_at(0);
  ASSERT_TRUE(unit.is_held());
  order(witnesses[1].lost_parameters(0).value());
  confirm_at(1);
  EXPECT_FALSE(unit.is_held());
  EXPECT_EQ(state().in_force.setpoints.tuning, Tuning{7});
}

// The copy has a parameter that is newer than the entry's seal, but older than the entry's own.
TEST_F(AWitness, KeepsTheLaterOfTwoParametersFromTheWrongDisks) {
  order({.power_limit_w = 9});
  cold_start_from(first_disks);
  order({.tuning = {7}});
  const SetpointState copy = state();
  order({.tuning = {8}});
  cold_start_from(copy);
  order({.run = false});
  EXPECT_EQ(in_question_at(0), Tuning{8});
  order(witnesses[0].lost_parameters(0, Keep::witnessed).value());
  EXPECT_EQ(state().seal.retuned, 0) << "a retaken parameter passes for a person's";
}

TEST_F(AWitness, AsksAboutAParameterFromAfterDisksThatWereCopiedDuringAHold) {
  away = gateway_1;
  cold_start_from(state());
  order({.run = false, .tuning = {7}});
  const SetpointState copy = state();
  away = {};
  talk();
  order({.tuning = {8}});
  cold_start_from(copy);
  EXPECT_EQ(in_question_at(0), Tuning{8});
}

TEST_F(AWitness, ObjectsToTheLossOfALockThatAGatewayWithASlowClockGaveToTheWrongDisks) {
  for (const bool knows_the_right_disks : {true, false}) {
    cold_start_from(state());
    const SetpointState right_disks = state();
    if (!knows_the_right_disks) empty_disk_of(0);
    witnesses[0].set_utc(UtcTime{1h}, now);
    cold_start_from(first_disks);
    order(lock(knows_the_right_disks ? olga : otto));
    cold_start_from(right_disks);
    ASSERT_TRUE(unit.is_held() && witnesses[1].objects(0));
    confirm_at(1);
  }
}

TEST_F(AWitness, ThatHasObjectedAndDiedStillObjectsUntilItIsLeftOut) {
  order(lock(olga));
  empty_disk_of(0);
  cold_start_from(first_disks);
  away = gateway_1;
  confirm_at(0);
  cold_start_from(state());
  EXPECT_EQ(state().seal.objected, gateway_1);
  confirm_at(0, gateway_1);
  EXPECT_TRUE(state().seal.objected.empty() && !unit.is_held());
}

TEST_F(AWitness, ThatVouchedForTheWrongDisksGivesTheRightOnesNoOlderParameter) {
  for (const bool loses_power_again : {false, true}) {
    for (GatewayIndex index = 0; index < 2; ++index) empty_disk_of(index);
    cold_start_from(first_disks);
    order({.tuning = {7}});
    const SetpointState wrong_disks = state();
    away = GatewaySet::first(1);
    order({.tuning = {8}});
    const SetpointState right_disks = state();
    away = {};
    cold_start_from(wrong_disks);
    order({.tuning = {0, 9}});
    if (loses_power_again) cold_start_from(state());
    cold_start_from(right_disks);
    EXPECT_EQ(witnesses[0].lost_parameters(0).value().tuning, (Tuning{0, 9}));
    EXPECT_TRUE(differs_at(0));
  }
}

// One gateway has seen the parameter 8, which is the later, and the other only 7.
class WitnessesOfTwoParameters : public AWitness {
 protected:
  void confirm_at_both() {
    int questions = 0;
    for (GatewayIndex index = 0; index < 2; ++index) {
      away = {};
      talk();
      if (index == 0) away = gateway_1;
      const Witness& witness = witnesses.at(index);
      if (const auto change = witness.retaking(0)) order(*change);
      if (const auto change = witness.lost_parameters(0)) order(*change);
      // Only an engineer who is asked knows which is the later.
      const Tuning asked = differs_at(index) ? in_question_at(index) : Tuning{};
      questions += asked == Tuning{} ? 0 : 1;
      if (asked == Tuning{8}) order(witness.lost_parameters(0, Keep::witnessed).value());
      confirm_at(index, {}, asked == Tuning{7} ? Keep::present : Keep::surely_later);
    }
    EXPECT_FALSE(unit.is_held());
    EXPECT_EQ(questions, 1) << "only the gateway with the other value cannot tell which is later";
  }
};

TEST_F(WitnessesOfTwoParameters, KeepTheLaterThatOneSawWhileItObjected) {
  order({.power_limit_w = 9});
  cold_start_from(first_disks);
  order({.tuning = {7}});
  away = gateway_1;
  order({.tuning = {8}});
  cold_start_from(first_disks);
  confirm_at_both();
  EXPECT_EQ(state().in_force.setpoints.tuning, Tuning{8});
}

TEST_F(WitnessesOfTwoParameters, RunNoTurbineOnTheOneThatASlowClockMakesTheLater) {
  away = GatewaySet::first(1);
  cold_start_from(state());
  order({.tuning = {7}});
  witnesses[0].set_utc(UtcTime{1h}, now);
  away = gateway_1;
  cold_start_from(first_disks);
  order({.tuning = {8}});
  cold_start_from(state());
  confirm_at_both();
  EXPECT_EQ(state().in_force.setpoints.tuning, Tuning{8});
}

TEST_F(WitnessesOfTwoParameters, RunNoTurbineOnOneThatAGatewayWithAFastClockHasRetaken) {
  away = GatewaySet::first(1);
  cold_start_from(state());
  order({.tuning = {7}});
  witnesses[0].set_utc(UtcTime{2000h}, now);
  away = gateway_1;
  talk();
  away = GatewaySet::first(1);
  cold_start_from(first_disks);
  const Witness fast = std::exchange(witnesses[0], witnesses[1]);  // which dates the order
  order({.tuning = {8}});
  witnesses[0] = fast;
  cold_start_from(state());
  confirm_at_both();
  EXPECT_EQ(state().in_force.setpoints.tuning, Tuning{8});
}

// LISTED-1. The copy has the earlier parameter, and the higher marks.
TEST_F(AWitness, AsksAboutAParameterThatASlowClockMakesTheEarlier) {
  away = GatewaySet::first(2);
  cold_start_from(state());
  order({.tuning = {7}});
  const SetpointState copy = state();
  away = {};
  for (GatewayIndex index = 0; index < 2; ++index) witnesses.at(index).set_utc(UtcTime{999h}, now);
  cold_start_from(first_disks);
  order({.tuning = {8}});
  cold_start_from(copy);
  for (GatewayIndex index = 0; index < 2; ++index) EXPECT_EQ(in_question_at(index), Tuning{8});
}

// WITNESS-8. The unit owes gateway 0 a mark from long before the entry.
TEST_F(AWitness, ThatTakesTheNumberOfARemovedGatewayHoldsNoTurbine) {
  away = GatewaySet::first(1);
  cold_start_from(state());
  confirm_at(1, away);
  order({.power_limit_w = 9});
  witnesses[0] = {0, 1};
  witnesses[0].load({witnesses[1].entry(0)});
  away = gateway_1;
  cold_start_from(state());
  EXPECT_FALSE(unit.is_held());
}

TEST_F(AWitness, KeepsATripsCauseUnderAnUnprovenStopUnlessARestartCameBetween) {
  for (const bool was_restarted : {false, true}) {
    latch = {unit.cycle, StopCause::overspeed};
    talk();
    away = GatewaySet::first(2);
    if (was_restarted) order({.release_stop = latch.since});
    latch = {unit.cycle, StopCause::unproven};
    away = {};
    cold_start_from(state());
    EXPECT_EQ(witnesses[0].latch(0).cause(), was_restarted ? latch.cause : StopCause::overspeed);
  }
}

TEST_F(AWitness, SwitchesNoTurbineOffToReplaceAParameterThatNoGatewayHasAccepted) {
  order({.tuning = {7}});
  const SetpointState copy = state();
  order({.tuning = {8}});
  cold_start_from(copy);
  EXPECT_TRUE(witnesses[0].lost_parameters(0));
  EXPECT_FALSE(witnesses[0].retaking(0));
}

TEST_F(AWitness, ThatLosesItsDiskWhileItObjectsKeepsALaterParameter) {
  away = GatewaySet::first(1);
  order({.power_limit_w = 9});
  cold_start_from(first_disks);
  order({.tuning = {7}});
  const SetpointState copy = state();
  empty_disk_of(1);
  order({.tuning = {8}});
  cold_start_from(copy);
  EXPECT_EQ(in_question_at(1), Tuning{8});
}

TEST_F(AWitness, RetakesNoLawOverOneThatWasSwitchedSinceTheColdStart) {
  state().configuration.law = Hash{7};
  state().configuration.since = unit.cycle;
  order({.power_limit_w = 9});
  cold_start_from(first_disks);
  ASSERT_TRUE(witnesses[0].lost_law(0));
  state().seal.has_switched_law = true;
  cold_start_from(state());
  EXPECT_FALSE(witnesses[0].lost_law(0));
  EXPECT_TRUE(differs_at(0));
}

// LATCH-3.
TEST_F(AWitness, AsksAboutALawThatAnotherGatewayMayHaveSeenWithdrawn) {
  first_disks.configuration.law = Hash{6};
  for (const Hash law : {Hash{7}, Hash{6}}) {
    state().configuration = {.since = unit.cycle, .law = law};
    count_change(state().seal);
    talk();
    away = gateway_1;
    cold_start_from(state());
    confirm_at(0, gateway_1);
  }
  away = {};
  cold_start_from(first_disks);
  confirm_at(0);
  EXPECT_FALSE(witnesses[1].lost_law(0));
  EXPECT_TRUE(differs_at(1) && unit.is_held());
  confirm_at(1, {}, Keep::present);
  EXPECT_FALSE(unit.is_held());
}

// The turbine has tripped and been restarted once, and has just tripped again, as yet unseen.
class AWitnessOfASecondTrip : public AWitness {
 protected:
  AWitnessOfASecondTrip() {
    latch = {unit.cycle, StopCause::no_majority};
    talk();
    first_entry = witness.entry(0);
    first_notes = {witness.copy_of(0).note};
    order({.release_stop = latch.since});
    latch = {};
    talk();
    between_trips = state();
    order({.power_limit_w = 9});
    latch = {unit.cycle, StopCause::overspeed};
  }

  void reboot_with(const WitnessNotes& notes) {
    const WitnessEntries entries{witness.entry(0)};
    witness = {0, 2};
    witness.load(entries, notes);
  }

  void hear_a_lagging_replica() {
    Report lagging = report();
    lagging.restarts = 0;
    witness.on_sample(0, lagging, /*is_deciding=*/false);
  }

  void restart_the_plant_with(const Latch& found) {
    latch = {};
    run = {};  // until it has checked its proof
    talk();
    latch = found;
    run = static_cast<RunId>(++ids);
    talk();
  }

  Witness& witness = witnesses[0];
  WitnessEntry first_entry;
  WitnessNotes first_notes;
  SetpointState between_trips;
};

// CUTS-2. Its only sight of the stop is through a replica that has just been left alone.
TEST_F(AWitnessOfASecondTrip, ThatItSawOnlyInAnOutageTakesItForLiftedInALaterRun) {
  reboot_with({});
  Report alone = report();
  alone.sample.feedback.accepted_cycle = alone.decided = alone.sample.cycle - 5;
  witness.on_sample(0, alone, /*is_deciding=*/false);
  reboot_with({witness.copy_of(0).note});
  restart_the_plant_with({});
  EXPECT_FALSE(witness.runs_without_its_latch(0));
}

TEST_F(AWitnessOfASecondTrip, FromBeforeAnyCommandTakesItForLiftedOnlyIfTheUnitNamesIt) {
  reboot_with({});
  hear_a_lagging_replica();
  Report later = report();
  later.sample.feedback = {.run = static_cast<RunId>(++ids)};
  witness.on_decided(0, state().sealed());
  for (const Cycle lifted : {latch.since - 1, latch.since}) {
    later.released = {stop_id_of(lifted)};
    witness.on_sample(0, later, /*is_deciding=*/true);
    EXPECT_EQ(witness.runs_without_its_latch(0), lifted != latch.since);
  }
}

TEST_F(AWitnessOfASecondTrip, TakesItForLiftedOnlyIfAnotherSawThatInTheUnitsOwnPast) {
  reboot_with({});
  hear_a_lagging_replica();
  Report later = report();
  later.sample.feedback = {.run = static_cast<RunId>(++ids)};
  witness.on_decided(0, state().sealed());
  const HistoryPoint own = state().sealed().point();
  for (const HistoryPoint by : {HistoryPoint{GenerationId{999'999}, own.top}, own}) {
    witness.add_end(0, {stop_id_of(latch.since), by});
    witness.on_sample(0, later, /*is_deciding=*/true);
    EXPECT_EQ(witness.runs_without_its_latch(0), by != own);
  }
}

// The open bug CUTS-2. The stop was lifted unseen, and so was a later one, which the unit now
// names. No gateway that saw it is in reach.
TEST_F(AWitnessOfASecondTrip, DISABLED_FromBeforeAnyCommandTakesItForLiftedAfterALaterOneToo) {
  reboot_with({});
  hear_a_lagging_replica();
  Report later = report();
  later.sample.feedback = {.run = static_cast<RunId>(++ids)};
  later.released = {stop_id_of(latch.since + 1'000)};
  witness.on_decided(0, state().sealed());
  witness.on_sample(0, later, /*is_deciding=*/true);
  EXPECT_FALSE(witness.runs_without_its_latch(0));
}

// LATCH-1.
TEST_F(AWitnessOfASecondTrip, KeepsTheCauseThatALaggingReplicaShowed) {
  reboot_with({});
  hear_a_lagging_replica();
  restart_the_plant_with({unit.cycle + 1, StopCause::unproven});
  EXPECT_EQ(witness.latch(0).cause(), StopCause::overspeed);
}

TEST_F(AWitnessOfASecondTrip, MissesTheLatchThatALaggingReplicaShowed) {
  reboot_with({});
  hear_a_lagging_replica();
  restart_the_plant_with({});
  EXPECT_TRUE(witness.runs_without_its_latch(0));
}

// LATCH-2.
TEST_F(AWitnessOfASecondTrip, KeepsItsCauseThoughTheNotesAreOfTheFirst) {
  talk();
  reboot_with(first_notes);
  restart_the_plant_with({unit.cycle, StopCause::unproven});
  EXPECT_EQ(witness.latch(0).cause(), StopCause::overspeed);
}

TEST_F(AWitnessOfASecondTrip, LatchesItAgainAfterOldDisksThoughTheNotesAreOfTheFirst) {
  away = gateway_1;
  talk();
  reboot_with(first_notes);
  latch = {};
  cold_start_from(between_trips);
  confirm_at(0, gateway_1);
  EXPECT_TRUE(latch.is_set());
}

// The earlier release may have changed nothing in the entry but its cause.
TEST_F(AWitnessOfASecondTrip, KeepsItsCauseThoughAllElseIsOfTheFirst) {
  first_entry.latched = latch.cause;
  witness = {0, 2};
  witness.load({first_entry}, first_notes);
  restart_the_plant_with({unit.cycle, StopCause::unproven});
  EXPECT_EQ(witness.latch(0).cause(), StopCause::overspeed);
}

// LATCH-6.
TEST_F(AWitnessOfASecondTrip, ObjectsToItsLossWhicheverReplicaReportedLast) {
  run = {};
  talk();
  latch = {};
  cold_start_from(state());
  ASSERT_TRUE(witness.objects(0));
  hear_a_lagging_replica();
  EXPECT_TRUE(witness.objects(0));
}

// TOOLS-1. A move dates the whole configuration anew.
TEST_F(AWitness, RetakesItsLawThoughAReplicaHasMovedDuringTheHold) {
  state().configuration = {.since = unit.cycle, .law = Hash{7}};
  order({.power_limit_w = 9});
  cold_start_from(first_disks);
  state().configuration.since = unit.cycle;
  count_change(state().seal);
  talk();
  EXPECT_EQ(witnesses[0].lost_law(0), Hash{7});
}

// A restart of the unproven, through a gateway that never saw the trip, would otherwise start it.
TEST_F(AWitness, HasATurbineSwitchedOffWhoseTripCameBackAsUnproven) {
  latch = tripped;
  cold_start_from(state());
  latch = {unit.cycle, StopCause::unproven};
  cold_start_from(first_disks);
  confirm_at(0);
  EXPECT_FALSE(unit.is_held() || state().in_force.setpoints.run);
}

TEST_F(AWitness, WithASlowClockThatKnowsOnlyTheWrongDisksObjectsToTheLossOfTheirLock) {
  const SetpointState right_disks = state();
  empty_disk_of(0);
  witnesses[0].set_utc(UtcTime{1h}, now);
  away = gateway_1;
  cold_start_from({});
  order(lock(olga));
  away = {};
  cold_start_from(right_disks);
  EXPECT_TRUE(unit.is_held());
}

TEST_F(AWitness, ObjectsToTheRightDisksIfTheWrongOnesGotALowerExportShare) {
  order({.power_limit_w = 9});
  const SetpointState right_disks = state();
  cold_start_from(first_disks);
  order({.export_share_w = 5, .export_order = ExportOrder{1}});
  cold_start_from(right_disks);
  EXPECT_TRUE(witnesses[0].objects(0));
  EXPECT_EQ(witnesses[0].entry(0).values.setpoints.export_share_w, 5);
}

TEST_F(AWitness, HasItsObjectionSaved) {
  order(lock(olga));
  away = GatewaySet::first(2);
  cold_start_from(first_disks);
  const DiskVersion before = DiskState{state()}.version();
  away = gateway_1;
  talk();
  EXPECT_GT(DiskState{state()}.version(), before);
}

TEST_F(AWitness, WithASlowClockThatKnowsOnlyTheWrongDisksObjectsToTheLossOfTheirStop) {
  const SetpointState right_disks = state();
  empty_disk_of(0);
  witnesses[0].set_utc(UtcTime{1h}, now);
  away = gateway_1;
  cold_start_from({});
  order({.run = false});
  away = {};
  cold_start_from(right_disks);
  EXPECT_TRUE(unit.is_held());
}

// Gateway 0's clock is behind, and it has never seen the right disks, whose marks are the higher.
class AWitnessWithASlowClock : public AWitness {
 protected:
  AWitnessWithASlowClock() {
    order({.power_limit_w = 9});
    last_seen = state();
    away = GatewaySet::first(1);
    order({.power_limit_w = 8});
    state().seal.top = state().seal.top + 1'000'000;
    right_disks = state();
    witnesses[0].set_utc(UtcTime{1h}, now);
    away = gateway_1;
  }

  bool objects_to_the_right_disks() {
    latch = {};
    cold_start_from(right_disks);
    return state().seal.objected.contains(0);
  }

  SetpointState last_seen;
  SetpointState right_disks;
};

TEST_F(AWitnessWithASlowClock, ObjectsToTheLossOfALimitAndRetakesIt) {
  cold_start_from(last_seen);
  order({.power_limit_w = 7});
  EXPECT_TRUE(objects_to_the_right_disks());
  away = {};
  confirm_at(0);
  EXPECT_FALSE(unit.is_held());
  EXPECT_EQ(state().in_force.setpoints.power_limit_w, 7);
}

TEST_F(AWitnessWithASlowClock, ObjectsToTheLossOfAStopFromAfterTheWrongDisksWereReleased) {
  cold_start_from(last_seen);
  confirm_at(0, gateway_1);
  order({.run = false});
  EXPECT_TRUE(objects_to_the_right_disks());
}

TEST_F(AWitnessWithASlowClock, ObjectsToTheLossOfAParameter) {
  cold_start_from(last_seen);
  order({.tuning = {7}});
  EXPECT_TRUE(objects_to_the_right_disks());
}

TEST_F(AWitnessWithASlowClock, ObjectsToTheLossOfALaw) {
  cold_start_from(last_seen);
  state().configuration = {.since = unit.cycle, .law = Hash{7}};
  count_change(state().seal);
  talk();
  EXPECT_TRUE(objects_to_the_right_disks());
}

TEST_F(AWitnessWithASlowClock, ObjectsToTheLossOfALatch) {
  cold_start_from(last_seen);
  latch = tripped;
  talk();
  EXPECT_TRUE(objects_to_the_right_disks());
}

TEST_F(AWitnessWithASlowClock, ObjectsToTheLossOfAStopThatItSawWhileItObjected) {
  cold_start_from(first_disks);
  order({.run = false});
  EXPECT_TRUE(objects_to_the_right_disks());
}

TEST_F(AWitnessWithASlowClock, ObjectsToTheLossOfALatchThatItSawWhileItObjected) {
  cold_start_from(first_disks);
  latch = tripped;
  talk();
  EXPECT_TRUE(objects_to_the_right_disks());
}

TEST_F(AWitnessWithASlowClock, VouchesForTheRightDisksIfTheyLackNothing) {
  cold_start_from(last_seen);
  EXPECT_FALSE(objects_to_the_right_disks());
}

// As in seed 7066612. The unit left the entry's generation before the limit, and has counted on.
TEST_F(AWitness, ThatGetsItsNewerDiskBackObjectsToABranchThatItHasVouchedFor) {
  order({.power_limit_w = 9});
  const WitnessEntry newer_disk = witnesses[0].entry(0);
  empty_disk_of(0);
  away = gateway_1;
  cold_start_from(first_disks);
  witnesses[0].load({newer_disk});
  cold_start_from(state());
  EXPECT_EQ(witnesses[0].retaking(0).value_or(Change{}).power_limit_w, 9);
}

TEST_F(AWitness, ThatWasAwayForManyColdStartsHoldsNoTurbineForALockThatWasRemoved) {
  order(lock(olga));
  away = gateway_1;
  order({.unlock = olga});
  for (std::size_t count = 0; count < 3 * limits::ancestors; ++count) cold_start_from(state());
  away = {};
  talk();
  EXPECT_FALSE(unit.is_held());
}

TEST_F(AWitness, TrustsAnOldDiskOfItsOwnOnlyAsFarAsTheUnitsAncestryReaches) {
  for (const std::size_t cold_starts : {limits::ancestors, limits::ancestors + 1}) {
    order(lock(olga));
    const WitnessEntry old_disk = witnesses[0].entry(0);
    order({.unlock = olga});
    for (std::size_t count = 1; count < cold_starts; ++count) cold_start_from(state());
    witnesses[0].load({old_disk});
    cold_start_from(state());
    EXPECT_EQ(unit.is_held(), cold_starts > limits::ancestors);
  }
}

// The open bug HOLD-4: no gateway has kept a link of descent from after that disk.
TEST_F(AWitness, DISABLED_WithAVeryOldDiskHoldsNoTurbineForALockThatWasRemoved) {
  order(lock(olga));
  const WitnessEntry old_disk = witnesses[0].entry(0);
  order({.unlock = olga});
  for (int count = 0; count < 30; ++count) cold_start_from(state());
  witnesses[0].load({old_disk});
  cold_start_from(state());
  EXPECT_FALSE(unit.is_held());
}

TEST_F(AWitness, ThatWasLeftOutHoldsNoTurbineForALockThatWasRetakenAndThenRemoved) {
  order(lock(olga));
  away = gateway_1;
  cold_start_from(first_disks);
  confirm_at(0, gateway_1);
  order({.unlock = olga});
  away = {};
  talk();
  EXPECT_FALSE(unit.is_held() || state().seal.owes_any());
}

TEST_F(AWitness, ThatLosesItsDiskWhileItObjectsWitnessesLaterLocks) {
  order(lock(olga));
  cold_start_from(first_disks);
  for (GatewayIndex index = 0; index < 2; ++index) empty_disk_of(index);
  order(lock(otto));
  cold_start_from(first_disks);
  confirm_at(0);
  EXPECT_TRUE(state().locks.holds(otto));
}

TEST_F(AWitness, ThatLosesItsDiskWithdrawsNoObjection) {
  order(lock(olga));
  empty_disk_of(0);
  cold_start_from(first_disks);
  empty_disk_of(1);
  talk();
  ASSERT_TRUE(unit.is_held());
  EXPECT_FALSE(witnesses[1].confirm(0, state().generation_id, {}, now + 2s));
  confirm_at(1, gateway_1);
  EXPECT_FALSE(unit.is_held());
}

TEST_F(AWitness, ThatWasLeftOutRetakesNoLockWhoseRemovalItSaw) {
  const auto only_listen = [&] {
    for (ReplicaIndex disk = 0; disk < 2; ++disk)
      witnesses[1].on_saved({0, disk}, state().sealed());
  };
  order(lock(olga));
  away = gateway_1;
  cold_start_from(first_disks);
  order(witnesses[0].retaking(0).value());
  only_listen();
  confirm_at(0, gateway_1);
  order({.unlock = olga});
  only_listen();
  EXPECT_FALSE(witnesses[1].retaking(0));
}

TEST_F(AWitness, ThatWasLeftOutRetakesNoLockWhoseRemovalItSawInAnotherHistory) {
  order(lock(olga));
  empty_disk_of(0);
  away = gateway_1;
  cold_start_from(first_disks);
  confirm_at(0, gateway_1);
  for (const Change& change : {lock(olga), Change{.unlock = olga}}) {
    order(change);
    witnesses[1].on_saved({0, 0}, state().sealed());
    witnesses[1].on_saved({0, 1}, state().sealed());
  }
  EXPECT_FALSE(witnesses[1].retaking(0));
}

// As the migration leaves a unit and a witness.
constexpr Seal first_seal{.top = Mark{1}};

WitnessEntry inherited_lock_of(LockId holder) {
  return {
      .seal = first_seal, .values = {.locks = {.held = lock(holder).lock}}, .is_inherited = true};
}

TEST_F(AWitness, HoldsAnUpgradedTurbineOnlyForALockThatItsUnitLacks) {
  order(lock(olga));
  SetpointState upgraded = state();
  upgraded.seal = first_seal;
  for (const LockId holder : {olga, otto}) {
    witnesses[0].load({inherited_lock_of(holder)});
    empty_disk_of(1);
    cold_start_from(upgraded);
    EXPECT_EQ(unit.is_held(), holder == otto);
  }
  confirm_at(0);
  EXPECT_TRUE(!unit.is_held() && state().locks.holds(otto));
}

TEST_F(AWitness, WithADiskFromBeforeTheUpgradeHoldsNoTurbineForALockThatWasRemovedSince) {
  witnesses[0].load({inherited_lock_of(olga)});
  cold_start_from(state());
  EXPECT_FALSE(unit.is_held());
}

TEST_F(AWitness, WithADiskFromBeforeTheUpgradeGoesOnToWitnessStops) {
  witnesses[0].load({inherited_lock_of(olga)});
  order({.run = false});
  EXPECT_FALSE(witnesses[0].entry(0).is_inherited);
  empty_disk_of(1);
  cold_start_from(first_disks);
  confirm_at(0);
  EXPECT_FALSE(state().in_force.setpoints.run);
  EXPECT_FALSE(state().locks.is_locked());
}

TEST_F(AWitness, HasACopyOnlyOfWhatASaveThatHasEndedBeganWith) {
  order({.power_limit_w = 9});
  const Revision first = state().version.revision;
  ASSERT_TRUE(witnesses[0].next_save());
  order({.power_limit_w = 8});
  EXPECT_LT(witnesses[0].on_disk(0).revision, first);
  witnesses[0].save_finished(true);
  ASSERT_TRUE(witnesses[0].next_save());
  witnesses[0].save_finished(false);
  EXPECT_EQ(witnesses[0].on_disk(0).revision, first);
}

TEST_F(AWitness, HasNoCopyOfAnOrderUntilItHasCheckedTheColdStart) {
  away = GatewaySet::first(2);
  cold_start_from(state());
  order({.run = false});
  for (ReplicaIndex disk = 0; disk < 2; ++disk) witnesses[0].on_saved({0, disk}, state().sealed());
  witnesses[0].save_finished(witnesses[0].next_save().has_value());
  EXPECT_FALSE(witnesses[0].on_disk(0).covers({state().generation_id, state().version.revision}));
}

TEST_F(AWitness, SavesAgainWhatItsDiskHasRefused) {
  order(lock(olga));
  ASSERT_TRUE(witnesses[0].next_save());
  EXPECT_FALSE(witnesses[0].next_save());
  witnesses[0].save_finished(false);
  EXPECT_TRUE(witnesses[0].next_save().value().at(0).second.entry.values.locks.holds(olga));
  witnesses[0].save_finished(true);
  talk();
  EXPECT_FALSE(witnesses[0].next_save());
}

}  // namespace
}  // namespace tidal::gateway
