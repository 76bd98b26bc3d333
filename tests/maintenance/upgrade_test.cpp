// `tidal upgrade`: which builds it refuses, and when it restarts a host.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "client/upgrade.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "gateway/http/call.hpp"
#include "gateway/http/server.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/test_address.hpp"
#include "os/scratch_folder.hpp"
#include "os/store.hpp"
#include "os/this_build.hpp"

namespace tidal::gateway {
namespace {

using testing::HasSubstr;

class ATargetBuild : public testing::Test {
 protected:
  std::string reason() { return incompatibility(target, fleet).value_or(""); }

  TargetBuild target{{"new", 15, {"law"}}, {"new", 15}, {.fingerprint = Hash{7}}};
  Fleet fleet{.gateway_build = {"old", 15},
              .schedule = text_of(Hash{7}),
              .builds = {{"old", 15, {"law"}}},
              .laws = {"law"}};
};

TEST_F(ATargetBuild, MayDifferInNameAlone) { EXPECT_EQ(reason(), ""); }

TEST_F(ATargetBuild, MayBeOneFormatAhead) {
  target.controller.format = target.gateway.format = 16;
  EXPECT_EQ(reason(), "");
}

TEST_F(ATargetBuild, IsRefusedTwoFormatsAhead) {
  target.controller.format = 17;
  EXPECT_THAT(reason(), HasSubstr("new has format 17, and old, which runs now, has 15"));
}

TEST_F(ATargetBuild, IsRefusedBesideAnEarlierReleaseWithAdviceToStopTheSite) {
  target.controller.format = target.gateway.format = first_format;
  fleet.gateway_build.format = fleet.builds[0].format = first_format - 1;
  EXPECT_THAT(reason(), HasSubstr("stop the whole site"));
  fleet.builds.clear();
  EXPECT_THAT(reason(), HasSubstr("stop the whole site"));
}

TEST_F(ATargetBuild, IsRefusedForItsGatewaysFormat) {
  target.gateway.format = 17;
  EXPECT_THAT(reason(), HasSubstr("format 17"));
}

TEST_F(ATargetBuild, MayBeARollbackUntilOneUnitsFormatIsRaised) {
  target.controller.format = target.gateway.format = 14;
  fleet.formats = {{14, 400}};
  EXPECT_EQ(reason(), "");
  fleet.formats = {{14, 399}, {15, 1}};
  EXPECT_THAT(reason(), HasSubstr("can no longer be rolled back"));
}

TEST_F(ATargetBuild, IsRefusedIfTheLastFormatWasNeverRaised) {
  target.controller.format = target.gateway.format = 16;
  fleet.formats = {{14, 1}, {15, 399}};
  EXPECT_THAT(reason(), HasSubstr("tidal raise-format"));
}

TEST_F(ATargetBuild, IsRefusedIfItWouldCutATurbineOff) {
  fleet.turbine_formats = {14, 15};
  EXPECT_EQ(reason(), "");
  target.controller.format = target.gateway.format = 16;
  EXPECT_THAT(reason(), HasSubstr("turbines' interfaces have format 14"));
}

TEST_F(ATargetBuild, IsRefusedUnlessItHoldsEveryLawInService) {
  fleet.laws.insert("other");
  EXPECT_THAT(reason(), HasSubstr("new lacks the control law other"));
  target.controller.laws = {"law", "other", "a new one"};
  EXPECT_EQ(reason(), "");
}

TEST_F(ATargetBuild, IsRefusedForItsSchedule) {
  target.schedule.fingerprint = Hash{8};
  EXPECT_THAT(reason(), HasSubstr("schedule"));
}

TEST_F(ATargetBuild, IsRefusedByAGatewayThatHasNoReports) {
  fleet.builds.clear();
  EXPECT_NE(reason(), "");
}

TEST_F(ATargetBuild, KeepsNewTurbinesOutUntilItsFormatIsRaised) {
  fleet.formats = {{15, 400}};
  EXPECT_EQ(unfinished_upgrade(fleet), std::nullopt);
  fleet.builds.push_back({"new", 16});
  EXPECT_THAT(unfinished_upgrade(fleet).value_or(""), HasSubstr("tidal raise-format"));
  fleet.formats = {{16, 400}};
  EXPECT_THAT(unfinished_upgrade(fleet).value_or(""), HasSubstr("gateway 0 does not speak"));
  fleet.gateway_build.format = 16;
  EXPECT_EQ(unfinished_upgrade(fleet), std::nullopt);
}

std::string ledger_json(bool is_current = true, bool is_in_touch = true) {
  return fmt::format(R"({{"gateways": [{{"in_touch": {}}}], "ledger": "{}"}})", is_in_touch,
                     is_current ? "current" : "catching_up");
}

// Runs against a scripted gateway, which shows one host with one replica.
class AnUpgrade : public testing::Test {
 protected:
  AnUpgrade() { target_.schedule.config.gateways.resize(1); }
  ~AnUpgrade() override { io_.stop(); }

  // Just after its drain is first granted, the host becomes `then`, for that many polls.
  bool upgrade_while(const HostFacts& then, int polls, Duration timeout = 60s) {
    after_drain_ = then;
    polls_after_drain_ = polls;
    if (!thread_.joinable()) thread_ = std::jthread{[this] { io_.run(); }};
    const std::string restart = fmt::format(
        "test $TIDAL_INDEX != {} && cd {} && touch $TIDAL_ROLE-$TIDAL_INDEX && cp now restarted",
        unreachable, folder_.path().string());
    return upgrade_array(
        target_, {.restart = restart, .folder = folder_.path(), .timeout = timeout, .json = true},
        {{fmt::format("http://{}:{}", test_address, server_.port())}});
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

  [[nodiscard]] os::Descriptor lock_site() const { return os::lock_folder(folder_ / "stage.lock"); }
  void drain_by_hand() { ++drains_; }

  std::vector<HostFacts> idle_hosts;
  HostId unreachable = no_host;
  bool refuses_drains = false;

  // Until it is restarted, such a gateway takes no idle host for lost.
  bool has_old_gateway = false;
  HostId dies_at_restart = no_host;

  // For a few polls after the host's restart a turbine rides through a stop. Then it is in this
  // state.
  std::optional<TurbineState> after_riding_through;

 private:
  Summary summary() {
    Summary summary;
    if (!after_riding_through || !exists(folder_ / "restarted")) return summary;
    const auto state = --riding_polls_ >= 0 ? TurbineState::riding_through : *after_riding_through;
    summary.turbines_by_state.at(static_cast<std::size_t>(state)) = 1;
    summary.stopped = summary.count(TurbineState::safe_stop);
    return summary;
  }

  std::string answer(const std::string& target) {
    if (target.ends_with("/cycles")) return to_json(Cycles{10ms, {Cycle{1000}}});
    if (target.ends_with("/gateways")) return ledger_json();
    if (target.ends_with("/summary")) return to_json(summary());
    if (path_of(target).ends_with("/drain")) ++drains_;
    if (target.ends_with("/hosts") && drains_ > 0) --polls_after_drain_;

    HostFacts host{.drained = drains_ > 0 ? 1 : 0, .leading = drains_ > 0 ? 0 : 1};
    if (drains_ > 0 && polls_after_drain_ >= 0) host = after_drain_;
    host.replicas = host.whole = 1;
    host.builds = {exists(folder_ / "restarted") ? "new" : "old"};
    std::ofstream{folder_ / "now"}
        << fmt::format("drained {}, leading {}", host.drained, host.leading);
    std::vector<HostFacts> hosts = idle_hosts;
    const bool is_old = has_old_gateway && !exists(folder_ / "gateway-0");
    for (HostFacts& idle : hosts) {
      idle.lost =
          !is_old && (idle.lost || (idle.host == dies_at_restart && has_restarted(idle.host)));
    }
    hosts.insert(hosts.begin(), host);
    return to_json(
        Fleet{.gateway_build = is_old ? BuildFacts{"old", newest_format} : target_.gateway,
              .schedule = text_of(target_.schedule.fingerprint),
              .cycle_us = 1000,
              .builds = {{"old", newest_format}},
              .hosts = hosts});
  }

  TargetBuild target_{{"new", newest_format}, {"new", newest_format}, plan(loopback_config(1, 3))};
  HostFacts after_drain_;
  int polls_after_drain_ = 0;
  int drains_ = 0;
  int riding_polls_ = 2;
  ScratchFolder folder_;
  boost::asio::io_context io_;
  HttpServer server_{io_, test_address, 0, [this](const auto& request, const auto& respond) {
                       const bool refuses =
                           refuses_drains && path_of(request.target).ends_with("/drain");
                       respond(refuses ? json_response("{}", HttpStatus::conflict)
                                       : json_response(answer(request.target)));
                     }};
  std::jthread thread_;
};

// Two scripted gateways. Each is on the old build until there is a file "up-N", and answers nobody
// before that if there is one "down-N". While there is one "behind-N" it has not caught up.
class AnUpgradeOfGateways : public testing::Test {
 protected:
  AnUpgradeOfGateways() { target_.schedule.config.gateways.resize(2); }

  bool upgrade(const std::string& restart) {
    return upgrade_array(target_,
                         {.restart = fmt::format("cd {} && {}", folder_.path().string(), restart),
                          .folder = folder_.path(),
                          .timeout = 1s,
                          .json = true},
                         {{fmt::format("http://{}:{}", test_address, second_.port()),
                           fmt::format("http://{}:{}", test_address, first_.port())}});
  }

  void touch(const char* name) const { std::ofstream{folder_ / name}.flush(); }
  [[nodiscard]] bool has(const char* name, int number) const {
    return exists(folder_ / fmt::format("{}-{}", name, number));
  }

  const ScratchFolder folder_;

 private:
  void answer(std::uint16_t number, const HttpRequest& request, const Respond& respond) const {
    if (!has("up", number) && has("down", number))
      return respond(json_response("{}", HttpStatus::service_unavailable));
    if (request.target.ends_with("/gateways"))
      return respond(json_response(ledger_json(!has("behind", number), !exists(folder_ / "cut"))));
    Fleet fleet{.gateway_build = {has("up", number) ? "new" : "old", newest_format},
                .schedule = text_of(target_.schedule.fingerprint),
                .cycle_us = 1000,
                .builds = {{"new", newest_format}}};
    fleet.gateway = number;
    respond(json_response(to_json(fleet)));
  }

  TargetBuild target_{{"new", newest_format}, {"new", newest_format}, plan(loopback_config(1, 3))};
  boost::asio::io_context io_;
  HttpServer first_{io_, test_address, 0, std::bind_front(&AnUpgradeOfGateways::answer, this, 0)};
  HttpServer second_{io_, test_address, 0, std::bind_front(&AnUpgradeOfGateways::answer, this, 1)};
  std::jthread serving_{[this](const std::stop_token& stop) {
    const std::stop_callback end{stop, [this] { io_.stop(); }};
    io_.run();
  }};
};

TEST_F(AnUpgradeOfGateways, GoesOnWithOneThatAnEarlierRunLeftDown) {
  touch("up-1");
  EXPECT_FALSE(upgrade("touch down-0 && false"));
  EXPECT_TRUE(upgrade("test $TIDAL_ROLE$TIDAL_INDEX = gateway0 && touch up-0"));
}

TEST_F(AnUpgradeOfGateways, RestartsNoneWhileTheyAreOutOfTouch) {
  touch("cut");
  EXPECT_FALSE(upgrade("touch up-$TIDAL_INDEX"));
  EXPECT_FALSE(has("up", 0) || has("up", 1));
}

TEST_F(AnUpgradeOfGateways, StopsAtOneThatDoesNotCatchUpAndBeginsWithItNextTime) {
  for (int run = 0; run < 2; ++run) {
    EXPECT_FALSE(upgrade("touch up-$TIDAL_INDEX behind-$TIDAL_INDEX"));
    EXPECT_FALSE(has("up", 1));
  }
  EXPECT_TRUE(upgrade("touch up-$TIDAL_INDEX && rm -f behind-$TIDAL_INDEX"));
}

TEST_F(AnUpgrade, IsRefusedWhileAnotherEngineerChangesTheSite) {
  const os::Descriptor lock = lock_site();
  EXPECT_THROW(upgrade_while({}, 0), InputError);
  EXPECT_FALSE(has_restarted(0));
}

TEST_F(AnUpgrade, LeavesAloneAHostThatSomebodyElseHasDrained) {
  drain_by_hand();
  EXPECT_FALSE(upgrade_while({.drained = 1}, 0));
  EXPECT_FALSE(has_restarted(0));
}

TEST_F(AnUpgrade, LeavesAloneAHostThatSomebodyDrainedAfterItsOwnDrainWasRefused) {
  refuses_drains = true;
  ASSERT_FALSE(upgrade_while({}, 0));
  refuses_drains = false;
  drain_by_hand();
  EXPECT_FALSE(upgrade_while({.drained = 1}, 0));
  EXPECT_FALSE(has_restarted(0));
}

TEST_F(AnUpgrade, GoesOnWithAHostThatItLeftDrainedItself) {
  ASSERT_FALSE(upgrade_while({.drained = 1, .leading = 1}, 1'000'000, 300ms));
  EXPECT_TRUE(upgrade_while({.drained = 1}, 0));
  EXPECT_TRUE(has_restarted(0));
}

TEST_F(AnUpgrade, GoesOnAfterAStopThatIsRiddenThrough) {
  after_riding_through = TurbineState::generating;
  EXPECT_TRUE(upgrade_while({}, 0));
}

TEST_F(AnUpgrade, RestartsAnIdleSpareAndSkipsADeadHostThatWasReplaced) {
  idle_hosts = {{.host = 1, .lost = true, .replaced_by = {0}},
                {.host = 2, .role = HostRole::spare, .spare_build = os::name_of(os::this_build())}};
  EXPECT_TRUE(upgrade_while({}, 0));
  EXPECT_FALSE(has_restarted(1));
  EXPECT_TRUE(has_restarted(2));
}

TEST_F(AnUpgrade, RestartsAnActiveHostThatHasNoReplica) {
  idle_hosts = {{.host = 1}, {.host = 2, .role = HostRole::retired}};
  EXPECT_TRUE(upgrade_while({}, 0));
  EXPECT_TRUE(has_restarted(1));
  EXPECT_FALSE(has_restarted(2));
}

TEST_F(AnUpgrade, FailsIfASpareComesBackOnAnotherBuild) {
  idle_hosts = {{.host = 1, .role = HostRole::spare, .spare_build = "old"}};
  EXPECT_FALSE(upgrade_while({}, 0, 1s));
  EXPECT_TRUE(has_restarted(1));
}

TEST_F(AnUpgrade, StopsAtASpareThatCannotBeRestarted) {
  unreachable = 1;
  idle_hosts = {{.host = 1, .role = HostRole::spare}};
  EXPECT_FALSE(upgrade_while({}, 0));
}

TEST_F(AnUpgrade, GoesOnPastAnActiveHostWithNoReplicaThatIsDead) {
  has_old_gateway = true;
  unreachable = 1;
  idle_hosts = {{.host = 1, .lost = true}, {.host = 2}};
  EXPECT_TRUE(upgrade_while({}, 0));
  EXPECT_TRUE(has_restarted(2));
}

TEST_F(AnUpgrade, StopsAtALivingHostWithNoReplicaThatCannotBeRestarted) {
  unreachable = 1;
  idle_hosts = {{.host = 1}};
  EXPECT_FALSE(upgrade_while({}, 0));
}

TEST_F(AnUpgrade, StopsAtAHostWithNoReplicaThatDoesNotComeBack) {
  has_old_gateway = true;
  dies_at_restart = 1;
  idle_hosts = {{.host = 1}};
  EXPECT_FALSE(upgrade_while({}, 0, 1s));
  EXPECT_TRUE(has_restarted(1));
}

TEST_F(AnUpgrade, HaltsForAStopThatLatchesOnlyAfterTheFirstPoll) {
  after_riding_through = TurbineState::safe_stop;
  EXPECT_FALSE(upgrade_while({}, 0));
}

TEST_F(AnUpgrade, WaitsForADrainedHostThatLeadsAgainToHandBack) {
  EXPECT_TRUE(upgrade_while({.drained = 1, .leading = 1}, 3));
  EXPECT_EQ(host_at_restart(), "drained 1, leading 0");
}

TEST_F(AnUpgrade, DoesNotRestartAHostWhoseDrainWasLost) {
  EXPECT_TRUE(upgrade_while({.drained = 0, .leading = 0}, 3));
  EXPECT_EQ(host_at_restart(), "drained 1, leading 0");
}

TEST_F(AnUpgrade, StopsAtADrainedHostThatGoesOnLeading) {
  EXPECT_FALSE(upgrade_while({.drained = 1, .leading = 1}, 1'000'000, 300ms));
  EXPECT_EQ(host_at_restart(), "");
}

}  // namespace
}  // namespace tidal::gateway
