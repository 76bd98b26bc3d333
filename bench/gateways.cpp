// What the gateways cost by themselves. They are real processes with real disks, under a scenario's
// operators. But one thread stands in for all the replicas, so that 2,000 turbines need three cores
// and not thirty. It sends a healthy unit's frames, with the real keys and from the real addresses,
// and agrees to every request. So this measures the gateways, and proves nothing about the units.
#include <CLI/CLI.hpp>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>

#include "client/client.hpp"
#include "core/link/node_links.hpp"
#include "core/link/unit_links.hpp"
#include "core/schedule/plan.hpp"
#include "core/unit/setpoint_state.hpp"
#include "lab/drill/resource_meter.hpp"
#include "lab/scenario/workload.hpp"
#include "os/law_guard.hpp"
#include "os/port.hpp"
#include "site/keys.hpp"
#include "site/secrets.hpp"

namespace tidal::bench {
namespace {

using lab::OperatorRequest;

constexpr Duration warm_up = 2s;
constexpr std::int64_t cycles_to_save = 2;  // from a revision's start to its answer

class StandInReplicas {
 public:
  StandInReplicas(const Schedule& schedule, const Keyring& keyring)
      : schedule_(schedule), units_(schedule.config.turbines) {
    for (const Group& group : schedule.groups()) {
      for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
        const Instance self = schedule.planned({group.first, index});
        const auto address = os::PortAddress::of(self, schedule);
        const std::vector<Peer> peers = peers_of(self, schedule, keyring);
        const LinksStart start{self.node, Incarnation{1}, schedule.timing_fingerprint,
                               schedule.config.timing.cycle};
        replicas_.emplace_back(start, peers, group, address);
      }
    }
    thread_ = std::jthread{std::bind_front(&StandInReplicas::run, this)};
  }

  // Ends the thread. Gives the time by which each request had reached all of its units.
  std::map<RequestId, TrueTime> finish() {
    thread_ = {};
    return reached_;
  }

 private:
  struct StandInReplica {
    UnitLinks links;
    std::vector<std::pair<NodeId, RequestId>> unanswered;  // with the gateway that asked
  };

  // For one controller.
  struct StandIn {
    StandIn(const LinksStart& start, std::span<const Peer> peers, const Group& group,
            const os::PortAddress& address)
        : id(start.self), port(address, 1, nullptr), node(start, peers) {
      for (const TurbineId unit : group.units())
        members.push_back({{{unit, start.self.index}, unit, start.incarnation, peers}});
    }

    NodeId id;
    os::Port port;
    NodeLinks node;
    std::vector<StandInReplica> members;
  };

  struct StandInUnit {
    VersionedSetpoints newest{.version = {.generation = {1}}, .generation_id = GenerationId{1}};
    std::map<RequestId, Answer> answers;
  };

  // The replicas take their turns in batches, evenly through the cycle.
  void run(const std::stop_token& stop) {
    const Duration length = schedule_.config.timing.cycle;
    while (!stop.stop_requested()) {
      const std::int64_t count = (os::true_now().time_since_epoch() + length / 2) / length;
      cycle_ = std::max(cycle_ + 1, Cycle{} + count);
      const TrueTime start{length * (cycle_ - Cycle{})};
      constexpr std::int64_t batch = 50;
      for (std::int64_t nth = 0; nth < std::ssize(replicas_); ++nth) {
        if (nth % batch == 0) os::sleep_until(start + length * nth / std::ssize(replicas_));
        StandIn& replica = replicas_[nth];
        replica.port.read(inboxes_, SIZE_MAX,
                          [&](const os::ReceivedDatagram& datagram, NetworkIndex) {
                            receive(replica, datagram.bytes, datagram.at);
                            return true;
                          });
        speak(replica);
      }
    }
  }

  void receive(StandIn& controller, Bytes frame, TrueTime at) {
    NodeLinks& node = controller.node;
    if (node.open(frame, os::machine_time(at)) == nullptr) return;
    while (Row* row = node.next_row()) {
      StandInReplica& replica = controller.members.at(row->unit - controller.id.unit);
      if (replica.links.admit(*row, os::machine_time(at), node)) agree(replica, *row, at);
    }
  }

  void agree(StandInReplica& replica, const Row& row, TrueTime at) {
    const auto* request = std::get_if<Request>(&row.delivery.message);
    if (request == nullptr) return;
    replica.unanswered.emplace_back(row.delivery.from, request->id);
    auto& [newest, answers] = units_[row.unit];
    if (answers.contains(request->id)) return;
    reached_[request->id] = std::max(reached_[request->id], at);
    newest.version.revision = newest.version.revision + 1;
    answers[request->id] = {.request = request->id,
                            .outcome = Outcome::on_disk,
                            .revision = newest.version.revision,
                            .start = std::max(cycle_ + 1, request->start),
                            .before = newest.setpoints};
    newest.setpoints = with({newest.setpoints}, request->change).setpoints;
  }

  // As in a real controller, a group's replicas all report in the same cycle.
  void speak(StandIn& controller) {
    const NodeId self = controller.id;
    const TrueTime now = os::true_now();
    const std::int64_t turn = (cycle_ - Cycle{}) + std::int64_t{3} * self.index +
                              self.unit / std::ssize(controller.members);
    for (StandInReplica& replica : controller.members)
      post_rows(replica, controller.node, turn % limits::report_period_cycles == 0);
    while (const auto frame = controller.node.transmit(os::machine_time(now))) {
      controller.port.send(self, *frame);
    }
  }

  void post_rows(StandInReplica& replica, NodeLinks& node, bool is_report_due) {
    const TurbineId turbine = replica.links.unit();
    const auto send = [&](NodeId to, const Message& message) {
      node.post(std::array{replica.links.node_of(to)}, turbine, replica.links.head(), message);
    };
    const auto send_to_gateways = [&](const Message& message) {
      for (std::size_t index = 0; index < schedule_.gateways.size(); ++index) {
        send(NodeId::gateway(static_cast<std::uint16_t>(index)), message);
      }
    };
    const StandInUnit& unit = units_[turbine];
    std::erase_if(replica.unanswered, [&](const std::pair<NodeId, RequestId>& asked) {
      Answer answer = unit.answers.at(asked.second);
      if (cycle_ < answer.start + cycles_to_save) return false;
      answer.newest = unit.newest;
      send_to_gateways(SavedSeal{{.values = unit.newest}});
      send(asked.first, answer);
      return true;
    });
    if (is_report_due) send_to_gateways(report_of(turbine));
  }

  [[nodiscard]] Report report_of(TurbineId turbine) const {
    const StandInUnit& unit = units_[turbine];
    Report report{.cycle = cycle_,
                  .role = Role::following,
                  .synchronized = true,
                  .reintegrated = true,
                  .sample = {.cycle = cycle_},
                  .decided = cycle_ - 1,
                  .law = os::installed_laws().front().fingerprint,
                  .newest = unit.newest,
                  .restarts = 0,
                  .is_seal_saved = true};
    const auto noise = static_cast<std::int32_t>((cycle_.value + turbine) * 7'919 % 1'000);
    report.sample.sensors = {.flow_mm_s = 2'000 + noise,
                             .rotor_speed_urad_s = 1'200'000 + noise,
                             .pitch_mdeg = noise,
                             .power_w = 400'000 + noise};
    report.sample.feedback.accepted_cycle = report.decided;
    report.actuation.mode = Mode::generating;
    report.configuration.format = newest_format;
    for (Member& member : report.membership.members) member.present = true;
    return report;
  }

  const Schedule& schedule_;
  std::vector<StandInUnit> units_;
  std::deque<StandIn> replicas_;
  std::map<RequestId, TrueTime> reached_;
  os::Inboxes inboxes_;
  Cycle cycle_;
  std::jthread thread_;
};

struct Answered {
  OperatorRequest request;
  gateway::Result result;
  TrueTime at;
};

struct Served {
  std::vector<Answered> orders;
  std::vector<Duration> status_waits;
  std::size_t failed_polls = 0;
};

// As in a drill, each call is made when it is due, whether or not earlier ones have been answered.
Served operate(const lab::Scenario& scenario, const gateway::Access& access) {
  Served served;
  std::mutex mutex;
  std::deque<gateway::Client> clients;
  while (clients.size() < std::max<std::size_t>(scenario.operators.count, 1)) {
    clients.emplace_back(access, clients.size());
  }
  const TrueTime start = os::true_now();
  const double polls_per_s = scenario.operators.watch_hz * scenario.operators.count;
  lab::Workload workload{scenario, start};
  TrueTime next_poll = polls_per_s > 0 ? start : TrueTime::max();
  for (std::size_t polls = 0;;) {
    const TrueTime due = std::min(next_poll, workload.next_due());
    os::sleep_until(std::min(due, start + scenario.duration));
    if (due >= start + scenario.duration) break;
    if (due == next_poll) {
      next_poll += std::chrono::duration_cast<Duration>(1.0s / polls_per_s);
      clients[polls++ % clients.size()].get(gateway::status_path, [&, due](const auto& reply) {
        const std::scoped_lock lock{mutex};
        served.status_waits.push_back(os::true_now() - due);
        if (reply.status != 200) ++served.failed_polls;
      });
    } else {
      const OperatorRequest request = workload.take();
      clients[request.sender].submit(
          {request.turbines, request.change}, [&, request](gateway::Result result) {
            const std::scoped_lock lock{mutex};
            served.orders.push_back({request, std::move(result), os::true_now()});
          });
    }
  }
  clients.clear();  // which waits for every answer
  return served;
}

nlohmann::json figures_of(const Served& served, const std::map<RequestId, TrueTime>& reached) {
  std::map<std::string, std::vector<Duration>> waits{{"status", served.status_waits}};
  std::size_t unsaved = 0;
  for (const auto& [request, result, at] : served.orders) {
    if (!result.succeeded()) {
      ++unsaved;
    } else if (request.curtailment) {
      waits["curtail_ack"].push_back(at - request.due);
      waits["curtail_reach"].push_back(reached.at(result.id) - request.due);
    } else {
      waits["setpoint_ack"].push_back(at - request.due);
    }
  }
  nlohmann::json figures{{"orders", served.orders.size()},
                         {"orders_unsaved", unsaved},
                         {"polls_failed", served.failed_polls}};
  for (auto& [name, spans] : waits) {
    if (spans.empty()) continue;
    std::ranges::sort(spans);
    figures[name + "_ms_p50"] = in_ms(spans[spans.size() / 2]);
    figures[name + "_ms_p99"] = in_ms(spans[spans.size() * 99 / 100]);
  }
  return figures;
}

struct Flags {
  std::string scenario;
  std::filesystem::path out;
  std::filesystem::path programs = os::program_folder();
  lab::Resize resize;
};

nlohmann::json measure(const Flags& flags) {
  const lab::Scenario scenario = resized(lab::load_scenario(flags.scenario), flags.resize);
  const LoopbackLease lease{array_config(scenario)};
  const Schedule schedule = plan(lease.config());
  const Share all = Share::entire(schedule.config);
  const Keyring keyring = SiteKeys::generate().keyring_for(all, schedule);
  const gateway::Access access{gateway_urls(schedule.config), random_secret()};
  const auto replicas = std::make_unique<StandInReplicas>(schedule, keyring);
  const Supervisor supervisor{{.schedule = schedule,
                               .share = {.gateways = all.gateways},
                               .keyring = keyring,
                               .token = access.token,
                               .programs = flags.programs,
                               .data = flags.out / "data",
                               .run = flags.out}};
  std::this_thread::sleep_for(warm_up);
  const lab::ResourceMeter meter{supervisor};
  const Served served = operate(scenario, access);
  const double cores = meter.read(schedule).gateway_cores;
  nlohmann::json figures = figures_of(served, replicas->finish());
  figures["turbines"] = schedule.config.turbines;
  figures["gateway_cores"] = cores;
  return figures;
}

}  // namespace
}  // namespace tidal::bench

int main(int argc, char** argv) try {
  tidal::bench::Flags flags;
  CLI::App app{"Runs a scenario's operators on real gateways, with a stand-in for the replicas."};
  app.add_option("scenario", flags.scenario, "Its events are left out")->required();
  app.add_option("--out", flags.out, "For the gateways' files")->required();
  app.add_option("--programs", flags.programs, "The folder of the tidal-gateway to measure");
  app.add_option("--turbines", flags.resize.turbines);
  app.add_option("--hosts", flags.resize.hosts);
  app.add_option("--duration", flags.resize.duration_s, "Seconds");
  CLI11_PARSE(app, argc, argv);
  std::cout << measure(flags) << '\n';
  return 0;
} catch (const std::exception& error) {
  std::cerr << "tidal-gateway-bench: " << error.what() << '\n';
  return 1;
}
