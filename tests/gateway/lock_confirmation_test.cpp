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
  LockSet& locks = view.sample.feedback.locks;
  LockReport report;
  report.on_pair(Cycle{100}, locks);
  for (Cycle cycle{101}; cycle < Cycle{200}; cycle = cycle + 1)
    report.shown(locks, cycle, true, device);
  for (const bool takes_writes : {false, true}) {
    device.takes_writes = takes_writes;
    locks = report.shown(locks, Cycle{200}, true, device);
    view.sample.feedback.untaken_locks = {report.untaken_of(locks)};
    ASSERT_TRUE(locks.holds(ann)) << "the unit may need it back";
    EXPECT_EQ(confirms_lock(view, ann), takes_writes);
  }
}

}  // namespace
}  // namespace tidal::gateway
