#include <gmock/gmock.h>

#include "core/unit/keyed_stop.hpp"
#include "core/unit/setpoint_state.hpp"
#include "gateway/link/gateway.hpp"
#include "gateway/link/key_table.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/scripted_array.hpp"

namespace tidal::gateway {
namespace {

using testing::IsEmpty;
using testing::SizeIs;
using enum RequestOutcome;

constexpr Change less_power{.power_limit_w = 200'000};
constexpr Change restart{.release_stop = the_latched_stop};

MATCHER_P2(Ended, outcome, reason, "") {
  return arg.size() == 1 && arg[0].outcome == outcome && arg[0].reason == reason;
}

class Requests : public testing::Test, protected ScriptedArray {
 protected:
  void SetUp() override { run(warm_up); }

  void submit(const Change& change, std::optional<RequestLabel> label = std::nullopt) {
    gateway.submit({{0}, change, label}, now);
    run(1ms);
  }

  RequestLabel retry() { return {RequestId{42}, {cycle() + 20}}; }

  std::vector<TurbineResult> results() {
    std::vector<TurbineResult> all;
    for (const Finished& finished : gateway.take_finished()) {
      all.insert(all.end(), finished.result.turbines.begin(), finished.result.turbines.end());
    }
    return all;
  }

  void lose_majority() {
    replica(0, 0).reports = replica(0, 1).reports = replica(0, 2).decides = false;
    run(1s);
  }
};

TEST_F(Requests, AreSavedOnlyOnceTwoDisksHoldThem) {
  submit(less_power);
  answer({0, 2}, Outcome::on_disk);
  answer({0, 2}, Outcome::on_disk);
  EXPECT_THAT(results(), IsEmpty());

  answer({0, 0}, Outcome::on_disk);
  const auto result = results();
  ASSERT_THAT(result, Ended(saved, Reason::none));
  EXPECT_EQ(result[0].revision, Revision{5});
  EXPECT_EQ(result[0].start, Cycle{1100});
}

TEST_F(Requests, WaitForSlowDisksAsLongAsReplicasKeepTheReceipt) {
  submit(less_power);
  run(10ms * limits::receipt_kept_cycles);
  answer({0, 0}, Outcome::on_disk);
  answer({0, 1}, Outcome::on_disk);
  EXPECT_THAT(results(), Ended(saved, Reason::none));
}

TEST_F(Requests, ToRunThatTheGatewayItselfBarsAreSaidToBeUnsent) {
  for_unit(0, [](Replica& each) { each.report.seal.is_held = true; });
  run(100ms);
  submit({.run = true});
  run(1100ms);  // a hold is usually over by then
  const auto result = results();
  ASSERT_THAT(result, Ended(refused, Reason::locked));
  EXPECT_TRUE(result[0].is_unsent);
}

TEST_F(Requests, AreNotSavedByDisksThatDisagree) {
  submit(less_power);
  answer({0, 0}, Outcome::on_disk, Revision{5}, Cycle{1100});
  answer({0, 1}, Outcome::on_disk, Revision{5}, Cycle{1101});
  answer({0, 2}, Outcome::on_disk, Revision{6}, Cycle{1100});
  run(1s);
  EXPECT_THAT(results(), Ended(unknown, Reason::one_disk));
}

TEST_F(Requests, AreSentAgainUnchangedToThoseThatHaveNotSavedThem) {
  submit(less_power);
  answer({0, 0}, Outcome::on_disk);
  run(110ms);
  EXPECT_THAT(replica(0, 0).requests, SizeIs(1));
  const std::vector<Request>& sent = replica(0, 1).requests;
  ASSERT_THAT(sent, SizeIs(3));
  EXPECT_EQ(sent[2].id, sent[0].id);
  EXPECT_EQ(sent[2].expiry, sent[0].expiry);
  EXPECT_EQ(sent[2].change, less_power);
}

TEST_F(Requests, ToStopAreSentAgainEveryThreeCycles) {
  submit({.run = false});
  run(70ms);
  EXPECT_THAT(replica(0, 1).requests, SizeIs(3));
}

TEST_F(Requests, AreRefusedOnOneAnswerThatTheyExpired) {
  submit(less_power);
  answer({0, 1}, Outcome::expired);
  EXPECT_THAT(results(), Ended(refused, Reason::expired));
}

TEST_F(Requests, AreNeverRefusedOnceAnyReplicaSaidTheyWereDecided) {
  submit(less_power);
  answer({0, 0}, Outcome::on_disk);
  answer({0, 1}, Outcome::expired);
  run(1s);
  EXPECT_THAT(results(), Ended(unknown, Reason::one_disk));
}

TEST_F(Requests, SurviveOneFailedDiskButNotTwo) {
  submit(less_power);
  answer({0, 0}, Outcome::disk_failed);
  answer({0, 1}, Outcome::on_disk);
  answer({0, 2}, Outcome::on_disk);
  EXPECT_THAT(results(), Ended(saved, Reason::none));

  submit(less_power);
  answer({0, 0}, Outcome::disk_failed);
  answer({0, 1}, Outcome::on_disk);
  answer({0, 2}, Outcome::disk_failed);
  EXPECT_THAT(results(), Ended(unknown, Reason::disk_failed));
}

TEST_F(Requests, ThatNobodyAnswersEndUnknownWithWhatARetryNeeds) {
  submit(less_power);
  run(1s);
  const std::vector<Finished> finished = gateway.take_finished();
  ASSERT_THAT(finished, SizeIs(1));
  EXPECT_THAT(finished[0].result.turbines, Ended(unknown, Reason::no_answer));
  EXPECT_EQ(finished[0].result.id, replica(0, 0).requests.at(0).id);
  EXPECT_EQ(finished[0].result.turbines[0].expiry, replica(0, 0).requests.at(0).expiry);
}

TEST_F(Requests, ThatAreOutOfRangeAreRefusedUnsent) {
  submit({.speed_limit_urad_s = reference_model.lowest_speed_urad_s - 1});
  EXPECT_THAT(results(), Ended(refused, Reason::out_of_range));
  submit(less_power, RequestLabel{RequestId{42}, {cycle() + 1000}, /*first_attempt=*/true});
  EXPECT_THAT(results(), Ended(refused, Reason::expiry_too_far));
  EXPECT_THAT(replica(0, 0).requests, IsEmpty());
}

TEST_F(Requests, AreRefusedUnsentWhenTheUnitHasNoMajority) {
  lose_majority();
  submit(less_power);
  EXPECT_THAT(results(), Ended(refused, Reason::no_majority));
  EXPECT_THAT(replica(0, 2).requests, IsEmpty());
}

TEST_F(Requests, ThatAnotherGatewayMayHaveSentAreNotRefusedLocally) {
  lose_majority();
  submit(less_power, retry());
  run(1s);
  EXPECT_THAT(results(), Ended(unknown, Reason::no_answer));
  EXPECT_EQ(replica(0, 2).requests.at(0).id, RequestId{42});
}

class Stops : public Requests {
 protected:
  static constexpr Change stop{.run = false};

  Request last_sent() { return replica(0, 2).requests.back(); }
};

TEST_F(Stops, ThatExpiredAreIssuedAgainUnderANewId) {
  submit(stop);
  const Request first = last_sent();
  run(limits::longest_ride_through);
  answer({0, 1}, Outcome::expired);
  answer({0, 2}, Outcome::expired);
  run(1ms);
  ASSERT_THAT(results(), IsEmpty());
  EXPECT_NE(last_sent().id, first.id);
  EXPECT_GT(last_sent().expiry, cycle());

  answer({0, 0}, Outcome::on_disk);
  answer({0, 1}, Outcome::on_disk);
  EXPECT_THAT(results(), Ended(saved, Reason::none));
}

TEST_F(Stops, AreAllThatIsSentOfTheOrdersWhoseTurnCameWhileTheGatewayHung) {
  gateway.submit({{0}, less_power}, now);
  gateway.submit({{1}, {.power_limit_w = 5, .run = false}}, now);
  now += 3s;
  run(1ms);
  EXPECT_THAT(results(), Ended(refused, Reason::expired));
  EXPECT_THAT(replica(0, 0).requests, IsEmpty());
  ASSERT_THAT(replica(1, 0).requests, SizeIs(1));
  EXPECT_EQ(replica(1, 0).requests[0].change, stop);
}

TEST_F(Stops, LeaveOutTheirValuesIfTheyExpiredWhileTheGatewayHung) {
  submit({.power_limit_w = 5, .run = false});
  now += 500ms;
  run(100ms);
  answer({0, 1}, Outcome::expired);
  run(1ms);
  ASSERT_EQ(last_sent().change, stop);
  answer({0, 0}, Outcome::on_disk);
  answer({0, 1}, Outcome::on_disk);
  run(1ms);
  EXPECT_EQ(last_sent().change, stop);
  EXPECT_THAT(results(), Ended(saved, Reason::expired));
}

TEST_F(Stops, WithALabelAreIssuedAgainWholeSoThatTheyMakeOneRevision) {
  configure(0, {.format = newest_format});
  run(warm_up);
  const Change change{.power_limit_w = 200'000, .run = false};
  submit(change, retry());
  answer({0, 1}, Outcome::expired);
  run(1ms);
  ASSERT_EQ(last_sent().change, change);
  answer({0, 0}, Outcome::on_disk);
  answer({0, 1}, Outcome::on_disk);
  EXPECT_THAT(results(), Ended(saved, Reason::none));
}

TEST_F(Stops, WithALabelAndValuesAreNotIssuedAgainByAGatewayThatHung) {
  submit({.power_limit_w = 5, .run = false}, retry());
  const RequestId first = last_sent().id;
  now += 500ms;
  run(100ms);
  answer({0, 1}, Outcome::expired);
  run(1ms);
  EXPECT_EQ(last_sent().id, first);
  EXPECT_THAT(results(), Ended(unknown, Reason::expired));
}

TEST_F(Stops, WithALabelAndNoValuesOutlastAHang) {
  submit(stop, retry());
  const RequestId first = last_sent().id;
  now += 500ms;
  run(100ms);
  answer({0, 1}, Outcome::expired);
  run(1ms);
  EXPECT_NE(last_sent().id, first);
}

TEST_F(Stops, ThatTheirSenderTakesToAnotherGatewayAreNotSentAfterAHang) {
  gateway.submit({.turbines = {0}, .change = stop, .is_sent_on = true}, now);
  now += 3s;
  run(1ms);
  EXPECT_THAT(results(), Ended(refused, Reason::expired));
  EXPECT_THAT(replica(0, 0).requests, IsEmpty());

  gateway.submit({.turbines = {0}, .change = stop, .is_sent_on = true}, now);
  run(1ms);
  EXPECT_THAT(replica(0, 0).requests, SizeIs(1));
}

TEST_F(Stops, AreNotIssuedAgainForever) {
  submit(stop);
  for (int issue = 0; issue < 3; ++issue) {
    ASSERT_THAT(results(), IsEmpty());
    run(450ms);
    answer({0, 1}, Outcome::expired);
  }
  EXPECT_THAT(results(), Ended(refused, Reason::expired));
}

TEST_F(Stops, AreNotIssuedAgainIfTheyMayHaveBeenApplied) {
  submit(stop);
  const RequestId first = last_sent().id;
  answer({0, 0}, Outcome::on_disk);
  answer({0, 1}, Outcome::expired);
  run(2s);
  EXPECT_THAT(results(), Ended(unknown, Reason::one_disk));
  EXPECT_EQ(last_sent().id, first);
}

// Or one gateway could refuse what another gets saved, or each get its own copy saved.
TEST_F(Stops, WithALabelAreIssuedAgainAlikeByEveryAttemptUntilNoOutageCanBeRiddenThrough) {
  const RequestLabel label{RequestId{42}, {cycle() + lifetime_cycles}};
  const auto issued_until_refused = [&] {
    std::vector<std::pair<RequestId, Cycle>> issued;
    submit(stop, label);
    std::vector<TurbineResult> ended;
    while ((ended = results()).empty()) {
      issued.emplace_back(last_sent().id, last_sent().expiry);
      answer({0, 1}, Outcome::expired);
      run(1ms);
    }
    EXPECT_THAT(ended, Ended(refused, Reason::expired));
    return issued;
  };
  const Cycle outage_ends = cycle() + limits::longest_ride_through / 10ms;
  run(1500ms);
  const auto issued = issued_until_refused();
  EXPECT_GT(issued.back().second, outage_ends + lifetime_cycles);
  EXPECT_NE(issued.at(1).first, issued[0].first);
  run(700ms);
  EXPECT_EQ(issued_until_refused(), issued);
}

TEST_F(Stops, WhoseKeyTheUnitCannotCheckGoAsTheGatewaysOwnUnlessTheyCarryValues) {
  RequestLabel label = retry();
  label.checks = {{.alone = true}};
  const auto submit_unchecked = [&](const Change& change) {
    submit(change, label);
    EXPECT_TRUE(last_sent().key);
    answer({0, 0}, Outcome::unchecked);
    answer({0, 1}, Outcome::unchecked);
    run(1ms);
  };
  submit_unchecked({.power_limit_w = 5, .run = false});
  EXPECT_THAT(results(), Ended(unknown, Reason::key_unchecked));
  submit_unchecked(stop);
  EXPECT_FALSE(last_sent().key.value().alone);
  EXPECT_EQ(last_sent().key.value().shared_until, waived_check.shared_until);
  EXPECT_NE(last_sent().id, label.id);
  EXPECT_EQ(key_part_of(last_sent().id), key_part_of(label.id));
}

TEST_F(Stops, ThatAreMadeAnewCannotDrawTheIdOfTheirFirstAttempt) {
  for (std::uint64_t key = 1; key < 64; key += 2) {
    RequestLabel label = retry();
    label.id = RequestId{key};
    label.checks = {{.alone = true}};
    submit(stop, label);
    for (const Outcome outcome : {Outcome::unchecked, Outcome::on_disk}) {
      answer({0, 0}, outcome);
      answer({0, 1}, outcome);
      run(1ms);
    }
    EXPECT_EQ(static_cast<std::uint64_t>(last_sent().id) >> 63U, 1U);
  }
}

TEST_F(Stops, KeepTheirKeyWhenTheyAreIssuedAgain) {
  RequestLabel label = retry();
  label.checks = {{}};
  submit(stop, label);
  answer({0, 0}, Outcome::expired);
  run(1ms);
  EXPECT_NE(last_sent().id, label.id);
  EXPECT_EQ(key_part_of(last_sent().id), key_part_of(label.id));
}

TEST_F(Stops, ThatAskFirstAreSentIfTheUnitIsSilentAndAreNotEndedByItsLateAnswer) {
  RequestLabel label = retry();
  label.checks = {{.alone = true}};
  label.asks_first = true;
  submit(stop, label);
  const Request question = last_sent();
  EXPECT_EQ(question.expiry, only_ask);
  run(31ms);
  EXPECT_EQ(last_sent().id, label.id);
  EXPECT_EQ(last_sent().expiry, label.expiries[0]);
  for_unit(0, [&](Replica& one) { say(one, Answer{question.id, Outcome::forgotten}); });
  EXPECT_THAT(results(), IsEmpty());
}

TEST_F(Stops, WithAKeyOutlastAnOutageThoughTheUnitIsNewerThanWhatTheGatewaysHaveShared) {
  for_unit(0, [&](Replica& one) { one.report.newest.version.generation = cycle(); });
  RequestLabel label = retry();
  label.checks = {{.shared_until = cycle() - 1}};
  submit(stop, label);
  run(500ms);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
    answer({0, index}, Outcome::forgotten);
  run(1ms);
  EXPECT_THAT(results(), IsEmpty());
  EXPECT_GT(last_sent().expiry, cycle());
}

TEST_F(Stops, GoAheadOfValuesThatHaveAConditionAndSayIfThoseConflict) {
  gateway.submit({.turbines = {0}, .change = {.power_limit_w = 5, .run = false}, .seen = {{1}}},
                 now);
  run(1ms);
  EXPECT_EQ(last_sent().change, stop);
  answer({0, 0}, Outcome::on_disk);
  answer({0, 1}, Outcome::on_disk);
  run(1ms);
  EXPECT_EQ(last_sent().change, Change{.power_limit_w = 5});
  EXPECT_EQ(last_sent().seen, Revision{1});
  answer({0, 0}, Outcome::conflict);
  answer({0, 1}, Outcome::conflict);
  const Result result = gateway.take_finished().at(0).result;
  EXPECT_THAT(result.turbines, Ended(saved, Reason::conflict));
  EXPECT_FALSE(result.succeeded());
}

TEST_F(Stops, AreNotSavedByTheAnswersToAnotherRequestWithTheirId) {
  submit(less_power, retry());
  const Request other = last_sent();
  submit(stop, retry());
  for_unit(0, [&](Replica& one) {
    say(one,
        Answer{.request = other.id, .outcome = Outcome::on_disk, .receipt = receipt_id_of(other)});
  });
  const std::vector<Finished> finished = gateway.take_finished();
  ASSERT_THAT(finished, SizeIs(1));
  EXPECT_EQ(finished[0].result.change, less_power);
}

TEST_F(Requests, HaveIdsThatDependOnASecret) {
  const auto first_id = [&](const SiteKey& key) {
    Gateway other{gateway_node_config_of(0, schedule, key, os::installed_laws()), Incarnation{7}};
    other.submit({{0}, {.power_limit_w = -1}}, now);
    other.advance(now);
    return other.take_finished().at(0).result.id;
  };
  EXPECT_NE(first_id({1}), first_id({2}));
}

TEST_F(Requests, DoNotTakeTheirExpiryFromAReplicaWhoseReportsAreSlow) {
  replica(0, 2).offset_cycles = -60;
  run(1s);
  submit(less_power);
  EXPECT_EQ(replica(0, 0).requests.at(0).expiry, cycle() + lifetime_cycles);
}

TEST_F(Stops, DoNotTakeTheirExpiryFromASlowReplicaInAnOutage) {
  replica(0, 2).offset_cycles = -200;
  run(1s);
  replica(0, 0).decides = replica(0, 1).decides = false;
  for (const bool has_slow_link_shown_it : {false, true}) {
    replica(0, 2).decides = !has_slow_link_shown_it;
    run(200ms);
    EXPECT_EQ(view(0).cycle, cycle());
  }
}

TEST_F(Stops, AreRefusedForLackOfAMajorityOnlyIfTheTurbineIsLatched) {
  Latch& latch = replica(0, 2).report.sample.feedback.latch;
  latch = {cycle(), StopCause::no_majority, /*recoverable=*/true};
  lose_majority();
  submit(stop);
  EXPECT_THAT(results(), IsEmpty());
  EXPECT_THAT(replica(0, 2).requests, SizeIs(1));

  latch.recoverable = false;
  run(100ms);
  submit(stop);
  EXPECT_THAT(results(), Ended(refused, Reason::no_majority));
}

TEST_F(Requests, ThatMeetTheirOwnRetryShareItsAnswers) {
  const RequestLabel label = retry();
  submit(less_power, label);
  submit(less_power, label);
  answer({0, 0}, Outcome::on_disk);
  answer({0, 1}, Outcome::on_disk);
  EXPECT_THAT(results(), SizeIs(2));
}

TEST_F(Requests, TakeTheirExpiryFromReplicasThatDecide) {
  replica(0, 2).decides = false;
  replica(0, 2).offset_cycles = 500;
  run(1s);
  submit(less_power);
  EXPECT_EQ(replica(0, 0).requests.at(0).expiry, cycle() + lifetime_cycles);
}

TEST_F(Requests, ForSeveralTurbinesExpireByEachUnitsOwnCycle) {
  for_unit(1, [](Replica& one) { one.offset_cycles = 200; });
  run(100ms);
  gateway.submit({{0, 1}, less_power}, now);
  const std::vector<Cycle> for_clients = expiries_for(every_turbine(2), gateway.view().cycles(now));
  run(1ms);
  EXPECT_EQ(replica(0, 0).requests.at(0).expiry, cycle() + lifetime_cycles);
  EXPECT_EQ(replica(1, 0).requests.at(0).expiry, cycle() + 200 + lifetime_cycles);
  EXPECT_THAT(for_clients, testing::ElementsAre(replica(0, 0).requests[0].expiry,
                                                replica(1, 0).requests[0].expiry));
}

TEST(AChangeForSeveralTurbines, KeepsNoUnitWaitingLongForItsStartCycle) {
  for (std::int64_t lag = 0; lag < 2 * lifetime_cycles; ++lag) {
    ScriptedArray array;
    array.for_unit(1, [lag](auto& one) { one.offset_cycles = -lag; });
    array.run(ScriptedArray::warm_up);
    array.gateway.submit({{0, 1}, less_power}, array.now);
    array.run(1ms);
    const Request behind = array.replica(1, 0).requests.at(0);
    EXPECT_LE(behind.start - (behind.expiry - lifetime_cycles), 19) << lag;
    const Cycle named = array.replica(0, 0).requests.at(0).start;
    EXPECT_EQ(behind.start, named <= behind.expiry ? named : named - lag + 2) << lag;
  }
}

TEST(AChangeForSeveralTurbines, StartsJustAfterTheMomentNamedAtUnitsThatAreAnHourApartAndSaysSo) {
  for (const std::int64_t offset : {-360'000, 360'000}) {
    ScriptedArray array{3};
    for (const TurbineId turbine : every_turbine(3)) {
      const std::int64_t own = 400'000 + (turbine == 2 ? offset : 0);
      array.for_unit(turbine, [own](auto& one) { one.offset_cycles = own; });
    }
    array.run(ScriptedArray::warm_up);
    const Cycle named = array.view(0).cycle + 30;
    array.gateway.submit({.turbines = {0, 1, 2}, .change = less_power, .start = named}, array.now);
    array.run(1ms);
    EXPECT_EQ(array.replica(0, 0).requests.at(0).start, named);
    EXPECT_EQ(array.replica(2, 0).requests.at(0).start, named + offset + 2);
    for (const TurbineId turbine : every_turbine(3)) {
      const Cycle start = array.replica(turbine, 0).requests.at(0).start;
      for (ReplicaIndex index = 0; index < 2; ++index) {
        array.answer({turbine, index}, Outcome::on_disk, Revision{5}, start);
      }
    }
    const Result sent = array.gateway.take_finished().at(0).result;
    const Result read = result_from(to_json(sent)).value();
    EXPECT_FALSE(read.is_late(read.turbines[0]));
    EXPECT_TRUE(read.is_late(read.turbines[2])) << offset;
  }
}

TEST(AChangeForSeveralTurbines, StartsNoEarlierThanNamedAtAUnitThatIsALittleBehind) {
  for (const std::int64_t behind : {10, 20, 60}) {
    ScriptedArray array{3};
    for (const TurbineId turbine : every_turbine(3)) {
      const std::int64_t own = 400'000 - (turbine == 2 ? behind : 0);
      array.for_unit(turbine, [own](auto& one) { one.offset_cycles = own; });
    }
    array.run(ScriptedArray::warm_up);
    const Cycle named = array.view(0).cycle + 30;
    array.gateway.submit({.turbines = {0, 1, 2}, .change = less_power, .start = named}, array.now);
    array.run(1ms);
    const Cycle start = array.replica(2, 0).requests.at(0).start;
    EXPECT_GE(start, named - behind) << behind;
    for (ReplicaIndex index = 0; index < 2; ++index) {
      for (const TurbineId turbine : every_turbine(3))
        array.answer({turbine, index}, Outcome::on_disk, Revision{5}, turbine == 2 ? start : named);
    }
    const Result result = array.gateway.take_finished().at(0).result;
    EXPECT_EQ(result.is_late(result.turbines[2]), start != named) << behind;
  }
}

TEST(AChangeForSeveralTurbines, IsBroughtForwardOnlyForUnitsThatWouldWait) {
  const auto start_with = [](std::uint64_t one, std::uint64_t other) {
    const std::array cycles{Cycle{1000}, Cycle{1000}, Cycle{1000}, Cycle{one}, Cycle{other}};
    return start_for({every_turbine(cycles.size()), less_power}, cycles);
  };
  const Cycle usual = start_with(1000, 1000);
  EXPECT_EQ(start_with(990, 5000), usual);
  EXPECT_EQ(start_with(952, 0), usual);
  EXPECT_EQ(start_with(953, 0), usual - 37);
  EXPECT_EQ(start_with(970, 1000), usual - 20);
  EXPECT_EQ(start_with(940, 970), usual - 50);
}

TEST(AChangeForSeveralTurbines, LeavesTimeForAResendUnlessItIsALargeFarmsPowerLimit) {
  const auto lead_of = [](std::size_t turbines, const Change& change) {
    const Cycle now{1000};
    return start_for({every_turbine(turbines), change}, std::vector(turbines, now)) - now;
  };
  EXPECT_EQ(lead_of(24, less_power), 8);
  EXPECT_EQ(lead_of(400, {.power_limit_w = 1'000, .run = true}), 8);
  EXPECT_EQ(lead_of(400, less_power), 4);
  EXPECT_EQ(lead_of(10'000, less_power), 4);
}

TEST_F(Requests, ThatExpireEarlyAtOneUnitDoNotStartEarlyThere) {
  const RequestLabel label{RequestId{42}, {cycle() + lifetime_cycles, cycle() + 20}};
  gateway.submit({.turbines = {0, 1}, .change = less_power, .label = label, .start = cycle() + 15},
                 now);
  run(1ms);
  EXPECT_EQ(replica(1, 0).requests.at(0).start, cycle() + 15);
}

TEST_F(Requests, ThatAreRepeatedNameTheStartOfTheirFirstAttempt) {
  const Cycle first_start = cycle() - 10;
  const RequestLabel label{RequestId{42}, {cycle() + 25, cycle() + 25}};
  gateway.submit({.turbines = {0, 1}, .change = less_power, .label = label}, now);
  run(1ms);
  for (ReplicaIndex index = 0; index < 2; ++index) {
    answer({0, index}, Outcome::on_disk, Revision{5}, first_start);
    answer({1, index}, Outcome::on_disk, Revision{5}, replica(1, 0).requests.at(0).start);
  }
  const Result result = gateway.take_finished().at(0).result;
  EXPECT_EQ(result.start, first_start);
  EXPECT_FALSE(result.is_late(result.turbines[0]));
  EXPECT_TRUE(result.is_late(result.turbines[1]));
}

TEST_F(Requests, AreSentWhenTheFirstReplicaToReportAfterASilenceIsAFailedOne) {
  replica(0, 2).decides = false;
  run(300ms);
  for_unit(0, [](Replica& one) { one.reports = false; });
  run(2s);
  replica(0, 2).reports = true;
  run(100ms);
  submit(less_power);
  EXPECT_THAT(replica(0, 0).requests, SizeIs(1));
}

TEST_F(Requests, ForABusyTurbineAreRefusedUnlessTheyStopIt) {
  for (std::size_t sent = 0; sent <= 96; ++sent) submit(less_power);
  EXPECT_THAT(results(), Ended(refused, Reason::busy));
  gateway.submit({{0}, {.run = false}}, now);
  run(1ms);
  EXPECT_THAT(results(), IsEmpty());
  EXPECT_THAT(replica(0, 0).requests,
              testing::Contains(testing::Field(&Request::change, Change{.run = false})));
}

class OrdersToRun : public Requests {
 protected:
  static constexpr StopId stop{77};

  // Reports leave at once, and every 100 ms from then.
  OrdersToRun() { now += 50ms; }

  void save_stop(ReplicaIndex index) { replica(0, index).report.saved_stop = {stop}; }

  StopId known_stop(LocalTime arrived, std::optional<RequestLabel> label = std::nullopt) {
    gateway.submit(
        {.turbines = {0}, .change = {.run = true}, .label = std::move(label), .arrived = arrived},
        now);
    run(1ms);
    return replica(0, 0).requests.back().known_stop;
  }

  StopId known_stop_of(const Submission& order) {
    gateway.submit(order, now);
    run(1ms);
    return replica(0, 0).requests.back().known_stop;
  }

  // For an order that comes now, while the gateways are connected.
  StopId known_stop_under(KeyTable& keys, Hash key, std::vector<KnownStops> named = {}) {
    const Submission order{
        .turbines = {0}, .change = {.run = true}, .known_stops = std::move(named)};
    for (int round = 0; round < 2; ++round) keys.advance(now, now);
    keys.claim(key, {}, order, now);
    keys.mark_shared(key);
    return known_stop_of(keys.labelled(order, key).value());
  }
};

TEST_F(OrdersToRun, NameOnlyAStopThatTwoDisksHeldWhenTheyArrived) {
  save_stop(0);
  run(100ms);
  const LocalTime on_one_disk = now - 1ms;
  save_stop(1);
  run(1ms);
  EXPECT_EQ(known_stop(now), stop);
  EXPECT_EQ(known_stop(on_one_disk), StopId{});
}

TEST_F(OrdersToRun, NameNoStopThatIsReportedLater) {
  const LocalTime arrived = now - 1ms;
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}}) save_stop(index);
  run(1ms);
  EXPECT_EQ(known_stop(arrived), StopId{});
}

TEST_F(OrdersToRun, ThatAreRetriesAreNotDatedByTheirExpiry) {
  const RequestLabel from_a_cycle_too_high{RequestId{42}, {cycle() + 20 + lifetime_cycles}};
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}}) save_stop(index);
  run(100ms);
  EXPECT_EQ(known_stop(now, from_a_cycle_too_high), StopId{});
}

TEST_F(OrdersToRun, ThatAreRetriesNameTheStopThatTheirLabelKnew) {
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}}) save_stop(index);
  run(100ms);
  EXPECT_EQ(known_stop_of({.turbines = {0},
                           .change = {.run = true},
                           .label = retry(),
                           .known_stops = {{StopId{76}}}}),
            StopId{76});
}

TEST_F(OrdersToRun, ThatAreRetriesRelyOnTheirRevisionAndGeneration) {
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}}) save_stop(index);
  configure(0, {.format = newest_format});
  run(100ms);
  Submission order{{0}, {.run = true}, retry(), {Revision{4}}};
  order.seen_in = {GenerationId{1}};
  EXPECT_EQ(known_stop_of(order), stop);
}

TEST_F(OrdersToRun, WithARevisionButNoGenerationAreToldWhatToSend) {
  configure(0, {.format = newest_format});
  for_unit(0, [](Replica& it) { it.report.newest = {{{900}, {1}}, {}, {}, {}, GenerationId{1}}; });
  run(100ms);
  known_stop_of({.turbines = {0}, .change = {.run = true}, .seen = {Revision{3}}});
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}}) {
    answer({0, index}, Outcome::conflict);
  }
  EXPECT_THAT(gateway.take_finished().at(0).result.turbines.at(0).detail,
              testing::HasSubstr("if_generation"));
}

TEST_F(OrdersToRun, ThatAreBothStaleAndLockedAreRefusedAsLockedOnceTwoReplicasSaySo) {
  known_stop_of({.turbines = {0}, .change = {.run = true}, .seen = {Revision{3}}});
  const Answer both{
      .request = replica(0, 0).requests.back().id, .outcome = Outcome::conflict, .locked = true};
  say(replica(0, 0), both);
  EXPECT_TRUE(gateway.take_finished().empty());
  say(replica(0, 1), both);
  EXPECT_EQ(gateway.take_finished().at(0).result.turbines.at(0).reason, Reason::locked);
}

TEST_F(OrdersToRun, ThatWaitedAtABridgeNameTheStopThatItKnewEvenAtTheFirstAttempt) {
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}}) save_stop(index);
  run(100ms);
  RequestLabel label = retry();
  label.first_attempt = true;
  EXPECT_EQ(known_stop_of({.turbines = {0},
                           .change = {.run = true},
                           .label = label,
                           .known_stops = {{StopId{76}}}}),
            StopId{76});
}

TEST_F(OrdersToRun, ThatRepeatAKeyWhichAnOlderBuildClaimedNameNoStop) {
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}}) save_stop(index);
  run(100ms);
  KeyTable keys{0, 2, gateway.view()};
  keys.observe(
      {.key = Hash{1}, .gateway = 1, .expiries = {cycle() + 20}, .shared_until = {cycle()}}, now);
  EXPECT_EQ(known_stop_under(keys, Hash{1}), StopId{});
}

// No gateway knows of the first attempt, which may have reached one before the stop.
TEST_F(OrdersToRun, UnderAKeyNameOnlyTheStopThatTheirBodyDoes) {
  KeyTable keys{0, 2, gateway.view()};
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}}) save_stop(index);
  run(100ms);
  EXPECT_EQ(known_stop_under(keys, Hash{1}), StopId{});
  EXPECT_EQ(known_stop_under(keys, Hash{2}, {{stop}}), stop);
}

TEST_F(Requests, WithAKeyAreNotClaimedForAnHourAfterAUseWhoseClaimIsLost) {
  const Submission order{{0}, less_power};
  const Cycle used = cycle();
  for_unit(0, [&](Replica& one) { one.report.isolated_use = {.gateway = 1, .latest = used}; });
  run(200ms);
  KeyTable lost{0, 2, gateway.view()};
  KeyTable kept{0, 2, gateway.view()};
  kept.observe({.gateway = 1, .expiries = {used + 40}, .turbines = {0}}, now);
  for (int round = 0; round < 2; ++round) {
    lost.advance(now, now);
    kept.advance(now, now);
  }
  EXPECT_NE(kept.claim(Hash{1}, {}, order, now), nullptr);
  EXPECT_EQ(lost.claim(Hash{1}, {}, order, now), nullptr);
  EXPECT_NE(lost.claim(Hash{2}, {}, {{1}, less_power}, now), nullptr);

  for_unit(0, [](Replica& one) { one.offset_cycles = key_lifetime / 10ms; });
  run(100ms);
  EXPECT_NE(lost.claim(Hash{1}, {}, order, now), nullptr);
}

// The old disk has another claim, whose lifetime covers the cycle of the use.
TEST_F(Requests, WithAKeyAreNotClaimedUnlessTheVeryClaimThatWasUsedIsKnown) {
  const Submission order{{0}, less_power};
  const auto restarted = [&] {
    KeyTable keys{0, 2, gateway.view()};
    for (int round = 0; round < 2; ++round) keys.advance(now, now);
    return keys;
  };
  KeyTable first = restarted();
  const KeyClaim copied = *first.claim(Hash{1}, {}, order, now);
  const KeyClaim used = *first.claim(Hash{2}, {}, order, now);
  KeyUse use;
  for (const Hash key : {Hash{2}, Hash{1}}) {
    run(10ms);
    use = use.merged_with(
        KeyUse::of(first.labelled(order, key).value().label.value().checks[0], cycle()));
  }
  for_unit(0, [&](Replica& one) { one.report.isolated_use = use; });
  run(200ms);

  KeyTable from_old_disk = restarted();
  from_old_disk.observe(copied, now);
  EXPECT_EQ(from_old_disk.claim(Hash{2}, {}, order, now), nullptr);
  from_old_disk.observe(used, now);
  EXPECT_NE(from_old_disk.claim(Hash{3}, {}, order, now), nullptr);

  KeyTable after_expiry = restarted();
  after_expiry.observe(first.reach());
  after_expiry.observe(first.review_used_claims(now));
  EXPECT_NE(after_expiry.claim(Hash{3}, {}, order, now), nullptr);
}

// The gateway and replica 0 have disks from a history whose cycles were later.
TEST_F(Requests, WithAKeyAreNotClaimedIfOnlyOneReplicaShowsALaterClaimThatIsKnown) {
  const Submission order{{0}, less_power};
  KeyTable keys{0, 2, gateway.view()};
  for (int round = 0; round < 2; ++round) keys.advance(now, now);
  const ClaimId known = keys.claim(Hash{1}, {}, order, now)->ids.at(0);
  const ClaimId lost = ClaimId::of(known.made_in() - 5, 1);
  ClaimId next = known;
  for_unit(0, [&](Replica& one) {
    one.report.isolated_use = {0, cycle(), {std::exchange(next, lost)}};
  });
  run(200ms);
  EXPECT_EQ(keys.claim(Hash{2}, {}, order, now), nullptr);
}

// Gateway 0 used a key for turbine 0 while it was alone, and has lost the claim with its disk.
class ALostClaim : public testing::Test, protected ScriptedArray {
 protected:
  ALostClaim() {
    for_unit(0, [&](Replica& one) { one.report.isolated_use = {.latest = cycle()}; });
  }

  void hear_turbine(bool is_heard) {
    for_unit(0, [&](Replica& one) { one.reports = is_heard; });
    run(1s);
  }

  const KeyClaim* claim(std::uint64_t key, const Submission& order) {
    for (int round = 0; round < 2; ++round) keys.advance(now, now);
    return keys.claim(Hash{key}, {}, order, now);
  }

  KeyTable keys{0, 2, gateway.view()};
};

TEST_F(ALostClaim, IsNotForgottenBetweenAPowerCutAndTheColdStart) {
  for_unit(0, [](Replica& one) {
    one.offset_cycles = key_lifetime / 10ms;
    one.decides = false;
  });
  hear_turbine(true);
  EXPECT_EQ(claim(1, {{0}, less_power}), nullptr);
}

TEST_F(ALostClaim, IsNotForgottenWhileOnlyAReplicaWithANewDiskHasShownTheColdStart) {
  for_unit(0, [](Replica& one) {
    one.offset_cycles = key_lifetime / 10ms;
    one.decides = false;
  });
  hear_turbine(true);
  for_unit(0, [](Replica& one) { one.reports = false; });
  Replica& emptied = replica(0, 1);
  emptied.reports = emptied.decides = true;
  emptied.report.isolated_use = {};
  emptied.report.newest.version.generation = cycle() + emptied.offset_cycles;
  run(1s);
  EXPECT_EQ(claim(1, {{0}, less_power}), nullptr);
}

TEST_F(ALostClaim, IsNotAgedByALeapOfTheCycles) {
  for_unit(0, [&](Replica& one) {
    one.offset_cycles = key_lifetime / 10ms;
    one.report.isolated_use.leapt_to = cycle() + one.offset_cycles;
  });
  hear_turbine(true);
  EXPECT_EQ(claim(1, {{0}, less_power}), nullptr);
}

TEST_F(ALostClaim, IsNotForgottenWhileItsUnitIsSilent) {
  hear_turbine(true);
  hear_turbine(false);
  EXPECT_EQ(claim(1, {{0}, less_power}), nullptr);
}

TEST_F(ALostClaim, IsNeitherRepeatedNorExplainedByAClaimForAUnitThatWasNeverHeard) {
  hear_turbine(false);
  EXPECT_EQ(claim(1, {{0}, less_power}), nullptr);
  const KeyClaim* both = claim(2, {{0, 1}, less_power});
  ASSERT_NE(both, nullptr);
  EXPECT_LT(both->expiries[0], cycle());
  EXPECT_GT(both->expiries[1], cycle());
  const KeyClaim* stop = claim(3, {{0, 1}, {.run = false}});
  ASSERT_NE(stop, nullptr);
  EXPECT_GT(stop->expiries[0], cycle());

  hear_turbine(true);
  EXPECT_EQ(claim(4, {{0}, less_power}), nullptr);
}

TEST_F(ALostClaim, IsNotTakenForAnHourOldBecauseAPowerCutHasAddedAnHourOfCycles) {
  for_unit(0, [&](Replica& one) {
    one.offset_cycles = 1h / 10ms;
    one.report.newest.version.generation = cycle() + one.offset_cycles;
  });
  hear_turbine(true);
  EXPECT_EQ(claim(1, {{0}, less_power}), nullptr);

  for_unit(0, [&](Replica& one) { one.offset_cycles += key_lifetime / 10ms; });
  hear_turbine(true);
  EXPECT_NE(claim(1, {{0}, less_power}), nullptr);
}

TEST_F(Requests, ToRestartDoNotNameALaterStopThoughTheTurbinesClockHasJumpedSince) {
  const LocalTime arrived = now;
  for_unit(0, [&](Replica& one) {
    one.report.sample.feedback.latch = {cycle() + 2, StopCause::watchdog};
    one.offset_cycles = 100;
  });
  run(100ms);
  gateway.submit({.turbines = {0}, .change = restart, .arrived = arrived}, now);
  run(1ms);
  EXPECT_THAT(results(), Ended(refused, Reason::other_stop));
}

TEST_F(Requests, ToRestartDoNotNameAStopThatLatchedAfterTheyArrived) {
  const LocalTime arrived = now;
  for_unit(0, [&](Replica& one) {
    one.report.sample.feedback.latch = {cycle() + 2, StopCause::watchdog};
  });
  run(100ms);
  gateway.submit({.turbines = {0}, .change = restart, .arrived = arrived}, now);
  run(1ms);
  EXPECT_THAT(results(), Ended(refused, Reason::other_stop));
}

TEST_F(Requests, ToRestartNameTheLatchedStopAndNoOther) {
  for_unit(0, [](Replica& one) {
    one.report.sample.feedback.latch = {{990}, StopCause::watchdog};
  });
  run(100ms);
  submit({.release_stop = Cycle{500}});
  EXPECT_THAT(results(), Ended(refused, Reason::other_stop));
  submit(restart);
  EXPECT_EQ(replica(0, 0).requests.at(0).change.release_stop, Cycle{990});
}

TEST_F(Requests, ToRestartForOneCauseSkipATurbineWithAnother) {
  gateway.witness().load({});
  const auto restart_unproven = [&](StopCause shown) {
    for_unit(0, [](Replica& one) { one.report.sample.feedback = {.run = RunId{1}}; });
    run(100ms);
    for_unit(0, [&](Replica& one) { one.report.sample.feedback.latch = {{990}, shown}; });
    run(100ms);
    gateway.submit({.turbines = {0}, .change = restart, .cause = StopCause::unproven}, now);
    run(1ms);
  };
  restart_unproven(StopCause::overspeed);
  EXPECT_THAT(results(), Ended(refused, Reason::other_cause));
  EXPECT_TRUE(replica(0, 0).requests.empty());
  restart_unproven(StopCause::unproven);
  EXPECT_EQ(replica(0, 0).requests.at(0).change.release_stop, Cycle{990});
}

TEST_F(Requests, ToRestartTheUnprovenSkipATurbineWhoseDiskHasLostATrip) {
  gateway.witness().load({});
  const auto show = [&](Latch latch, RunId shown) {
    for_unit(0, [&](Replica& one) {
      one.report.sample.feedback.latch = latch;
      one.report.sample.feedback.run = shown;
    });
    run(200ms);
  };
  const auto lose_disk_and_restart = [&](Cycle stop) {
    show({}, RunId{});
    show({stop, StopCause::unproven}, RunId{2});
    gateway.submit({.turbines = {0}, .change = restart, .cause = StopCause::unproven}, now);
    run(1ms);
  };
  show({{980}, StopCause::overspeed}, RunId{1});
  lose_disk_and_restart({990});
  EXPECT_THAT(results(), Ended(refused, Reason::other_cause));
  EXPECT_EQ(gateway.view().turbine(0, now).earlier_cause, StopCause::overspeed);
  show({}, RunId{2});
  lose_disk_and_restart({995});
  EXPECT_EQ(replica(0, 0).requests.at(0).change.release_stop, Cycle{995});
}

TEST_F(Requests, ToRestartDoNotReportAStopThatAnEarlierAttemptMayNotHaveNamed) {
  for_unit(0, [](Replica& one) {
    one.report.sample.feedback.latch = {{990}, StopCause::watchdog};
  });
  run(100ms);
  const auto stop_reported = [&](std::optional<RequestLabel> label) {
    submit(restart, std::move(label));
    answer({0, 0}, Outcome::on_disk);
    answer({0, 1}, Outcome::on_disk);
    return results().at(0).released_stop;
  };
  EXPECT_EQ(stop_reported(std::nullopt), Cycle{990});
  EXPECT_EQ(stop_reported(retry()), Cycle{});
}

TEST_F(Requests, ToRestartDuringARideThroughNameItsStopInCaseItLatches) {
  const Latch riding{{990}, StopCause::watchdog, true};
  for_unit(0, [&](Replica& one) { one.report.sample.feedback.latch = riding; });
  run(100ms);
  submit(restart);
  EXPECT_EQ(replica(0, 0).requests.at(0).change.release_stop, riding.since);
}

TEST_F(Requests, ToRestartLeaveARunningTurbineAlone) {
  submit(restart);
  EXPECT_THAT(results(), Ended(refused, Reason::not_stopped));
  submit(restart, retry());  // its first attempt may be why the turbine runs
  EXPECT_THAT(results(), Ended(unknown, Reason::not_stopped));
  EXPECT_THAT(replica(0, 0).requests, IsEmpty());
}

TEST_F(Requests, ToForceAColdStartMustNameTheNewestVersionOfABlockedUnit) {
  const Version newest{Cycle{900}, Revision{8}};
  replica(0, 1).report.newest.version = newest;
  run(100ms);
  EXPECT_FALSE(gateway.force_cold_start(0, newest, now));

  replica(0, 0).reports = false;
  for_unit(0, [](Replica& one) {
    one.decides = false;
    one.report.blocked_by = ColdStartBlock::replica_missing;
  });
  run(1s);
  EXPECT_FALSE(gateway.force_cold_start(0, {Cycle{900}, Revision{7}}, now));
  EXPECT_TRUE(gateway.force_cold_start(0, newest, now));
  run(1ms);
  ASSERT_THAT(replica(0, 2).overrides, SizeIs(1));
  EXPECT_EQ(replica(0, 2).overrides[0].seen, newest);
}

TEST(AGatewayThatHasJustStarted, HoldsRequestsUntilTheUnitReports) {
  ScriptedArray array;
  array.for_unit(1, [](auto& one) { one.reports = false; });
  array.gateway.submit({{0, 1}, less_power}, array.now);
  array.run(ScriptedArray::warm_up);
  array.answer({0, 0}, Outcome::on_disk);
  array.answer({0, 1}, Outcome::on_disk);
  array.run(1s);

  const Result result = array.gateway.take_finished().at(0).result;
  EXPECT_THAT(std::vector{result.turbines.at(0)}, Ended(saved, Reason::none));
  EXPECT_THAT(std::vector{result.turbines.at(1)}, Ended(refused, Reason::unheard));
  EXPECT_THAT(array.replica(1, 0).requests, IsEmpty());
}

TEST(AnArrayWideRequest, LeavesInOneTurnBehindStopsAndSingleOrders) {
  ScriptedArray array{400};
  array.run(ScriptedArray::warm_up);
  const std::uint64_t before = array.gateway.traffic().sent;
  array.gateway.submit({every_turbine(400), curtailment(50, reference_model)}, array.now);
  array.gateway.submit({{399}, less_power}, array.now);
  array.gateway.submit({{399}, {.run = false}}, array.now);
  array.run(1ms);
  EXPECT_EQ(array.gateway.traffic().sent - before, 400 * 3);
  const auto& requests = array.replica(399, 0).requests;
  ASSERT_THAT(requests, SizeIs(3));
  EXPECT_EQ(requests[0].change, Change{.run = false});
  EXPECT_EQ(requests[1].change, less_power);
  EXPECT_EQ(requests[2].id, array.replica(0, 0).requests.at(0).id);

  array.run(60ms);
  EXPECT_THAT(array.replica(0, 0).requests, SizeIs(1)) << "a copy could not make its start";
}

}  // namespace
}  // namespace tidal::gateway
