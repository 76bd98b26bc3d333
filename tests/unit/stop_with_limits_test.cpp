// A stop gets through where the limits beside it must not, and its answer says so.
#include <gmock/gmock.h>

#include "fuzz/insider.hpp"

namespace tidal::fuzz {
namespace {

using gateway::Reason;

class AStopWithALimit : public testing::Test {
 protected:
  AStopWithALimit() {
    unit.perform(Change{.power_limit_w = low_w});
    unit.run(200ms);
  }

  [[nodiscard]] gateway::TurbineView view() const {
    return unit.gateway().view().turbine(Rig::unit, unit.now());
  }

  void hold() {
    unit.gateway().witness() = {0, 1};  // it is not loaded, so it never vouches
    unit.rig().hold_for_locks();
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) unit.perform(Restart{index});
    unit.run(6s);
    ASSERT_TRUE(view().seal.is_held);
  }

  void label(std::int64_t cycles_left) {
    order.label = {RequestId{77}, {view().cycle + cycles_left}};
  }

  gateway::TurbineResult submit() {
    unit.gateway().submit(order, unit.now());
    unit.run(200ms);
    return unit.gateway().take_finished().back().result.turbines.at(0);
  }

  void expect_only_the_stop_twice(Reason reason) {
    const Revision next = view().newest.version.revision + 1;
    for (int attempt = 0; attempt < 2; ++attempt) {
      const gateway::TurbineResult result = submit();
      EXPECT_EQ(result.outcome, RequestOutcome::saved);
      EXPECT_EQ(result.revision, next);
      EXPECT_EQ(result.reason, reason);
      EXPECT_THAT(result.detail, testing::StartsWith("only the stop"));
    }
    EXPECT_FALSE(view().newest.setpoints.run);
    EXPECT_EQ(view().newest.setpoints.power_limit_w, low_w);
  }

  static constexpr std::int32_t low_w = 100'000;
  Insider unit = Insider::running();
  gateway::Submission order{.turbines = {Rig::unit},
                            .change = {.power_limit_w = 500'000, .run = false}};
};

TEST_F(AStopWithALimit, LeavesAHigherOneBehindInAHold) {
  hold();
  label(gateway::lifetime_cycles);
  expect_only_the_stop_twice(Reason::locked);
}

TEST_F(AStopWithALimit, TakesALowerOneAlongInAHold) {
  hold();
  order.change.power_limit_w = low_w / 2;
  EXPECT_TRUE(submit().is_saved_in_full());
  EXPECT_EQ(view().newest.setpoints.power_limit_w, low_w / 2);
}

TEST_F(AStopWithALimit, TakesTheLowerOfTwoAlongInAHoldWhicheverThatIs) {
  const std::int32_t slow_urad_s = view().newest.setpoints.speed_limit_urad_s - 2'000;
  unit.perform(Change{.speed_limit_urad_s = slow_urad_s});
  unit.run(200ms);
  hold();
  const auto expect_twice = [&](const Change& change, const char* taken) {
    order.change = change;
    label(gateway::lifetime_cycles);
    for (int attempt = 0; attempt < 2; ++attempt) {
      const gateway::TurbineResult result = submit();
      EXPECT_EQ(result.reason, Reason::locked);
      EXPECT_THAT(result.detail, testing::StartsWith(taken));
    }
  };
  expect_twice({low_w / 2, slow_urad_s + 1'000, false}, "only the stop and the power limit");
  expect_twice({low_w, slow_urad_s - 1'000, false}, "only the stop and the speed limit");
  EXPECT_EQ(view().newest.setpoints.power_limit_w, low_w / 2);
  EXPECT_EQ(view().newest.setpoints.speed_limit_urad_s, slow_urad_s - 1'000);
}

TEST_F(AStopWithALimit, LeavesItBehindOnceItsExpiryHasPassed) {
  label(-10);
  expect_only_the_stop_twice(Reason::expired);
}

TEST_F(AStopWithALimit, ThatWasTakenWholeGivesThatAnswerToARepeatWhoseSenderHasLeft) {
  label(gateway::lifetime_cycles);
  const Revision first = submit().revision;
  order.deadline.has_sender_left = [] { return true; };
  const gateway::TurbineResult repeat = submit();
  EXPECT_TRUE(repeat.is_saved_in_full());
  EXPECT_EQ(repeat.revision, first);
}

}  // namespace
}  // namespace tidal::fuzz
