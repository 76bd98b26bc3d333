#include "core/actuator/lock_report.hpp"

#include <gtest/gtest.h>

namespace tidal {
namespace {

struct SlowDevice {
  bool has_taken = true;

  void ask_for_receipt() { has_taken = false; }
  [[nodiscard]] bool has_receipt() const { return has_taken; }
};

TEST(UntakenLocks, IncludeEachNewOneUntilTheDeviceHasTakenAWrite) {
  constexpr LockId ann{0x1111'1111'1111'1111};
  constexpr LockId bob{0x2222'2222'2222'2222};
  LockReport report;
  SlowDevice device;
  LockSet enforced;
  enforced.held.push_back(ann);
  for (int cycles = 0; cycles < 100; ++cycles) EXPECT_EQ(report.untaken(enforced, device), 0b1);
  device.has_taken = true;
  EXPECT_EQ(report.untaken(enforced, device), 0);
  enforced.held.push_back(bob);
  EXPECT_EQ(report.untaken(enforced, device), 0b10);
  enforced.held.clear();
  EXPECT_EQ(report.untaken(enforced, device), 0) << "an unlock needs no device";
  enforced.held.push_back(ann);
  EXPECT_EQ(report.untaken(enforced, device), 0b1);
}

}  // namespace
}  // namespace tidal
