// A lock is listed with its own reason and date, whatever crosses it on the way.
#include "gateway/locks_fixture.hpp"

namespace tidal::gateway {
namespace {

using ALocksReason = MaintenanceLocks;

TEST_F(ALocksReason, OutlivesAnUnlockThatWasDecidedBeforeTheLock) {
  lock(olga, "oil change");
  const auto renewed = begin(olga, "lock", {{"turbines", {1}}, {"reason", "divers"}});
  pass(50ms);
  ASSERT_EQ(post(olga, "unlock", one, 1).status, 200);
  ASSERT_TRUE(decide_until([&] { return renewed->status != 0; }));
  ASSERT_EQ(renewed->body["record"]["outcome"], "saved");
  kill(0);
  EXPECT_EQ(locks(1)[0]["reason"], "divers");
  EXPECT_TRUE(locks(1)[0].contains("since_utc_ms"));
}

TEST_F(ALocksReason, IsNotThatOfALockWhichAGatewayApartHasSeenRemoved) {
  lock(olga, "oil change");
  pass(100ms);
  cut(0, 1);
  pass(2s);
  post(olga, "unlock", one);
  pass(500ms);
  lock(olga, "divers");
  EXPECT_EQ(locks(1), Json::parse(R"([{"turbine":1,"holder":"olga","confirmed":true}])"));
  heal();
  pass(3s);
  for (const int gateway : {0, 1}) EXPECT_EQ(locks(gateway)[0]["reason"], "divers");
}

TEST_F(ALocksReason, IsInDoubtAtAGatewayApartOnceTheLocksHaveChangedWithoutIt) {
  lock(olga, "oil change");
  pass(100ms);
  cut(0, 1);
  pass(3s);
  EXPECT_FALSE(locks(1)[0].contains("may_be_outdated"));
  lock(olga, "divers");
  EXPECT_FALSE(locks(0)[0].contains("may_be_outdated"));
  EXPECT_EQ(locks(1)[0]["may_be_outdated"], true);
  EXPECT_THAT(post(otto, "setpoints", {{"turbines", {1}}, {"run", true}}, 1).body.dump(),
              testing::HasSubstr("may be outdated"));
  heal();
  pass(3s);
  EXPECT_EQ(locks(1), locks(0));
}

}  // namespace
}  // namespace tidal::gateway
