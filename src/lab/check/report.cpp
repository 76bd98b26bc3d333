#include "lab/check/report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "record/names.hpp"

namespace tidal::lab {
namespace {

using nlohmann::json;

constexpr std::size_t gaps_in_evidence_shown = 5;
constexpr Duration longest_gap_while_running = 500ms;

std::string_view verdict_on(const RunReport& report, PromiseId promise) {
  const bool is_of_service = promise == PromiseId::p4 || promise == PromiseId::p7;
  if (is_of_service && report.is_too_starved_to_judge() && report.failed_by_starvation())
    return "not judged";
  const bool skipped = std::ranges::any_of(report.not_judged, [&](const NotJudged& part) {
    return std::ranges::count(part.promises, promise) > 0;
  });
  return verdict_on(report.tally(promise), !skipped && report.missing_evidence.empty());
}

std::string verdict_on_promises(const RunReport& report) {
  std::map<std::string_view, std::vector<std::string>> names;
  for (const PromiseId promise : all_promises) {
    names[verdict_on(report, promise)].push_back(name_of(promise));
  }
  if (names.contains("broken"))
    return fmt::format("FAILED, {} broken", fmt::join(names["broken"], " "));
  if (report.failed_by_starvation()) return "NOT JUDGED: the machine withheld too much CPU";
  if (!report.passed()) return "FAILED, not judged: evidence is missing";
  const std::size_t in_doubt = all_promises.size() - names["held"].size();
  return in_doubt == 0 ? "every promise held"
                       : fmt::format("no promise broke, but {} not judged in full", in_doubt);
}

std::string verdict_on_farm(const RunReport& report) {
  if (report.figures.turbine_cycles == 0) return "the farm was NOT seen running";
  if (report.kept_running()) return "the farm kept running";
  return fmt::format("the farm did NOT keep running ({} of {} turbines out at the end)",
                     report.uncommanded_turbines.size(), report.run.turbines());
}

json figures_json(const RunFigures& figures) {
  const auto or_null = [](std::optional<double> figure) { return figure ? json(*figure) : json{}; };
  return {{"first_cycle", figures.first_cycle.value},
          {"last_cycle", figures.last_cycle.value},
          {"turbine_cycles", figures.turbine_cycles},
          {"unserved", figures.unserved},
          {"unserved_per_million", figures.unserved_per_million},
          {"longest_unserved", figures.longest_unserved},
          {"held_cycles", figures.held_cycles},
          {"resume_cycles_max", figures.resume_cycles_max},
          {"latched_stops", figures.latched_stops},
          {"released_stops", figures.released_stops},
          {"automatic_restarts", figures.automatic_restarts},
          {"deputy_commands", figures.deputy_commands},
          {"missed", figures.missed},
          {"missed_per_million", figures.missed_per_million},
          {"worst_gap", figures.worst_gap},
          {"plant_late_cycles", figures.plant_late_cycles},
          {"machine_stall_gaps", figures.machine_stall_gaps},
          {"leader_faults", figures.leader_faults},
          {"missed_per_leader_fault", figures.missed_per_leader_fault},
          {"safe_stops", figures.safe_stops},
          {"needless_stops", figures.needless_stops},
          {"safe_stop_cycles_max", figures.safe_stop_cycles_max},
          {"rejoins", figures.rejoins},
          {"rejoin_ms_p99", or_null(figures.rejoin_ms_p99)},
          {"moves", figures.moves},
          {"spare_ms_max", figures.spare_ms_max},
          {"skew_unit_us_p999", or_null(figures.skew_unit_us_p999)},
          {"skew_array_us_p999", or_null(figures.skew_array_us_p999)},
          {"setpoints_saved", figures.setpoints_saved},
          {"setpoints_refused", figures.setpoints_refused},
          {"setpoints_unknown", figures.setpoints_unknown},
          {"setpoint_ack_ms_p99", or_null(figures.setpoint_ack_ms_p99)},
          {"setpoint_effect_ms_p99", or_null(figures.setpoint_effect_ms_p99)},
          {"curtail_effect_ms_max", or_null(figures.curtail_effect_ms_max)},
          {"export_over_percent_max", or_null(figures.export_over_percent_max)},
          {"export_under_percent_max", or_null(figures.export_under_percent_max)},
          {"datagrams_per_turbine_cycle", figures.datagrams_per_turbine_cycle},
          {"bytes_per_turbine_cycle", figures.bytes_per_turbine_cycle},
          {"peak_datagrams_per_turbine_cycle", or_null(figures.peak_datagrams_per_turbine_cycle)},
          {"peak_bytes_per_turbine_cycle", or_null(figures.peak_bytes_per_turbine_cycle)},
          {"wakes_per_turbine_cycle", figures.wakes_per_turbine_cycle},
          {"sync_datagrams_per_node_s", figures.sync_datagrams_per_node_s}};
}

json run_json(const RunInfo& run) {
  const auto used = [&](double ResourceUse::*figure) {
    return run.resources ? json((*run.resources).*figure) : json(nullptr);
  };
  const std::optional<double> steal_s = run.resources.value_or(ResourceUse{}).steal_s;
  return {{"name", run.name},
          {"commit", run.commit},
          {"seed", run.seed},
          {"simulated", run.kind == RunKind::simulation},
          {"turbines", run.turbines()},
          {"hosts", run.hosts},
          {"controller_processes", run.groups() * replicas_per_unit},
          {"cycle_us", run.timing.cycle / 1us},
          {"horizon_cycles", run.timing.horizon_cycles},
          {"ride_through_ms", run.timing.ride_through / 1ms},
          {"controller_cores", used(&ResourceUse::controller_cores)},
          {"plant_cores", used(&ResourceUse::plant_cores)},
          {"gateway_cores", used(&ResourceUse::gateway_cores)},
          {"controller_pss_kib", used(&ResourceUse::controller_pss_kib)},
          {"steal_s", steal_s ? json(*steal_s) : json(nullptr)},
          {"steal_percent", run.steal_percent ? json(*run.steal_percent) : json(nullptr)}};
}

std::string summarize_machine(const RunReport& report) {
  std::string text;
  if (const auto& used = report.run.resources) {
    text += fmt::format(
        "  cost       controllers {:.2f} cores and {:.0f} KiB a replica, plant {:.2f}, gateways "
        "{:.2f}; steal time {}\n",
        used->controller_cores, used->controller_pss_kib, used->plant_cores, used->gateway_cores,
        used->steal_s ? fmt::format("{:.2f} s", *used->steal_s) : "unknown");
  }
  if (report.run.kind == RunKind::drill && report.delays.broken > 0) {
    const std::optional<double> steal = report.run.steal_percent;
    text += fmt::format(
        "  machine    withheld CPU from the nodes concerned in {} of {} breaches of service; steal "
        "on the nodes' cores {}\n",
        report.delays.starved, report.delays.broken,
        steal ? fmt::format("{:.1f}%", *steal) : "unknown");
  }
  if (report.delays.unjudged_cycles > 0) {
    text +=
        fmt::format("  unjudged   the service of {} of {} cycles, as the machine withheld CPU\n",
                    report.delays.unjudged_cycles, report.delays.cycles);
  }
  return text;
}

std::string summarize_libraries(const RunReport& report) {
  std::string text;
  if (report.library_commands > 0) {
    text = fmt::format("  library    {} commands equal those of a lone copy, bit for bit\n",
                       report.library_commands);
  }
  if (report.library_faults.empty()) return text;
  const LibraryFault first = std::ranges::min(report.library_faults, {}, &LibraryFault::cycle);
  return text + fmt::format("  its faults {}, the first at turbine {} in cycle {}: {}\n",
                            report.library_faults.size(), first.turbine, first.cycle.value,
                            first.cause);
}

std::string summarize_figures(const RunReport& report) {
  const RunFigures& figures = report.figures;
  const auto shown = [](std::optional<double> figure, int decimals, const char* unit) {
    return figure ? fmt::format("{:.{}f} {}", *figure, decimals, unit) : std::string{"-"};
  };
  std::string text = fmt::format(
      "  missed     {} of {} cycles ({:.1f} per million), worst gap {}; plant late {}, "
      "machine stall gaps {}\n"
      "  faults     {} hit a leader, {:.3f} missed for each; {} commands from deputies; "
      "{} rejoins, {} (p99)\n"
      "  stops      {}, {} released, {} needless; at most {} cycles to stop\n"
      "  skew       {} in a unit, {} across the array (p99.9)\n"
      "  setpoints  {} saved, {} refused, {} unknown; answered in {}, "
      "in effect in {} (p99)\n"
      "  at the end {} turbines not commanded ({} stopped), {} units not fully redundant; {} left "
      "so by "
      "stalls\n",
      figures.missed, figures.turbine_cycles, figures.missed_per_million, figures.worst_gap,
      figures.plant_late_cycles, figures.machine_stall_gaps, figures.leader_faults,
      figures.missed_per_leader_fault, figures.deputy_commands, figures.rejoins,
      shown(figures.rejoin_ms_p99, 0, "ms"), figures.safe_stops, figures.released_stops,
      figures.needless_stops, figures.safe_stop_cycles_max,
      shown(figures.skew_unit_us_p999, 0, "us"), shown(figures.skew_array_us_p999, 0, "us"),
      figures.setpoints_saved, figures.setpoints_refused, figures.setpoints_unknown,
      shown(figures.setpoint_ack_ms_p99, 1, "ms"), shown(figures.setpoint_effect_ms_p99, 1, "ms"),
      report.uncommanded_turbines.size(), report.stopped_turbines.size(),
      report.degraded_turbines.size(), report.stalled_turbines.size());
  if (figures.held_cycles > 0) {
    text += fmt::format(
        "  held       {} cycles unserved while locks awaited confirmation; {} turbines at the "
        "end\n",
        figures.held_cycles, report.held_turbines.size());
  }
  if (figures.wakes_per_turbine_cycle > 0) {
    text += fmt::format(
        "  work       {:.2f} wakes, {:.2f} datagrams and {:.0f} bytes a turbine-cycle\n",
        figures.wakes_per_turbine_cycle, figures.datagrams_per_turbine_cycle,
        figures.bytes_per_turbine_cycle);
  }
  if (figures.peak_bytes_per_turbine_cycle) {
    text += fmt::format("  peak       {:.2f} datagrams and {:.0f} bytes, in the busiest 100 ms\n",
                        figures.peak_datagrams_per_turbine_cycle.value_or(0),
                        *figures.peak_bytes_per_turbine_cycle);
  }
  if (figures.moves > 0) {
    text += fmt::format(
        "  moves      {} replicas; spares were reintegrated at most {:.0f} ms after they were "
        "due\n",
        figures.moves, figures.spare_ms_max);
  }
  if (const auto over = figures.export_over_percent_max) {
    const auto under = figures.export_under_percent_max;
    text += fmt::format("  export     10 s means from {} to {:+.2f}% of the limit\n",
                        under ? fmt::format("{:+.2f}%", -*under) : "what the flow offered", *over);
  }
  return text + summarize_machine(report);
}

}  // namespace

std::string name_of(PromiseId promise) { return fmt::format("P{}", static_cast<int>(promise) + 1); }

std::string_view name_of(RideThroughObstacle obstacle) {
  return name_among(obstacle, "no reason", "ride-through is off", "a trip", "a new plant",
                    "a new generation", "a spent budget", "its age");
}

void add_tallies(CheckCounts& sum, const CheckCounts& more) {
  for (std::size_t promise = 0; promise < sum.size(); ++promise) {
    sum.at(promise).checked += more.at(promise).checked;
    sum.at(promise).broken += more.at(promise).broken;
    sum.at(promise).unjudged += more.at(promise).unjudged;
  }
}

DelayCount& DelayCount::operator+=(const DelayCount& more) {
  broken += more.broken;
  starved += more.starved;
  cycles += more.cycles;
  withheld_cycles += more.withheld_cycles;
  unjudged_cycles += more.unjudged_cycles;
  return *this;
}

bool RunReport::passed() const {
  return missing_evidence.empty() && !is_too_starved_to_judge() &&
         std::ranges::all_of(promises, [](const CheckCount& tally) { return tally.broken == 0; });
}

bool RunReport::held_in_full() const {
  return std::ranges::all_of(
      all_promises, [&](PromiseId promise) { return verdict_on(*this, promise) == "held"; });
}

bool RunReport::is_too_starved_to_judge() const {
  const bool needs_excuse = delays.broken > 0 || figures.machine_stall_gaps > 0;
  return needs_excuse && 2 * delays.unjudged_cycles > delays.cycles;
}

bool RunReport::failed_by_starvation() const {
  std::uint64_t broken = 0;
  for (const CheckCount& tally : promises) broken += tally.broken;
  return !passed() && broken == delays.starved && missing_evidence.empty();
}

bool RunReport::kept_running() const {
  return figures.turbine_cycles > 0 && figures.latched_stops == 0 && uncommanded_turbines.empty() &&
         std::cmp_less_equal(figures.longest_unserved,
                             longest_gap_while_running / run.timing.cycle);
}

bool RunReport::recovered_but_for_stalls() const {
  return std::ranges::includes(stalled_turbines, uncommanded_turbines) &&
         std::ranges::includes(stalled_turbines, degraded_turbines);
}

std::string_view verdict_on(const CheckCount& tally, bool judged_in_full) {
  if (tally.broken > 0) return "broken";
  if (tally.checked == 0 || tally.unjudged > 0) return "not judged";
  return judged_in_full ? "held" : "partly judged";
}

std::string describe_service(double unserved_per_million, std::uint64_t latched_stops) {
  return fmt::format("{:.1f} unserved per million, {} latched stop{}", unserved_per_million,
                     latched_stops, latched_stops == 1 ? "" : "s");
}

json report_json(const RunReport& report) {
  json out = {
      {"passed", report.passed()},
      {"kept_running", report.kept_running()},
      {"verdict", {{"promises", verdict_on_promises(report)}, {"farm", verdict_on_farm(report)}}},
      {"violations", json::array()},
      {"missing_evidence", report.missing_evidence},
      {"not_judged", json::array()},
      {"library_commands", report.library_commands},
      {"library_faults", json::array()},
      {"stopped_turbines", report.stopped_turbines},
      {"held_turbines", report.held_turbines},
      {"uncommanded_turbines", report.uncommanded_turbines},
      {"unwhole_turbines", report.degraded_turbines},
      {"stalled_turbines", report.stalled_turbines},
      {"starved_turbines", report.starved_turbines},
      {"failed_by_starvation", report.failed_by_starvation()},
      {"too_starved_to_judge", report.is_too_starved_to_judge()}};
  for (const PromiseId promise : all_promises) {
    const auto [checked, broken, unjudged] = report.tally(promise);
    out["promises"][name_of(promise)] = {{"checked", checked},
                                         {"broken", broken},
                                         {"unjudged", unjudged},
                                         {"verdict", verdict_on(report, promise)}};
  }
  for (const NotJudged& part : report.not_judged) out["not_judged"].push_back(part.what);
  for (const auto& [turbine, cycle, cause] : report.library_faults) {
    out["library_faults"].push_back(
        {{"turbine", turbine}, {"cycle", cycle.value}, {"cause", cause}});
  }
  for (const Violation& violation : report.violations) {
    out["violations"].push_back({{"promise", name_of(violation.promise)},
                                 {"turbine", violation.turbine},
                                 {"cycle", violation.cycle.value},
                                 {"what", violation.what}});
  }
  out.update(run_json(report.run));
  out.update(figures_json(report.figures));
  return out;
}

void write_report(const std::filesystem::path& run, const RunReport& report) {
  write_text(run / "report.json",
             report_json(report).dump(2, ' ', false, json::error_handler_t::replace) + '\n');
}

std::string summarize(const RunReport& report) {
  const RunInfo& run = report.run;
  std::string text = fmt::format(
      "{}{}: {}: {}; {}\n  run        {} turbines, cycles {} to {}, commit {}\n  promises  ",
      run.name, run.kind == RunKind::simulation ? ", simulated in virtual time" : "",
      describe_service(report.figures.unserved_per_million, report.figures.latched_stops),
      verdict_on_promises(report), verdict_on_farm(report), run.turbines(),
      report.figures.first_cycle.value, report.figures.last_cycle.value, run.commit);
  for (const PromiseId promise : all_promises) {
    const std::uint64_t broken = report.tally(promise).broken;
    text += fmt::format(
        " {} {}{}", name_of(promise),
        broken > 0 ? fmt::format("BROKEN x{}", broken) : std::string{verdict_on(report, promise)},
        promise == all_promises.back() ? '\n' : ',');
  }
  text += summarize_figures(report) + summarize_libraries(report);
  for (const Violation& violation : report.violations) {
    text += fmt::format("{}, turbine {}, cycle {}: {}\n", name_of(violation.promise),
                        violation.turbine, violation.cycle.value, violation.what);
  }
  const std::span gaps{report.missing_evidence};
  for (const std::string& gap : gaps.first(std::min(gaps.size(), gaps_in_evidence_shown))) {
    text += fmt::format("Missing evidence: {}\n", gap);
  }
  for (const NotJudged& part : report.not_judged) {
    text += fmt::format("Not judged: {}\n", part.what);
  }
  return text;
}

void Findings::add_to(RunReport& report) const {
  add_tallies(report.promises, tallies_);
  report.delays += delays_;
  std::ranges::copy(missing_evidence_, std::back_inserter(report.missing_evidence));
  for (const Violation& violation : violations_) keep_if_early(report.violations, violation);
}

void Findings::keep_if_early(std::vector<Violation>& kept, Violation violation) {
  constexpr std::ptrdiff_t kept_per_promise = 5;
  const PromiseId promise = violation.promise;
  const auto place = std::ranges::upper_bound(kept, violation.cycle, {}, &Violation::cycle);
  kept.insert(place, std::move(violation));
  if (std::ranges::count(kept, promise, &Violation::promise) <= kept_per_promise) return;
  const auto latest = std::ranges::find(kept.rbegin(), kept.rend(), promise, &Violation::promise);
  kept.erase(std::prev(latest.base()));
}

}  // namespace tidal::lab
