#include <gtest/gtest.h>

#include "core/actuator/lock_report.hpp"
#include "gateway/locks/lock_table.hpp"

namespace tidal::gateway {
namespace {

constexpr LockId ann{0x1111'1111'1111'1111};

TurbineView locked_turbine() {
  TurbineView view;
  view.condition = Condition::commanded;
  view.sample.feedback.locks.held.push_back(ann);
  return view;
}

TEST(LockConfirmation, NeedsADeviceThatAnswersButNotEverySensor) {
  TurbineView view = locked_turbine();
  view.sample.sensors.suspect = 0b00010;
  EXPECT_TRUE(confirms_lock(view, ann));
  view.sample.sensors.suspect = 0b11110;
  EXPECT_FALSE(confirms_lock(view, ann));
}

TEST(LockConfirmation, DISABLED_NeedsATakenWriteEvenOnceTheUnitHasLostItsMajority) {
  struct RefusingDevice {
    static void ask_for_receipt() {}
    static bool has_receipt() { return false; }
  } device;
  TurbineView view = locked_turbine();
  LockSet& locks = view.sample.feedback.locks;
  LockReport report;
  report.on_pair(Cycle{100}, locks);
  locks = report.shown(locks, Cycle{200}, true, device);
  EXPECT_FALSE(confirms_lock(view, ann));
}

}  // namespace
}  // namespace tidal::gateway
