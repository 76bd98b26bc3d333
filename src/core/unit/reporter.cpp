#include "core/unit/reporter.hpp"

#include <algorithm>
#include <utility>

#include "core/unit/reconfiguration.hpp"

namespace tidal {
namespace {

std::uint64_t staggered_cycle(const Outlook& replica) {
  return staggered(replica.cycle, replica.topology.timetable, replica.index());
}

bool is_on_spare(const Topology& topology) { return topology.is_spare(topology.host); }

// A monitor judges a host by the share of its replicas that are silent, so it must know of every
// move. It learns those only from a unit's frames.
bool is_move_to_be_told(const Outlook& replica) {
  constexpr std::uint64_t period_cycles = 10 * limits::report_period_cycles;
  return replica.assignment().since != Cycle{} && staggered_cycle(replica) % period_cycles == 0;
}

// A replica on a spare always reports, so that its monitor knows to keep it running.
void report_missing_replicas(const Outlook& replica, const Drain& drain, Outbox& outbox) {
  MissingReplicas missing{.drained = drain.replica,
                          .wants_spare = replica_to_evacuate(replica, drain).has_value()};
  for (const ReplicaIndex peer : replica.topology.peers) {
    missing.silent_cycles[peer] = static_cast<std::uint32_t>(
        std::min<std::int64_t>(replica.heard.silent_cycles(peer), UINT32_MAX));
  }
  const bool misses_one = std::ranges::max(missing.silent_cycles) >= limits::missing_after_cycles;
  if (misses_one || missing.wants_spare || is_on_spare(replica.topology) ||
      is_move_to_be_told(replica)) {
    outbox.post(replica.topology.monitors, missing);
  }
}

}  // namespace

std::uint64_t staggered(Cycle cycle, const Timetable& timetable, ReplicaIndex index) {
  const auto phase = static_cast<std::uint64_t>(10 * timetable.phase / timetable.timing.cycle);
  return cycle.value + phase + std::uint64_t{3} * index;
}

void Reporter::on_sample(const SampleFrame& frame, Format turbine_format) {
  turbine_format_ = turbine_format;
  if (frame.recorded && !black_box_entries_.full()) black_box_entries_.push_back(*frame.recorded);
  if (frame.measurements.empty()) return;
  has_signals_ = true;
  signals_.latest.cycle = frame.sample.cycle;
  signals_.latest.inputs = frame.measurements;
}

void Reporter::on_recorded(const SignalValues& values) {
  if (!signals_.recorded.full()) signals_.recorded.push_back(values);
}

// The signals that came just before that sample would be misread too.
void Reporter::on_other_type() {
  has_heard_other_type_ = true;
  signals_.recorded.clear();
}

bool Reporter::is_report_due(const Outlook& replica) {
  return staggered_cycle(replica) % limits::report_period_cycles == 0;
}

// With the most signals, a row has room for only one recorded cycle.
static void post_signals(const Recipients& to, const SignalReport& report, Outbox& outbox) {
  static_assert(max_encoded_bytes<SignalReport>() - max_encoded_bytes<SignalValues>() <=
                message_bytes);
  if (!report.recorded.full() || Encoded{report}.bytes().size() <= message_bytes)
    return outbox.post(to, report);
  for (const SignalValues& values : report.recorded) {
    SignalReport part{.latest = report.latest};
    part.recorded.push_back(values);
    outbox.post(to, part);
  }
}

void post_report(const Recipients& to, const Report& report, Outbox& outbox) {
  constexpr std::size_t entries_that_fit = 6;
  constexpr std::size_t other_entries = decltype(report.recorded)::capacity - entries_that_fit;
  static_assert(max_encoded_bytes<Report>() - other_entries * max_encoded_bytes<BlackBoxEntry>() <=
                message_bytes);
  if (report.recorded.size() <= entries_that_fit ||
      Encoded{report, rehearsal_format}.bytes().size() <= message_bytes) {
    return outbox.post(to, report);
  }
  Report part = report;
  part.recorded.clear();
  for (const BlackBoxEntry& entry : report.recorded) {
    part.recorded.push_back(entry);
    if (part.recorded.size() < entries_that_fit) continue;
    outbox.post(to, part);
    part.recorded.clear();
  }
  outbox.post(to, part);
}

void Reporter::send_reports(const Outlook& replica, const DecidedSummary& decided,
                            const Standing& standing, Outbox& outbox) {
  const SetpointPersister& persister = replica.persister;
  const Report report{
      .cycle = replica.clock_state == ClockState::cold ? Cycle{} : replica.cycle,
      .role = standing.role,
      .blocked_by = standing.blocked_by,
      .synchronized = replica.clock_state == ClockState::synchronized,
      .reintegrated = standing.is_reintegrated,
      .disk_failing = persister.is_failing(),
      .losing_records = losing_records_,
      .links = links_,
      .clock_error = standing.clock_error,
      .build = replica.build,
      .sample = replica.sample,
      .turbine_format = turbine_format_,
      .decided = decided.cycle,
      .epoch = decided.epoch,
      .hash = decided.digest,
      .membership = decided.membership,
      .actuation = decided.actuation.standard(),
      .law = decided.law.fingerprint,
      .law_fault = decided.law.fault,
      .newest = persister.state().newest_setpoints(),
      .saved_stop = persister.saved_stop(),
      .configuration = replica.configuration(),
      .configuration_saved = persister.on_disk().configuration == replica.configuration().since,
      .restarts = persister.state().restarts,
      .allowance = decided.allowance,
      .seal = persister.state().seal,
      .is_seal_saved = persister.has_saved_seal(),
      .isolated_use = persister.log().last_key_use(persister.state()),
      .ancestry = persister.state().ancestry_to_check(),
      .relatched = persister.state().relatched,
      .released = {stop_id_of(persister.state().in_force.released_stop)},
      .asks_for_check = {standing.asks_for_check},
      .last_automatic_restart = persister.state().last_automatic_restart,
      .type = replica.topology.type,
      .hears_other_type = std::exchange(has_heard_other_type_, false),
      .recorded = black_box_entries_};
  post_report(replica.topology.gateways, report, outbox);
  black_box_entries_.clear();
  if (std::exchange(has_signals_, false)) {
    signals_.latest.outputs = decided.actuation.further;
    post_signals(replica.topology.gateways, signals_, outbox);
    signals_.recorded.clear();
  }
  links_.silent_networks = {};
  report_missing_replicas(replica, decided.membership.drain, outbox);
}

void Reporter::tell_own_monitor(const Outlook& replica, Outbox& outbox) {
  // A spare's monitor ends candidates that it no longer needs. Every row's head shows the
  // assignment, so this one tells it that the replica is assigned here, before it is admitted.
  const Topology& topology = replica.topology;
  if (is_on_spare(topology) && !replica.is_healthy && !is_report_due(replica)) {
    outbox.post(NodeId::monitor(topology.host), TimeOnly{});
  }
}

bool Reporter::announce_candidate(const Topology& topology, Outbox& outbox) {
  const bool is_due = candidate_cycles_ % candidate_heartbeat_period_cycles == 0;
  // Its first frames are only answered with challenges, so at first it sends in every cycle.
  const bool is_new = candidate_cycles_++ < candidate_heartbeat_period_cycles;
  if (is_due) {
    outbox.post(topology.turbine(), TimeOnly{});
    outbox.post(topology.gateways, TimeOnly{});
    if (is_on_spare(topology)) outbox.post(NodeId::monitor(topology.host), TimeOnly{});
  }
  return is_due || is_new;
}

}  // namespace tidal
