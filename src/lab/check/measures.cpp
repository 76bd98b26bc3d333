#include "lab/check/measures.hpp"

#include <algorithm>

#include "lab/check/unit_run.hpp"

namespace tidal::lab {
namespace {

constexpr std::int64_t cycles_charged_to_leader_fault = 10;
constexpr Duration traffic_totals_period = 1s;  // at its longest
constexpr std::int64_t steps_in_peak_window = 100ms / clock_probe_period;

// By nearest rank, so it is always a value that was seen.
std::optional<double> percentile(std::vector<Duration> values, std::int64_t per_thousand,
                                 Duration unit) {
  if (values.empty()) return std::nullopt;
  const auto rank = values.begin() + ((std::ssize(values) * per_thousand + 999) / 1000 - 1);
  std::ranges::nth_element(values, rank);
  return std::chrono::duration<double, std::nano>{*rank} / unit;
}

double ratio(auto amount, auto per) {
  return per > 0 ? static_cast<double>(amount) / static_cast<double>(per) : 0;
}

void append(std::vector<Duration>& to, const std::vector<Duration>& more) {
  to.insert(to.end(), more.begin(), more.end());
}

// When the first command under a saved request arrived. None if it had to wait for an operator's
// restart; a wait for a ride-through does count.
std::optional<TrueTime> took_effect(const AnalyzedRun& run,
                                    std::span<const CommandRecord* const> commands,
                                    const Requested& request) {
  const auto first = std::ranges::lower_bound(commands, request.start, {}, &CommandRecord::cycle);
  if (first == commands.end()) return std::nullopt;
  const bool was_latched = std::ranges::any_of(run.stops, [&](const StopEpisode& stop) {
    return stop.latched && stop.released == (*first)->cycle;
  });
  if (was_latched && !request.change.release_stop) return std::nullopt;
  return run.timeline.arrival_of(**first);
}

// How many cycles of a gap remain after the last injected fault within it has ended.
std::uint64_t cycles_to_resume(const UnitRun& run, CycleRange gap) {
  Cycle ended;
  for (const Fault& fault : run.faults) {
    if (!fault.until || fault.kind == FaultKind::machine_stall) continue;
    const Cycle cycle = run.timeline.cycle_at(*fault.until);
    if (first_of(gap) <= cycle && cycle <= last_of(gap) + 1) ended = std::max(ended, cycle);
  }
  return ended == Cycle{} ? 0 : static_cast<std::uint64_t>(last_of(gap) + 1 - ended);
}

}  // namespace

Measures::Measures(const AnalyzedRun& run) {
  add_service(run);
  add_stops(run);
  add_returns(run);
  add_moves(run);
  add_requests(run);
  if (!run.info.has_one_clock()) return;
  add_skew(run);
  if (!run.info.export_periods.empty()) output_ = {run.evidence, run.info.ratings};
  add_traffic(run.info, run.evidence);
}

void Measures::add_service(const AnalyzedRun& run) {
  counts_.turbine_cycles += count(run.service.cycles);
  counts_.unserved += count(run.service.unserved);
  counts_.held_cycles += count(run.service.held);
  counts_.missed += count(run.service.missed);
  counts_.plant_late_cycles += count(run.service.plant_late);
  for (const CycleRange& gap : run.service.missed) {
    counts_.worst_gap = std::max(counts_.worst_gap, count(gap));
  }
  for (const CycleRange& gap : run.service.unserved) {
    counts_.longest_unserved = std::max(counts_.longest_unserved, count(gap));
    counts_.resume_cycles_max = std::max(counts_.resume_cycles_max, cycles_to_resume(run, gap));
  }
  for (const Lapse& lapse : run.info.is_experiment() ? find_lapses(run) : std::vector<Lapse>{}) {
    const auto cycles = static_cast<std::uint64_t>(run.cycles_in(lapse.length));
    counts_.longest_unserved = std::max(counts_.longest_unserved, cycles);
  }
  for (const CommandRecord& command : run.evidence.commands) {
    if (is_obeyed_deputy(command) && run.in_window(command.cycle)) ++counts_.deputy_commands;
  }
  CycleSet stalled;
  for (const Gap& gap : run.service.long_gaps) {
    if (gap.excuse == Excuse::machine_stalls) stalled += gap.cycles;
  }
  for (const auto& [stop, excuse, delay_cycles, cause, starved, is_of_delay] : run.service.stops) {
    ++counts_.safe_stops;
    if (excuse == Excuse::none) ++counts_.needless_stops;
    if (excuse == Excuse::machine_stalls) stalled += only(stop.latch.since);
    counts_.safe_stop_cycles_max =
        std::max(counts_.safe_stop_cycles_max, static_cast<std::uint64_t>(delay_cycles));
  }
  counts_.machine_stall_gaps += stalled.iterative_size();

  for (const auto& fault : run.faults) {
    if (!fault.was_leader || fault.kind == FaultKind::machine_stall) continue;
    const Cycle hit = run.timeline.cycle_at(fault.at);
    ++counts_.leader_faults;
    missed_at_leader_faults_ +=
        count(run.service.missed & through(hit, hit + (cycles_charged_to_leader_fault - 1)));
  }
}

// Stops from before the window count if they reach into it. A trip that replaces a latched stop is
// not counted again, since one restart releases both.
void Measures::add_stops(const AnalyzedRun& run) {
  bool is_counted = false;
  for (const StopEpisode& stop : run.stops) {
    is_counted &= stop.takes_over;
    if (boost::icl::is_empty(stop.cycles & run.window)) continue;
    if (stop.latched && !std::exchange(is_counted, true))
      ++(stop.is_automatic ? counts_.automatic_restarts : counts_.latched_stops);
    if (!stop.latched && stop.released) ++counts_.released_stops;
    if (stop.ended_by) ++counts_.ride_throughs_ended.at(static_cast<std::size_t>(*stop.ended_by));
  }
}

// A replica that never came back counts as waiting until the end. A wait that another fault
// interrupted is left out.
void Measures::add_returns(const AnalyzedRun& run) {
  std::vector<const Outage*> injected;
  for (const Outage& outage : run.outages) {
    if (outage.index() != turbine_node_index && !outage.is(FaultKind::machine_stall) &&
        !outage.is_move) {
      injected.push_back(&outage);
    }
  }
  for (const Outage* outage : injected) {
    const std::optional<TrueTime> ended = outage->fault->until;
    if (!ended || !run.in_window(*ended)) continue;
    const TrueTime back = outage->back.value_or(*run.info.judged_until);
    const bool overtaken = std::ranges::any_of(injected, [&](const Outage* other) {
      return other->index() == outage->index() && other->fault->at < back &&
             other->fault->until.value_or(TrueTime::max()) > *ended;
    });
    if (!overtaken) add_rejoin(back - *ended);
  }
}

// A spare is due `spare_after` from the last cycle in which the replica was reintegrated on its old
// host.
void Measures::add_moves(const AnalyzedRun& run) {
  for (const ReplicaMove& move : run.host_history.moves()) {
    ++counts_.moves;
    const std::optional<Cycle> last_seen = run.reintegration.last_before(move.index, move.cycle);
    if (!run.is_to_spare(move) || !last_seen) continue;
    const CycleSet reintegrated = run.reintegration.cycles(move.index) - through({}, move.cycle);
    const Cycle filled =
        reintegrated.empty() ? last_of(run.window) : first_of(*reintegrated.begin());
    const Cycle due = *last_seen + run.cycles_in(run.info.spare_after);
    const auto waited =
        static_cast<double>(count(run.timeline.real_cycles(through(due + 1, filled))));
    counts_.spare_ms_max = std::max(counts_.spare_ms_max, waited * in_ms(run.info.timing.cycle));
  }
}

void Measures::add_skew(const UnitRun& run) {
  for (const auto& [instant, clocks] : synchronized_clocks(run)) {
    if (!run.in_window(instant)) continue;
    ClockRange spread;
    for (const ProbedClock& clock : clocks) spread.include({clock.time, clock.time});
    if (clocks.size() > 1) unit_skews_.push_back(spread.latest - spread.earliest);
    array_spreads_[instant].include(spread);
  }
}

void Measures::add_requests(const AnalyzedRun& run) {
  if (run.evidence.requests.empty()) return;
  std::vector<const CommandRecord*> commands;
  for (const CommandRecord& command : run.evidence.commands) {
    if (is_accepted_control(command)) commands.push_back(&command);
  }
  for (const auto& request : run.evidence.requests) {
    if (!request.curtailment) acknowledgement_waits_.push_back(request.at - request.due);
    if (request.outcome == RequestOutcome::refused) ++counts_.setpoints_refused;
    if (request.outcome == RequestOutcome::unknown) ++counts_.setpoints_unknown;
    if (request.outcome != RequestOutcome::saved) continue;
    ++counts_.setpoints_saved;
    if (const auto effect = took_effect(run, commands, request)) {
      (request.curtailment ? curtailment_waits_ : effect_waits_).push_back(*effect - request.due);
    }
  }
}

// The datagrams that a process sent between two totals are assumed to be spread evenly. The
// interval in which the window opens takes the rate of the next one instead, because clocks
// exchange far more during a cold start.
void Measures::add_traffic(const RunInfo& run, const UnitEvidence& evidence) {
  std::map<std::pair<ReplicaIndex, Incarnation>, RecordList<TrafficTotals>> processes;
  for (const auto& totals : evidence.traffic) {
    RecordList<TrafficTotals>& own = processes[{totals.index, totals.process}];
    own.push_back(totals);
  }
  for (auto& [process, own] : processes) {
    const Duration period = own.size() > 2 ? own[1].at - own[0].at : traffic_totals_period;
    own.insert(own.begin(), {{}, own[0].at - std::min(period, traffic_totals_period)});
    for (std::size_t end = 1; end < own.size(); ++end) {
      if (run.is_experiment()) add_to_steps(own[end - 1], own[end]);
      const Duration inside =
          std::min(own[end].at, *run.judged_until) - std::max(own[end - 1].at, *run.judged_from);
      const bool takes_next = own[end - 1].at < *run.judged_from && end + 1 < own.size();
      const auto& from = own[takes_next ? end : end - 1];
      const auto& to = own[takes_next ? end + 1 : end];
      const double share = ratio(std::max(inside, 0ns).count(), (to.at - from.at).count());
      datagrams_ += share * static_cast<double>(to.traffic.sent - from.traffic.sent);
      bytes_ += share * static_cast<double>(to.effort.bytes_sent - from.effort.bytes_sent);
      if (process.first < replicas_per_unit) {
        wakes_ += share * static_cast<double>(to.effort.wakes - from.effort.wakes);
      }
      time_datagrams_ +=
          share * static_cast<double>(to.traffic.sent_for_time - from.traffic.sent_for_time);
    }
  }
}

// A process that was paused recorded nothing meanwhile, and sent nothing. So whatever it sent
// between two totals counts for the step in which it recorded the second.
void Measures::add_to_steps(const Recorded<TrafficTotals>& from,
                            const Recorded<TrafficTotals>& to) {
  Sent& sent = sent_by_step_[(to.at.time_since_epoch() - 1ns) / clock_probe_period];
  sent.datagrams += static_cast<double>(to.traffic.sent - from.traffic.sent);
  sent.bytes += static_cast<double>(to.effort.bytes_sent - from.effort.bytes_sent);
}

// The most datagrams and the most bytes may be those of different windows.
Measures::Sent Measures::busiest_window() const {
  Sent most;
  for (auto first = sent_by_step_.begin(); first != sent_by_step_.end(); ++first) {
    Sent sum;
    const auto end = sent_by_step_.lower_bound(first->first + steps_in_peak_window);
    for (auto step = first; step != end; ++step) {
      sum = {sum.datagrams + step->second.datagrams, sum.bytes + step->second.bytes};
    }
    most = {std::max(most.datagrams, sum.datagrams), std::max(most.bytes, sum.bytes)};
  }
  return most;
}

void Measures::merge(const Measures& other) {
  for (const auto& [step, sent] : other.sent_by_step_) {
    sent_by_step_[step].datagrams += sent.datagrams;
    sent_by_step_[step].bytes += sent.bytes;
  }
  output_.merge(other.output_);
  for (const auto sum :
       {&RunFigures::turbine_cycles, &RunFigures::unserved, &RunFigures::held_cycles,
        &RunFigures::latched_stops, &RunFigures::missed, &RunFigures::plant_late_cycles,
        &RunFigures::deputy_commands, &RunFigures::released_stops, &RunFigures::automatic_restarts,
        &RunFigures::machine_stall_gaps, &RunFigures::leader_faults, &RunFigures::safe_stops,
        &RunFigures::needless_stops, &RunFigures::setpoints_saved, &RunFigures::setpoints_refused,
        &RunFigures::setpoints_unknown, &RunFigures::moves}) {
    counts_.*sum += other.counts_.*sum;
  }
  for (const auto most : {&RunFigures::worst_gap, &RunFigures::longest_unserved,
                          &RunFigures::resume_cycles_max, &RunFigures::safe_stop_cycles_max}) {
    counts_.*most = std::max(counts_.*most, other.counts_.*most);
  }
  for (const auto list :
       {&Measures::rejoin_waits_, &Measures::unit_skews_, &Measures::acknowledgement_waits_,
        &Measures::effect_waits_, &Measures::curtailment_waits_}) {
    append(this->*list, other.*list);
  }
  std::ranges::transform(counts_.ride_throughs_ended, other.counts_.ride_throughs_ended,
                         counts_.ride_throughs_ended.begin(), std::plus{});
  counts_.spare_ms_max = std::max(counts_.spare_ms_max, other.counts_.spare_ms_max);
  missed_at_leader_faults_ += other.missed_at_leader_faults_;
  datagrams_ += other.datagrams_;
  bytes_ += other.bytes_;
  wakes_ += other.wakes_;
  time_datagrams_ += other.time_datagrams_;
  for (const auto& [instant, spread] : other.array_spreads_) {
    array_spreads_[instant].include(spread);
  }
}

RunFigures Measures::figures(const RunInfo& run) const {
  std::vector<Duration> array_skews;
  for (const auto& [instant, spread] : array_spreads_) {
    array_skews.push_back(spread.latest - spread.earliest);
  }
  const double turbine_s = run.turbines() * in_s(*run.judged_until - *run.judged_from);

  RunFigures figures = counts_;
  figures.unserved_per_million = 1e6 * ratio(counts_.unserved, counts_.turbine_cycles);
  figures.missed_per_million = 1e6 * ratio(counts_.missed, counts_.turbine_cycles);
  figures.missed_per_leader_fault = ratio(missed_at_leader_faults_, counts_.leader_faults);
  figures.rejoins = rejoin_waits_.size();
  const ExportErrors errors = output_.errors(run.export_periods, *run.judged_until, run.ratings);
  figures.export_over_percent_max = errors.over_percent;
  figures.export_under_percent_max = errors.under_percent;
  figures.rejoin_ms_p99 = percentile(rejoin_waits_, 990, 1ms);
  figures.skew_unit_us_p999 = percentile(unit_skews_, 999, 1us);
  figures.skew_array_us_p999 = percentile(array_skews, 999, 1us);
  figures.setpoint_ack_ms_p99 = percentile(acknowledgement_waits_, 990, 1ms);
  figures.setpoint_effect_ms_p99 = percentile(effect_waits_, 990, 1ms);
  figures.curtail_effect_ms_max = percentile(curtailment_waits_, 1000, 1ms);
  const double turbine_cycles = turbine_s / in_s(run.timing.cycle);
  figures.datagrams_per_turbine_cycle = ratio(datagrams_, turbine_cycles);
  figures.bytes_per_turbine_cycle = ratio(bytes_, turbine_cycles);
  figures.wakes_per_turbine_cycle = ratio(wakes_, turbine_cycles);
  const double group_s = turbine_s * ratio(run.groups(), run.turbines());
  figures.sync_datagrams_per_node_s = ratio(time_datagrams_, group_s * (replicas_per_unit + 1));
  if (sent_by_step_.empty()) return figures;
  const Sent peak = busiest_window();
  const double peak_turbine_cycles =
      run.turbines() * in_s(steps_in_peak_window * clock_probe_period) / in_s(run.timing.cycle);
  figures.peak_datagrams_per_turbine_cycle = peak.datagrams / peak_turbine_cycles;
  figures.peak_bytes_per_turbine_cycle = peak.bytes / peak_turbine_cycles;
  return figures;
}

}  // namespace tidal::lab
