// The supervisor with real controllers: restarts, lost disks, and the records of a killed leader.
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "record/record_reader.hpp"
#include "site/keys.hpp"
#include "site/machines.hpp"
#include "site/supervisor/supervisor.hpp"
#include "system/harness/launcher.hpp"

namespace tidal::os {
namespace {

class Supervised : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(eventually([&] { return supervisor_.all_commanded_at().has_value(); }));
  }

  [[nodiscard]] Instance instance_of(ReplicaIndex index) const {
    return schedule_.planned({0, index});
  }

  const ScratchFolder folder_;
  const LoopbackLease lease_{loopback_config(1, 3, 0, 0)};
  const Schedule schedule_ = plan(lease_.config());
  const Share share_ = Share::entire(lease_.config());
  const LabMemory lab_{share_.instances(schedule_)};
  const Instance replica_ = instance_of(1);
  Supervisor supervisor_{{.schedule = schedule_,
                          .share = share_,
                          .keyring = SiteKeys::generate().keyring_for(share_, schedule_),
                          .programs = TIDAL_BINARY_DIR,
                          .data = folder_ / "data",
                          .run = folder_.path(),
                          .lab = &lab_}};
};

TEST_F(Supervised, ARestartIsPreparedBetweenOneIncarnationAndTheNext) {
  const pid_t first = supervisor_.pid_of(replica_).value();
  const Duration cpu_time = supervisor_.cpu_times().at(replica_);
  std::atomic<bool> prepared_while_dead = false;
  supervisor_.signal(replica_, SIGKILL);
  supervisor_.restart(
      replica_, [&] { prepared_while_dead = !is_alive(first) && !supervisor_.pid_of(replica_); });
  ASSERT_TRUE(eventually([&] { return supervisor_.pid_of(replica_).value_or(first) != first; }));
  EXPECT_TRUE(prepared_while_dead);
  EXPECT_GE(supervisor_.cpu_times().at(replica_), cpu_time);
}

TEST_F(Supervised, AReplicasAddressesAreAsRandomAsItsSupervisors) {
  const auto personality_of = [](pid_t process) {
    std::string flags;
    std::ifstream{"/proc/" + std::to_string(process) + "/personality"} >> flags;
    return flags;
  };
  // A program may set its personality back, so this looks at where its stack lies.
  std::ifstream maps{"/proc/" + std::to_string(supervisor_.pid_of(replica_).value()) + "/maps"};
  std::string line;
  while (std::getline(maps, line) && !line.ends_with("[stack]")) continue;
  if (personality_of(getpid()) != "00000000") GTEST_SKIP() << "randomization is off for this test";
  ASSERT_TRUE(line.ends_with("[stack]"));
  EXPECT_EQ(line.find("-7ffffffff000"), std::string::npos) << line;
}

TEST_F(Supervised, AControllerWhoseDiskIsGoneStillTakesPart) {
  const std::filesystem::path data = supervisor_.store_file(replica_).parent_path();
  supervisor_.signal(replica_, SIGKILL);
  supervisor_.restart(replica_, [&] {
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
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    lab_.controls(instance_of(index)).stop_before_command = true;
  }
  ASSERT_TRUE(eventually([&] {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (lab_.controls(instance_of(index)).stopped_itself_at.load() != TrueTime{})
        leader = {0, index};
    }
    return leader.has_value();
  }));
  std::this_thread::sleep_for(50ms);
  supervisor_.signal(schedule_.planned(*leader), SIGKILL);
  supervisor_.stop();

  Cycle stepped;
  Cycle decided;
  Cycle commanded;
  read_records(folder_.path(), [&](const Entry& entry) {
    const auto* step = std::get_if<Stepped>(&entry.record);
    const auto* decision = std::get_if<Decided>(&entry.record);
    const auto* verdict = std::get_if<CommandRecord>(&entry.record);
    if (step != nullptr && entry.node == leader) stepped = step->cycle;
    if (decision != nullptr && entry.node == leader) decided = decision->cycle;
    if (verdict != nullptr && verdict->replica == leader->index) commanded = verdict->cycle;
  });
  EXPECT_GT(stepped, decided);
  EXPECT_GE(stepped, commanded);
}

}  // namespace
}  // namespace tidal::os
