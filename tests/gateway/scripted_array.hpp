// A gateway in virtual time, and replicas that say only what a test tells them to, over real links.
#pragma once

#include <map>
#include <vector>

#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "gateway/link/gateway.hpp"
#include "os/law_guard.hpp"
#include "rig/scripted_peer.hpp"

namespace tidal::gateway {

class ScriptedArray {
 public:
  struct Replica {
    ScriptedPeer endpoint;
    Report report{.role = Role::following, .synchronized = true, .reintegrated = true};
    bool reports = true;
    bool decides = true;
    bool receives_samples = true;
    std::int64_t offset_cycles = 0;  // of its clock from the array's
    std::vector<Request> requests;   // every one received, repeats included
    bool has_forgotten_stops = false;
    bool loses_seals = false;  // which otherwise reach the witness ahead of each answer
    std::vector<ForceColdStart> overrides;
    std::vector<DrainOrder> drain_orders;
    std::vector<Configuration> wanted;
    std::optional<Allowance> granted;  // the latest
    std::vector<Testimony> testimonies;
    std::vector<RecordingWanted> recordings_wanted;
    std::vector<GenerationId> confirmations;  // the generations that it vouched for
  };

  // Long enough for the challenges, and then a report from everyone.
  static constexpr Duration warm_up = 250ms;

  // Spares come last. Wherever a replica runs, its reports come over the link of its planned host.
  // A spare's monitor is among the replicas, and its reports pass for its heartbeats.
  explicit ScriptedArray(TurbineId turbines = 2, HostId spares = 0,
                         const SignalCatalog& signals = {})
      : schedule(plan(config_of(turbines, spares, signals))),
        gateway(gateway_node_config_of(0, schedule, site_key, os::installed_laws()),
                Incarnation{7}) {
    add_replicas();
  }

  // For a plan that moves no replica. The replicas of a retired turbine go on reporting.
  void take_stage(const Stage& stage) {
    schedule = plan(with_stage(schedule.config, stage));
    gateway.relink(gateway_node_config_of(0, schedule, site_key, os::installed_laws()));
    add_replicas();
  }

  Replica& replica(TurbineId turbine, ReplicaIndex index) { return replicas_.at({turbine, index}); }

  void for_unit(TurbineId turbine, auto&& change) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
      change(replica(turbine, index));
  }

  // Has every replica of the unit report this as decided now, and saved.
  void configure(TurbineId turbine, Configuration decided) {
    const Configuration& before = replica(turbine, 0).report.configuration;
    decided.since = cycle();
    if (before.since != Cycle{} && decided.assignment.hosts != before.assignment.hosts) {
      decided.assignment.since = cycle();
    }
    for_unit(turbine, [&](Replica& each) {
      each.report.configuration = decided;
      each.report.configuration_saved = true;
    });
  }

  void configure_as_planned() {
    for (TurbineId turbine = 0; turbine < schedule.config.turbines; ++turbine) {
      Configuration planned;
      for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
        planned.assignment.hosts[index] = schedule.planned({turbine, index}).host;
      }
      configure(turbine, planned);
    }
  }

  void move(NodeId place, HostId host) {
    Configuration moved = replica(place.unit, 0).report.configuration;
    moved.assignment.hosts[place.index] = host;
    configure(place.unit, moved);
  }

  [[nodiscard]] Cycle cycle() const { return Cycle{1000} + now.time_since_epoch() / 10ms; }
  [[nodiscard]] TurbineView view(TurbineId id) const { return gateway.view().turbine(id, now); }

  void run(Duration span) {
    for (const LocalTime end = now + span; now < end; now += 1ms) {
      if (now.time_since_epoch() % 100ms == 0ms) send_reports();
      while (gateway.advance(now) == now) deliver();
      deliver();
    }
  }

  // Answers the last request that the replica received.
  void answer(NodeId from, Outcome outcome, Revision revision = {5}, Cycle start = {1100}) {
    Replica& sender = replicas_.at(from);
    Answer answer{sender.requests.at(sender.requests.size() - 1).id, outcome, revision, start,
                  sender.report.newest};
    answer.may_repeat = sender.has_forgotten_stops;
    if (outcome == Outcome::on_disk && !sender.loses_seals) {
      SealedState saved{sender.report.seal, sender.report.newest};
      saved.values.version.revision = std::max(saved.values.version.revision, revision);
      gateway.witness().on_saved(from, saved);
    }
    say(sender, answer);
  }

  void say(Replica& sender, const Message& message) {
    gateway.receive(sender.endpoint.seal(NodeId::gateway(0), message, now).bytes, now);
  }

  void deliver() {
    while (const auto datagram = gateway.transmit(now)) {
      Replica& receiver = replicas_.at(datagram->to);
      for (const Delivery& delivery : receiver.endpoint.open(datagram->bytes, now)) {
        if (const auto* request = std::get_if<Request>(&delivery.message)) {
          receiver.requests.push_back(*request);
        } else if (const auto* word = std::get_if<ForceColdStart>(&delivery.message)) {
          receiver.overrides.push_back(*word);
        } else if (const auto* order = std::get_if<DrainOrder>(&delivery.message)) {
          receiver.drain_orders.push_back(*order);
        } else if (const auto* change = std::get_if<Reconfiguration>(&delivery.message)) {
          receiver.wanted.push_back(change->wanted);
        } else if (const auto* grant = std::get_if<ExportAllowance>(&delivery.message)) {
          receiver.granted = grant->allowance;
        } else if (const auto* wanted = std::get_if<RecordingWanted>(&delivery.message)) {
          receiver.recordings_wanted.push_back(*wanted);
        } else if (const auto* testimony = std::get_if<Testimony>(&delivery.message)) {
          receiver.testimonies.push_back(*testimony);
          if (!testimony->objects && !testimony->keeps_held && !testimony->confirmation) {
            receiver.confirmations.push_back(testimony->generation);
          }
        }
      }
      if (const auto challenge = receiver.endpoint.next_challenge(now)) {
        gateway.receive(challenge->bytes, now);
      }
    }
  }

  static constexpr SiteKey site_key{1, 2, 3};
  Schedule schedule;
  Gateway gateway;
  LocalTime now;

 private:
  static ArrayConfig config_of(TurbineId turbines, HostId spares, const SignalCatalog& signals) {
    ArrayConfig config = with_loopback_spares(loopback_config(turbines, 3 + turbines / 10), spares);
    config.types.own().signals = signals;
    return config;
  }

  void add_replicas() {
    for (const Peer& peer : peers_of(NodeId::gateway(0), schedule, site_key)) {
      if (!peer.initially_assigned) continue;
      Replica added{{peer.id, Incarnation{9}, schedule.timing_fingerprint,
                     peers_of(peer.id, schedule, site_key)}};
      added.report.type = schedule.config.types.of(peer.id.unit).tag();
      replicas_.emplace(peer.id, std::move(added));
    }
  }

  void send_reports() {
    for (auto& [id, sender] : replicas_) {
      Report& report = sender.report;
      report.cycle = cycle() + sender.offset_cycles;
      if (sender.receives_samples) report.sample.cycle = report.cycle;
      if (sender.decides) report.decided = report.sample.feedback.accepted_cycle = report.cycle - 1;
      if (sender.reports) say(sender, report);
    }
  }

  std::map<NodeId, Replica> replicas_;
};

}  // namespace tidal::gateway
