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
      machines[0].array.answer({1, index}, Outcome::on_disk, Revision{2});
    }
    return answer;
  }

  Duration time_to_stop() {
    const LocalTime sent = machines[0].array.now;
    EXPECT_EQ(post(olga, "setpoints", stop).status, 200);
    return machines[0].array.now - sent;
  }

  const Json stop{{"turbines", {1}}, {"run", false}};
};

TEST_F(AnOrderJustBeforeAPowerCut, ThatStopsATurbineKeepsOldDisksHeld) {
  EXPECT_TRUE(objects_after(stop));
  EXPECT_TRUE(is_held());
}

TEST_F(AnOrderJustBeforeAPowerCut, ThatLowersALimitKeepsOldDisksHeld) {
  EXPECT_TRUE(objects_after({{"turbines", {1}}, {"power_limit_w", 100'000}}));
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
  EXPECT_FALSE(WitnessFile{folder(0)}.load().at(1).values.setpoints.run);
}

TEST_F(AStopsAnswer, WaitsHalfASecondForASaveThatNeverEnds) {
  pass(100ms);
  Witness& witness = machines[0].array.gateway.witness();
  witness.on_latch(0, StopCause::unproven, {});
  ASSERT_TRUE(witness.next_save());
  EXPECT_THAT(time_to_stop(), testing::AllOf(testing::Ge(500ms), testing::Lt(510ms)));
}

TEST_F(AStopsAnswer, DoesNotWaitForAFullDisk) {
  testing::internal::CaptureStderr();
  std::optional<FullDisk> full_disk{std::in_place};
  const Duration first = time_to_stop();
  const Duration second = time_to_stop();
  full_disk.reset();
  testing::internal::GetCapturedStderr();
  EXPECT_LT(std::max(first, second), 10ms);
}

}  // namespace
}  // namespace tidal::gateway
