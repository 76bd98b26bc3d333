#include <gtest/gtest.h>

#include <vector>

#include "os/shell/roaming_permit.hpp"

namespace tidal::os {
namespace {

TEST(RoamingPermits, LetOnlySomeOfManyLateControllersRoamUntilTheirTermEnds) {
  RoamingPermits all{};
  std::vector<RoamingPermit> controllers(1200, RoamingPermit{all, 20});
  const auto roaming_at = [&](Duration now) {
    return std::ranges::count_if(controllers,
                                 [&](auto& each) { return each.holds(LocalTime{now}); });
  };
  EXPECT_EQ(roaming_at(1s), 160);
  EXPECT_EQ(roaming_at(1100ms), 160);
  EXPECT_FALSE(controllers.back().holds(LocalTime{1200ms}));
  EXPECT_TRUE(controllers.back().holds(LocalTime{1300ms}));
}

TEST(RoamingPermits, AreNotNeededJustAfterARescueAndAreNotLostToAStrayWrite) {
  RoamingPermits all{};
  std::ranges::fill(all, LocalTime{1100ms});
  RoamingPermit rescued{all, 1};
  rescued.note_rescue(LocalTime{1s});
  EXPECT_TRUE(rescued.holds(LocalTime{1s}));
  all.front() = LocalTime::max();
  EXPECT_TRUE(RoamingPermit(all, 1).holds(LocalTime{1s}));
}

}  // namespace
}  // namespace tidal::os
