#include "gateway/link/gateway.hpp"

#include <algorithm>
#include <utility>

#include "core/unit/membership.hpp"

namespace tidal::gateway {
namespace {

constexpr std::int64_t old_echo_cycles = 10 * limits::report_period_cycles;

}  // namespace

GatewayNodeConfig gateway_node_config_of(std::uint16_t index, const Schedule& schedule,
                                         std::vector<Peer> peers, Laws laws) {
  const std::vector<EarlierStage>& stages = schedule.config.earlier_stages;
  return {.self = NodeId::gateway(index),
          .schedule = schedule.timing_fingerprint,
          .cycle_length = schedule.config.timing.cycle,
          .turbines = schedule.config.turbines,
          .peers = std::move(peers),
          .gateways = schedule.gateways.size(),
          .retired_turbines = schedule.config.retired_turbines,
          .types = schedule.config.types,
          .laws = laws,
          .first_stage = stages.empty() ? schedule.config.turbines : stages.front().turbines,
          .horizon_cycles = schedule.config.timing.horizon_cycles,
          .networks = schedule.networks_of(NodeId::gateway(index))};
}

GatewayNodeConfig gateway_node_config_of(std::uint16_t index, const Schedule& schedule,
                                         const SiteKey& site_key, Laws laws) {
  return gateway_node_config_of(index, schedule,
                                peers_of(NodeId::gateway(index), schedule, site_key), laws);
}

Gateway::Gateway(const GatewayNodeConfig& node_config, Incarnation incarnation, Formats formats)
    : links_(node_config.self, incarnation, node_config.schedule, node_config.cycle_length,
             node_config.peers, formats, node_config.networks),
      view_(node_config.turbines, node_config.cycle_length, node_config.types,
            node_config.horizon_cycles),
      witness_(static_cast<GatewayIndex>(node_config.self.unit),
               static_cast<GatewayIndex>(std::max<std::size_t>(node_config.gateways, 1))),
      export_controller_(node_config.self.unit),
      orders_(node_config.gateways, node_config.laws, {node_config.peers.at(0).key, incarnation}) {
  view_.follow({node_config.turbines, node_config.retired_turbines, node_config.first_stage});
}

void Gateway::relink(const GatewayNodeConfig& node_config) {
  view_.follow_types(node_config.types);
  links_.relink(node_config.peers);
  view_.follow({node_config.turbines, node_config.retired_turbines, node_config.first_stage});
}

// False if the network may have held the frame up for so long that it is stale. Its round trip may
// also be off because the echoed frame was slow, or is so old that the two clocks have drifted. So
// the sender is given a new one to echo. A small error gets one only now and then, as it may be
// the link's true delay.
bool Gateway::check_delay(const Delivery& delivery, Duration delay) {
  const Duration trip = delivery.least_round_trip;
  const bool is_prompt = std::max(trip, delay) < view_.stale_after();
  const Duration tolerated =
      delivery.held > cycles(old_echo_cycles) ? cycles(1) : view_.stale_after() / 2;
  if (!is_prompt || (delivery.round_trip && abs(trip) > tolerated)) {
    outbox_.push_back({delivery.from, TimeOnly{}});
  }
  return is_prompt;
}

void Gateway::hear_spare(const Delivery& frame, LocalTime arrived) {
  const HostId spare = frame.from.unit;
  view_.observe_path(spare, frame.silent_networks, arrived);
  if (std::holds_alternative<TimeOnly>(frame.message)) spare_reports_.erase(spare);
  if (const auto* report = std::get_if<SpareReport>(&frame.message))
    spare_reports_[spare] = *report;
}

void Gateway::receive(Bytes bytes, LocalTime arrived, NetworkIndex network) {
  links_.open(bytes, arrived, network);
  while (const Delivery* delivery = links_.next()) read(*delivery, arrived);
}

void Gateway::read(const Delivery& delivery, LocalTime arrived) {
  const NodeId from = delivery.from;
  if (from.is_monitor()) hear_spare(delivery, arrived);
  if (!from.is_replica()) return;
  view_.observe_path(links_.assignment(from.unit).hosts[from.index], delivery.silent_networks,
                     arrived);
  const auto observe_stop = [&](SavedStop saved) {
    if (!delivery.overtaken) view_.observe(delivery.from, saved, arrived);
  };
  const auto is_in_order = [&](const VersionedSetpoints& values) {
    return !delivery.overtaken || witness_.is_present(from.unit, values.generation_id);
  };
  if (const auto* saved = std::get_if<SavedStop>(&delivery.message)) {
    observe_stop(*saved);
  } else if (const auto* sealed = std::get_if<SavedSeal>(&delivery.message)) {
    view_.observe(delivery.from.unit, sealed->state.values, arrived, /*is_deciding=*/false);
    if (is_in_order(sealed->state.values)) witness_.on_saved(delivery.from, sealed->state);
  } else if (const auto* signals = std::get_if<SignalReport>(&delivery.message)) {
    if (!view_.is_of_own_type(from, delivery.incarnation)) return;
    view_.observe(from.unit, signals->latest);
    if (signal_listener_) signal_listener_(from.unit, *signals);
  } else if (const auto* part = std::get_if<RecordingPart>(&delivery.message)) {
    if (part_listener_) part_listener_(from.unit, *part);
  } else if (const auto* answer = std::get_if<Answer>(&delivery.message)) {
    view_.observe(delivery.from.unit, answer->newest, arrived, answer->outcome == Outcome::on_disk,
                  arrived - send_times_.note(delivery, arrived));
    orders_.on_answer(delivery.from, *answer, view_, arrived);
    sort_finished();
  }

  const auto* report = std::get_if<Report>(&delivery.message);
  if (report == nullptr || !names_only_replicas(report->membership)) return;
  view_.observe_type(from, delivery.incarnation, *report, arrived);
  if (!view_.is_of_own_type(from, delivery.incarnation)) return;
  const Duration delay = arrived - send_times_.note(delivery, arrived);
  const bool is_prompt = check_delay(delivery, delay);
  if (is_prompt) view_.observe(delivery.from, *report, arrived, delay);
  observe_stop(report->saved_stop);
  if (!is_prompt) return;
  if (is_in_order(report->newest)) bear_witness(delivery.from, *report, arrived);
  if (listener_) listener_(delivery.from, *report, delivery.stamp.time, arrived);
}

Ticket Gateway::submit(Submission submission, LocalTime now) {
  return orders_.open(std::move(submission), view_, now);
}

void Gateway::send_to_unit(TurbineId turbine, const auto& message, LocalTime until) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    outbox_.push_back({NodeId::replica(turbine, index), message, until});
  }
}

// A replica dates an engineer's order by its frame, which would not show a hang of this gateway.
void Gateway::order_unit(TurbineId turbine, const auto& order, LocalTime now) {
  send_to_unit(turbine, order, now + cycles(limits::report_period_cycles));
}

void Gateway::send_time_to(TurbineId turbine) { send_to_unit(turbine, TimeOnly{}); }

bool Gateway::force_cold_start(TurbineId turbine, Version seen, LocalTime now) {
  if (!is_blocked_at(turbine, seen, now)) return false;
  order_unit(turbine, ForceColdStart{seen, recollection_of(turbine).format}, now);
  return true;
}

// A unit that this gateway has never witnessed is in the format of the others.
Recollection Gateway::recollection_of(TurbineId turbine) const {
  Recollection recollection = witness_.recollection(turbine);
  if (recollection.format == 0) recollection.format = format_of_array_;
  return recollection;
}

// A testimony goes only to the replica that has just reported, which passes it on to its leader.
void Gateway::bear_witness(NodeId replica, const Report& report, LocalTime now) {
  const TurbineId turbine = replica.unit;
  const SealedState state{report.seal, report.newest, report.configuration.law,
                          report.configuration.since, report.ancestry};
  if (is_deciding(report)) witness_.on_decided(turbine, state);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (view_.fresh_gist(turbine, index, now) == nullptr) witness_.on_silence(turbine);
  }
  // A unit that has lost its majority latches a stop, and only a replica that is left can say so.
  if (is_deciding(report) || report.sample.cycle >= view_.turbine(turbine, now).sample.cycle) {
    witness_.on_sample(turbine, report, is_deciding(report));
    view_.set_witnessed_cause(turbine, witness_.latch(turbine).cause(),
                              witness_.awaited_for_a_cause(turbine));
  }
  format_of_array_ = std::max(format_of_array_, report.configuration.format);
  if (report.decided == Cycle{}) outbox_.push_back({replica, recollection_of(turbine)});
  if (!is_deciding(report)) return;
  const std::optional<RunCheck> check = witness_.check_run(turbine, report);
  for (ReplicaIndex index = 0; check && index < replicas_per_unit; ++index) {
    outbox_.push_back({NodeId::replica(turbine, index), *check});
  }
  witness_.reserve_cycles(turbine, report.decided, view_.cycle_length());
  if (report.is_seal_saved) witness_.on_saved(replica, state);
  const std::optional<Reconfiguration> raise = lost_raise(turbine, report, now);
  if (raise) outbox_.push_back({replica, *raise});
  if (!report.seal.is_held && !report.seal.owes_any()) return;

  export_controller_.note_share(witness_.entry(turbine).values, now);
  if (witness_.objects(turbine)) export_controller_.note_lost(witness_.entry(turbine).values);
  const bool is_ready = is_ready_to_vouch(turbine, now);
  view_.set_awaits_export_limit(turbine, !is_ready);
  const std::optional<Testimony> testimony = witness_.testimony(turbine, now, is_ready);
  if (testimony && !(raise && testimony->confirmation)) {
    outbox_.push_back({replica, *testimony});
  }
}

// Old disks may be from before a raise. No order lowers a format, so it takes no engineer to tell
// which is the later. But until it is confirmed, a held unit may yet get its right disks back. And
// a raise that the unit cannot agree on would keep out other changes.
std::optional<Reconfiguration> Gateway::lost_raise(TurbineId turbine, const Report& report,
                                                   LocalTime now) const {
  Configuration wanted = report.configuration;
  wanted.format = witness_.highest_format(turbine);
  if (wanted.format <= report.configuration.format) return std::nullopt;
  if (report.seal.is_held && !witness_.is_confirming(turbine, now)) return std::nullopt;
  const TurbineView view = view_.turbine(turbine, now);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<ReceivedReport>& each = view_.replica(turbine, index);
    if (!each || !view.healthy[index]) return std::nullopt;
    const Build& build = each->report.build;
    if (!build.formats.speaks(wanted.format) || !contains(build.laws, wanted.law))
      return std::nullopt;
  }
  return Reconfiguration{wanted};
}

// No gateway may live to give the turbine its share of the export limit once it runs.
bool Gateway::is_ready_to_vouch(TurbineId turbine, LocalTime now) const {
  return export_controller_.may_vouch(view_, turbine, now);
}

bool Gateway::confirm(TurbineId turbine, GenerationId generation, GatewaySet left_out,
                      LocalTime until, Keep keep) {
  // A confirmation replaces the entry, which is all that shows this after a restart.
  if (export_controller_.shares().may_have_lost_order()) return false;
  return witness_.confirm(turbine, generation, left_out, until, keep);
}

void Gateway::control_export(LocalTime now) {
  ExportController::Actions actions = export_controller_.advance(view_, now);
  for (const auto& [turbine, allowance] : actions.allowances) send_to_unit(turbine, allowance);
  if (actions.shares) shares_ticket_ = submit(std::move(*actions.shares), now);
}

bool Gateway::is_blocked_at(TurbineId turbine, Version seen, LocalTime now) const {
  const TurbineView view = view_.turbine(turbine, now);
  return view.blocked_by != ColdStartBlock::none && view.best_available.version == seen;
}

LocalTime Gateway::advance(LocalTime now) {
  for (const auto& [turbine, order] : drainer_.advance(view_, now)) order_unit(turbine, order, now);
  for (const auto& [turbine, order] : reconfigurer_.advance(view_, now))
    order_unit(turbine, order, now);
  control_export(now);
  orders_.advance(view_, witness_.clock(now), now);
  orders_.post_to(links_, view_, now);
  sort_finished();
  return std::max(now, std::min({now + 1s, drainer_.next_due().value_or(LocalTime::max()),
                                 reconfigurer_.next_due().value_or(LocalTime::max()),
                                 export_controller_.next_due().value_or(LocalTime::max()),
                                 orders_.next_due()}));
}

std::optional<Datagram> Gateway::transmit(LocalTime now) {
  // Messages for a turbine that has just been retired are dropped.
  // So is an order that has run out, as when this gateway has hung.
  for (const UnsentMessage& unsent : outbox_) {
    const auto* testimony = std::get_if<Testimony>(&unsent.message);
    const bool confirms = testimony != nullptr && testimony->confirmation;
    if (view_.numbers().is_retired(unsent.to.unit)) continue;
    if (confirms && !witness_.is_confirming(unsent.to.unit, now)) continue;
    const LocalTime until = confirms ? std::min(unsent.until, now + cycles(1)) : unsent.until;
    std::visit([&](const auto& message) { links_.post(unsent.to, message, until); },
               unsent.message);
  }
  outbox_.clear();
  return links_.transmit(now);
}

void Gateway::note_replayed(const Result& result) {
  for (const TurbineResult& one : result.turbines) {
    if (one.outcome == RequestOutcome::saved)
      view_.note_acknowledged(one.turbine, one.generation, one.revision);
    if (const auto& current = one.current)
      view_.note_acknowledged(one.turbine, current->generation_id, current->version.revision);
  }
}

std::optional<SpareReport> Gateway::report_of_spare(HostId spare) const {
  const auto found = spare_reports_.find(spare);
  return found == spare_reports_.end() ? std::nullopt : std::optional{found->second};
}

bool Gateway::is_reachable(Instance instance, LocalTime now) const {
  const std::optional<LocalTime> received = links_.last_heard(instance);
  return received && now - *received < view_.stale_after();
}

std::vector<Finished> Gateway::take_finished() { return std::exchange(finished_, {}); }

void Gateway::sort_finished() {
  for (Finished& each : orders_.take_finished()) {
    if (each.ticket == shares_ticket_) {
      export_controller_.conclude(each.result);
    } else {
      finished_.push_back(std::move(each));
    }
  }
}

}  // namespace tidal::gateway
