#include <gmock/gmock.h>

#include <regex>

#include "config/toml_table.hpp"
#include "record/run_info.hpp"
#include "service/demo_array.hpp"

namespace tidal {
namespace {

class Metrics : public DemoArray {
 protected:
  void SetUp() override { start(folder_.path()); }
};

TEST_F(Metrics, PassPromtoolAndHoldEveryNameThatTheAlertsUse) {
  const std::string metrics = gateway::Client{access_}.get("/metrics").body;
  write_text(folder_ / "metrics", metrics);
  const auto command = fmt::format("{}/scripts/promtool check metrics < {}", TIDAL_SOURCE_DIR,
                                   (folder_ / "metrics").string());
  EXPECT_EQ(std::system(command.c_str()), 0);

  const std::string alerts = read_text_file(TIDAL_SOURCE_DIR "/deploy/prometheus/alerts.yml");
  const std::regex name{"tidal_[a-z_]+"};
  std::sregex_iterator used{alerts.begin(), alerts.end(), name};
  ASSERT_NE(used, std::sregex_iterator{});
  for (; used != std::sregex_iterator{}; ++used) {
    EXPECT_THAT(metrics, ::testing::ContainsRegex('\n' + used->str() + "[{ ]"));
  }
}

TEST_F(Metrics, FollowAnOrderALostHostAndASafeStop) {
  EXPECT_TRUE(shows("tidal_ledger_copies{ledger=\"audit\"} 2\n"));
  gateway::Client{{{access_.gateways[0]}, access_.token}}.submit(
      {{0}, gateway::curtailment(50, reference_model)});
  EXPECT_TRUE(shows("tidal_order_duration_seconds_count [1-9]"));

  tidal({"demo", "stall-host", "--host", "2", "--for-ms", "1500"});
  EXPECT_TRUE(shows("tidal_host_up{host=\"2\"} 0\n"));
  EXPECT_TRUE(shows("tidal_units{whole_replicas=\"2\"} 2\n"));
  EXPECT_TRUE(eventually([&] { return !get("/api/v1/demo").contains("playing"); }));

  tidal({"demo", "lose-two-replicas", "--turbine", "1"});
  EXPECT_TRUE(shows("tidal_turbine_safe_stop{turbine=\"1\"} 1\n"));
  EXPECT_TRUE(shows("tidal_turbine_missed_cycles_total{turbine=\"1\"} [1-9]"));
  EXPECT_TRUE(shows("tidal_alarms{priority=\"high\"} [1-9]"));
}

}  // namespace
}  // namespace tidal
