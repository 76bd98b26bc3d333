#include "lab/report/report_files.hpp"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/check/unit_run.hpp"
#include "lab/report/overview.hpp"
#include "record/names.hpp"

namespace tidal::lab {
namespace {

using nlohmann::json;

constexpr const char* blank_page =
#include "page.html.inc"
    ;
constexpr const char* script =
#include "page.js.inc"
    ;

constexpr std::size_t most_failovers = 5000;  // some 300 bytes each

// What a failover cost. Each is worse than those before it.
enum class FailoverCost : std::uint8_t {
  handover,
  nothing,
  deputy,
  missed,
  released,
  latched,
  last = latched
};

std::string_view name_of(FailoverCost cost) {
  return name_among(cost, "handover", "nothing", "deputy", "missed", "released", "latched");
}

double hundredths(double value) { return std::round(value * 100) / 100; }

// A letter for each cycle: accepted, from a deputy, missed, in a stop that was ridden through, in
// any other stop, or no sample.
std::string actuator_lane(const Failover& failover) {
  std::string lane;
  for (const Failover::FailoverColumn& column : failover.columns) {
    const char empty = column.stopped ? 's' : 'm';
    lane += column.sampled ? empty : '.';
  }
  for (const CommandRecord& command : failover.commands) {
    if (!is_accepted(command)) continue;
    const char obeyed = command.is_solo() ? 'd' : 'a';
    lane.at(command.arrival_cycle - failover.first) =
        command.kind == CommandKind::control ? obeyed : 's';
  }
  for (const auto& [since, released] : failover.ride_throughs) {
    for (Cycle cycle = since; cycle < released; cycle = cycle + 1) {
      if (failover.covers(cycle)) lane.at(cycle - failover.first) = 'r';
    }
  }
  return lane;
}

FailoverCost cost_of(const Failover& failover) {
  const std::string lane = actuator_lane(failover);
  const auto has = [&](const char* letters) { return lane.find(letters) != std::string::npos; };
  if (has("s") && !lane.starts_with('s')) return FailoverCost::latched;
  if (has("r") && !lane.starts_with('r')) return FailoverCost::released;
  if (has("m") || has(".a")) return FailoverCost::missed;
  if (has("d")) return FailoverCost::deputy;
  return failover.hits.empty() ? FailoverCost::handover : FailoverCost::nothing;
}

// Most commands are accepted and routine, so those take only two digits a cycle: the replica that
// sent the command, and the tenth of the cycle in which it arrived.
json json_of(const Failover& failover, const RunInfo& run) {
  json out{{"turbine", failover.turbine},
           {"first", failover.first.value},
           {"at", std::round(in_ms(failover.begins - *run.judged_from))},
           {"cost", name_of(cost_of(failover))}};
  std::array<std::string, replicas_per_unit + 1> lanes{"", "", "", actuator_lane(failover)};
  for (const Failover::FailoverColumn& column : failover.columns) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      lanes.at(index) += static_cast<char>(column.parts.at(index));
    }
  }
  out["lanes"] = lanes;
  for (const auto& [index, kind, from, until] : failover.hits) {
    out["faults"].push_back({index, name_of(kind), hundredths(from), hundredths(until)});
  }
  for (const auto& [since, released] : failover.ride_throughs) {
    out["ride_throughs"].push_back(released - since);
  }

  std::string obeyed(2 * Failover::cycles, ' ');
  for (Epoch epoch; const CommandRecord& command : failover.commands) {
    const std::int64_t column = command.arrival_cycle - failover.first;
    const double within = std::clamp(in_s(command.arrival) / in_s(run.timing.cycle), 0.0, 0.99);
    const ReplicaIndex sender = command.relayer.value_or(command.replica);
    if (!is_accepted_control(command)) {
      out["others"].push_back({sender, hundredths(static_cast<double>(column) + within),
                               name_of(command.kind), name_of(command.verdict),
                               command.cycle - failover.first});
      continue;
    }
    obeyed.at(2 * column) = static_cast<char>('0' + sender);
    obeyed.at(2 * column + 1) = static_cast<char>('0' + static_cast<int>(within * 10));
    if (std::exchange(epoch, command.epoch) != command.epoch) {
      out["epochs"].push_back({column, epoch.value});
    }
  }
  out["obeyed"] = obeyed;
  return out;
}

json data_of(Overview overview, const RunReport& report) {
  const RunInfo& run = report.run;
  json data{{"report", report_json(report)},
            {"seconds", in_s(*run.judged_until - *run.judged_from)},
            {"faults", json::object()},
            {"uncommanded", overview.uncommanded},
            {"failovers_found", overview.failovers.size()},
            {"failovers", json::array()}};
  for (const auto& [kind, strip] : overview.faults) data["faults"][name_of(kind)] = strip;

  std::multimap<FailoverCost, const Failover*, std::greater<>> worst_first;
  for (const Failover& failover : overview.failovers) {
    worst_first.emplace(cost_of(failover), &failover);
  }
  for (const auto& [cost, failover] : worst_first) {
    if (data["failovers"].size() < most_failovers) {
      data["failovers"].push_back(json_of(*failover, run));
    }
  }
  return data;
}

}  // namespace

void write_page(const std::filesystem::path& run, const RunReport& report,
                const Progress& progress) {
  std::string data = data_of(overview_of(run, report.run, progress), report)
                         .dump(-1, ' ', false, json::error_handler_t::replace);
  boost::replace_all(data, "<", "\\u003c");  // or a scenario's name could end the script

  std::string page = blank_page;
  boost::replace_first(page, "/* page.js */", script);
  boost::replace_first(page, "\"the data\"", data);
  write_text(run / "report.html", page);
}

}  // namespace tidal::lab
