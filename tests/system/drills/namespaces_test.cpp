// Other drills cut links inside the sender. Here the kernel does it, to an array that is run as a
// site would run it: each host is a `tidal host` in a network namespace of its own, on a bridge,
// and nftables drops its packets. No namespace has a name or a way out, so none outlives the test.
#include <fcntl.h>
#include <sched.h>

#include <csignal>
#include <deque>

#include "config/config.hpp"
#include "core/schedule/plan.hpp"
#include "lab/drill/http_operators.hpp"
#include "lab/drill/stall_detector.hpp"
#include "lab/scenario/instances.hpp"
#include "os/clocks.hpp"
#include "record/run_info.hpp"
#include "site/keys.hpp"
#include "site/machines.hpp"
#include "site/secrets.hpp"
#include "system/drills/drill_fixture.hpp"
#include "system/harness/launcher.hpp"

namespace tidal::lab {
namespace {

constexpr TurbineId turbines = 8;
constexpr HostId hosts = 4;
constexpr const char* bridge_address = "192.0.2.254";  // also the plant's and the gateway's

os::Descriptor current_namespace() {
  return os::Descriptor{::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
}

// While one exists, this thread and whatever it starts are in another namespace, if that is
// allowed.
class NamespaceScope {
 public:
  NamespaceScope() : entered_(::unshare(CLONE_NEWNET) == 0) {}
  explicit NamespaceScope(const os::Descriptor& to)
      : entered_(::setns(to.number(), CLONE_NEWNET) == 0) {}
  ~NamespaceScope() { ::setns(original_.number(), CLONE_NEWNET); }

  // Runs nothing if the move failed, since the command could then harm the machine's own network.
  [[nodiscard]] bool runs(const std::string& command) const {
    return entered_ && std::system(command.c_str()) == 0;
  }

 private:
  os::Descriptor original_ = current_namespace();
  bool entered_;
};

ArrayConfig bridged_config() {
  ArrayConfig config{.turbines = turbines,
                     .plants = {{{bridge_address, 20'000}}},
                     .gateways = {{{bridge_address, 30'000}, "127.0.0.1", 8080}}};
  for (int host = 1; host <= hosts; ++host) {
    config.hosts.push_back({{fmt::format("192.0.2.{}", host), 20'000}});
  }
  return config;
}

class Namespaces : public Drills {
 protected:
  void SetUp() override {
    if (!site_.runs("nft list ruleset && ip link add bridge0 up type bridge")) {
      GTEST_SKIP() << "cutting real links needs root, nftables and iproute2";
    }
    ASSERT_TRUE(site_.runs(
        fmt::format("ip link set lo up && ip address add {}/24 dev bridge0", bridge_address)));
    for (HostId host = 0; host < hosts; ++host) plug_in(host);
    claim_run_folder(out_, info_);
    write_text(out_ / "array.toml", to_toml(SiteConfig{schedule_.config, {.data = "."}}));
    write_keyring(out_ / SiteFiles{}.keyring,
                  SiteKeys::generate().keyring_for(Share::entire(schedule_.config), schedule_));
    access_.token = read_or_create_secret(out_ / SiteFiles{}.gateway_token);
  }

  void plug_in(HostId host) {
    const std::string site = fmt::format("/proc/{}/fd/{}", ::getpid(), site_namespace_.number());
    {
      const NamespaceScope inside;
      namespaces_.push_back(current_namespace());
      ASSERT_TRUE(
          inside.runs(fmt::format("ip link add eth0 up type veth peer name port{} netns {} && "
                                  "ip address add {}/24 dev eth0",
                                  host, site, schedule_.config.hosts[host].ports.address)));
    }
    ASSERT_TRUE(site_.runs(fmt::format("ip link set port{} up master bridge0", host)));
  }

  // Each share is held to one core, so that the stall detector knows which nodes a stall hit.
  void start_share(Arguments flags, const Nodes& nodes) {
    const std::vector<os::Core> cores = os::allowed_cores();
    const os::Core core = cores[cores.size() - 1 - running_.size() % cores.size()];
    for (const NodeId node : nodes) nodes_by_core_[core].push_back(schedule_.planned(node));
    flags.insert(flags.begin(), {"init-disk", "--config", out_ / "array.toml"});
    ASSERT_EQ(RunningTidal{flags}.end_with(0), 0);
    flags.front() = "host";
    os::pin_to(core);
    running_.emplace_back(flags);
    os::pin_to(cores);
  }

  void start_array() {
    Nodes plant = all_nodes(schedule_);
    std::erase_if(plant, [](NodeId node) { return !node.is_turbine(); });
    start_share({"--plant", "0", "--gateway", "0"}, plant);
    for (HostId host = 0; host < hosts; ++host) {
      const NamespaceScope inside{namespaces_[host]};
      start_share({"--host", std::to_string(host)}, schedule_.replicas_on(host));
    }
  }

  // `hooks` are where the host's packets are dropped: on their way in, out, or both.
  void cut(HostId host, std::initializer_list<const char*> hooks, RecordBuffer& records) {
    std::string rules = "add table ip cut;";
    for (const char* hook : hooks) {
      rules += fmt::format(
          "add chain ip cut {0} {{ type filter hook {0} priority 0; policy drop; }};", hook);
    }
    const NamespaceScope inside{namespaces_[host]};
    const TrueTime from = os::true_now();
    ASSERT_TRUE(inside.runs(fmt::format("nft '{}'", rules)));
    std::this_thread::sleep_for(500ms);
    ASSERT_TRUE(inside.runs("nft delete table ip cut"));
    const Fault fault{.event = host, .kind = FaultKind::cut, .until = os::true_now()};
    for (const NodeId replica : schedule_.replicas_on(host)) {
      records.add({from, replica, fault});
    }
    std::this_thread::sleep_for(2s);
  }

  void cut_under_load(RecordBuffer& records) {
    scenario_ = {.array = {turbines, hosts}, .operators = {.count = 2, .setpoints_per_s = 20}};
    AcknowledgementQueue unused;
    HttpOperators operators{scenario_, access_, records, unused};
    const std::jthread load{[&](const std::stop_token& stop) {
      for (Workload workload{scenario_, os::true_now()}; !stop.stop_requested();) {
        os::sleep_until(workload.next_due());
        operators.request(workload.take());
      }
    }};
    info_.judged_from = os::true_now();
    cut(0, {"input", "output"}, records);
    cut(1, {"output"}, records);
    cut(2, {"input"}, records);
    info_.judged_until = os::true_now();
  }

  NamespaceScope site_;
  os::Descriptor site_namespace_ = current_namespace();
  std::vector<os::Descriptor> namespaces_;
  Schedule schedule_ = plan(bridged_config());
  RunInfo info_ = describe_run("nftables", RunKind::drill, schedule_);
  gateway::Access access_{gateway_urls(schedule_.config)};
  std::map<os::Core, Instances> nodes_by_core_;
  std::deque<RunningTidal> running_;  // the plant first, so that it is stopped first
};

TEST_F(Namespaces, PromisesHoldWhileNftablesCutsOneHostAfterAnother) {
  start_array();
  {
    RecordBuffer records{out_};
    StallDetector stall_detector{nodes_by_core_, schedule_.config.timing.slot};
    ASSERT_TRUE(becomes_healthy(access_));
    cut_under_load(records);
    std::this_thread::sleep_for(100ms);
    for (RunningTidal& share : running_) EXPECT_EQ(share.end_with(SIGTERM), 0);
    info_.steal_percent =
        stall_detector.finish(records, info_, GroupTable{schedule_}, std::nullopt).steal_percent;
  }
  write_run_info(out_, info_);

  judge();
  const int if_passed = report_.held_in_full() ? 0 : 3;
  const int if_failed = report_.is_too_starved_to_judge() ? 77 : 1;
  run_tidal({"check", out_}, report_.passed() ? if_passed : if_failed);
  EXPECT_GT(report_.figures.setpoints_saved, 0U);
  expect_recovery();
  EXPECT_GE(events_of(EventKind::absent), turbines);
}

}  // namespace
}  // namespace tidal::lab
