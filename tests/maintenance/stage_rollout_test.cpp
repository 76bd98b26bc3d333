// `tidal grow` and `tidal retire`: the stage that a request becomes, and how it reaches the
// machines.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "client/first_order.hpp"
#include "client/stage_rollout.hpp"
#include "config/config.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/plan.hpp"
#include "gateway/http/server.hpp"
#include "gateway/test_address.hpp"
#include "os/scratch_folder.hpp"
#include "schedule/refusal.hpp"
#include "site/init.hpp"
#include "site/peer_probe.hpp"
#include "site/secrets.hpp"

namespace tidal {
namespace {

using testing::HasSubstr;

class SiteStage : public testing::Test {
 protected:
  [[nodiscard]] ArrayConfig after(const StageRequest& request) const {
    return with_stage(first_, stage_for(request, first_).value());
  }

  static ArrayConfig finished(const ArrayConfig& config) {
    return after_stages(config, config.earlier_stages.size());
  }

  const NewSite new_site_{.turbines = 8,
                          .hosts = {"10.0.3.1", "10.0.3.2", "10.0.3.3", "10.0.3.4"},
                          .plants = {"10.0.2.1"},
                          .gateways = {"10.0.1.1"},
                          .spares = {"10.0.4.1"}};
  const std::string text_ = commented_config(new_site_);
  const ArrayConfig first_ = parse_config(text_).array;
  const StageRequest growth_{.turbines = 12, .hosts = {"10.0.0.1"}, .worst_pair = 6};
};

TEST_F(SiteStage, ThatIsRequestedAgainChangesNothing) {
  EXPECT_EQ(stage_for(growth_, after(growth_)), std::nullopt);
  const StageRequest retirement{.retired_turbines = {3}, .retired_hosts = {1}};
  EXPECT_EQ(stage_for(retirement, after(retirement)), std::nullopt);
  EXPECT_EQ(stage_for({}, after(growth_)), std::nullopt);
}

TEST_F(SiteStage, ThatWouldUndoOrRenumberIsRefused) {
  const auto refusal = [&](const StageRequest& it) {
    return refusal_of([&] { stage_for(it, first_); });
  };
  EXPECT_THAT(refusal({.turbines = 7}), HasSubstr("`tidal retire --turbine TURBINE`"));
  EXPECT_THAT(refusal({.hosts = {"10.0.4.1"}}), HasSubstr("is host 4, with another role"));
  EXPECT_THAT(refusal({.hosts = {"6"}}), HasSubstr("only on loopback"));
}

TEST_F(SiteStage, OnTwoNetworksTakesNoMachineWithOneAddress) {
  const ArrayConfig wired = with_second_loopback_network(first_);
  const auto requests_for = [](const std::string& machine) {
    return std::vector<StageRequest>{
        {.hosts = {machine}}, {.spares = {machine}}, {.turbines = 9, .plants = {machine}}};
  };
  for (const StageRequest& request : requests_for("10.0.9.1")) {
    EXPECT_THAT(refusal_of([&] { stage_for(request, wired); }),
                HasSubstr("10.0.9.1+SECOND_ADDRESS"));
  }
  for (const StageRequest& request : requests_for("10.0.9.1+10.1.9.1")) {
    EXPECT_NE(stage_for(request, wired), std::nullopt);
  }
}

TEST_F(SiteStage, ReachesOldHostsThenNewOnesThenGatewaysThenPlants) {
  using Groups = std::vector<std::vector<std::string>>;
  EXPECT_EQ(reload_order(after(growth_)),
            (Groups{{"10.0.3.1", "10.0.3.2", "10.0.3.3", "10.0.3.4", "10.0.4.1"},
                    {"10.0.0.1"},
                    {"10.0.1.1"},
                    {"10.0.2.1"}}));
  const ArrayConfig smaller =
      with_stage(after({.retired_hosts = {0, 4}}), {.retired_turbines = {0}});
  EXPECT_EQ(reload_order(smaller),
            (Groups{{"10.0.1.1"}, {"10.0.2.1"}, {}, {"10.0.3.2", "10.0.3.3", "10.0.3.4"}}));
}

TEST_F(SiteStage, ThatRetiresASilentTurbineReachesItsPlantAndHostsBeforeOtherGateways) {
  NewSite shared = new_site_;
  shared.gateways = {"10.0.1.1", "10.0.3.1", "10.0.2.1"};
  const ArrayConfig smaller =
      with_stage(parse_config(commented_config(shared)).array, {.retired_turbines = {0}});
  auto groups = reload_order(smaller, /*retires_unlocked=*/true);
  std::erase_if(groups, [](const auto& group) { return group.empty(); });
  EXPECT_EQ(groups, (decltype(groups){{"10.0.3.2", "10.0.3.3", "10.0.3.4", "10.0.4.1"},
                                      {"10.0.2.1"},
                                      {"10.0.3.1"},
                                      {"10.0.1.1"}}));
}

TEST_F(SiteStage, IsAcceptedByARunningMachineOnlyIfItIsNewer) {
  const ArrayConfig begun = after(growth_);
  const auto refusal = [](const ArrayConfig& now, const ArrayConfig& next) {
    return refusal_of([&] { require_successor(now, next); });
  };
  EXPECT_EQ(refusal(first_, begun), "");
  EXPECT_EQ(refusal(begun, finished(begun)), "");
  EXPECT_THAT(refusal(finished(begun), begun), HasSubstr("older"));
  EXPECT_THAT(refusal(begun, after({.turbines = 13})), HasSubstr("an earlier stage"));
  ArrayConfig stronger = begun;
  ++stronger.types.own().ratings.power_w;
  EXPECT_EQ(refusal(first_, stronger), "");
  ArrayConfig slower = begun;
  slower.timing.cycle = 11ms;
  EXPECT_THAT(refusal(first_, slower), HasSubstr("takes a stop of the whole array"));
}

TEST_F(SiteStage, LetsAMachineStartAmongPeersThatAreOneStepAway) {
  const auto version = [](const ArrayConfig& config) { return PlanVersion::of(plan(config)); };
  const PlanVersion begun = version(after(growth_));
  const PlanVersion done = version(finished(after(growth_)));
  EXPECT_TRUE(version(first_).works_with(begun));
  EXPECT_TRUE(done.works_with(begun));
  EXPECT_FALSE(version(first_).works_with(done));
}

TEST_F(SiteStage, IsNoChangeOfScheduleToInit) {
  const ScratchFolder scratch;
  init_site(scratch / "site", new_site_);
  write_private_file(scratch / "site/array.toml", text_ + last_stage_toml(after(growth_)));
  const WrittenSite written = init_site(scratch / "site", std::nullopt);
  EXPECT_FALSE(written.schedule_changed);
  EXPECT_THAT(written.machines, testing::Contains("10.0.0.1"));
}

TEST_F(SiteStage, StopsARetiringTurbineThroughAGatewayThatHasYetToRetireIt) {
  const ScratchFolder scratch;
  init_site(scratch / "site", new_site_);
  write_private_file(scratch / "site/array.toml",
                     text_ + last_stage_toml(after({.retired_turbines = {0}})));
  std::atomic<bool> was_asked_to_lock = false;
  const auto showing = [&](const std::string& state) {
    return [&, state](const gateway::HttpRequest& request, const gateway::Respond& respond) {
      const bool is_lock = request.target.ends_with("/lock");
      if (is_lock) was_asked_to_lock = true;
      respond(gateway::json_response(
          R"({"turbines":[{"state":")" + state + R"("}]})",
          is_lock ? gateway::HttpStatus::conflict : gateway::HttpStatus::ok));
    };
  };
  boost::asio::io_context io;
  const gateway::HttpServer reloaded{io, gateway::test_address, 0, showing("retired")};
  const gateway::HttpServer behind{io, gateway::test_address, 0, showing("generating")};
  write_private_file(
      scratch / "site/access.json",
      fmt::format(R"({{"token":"t","gateways":["http://{0}:{1}","http://{0}:{2}"]}})",
                  gateway::test_address, reloaded.port(), behind.port()));
  const std::jthread serving{[&](const std::stop_token& stop) {
    const std::stop_callback end{stop, [&] { io.stop(); }};
    io.run();
  }};

  const std::string reload = "touch " + (scratch / "reloaded").string();
  EXPECT_FALSE(roll_out_stage({}, {.folder = scratch / "site", .reload = reload, .timeout = 0s}));
  EXPECT_TRUE(was_asked_to_lock);
  EXPECT_FALSE(exists(scratch / "reloaded"));
}

TEST_F(SiteStage, TakesARetiredHostOutOfTheInventoryOnceItsReplicasHaveMoved) {
  const ScratchFolder scratch;
  init_site(scratch / "site", new_site_);
  const auto inventory_of = [&](const std::string& config) {
    write_private_file(scratch / "site/array.toml", config);
    init_site(scratch / "site", std::nullopt);
    return read_text_file(scratch / "site/inventory.yml");
  };
  const std::string begun = text_ + last_stage_toml(after({.retired_hosts = {1}}));
  EXPECT_THAT(inventory_of(begun), HasSubstr("10.0.3.2"));
  create_directory(stage_notes_in(scratch / "site"));
  write_private_file(note_of_moves(scratch / "site", parse_config(begun).array), "");
  EXPECT_THAT(inventory_of(with_stage_finished(begun)), testing::Not(HasSubstr("10.0.3.2")));

  // A spare has none, but must still be reached, to reload first.
  remove_all(scratch / "site/machines");  // no site can take the other stage back
  const std::string of_spare = text_ + last_stage_toml(after({.retired_hosts = {4}}));
  EXPECT_THAT(inventory_of(of_spare), HasSubstr("10.0.4.1"));
  EXPECT_THAT(inventory_of(with_stage_finished(of_spare)), testing::Not(HasSubstr("10.0.4.1")));
}

TEST(AGrowth, IsNotDoneWhileANewTurbineIsInAnOlderFormat) {
  const char* status = R"({"turbines": [{"format": 11}, {"format": 10}, {"format": 11}, {}]})";
  EXPECT_THROW(require_one_format_from(status, 1), std::runtime_error);
  EXPECT_NO_THROW(require_one_format_from(status, 2));
}

// Turbines 2 and 3 are new, and 3 is still held.
std::optional<gateway::Submission> first_order_beside(const char* one, const char* other) {
  auto rows = nlohmann::json::parse(fmt::format(
      R"([{}, {}, {{"run": false}}, {{"run": false, "awaits_locks": true}}])", one, other));
  for (auto& row : rows) {
    row.emplace("state", "parked");
    row.emplace("condition", "commanded");
  }
  return first_order(rows, 2, {2, 3});
}

TEST(AFirstOrder, IsToRunOnlyAtAReleasedTurbineAndYieldsToAnyEarlierOrder) {
  const auto order = first_order_beside(R"({"run": false})", R"({"run": true})").value();
  EXPECT_EQ(order.change.run, true);
  EXPECT_THAT(order.turbines, testing::ElementsAre(2));
  EXPECT_THAT(order.seen, testing::ElementsAre(Revision{}));
}

TEST(AFirstOrder, IsToStopIfNoOlderTurbineIsKnownToRun) {
  for (const char* other : {"{}", R"({"run": true, "awaits_locks": true})"}) {
    const auto order = first_order_beside(R"({"run": false})", other).value();
    EXPECT_EQ(order.change.run, false);
    EXPECT_THAT(order.turbines, testing::ElementsAre(2, 3));
  }
}

TEST(AFirstOrder, IsNotToRunBesideTurbinesThatAreOnlyOrderedTo) {
  const char* latched = R"({"run": true, "condition": "stopped", "stop": {"cause": "unproven"}})";
  const char* silent = R"({"run": true, "condition": "silent"})";
  EXPECT_EQ(first_order_beside(latched, latched).value().change.run, false);
  EXPECT_EQ(first_order_beside(latched, silent).value().change.run, false);
  EXPECT_FALSE(first_order_beside(silent, silent));
  EXPECT_EQ(first_order_beside(latched, R"({"run": true})").value().change.run, true);
}

TEST(AFirstOrder, WaitsForAnOlderTurbineUnlessAllAreRetired) {
  const char* retired = R"({"state": "retired"})";
  EXPECT_FALSE(first_order_beside(retired, "{}"));
  EXPECT_EQ(first_order_beside(retired, retired).value().change.run, true);
}

}  // namespace
}  // namespace tidal
