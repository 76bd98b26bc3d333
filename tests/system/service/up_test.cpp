// How `tidal up` starts and stops, and what it leaves behind.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "gateway/store/database.hpp"
#include "record/record_reader.hpp"
#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

// With a plant and two gateways.
constexpr std::size_t processes = 2 * replicas_per_unit + 1 + 2;

RunningTidal up(const fs::path& folder) { return RunningTidal{up_command(folder)}; }

gateway::Access wait_for_access(const fs::path& folder) {
  EXPECT_TRUE(eventually([&] { return fs::exists(folder / "access.json"); }));
  return gateway::read_access(folder / "access.json");
}

bool all_gone(const std::map<std::string, pid_t>& children) {
  return std::ranges::none_of(children, [](const auto& child) { return is_alive(child.second); });
}

template <typename T>
std::vector<T> recorded(const fs::path& folder, TurbineId turbine) {
  std::vector<T> records;
  read_records(folder, [&](const Entry& entry) {
    const T* record = std::get_if<T>(&entry.record);
    if (record != nullptr && entry.node.unit == turbine) records.push_back(*record);
  });
  return records;
}

TEST(Up, CommandsEveryTurbineAndStopsWithoutLatchingAStop) {
  const ScratchFolder folder;
  RunningTidal array = up(folder.path());
  const gateway::Access access = wait_for_access(folder.path());
  EXPECT_TRUE(becomes_healthy(access));
  for (const char* secret : {"access.json", "site.key", "gateway.token"}) {
    EXPECT_EQ(fs::status(folder / secret).permissions(), fs::perms{0600}) << secret;
  }
  const auto children = array.children();
  EXPECT_EQ(children.size(), processes);

  EXPECT_EQ(array.end_with(SIGINT), 0) << array.output();
  EXPECT_TRUE(all_gone(children));
  EXPECT_FALSE(fs::exists(folder / "access.json"));
  EXPECT_FALSE(recorded<CommandRecord>(folder.path(), 1).empty());
  EXPECT_TRUE(recorded<LatchChanged>(folder.path(), 1).empty());
}

TEST(Up, LeavesNoOrphanWhenKilledNotEvenAStoppedOne) {
  const ScratchFolder folder;
  RunningTidal array = up(folder.path());
  wait_for_access(folder.path());
  const auto children = array.children();
  ASSERT_EQ(children.size(), processes);
  ::kill(children.rbegin()->second, SIGSTOP);
  array.end_with(SIGKILL);
  EXPECT_TRUE(eventually([&] { return all_gone(children); }));
}

TEST(Up, TwoArraysRunSideBySide) {
  const ScratchFolder folder;
  const RunningTidal first = up(folder / "first");
  const RunningTidal second = up(folder / "second");
  const std::array access{wait_for_access(folder / "first"), wait_for_access(folder / "second")};
  EXPECT_NE(access[0].token, access[1].token);
  EXPECT_TRUE(eventually([&] { return is_healthy(access[0]) && is_healthy(access[1]); }));
}

TEST(Up, ASecondArrayInTheSameFolderIsRefusedAndHarmsNothing) {
  const ScratchFolder folder;
  const RunningTidal first = up(folder.path());
  wait_for_access(folder.path());
  RunningTidal second = up(folder.path());
  EXPECT_EQ(second.end_with(0), 2);
  EXPECT_THAT(second.output(), HasSubstr("is in use"));
  EXPECT_TRUE(fs::exists(folder / "access.json"));
}

TEST(Up, AFolderThatCannotBeMadeIsNamed) {
  const ScratchFolder folder;
  std::ofstream{folder / "file"} << "in the way";
  RunningTidal array = up(folder / "file" / "array");
  EXPECT_EQ(array.end_with(0), 2);
  EXPECT_THAT(array.output(), HasSubstr(folder / "file" / "array"));
}

TEST(Up, ASavedSetpointSurvivesTheKillingOfEverythingAndCyclesGoOn) {
  const ScratchFolder folder;
  constexpr std::int32_t limit_w = 123'000;
  RunningTidal before = up(folder.path());
  const gateway::Result result = gateway::Client{wait_for_access(folder.path())}.submit(
      {.turbines = {1}, .change = {.power_limit_w = limit_w}});
  ASSERT_TRUE(result.succeeded());
  const auto children = before.children();
  before.end_with(SIGKILL);
  ASSERT_TRUE(eventually([&] { return all_gone(children); }));
  fs::remove(folder / "access.json");

  RunningTidal after = up(folder.path());
  wait_for_access(folder.path());
  ASSERT_EQ(after.end_with(SIGTERM), 0);
  const auto steps = recorded<Stepped>(folder.path(), 1);
  ASSERT_FALSE(steps.empty());
  EXPECT_GT(steps.front().cycle, result.turbines[0].start);
  for (const Stepped& step : steps) ASSERT_EQ(step.setpoints.power_limit_w, limit_w);
}

TEST(Up, AHostWithNoReplicaIsNotTakenForLost) {
  const ScratchFolder folder;
  const RunningTidal array{up_command(folder.path(), {"--turbines", "1", "--hosts", "4"})};
  gateway::Client client{wait_for_access(folder.path())};
  EXPECT_TRUE(eventually([&] {
    const auto hosts = nlohmann::json::parse(client.get("/api/v1/cluster").body).at("hosts");
    return std::ranges::all_of(hosts, [](const auto& host) { return host.at("state") == "up"; });
  }));
}

TEST(Up, RefusesTheDisksOfAnArrayWithOtherHosts) {
  const ScratchFolder folder;
  RunningTidal before = up(folder.path());
  wait_for_access(folder.path());
  ASSERT_EQ(before.end_with(SIGTERM), 0);
  RunningTidal after{up_command(folder.path(), {"--turbines", "2", "--hosts", "5"})};
  ASSERT_TRUE(
      eventually([&] { return after.output().find("would be lost") != std::string::npos; }));
  EXPECT_EQ(after.end_with(0), 2);
}

TEST(Up, AGatewayThatIsToldToStopWaitsForItsAuditEntriesToBeSynced) {
  const ScratchFolder folder;
  const RunningTidal array = up(folder.path());
  const gateway::Access access = wait_for_access(folder.path());
  const pid_t process = array.children().at("gateway 0");
  gateway::Database{folder / "data/gateway-0/audit.db", {}}.transaction([&] {
    gateway::Client{access.only(access.gateways[0])}.submit({{1}, {.power_limit_w = 1}});
    const auto told = std::chrono::steady_clock::now();
    ::kill(process, SIGTERM);
    std::this_thread::sleep_for(500ms);
    EXPECT_TRUE(is_alive(process) || std::chrono::steady_clock::now() - told >= 2s);
  });
  EXPECT_TRUE(eventually([&] { return !is_alive(process); }));
}

TEST(Up, LetsClientsInThoughOneUnitIsBlocked) {
  const ScratchFolder folder;
  RunningTidal before = up(folder.path());
  const gateway::Result result =
      gateway::Client{wait_for_access(folder.path())}.submit({{1}, {.power_limit_w = 1}});
  ASSERT_TRUE(result.succeeded());
  std::this_thread::sleep_for(3s);  // the turbine saves what is durable once a second
  ASSERT_EQ(before.end_with(SIGTERM), 0);
  fs::remove(folder / "access.json");
  for (const char* index : {"0", "1", "2"}) {
    ASSERT_GT(fs::remove_all(folder / (std::string{"data/turbine-1-seat-"} + index)), 0);
  }

  const RunningTidal after = up(folder.path());
  gateway::Client client{wait_for_access(folder.path())};
  EXPECT_TRUE(eventually([&] {
    return client.summary().value_or(gateway::Summary{}).count(gateway::TurbineState::held) == 1;
  }));
}

}  // namespace
}  // namespace tidal
