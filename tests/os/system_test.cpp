#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "os/realtime.hpp"
#include "os/system.hpp"

namespace tidal::os {
namespace {

[[noreturn]] void spin_in_real_time() {
  limit_real_time_runs(20ms);
  raise_to_real_time(overrunning_priority);
  while (cpu_time_of(::getpid()) < 2s) {
  }
  ::_exit(0);
}

TEST(ARealTimeThread, ThatNeverSleepsIsKilledWithNoSupervisor) {
  if (!may_run_in_real_time()) GTEST_SKIP() << "this needs real-time priority";
  EXPECT_EXIT(spin_in_real_time(), testing::KilledBySignal(SIGKILL), "");
}

[[noreturn]] void log_to_a_closed_pipe() {
  (void)std::signal(SIGPIPE, SIG_DFL);  // whatever started the test may have ignored it
  catch_termination();
  std::array<int, 2> ends{};
  if (::pipe(ends.data()) != 0) ::_exit(1);
  ::close(ends[0]);
  ::dup2(ends[1], STDERR_FILENO);
  warn("a controller died");
  ::_exit(0);
}

[[noreturn]] void log_to_a_full_pipe() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_NONBLOCK) != 0) ::_exit(1);
  while (::write(ends[1], "x", 1) == 1) {
  }
  ::fcntl(ends[1], F_SETFL, 0);
  ::dup2(ends[1], STDERR_FILENO);
  ::alarm(20);
  warn("a controller died");
  ::_exit(0);
}

TEST(AService, DoesNotWaitForALogThatNobodyReads) {
  EXPECT_EXIT(log_to_a_full_pipe(), testing::ExitedWithCode(0), "");
}

TEST(AService, OutlivesTheReaderOfItsLog) {
  EXPECT_EXIT(log_to_a_closed_pipe(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tidal::os
