#include "gateway/link/array_view.hpp"

#include <algorithm>
#include <cstddef>
#include <cstring>

#include "core/base/working_set.hpp"
#include "core/unit/setpoint_state.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway {
namespace {

// A silent unit's cycle is extrapolated by this gateway's clock, which after this long may be five
// cycles out.
constexpr std::int64_t longest_extrapolation_cycles = 6000;

// How far decisions may lag the clock. A replica learns of each only from the next cycle's sample,
// and a few missed cycles must not look like an outage.
constexpr std::int64_t lag_cycles = limits::watchdog_cycles;

// The first state that applies.
TurbineState state_of(const TurbineView& view) {
  using enum TurbineState;
  if (view.condition == Condition::stale) return unheard;
  if (view.blocked_by != ColdStartBlock::none) return held;
  if (view.condition == Condition::silent) return no_samples;
  if (view.sample.feedback.latch.needs_restart()) return safe_stop;
  if (view.sample.feedback.latch.is_set()) return riding_through;
  if (!view.mode) return not_commanded;
  if (view.awaits_locks) return awaiting_locks;
  if (!view.newest.setpoints.run) return view.mode == Mode::parked ? switched_off : stopping;
  switch (*view.mode) {
    case Mode::parked: return parked;
    case Mode::starting: return starting;
    case Mode::generating: return generating;
    case Mode::stopping: break;
  }
  return stopping;
}

void add_allowance(TurbineView& view, const Allowance& allowance) {
  if (view.cycle <= allowance.until) {
    view.allowance = allowance;
  } else if (view.cycle <= allowance.until + allowance.hold_cycles) {
    view.lapsed_allowance = allowance;
  }
}

// Nearly half of a report is room for black box entries, which only the history reads.
void keep_report(std::optional<ReceivedReport>& kept, const Report& report, LocalTime arrived,
                 LocalTime sent) {
  static_assert(std::is_trivially_copyable_v<Report> &&
                offsetof(Report, recorded) + sizeof report.recorded == sizeof report);
  if (!kept) kept.emplace();
  std::memcpy(static_cast<void*>(&kept->report), &report, offsetof(Report, recorded));
  kept->arrived = arrived;
  kept->sent = sent;
}

}  // namespace

ReportGist::ReportGist(const Report& report, LocalTime arrival, LocalTime sending)
    : arrived(arrival),
      sent(sending),
      cycle(report.cycle),
      decided(report.decided),
      clock_error(report.clock_error),
      configuration(report.configuration),
      build(report.build.release, report.build.id),
      links(report.links),
      blocked_by(report.blocked_by),
      turbine_format(report.turbine_format),
      is_deciding(gateway::is_deciding(report)),
      synchronized(report.synchronized),
      reintegrated(report.reintegrated),
      disk_failing(report.disk_failing),
      losing_records(report.losing_records),
      configuration_saved(report.configuration_saved) {
  std::ranges::transform(report.membership.members, present.begin(), &Member::present);
}

bool is_deciding(const Report& report) {
  return report.role != Role::joining && report.decided + lag_cycles >= report.cycle &&
         report.cycle + lag_cycles >= report.decided;
}

bool is_obeyed(const Sample& sample) {
  const Cycle accepted = sample.feedback.accepted_cycle;
  return !sample.feedback.latch.is_set() && accepted != Cycle{} &&
         accepted + lag_cycles >= sample.cycle;
}

std::optional<ReplicaIndex> leader_of(const TurbineView& turbine) {
  if (turbine.reintegrated_replicas == 0) return std::nullopt;
  return turbine.leader;
}

std::optional<std::int32_t> export_cap_of(const TurbineView& turbine) {
  if (turbine.allowance) return turbine.allowance->power_w;
  const std::optional<std::int32_t> share_w = turbine.newest.setpoints.export_share_w;
  if (!turbine.lapsed_allowance) return share_w;
  return std::min(share_w.value_or(no_export_share), turbine.lapsed_allowance->power_w);
}

std::int32_t shown_power_w(const Sample& sample) {
  const bool is_unknown = sample.sensors.is_suspect(standard_input::power);
  return is_unknown && sample.feedback.latch.is_set() ? 0 : sample.sensors.power_w;
}

std::int32_t power_limit_of(const TurbineView& turbine) {
  const Setpoints& setpoints = turbine.newest.setpoints;
  const std::int32_t cap_w = export_cap_of(turbine).value_or(no_export_share);
  return setpoints.run ? std::min(setpoints.power_limit_w, cap_w) : 0;
}

// A unit may name a host that this gateway will only learn of from its next plan.
UnitHosts replica_hosts_of(TurbineId turbine, const TurbineView& view, const Schedule& schedule) {
  const Assignment& decided = view.configuration.assignment;
  UnitHosts hosts = decided.hosts;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (decided.since == Cycle{} || hosts[index] >= schedule.config.hosts.size()) {
      hosts[index] = schedule.initial_instance({turbine, index}).host;
    }
  }
  return hosts;
}

void Summary::add(const TurbineView& turbine) {
  ++turbines_by_state.at(static_cast<std::size_t>(turbine.state));
  if (turbine.state == TurbineState::retired) return;
  ++units_by_reintegrated_replicas.at(turbine.reintegrated_replicas);
  reintegrated_replicas += turbine.reintegrated_replicas;
  if (turbine.drain.subject()) ++drained_replicas;
  if (turbine.stops_often) ++stops_often;
  const Latch& latch = turbine.sample.feedback.latch;
  const bool has_lost_control =
      latch.cause == StopCause::no_majority || latch.cause == StopCause::watchdog;
  if (turbine.is_measured() && latch.needs_restart() && has_lost_control) ++stopped_for_control;
  if (!turbine.is_measured()) {
    ++stale;
    return;
  }
  if (turbine.condition == Condition::commanded) ++commanded;
  const ActuatorFeedback& feedback = turbine.sample.feedback;
  if (feedback.latch.needs_restart()) ++stopped;
  missed_cycles += feedback.missed_cycles;
  released_stops += feedback.released_stops;
  deputy_commands += feedback.deputy_commands;
  power_w += turbine.power_w().value_or(0);
  const Setpoints& setpoints = turbine.newest.setpoints;
  if (!turbine.has_setpoints || !setpoints.run) return;
  // A limit that was saved under higher ratings allows no more than the present ones do.
  power_limit_w += std::min(setpoints.power_limit_w, turbine.ratings.power_w);
}

void Summary::add(const Summary& part) {
  const auto add_each = [](auto& counts, const auto& more) {
    std::ranges::transform(counts, more, counts.begin(), std::plus{});
  };
  add_each(turbines_by_state, part.turbines_by_state);
  add_each(units_by_reintegrated_replicas, part.units_by_reintegrated_replicas);
  reintegrated_replicas += part.reintegrated_replicas;
  drained_replicas += part.drained_replicas;
  stops_often += part.stops_often;
  stopped_for_control += part.stopped_for_control;
  stale += part.stale;
  commanded += part.commanded;
  stopped += part.stopped;
  missed_cycles += part.missed_cycles;
  released_stops += part.released_stops;
  deputy_commands += part.deputy_commands;
  power_w += part.power_w;
  power_limit_w += part.power_limit_w;
}

ArrayView::ArrayView(TurbineId turbines, Duration cycle_length, TurbineTypes types,
                     std::int64_t horizon_cycles)
    : numbers_{turbines},
      units_(turbines),
      reports_(turbines),
      cycles_(turbines),
      cycle_length_(cycle_length),
      horizon_cycles_(horizon_cycles),
      types_(std::make_shared<const TurbineTypes>(std::move(types))),
      last_updates_(turbines) {
  add_up_ratings();
}

void ArrayView::add_up_ratings() {
  tags_.clear();
  for (const TurbineType& type : types_->all) tags_.push_back(type.tag());
  const std::vector<TurbineId> in_service = numbers_.in_service();
  widest_ = types_->widest(in_service);
  rated_w_ = 0;
  for (const TurbineId turbine : in_service) rated_w_ += ratings(turbine).power_w;
}

void ArrayView::follow_types(const TurbineTypes& types) {
  if (types == *types_) return;
  for (const TurbineId turbine : retyped(*types_, types, numbers_.in_service())) {
    units_[turbine].gists = {};
    reports_[turbine] = {};
    last_updates_[turbine] = ++setpoint_updates_;
  }
  types_ = std::make_shared<const TurbineTypes>(types);
  add_up_ratings();
}

void ArrayView::follow(TurbineNumbers numbers) {
  ensure(numbers.count >= numbers_.count, "a new plan has fewer turbine numbers");
  numbers_ = std::move(numbers);
  add_up_ratings();
  units_.resize(numbers_.count);
  reports_.resize(numbers_.count);
  cycles_.resize(numbers_.count);
  for (const TurbineId turbine : numbers_.retired) {
    units_[turbine] = {};
    reports_[turbine] = {};
    cycles_[turbine] = {};
  }
  last_updates_.assign(numbers_.count, ++setpoint_updates_);
}

void ArrayView::observe(NodeId replica, const Report& report, LocalTime arrived, Duration delay) {
  // A group's reports come in the order of its units, and waiting for memory is most of their cost.
  if (const std::size_t next = replica.unit + 1U; next < units_.size()) {
    prefetch_lines(std::as_bytes(std::span{&units_[next], 1}));
    const Bytes kept = std::as_bytes(std::span{&reports_[next][replica.index], 1});
    prefetch_lines(kept.first(offsetof(Report, recorded)));
    prefetch_lines(kept.subspan(sizeof(Report)));
  }
  UnitRecord& unit = units_[replica.unit];
  update_majority(unit, report, arrived);
  const LocalTime sent = arrived - delay;
  unit.gists[replica.index].emplace(report, arrived, sent);
  keep_report(reports_[replica.unit][replica.index], report, arrived, sent);
  const bool tells_cycle =
      is_deciding(report) || (report.synchronized && !is_reporting_decisions(unit, arrived));
  if (tells_cycle && !is_overtaken(unit, report, arrived)) {
    cycles_[replica.unit] = {report.cycle, arrived};
    unit.cycle_lag = delay / cycle_length_;
  }
  observe(replica.unit, report.newest, arrived, is_deciding(report), delay);
  update_sample(unit, report, arrived, sent);
  if (!is_deciding(report)) return;
  update_decisions(unit, report, arrived);
  if (generation_of(report.newest) != generation_of(unit.newest)) return;
  // No replica learns of a decision before the next cycle.
  const std::int64_t unseen_cycles = std::max<std::int64_t>(report.cycle - report.decided - 1, 0);
  unit.decided_by = std::max(unit.decided_by, sent - cycle_length_ * unseen_cycles);
}

// Whether a later cycle has just been shown, so that this report came by a slow link. One replica's
// word for it will do if that one is deciding. In an outage it takes both of the others.
bool ArrayView::is_overtaken(const UnitRecord& unit, const Report& report,
                             LocalTime arrived) const {
  int later = 0;
  for (const std::optional<ReportGist>& other : unit.gists) {
    if (!other) continue;
    const std::int64_t age = (arrived - other->arrived) / cycle_length_;
    if (age > 2 * limits::report_period_cycles || other->cycle + age <= report.cycle + 2) {
      continue;
    }
    if (other->is_deciding) return true;
    if (other->synchronized) ++later;
  }
  return later == 2;
}

void ArrayView::update_majority(UnitRecord& unit, const Report& report, LocalTime arrived) const {
  if (is_deciding(report)) {
    unit.undecided_since.reset();
    unit.is_undecided_after_silence = false;
  } else if (!unit.undecided_since || !is_reporting(unit, arrived)) {
    unit.undecided_since = arrived;
    unit.is_undecided_after_silence = !is_reporting(unit, arrived);
  }
}

// Cycle numbers restart if the plant loses its disk. So here and in update_decisions, a lower cycle
// replaces a higher one once no replica has reported the higher for a while. And a replica that has
// run on from before may hold a higher one, which is old however far it is from its clock.
void ArrayView::update_sample(UnitRecord& unit, const Report& report, LocalTime arrived,
                              LocalTime sent) const {
  const std::int64_t behind = report.cycle == Cycle{} ? 0 : report.cycle - report.sample.cycle;
  const std::int64_t waited =
      behind < -stale_cycles ? stale_cycles : std::clamp<std::int64_t>(behind, 0, stale_cycles);
  const bool is_newer = report.sample.cycle > unit.sample.cycle && waited < stale_cycles;
  if (!is_newer && arrived - unit.sample_taken < stale_after()) return;
  unit.sample = report.sample;
  unit.stops.observe(report.sample.feedback.latch, arrived);
  const LocalTime taken = sent - cycle_length_ * waited;
  // A slow link to one replica must not make a later sample seem older than the one before.
  const bool follows_last = is_newer && unit.sample_taken <= arrived - cycle_length_ * waited;
  unit.sample_taken = follows_last ? std::max(taken, unit.sample_taken) : taken;
  if (report.sample.cycle != Cycle{} && waited < stale_cycles) update_releases(unit, arrived);
}

// Ride-throughs from before this gateway's first sample may be of any age, so they are not counted.
void ArrayView::update_releases(UnitRecord& unit, LocalTime arrived) {
  const std::uint32_t count = unit.sample.feedback.released_stops;
  const std::size_t added = growth(unit.released_stops.value_or(count), count);
  unit.released_stops = count;
  for (std::size_t left = std::min(added, frequent_stops_count); left > 0; --left) {
    std::shift_left(unit.release_times.begin(), unit.release_times.end(), 1);
    unit.release_times.back() = arrived;
  }
}

void ArrayView::update_decisions(UnitRecord& unit, const Report& report, LocalTime arrived) const {
  unit.mode = report.actuation.mode;
  if (report.decided > unit.membership_decided ||
      arrived - unit.membership_reported >= stale_after()) {
    unit.drain = report.membership.drain;
    unit.leader = report.membership.leader;
    const Configuration& decided = report.configuration;
    const bool is_same_law = decided.law == unit.configuration.law;
    // A unit dates only its last change. If that was a move, the law is from any time before.
    const Cycle dated = decided.assignment.since < decided.since ? decided.since : Cycle{};
    unit.law_since = is_same_law ? std::min(unit.law_since, decided.since) : dated;
    unit.configuration = decided;
    unit.law = report.law;
    unit.law_fault = report.law_fault;
    unit.restarts = report.restarts;
    unit.last_automatic_restart = report.last_automatic_restart;
    unit.allowance = report.allowance;
    unit.seal = report.seal;
    unit.membership_decided = report.decided;
    unit.membership_reported = arrived;
  }
}

// Versions rise within a generation, but a cold start from old disks can begin at any. So whatever
// the deciding replicas report replaces a version that none of them has reported for a while.
void ArrayView::observe(TurbineId turbine, const VersionedSetpoints& versioned, LocalTime arrived,
                        bool is_deciding, Duration delay) {
  UnitRecord& unit = units_[turbine];
  const bool is_same = generation_of(versioned) == generation_of(unit.newest);
  const bool is_outdated =
      !unit.newest_reported || arrived - *unit.newest_reported >= stale_after();
  const bool is_higher = versioned.version > unit.newest.version;
  const bool may_go_back = !is_same || versioned.generation_id == GenerationId{};
  const bool replaces =
      is_higher ? is_same || is_deciding || is_outdated : may_go_back && is_deciding && is_outdated;
  if (is_deciding && (replaces || (is_same && versioned.version == unit.newest.version))) {
    const LocalTime sent = arrived - delay;
    unit.newest_sent = is_same && unit.newest_reported ? std::max(unit.newest_sent, sent) : sent;
    unit.newest_reported = arrived;
  }
  if (!replaces) return;
  // Stops are named by cycles, which now repeat.
  if (!is_same && !is_higher) unit.stops = {};
  if (!is_same) unit.membership_decided = {};
  unit.newest = versioned;
  unit.newest.setpoints = bounded_by(ratings(turbine), versioned.setpoints);
  last_updates_[turbine] = ++setpoint_updates_;
}

void ArrayView::note_acknowledged(TurbineId turbine, GenerationId generation, Revision revision) {
  if (turbine >= turbines()) return;
  UnitRecord& unit = units_[turbine];
  if (generation != unit.newest.generation_id) return;
  const bool is_same = unit.acknowledged.first == generation;
  unit.acknowledged = {generation,
                       is_same ? std::max(revision, unit.acknowledged.second) : revision};
  if (revision > unit.newest.version.revision) last_updates_[turbine] = ++setpoint_updates_;
}

// Two members are a majority, so nothing can have been decided without one of them.
bool ArrayView::has_setpoints(TurbineId turbine, LocalTime now) const {
  const UnitRecord& unit = units_[turbine];
  const auto [generation, revision] = unit.acknowledged;
  if (generation == unit.newest.generation_id && revision > unit.newest.version.revision)
    return false;
  if (unit.newest_reported && now - unit.newest_sent < stale_after()) return true;
  const auto members = std::ranges::count_if(reports_[turbine], [&](const auto& received) {
    return is_fresh(received, now) && received->report.role != Role::joining &&
           generation_of(received->report.newest) == generation_of(unit.newest);
  });
  return members >= 2;
}

// A replica reports no disk without a synchronized clock and a sample. If the other two have
// both, a forced cold start is theirs, and an order that named the third's setpoints would do
// nothing.
VersionedSetpoints ArrayView::best_available(TurbineId turbine, LocalTime now) const {
  const auto can_promise = [&](const std::optional<ReceivedReport>& received) {
    return is_fresh(received, now) && received->report.synchronized &&
           received->report.sample.cycle != Cycle{};
  };
  const bool two_can_promise = std::ranges::count_if(reports_[turbine], can_promise) >= 2;
  VersionedSetpoints best;
  for (const std::optional<ReceivedReport>& received : reports_[turbine]) {
    if (!received || !is_fresh(received, now)) continue;
    if (two_can_promise && !can_promise(received)) continue;
    if (received->report.newest.version > best.version) best = received->report.newest;
  }
  return best;
}

// A sample has the last good flow, unmarked, so that a law can go on with it. Only the signals say
// that the flow is bad now.
void ArrayView::observe(TurbineId turbine, const SignalValues& signals) {
  UnitRecord& unit = units_[turbine];
  if (signals.inputs.count() == 0 || signals.cycle + lag_cycles < unit.sample.cycle) return;
  unit.is_flow_bad = signals.inputs[standard_input::flow].quality != MeasurementQuality::good;
}

void ArrayView::observe_type(NodeId replica, Incarnation incarnation, const Report& report,
                             LocalTime arrived) {
  UnitRecord& unit = units_[replica.unit];
  unit.types[replica.index] = {incarnation, report.type};
  if (report.hears_other_type || report.type != tag_of(replica.unit))
    unit.other_type_heard = arrived;
}

TurbineView ArrayView::turbine(TurbineId turbine, LocalTime now) const {
  if (numbers_.is_retired(turbine)) return {.state = TurbineState::retired};
  const UnitRecord& unit = units_[turbine];
  TurbineView view{.cycle = cycle_of(turbine, now),
                   .cycle_lag = unit.cycle_lag,
                   .newest = unit.newest,
                   .sample = unit.sample,
                   .drain = unit.drain,
                   .leader = unit.leader,
                   .configuration = unit.configuration,
                   .law_since = unit.law_since,
                   .law = unit.law,
                   .law_fault = unit.law_fault};
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<ReportGist>& gist = unit.gists[index];
    if (!gist) continue;
    view.age = std::clamp(now - gist->sent, 0ns, view.age.value_or(Duration::max()));
    if (!is_fresh(gist, now)) continue;
    const ReportGist& report = *gist;
    view.reintegrated[index] = report.reintegrated && report.is_deciding;
    if (view.reintegrated[index]) ++view.reintegrated_replicas;
    view.healthy[index] = view.reintegrated[index] && !report.disk_failing;
    view.configured[index] = view.reintegrated[index] && report.configuration_saved &&
                             report.configuration == view.configuration;
    view.blocked_by = std::max(view.blocked_by, report.blocked_by);
  }
  // A joining replica that is cut off may still report a block that the others have overcome.
  if (is_reporting_decisions(unit, now)) view.blocked_by = ColdStartBlock::none;
  if (view.blocked_by != ColdStartBlock::none) view.best_available = best_available(turbine, now);
  view.ratings = ratings(turbine);
  view.types_differ = unit.other_type_heard && now - *unit.other_type_heard < stale_after();
  view.condition = condition_of(turbine, now);
  view.has_setpoints = view.condition != Condition::stale && has_setpoints(turbine, now);
  if (unit.is_flow_bad) view.sample.sensors.suspect |= 1U << standard_input::flow;
  view.is_behind = is_reporting_decisions(unit, now) &&
                   now - unit.decided_by > cycle_length_ * (2 * limits::report_period_cycles);
  view.seal = unit.seal;
  view.awaits_locks = unit.seal.is_held && is_reporting_decisions(unit, now);
  view.awaits_export_limit = view.awaits_locks && unit.awaits_export_limit;
  if (unit.sample.feedback.latch.cause == StopCause::unproven &&
      unit.witnessed_cause != StopCause::none && unit.witnessed_cause != StopCause::unproven) {
    view.earlier_cause = unit.witnessed_cause;
  }
  view.awaited_for_cause = unit.awaited_for_cause;
  // The law knows nothing of a safe stop, and keeps trying to start a braked rotor.
  if (view.condition == Condition::commanded) view.mode = unit.mode;
  view.state = state_of(view);
  view.restarts = unit.restarts;
  view.last_automatic_restart = unit.last_automatic_restart;
  if (unit.allowance) add_allowance(view, *unit.allowance);
  const std::optional<LocalTime>& oldest = unit.release_times.front();
  view.stops_often = oldest && now - *oldest < frequent_stops_window;
  if (view.is_measured()) view.age = std::max(now - unit.sample_taken, 0ns);
  return view;
}

Condition ArrayView::condition_of(TurbineId turbine, LocalTime now) const {
  const UnitRecord& unit = units_[turbine];
  // The first replica to report may be a joiner with an old or empty disk. Give the others time.
  const bool is_early = unit.is_undecided_after_silence && !is_known_to_lack_majority(turbine, now);
  if (!is_reporting(unit, now) || is_early) return Condition::stale;

  // The current cycle is only an estimate here, so check the sample's age by cycle and by local
  // time.
  const Sample& sample = unit.sample;
  if (sample.cycle == Cycle{} || sample.cycle + stale_cycles < cycle_of(turbine, now) ||
      now - unit.sample_taken > stale_after()) {
    return Condition::silent;
  }
  if (!is_reporting_decisions(unit, now)) return Condition::no_majority;
  if (sample.feedback.latch.needs_restart()) return Condition::stopped;
  return is_obeyed(sample) ? Condition::commanded : Condition::waiting;
}

Summary ArrayView::empty_summary(LocalTime now) const {
  return {.cycle = median_cycle(now),
          .cycle_length = cycle_length_,
          .turbines = turbines() - numbers_.retired.size(),
          .ratings = widest_,
          .rated_w = rated_w_,
          .types = types_,
          .numbered = turbines()};
}

Summary ArrayView::summary(LocalTime now) const {
  Summary summary = empty_summary(now);
  for (TurbineId id = 0; id < turbines(); ++id) summary.add(turbine(id, now));
  return summary;
}

bool ArrayView::is_fresh(const std::optional<ReceivedReport>& received, LocalTime now) const {
  return received && now - received->sent < stale_after();
}

bool ArrayView::has_caught_up(TurbineId turbine, LocalTime time, LocalTime now) const {
  const UnitRecord& unit = units_[turbine];
  if (unit.decided_by >= time || now - time >= stale_after() + cycle_length_ * lag_cycles) {
    return true;
  }
  if (unit.newest_reported && now - unit.newest_sent < stale_after()) return false;
  return std::ranges::none_of(unit.gists, [&](const std::optional<ReportGist>& gist) {
    return is_fresh(gist, now) && (gist->sent < time || gist->is_deciding);
  });
}

bool ArrayView::is_refused_for_its_law(TurbineId turbine, ReplicaIndex index, LocalTime now) const {
  const std::optional<ReceivedReport>& own = replica(turbine, index);
  if (!own || own->report.role != Role::joining) return false;
  const UnitRecord& unit = units_[turbine];
  return is_reporting_decisions(unit, now) && !contains(own->report.build.laws, unit.law);
}

bool ArrayView::is_refused_for_its_format(TurbineId turbine, ReplicaIndex index,
                                          LocalTime now) const {
  const std::optional<ReceivedReport>& own = replica(turbine, index);
  if (!own || own->report.role != Role::joining) return false;
  const Formats speaks = own->report.build.formats;
  return std::ranges::any_of(reports_[turbine], [&](const auto& received) {
    if (!is_fresh(received, now)) return false;
    const Format format = received->report.configuration.format;
    return format > speaks.newest || (received->report.reintegrated && format < speaks.oldest());
  });
}

std::vector<Cycle> ArrayView::cycles(LocalTime now) const {
  std::vector<Cycle> all;
  const Cycle median = median_cycle(now);
  for (TurbineId id = 0; id < turbines(); ++id) {
    const auto [cycle, arrived] = cycles_[id];
    const bool is_known =
        cycle != Cycle{} && now - arrived < cycle_length_ * longest_extrapolation_cycles;
    all.push_back(is_known ? cycle_of(id, now) : median);
  }
  return all;
}

std::vector<KnownStops> ArrayView::known_stops(std::span<const TurbineId> turbines,
                                               LocalTime time) const {
  std::vector<KnownStops> known;
  for (const TurbineId turbine : turbines) known.push_back(known_stops(turbine, time));
  return known;
}

bool ArrayView::is_known_to_lack_majority(TurbineId turbine, LocalTime now) const {
  const UnitRecord& unit = units_[turbine];
  return is_reporting(unit, now) && unit.undecided_since &&
         now - *unit.undecided_since > stale_after();
}

void ArrayView::observe_path(HostId host, SilentNetworks silent, LocalTime arrived) {
  paths_[host] = {silent, arrived};
}

std::optional<SilentNetworks> ArrayView::silent_networks_to(HostId host, LocalTime now) const {
  const auto path = paths_.find(host);
  if (path == paths_.end()) return std::nullopt;
  const auto [silent, arrived] = path->second;
  return now - arrived <= stale_after() ? std::optional{silent} : std::nullopt;
}

Cycle ArrayView::median_cycle(LocalTime now) const {
  std::vector<Cycle> all(turbines());
  for (TurbineId id = 0; id < turbines(); ++id) all[id] = cycle_of(id, now);
  return median_of(std::move(all));
}

bool ArrayView::is_reporting(const UnitRecord& unit, LocalTime now) const {
  return std::ranges::any_of(
      unit.gists, [&](const std::optional<ReportGist>& gist) { return is_fresh(gist, now); });
}

bool ArrayView::is_reporting_decisions(const UnitRecord& unit, LocalTime now) const {
  return std::ranges::any_of(unit.gists, [&](const std::optional<ReportGist>& gist) {
    return is_fresh(gist, now) && gist->is_deciding;
  });
}

Cycle ArrayView::cycle_of(TurbineId turbine, LocalTime now) const {
  const auto [cycle, arrived] = cycles_[turbine];
  if (cycle == Cycle{}) return {};
  return cycle + std::max(now - arrived, 0ns) / cycle_length_;
}

}  // namespace tidal::gateway
