// Whether a gateway's own disk has an order by the time that the order is answered.
#include "gateway/locks_fixture.hpp"

namespace tidal::gateway {
namespace {

class AnOrderJustBeforeAPowerCut : public MaintenanceLocks {
 protected:
  // Whether gateway 0 objects if the unit then comes back on older disks. An order to another
  // turbine comes first, so that the gateways have only just written their files.
  bool objects_after(const Json& order) {
    const SealedState old_disks = disks();
    EXPECT_EQ(post(olga, "setpoints", {{"turbines", {0}}, {"power_limit_w", 1}}).status, 200);
    EXPECT_EQ(post(olga, "setpoints", order).status, 200);
    for (const int gateway : {0, 1}) kill(gateway);
    cold_start_from(old_disks);
    for (const int gateway : {0, 1}) start(gateway, /*waits=*/false);
    wait_until_caught_up();
    serve(1s);
    return unit().seal.objected.contains(0);
  }

  // The replicas say that they have saved the stop, but the frames with their seals are lost.
  std::shared_ptr<Answered> stop_unseen() {
    auto answer = begin(olga, "setpoints", stop);
    EXPECT_TRUE(until([&] { return !requests(0, 1).empty(); }));
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      machines[0].array.replica(1, index).loses_seals = true;
      machines[0].array.answer({1, index}, Outcome::on_disk, Revision{2});
    }
    return answer;
  }

  Duration time_to_stop(unsigned status = 200) {
    const LocalTime sent = machines[0].array.now;
    EXPECT_EQ(post(olga, "setpoints", stop).status, status);
    return machines[0].array.now - sent;
  }

  void hang_disk_of(int gateway) {
    pass(100ms);
    Witness& witness = machines[gateway].array.gateway.witness();
    Report latched;
    latched.sample.feedback.latch = {Cycle{7}, StopCause::unproven};
    witness.on_sample(0, latched, /*is_deciding=*/false);
    ASSERT_TRUE(witness.next_save());
  }

  const Json limit{{"turbines", {1}}, {"power_limit_w", 100'000}};
  const Json stop{{"turbines", {1}}, {"run", false}};
};

TEST_F(AnOrderJustBeforeAPowerCut, ThatStopsATurbineKeepsOldDisksHeld) {
  EXPECT_TRUE(objects_after(stop));
  EXPECT_TRUE(is_held());
}

TEST_F(AnOrderJustBeforeAPowerCut, ThatLowersALimitKeepsOldDisksHeld) {
  EXPECT_TRUE(objects_after(limit));
  EXPECT_TRUE(is_held());
}

class AStopsAnswer : public AnOrderJustBeforeAPowerCut {};

TEST_F(AStopsAnswer, WaitsForNoPauseBetweenSaves) {
  for (int count = 0; count < 3; ++count) EXPECT_LT(time_to_stop(), 10ms);
}

TEST_F(AStopsAnswer, WaitsForTheNextReportIfTheSealsAreLost) {
  const auto answer = stop_unseen();
  pass(200ms);
  EXPECT_EQ(answer->status, 0);
  report(1, [](Report& it) {
    it.newest.version.revision = {2};
    it.newest.setpoints.run = false;
    count_change(it.seal);
  });
  pass(110ms);
  EXPECT_EQ(answer->status, 200);
  EXPECT_FALSE(WitnessFile{folder(0)}.load().at(1).entry.values.setpoints.run);
}

TEST_F(AStopsAnswer, IsUnknownAfterHalfASecondIfNoGatewaysSaveEnds) {
  for (const int gateway : {0, 1}) hang_disk_of(gateway);
  EXPECT_THAT(time_to_stop(504), testing::AllOf(testing::Ge(500ms), testing::Lt(510ms)));
  EXPECT_FALSE(unit().newest.setpoints.run);
}

TEST_F(AStopsAnswer, RestsOnAnotherGatewaysCopyIfItsOwnDiskHangs) {
  hang_disk_of(0);
  EXPECT_LT(time_to_stop(), 200ms);
  EXPECT_FALSE(WitnessFile{folder(1)}.load().at(1).entry.values.setpoints.run);
}

TEST_F(AStopsAnswer, IsUnknownAtOnceIfEveryGatewaysDiskIsFull) {
  tells_every_gateway = true;
  testing::internal::CaptureStderr();
  std::optional<FullDisk> full_disk{std::in_place};
  const Duration first = time_to_stop(504);
  const Duration second = time_to_stop(504);
  full_disk.reset();
  testing::internal::GetCapturedStderr();
  EXPECT_LT(std::max(first, second), 10ms);
}

class AnUnwitnessedOrder : public AnOrderJustBeforeAPowerCut {
 protected:
  AnUnwitnessedOrder() {
    for (const int gateway : {0, 1}) hang_disk_of(gateway);
  }
};

TEST_F(AnUnwitnessedOrder, ThatLocksIsAppliedAndUnknown) {
  EXPECT_EQ(lock(olga, "divers").body["results"][0]["reason"], "unwitnessed");
  EXPECT_TRUE(holds("olga"));
}

TEST_F(AnUnwitnessedOrder, IsNotReplayedAsSavedToARepeatOfItsKey) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    const auto answer = ask(0, {"POST",
                                "/api/v1/setpoints",
                                {{"Authorization", "Bearer " + olga}, {"Idempotency-Key", "k"}},
                                limit.dump()});
    ASSERT_TRUE(decide_until([&] { return answer->status != 0; }));
    EXPECT_EQ(answer->body["results"][0]["outcome"], "unknown");
  }
  EXPECT_EQ(unit().newest.setpoints.power_limit_w, 100'000);
}

TEST_F(AnUnwitnessedOrder, ThatSwitchesTheLawIsNotDoneUntilAGatewayHasSavedIt) {
  report(1, [](Report& it) { it.configuration_saved = true; });
  const auto ask_to_switch = [&] {
    const auto answer = begin(erin, "laws/switch", {{"turbines", {1}}, {"law", "storm_control"}});
    serve(2500ms);
    return *answer;
  };
  EXPECT_THAT(ask_to_switch().body.dump(), testing::HasSubstr("no gateway has it on disk"));
  machines[0].array.gateway.witness().save_finished(true);
  EXPECT_EQ(ask_to_switch().status, 200);
}

TEST_F(AnUnwitnessedOrder, HoldsUpNoStopOnceTheDisksAreKnownToHang) {
  pass(2s);
  EXPECT_LT(time_to_stop(504), 10ms);
}

}  // namespace
}  // namespace tidal::gateway
