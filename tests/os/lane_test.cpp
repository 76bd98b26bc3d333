#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>

#include "os/lane.hpp"

namespace tidal::os {
namespace {

// How often this thread has left its core while it could still run.
std::int64_t involuntary_switches() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;  // NOLINT(*-union-access): the C library has no other name
}

TEST(ALaneWithoutRealTimePriority, DoesNotHandItsCoreToABusyProgramAfterEachWake) {
  std::jthread{[] {
    pin_to(::sched_getcpu());
    const std::jthread busy{[](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
      }
    }};
    LaneStatus status;
    WaitingLanes host;
    const auto mailbox = std::make_unique<Mailbox>();
    Lane lane{{{INADDR_LOOPBACK}}, Timing{}, status, host, nullptr};
    lane.set_members({{NodeId::replica(0, 0), mailbox.get()}});

    constexpr std::uint32_t wakes = 100;
    std::int64_t switches = 0;
    while (mailbox->bell < wakes) {
      const std::int64_t before = involuntary_switches();
      const TrueTime until = lane.take_turn();
      switches += involuntary_switches() - before;
      mailbox->answered = mailbox->bell.load();
      sleep_until(until);
    }
    EXPECT_LT(switches, wakes / 2);
  }}.join();
}

TEST(ALane, TellsAReplicaWhenItSentTheFramesOfItsLastWake) {
  LaneStatus status;
  WaitingLanes host;
  const auto mailbox = std::make_unique<Mailbox>();
  Lane lane{{{INADDR_LOOPBACK}}, Timing{}, status, host, nullptr};
  lane.set_members({{NodeId::replica(0, 0), mailbox.get()}});
  while (mailbox->bell < 1) sleep_until(lane.take_turn());
  mailbox->answered = 1;
  const TrueTime stalled_until = true_now() + 5ms;
  sleep_until(stalled_until);
  while (mailbox->bell < 2) sleep_until(lane.take_turn());
  EXPECT_GE(mailbox->call.sent_at, stalled_until);
  EXPECT_LE(mailbox->call.sent_at, mailbox->call.rung_at);
}

TEST(ALane, WakesNoReplicaWhileALowerTurbineWaitsOnItsCoreButNotForEver) {
  std::jthread{[] {
    const Core core = ::sched_getcpu();
    pin_to(core);
    LaneStatus status;
    WaitingLanes host;
    const auto mailbox = std::make_unique<Mailbox>();
    Lane lane{{{INADDR_LOOPBACK}}, Timing{}, status, host, nullptr};
    lane.set_members({{NodeId::replica(7, 0), mailbox.get()}});
    const TrueTime lapses = true_now() + 50ms;
    host.post(1, core, LaneSchedule::Rank{6}, lapses);
    host.post(2, core, LaneSchedule::Rank{8}, TrueTime::max());
    host.post(3, core + 1, LaneSchedule::Rank{5}, TrueTime::max());
    while (mailbox->bell < 1 && true_now() < lapses + 10s) sleep_until(lane.take_turn());
    EXPECT_EQ(mailbox->bell, 1);
    EXPECT_GE(mailbox->call.rung_at, lapses);
  }}.join();
}

}  // namespace
}  // namespace tidal::os
