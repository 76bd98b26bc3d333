#include "os/supervisor/supervisor.hpp"

#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "os/supervisor/keyrings.hpp"
#include "os/supervisor/loopback_lease.hpp"
#include "record/record_reader.hpp"
#include "schedule/loopback.hpp"
#include "schedule/plan.hpp"
#include "service/running_tidal.hpp"

namespace tidal::os {
namespace {

constexpr NodeId replica = NodeId::replica(0, 1);

class Supervised : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(eventually([&] { return supervisor_.all_commanded_at().has_value(); }));
  }

  const ScratchFolder folder_;
  const LoopbackLease lease_{loopback_config(1, 3, 0, 0)};
  const LabBlock lab_{1};
  const Schedule schedule_ = plan(lease_.config());
  const Share share_ = Share::whole(lease_.config());
  Supervisor supervisor_{{.schedule = schedule_,
                          .share = share_,
                          .keyring = SiteKeys::drawn().keyring_for(share_, schedule_),
                          .programs = TIDAL_BINARY_DIR,
                          .data = folder_ / "data",
                          .run = folder_.path(),
                          .lab = &lab_}};
};

TEST_F(Supervised, ARestartIsPreparedBetweenOneLifeAndTheNext) {
  const pid_t first = supervisor_.pid_of(replica).value();
  const Duration cpu_time = supervisor_.cpu_time(replica);
  std::atomic<bool> prepared_while_dead = false;
  supervisor_.signal(replica, SIGKILL);
  supervisor_.restart(
      replica, [&] { prepared_while_dead = !is_alive(first) && !supervisor_.pid_of(replica); });
  ASSERT_TRUE(eventually([&] { return supervisor_.pid_of(replica).value_or(first) != first; }));
  EXPECT_TRUE(prepared_while_dead);
  EXPECT_GE(supervisor_.cpu_time(replica), cpu_time);
}

TEST_F(Supervised, AControllerWhoseDiskIsGoneStillTakesPart) {
  const std::filesystem::path data = supervisor_.store_file(replica).parent_path();
  supervisor_.signal(replica, SIGKILL);
  supervisor_.restart(replica, [&] {
    std::filesystem::remove_all(data);
    std::ofstream{data} << "no longer a folder";
  });
  EXPECT_TRUE(eventually([&] {
    bool joined_and_tried_to_save = false;
    read_records(folder_.path(), [&](const Entry& entry) {
      const auto* event = std::get_if<Event>(&entry.record);
      if (event != nullptr && event->kind == EventKind::disk_failed) {
        joined_and_tried_to_save = true;
      }
    });
    return joined_and_tried_to_save;
  }));
}

TEST_F(Supervised, ALeaderKilledJustBeforeItsCommandHasAlreadyRecordedTheCycle) {
  std::optional<NodeId> leader;
  for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
    lab_.panel({0, seat}).stop_before_command = true;
  }
  ASSERT_TRUE(eventually([&] {
    for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
      if (lab_.panel({0, seat}).stopped_itself_at.load() != TrueTime{}) leader = {0, seat};
    }
    return leader.has_value();
  }));
  std::this_thread::sleep_for(50ms);  // its proposal has left, and its followers second that
  supervisor_.signal(*leader, SIGKILL);
  supervisor_.stop();

  Cycle stepped;
  Cycle decided;
  Cycle commanded;
  read_records(folder_.path(), [&](const Entry& entry) {
    const auto* step = std::get_if<Stepped>(&entry.record);
    const auto* decision = std::get_if<Decided>(&entry.record);
    const auto* verdict = std::get_if<Judged>(&entry.record);
    if (step != nullptr && entry.node == leader) stepped = step->cycle;
    if (decision != nullptr && entry.node == leader) decided = decision->cycle;
    if (verdict != nullptr && verdict->replica == leader->seat) commanded = verdict->cycle;
  });
  EXPECT_GT(stepped, decided);
  EXPECT_GE(stepped, commanded);
}

}  // namespace
}  // namespace tidal::os
