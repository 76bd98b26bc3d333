// Which ends of a plant leave its turbines proof that they had no latched stop.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

using ::testing::HasSubstr;

class APlantsRestart : public LocalArray {
 protected:
  void SetUp() override { start(folder_.path()); }

  void end_site_with(int signal) {
    const auto children = array_.value().children();
    array_.value().end_with(signal);
    for (const auto& child : children) {
      ASSERT_TRUE(eventually([&] { return !is_alive(child.second); }));
    }
    std::filesystem::remove(run_ / "access.json");
  }

  bool shows(int turbine, const char* pointer, const char* text) {
    return eventually([&] {
      const nlohmann::json row = get("/api/v1/turbines/" + std::to_string(turbine));
      return row.value(nlohmann::json::json_pointer{pointer}, "") == text;
    });
  }
};

TEST_F(APlantsRestart, NeedsNobodyAfterAPowerCutWithWarning) {
  end_site_with(SIGPWR);
  start(folder_.path());
  for (const int turbine : {0, 1}) EXPECT_TRUE(shows(turbine, "/condition", "commanded"));
}

// The supervisor learns of the crash and its own end at once, and seldom starts a plant in between.
TEST_F(APlantsRestart, NeedsNobodyIfTheSiteIsStoppedWhileItsPlantIsDead) {
  const auto children = array_.value().children();
  array_.value().signal(SIGSTOP);
  EXPECT_TRUE(eventually([&] { return !is_running(array_.value().pid()); }));
  for (const auto& child : children) {
    if (!child.first.starts_with("plant")) continue;
    ::kill(child.second, SIGKILL);
    EXPECT_TRUE(eventually([&] { return !is_alive(child.second); }));
  }
  for (const int signal : {SIGTERM, SIGCONT}) array_.value().signal(signal);
  end_site_with(0);
  start(folder_.path());
  EXPECT_TRUE(is_healthy(access_));
}

TEST_F(APlantsRestart, NeedsOneCommandAfterACutWithNoWarningWhichLeavesOtherStopsAlone) {
  for (const char* title : {"turbine 1 seat 0", "turbine 1 seat 1"}) {
    for (const auto& [child, pid] : array_.value().children()) {
      if (child.starts_with(title)) ::kill(pid, SIGSTOP);
    }
  }
  ASSERT_TRUE(shows(1, "/stop/cause", "no_majority"));
  // A save that begins after the stop has latched has it, and the meters follow each save.
  for (int saves = 0; saves < 2; ++saves) {
    const auto saved_at = [&] { return last_write_time(run_ / "data/plant-0/meters"); };
    ASSERT_TRUE(eventually([&, before = saved_at()] { return saved_at() != before; }));
  }
  end_site_with(SIGKILL);
  array_.emplace(up_command(run_));
  ASSERT_TRUE(eventually([&] { return exists(run_ / "access.json"); }));
  access_ = gateway::read_access(run_ / "access.json");

  ASSERT_TRUE(shows(0, "/stop/cause", "unproven"));
  ASSERT_TRUE(shows(1, "/stop/cause", "no_majority"));
  EXPECT_THAT(tidal({"restart", "--unproven"}),
              HasSubstr("turbine A02: skipped: it stays stopped for no_majority"));
  EXPECT_TRUE(shows(0, "/condition", "commanded"));
  EXPECT_TRUE(shows(1, "/stop/cause", "no_majority"));
}

}  // namespace
}  // namespace tidal
