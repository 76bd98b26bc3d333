// A site as `tidal init` makes it, with each machine run from its own folder, and the mistakes that
// can be made on one of them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>
#include <deque>
#include <future>
#include <nlohmann/json.hpp>

#include "client/client.hpp"
#include "config/config.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "os/clocks.hpp"
#include "os/sockets.hpp"
#include "site/idle_hosts.hpp"
#include "site/init.hpp"
#include "site/keys.hpp"
#include "site/machines.hpp"
#include "site/peer_probe.hpp"
#include "site/secrets.hpp"
#include "site/supervisor/supervisor.hpp"
#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

// Listens on the peer probe ports of a share, and answers in its place.
class FakePeers {
 public:
  FakePeers(const Schedule& schedule, const Share& share) {
    for (const ArrayPart& part : parts_of(schedule, share)) {
      sockets_.emplace_back(part.probe_address);
    }
  }

  void answer_three_probes(const auto& answer_to) {
    os::Inbox inbox;
    for (const TrueTime end = os::true_now() + 3s; os::true_now() < end;) {
      os::sleep_until(os::true_now() + 5ms);
      for (os::UdpSocket& socket : sockets_) {
        for (const os::ReceivedDatagram& arrival : socket.receive(inbox)) {
          const auto probe = decode<Signed<ProbeRequest>>(arrival.bytes).value();
          socket.send(probe.body.reply_to, Encoded{answer_to(probe)}.bytes());
        }
      }
    }
  }

 private:
  std::deque<os::UdpSocket> sockets_;
};

class Site : public ::testing::Test {
 protected:
  explicit Site(const ArrayConfig& config = loopback_config(2, 3, 0, 1)) : lease_(config) {
    make_site("site");
  }

  void make_site(const char* name) const {
    fs::create_directory(folder_ / name);
    write_private_file(folder_ / name / "array.toml", to_toml({config_}));
    init_site(folder_ / name, std::nullopt);
  }

  [[nodiscard]] fs::path folder_of(const PortRange& machine, const char* site = "site") const {
    return machine_folder(folder_ / site, machine.address);
  }
  [[nodiscard]] fs::path host_folder(HostId host, const char* site = "site") const {
    return folder_of(config_.hosts[host].ports, site);
  }

  static Arguments run(const fs::path& machine, const char* flag, int index) {
    return host_command(machine / "array.toml", flag, index);
  }
  [[nodiscard]] Arguments host(HostId index, const char* site = "site") const {
    return run(host_folder(index, site), "--host", index);
  }
  [[nodiscard]] Arguments doctor(HostId index) const {
    return {"doctor", "--config", host_folder(index) / "array.toml", "--seconds", "2", "--json"};
  }

  void change_the_schedule_of(HostId index) const {
    ArrayConfig other = config_;
    other.timing.cycle += 1ms;
    write_private_file(host_folder(index) / "array.toml", to_toml({other}));
  }

  // Starts everything, so that the units cold-start, and then stops host 0 for the test to use.
  void run_all_but_host_0() {
    RunningTidal first{host(0)};
    machines_.emplace_back(host(1));
    machines_.emplace_back(host(2));
    machines_.emplace_back(run(folder_of(config_.gateways[0].ports), "--gateway", 0));
    machines_.emplace_back(run(folder_of(config_.plants[0].ports), "--plant", 0));
    ASSERT_TRUE(becomes_healthy(access())) << first.output();
    for (const RunningTidal& machine : machines_) children_.push_back(machine.children());
  }

  void expect_no_harm() {
    const RunningTidal back{host(0)};
    const Cycle now = gateway::Client{access()}.summary().value().cycle;
    EXPECT_TRUE(eventually([&] {
      return gateway::Client{access()}.summary().value().cycle > now + 50 && is_healthy(access());
    }));
    for (std::size_t index = 0; index < machines_.size(); ++index) {
      EXPECT_EQ(machines_[index].children(), children_[index]) << machines_[index].output();
    }
  }

  static void expect_one_message(Arguments command, int status, const char* words) {
    RunningTidal program{std::move(command)};
    EXPECT_EQ(program.end_with(0), status);
    std::string output = program.output();
    if (output.starts_with("Without the right")) output.erase(0, output.find('\n') + 1);
    EXPECT_THAT(output, HasSubstr(words));
    EXPECT_EQ(std::ranges::count(output, '\n'), 1) << output;
  }

  static bool prints(const RunningTidal& program, const char* words) {
    return eventually([&] { return program.output().find(words) != std::string::npos; });
  }

  static nlohmann::json findings_of(RunningTidal& doctor) {
    doctor.end_with(0);
    const std::string output = doctor.output();
    return nlohmann::json::parse(output.substr(output.find('{'))).at("findings");
  }

  [[nodiscard]] gateway::Access access() const {
    return gateway::read_access(folder_ / "site" / "access.json");
  }

  const ScratchFolder folder_;
  const LoopbackLease lease_;
  const ArrayConfig& config_ = lease_.config();
  std::deque<RunningTidal> machines_;
  std::vector<std::map<std::string, pid_t>> children_;
};

TEST_F(Site, EachMistakeOnAHostGivesOneMessageAndHarmsNoRunningUnit) {
  ASSERT_NO_FATAL_FAILURE(run_all_but_host_0());
  const fs::path keyring = host_folder(0) / "keyring";

  make_site("another");
  expect_one_message(host(0, "another"), 1, "this machine's keys differ from those of host 1");

  change_the_schedule_of(0);
  expect_one_message(host(0), 1, "gives another schedule than that of host 1");

  write_private_file(host_folder(0) / "array.toml", "turbines = \n");
  expect_one_message(host(0), 2, "array.toml:1");
  init_site(folder_ / "site", std::nullopt);

  fs::resize_file(keyring, fs::file_size(keyring) - 1);
  expect_one_message(host(0), 2, "keyring is damaged");

  fs::copy_file(host_folder(1) / "keyring", keyring, fs::copy_options::overwrite_existing);
  expect_one_message(host(0), 2, "was made for another machine");
  init_site(folder_ / "site", std::nullopt);

  expect_one_message(host(1), 2, "cannot listen on");  // it runs already
  expect_no_harm();
}

TEST_F(Site, AGatewayWithADamagedCertificateGivesOneMessageAndIsNotStartedAgain) {
  ArrayConfig public_gateway = config_;
  public_gateway.gateways[0].http_address = "0.0.0.0";
  const fs::path machine = folder_of(config_.gateways[0].ports);
  write_private_file(machine / "array.toml", to_toml({public_gateway}));
  fs::resize_file(machine / "gateway.pem", 100);
  expect_one_message(run(machine, "--gateway", 0), 2, "gateway.pem must hold a key");
}

TEST_F(Site, AMissingRightToRealTimeGivesOneMessage) {
  const rlimit none{};
  ::setrlimit(RLIMIT_RTPRIO, &none);
  Arguments command = host(0);
  command.emplace_back("--require-real-time");
  std::thread{[&] {
    ::prctl(PR_CAPBSET_DROP, CAP_SYS_NICE);  // from root, and only in what this thread starts
    expect_one_message(command, 2, "no right to real-time priority");
  }}.join();
}

TEST_F(Site, AWrongHostThatStartedFirstLeavesAndTheRightOnesStay) {
  change_the_schedule_of(0);
  RunningTidal wrong{host(0)};
  ASSERT_TRUE(prints(wrong, "Running"));
  RunningTidal first{host(1)};
  EXPECT_TRUE(prints(first, "Carrying on, though"));
  RunningTidal second{host(2)};
  EXPECT_EQ(wrong.end_with(0), 1);
  EXPECT_EQ(first.end_with(SIGTERM), 0);
  EXPECT_EQ(second.end_with(SIGTERM), 0);
}

TEST_F(Site, AForgerWhoOutnumbersItsPeersStopsNoHost) {
  const RunningTidal peer{host(1)};
  ASSERT_TRUE(prints(peer, "Running"));
  FakePeers forger{plan(config_), {{2}, {0}, {0}}};
  RunningTidal victim{host(0)};
  forger.answer_three_probes([](const Signed<ProbeRequest>& probe) {
    return Signed<ProbeReply>{{.nonce = probe.body.nonce}, probe.tag};
  });
  EXPECT_THAT(victim.output(), HasSubstr("Carrying on"));
  EXPECT_EQ(victim.end_with(SIGTERM), 0) << victim.output();
}

TEST_F(Site, AForgerWhoDoesNotSeeTheProbesStopsNotEvenALoneHost) {
  FakePeers forger{plan(config_), {{1, 2}, {0}, {0}}};
  RunningTidal victim{host(0)};
  forger.answer_three_probes([](const auto&) { return Signed<ProbeReply>{}; });
  EXPECT_EQ(victim.end_with(SIGTERM), 0) << victim.output();
}

TEST_F(Site, AHostAmongPeersOfAnotherKindOfBuildSaysSo) {
  const Schedule schedule = plan(config_);
  const Share others{.hosts = {1, 2}};
  const Keyring keys = SiteKeys::read(folder_ / "site" / "site.key").keyring_for(others, schedule);
  FakePeers peers{schedule, others};
  RunningTidal other_build{host(0)};
  peers.answer_three_probes([&](const Signed<ProbeRequest>& probe) {
    return Signed<ProbeReply>::with(*keys.find(probe.body.to, probe.body.from),
                                    {.nonce = probe.body.nonce,
                                     .plan = PlanVersion::of(schedule),
                                     .formats = {newest_format + 2}});
  });
  EXPECT_EQ(other_build.end_with(0), 1);
  EXPECT_THAT(other_build.output(), HasSubstr("build has no format in common"));
}

TEST_F(Site, AHostDoesNotGetTwoStepsOfARotationAheadOfARunningPeer) {
  const RunningTidal ahead{host(0)};
  const RunningTidal behind{host(1)};
  ASSERT_TRUE(prints(ahead, "Running") && prints(behind, "Running"));
  for (const char* outcome : {"keyring is in force", "Keeping the old keyring: host 1"}) {
    ASSERT_EQ(RunningTidal({"keys", "rotate", "--dir", folder_ / "site"}).end_with(0), 0);
    ahead.signal(SIGHUP);
    EXPECT_TRUE(prints(ahead, outcome)) << ahead.output();
  }

  // Once the other host has been replaced, as a stolen one would be, it blocks no rotation.
  ArrayConfig replaced = config_;
  replaced.hosts[1].ports.address += "0";
  write_private_file(host_folder(0) / "array.toml", to_toml({replaced}));
  ahead.signal(SIGHUP);
  EXPECT_TRUE(prints(ahead, "step there\nThe new keyring is in force")) << ahead.output();
}

TEST_F(Site, DoctorsAnswerEachOtherBeforeTheArrayRuns) {
  const Schedule schedule = plan(config_);
  const os::UdpSocket port_in_use{schedule.address_of(Share{{1}}.nodes(schedule).back())};
  RunningTidal first{doctor(0)};
  RunningTidal second{doctor(1)};
  const nlohmann::json findings = findings_of(first);
  EXPECT_THAT(findings.at("peers").at("seen"), HasSubstr("1 of 4 answer"));
  EXPECT_THAT(findings.at("peers").at("remedy"), HasSubstr("no answer from host 2"));
  EXPECT_THAT(findings.at("network").at("seen"), HasSubstr("median"));
  EXPECT_FALSE(findings.at("ports").contains("remedy"));
  EXPECT_TRUE(findings_of(second).at("ports").contains("remedy"));
}

TEST_F(Site, TheDoctorIsHarmlessBesideARunningArrayAndAStartingHost) {
  ASSERT_NO_FATAL_FAILURE(run_all_but_host_0());
  RunningTidal beside_running{doctor(1)};
  RunningTidal beside_starting{doctor(0)};
  ASSERT_TRUE(prints(beside_starting, "Measuring"));
  expect_no_harm();
  const nlohmann::json findings = findings_of(beside_running);
  EXPECT_THAT(findings.at("peers").at("seen"), HasSubstr("4 of 4 answer"));
  EXPECT_FALSE(findings.at("ports").contains("remedy"));
  EXPECT_THAT(findings.at("horizon").at("seen"), HasSubstr("horizon_cycles is 0"));
}

TEST_F(Site, TheDoctorOfAGatewayAdvisesDeputiesForAnArrayThatStalls) {
  ASSERT_NO_FATAL_FAILURE(run_all_but_host_0());
  const fs::path config = folder_of(config_.gateways[0].ports) / "array.toml";
  RunningTidal beside_gateway{{"doctor", "--config", config, "--seconds", "2", "--json"}};
  ASSERT_TRUE(prints(beside_gateway, "Measuring"));
  os::sleep_until(os::true_now() + 700ms);
  for (const int signal : {SIGSTOP, SIGCONT}) {
    for (const auto& [title, pid] : children_[0]) ::kill(pid, signal);
    os::sleep_until(os::true_now() + 100ms);
  }
  const nlohmann::json horizon = findings_of(beside_gateway).at("horizon");
  EXPECT_THAT(horizon.at("seen"), HasSubstr("stops were ridden through"));
  EXPECT_THAT(horizon.at("advice"), HasSubstr("horizon_cycles = 3"));
}

TEST_F(Site, ProbesCountAsLostOnlyBetweenTwoThatWereAnswered) {
  const Schedule schedule = plan(config_);
  const SiteKeys keys = SiteKeys::generate();
  const Share prober{.hosts = {0}};
  auto probe_results = std::async(std::launch::async, [&] {
    return probe_peers(schedule, prober, keys.keyring_for(prober, schedule), 2s);
  });
  const Share peers{.hosts = {1, 2}};
  for (const Share& running : {peers, Share{.hosts = {2}}}) {
    os::sleep_until(os::true_now() + 300ms);
    const ProbeResponder responder{schedule, running, keys.keyring_for(running, schedule)};
    os::sleep_until(os::true_now() + 300ms);
  }
  const std::vector<ProbeResult> results = probe_results.get();
  EXPECT_EQ(results.at(0).status, PeerStatus::agrees);
  EXPECT_EQ(results.at(0).lost_probes, 0U) << "host 1 began late and ended early";
  EXPECT_GT(results.at(1).lost_probes, 0U) << "host 2 came back";
}

TEST_F(Site, AProcessThatIsStartedAgainIsOfItsSupervisorsBuildEvenAfterAnUpgrade) {
  fs::create_directory(folder_ / "bin");
  fs::copy(TIDAL_BINARY_DIR "/tidal-controller", folder_ / "bin");
  const Schedule schedule = plan(config_);
  const Share share{.hosts = {0}};
  Supervisor supervisor{{.schedule = schedule,
                         .share = share,
                         .keyring = SiteKeys::generate().keyring_for(share, schedule),
                         .programs = folder_ / "bin",
                         .data = folder_ / "data",
                         .run = folder_ / "data",
                         .restart_dead = true}};
  const Instance node = supervisor.processes().front();
  ASSERT_TRUE(eventually([&] { return supervisor.pid_of(node).has_value(); }));
  const pid_t first = supervisor.pid_of(node).value();
  write_private_file(folder_ / "bin" / "tidal-controller", "another build");
  ::kill(first, SIGKILL);
  EXPECT_TRUE(eventually([&] {
    std::error_code not_running;
    const pid_t next = supervisor.pid_of(node).value_or(first);
    return next != first &&
           fs::read_symlink(fs::path{"/proc"} / std::to_string(next) / "exe", not_running)
                   .filename() == "tidal-controller (deleted)";
  }));
}

// The results of host 0's probes of all other hosts, when those run `theirs`.
std::set<PeerStatus> statuses_between(const ArrayConfig& ours, const SiteKeys& our_keys,
                                      const ArrayConfig& theirs, const SiteKeys& their_keys) {
  const Share prober{.hosts = {0}};
  Share others{Share::entire(theirs).hosts};
  std::erase(others.hosts, 0);
  const ProbeResponder responder{plan(theirs), others,
                                 their_keys.keyring_for(others, plan(theirs))};
  std::set<PeerStatus> statuses;
  for (const ProbeResult& result :
       probe_peers(plan(ours), prober, our_keys.keyring_for(prober, plan(ours)), 400ms)) {
    if (result.status != PeerStatus::silent) statuses.insert(result.status);
  }
  return statuses;
}

TEST(PeerProbe, TellsOtherKeysFromAnotherPlanAndTakesOneThatIsAStepAway) {
  using enum PeerStatus;
  using ::testing::AnyOf;
  const LoopbackLease lease{with_loopback_spares(loopback_config(20, 5), 1)};
  const ArrayConfig& first = lease.config();
  const ArrayConfig begun = with_stage(first, {6, more_loopback_hosts(first, 3)});
  const ArrayConfig finished = after_stages(begun, 1);
  ArrayConfig another = first;
  another.turbines = 13;
  const SiteKeys keys = SiteKeys::generate();

  EXPECT_EQ(statuses_between(first, keys, first, SiteKeys::generate()), std::set{other_keys});
  EXPECT_THAT(statuses_between(first, keys, another, keys),
              testing::AllOf(testing::Contains(other_schedule),
                             testing::Each(AnyOf(other_schedule, other_links))));
  for (const ArrayConfig& neighbour : {first, finished}) {
    EXPECT_EQ(statuses_between(begun, keys, neighbour, keys), std::set{agrees});
    EXPECT_EQ(statuses_between(neighbour, keys, begun, keys), std::set{agrees});
  }
}

class SiteWithAnIdleHost : public Site {
 protected:
  SiteWithAnIdleHost() : Site(loopback_config(1, 4, 0, 1)) {}

  void start_the_rest() {
    for (HostId index = 0; index < 4; ++index) {
      if (index != idle_) machines_.emplace_back(host(index));
    }
    machines_.emplace_back(run(folder_of(config_.gateways[0].ports), "--gateway", 0));
    machines_.emplace_back(run(folder_of(config_.plants[0].ports), "--plant", 0));
  }

  bool becomes(const char* state) {
    return eventually([&] {
      const std::string cluster = gateway::Client{access()}.get("/api/v1/cluster").body;
      return nlohmann::json::parse(cluster).at("hosts").at(idle_).at("state") == state;
    });
  }

  const HostId idle_ = idle_hosts_of(plan(config_)).hosts.at(0);
};

TEST_F(SiteWithAnIdleHost, TheGatewaySeesItStopAndComeBack) {
  start_the_rest();
  ASSERT_TRUE(becomes_healthy(access()));
  for (int start = 0; start < 2; ++start) {
    ASSERT_TRUE(becomes("lost"));
    const RunningTidal running{host(idle_)};
    ASSERT_TRUE(becomes("up"));
  }
}

TEST_F(SiteWithAnIdleHost, AnAnswerWithoutItsKeyDoesNotShowThatItRuns) {
  const ProbeResponder impostor{plan(config_), {.hosts = {idle_}}, Keyring{}};
  start_the_rest();
  ASSERT_TRUE(becomes_healthy(access()));
  EXPECT_TRUE(becomes("lost"));
}

class SiteWithASpare : public Site {
 protected:
  static constexpr HostId spare = 3;

  SiteWithASpare() : Site(with_a_spare()) {}

  static ArrayConfig with_a_spare() {
    ArrayConfig config = with_loopback_spares(loopback_config(2, 3, 0, 1), 1);
    config.spare_after = 1s;
    return config;
  }

  void start(std::initializer_list<HostId> hosts) {
    for (const HostId index : hosts) hosts_.try_emplace(index, host(index));
  }

  void kill(std::initializer_list<HostId> hosts) {
    for (const HostId index : hosts) {
      const auto children = hosts_.at(index).children();
      hosts_.at(index).end_with(SIGKILL);
      hosts_.erase(index);
      for (const auto& child : children)
        EXPECT_TRUE(eventually([&] { return !is_alive(child.second); }));
    }
  }

  // Host 0 dies once a setpoint is saved, and the spare takes over.
  void SetUp() override {
    start({0, 1, 2, spare});
    machines_.emplace_back(run(folder_of(config_.gateways[0].ports), "--gateway", 0));
    machines_.emplace_back(run(folder_of(config_.plants[0].ports), "--plant", 0));
    ASSERT_TRUE(becomes_healthy(access()));
    // One host may start a second after the others. The spare's candidates for it must lapse.
    ASSERT_TRUE(eventually([&] { return hosts_.at(spare).children().empty(); }));
    ASSERT_EQ(tidal({"set", "--turbine", "1", "--power-kw", "123"}), 0);
    EXPECT_THAT(hosts_.at(spare).children(), testing::IsEmpty());
    kill({0});
    ASSERT_TRUE(is_served_by(spare));
  }

  int tidal(Arguments command) const {
    command.insert(command.end(), {"--dir", folder_ / "site"});
    return RunningTidal{command}.end_with(0);
  }

  [[nodiscard]] nlohmann::json get(const char* path) const {
    return nlohmann::json::parse(gateway::Client{access()}.get(path).body);
  }

  // Waits until this host has a replica of both units. Reports from before the call do not count.
  [[nodiscard]] bool is_served_by(HostId host) const {
    const Cycle began = gateway::Client{access()}.summary().value().cycle;
    return eventually([&] {
      return gateway::Client{access()}.summary().value().cycle > began + 50 &&
             get("/api/v1/hosts").at("hosts").at(host).at("replicas") == 2 && is_healthy(access());
    });
  }

  [[nodiscard]] std::ptrdiff_t folders_on_the_spare() const {
    return std::ranges::count_if(
        fs::directory_iterator{host_folder(spare) / "data"},
        [](const fs::path& each) { return each.filename().string().starts_with("turbine-"); });
  }

  void expect_the_setpoint() const {
    EXPECT_EQ(get("/api/v1/turbines/1").at("power_limit_w"), 123'000);
  }

  std::map<HostId, RunningTidal> hosts_;
};

TEST_F(SiteWithASpare, ItKeepsItsReplicasThroughARestartAndGivesThemUpWhenTheyAreHandedBack) {
  kill({spare});
  start({spare, 0});
  ASSERT_TRUE(is_served_by(spare));
  EXPECT_EQ(folders_on_the_spare(), 2);
  RunningTidal beside_spare{doctor(spare)};

  EXPECT_EQ(tidal({"hand-back", "--host", "0"}), 0);
  EXPECT_TRUE(is_served_by(0));
  EXPECT_TRUE(eventually([&] { return folders_on_the_spare() == 0; }));
  EXPECT_THAT(hosts_.at(spare).children(), testing::IsEmpty());
  const fs::recursive_directory_iterator released{host_folder(spare) / "data/released"};
  const auto is_store = [](const fs::path& each) { return each.filename() == "store"; };
  EXPECT_EQ(std::ranges::count_if(released, is_store), 2);
  expect_the_setpoint();
  const nlohmann::json findings = findings_of(beside_spare);
  EXPECT_THAT(findings.at("peers").at("seen"), HasSubstr("5 of 5 answer"));
  EXPECT_FALSE(findings.at("ports").contains("remedy"));
}

// A gateway that has heard nothing shows every replica on its planned host.
TEST_F(SiteWithASpare, ItIsNotRetiredOnTheWordOfAGatewayThatDoesNotHearTheUnits) {
  kill({1, 2, spare});
  machines_.pop_front();
  machines_.emplace_back(run(folder_of(config_.gateways[0].ports), "--gateway", 0));
  ASSERT_TRUE(eventually([&] { return gateway::Client{access()}.summary().has_value(); }));
  RunningTidal retire{{"retire", "--host", "3", "--reload", "false", "--dir", folder_ / "site"}};
  EXPECT_EQ(retire.end_with(0), 1);
  EXPECT_THAT(retire.output(), HasSubstr("The config is unchanged"));
}

TEST_F(SiteWithASpare, ItIsNotRetiredByASecondRunThoughTheFirstFoundItIdle) {
  const std::filesystem::path file = folder_ / "site" / site_config_name;
  const ArrayConfig begun = with_stage(config_, {.retired_hosts = {spare}});
  write_private_file(file, read_text_file(file) + last_stage_toml(begun));
  RunningTidal retire{{"retire", "--host", "3", "--reload", "false", "--dir", folder_ / "site"}};
  EXPECT_EQ(retire.end_with(0), 1);
  EXPECT_THAT(retire.output(), HasSubstr("spare 3 holds replicas"));
}

TEST_F(SiteWithASpare, UnitsColdStartWithTheSparesDisksWhenAllHostsRestart) {
  const Cycle killed = gateway::Client{access()}.summary().value().cycle;
  kill({1, 2, spare});
  start({0, 1, 2, spare});
  EXPECT_TRUE(eventually([&] {
    tidal({"restart", "--all"});
    return gateway::Client{access()}.summary().value().cycle > killed + 100 && is_healthy(access());
  }));
  EXPECT_TRUE(is_served_by(spare));
  expect_the_setpoint();
}

TEST_F(SiteWithASpare, ItsKeysRotateWhileItHasReplicas) {
  const auto children = hosts_.at(spare).children();
  for (int step = 1; step <= 3; ++step) {
    ASSERT_EQ(tidal({"keys", "rotate"}), 0);
    for (const RunningTidal* machine :
         {&hosts_.at(1), &hosts_.at(2), &hosts_.at(spare), &machines_[0], &machines_[1]}) {
      const std::size_t printed = machine->output().size();
      machine->signal(SIGHUP);
      ASSERT_TRUE(eventually([&] {
        return machine->output().find("in force", printed) != std::string::npos;
      })) << machine->output();
    }
  }
  EXPECT_EQ(hosts_.at(spare).children(), children);
  start({0});  // and the spare must learn of the hand-back under the new keys
  EXPECT_TRUE(eventually([&] { return tidal({"hand-back"}) == 0; }));
  EXPECT_TRUE(eventually([&] { return hosts_.at(spare).children().empty(); }));
}

}  // namespace
}  // namespace tidal
