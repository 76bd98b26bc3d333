#include "gateway/monitoring/metrics.hpp"

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "gateway/http/call.hpp"
#include "gateway/http/fields.hpp"
#include "gateway/link/shown_readings.hpp"

namespace tidal::gateway {
namespace {

bool is_order(const HttpRequest& request) {
  constexpr auto paths = std::to_array<std::string_view>(
      {"/api/v1/setpoints", "/api/v1/curtail", "/api/v1/restart", "/api/v1/parameters"});
  return request.method == "POST" && std::ranges::count(paths, path_of(request.target)) > 0;
}

// An order with any other status never reached a turbine, and timing it would flatter the figures.
bool is_outcome(HttpStatus status) {
  return status == HttpStatus::ok || status == HttpStatus::conflict ||
         status == HttpStatus::gateway_timeout;
}

void add_turbines(Exposition& out, std::span<const TurbineView> turbines) {
  const auto each = [&](std::string_view name, std::string_view help, auto figure) {
    out.metric(name, help);
    for (std::size_t id = 0; id < turbines.size(); ++id) {
      if (turbines[id].is_measured()) out.turbine_value(id, figure(turbines[id].sample));
    }
  };
  each("turbine_missed_cycles_total", "Cycles with no command, as the actuator counts them.",
       [](const Sample& it) { return it.feedback.missed_cycles; });
  each("turbine_safe_stop", "Whether a safe stop is latched, and needs a restart.",
       [](const Sample& it) { return it.feedback.latch.needs_restart(); });
  each("turbine_released_stops_total", "Safe stops that were ridden through.",
       [](const Sample& it) { return it.feedback.released_stops; });
  each("turbine_deputy_commands_total", "Commands obeyed with only one replica behind them.",
       [](const Sample& it) { return it.feedback.deputy_commands; });
  out.metric("turbine_power_watts", "Electrical power.");
  for (std::size_t id = 0; id < turbines.size(); ++id) {
    if (const auto watts = ShownReadings{turbines[id]}.power_w) out.turbine_value(id, *watts);
  }

  out.metric("turbines", "Turbines in each condition.");
  for (int number = 0; number <= static_cast<int>(Condition::last); ++number) {
    const auto condition = static_cast<Condition>(number);
    out.value("condition", name_of(condition),
              std::ranges::count_if(turbines, [&](const TurbineView& it) {
                return it.condition == condition && it.state != TurbineState::retired;
              }));
  }
  out.metric("turbines_losing_records", "Turbines whose log of commands has a recent hole.")
      .value(std::ranges::count_if(turbines, [](const TurbineView& it) {
        return it.is_measured() && it.sample.feedback.losing_records;
      }));
}

void add_totals(Exposition& out, const Summary& summary) {
  out.metric("turbine_states", "Turbines in each state.");
  for (std::size_t number = 0; number < turbine_states; ++number) {
    const auto state = static_cast<TurbineState>(number);
    out.value("state", name_of(state), summary.count(state));
  }
  out.metric("units", "Turbines, by how many of their replicas report that they are reintegrated.");
  for (int reintegrated = 0; reintegrated <= replicas_per_unit; ++reintegrated) {
    out.value("whole_replicas", reintegrated,
              summary.units_by_reintegrated_replicas.at(reintegrated));
  }
  out.metric("cycle_seconds", "The length of a cycle.").value(in_s(summary.cycle_length));
  out.metric("whole_replicas", "Replicas that are full members of a deciding unit.")
      .value(summary.reintegrated_replicas);
  const bool is_any_measured = summary.stale < summary.turbines;
  out.metric("power_watts", "Power of the turbines with current measurements.");
  if (is_any_measured) out.value(summary.power_w);
  out.metric("power_limit_watts", "The sum of their limits; one that is ordered to stop has zero.");
  if (is_any_measured) out.value(summary.power_limit_w);
}

void add_export_limit(Exposition& out, const ExportStatus& status) {
  const auto watts = [&](std::string_view name, std::string_view help, auto figure) {
    out.metric(name, help);
    if (figure) out.value(*figure);
  };
  watts("export_limit_watts", "The farm's export limit, if it has one.", status.limit_w);
  watts("export_target_watts", "How far the ramp to that has come.", status.target_w);
  watts("export_mean_watts", "The farm's output over 10 s, while it has a target.", status.mean_w);
  out.metric("export_exceeded", "Whether that is more than 0.5% over the target.");
  if (status.is_exceeded || status.unheard == 0) out.value(status.is_exceeded);
  out.metric("export_lacking_turbines", "Turbines that are not known to have their share.")
      .value(status.lacking.size());
}

// A host that is cut from its units still reports, and blames its clocks. They lack it all the
// same.
bool is_up(const HostSnapshot& host) {
  const auto has = [&](ReplicaHealth one) { return std::ranges::count(host.replicas, one) > 0; };
  return host.state != HostHealth::lost &&
         (has(ReplicaHealth::serving) || !has(ReplicaHealth::unsynchronized));
}

void add_hosts(Exposition& out, std::span<const HostSnapshot> hosts) {
  const auto each = [&](std::string_view name, std::string_view help, auto figure) {
    out.metric(name, help);
    for (std::size_t id = 0; id < hosts.size(); ++id) {
      if (hosts[id].state != HostHealth::unknown) {
        out.value("host", id, std::invoke(figure, hosts[id]));
      }
    }
  };
  each("host_up", "Whether any of its replicas is at work or, if it has none, it is reachable.",
       is_up);
  each("host_replicas", "Replicas that it should run.",
       [](const HostSnapshot& it) { return it.replicas.size(); });
  each("host_whole_replicas", "Those that are reintegrated.", &HostSnapshot::reintegrated_replicas);
  each("host_drained_replicas",
       "Those that are drained for maintenance, with any that are on a spare for that.",
       &HostSnapshot::drained_replicas);
  each("host_leaders", "Those that lead.", &HostSnapshot::leaders);
  each("host_unsure_clocks", "Those that are silent because their clocks are unsynchronized.",
       &HostSnapshot::unsynchronized_clocks);
  each("host_failing_disks", "Those that cannot save setpoints.", &HostSnapshot::failing_disks);
  each("host_losing_records", "Whether its records have a recent hole.",
       &HostSnapshot::is_losing_records);
  each("host_replaced_replicas", "Its planned replicas that run on a spare.",
       &HostSnapshot::replaced_replicas);
  out.metric("idle_spares", "Spares that are reachable, and free to stand in for a dead host.")
      .value(std::ranges::count_if(hosts, [](const HostSnapshot& it) {
        return it.is_idle_spare() && it.state == HostHealth::up;
      }));
  out.metric("host_clock_error_seconds",
             "The widest bound on the error of its synchronized clocks.");
  for (std::size_t id = 0; id < hosts.size(); ++id) {
    if (const auto bound = hosts[id].clock_bound) out.value("host", id, in_s(*bound));
  }
}

void add_headroom(Exposition& out, std::span<const HostSnapshot> hosts) {
  const auto each = [&](std::string_view name, std::string_view help, auto figure) {
    out.metric(name, help);
    for (std::size_t id = 0; id < hosts.size(); ++id) {
      if (const auto load = hosts[id].worst_load) out.value("host", id, figure(*load));
    }
  };
  each("host_busy_ratio", "The share of a cycle that its slowest controller needs.",
       [](CpuLoad load) { return load.busy_percent / 100.0; });
  each("host_shed_units", "The most units that one of its controllers has no time for.",
       [](CpuLoad load) { return int{load.shed_units}; });
}

void add_networks(Exposition& out, std::span<const NetworkHealth> networks) {
  const auto each = [&](std::string_view name, std::string_view help, auto figure) {
    out.metric(name, help);
    for (std::size_t id = 0; id < networks.size(); ++id) {
      if (networks[id].state != NetworkState::unknown)
        out.value("network", id, figure(networks[id]));
    }
  };
  each("network_up", "With two networks: whether this one works wherever the other does.",
       [](const NetworkHealth& it) { return it.state == NetworkState::up; });
  each("network_failed_links", "Machines whose link to it has failed, while it works elsewhere.",
       [](const NetworkHealth& it) { return it.suspects.size(); });
}

void add_alarms(Exposition& out, const nlohmann::json& counts) {
  if (counts.is_null()) return;
  out.metric("alarms", "Alarms that are active or unacknowledged, and not shelved.");
  for (const char* priority : {"high", "medium", "low"}) {
    out.value("priority", priority, counts.at(priority).get<int>());
  }
  out.metric("alarms_unacknowledged", "Those that nobody has acknowledged.")
      .value(counts.at("unacknowledged").get<int>());
  out.metric("alarms_shelved", "Alarms on the shelf.").value(counts.at("shelved").get<int>());
}

void add_requests(Exposition& out, const OutcomeCounts& outcomes) {
  out.metric("gateway_requests_total", "Requests answered, once for each turbine named.");
  for (std::size_t outcome = 0; outcome < outcomes.size(); ++outcome) {
    out.value("outcome", name_of(static_cast<RequestOutcome>(outcome)), outcomes.at(outcome));
  }
}

void add_traffic(Exposition& out, const Traffic& traffic) {
  out.metric("gateway_sent_datagrams_total", "Datagrams sent to replicas.").value(traffic.sent);
  out.metric("gateway_received_datagrams_total", "Datagrams read, by what became of them.");
  out.value("verdict", "delivered", traffic.delivered);
  out.value("verdict", "malformed", traffic.malformed);
  out.value("verdict", "forged", traffic.forged);
  out.value("verdict", "other_schedule", traffic.other_schedule);
  out.value("verdict", "stale", traffic.stale);
}

void add_ledgers(Exposition& out, Ledgers& ledgers) {
  const std::uint16_t gateways = ledgers.accounts().gateways();
  out.metric("gateways", "Gateways in the config.").value(gateways);
  out.metric("ledger_copies", "Gateways that a new entry would reach, this one included.");
  for (const auto& [name, ledger] : ledgers.all()) {
    int copies = 0;
    for (std::uint16_t index = 0; index < gateways; ++index) {
      copies += ledger.is_connected(index) ? 1 : 0;
    }
    out.value("ledger", name, copies);
  }
  out.metric("ledger_current", "Whether this gateway knows that it has caught up with the others.");
  for (const auto& [name, ledger] : ledgers.all()) {
    out.value("ledger", name, ledger.status().is_complete());
  }
  out.metric("ledger_disk_failing", "Whether this gateway's disk refuses entries.");
  for (const auto& [name, ledger] : ledgers.all()) {
    out.value("ledger", name, ledger.persister().is_failing());
  }
}

}  // namespace

Respond CallCounts::counting(const HttpRequest& request, Respond respond) {
  return [this, timed = is_order(request), asked = loop_.now(),
          respond = std::move(respond)](HttpResponse response) {
    ++answers_[response.status];
    if (timed && is_outcome(response.status)) {
      const Duration waited = loop_.now() - asked;
      ++orders_;
      orders_waited_ += waited;
      for (std::size_t bucket = 0; bucket < latency_bounds.size(); ++bucket) {
        if (waited <= latency_bounds.at(bucket)) ++orders_within_.at(bucket);
      }
    }
    respond(std::move(response));
  };
}

void CallCounts::add_to(Exposition& out) const {
  out.metric("http_responses_total", "Answers, by their status.");
  for (const auto& [status, count] : answers_) {
    out.value("code", static_cast<unsigned>(status), count);
  }
  out.metric("order_duration_seconds",
             "From an order's arrival, by HTTP or Modbus, to its outcome.", "histogram");
  for (std::size_t bucket = 0; bucket < latency_bounds.size(); ++bucket) {
    out.line(fmt::format("_bucket{{le=\"{}\"}}", in_s(latency_bounds.at(bucket))),
             orders_within_.at(bucket));
  }
  out.line("_bucket{le=\"+Inf\"}", orders_);
  out.line("_sum", in_s(orders_waited_));
  out.line("_count", orders_);
}

void add_snapshot_metrics(Exposition& out, const Snapshot& snapshot) {
  add_turbines(out, snapshot.turbines);
  add_totals(out, snapshot.summary);
  add_export_limit(out, snapshot.export_limit);
  add_hosts(out, snapshot.hosts);
  add_headroom(out, snapshot.hosts);
  add_networks(out, snapshot.networks);
}

void add_metrics_route(Router& router, Monitoring& monitoring, const OutcomeCounts& outcomes,
                       const Traffic& traffic, Ledgers& ledgers, const CallCounts& calls) {
  const auto write = [&](LocalTime) {
    const Snapshot snapshot = monitoring.snapshot();
    Exposition out;
    add_snapshot_metrics(out, snapshot);
    add_signal_metrics(out, monitoring.farm_signals(snapshot));
    out.metric("clock_error_limit_seconds", "The error beyond which a node falls silent.")
        .value(in_s(monitoring.schedule().config.timing.clock_bound));
    add_alarms(out, monitoring.alarms().counts(snapshot.clocks));
    add_requests(out, outcomes);
    add_traffic(out, traffic);
    add_ledgers(out, ledgers);
    calls.add_to(out);
    return text_response("text/plain; version=0.0.4", std::move(out).text());
  };
  const auto get_metrics = [&monitoring, write](const Call& call) {
    monitoring.reads().answer("metrics", call.respond, write);
  };
  router.add({"GET", "/metrics", AccessRole::view, get_metrics});
}

}  // namespace tidal::gateway
