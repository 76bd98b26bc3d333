// `tidal upgrade` against a gateway that answers as a test tells it to. One host has a replica.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "core/schedule/loopback.hpp"
#include "core/schedule/plan.hpp"
#include "gateway/json/status.hpp"
#include "gateway/maintenance/rollout.hpp"
#include "gateway/server/http_server.hpp"
#include "gateway/test_address.hpp"
#include "os/scratch_folder.hpp"

namespace tidal::gateway {
namespace {

class ARollout : public testing::Test {
 protected:
  ARollout() { candidate_.schedule.config.gateways.resize(1); }
  ~ARollout() override { io_.stop(); }

  // Just after its drain is first granted, the host becomes `then`, for so many looks at it.
  bool upgrade_while(const HostFacts& then, int looks, Duration patience = 60s) {
    relapse_ = then;
    relapse_looks_ = looks;
    thread_ = std::jthread{[this] { io_.run(); }};
    const std::string restart = fmt::format("cd {} && touch host-$TIDAL_INDEX && cp now restarted",
                                            folder_.path().string());
    return roll_out(candidate_, {.restart = restart, .patience = patience},
                    {{fmt::format("http://{}:{}", test_address, server_.port())}}, Output::json);
  }

  // Empty if it was not restarted.
  [[nodiscard]] std::string host_at_restart() const {
    std::string line;
    std::getline(std::ifstream{folder_ / "restarted"}, line);
    return line;
  }

  [[nodiscard]] bool has_restarted(HostId host) const {
    return exists(folder_ / fmt::format("host-{}", host));
  }

  std::vector<HostFacts> idle_hosts;

  // For a few looks after the host's restart a turbine rides through a stop. Then it is as told.
  std::optional<TurbineState> after_riding_through;

 private:
  Summary summary() {
    Summary summary;
    if (!after_riding_through || !exists(folder_ / "restarted")) return summary;
    const auto state = --riding_looks_ >= 0 ? TurbineState::riding_through : *after_riding_through;
    summary.turbines_by_state.at(static_cast<std::size_t>(state)) = 1;
    summary.stopped = summary.count(TurbineState::safe_stop);
    return summary;
  }

  std::string answer(const std::string& target) {
    if (target.ends_with("/cycles")) return to_json(Cycles{10ms, {Cycle{1000}}});
    if (target.ends_with("/summary")) return to_json(summary());
    if (target.ends_with("/drain")) ++drains_;
    if (target.ends_with("/hosts") && drains_ > 0) --relapse_looks_;

    HostFacts host{.drained = drains_ > 0 ? 1 : 0, .leading = drains_ > 0 ? 0 : 1};
    if (drains_ > 0 && relapse_looks_ >= 0) host = relapse_;
    host.replicas = host.whole = 1;
    host.builds = {exists(folder_ / "restarted") ? "new" : "old"};
    std::ofstream{folder_ / "now"}
        << fmt::format("drained {}, leading {}", host.drained, host.leading);
    std::vector<HostFacts> hosts = idle_hosts;
    hosts.insert(hosts.begin(), host);
    return to_json(Fleet{.gateway_build = candidate_.gateway,
                         .schedule = text_of(candidate_.schedule.fingerprint),
                         .cycle_us = 1000,
                         .builds = {{"old"}},
                         .hosts = hosts});
  }

  Candidate candidate_{{"new"}, {"new"}, plan(loopback_config(1, 3))};
  HostFacts relapse_;
  int relapse_looks_ = 0;
  int drains_ = 0;
  int riding_looks_ = 2;
  ScratchFolder folder_;
  boost::asio::io_context io_;
  HttpServer server_{io_, test_address, 0, [this](const auto& request, const auto& respond) {
                       respond(json_response(answer(request.target)));
                     }};
  std::jthread thread_;
};

TEST_F(ARollout, GoesOnAfterAStopThatIsRiddenThrough) {
  after_riding_through = TurbineState::generating;
  EXPECT_TRUE(upgrade_while({}, 0));
}

TEST_F(ARollout, RestartsAnIdleSpareAndPassesOverADeadHostThatWasReplaced) {
  idle_hosts = {{.host = 1, .lost = true, .replaced_by = {0}},
                {.host = 2, .role = HostRole::spare}};
  EXPECT_TRUE(upgrade_while({}, 0));
  EXPECT_FALSE(has_restarted(1));
  EXPECT_TRUE(has_restarted(2));
}

TEST_F(ARollout, HaltsForAStopThatLatchesOnlyAfterTheFirstLook) {
  after_riding_through = TurbineState::safe_stop;
  EXPECT_FALSE(upgrade_while({}, 0));
}

TEST_F(ARollout, WaitsForADrainedHostThatLeadsAgainToHandBack) {
  EXPECT_TRUE(upgrade_while({.drained = 1, .leading = 1}, 3));
  EXPECT_EQ(host_at_restart(), "drained 1, leading 0");
}

TEST_F(ARollout, DoesNotRestartAHostWhoseDrainWasLost) {
  EXPECT_TRUE(upgrade_while({.drained = 0, .leading = 0}, 3));
  EXPECT_EQ(host_at_restart(), "drained 1, leading 0");
}

TEST_F(ARollout, StopsAtADrainedHostThatGoesOnLeading) {
  EXPECT_FALSE(upgrade_while({.drained = 1, .leading = 1}, 1'000'000, 300ms));
  EXPECT_EQ(host_at_restart(), "");
}

}  // namespace
}  // namespace tidal::gateway
