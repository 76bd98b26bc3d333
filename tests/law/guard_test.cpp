#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "law/faulty_laws.hpp"
#include "os/law_guard.hpp"
#include "os/realtime.hpp"

namespace tidal::os {
namespace {

constexpr Duration budget = 500us;

LawFault fault_of(Law law) {
  LawMemory memory{};
  Actuation result;
  return LawGuard::call(law, memory, {.setpoints = {faulty::fatal_limit_w}}, result);
}

void throw_exception(Actuation& /*actuation*/) { throw std::runtime_error("a bug"); }
void call_abort(Actuation& /*actuation*/) { std::abort(); }

// NOLINTNEXTLINE(misc-no-recursion): that is its fault
void recurse(Actuation& actuation) {
  volatile std::int32_t pitch_mdeg = actuation.pitch_mdeg;
  if (pitch_mdeg >= 0) recurse(actuation);
  actuation.pitch_mdeg = pitch_mdeg;
}

TEST(ALawGuard, ReturnsFromEveryKindOfCrashAgainAndAgain) {
  const LawGuard guard{10s};
  for (int round = 0; round < 3; ++round) {
    for (const Law law : {faulty::crashing.step, faulty::law<throw_exception>,
                          faulty::law<call_abort>, faulty::law<recurse>}) {
      EXPECT_EQ(fault_of(law), LawFault::crashed);
      EXPECT_EQ(fault_of(pitch_and_brake_law), LawFault::none);
    }
  }
}

TEST(ALawGuard, ReturnsFromAnEndlessLoop) {
  const LawGuard guard{budget};
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(fault_of(faulty::endless.step), LawFault::overran);
    EXPECT_EQ(fault_of(pitch_and_brake_law), LawFault::none);
  }
}

// It uses no CPU time, so only a timer that was set as the call began can end its sleep.
void sleep_until_signalled(Actuation& actuation) {
  const timespec long_time{.tv_sec = 10};
  actuation.pitch_mdeg = ::nanosleep(&long_time, nullptr);
}

TEST(ALawGuard, TimesASitesOwnLawFromItsFirstCall) {
  const LawGuard guard{1s};
  LawMemory memory{};
  Actuation result;
  LawGuard::call(faulty::law<sleep_until_signalled>, memory, {.setpoints = {faulty::fatal_limit_w}},
                 result);
  EXPECT_EQ(result.pitch_mdeg, -1);
}

int own_priority() {
  sched_param parameters{};
  ::sched_getparam(0, &parameters);
  return parameters.sched_priority;
}

void be_checked_again(Actuation& actuation) {
  actuation.torque_nm = own_priority();
  (void)std::raise(wake_signal);
  actuation.pitch_mdeg = own_priority();
}

void be_checked_again_and_crash(Actuation& actuation) {
  be_checked_again(actuation);
  std::abort();
}

TEST(ALawGuard, PutsACallBelowTheOtherReplicasOnlyWhileItIsLate) {
  if (!raise_to_real_time(controller_priority)) GTEST_SKIP() << how_to_get_real_time;
  const LawGuard guard{1h};
  LawMemory memory{};
  Actuation result;
  LawGuard::call(faulty::law<be_checked_again>, memory, {.setpoints = {faulty::fatal_limit_w}},
                 result);
  EXPECT_EQ(result.torque_nm, controller_priority);
  EXPECT_LT(result.pitch_mdeg, joiner_priority);
  EXPECT_EQ(own_priority(), controller_priority);
  EXPECT_EQ(fault_of(faulty::law<be_checked_again_and_crash>), LawFault::crashed);
  EXPECT_EQ(own_priority(), controller_priority);
  leave_real_time();
}

void be_signalled_and_paused(Actuation& /*actuation*/) {
  (void)std::raise(wake_signal);
  (void)std::raise(SIGSTOP);
  (void)std::raise(wake_signal);
}

TEST(ALawGuard, DoesNotBlameALawForAPauseOfItsHost) {
  const pid_t child = ::fork();
  if (child == 0) {
    const LawGuard guard{10 * budget};
    ::_exit(static_cast<int>(fault_of(faulty::law<be_signalled_and_paused>)));
  }
  int status = 0;
  ::waitpid(child, &status, WUNTRACED);
  ASSERT_TRUE(WIFSTOPPED(status));
  std::this_thread::sleep_for(400 * budget);
  ::kill(child, SIGCONT);
  ::waitpid(child, &status, 0);
  ASSERT_TRUE(WIFEXITED(status));
  EXPECT_EQ(static_cast<LawFault>(WEXITSTATUS(status)), LawFault::none);
}

// A hypervisor's stall can be charged to the thread as CPU time, but no signal is handled in it.
void be_signalled_and_stalled(Actuation& /*actuation*/) {
  (void)std::raise(wake_signal);
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, &before);
  for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 10; std::clock() < end;) {
  }
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

TEST(ALawGuard, DoesNotBlameALawForAStallThatCountsAsCpuTime) {
  const LawGuard guard{10 * budget};
  EXPECT_EQ(fault_of(faulty::law<be_signalled_and_stalled>), LawFault::none);
}

TEST(ALawGuard, LetsACrashOutsideALawEndTheProcess) {
  const auto crash = [] {
    const LawGuard guard{budget};
    (void)std::raise(SIGSEGV);
  };
  EXPECT_EXIT(crash(), testing::KilledBySignal(SIGSEGV), "");
}

}  // namespace
}  // namespace tidal::os
