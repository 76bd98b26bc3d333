// The log of a running array, under its cap and on disks that fail it.
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>

#include <csignal>
#include <fstream>

#include "record/file_format.hpp"
#include "record/record_reader.hpp"
#include "record/record_writer.hpp"
#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

class Records : public LocalArray {
 protected:
  ~Records() override {
    array_.reset();
    ::umount2(folder_.path().c_str(), MNT_DETACH);
  }

  // In a namespace that nothing outside this test sees.
  [[nodiscard]] bool mounts_a_small_disk() const {
    return ::unshare(CLONE_NEWNS) == 0 &&
           ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
           ::mount("tmpfs", folder_.path().c_str(), "tmpfs", 0, "size=16m") == 0;
  }

  void fill_the_disk() const {
    std::ofstream filler{folder_ / "filler"};
    while (filler) filler << std::string(4096, 'x') << std::flush;
  }

  bool runs_for(std::int64_t cycles) {
    const auto now = [&] {
      return gateway::Client{access_}.summary().value_or(gateway::Summary{}).cycle;
    };
    const Cycle end = now() + cycles;
    return eventually([&] { return now() > end && is_healthy(access_); });
  }
};

TEST_F(Records, StayCompactAndUnderTheirCapAndSayWhatItDropped) {
  start(folder_.path(), {"--turbines", "6", "--hosts", "3", "--records-cap-mib", "0.1"});
  ASSERT_TRUE(eventually(
      [&] { return find_segments(records_folder(run_)).at("host-0").begin()->first >= 2; }));
  ASSERT_EQ(array_->end_with(SIGTERM), 0);

  EXPECT_LE(bytes_on_record(run_), 1024 * 1024 / 10);
  std::uint64_t commands = 0;
  std::uint64_t late_wakes = 0;
  read_records(run_, [&](const Entry& entry) {
    commands += std::holds_alternative<CommandRecord>(entry.record) ? 1 : 0;
    late_wakes += std::holds_alternative<LateWake>(entry.record) ? 1 : 0;
  });
  EXPECT_LT(bytes_on_record(run_), 80 * commands + max_encoded_bytes<LateWake>() * late_wakes)
      << "including the records of three replicas for each, and " << late_wakes << " late wakes";
  EXPECT_THAT(run_tidal({"check", run_}, 3), ContainsRegex("a cap dropped the oldest [1-9]"));
  EXPECT_THAT(run_tidal({"export", run_}, 0), ContainsRegex("a cap dropped the oldest [1-9]"));
}

TEST_F(Records, OnAFullDiskAreReportedLostWhileEveryTurbineRunsOn) {
  if (!mounts_a_small_disk()) GTEST_SKIP() << "mounting a small disk needs root";
  start(folder_.path());
  const auto children = array_->children();
  fill_the_disk();
  EXPECT_TRUE(has_metric("tidal_turbines_losing_records 2\n"));
  EXPECT_TRUE(has_metric("tidal_host_losing_records{host=\"1\"} 1\n"));
  EXPECT_THAT(array_->output(), HasSubstr("records are being lost"));
  EXPECT_TRUE(runs_for(100));
  EXPECT_EQ(array_->children(), children);

  // The file of setpoints already has its full size, so a restarted controller can still save.
  ::kill(children.rbegin()->second, SIGKILL);
  EXPECT_TRUE(runs_for(50));
  const auto is_saved = [&](const Change& change) {
    return gateway::Client{access_}.submit({{0, 1}, change}).succeeded();
  };
  // A stop and a lower limit apply, but no disk has their audit entries, so neither is called
  // saved.
  const auto is_only_applied = [&](const Change& change) {
    return gateway::Client{access_}.submit({{0, 1}, change}).count(gateway::Reason::unwitnessed) ==
           2;
  };
  EXPECT_TRUE(eventually([&] { return is_only_applied({.run = false}); }));
  EXPECT_TRUE(
      eventually([&] { return is_only_applied(gateway::curtailment(40, reference_model)); }));
  // Any other order needs room for its audit entry.
  EXPECT_FALSE(is_saved(gateway::curtailment(50, reference_model)));
  EXPECT_FALSE(is_only_applied(gateway::curtailment(50, reference_model)));
  EXPECT_TRUE(eventually([&] {
    return get("/api/v1/alarms").dump().find("plant_records_lost") != std::string::npos;
  }));
  EXPECT_THAT(read_records(run_, [](const Entry&) {}).damage,
              ::testing::Contains(HasSubstr("the disk refused")));

  const std::uint64_t bytes_when_full = bytes_on_record(run_);
  remove(folder_ / "filler");
  EXPECT_TRUE(eventually([&] { return bytes_on_record(run_) > bytes_when_full + 8192; }));
  EXPECT_TRUE(eventually([&] { return is_saved(gateway::curtailment(50, reference_model)); }));
  ASSERT_EQ(array_->end_with(SIGTERM), 0);
  EXPECT_THAT(run_tidal({"check", run_}, 1), ContainsRegex("the disk refused [1-9][0-9]+ records"));
  EXPECT_THAT(run_tidal({"export", run_}, 1),
              ContainsRegex("the disk refused [1-9][0-9]+ records"));
}

TEST_F(Records, BeginOnceThereIsRoomIfTheDiskWasFullFromTheStart) {
  if (!mounts_a_small_disk()) GTEST_SKIP() << "mounting a small disk needs root";
  fill_the_disk();
  RecordWriter writer{folder_.path(), "host"};
  writer.append({});
  writer.flush();
  remove(folder_ / "filler");
  writer.flush();
  EXPECT_THAT(read_records(folder_.path(), [](const Entry&) {}).damage,
              ::testing::ElementsAre(HasSubstr("the disk refused 1 records")));
}

// To a node, a paused supervisor looks the same as a disk that hangs.
TEST_F(Records, ThatNobodyCollectsAreReportedLostWhileEveryTurbineRunsOn) {
  start(folder_.path());
  ::kill(array_->pid(), SIGSTOP);
  EXPECT_TRUE(has_metric("tidal_turbines_losing_records 2\n"));
  EXPECT_TRUE(runs_for(20));
  ::kill(array_->pid(), SIGCONT);
  ASSERT_EQ(array_->end_with(SIGTERM), 0);
  EXPECT_THAT(run_tidal({"export", run_}, 1),
              ContainsRegex("[1-9][0-9]* records came faster than the disk took them"));
}

}  // namespace
}  // namespace tidal
