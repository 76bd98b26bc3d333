// `tidal drill` as a script sees it: its exit status, and what it leaves behind.
#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "lab/check/evidence.hpp"
#include "record/run_info.hpp"
#include "system/harness/launcher.hpp"
#include "system/harness/starvation.hpp"

namespace tidal {
namespace {

class DrillCommand : public testing::Test {
 protected:
  RunningTidal drill(const std::string& rest_of_scenario) {
    write_text(out_ / "scenario.toml", "array = {turbines = 2, hosts = 3}\n" + rest_of_scenario);
    return RunningTidal{{"drill", out_ / "scenario.toml", "--out", out_.path()}};
  }

  void TearDown() override {
    if (is_starved_ && !HasFailure()) GTEST_SKIP() << lab::starvation_notice << "a drill failed";
  }

  // Even a drill that fails only by starvation must exit with 1, or with 77 if it is not judged.
  // One that passes exits with 3 if a stall has excused all of its few cycles.
  void expect_pass(int status) {
    const auto report = nlohmann::json::parse(std::ifstream{out_ / "report.json"});
    const bool is_starved = report.at("failed_by_starvation");
    const int if_starved = report.at("too_starved_to_judge") ? 77 : 1;
    const int if_passed = report.at("verdict").at("promises") == "every promise held" ? 0 : 3;
    EXPECT_EQ(status, is_starved ? if_starved : if_passed) << report.at("violations");
    is_starved_ |= is_starved;
  }

  ScratchFolder out_;
  bool is_starved_ = false;
};

TEST_F(DrillCommand, ExitsWithItsVerdict) {
  expect_pass(drill("duration_s = 0.5").end_with(0));
  EXPECT_TRUE(exists(out_ / "report.json"));
  EXPECT_EQ(drill("duration_s = 0.5\nexpect = {controller_cores = 0}").end_with(0), 1);
  EXPECT_EQ(drill("durration_s = 0.5").end_with(0), 2);
}

TEST_F(DrillCommand, LeavesNoProcessBehindHoweverItEnds) {
  for (const int signal : {SIGINT, SIGKILL}) {
    RunningTidal running = drill("duration_s = 60");
    ASSERT_TRUE(
        eventually([&] { return running.output().find("commanded") != std::string::npos; }));
    const auto children = running.children();
    ASSERT_EQ(children.size(), 6U + 1 + 2) << "controllers, the plant and gateways";
    EXPECT_NE(running.end_with(signal), 0);
    EXPECT_TRUE(eventually([&] {
      return std::ranges::none_of(children,
                                  [](const auto& child) { return is_alive(child.second); });
    }));
  }
}

TEST_F(DrillCommand, RecordsWhatGatewaysSend) {
  expect_pass(drill("duration_s = 0.5").end_with(0));
  const lab::Evidence evidence = lab::load_evidence(out_.path());
  ASSERT_EQ(evidence.gateways.size(), 2U);
  for (const lab::UnitEvidence& gateway : evidence.gateways) {
    EXPECT_GT(gateway.traffic.back().traffic.sent, 0U);
  }
}

TEST_F(DrillCommand, TakesItsHorizonFromTheFlagAsASimulationDoes) {
  write_text(out_ / "scenario.toml", "array = {turbines = 1, hosts = 3}\nduration_s = 0.2");
  for (const char* verb : {"sim", "drill"}) {
    const auto status_at = [&](const char* cycles) {
      return RunningTidal{{verb, out_ / "scenario.toml", "--out", out_.path(), "--horizon", cycles}}
          .end_with(0);
    };
    EXPECT_EQ(status_at("4"), 2) << verb;
    expect_pass(status_at("3"));
    EXPECT_EQ(read_run_info(out_.path()).timing.horizon_cycles, 3) << verb;
  }
}

TEST(ASeed, IsNeverNegative) {
  const ScratchFolder out;
  write_text(out / "scenario.toml", "array = {turbines = 1, hosts = 3}\nduration_s = 0.1");
  for (const auto& [seed, status] : {std::pair{"1", 0}, {"-1", 2}}) {
    RunningTidal sim{{"sim", out / "scenario.toml", "--out", out.path(), "--seed", seed}};
    EXPECT_EQ(sim.end_with(0), status) << seed;
  }
}

}  // namespace
}  // namespace tidal
