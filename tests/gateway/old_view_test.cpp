// A gateway gives no answer from a view that may be older than the call.
#include "gateway/locks_fixture.hpp"
#include "gateway/orders/known_laws.hpp"

namespace tidal::gateway {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class ALaggingGateway : public MaintenanceLocks {
 protected:
  void let_hear(bool hears) {
    machines[1].array.for_unit(1, [&](ScriptedArray::Replica& it) { it.reports = hears; });
  }

  // The unit makes this change while gateway 1 misses a report, and the call follows.
  std::shared_ptr<Answered> call_after(const std::function<void(Report&)>& change,
                                       const std::string& path, const Json& body) {
    pass(200ms);
    let_hear(false);
    report(1, change);
    pass(110ms);
    auto answer = begin(erin, path, body, 1);
    pass(20ms);
    let_hear(true);
    return answer;
  }
};

TEST_F(ALaggingGateway, SwitchesBackALawThatItHasNotSeenReplaced) {
  const Hash first = os::installed_laws()[0].fingerprint;
  const Hash second = os::installed_laws()[1].fingerprint;
  report(1, [](Report& it) { it.configuration_saved = true; });
  switch_law(first, {950});
  const auto replace = [&](Report& it) {
    it.law = it.configuration.law = second;
    it.configuration.since = {960};
  };
  const auto answer =
      call_after(replace, "laws/switch", {{"turbines", {1}}, {"law", law_name(first)}});
  serve(1s);
  EXPECT_EQ(answer->status, 200);
  EXPECT_EQ(unit().law, first);
}

TEST_F(ALaggingGateway, RemovesALockThatItHasNotSeen) {
  const auto lock_unseen = [](Report& it) {
    it.newest.locks.held.push_back(lock_id_of("erin"));
    it.newest.version.revision = {2};
  };
  const auto answer = call_after(lock_unseen, "unlock", one);
  serve(1s);
  EXPECT_EQ(answer->status, 200);
  EXPECT_FALSE(holds("erin"));
}

TEST_F(ALaggingGateway, SendsARestartThatNamesAStopWhichItHasNotSeen) {
  const auto latch = [](Report& it) { it.sample.feedback.latch = {{990}, StopCause::overspeed}; };
  const auto answer = call_after(latch, "restart", {{"turbines", {1}}, {"stop", 990}});
  serve(1s);
  EXPECT_EQ(answer->body["results"][0]["outcome"], "saved");
}

TEST_F(ALaggingGateway, SendsARestartThatHasAnExpiryAtOnceAndThenChecksWhatItSkipped) {
  const auto latch = [](Report& it) { it.sample.feedback.latch = {{990}, StopCause::overspeed}; };
  report(0, latch);
  const Json order{{"turbines", "all"},
                   {"id", "00000000000000a1"},
                   {"first_attempt", true},
                   {"expires_cycle", machines[1].array.cycle().value + 70}};
  const auto answer = call_after(latch, "restart", order);
  EXPECT_THAT(requests(1, 0), testing::Not(IsEmpty()));
  ASSERT_TRUE(decide_until([&] { return answer->status != 0; }, 1));
  EXPECT_EQ(answer->body["results"][0]["outcome"], "saved");
  EXPECT_EQ(answer->body["results"][1]["reason"], "other_stop");
}

TEST_F(ALaggingGateway, ListsAConfirmedLockOrSaysThatItDoesNotKnow) {
  let_hear(false);
  ASSERT_EQ(lock(olga, "divers").body["results"][0]["confirmed"], true);
  pass(110ms);
  EXPECT_EQ(call(1, "GET", "turbines/1").body["locks_unknown"], true);
  EXPECT_EQ(call(1, "GET", "locks").body["unknown"], Json{1});
  let_hear(true);
  pass(100ms);
  EXPECT_THAT(locks(1), SizeIs(1));
  EXPECT_THAT(call(1, "GET", "locks").body["unknown"], IsEmpty());
}

TEST_F(ALaggingGateway, KeepsTheStartOfAnOrderForAUnitWhoseReportsAreLate) {
  ScriptedArray& array = machines[1].array;
  let_hear(false);
  pass(1s);
  ASSERT_TRUE(until([&] { return array.now.time_since_epoch() % 100ms == 1ms; }));
  ScriptedArray::Replica& slow = array.replica(1, 0);
  const Packet frame = slow.endpoint.seal(NodeId::gateway(0), slow.report, array.now).bytes;
  pass(250ms);
  array.gateway.receive(frame, array.now);
  const Cycle start = array.cycle() + 30;
  begin(erin, "setpoints",
        {{"turbines", "all"}, {"power_limit_w", 300'000}, {"start_cycle", start.value}}, 1);
  ASSERT_TRUE(until([&] { return !requests(1, 1).empty(); }));
  EXPECT_EQ(requests(1, 1).back().start, start);
}

}  // namespace
}  // namespace tidal::gateway
