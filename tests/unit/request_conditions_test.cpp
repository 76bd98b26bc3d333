// A request's conditions (revision, start cycle, idempotency key, last stop), also in a full state.
#include <gtest/gtest.h>

#include "core/control/shipped_laws.hpp"
#include "core/unit/cold_start.hpp"
#include "core/unit/keyed_stop.hpp"
#include "core/unit/request_queue.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal {
namespace {

constexpr Change power{.power_limit_w = 1000};
constexpr Change speed{.speed_limit_urad_s = 900'000};
constexpr Change stop{.run = false};

class RequestConditions : public testing::Test {
 protected:
  // As from a gateway that has heard of every stop so far.
  Request request(const Change& change) {
    return {.id = RequestId{++requests},
            .expiry = cycle + 45,
            .change = change,
            .known_stop = setpoint_state.last_stop};
  }

  Request if_unchanged(const Change& change, std::uint64_t seen) {
    Request conditional = request(change);
    conditional.seen = Revision{seen};
    return conditional;
  }

  // One cycle, with these requests newly in the queue.
  void step(std::initializer_list<Request> arrivals = {}) {
    for (const Request& each : arrivals) queue.receive(each, NodeId::gateway(0), cycle);
    cycle = cycle + 1;
    const auto due = queue.due(setpoint_state, persister.log(), cycle, limits::datagram_bytes);
    drop_old_receipts(setpoint_state, cycle);
    for (const Request& each : due) assign_revision(setpoint_state, each, cycle);
    persister.persist(setpoint_state, cycle, due);
  }

  void save() {
    if (persister.next_save() != nullptr) persister.save_finished(true);
  }

  std::optional<Answer> answer_to(const Request& asked, Cycle deputies_until = {}) {
    Outbox outbox;
    queue.answer(persister, outbox, deputies_until);
    for (const Outbox::Queued& entry : outbox.all()) {
      const auto& answer = std::get<Answer>(entry.message);
      if (answer.request == asked.id) return answer;
    }
    return std::nullopt;
  }

  Cycle start_of(const Request& asked) const {
    return revision_of(setpoint_state, asked).value_or(AssignedRevision{}).start;
  }

  std::uint64_t requests = 0;
  Cycle cycle{1000};
  SetpointState setpoint_state{.version = {.generation = {10}}};
  SetpointPersister persister{SetpointState{}};
  RequestQueue queue;
};

TEST_F(RequestConditions, AnIdThatIsUsedAgainNamesAnotherRequest) {
  const Request first = request(power);
  Request other = first;
  other.change = stop;
  step({first, other, first});
  EXPECT_FALSE(setpoint_state.in_force.setpoints.run);
  step({request({.run = true}), other});
  EXPECT_EQ(setpoint_state.version.revision, Revision{3});
  other.expiry = other.expiry + 1;
  step({other});
  EXPECT_FALSE(setpoint_state.in_force.setpoints.run);
}

TEST_F(RequestConditions, ARequestThatWasTakenInTheOlderFormatIsNotTakenAgainInTheNewer) {
  setpoint_state.configuration.format = newest_format;
  const Request first = request(power);
  step({first});
  setpoint_state.configuration.format = rehearsal_format;
  step({first});
  EXPECT_EQ(setpoint_state.version.revision, Revision{1});
}

TEST_F(RequestConditions, AStopsKeyIsCheckedLikeAnyOther) {
  setpoint_state.isolated_use = {.gateway = 1, .latest = cycle};
  Request repeat = request({.power_limit_w = 5, .run = false});
  repeat.key = {.gateway = 0, .alone = true, .shared_until = cycle - 1};
  step({repeat});
  EXPECT_EQ(answer_to(repeat).value().outcome, Outcome::unchecked);
}

TEST_F(RequestConditions, AKeyedStopIsRememberedInItsGenerationForNearlyAsLongAsItsKey) {
  Request keyed = request(stop);
  keyed.key = KeyCheck{};
  step({keyed});
  step({request({.run = true})});
  save();
  ASSERT_EQ(answer_to(keyed).value().outcome, Outcome::on_disk);
  keyed.expiry = {1};
  const auto ask_after = [&](Duration span) {
    cycle = cycle + span / 10ms;
    step();
    persister.forget_keyed_stops(10ms);
    step({keyed});
    save();
    return answer_to(keyed).value();
  };
  const Answer remembered = ask_after(58min);
  EXPECT_EQ(remembered.outcome, Outcome::on_disk);
  EXPECT_EQ(remembered.revision, Revision{1});
  EXPECT_TRUE(setpoint_state.in_force.setpoints.run);

  RevisionLog after_cold_start = persister.log();
  after_cold_start.extend({.version = {.generation = cycle}}, {});
  EXPECT_FALSE(after_cold_start.keyed_stop_of(keyed));
  EXPECT_EQ(ask_after(2min).outcome, Outcome::forgotten);
}

TEST_F(RequestConditions, AKeyedStopMayRepeatUntilEveryStopThatWasForgottenIsAnHourOld) {
  const auto may_repeat = [&] {
    Request keyed = request(stop);
    keyed.key = KeyCheck{};
    step();
    persister.forget_keyed_stops(10ms);
    step({keyed});
    save();
    return answer_to(keyed).value().may_repeat;
  };
  for (std::size_t count = 0; count < limits::keyed_stops; ++count) EXPECT_FALSE(may_repeat());
  EXPECT_TRUE(may_repeat());
  for (int step_s = 0; step_s < 3'600; step_s += 30) {
    cycle = cycle + 3'000;
    step();
    persister.forget_keyed_stops(10ms);
  }
  EXPECT_FALSE(may_repeat());

  Request asked = request(stop);
  asked.key = KeyCheck{};
  EXPECT_TRUE(RevisionLog{setpoint_state}.may_repeat_a_stop(asked)) << "after a restart";
  cycle = cycle + 360'000;
  EXPECT_TRUE(may_repeat()) << "after a leap of the cycles";
}

TEST_F(RequestConditions, AStopThatNeedsItsKnownStopIsNotTakenAfterAnother) {
  const auto held_to_last_stop = [&] {
    Request held = request(stop);
    held.key = waived_check;
    held.key->needs_known_stop = true;
    return held;
  };
  const Request repeat = held_to_last_stop();
  step({request(stop)});
  step({request({.run = true})});
  step({repeat});
  EXPECT_TRUE(setpoint_state.in_force.setpoints.run);
  step({held_to_last_stop()});
  EXPECT_FALSE(setpoint_state.in_force.setpoints.run);
}

TEST_F(RequestConditions, AnUncheckedStopIsRememberedByItsKeyAndIsNoIsolatedUse) {
  Request by_another = request(power);
  by_another.key = KeyCheck{.gateway = 1, .alone = true};
  step({by_another});
  const Cycle last_use = setpoint_state.isolated_use.latest;

  Request question = request(stop);
  Request unchecked = question;
  unchecked.id = id_with_key_of(question.id, RequestId{UINT64_MAX});
  unchecked.key = waived_check;
  step({unchecked});
  EXPECT_FALSE(setpoint_state.in_force.setpoints.run);
  EXPECT_EQ(setpoint_state.isolated_use.latest, last_use);

  step({request({.run = true})});
  question.expiry = {1};
  question.key = KeyCheck{};
  Request for_another_key = question;
  for_another_key.id = request(stop).id;
  step({question});
  save();
  EXPECT_EQ(answer_to(question).value().revision, Revision{2});
  step({for_another_key});
  EXPECT_NE(answer_to(for_another_key).value().outcome, Outcome::on_disk);
}

TEST_F(RequestConditions, UncheckedStopsOfOneKeyMakeOneRevisionHoweverCloseTheyCome) {
  const RequestId keyed = request(stop).id;
  const auto made_anew = [&](std::uint64_t number) {
    Request unchecked = request(stop);
    unchecked.id = id_with_key_of(keyed, RequestId{number << 48U});
    unchecked.key = waived_check;
    return unchecked;
  };
  const Request in_the_same_cycle = made_anew(2);
  step({made_anew(1), in_the_same_cycle});
  EXPECT_EQ(setpoint_state.version.revision, Revision{1});

  step({request({.run = true})});
  step({made_anew(3)});
  EXPECT_TRUE(setpoint_state.in_force.setpoints.run);
  save();
  while (cycle <= in_the_same_cycle.expiry) step();
  EXPECT_EQ(answer_to(in_the_same_cycle).value().revision, Revision{1});
}

TEST_F(RequestConditions, AKeyedStopIsNotTakenWhileAnotherOfItsKeyAwaitsItsDecision) {
  step();
  Request first = request(stop);
  first.key = waived_check;
  Request second = first;
  second.id = id_with_key_of(first.id, RequestId{UINT64_MAX});
  for (const Request& each : {second, first}) queue.receive(each, NodeId::gateway(0), cycle);
  assign_revision(setpoint_state, first, cycle);
  EXPECT_TRUE(
      queue.due(setpoint_state, persister.log(), cycle + 1, limits::datagram_bytes).empty());
}

TEST_F(RequestConditions, TheLastUseOfAKeyIsKnownThoughItsGatewayWasNotAlone) {
  Request keyed = request(power);
  keyed.key = KeyCheck{.gateway = 1};
  step({keyed});
  const KeyUse use{.gateway = 1, .latest = cycle};
  Request unchecked = request(stop);
  unchecked.key = waived_check;
  step({unchecked, request(speed)});
  EXPECT_EQ(persister.log().last_key_use(setpoint_state), use);
  EXPECT_EQ(setpoint_state.isolated_use, IsolatedUse{});
}

TEST_F(RequestConditions, TheLastUseOfAKeyIsKnownThoughDeputiesPutOffItsStart) {
  setpoint_state.delay_cycles = {3};
  Request keyed = request(power);
  keyed.key = KeyCheck{.gateway = 1};
  step({keyed});
  const KeyUse use{.gateway = 1, .latest = cycle};
  step();
  EXPECT_EQ(persister.log().last_key_use(setpoint_state), use);
}

TEST(TheLastUseOfAKey, OutlivesAColdStartOnlyIfThatComesFromItsDiskAndAfterIt) {
  const auto is_kept = [](Mark followed_to, Cycle cold_start) {
    SetpointState state;
    state.generation_id = GenerationId{1};
    state.seal.top = Mark{20};
    const KeyUse use{.gateway = 1, .latest = Cycle{500}};
    SetpointPersister persister{state, {use}};
    state.ancestry.points.push_back({state.generation_id, followed_to});
    state.generation_id = GenerationId{2};
    state.version.generation = cold_start;
    persister.persist(state, Cycle{1000});
    return persister.log().keys().last_use == use;
  };
  EXPECT_TRUE(is_kept(Mark{20}, Cycle{600}));
  EXPECT_FALSE(is_kept(Mark{19}, Cycle{600}));
  EXPECT_FALSE(is_kept(Mark{20}, Cycle{400}));
}

TEST_F(RequestConditions, AStopThatExpiredInTheLongestOutageIsKnownNotToHaveApplied) {
  step({request(power)});
  const Request late = request(stop);
  cycle = cycle + 120;
  step({late});
  EXPECT_EQ(answer_to(late).value().outcome, Outcome::expired);
}

TEST_F(RequestConditions, AStopThatExpiredInAnOutageIsKnownNotToHaveAppliedAtABusyUnit) {
  for (int busy_cycles = 0; busy_cycles < 20; ++busy_cycles) {
    for (std::size_t count = 0; count < limits::requests_per_cycle; ++count) {
      queue.receive(request(power), NodeId::gateway(0), cycle);
    }
    step();
  }
  const Request late = request(stop);
  cycle = cycle + 90;
  queue.discard_stale(cycle);
  step({late});
  EXPECT_EQ(answer_to(late).value().outcome, Outcome::expired);
}

TEST_F(RequestConditions, NoStartIsPromisedThatLiesBeforeTheLastColdStart) {
  const Request first = request(power);
  step({first});
  cycle = cycle + 20;
  setpoint_state.version.generation = cycle;
  step();
  save();
  EXPECT_EQ(answer_to(first).value().outcome, Outcome::forgotten);
}

TEST_F(RequestConditions, AnOrderThatADeputyMayHaveCarriedOutIsNotCalledExpired) {
  for (const bool had_deputies : {false, true}) {
    const Request dropped = request(power);
    const Cycle run_began = cycle + 5;
    queue.receive(dropped, NodeId::gateway(0), cycle);
    cycle = dropped.expiry + 1;
    step();
    const Outcome outcome = answer_to(dropped, had_deputies ? run_began : Cycle{}).value().outcome;
    EXPECT_EQ(outcome, had_deputies ? Outcome::forgotten : Outcome::expired);
  }
}

TEST_F(RequestConditions, OfTwoEditsOfOneValueInOneCycleTheSecondIsAConflict) {
  const Request second = if_unchanged({.power_limit_w = 2000}, 0);
  step({if_unchanged(power, 0), second});
  EXPECT_EQ(setpoint_state.in_force.setpoints.power_limit_w, 1000);
  EXPECT_FALSE(answer_to(second)) << "a power cut could still undo the first";
  save();
  const Answer answer = answer_to(second).value();
  EXPECT_EQ(answer.outcome, Outcome::conflict);
  EXPECT_EQ(answer.newest.setpoints.power_limit_w, 1000);
}

TEST_F(RequestConditions, AStartThatIsBothStaleAndLockedIsToldOfTheLock) {
  Change lock = stop;
  lock.lock.push_back(LockId{1});
  const Request stale = if_unchanged({.run = true}, 0);
  step({request(lock), stale});
  save();
  EXPECT_TRUE(answer_to(stale).value().locked);
}

TEST_F(RequestConditions, AnEditOfAnotherValueIsNoConflict) {
  step({if_unchanged(power, 0), if_unchanged(speed, 0)});
  step({if_unchanged({.tuning = {200}}, 0), if_unchanged(power, 1)});
  EXPECT_EQ(setpoint_state.version.revision, Revision{4});
}

TEST_F(RequestConditions, AConflictStandsThoughTheValueGoesBack) {
  const Request stale = if_unchanged(power, 0);
  step({request({.power_limit_w = 5}), stale});
  step({request({.power_limit_w = reference_model.power_w})});
  step({stale});
  EXPECT_EQ(start_of(stale), Cycle{});
}

TEST_F(RequestConditions, AConflictStandsThoughTheUnitColdStartsWithoutTheOtherChange) {
  const Request stale = if_unchanged(power, 0);
  step({request({.power_limit_w = 5}), stale});
  save();
  ASSERT_EQ(answer_to(stale).value().outcome, Outcome::conflict);
  setpoint_state = {.version = {.generation = cycle}};
  step({stale});
  EXPECT_EQ(start_of(stale), Cycle{});
}

TEST_F(RequestConditions, NoKeyIsRefusedThatAnotherGatewayMayHaveUsedBeforeTheUnitColdStarted) {
  setpoint_state = {.version = {.generation = cycle}};
  cycle = cycle + 2 * limits::request_lifetime_cycles;
  Request informed = if_unchanged(power, 0);
  Request uninformed = if_unchanged(power, 0);
  informed.key = KeyCheck{.shared_until = setpoint_state.version.generation};
  uninformed.key = KeyCheck{.shared_until = setpoint_state.version.generation - 1};
  step({request({.power_limit_w = 5}), informed});
  save();
  EXPECT_EQ(answer_to(informed).value().outcome, Outcome::conflict);
  step({uninformed});
  EXPECT_FALSE(answer_to(uninformed));
}

TEST_F(RequestConditions, NoKeyIsTakenThatMayHaveMetAConflictBeforeTheUnitColdStarted) {
  setpoint_state = {.version = {.generation = cycle}};
  cycle = cycle + 2 * limits::request_lifetime_cycles;
  Request conditional = if_unchanged(power, 0);
  Request plain = request(speed);
  conditional.key = plain.key = KeyCheck{.shared_until = setpoint_state.version.generation - 1};
  step({conditional, plain});
  EXPECT_EQ(start_of(conditional), Cycle{});
  EXPECT_NE(start_of(plain), Cycle{});
}

TEST_F(RequestConditions, NoConflictIsDeclaredBeforeARequestCouldBeTaken) {
  Request early = if_unchanged(power, 0);
  early.expiry = cycle + 2 * limits::request_lifetime_cycles;
  step({request({.power_limit_w = 5}), early});
  save();
  EXPECT_FALSE(answer_to(early));
}

TEST_F(RequestConditions, ARetryIsNoConflictWithItselfAndStillLearnsWhatWasBefore) {
  step();  // a generation's first entry has no note
  const Request edit = if_unchanged({.power_limit_w = 7}, 1);
  step({request(power), edit});
  save();
  answer_to(edit);
  for (int count = 0; count < 20; ++count) step({request({.power_limit_w = 9})});
  step({edit});
  const Answer answer = answer_to(edit).value();
  EXPECT_EQ(answer.outcome, Outcome::on_disk);
  EXPECT_EQ(answer.before.value().power_limit_w, 1000);
}

TEST_F(RequestConditions, ATimedChangeStartsAtItsCycleAndHoldsUpNothing) {
  Request timed = request(power);
  timed.start = cycle + 20;
  const Request plain = request(speed);
  step({timed, plain});
  EXPECT_EQ(start_of(plain), cycle);
  while (cycle < timed.start) step({request(speed), request(speed), request(speed)});
  EXPECT_EQ(start_of(timed), timed.start);
}

TEST_F(RequestConditions, ATimedChangeThatComesTooLateStartsAsSoonAsItCan) {
  Request timed = request(power);
  timed.start = cycle;
  step({timed});
  EXPECT_EQ(start_of(timed), cycle);
}

TEST_F(RequestConditions, AStopPassesAConflictAStartCycleAFullQueueAndAFullState) {
  int stops = 0;
  for (int round = 0; round < 200; ++round) {
    for (int count = 0; count < 4; ++count) queue.receive(request({.run = true}), {}, cycle);
    Request urgent = if_unchanged(stop, 0);
    urgent.start = cycle + 20;
    const bool runs = setpoint_state.in_force.setpoints.run;
    round % 7 == 6 ? step({urgent}) : step();
    if (round % 7 == 6 && runs) {
      ASSERT_EQ(start_of(urgent), cycle) << round;
      ++stops;
    }
    if (round > 60) save();
    answer_to(urgent);
  }
  EXPECT_GT(stops, 1) << "a turbine that never runs again proves nothing";
}

TEST_F(RequestConditions, AStopIsNotUndoneByAnOrderToRunThatItPassed) {
  Request timed = request({.run = true});
  timed.start = cycle + 20;
  const Request queued = request({.run = true});
  step({timed});
  step({queued, request(stop)});
  while (cycle <= queued.expiry) step({timed, queued});  // as their gateway repeats them
  EXPECT_FALSE(setpoint_state.in_force.setpoints.run);
  EXPECT_EQ(answer_to(timed).value().outcome, Outcome::stopped_since);
}

TEST_F(RequestConditions, AStopIsNotUndoneByAnOrderToRunThatItPushedOutOfAFullQueue) {
  Request timed = request({.run = true});
  timed.start = cycle + 26;
  step({timed});
  for (std::size_t count = 1; count < limits::waiting_requests; ++count) {
    Request later = request(power);
    later.start = cycle + 30;
    queue.receive(later, {}, cycle);
  }
  const Request halt = request(stop);
  step({halt});
  save();
  ASSERT_EQ(answer_to(halt).value().outcome, Outcome::on_disk);
  while (cycle <= timed.expiry) step({timed});
  EXPECT_FALSE(setpoint_state.in_force.setpoints.run);
}

TEST_F(RequestConditions, ASecondStopOutdatesOrdersAndRestartsThatKnewOnlyTheFirst) {
  step({request(stop)});
  const Request run = request({.run = true});
  const Request restart = request({.release_stop = Cycle{900}});
  step({request(stop)});
  step({run, restart});
  EXPECT_EQ(setpoint_state.version.revision, Revision{2});
}

TEST_F(RequestConditions, AStopThatWasLostWithItsDisksIsNotTakenForALaterOneOfTheSameRevision) {
  step({request(stop)});
  const Request run = request({.run = true});
  setpoint_state = {.version = {.generation = cycle}};
  step({request(stop)});
  step({run});
  EXPECT_FALSE(setpoint_state.in_force.setpoints.run);
}

TEST_F(RequestConditions, AnOrderToRunIsNotRefusedWhileABetterInformedAttemptCouldBeTaken) {
  const Request run = request({.run = true});
  step({request(stop), run});
  for (save(); cycle <= run.expiry; step()) ASSERT_FALSE(answer_to(run));
  EXPECT_EQ(answer_to(run).value().outcome, Outcome::stopped_since);
}

TEST_F(RequestConditions, ARepeatOfAStopDoesNotCancelALaterOrderToRun) {
  const Request earlier = request(stop);
  step({earlier});
  save();
  ASSERT_TRUE(answer_to(earlier));
  step({request({.run = true}), earlier});
  EXPECT_TRUE(setpoint_state.in_force.setpoints.run);
}

// As the hottest turbine is asked, when a cycle is 25 ms.
TEST_F(RequestConditions, ARequestInEveryCycleNeverWaitsForRoom) {
  for (int count = 0; count < 600; ++count) {
    const Request next = request(power);
    step({next});
    save();
    ASSERT_EQ(answer_to(next).value().start, cycle) << count;
  }
}

TEST_F(RequestConditions, AFullStateStillAppliesEachRequestOnce) {
  std::vector<Request> all;
  for (int count = 0; count < 300; ++count) {
    cycle = cycle + 1;
    drop_old_receipts(setpoint_state, cycle);
    all.push_back({RequestId{++requests}, cycle + limits::request_lifetime_cycles, power});
    for (const Request& each : all) {
      if (persister.log().rules_out(each, setpoint_state))
        assign_revision(setpoint_state, each, cycle);
    }
    persister.persist(setpoint_state, cycle);
  }
  EXPECT_EQ(setpoint_state.version.revision.value, all.size());
}

TEST_F(RequestConditions, AKeyIsNotTakenFromAGatewayThatMissedAnothersIsolatedUse) {
  const auto keyed = [&](std::uint8_t gateway, Cycle shared_until) {
    Request alone = request(power);
    alone.key = {gateway, true, shared_until};
    return alone;
  };
  const Cycle parted = cycle;
  step({keyed(0, parted), keyed(0, parted)});
  const Request unaware = keyed(1, parted);
  step({unaware});
  EXPECT_EQ(answer_to(unaware).value().outcome, Outcome::unchecked);
  step({keyed(1, cycle), unaware});
  EXPECT_EQ(setpoint_state.version.revision, Revision{3});
}

TEST(AChange, IsInvalidIfNoLawTakesItsParameters) {
  const std::array laws{install(pitch_and_brake)};
  const auto is_taken = [&](Tuning tuning, LawFamily family) {
    return is_valid({.tuning = tuning, .tuned_for = family}, reference_model, laws);
  };
  EXPECT_TRUE(is_taken({200}, pitch_and_brake.family()));
  EXPECT_FALSE(is_taken({200}, LawFamily{1}));
  EXPECT_FALSE(is_taken({1}, pitch_and_brake.family()));
  EXPECT_FALSE(is_taken({0, 0, 0, 0, 0, 0, 0, 200}, pitch_and_brake.family()));
}

TEST_F(RequestConditions, SavedParametersAreNotHandedToALawThatMeansOthers) {
  step({request({.power_limit_w = 5, .tuning = {200}, .tuned_for = LawFamily{1}})});
  EXPECT_EQ(setpoint_state.in_force.setpoints.tuning_for(LawFamily{1}), Tuning{200});
  EXPECT_EQ(setpoint_state.in_force.setpoints.tuning_for(LawFamily{2}), Tuning{});
  step({request({.tuning = {0, 7}, .tuned_for = LawFamily{2}})});
  EXPECT_EQ(setpoint_state.in_force.setpoints,
            (Setpoints{.power_limit_w = 5, .tuning = {0, 7}, .tuned_for = LawFamily{2}}));
}

// Revision 2 was shown, and lost in a power cut. The new revision 2 is a stop.
TEST_F(RequestConditions, ARevisionNumberThatMayHaveBeenUsedTwiceCountsOnlyWithItsGeneration) {
  constexpr GenerationId lost{1};
  constexpr GenerationId present{2};
  step({request(power)});
  setpoint_state.generation_id = present;
  setpoint_state.has_restarted = true;
  step({request(stop)});
  const auto conflicts = [&](const Change& change, GenerationId seen_in) {
    Request asked = if_unchanged(change, 2);
    asked.seen_in = seen_in;
    return conflict_of(setpoint_state, asked).has_value();
  };
  EXPECT_TRUE(conflicts({.run = true}, lost));
  EXPECT_TRUE(conflicts({.run = true}, GenerationId{}));
  EXPECT_FALSE(conflicts({.run = true}, present));
  EXPECT_TRUE(conflicts(power, lost)) << "that generation may be from before every disk was lost";
  EXPECT_FALSE(conflicts(speed, lost)) << "it has never been set";
}

TEST_F(RequestConditions, AUnitThatTakesItselfForNewTrustsNoRevisionWithoutItsGeneration) {
  setpoint_state.generation_id = GenerationId{2};
  step({request(power), request(stop)});
  step({if_unchanged({.power_limit_w = 5}, 3), if_unchanged({.run = true}, 3)});
  EXPECT_EQ(setpoint_state.version.revision, Revision{2});
}

// The unit lacks the lock. Its holder may remove it before or after another gateway restores it.
TEST_F(RequestConditions, AStopOfTheDefaultOrderUndoesNoStart) {
  setpoint_state.generation_id = GenerationId{9};
  const auto stop_of_default = [&] {
    Request one = request(stop);
    one.seen_in = setpoint_state.generation_id;
    return one;
  };
  step({request(power)});
  step({stop_of_default()});
  EXPECT_EQ(setpoint_state.version.revision, Revision{2});
  Request start = request({.run = true});
  start.known_stop = setpoint_state.last_stop;
  step({start});
  step({stop_of_default()});
  EXPECT_EQ(setpoint_state.version.revision, Revision{3});
}

// XXH3 multiplies the next eight bytes by zero if its input begins with this.
TEST_F(RequestConditions, AClientCannotChooseAnIdThatGivesTwoRequestsOneReceipt) {
  const Request first{.id = RequestId{0xbe4ba423396cfeb8}, .expiry = {100}, .change = stop};
  Request second = first;
  second.expiry = {101};
  EXPECT_NE(receipt_id_of(first), receipt_id_of(second));
}

TEST_F(RequestConditions, AShareNeverReplacesThatOfAHigherExportOrder) {
  const auto share = [&](std::int32_t power_w, std::uint64_t order) {
    return request({.export_share_w = power_w, .export_order = ExportOrder{order}});
  };
  step({share(100, 5)});
  const Request older = share(400, 4);
  step({older});
  save();
  EXPECT_EQ(setpoint_state.in_force.setpoints.export_share_w, 100);
  EXPECT_EQ(answer_to(older).value().outcome, Outcome::conflict);
  step({share(200, 6)});
  EXPECT_EQ(setpoint_state.in_force.setpoints.export_share_w, 200);
}

}  // namespace
}  // namespace tidal
