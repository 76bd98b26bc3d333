#include <gtest/gtest.h>

#include <thread>

#include "os/cycle_thread.hpp"

namespace tidal::os {
namespace {

class ACycleThread : public testing::Test {
 protected:
  void SetUp() override {
    if (!may_run_in_real_time()) GTEST_SKIP() << how_to_get_real_time;
  }

  void run(Duration longest_wake, const std::function<void(CycleThread&)>& body) const {
    std::jthread{[&] {
      CycleThread thread{cores.back(), cores, longest_wake};
      body(thread);
    }}.join();
  }

  const std::vector<Core> cores = allowed_cores();
};

TEST_F(ACycleThread, RoamsOnlyWhileItIsToldToAndNotWhileItHoldsItsCore) {
  run(1h, [this](CycleThread& thread) {
    EXPECT_EQ(allowed_cores(), std::vector{cores.back()});
    thread.place(controller_priority, true);
    EXPECT_EQ(allowed_cores(), cores);
    const Core held = hold_core();
    EXPECT_EQ(allowed_cores(), std::vector{held});
    thread.finish_wake();
    EXPECT_EQ(allowed_cores(), cores);
    thread.place(controller_priority, false);
    hold_core();
    thread.finish_wake();
    EXPECT_EQ(allowed_cores(), std::vector{cores.back()});
  });
}

TEST_F(ACycleThread, IsOrdinaryOnlyWhileItIsShed) {
  run(1h, [](CycleThread& thread) {
    for (const int priority : {0, lowest_controller_priority, 0, controller_priority}) {
      thread.place(priority, false);
      EXPECT_EQ(priority_of(0), priority);
    }
  });
}

TEST_F(ACycleThread, ThatGoesOnSpinningBecomesOrdinary) {
  run(5ms, [](CycleThread& /*thread*/) {
    for (const TrueTime limit = true_now() + 10s; priority_of(0) > 0 && true_now() < limit;) {
    }
    EXPECT_EQ(priority_of(0), 0);
  });
}

TEST_F(ACycleThread, ThatSpinsDropsBelowAllOthersUntilItHasBeenModerateForAWhile) {
  run(5ms, [](CycleThread& thread) {
    for (const int priority : {joiner_priority, controller_priority}) {
      thread.place(priority, false);
      for (const TrueTime limit = true_now() + 10s;
           priority_of(0) == priority && true_now() < limit;) {
      }
      EXPECT_EQ(priority_of(0), overrunning_priority);
      int wakes = 0;
      for (; priority_of(0) != priority && wakes < 1000; ++wakes) {
        thread.finish_wake();
        thread.place(priority, false);
      }
      EXPECT_GE(wakes, 10);
      EXPECT_EQ(priority_of(0), priority);
    }
  });
}

}  // namespace
}  // namespace tidal::os
