#include "core/actuator/lock_report.hpp"

#include <gtest/gtest.h>

namespace tidal {
namespace {

struct SlowDevice {
  bool has_taken = true;

  void ask_for_receipt() { has_taken = false; }
  [[nodiscard]] bool has_receipt() const { return has_taken; }
};

class ShownLocks : public testing::Test {
 protected:
  LockSet after_a_pair_with(const LockSet& of_unit) {
    report.on_pair(cycle, of_unit);
    return after_no_pair();
  }
  LockSet after_no_pair(bool has_base = true) {
    cycle = cycle + 1;
    return report.shown(enforced, cycle, has_base, device);
  }
  void lock(LockId id) {
    enforced.changed = cycle;
    enforced.held.push_back(id);
  }

  static constexpr LockId ann{0x1111'1111'1111'1111};
  static constexpr LockId bob{0x2222'2222'2222'2222};
  LockReport report;
  SlowDevice device;
  Cycle cycle{100};
  LockSet enforced;
};

TEST_F(ShownLocks, LackEachNewOneUntilTheDeviceHasTakenAWrite) {
  lock(ann);
  for (int cycles = 0; cycles < 100; ++cycles) EXPECT_FALSE(after_a_pair_with(enforced).holds(ann));
  device.has_taken = true;
  const LockSet first = after_a_pair_with(enforced);
  EXPECT_EQ(first, enforced);
  lock(bob);
  EXPECT_EQ(after_a_pair_with(enforced), first);
  enforced = {cycle};
  EXPECT_EQ(after_a_pair_with(enforced), enforced) << "an unlock needs no device";
  lock(ann);
  EXPECT_FALSE(after_a_pair_with(enforced).holds(ann));
}

TEST_F(ShownLocks, LackAnUntakenOneAfterAStallOfTheTurbine) {
  lock(ann);
  EXPECT_FALSE(after_a_pair_with(enforced).holds(ann));
  cycle = cycle + 50;
  EXPECT_FALSE(after_no_pair().holds(ann));
}

TEST_F(ShownLocks, AreWholeWheneverTheUnitMayHaveLostOne) {
  lock(ann);
  EXPECT_FALSE(after_a_pair_with(enforced).holds(ann));
  EXPECT_EQ(after_no_pair(false), enforced);
  EXPECT_EQ(after_a_pair_with({}), enforced);
  EXPECT_FALSE(after_a_pair_with(enforced).holds(ann));
  for (int missed = 1; missed < limits::watchdog_cycles; ++missed) after_no_pair();
  EXPECT_EQ(after_no_pair(), enforced);
}

}  // namespace
}  // namespace tidal
