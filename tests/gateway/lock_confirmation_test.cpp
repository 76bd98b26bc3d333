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

TEST(LockConfirmation, NeedsATakenWriteEvenOnceTheUnitHasLostItsMajority) {
  struct RefusingDevice {
    static void ask_for_receipt() {}
    [[nodiscard]] bool has_receipt() const { return takes_writes; }
    bool takes_writes = false;
  } device;
  TurbineView view = locked_turbine();
  ActuatorFeedback& feedback = view.sample.feedback;
  LockReport report;
  for (int cycles = 0; cycles < 100; ++cycles) report.untaken(feedback.locks, device);
  for (const bool takes_writes : {false, true}) {
    device.takes_writes = takes_writes;
    feedback.untaken_locks = {report.untaken(feedback.locks, device)};
    EXPECT_EQ(confirms_lock(view, ann), takes_writes);
  }
}

}  // namespace
}  // namespace tidal::gateway
