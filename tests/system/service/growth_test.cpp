// `tidal grow` and `tidal retire`, on arrays of real processes.
#include <gmock/gmock.h>

#include <csignal>
#include <cstdlib>
#include <thread>

#include "config/config.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "site/init.hpp"
#include "site/keys.hpp"
#include "site/machines.hpp"
#include "site/secrets.hpp"
#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;
using testing::Contains;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Key;
using testing::Not;

class Growth : public LocalArray {
 protected:
  // A unit that lost its setpoints, or took another unit's, then shows the wrong limit.
  void give_each_turbine_a_limit_of_its_own(TurbineId first, TurbineId end) {
    for (TurbineId turbine = first; turbine < end; ++turbine) {
      ASSERT_TRUE(gateway::Client{access_}
                      .submit({{turbine}, {.power_limit_w = limit_of(turbine)}})
                      .succeeded());
    }
  }

  void expect_in_service(const std::vector<TurbineId>& turbines) {
    ASSERT_TRUE(becomes_healthy(access_));
    const Json status = get("/api/v1/status");
    EXPECT_EQ(status["summary"]["turbines"], turbines.size());
    for (const TurbineId id : turbines) {
      const Json& turbine = status["turbines"][id];
      EXPECT_EQ(turbine["power_limit_w"], limit_of(id)) << turbine;
      EXPECT_NEAR(turbine["cycle"].get<double>(), status["summary"]["cycle"].get<double>(), 10);
    }
    EXPECT_THAT(get("/api/v1/stops")["stops"], testing::IsEmpty());
  }

  static std::int32_t limit_of(TurbineId turbine) { return 100'000 + 1'000 * turbine; }
};

TEST_F(Growth, AnArrayGrowsAndShrinksAsItRunsAndStartsAgainAsItWasLeft) {
  const Arguments first_size{"--turbines", "4", "--hosts", "3"};
  start(folder_ / "run", first_size);
  give_each_turbine_a_limit_of_its_own(0, 4);
  const auto before = array_->children();

  EXPECT_THAT(tidal({"grow", "--turbines", "5", "--hosts", "5"}),
              HasSubstr("moved       4 replicas"));
  give_each_turbine_a_limit_of_its_own(4, 5);
  expect_in_service({0, 1, 2, 3, 4});
  const auto restarted =
      std::ranges::count_if(before, [now = array_->children()](const auto& child) {
        return !now.contains(child.first) || now.at(child.first) != child.second;
      });
  EXPECT_EQ(restarted, 4);

  tidal({"retire", "--host", "0"});
  tidal({"retire", "--turbine", "1"});
  expect_in_service({0, 2, 3, 4});
  EXPECT_TRUE(has_audited({{"action", "lock"}, {"turbines", {1}}, {"outcome", "saved"}}));
  EXPECT_TRUE(eventually([&] { return array_->children().size() == 4 * 3 + 2 + 2; }));
  EXPECT_THAT(array_->children(), Not(Contains(Key(EndsWith("host 0")))));
  EXPECT_EQ(array_->children().at("plant 0"), before.at("plant 0"));
  EXPECT_THAT(tidal({"curtail", "--all", "--percent", "100", "--json"}), Not(HasSubstr("retired")));
  give_each_turbine_a_limit_of_its_own(0, 1);
  give_each_turbine_a_limit_of_its_own(2, 5);

  ASSERT_EQ(array_->end_with(SIGTERM), 0);
  start(folder_ / "run", first_size);
  expect_in_service({0, 2, 3, 4});
}

TEST_F(Growth, ALaterRunKeepsTheMachinesButObeysItsOwnFlagsAndConfig) {
  start(folder_ / "run",
        {"--turbines", "2", "--hosts", "3", "--modbus-writes-as", "scada", "--horizon", "3"});
  tidal({"grow", "--turbines", "3"});
  const auto in_force = [&] { return read_config(run_ / up_config_name).array; };
  array_.reset();
  start(folder_ / "run");
  EXPECT_EQ(in_force().turbines, 3);
  EXPECT_EQ(in_force().gateways[0].modbus.writes_as, "");
  EXPECT_EQ(in_force().timing.horizon_cycles, 0);
  array_.reset();

  const fs::path file = folder_ / "array.toml";
  write_private_file(file, to_toml({loopback_config(5, 3)}));
  RunningTidal other{up_command(run_, {"--config", file})};
  ASSERT_TRUE(
      eventually([&] { return other.output().find("other machines") != std::string::npos; }));
  EXPECT_EQ(other.end_with(0), 2);

  const LoopbackLease lease{in_force()};
  SiteConfig first{after_stages(lease.config(), 0)};
  first.array.spare_after = 77s;
  write_private_file(file, to_toml({lease.config()}));
  fs::copy_file(file, run_ / up_config_name, fs::copy_options::overwrite_existing);
  write_private_file(file, to_toml(first));
  start(folder_ / "run", {"--config", file});
  EXPECT_EQ(in_force().turbines, 3);
  EXPECT_EQ(in_force().spare_after, 77s);
}

TEST_F(Growth, ATurbineThatIsAddedRunsOnlyIfAnotherDoes) {
  start(folder_ / "run", {"--turbines", "2", "--hosts", "3"});
  const auto runs_once_confirmed = [&](const char* path) {
    Json turbine;
    EXPECT_TRUE(eventually([&] {
      turbine = get(path);
      return turbine.contains("run") && !turbine.contains("awaits_locks");
    }));
    return turbine.value("run", Json{});
  };
  tidal({"grow", "--turbines", "3"});
  EXPECT_EQ(runs_once_confirmed("/api/v1/turbines/2"), true);
  tidal({"set", "--all", "--stop"});
  tidal({"grow", "--turbines", "4"});
  EXPECT_EQ(runs_once_confirmed("/api/v1/turbines/3"), false);

  tidal({"set", "--turbine", "0", "--run"});
  tidal({"grow", "--turbines", "4"});
  EXPECT_EQ(runs_once_confirmed("/api/v1/turbines/3"), false);
}

TEST_F(Growth, AGrowthThatEndedBeforeItsLastStepLeavesItsTurbinesStoppedUntilItIsRunAgain) {
  start(folder_ / "run", {"--turbines", "2", "--hosts", "3"});
  tidal({"export-limit", "0.6"});
  const fs::path file = run_ / up_config_name;
  const ArrayConfig grown = with_stage(read_config(file).array, {.new_turbines = 2});
  write_private_file(file, read_text_file(file) + last_stage_toml(grown));
  const auto turbine = [&](std::size_t id) {
    const Json rows = get("/api/v1/status")["turbines"];
    return id < rows.size() ? rows[id] : Json::object();
  };
  ASSERT_TRUE(eventually([&] {
    return turbine(2).value("state", "") == "switched_off" && turbine(3).contains("run");
  }));
  tidal({"set", "--turbine", "3", "--stop"});

  tidal({"grow"});
  EXPECT_TRUE(eventually([&] { return turbine(2).value("run", false); }));
  EXPECT_EQ(turbine(3)["run"], false);
  for (const std::size_t id : {0U, 1U, 2U}) EXPECT_EQ(turbine(id)["export_share_w"], 149'250);
}

TEST_F(Growth, ATurbineInASafeStopIsRetiredOnlyOnceItsRotorRests) {
  start(folder_ / "run", {"--turbines", "2", "--hosts", "3"});
  const auto turbine = [&] { return get("/api/v1/turbines/1"); };
  ASSERT_TRUE(eventually([&] { return turbine().value("speed_urad_s", 0) > 800'000; }));
  const auto signal_unit = [children = array_->children()](int number) {
    for (const auto& [title, pid] : children) {
      if (title.starts_with("turbine 1 ")) ::kill(pid, number);
    }
  };
  signal_unit(SIGSTOP);
  std::this_thread::sleep_for(700ms);  // longer than a ride-through
  signal_unit(SIGCONT);
  ASSERT_TRUE(
      eventually([&] { return turbine().contains("stop") && turbine()["whole_replicas"] == 3; }));

  RunningTidal retire{{"retire", "--turbine", "1", "--dir", run_}};
  int last_speed_urad_s = 0;
  EXPECT_TRUE(eventually([&] {
    const Json seen = turbine();
    last_speed_urad_s = seen.value("speed_urad_s", last_speed_urad_s);
    return seen.at("state") == "retired";
  }));
  EXPECT_LT(last_speed_urad_s, 100'000);
  EXPECT_EQ(retire.end_with(0), 0) << retire.output();
}

TEST_F(Growth, ATurbineThatSendsNoSamplesIsRetiredButNotOneWhoseUnitIsUnheard) {
  start(folder_ / "run");
  const auto signal = [&](const char* prefix, int number) {
    for (const auto& [title, pid] : array_->children()) {
      if (title.starts_with(prefix)) ::kill(pid, number);
    }
  };
  const auto becomes = [&](const char* state) {
    return eventually([&] { return get("/api/v1/turbines/1").at("state") == state; });
  };
  signal("turbine 1 ", SIGSTOP);
  ASSERT_TRUE(becomes("unheard"));
  EXPECT_THAT(tidal({"retire", "--turbine", "1"}, 1), HasSubstr("the stop is not saved"));
  signal("plant", SIGSTOP);
  signal("turbine 1 ", SIGCONT);
  ASSERT_TRUE(becomes("no_samples"));
  EXPECT_THAT(tidal({"retire", "--turbine", "1"}), HasSubstr("stops by itself"));
  signal("plant", SIGCONT);
  EXPECT_TRUE(becomes("retired"));
}

TEST_F(Growth, AStageIsNotBegunWhileAUnitThatMustMoveDecidesNothing) {
  start(folder_ / "run");
  const std::string config = read_text_file(run_ / up_config_name);
  const auto signal_plant = [&](int number) {
    for (const auto& [title, pid] : array_->children()) {
      if (title.starts_with("plant")) ::kill(pid, number);
    }
  };
  signal_plant(SIGSTOP);
  ASSERT_TRUE(eventually([&] { return get("/api/v1/summary").at("whole_replicas") == 0; }));
  EXPECT_THAT(tidal({"grow", "--hosts", "6", "--timeout", "1s"}, 1), HasSubstr("mend or retire"));
  EXPECT_EQ(read_text_file(run_ / up_config_name), config);
  signal_plant(SIGCONT);
}

TEST_F(Growth, ATurbineThatFallsSilentDuringAStageCanBeRetired) {
  start(folder_ / "run");
  tidal({"grow", "--turbines", "4", "--hosts", "6"});
  const auto signal_first_plant = [&](int number) {
    for (const auto& [title, pid] : array_->children()) {
      if (title.starts_with("plant")) return ::kill(pid, number);
    }
    return -1;
  };
  const fs::path file = run_ / up_config_name;
  const ArrayConfig config = read_config(file).array;
  const HostId host = plan(config).planned({0, 0}).host;
  ASSERT_EQ(signal_first_plant(SIGSTOP), 0);
  ASSERT_TRUE(eventually([&] {
    return get("/api/v1/turbines/0").at("state") == "no_samples" &&
           get("/api/v1/turbines/1").at("state") == "no_samples";
  }));
  write_private_file(
      file, read_text_file(file) + last_stage_toml(with_stage(config, {.retired_hosts = {host}})));

  EXPECT_THAT(tidal({"retire", "--turbine", "2"}, 2), HasSubstr("another stage is in progress"));
  EXPECT_THAT(tidal({"retire", "--turbine", "0-1"}), HasSubstr("stops by itself"));
  signal_first_plant(SIGCONT);
  EXPECT_FALSE(read_config(file).array.stage_in_progress);
  EXPECT_TRUE(eventually([&] { return get("/api/v1/turbines/0").at("state") == "retired"; }));
  EXPECT_TRUE(eventually([&] { return get("/api/v1/summary").at("whole_replicas") == 6; }));
}

TEST_F(Growth, APlanThatDoesNotVerifyChangesNothing) {
  start(folder_ / "run");
  const std::string config = read_text_file(run_ / up_config_name);
  EXPECT_THAT(tidal({"retire", "--host", "1"}, 2), HasSubstr("cannot have 2 active hosts"));
  EXPECT_EQ(read_text_file(run_ / up_config_name), config);
}

// Each machine is a `tidal host`, which reads its folder where `tidal init` has written it.
class SiteGrowth : public Growth {
 protected:
  void SetUp() override {
    run_ = folder_ / "site";
    fs::create_directories(run_);
    write_private_file(run_ / site_config_name, to_toml({lease_.config()}));
    init_site(run_, std::nullopt);
    access_ = gateway::read_access(run_ / "access.json");
    for (HostId host = 0; host < 4; ++host) start_machine(address_of(host), "--host", host);
    start_machine(lease_.config().plants[0].ports.address, "--plant", 0);
    start_machine(lease_.config().gateways[0].ports.address, "--gateway", 0);
    ASSERT_TRUE(becomes_healthy(access_));
  }

  void start_machine(const std::string& address, const char* part, int number) {
    const fs::path folder = machine_folder(run_, address);
    fs::create_directories(folder / "run");
    ::setenv("RUNTIME_DIRECTORY", (folder / "run").c_str(), 1);  // NOLINT(*-mt-unsafe)
    const RunningTidal& machine =
        machines_.try_emplace(address, host_command(folder / site_config_name, part, number))
            .first->second;
    ::unsetenv("RUNTIME_DIRECTORY");  // NOLINT(*-mt-unsafe)
    ASSERT_TRUE(eventually([&] { return machine.output().find("Running") != std::string::npos; }))
        << machine.output();
    write_private_file(folder / "run/pid", std::to_string(machine.pid()));
  }

  [[nodiscard]] std::string address_of(HostId host) const {
    return host < 4 ? lease_.config().hosts[host].ports.address
                    : more_loopback_hosts(lease_.config(), 1).front().ports.address;
  }

  // As systemd would do it.
  const std::string reload_ =
      "export CONFIGURATION_DIRECTORY=$TIDAL_FOLDER RUNTIME_DIRECTORY=$TIDAL_FOLDER/run; "
      "export MAINPID=$(cat $RUNTIME_DIRECTORY/pid) && " TIDAL_SOURCE_DIR "/deploy/reload";
  const LoopbackLease lease_{loopback_config(4, 4, 0, 1)};
  std::map<std::string, RunningTidal> machines_;
};

TEST_F(SiteGrowth, StopsAtAMachineThatIsDownAndGoesOnOnceItIsUp) {
  give_each_turbine_a_limit_of_its_own(0, 4);
  const Arguments grow{"grow",         "--turbines", "5",        "--hosts", address_of(4),
                       "--worst-pair", "2",          "--reload", reload_};
  EXPECT_THAT(tidal(grow, 1), HasSubstr(address_of(4) + " did not take the new config"));
  expect_in_service({0, 1, 2, 3});

  // Half of the site has the new plan now. A host that restarts must fit in with both halves.
  machines_.erase(address_of(2));
  start_machine(address_of(2), "--host", 2);
  ASSERT_TRUE(becomes_healthy(access_));

  start_machine(address_of(4), "--host", 4);
  EXPECT_THAT(tidal(grow), HasSubstr("5 turbines on 5 hosts"));
  give_each_turbine_a_limit_of_its_own(4, 5);
  expect_in_service({0, 1, 2, 3, 4});
  EXPECT_TRUE(eventually([&] { return machines_.at(address_of(4)).children().size() == 3; }));
}

TEST_F(SiteGrowth, ATurbineStaysLockedBetweenTwoRunsOfItsRetirement) {
  const auto is_locked = [&] { return get("/api/v1/turbines/1").contains("locks"); };
  const Arguments failing{"retire", "--turbine", "1", "--reload", "false"};
  tidal(failing, 1);
  EXPECT_TRUE(is_locked());
  tidal({"unlock", "--turbine", "1", "--holder", "tidal retire", "--reason", "by mistake"});
  ASSERT_FALSE(is_locked());
  tidal(failing, 1);
  EXPECT_TRUE(is_locked());
  tidal({"retire", "--turbine", "1", "--reload", reload_});
}

// Nothing has stopped it, and it would run again as soon as its plant did.
TEST_F(SiteGrowth, ASilentTurbineStaysInTheGatewaysPlanUntilItHasLostItsControllers) {
  const auto state = [&] { return get("/api/v1/turbines/1").at("state"); };
  const auto failing_at = [&](const std::string& address) {
    return Arguments{"retire", "--turbine", "1", "--reload",
                     "test $TIDAL_ADDRESS != " + address + " || exit 1; " + reload_};
  };
  const std::string plant = lease_.config().plants[0].ports.address;
  for (const auto& [title, pid] : machines_.at(plant).children()) ::kill(pid, SIGSTOP);
  ASSERT_TRUE(eventually([&] { return state() == "no_samples"; }));
  for (const std::string& address : {plant, lease_.config().gateways[0].ports.address}) {
    EXPECT_THAT(tidal(failing_at(address), 1), HasSubstr(address + " did not take"));
    ASSERT_NE(state(), "retired");
  }
  ASSERT_TRUE(eventually([&] { return state() == "unheard"; }));
  tidal(failing_at("none"));
  EXPECT_EQ(state(), "retired");
}

TEST_F(SiteGrowth, ADeadHostIsRetiredAndItsUnitsHaveThreeReplicasAgain) {
  give_each_turbine_a_limit_of_its_own(0, 4);
  machines_.erase(address_of(1));
  EXPECT_THAT(tidal({"retire", "--host", "1", "--reload", reload_}),
              HasSubstr("4 turbines on 3 hosts"));
  expect_in_service({0, 1, 2, 3});
}

}  // namespace
}  // namespace tidal
