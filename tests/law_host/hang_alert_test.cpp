#include <sched.h>

#include <thread>

#include "law_host/rig.hpp"

namespace tidal::law {
namespace {

TEST(HangAlert, EndsByItselfWhateverWasWrittenToIt) {
  const TrueTime now{1h};
  HangAlert alert;
  EXPECT_FALSE(alert.is_raised(now));
  alert.raise(now);
  EXPECT_TRUE(alert.is_raised(now));
  EXPECT_FALSE(alert.is_raised(now + HangAlert::duration));
  alert.raise(TrueTime::max());
  EXPECT_FALSE(alert.is_raised(now));
}

TEST(HangAlert, IsRaisedByTheNextCallerOnACoreWhoseLastCallHasNotEnded) {
  const TrueTime now{1h};
  HangAlert alert;
  ASSERT_TRUE(alert.begin_untimed_call(1, now));
  alert.end_untimed_call(1);
  ASSERT_TRUE(alert.begin_untimed_call(1, now));
  EXPECT_TRUE(alert.begin_untimed_call(2, now));
  EXPECT_FALSE(alert.begin_untimed_call(1, now));
  EXPECT_FALSE(alert.begin_untimed_call(3, now));
  EXPECT_TRUE(alert.begin_untimed_call(1, now + HangAlert::duration));
}

TEST(HangAlert, NoCallWaitsForATickThatWouldCostItsNeighboursACycle) {
  EXPECT_TRUE(HangAlert::may_wait_for(4ms, 10ms));
  EXPECT_FALSE(HangAlert::may_wait_for(10ms, 10ms));
  EXPECT_FALSE(HangAlert::may_wait_for(4ms, 4ms));
}

TEST(HangAlert, IsRaisedWhenATickFindsAHangInACallThatHadNoTimer) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "it needs the right to real-time priority";
  HangAlert alert;
  const InputFolder folder;
  const HostOptions options{
      .programs = programs, .cycle = 50ms, .call_budget = 2ms, .hang_alert = &alert};
  HostedLibrary library{gather_files(quirky_library, folder.with_quirk("hangs"), options), options};
  LibraryLaw law{library, options.cycle};
  TrueTime time = os::true_now();
  std::jthread{[&] {
    os::pin_to(sched_getcpu());
    os::raise_to_real_time(os::controller_priority);
    library.run_in_real_time();
    EXPECT_EQ(run(law, 0, 200).fault, LawFault::overran);
  }}.join();
  while (time < os::true_now() && !alert.is_raised(time)) time += HangAlert::duration;
  EXPECT_TRUE(alert.is_raised(time));
}

}  // namespace
}  // namespace tidal::law
