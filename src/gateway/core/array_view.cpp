#include "gateway/core/array_view.hpp"

#include <algorithm>

#include "gateway/core/submission.hpp"

namespace tidal::gateway {
namespace {

constexpr std::int64_t stale_cycles = 4 * limits::report_period_cycles;  // three may be lost

// A silent unit's count is guessed by this gateway's clock, which by then may be five cycles out.
constexpr std::int64_t longest_guess_cycles = 6000;

// A takeover must not show as an outage, nor a report sent before this cycle's decision.
constexpr std::int64_t lag_cycles = limits::watchdog_cycles;

// A majority decided a cycle close to the one on the sender's clock, which vouches for both.
bool is_deciding(const Report& report) {
  return report.role != Role::joining && report.decided + lag_cycles >= report.cycle &&
         report.cycle + lag_cycles >= report.decided;
}

bool is_obeyed(const Sample& sample) {
  const Cycle accepted = sample.feedback.accepted_cycle;
  return !sample.feedback.latch.is_set() && accepted != Cycle{} &&
         accepted + lag_cycles >= sample.cycle;
}

// The first that applies.
TurbineState state_of(const TurbineView& view) {
  using enum TurbineState;
  if (view.condition == Condition::stale) return unheard;
  if (view.hold != ColdStartBlock::none) return held;
  if (view.condition == Condition::silent) return no_samples;
  if (view.sample.feedback.latch.needs_restart()) return safe_stop;
  if (view.sample.feedback.latch.is_set()) return riding_through;
  if (!view.mode) return not_commanded;
  if (!view.newest.setpoints.run) return view.mode == Mode::parked ? switched_off : stopping;
  switch (*view.mode) {
    case Mode::parked: return parked;
    case Mode::starting: return starting;
    case Mode::generating: return generating;
    case Mode::stopping: break;
  }
  return stopping;
}

}  // namespace

std::optional<ReplicaIndex> leader_of(const TurbineView& turbine) {
  if (turbine.whole_replicas == 0) return std::nullopt;
  return turbine.leader;
}

std::int32_t power_limit_of(const TurbineView& turbine) {
  const Setpoints& setpoints = turbine.newest.setpoints;
  return setpoints.run ? setpoints.power_limit_w : 0;
}

ArrayView::ArrayView(TurbineId turbines, Duration cycle_length, const Ratings& ratings)
    : numbers_{turbines}, units_(turbines), cycle_length_(cycle_length), ratings_(ratings) {}

void ArrayView::follow(TurbineNumbers numbers) {
  ensure(numbers.count >= numbers_.count, "a new plan has fewer turbine numbers");
  numbers_ = std::move(numbers);
  units_.resize(numbers_.count);
  for (const TurbineId turbine : numbers_.retired) units_[turbine] = {};
  ++editions_heard_;
}

void ArrayView::hear(NodeId replica, const Report& report, LocalTime arrived) {
  Unit& unit = units_[replica.unit];
  note_majority(unit, report, arrived);
  unit.replicas[replica.index] = Heard{report, arrived};
  if (is_deciding(report) || (report.synchronized && !is_heard_deciding(unit, arrived))) {
    unit.cycle = report.cycle;
    unit.cycle_told = arrived;
  }
  note_sample(unit, report, arrived);
  if (is_deciding(report)) note_decisions(unit, report, arrived);
  hear(replica.unit, report.newest, arrived);
}

void ArrayView::note_majority(Unit& unit, const Report& report, LocalTime arrived) const {
  if (is_deciding(report)) {
    unit.undecided_since.reset();
    unit.is_undecided_after_silence = false;
  } else if (!unit.undecided_since || !is_heard(unit, arrived)) {
    unit.undecided_since = arrived;
    unit.is_undecided_after_silence = !is_heard(unit, arrived);
  }
}

// Cycle numbers start again if the plant loses its disk. So here and below, a higher number gives
// way to a lower one once nobody has told of it for a while.
void ArrayView::note_sample(Unit& unit, const Report& report, LocalTime arrived) const {
  if (report.sample.cycle <= unit.sample.cycle && arrived - unit.sample_taken < stale_after()) {
    return;
  }
  unit.sample = report.sample;
  unit.stops.hear(report.sample.feedback.latch, arrived);
  const auto waited = std::clamp<std::int64_t>(report.cycle - report.sample.cycle, 0, stale_cycles);
  unit.sample_taken = arrived - cycle_length_ * waited;
  if (report.sample.cycle != Cycle{} && waited < stale_cycles) note_releases(unit, arrived);
}

// Those before the first sample that this gateway heard may be of any age, and are left out.
void ArrayView::note_releases(Unit& unit, LocalTime arrived) {
  const std::uint32_t count = unit.sample.feedback.released_stops;
  const std::size_t added = growth(unit.released_stops.value_or(count), count);
  unit.released_stops = count;
  for (std::size_t left = std::min(added, frequent_stops_count); left > 0; --left) {
    std::shift_left(unit.releases_heard.begin(), unit.releases_heard.end(), 1);
    unit.releases_heard.back() = arrived;
  }
}

void ArrayView::note_decisions(Unit& unit, const Report& report, LocalTime arrived) const {
  unit.mode = report.actuation.mode;
  if (arrived - unit.formation_told >= stale_after() &&
      report.newest.version.generation < unit.newest.version.generation) {
    unit.newest = {};
  }
  if (report.decided > unit.membership_decided || arrived - unit.membership_told >= stale_after()) {
    unit.membership = report.membership;
    unit.configuration = report.configuration;
    unit.law = report.law;
    unit.law_fault = report.law_fault;
    unit.restarts = report.restarts.value;
    unit.membership_decided = report.decided;
    unit.membership_told = arrived;
  }
}

void ArrayView::hear(TurbineId turbine, const VersionedSetpoints& edition, LocalTime arrived) {
  Unit& unit = units_[turbine];
  if (edition.version.generation >= unit.newest.version.generation) unit.formation_told = arrived;
  if (edition.version <= unit.newest.version) return;
  unit.newest = edition;
  ++editions_heard_;
}

TurbineView ArrayView::turbine(TurbineId turbine, LocalTime now) const {
  if (numbers_.is_retired(turbine)) return {.state = TurbineState::retired};
  const Unit& unit = units_[turbine];
  TurbineView view{.cycle = cycle_of(unit, now),
                   .newest = unit.newest,
                   .sample = unit.sample,
                   .drain = unit.membership.drain,
                   .leader = unit.membership.leader,
                   .configuration = unit.configuration,
                   .law = unit.law,
                   .law_fault = unit.law_fault};
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<Heard>& heard = unit.replicas[index];
    if (!heard) continue;
    view.age = std::clamp(now - heard->arrived, 0ns, view.age.value_or(Duration::max()));
    if (!is_fresh(heard, now)) continue;
    const Report& report = heard->report;
    view.whole[index] = report.reintegrated && is_deciding(report);
    if (view.whole[index]) ++view.whole_replicas;
    view.sound[index] = view.whole[index] && !report.disk_failing;
    view.configured[index] = view.whole[index] && report.configuration_saved &&
                             report.configuration == view.configuration;
    view.hold = std::max(view.hold, report.blocked_by);
    if (report.newest.version > view.at_hand.version) view.at_hand = report.newest;
  }
  // A newcomer that is cut off may believe in a hold that the others have overcome.
  if (is_heard_deciding(unit, now)) view.hold = ColdStartBlock::none;
  view.condition = condition_of(turbine, now);
  // The law knows nothing of a safe stop, and goes on trying to start a rotor that is braked.
  if (view.condition == Condition::commanded) view.mode = unit.mode;
  view.state = state_of(view);
  view.restarts = unit.restarts;
  const std::optional<LocalTime>& oldest = unit.releases_heard.front();
  view.stops_often = oldest && now - *oldest < frequent_stops_window;
  if (view.is_measured()) view.age = std::max(now - unit.sample_taken, 0ns);
  return view;
}

Condition ArrayView::condition_of(TurbineId turbine, LocalTime now) const {
  const Unit& unit = units_[turbine];
  // The first to be heard may be a newcomer with an old or empty disk. Give the others time.
  const bool is_early = unit.is_undecided_after_silence && !surely_lacks_majority(turbine, now);
  if (!is_heard(unit, now) || is_early) return Condition::stale;

  // Cycles are whole and only estimated here, so the sample's age is judged by both clocks.
  const Sample& sample = unit.sample;
  if (sample.cycle == Cycle{} || sample.cycle + stale_cycles < cycle_of(unit, now) ||
      now - unit.sample_taken > stale_after()) {
    return Condition::silent;
  }
  if (!is_heard_deciding(unit, now)) return Condition::no_majority;
  if (sample.feedback.latch.needs_restart()) return Condition::stopped;
  return is_obeyed(sample) ? Condition::commanded : Condition::waiting;
}

Summary ArrayView::summary(LocalTime now) const {
  Summary summary{.cycle = median_cycle(now),
                  .cycle_length = cycle_length_,
                  .turbines = turbines() - numbers_.retired.size(),
                  .ratings = ratings_};
  for (TurbineId id = 0; id < turbines(); ++id) {
    const TurbineView view = turbine(id, now);
    ++summary.turbines_by_state.at(static_cast<std::size_t>(view.state));
    if (view.state == TurbineState::retired) continue;
    ++summary.units_by_whole_replicas.at(view.whole_replicas);
    summary.whole_replicas += view.whole_replicas;
    if (view.drain.index) ++summary.drained_replicas;
    if (view.stops_often) ++summary.stops_often;
    if (!view.is_measured()) {
      ++summary.stale;
      continue;
    }
    if (view.condition == Condition::commanded) ++summary.commanded;
    const ActuatorFeedback& feedback = view.sample.feedback;
    if (feedback.latch.needs_restart()) ++summary.stopped;
    summary.missed_cycles += feedback.missed_cycles;
    summary.released_stops += feedback.released_stops;
    summary.deputy_commands += feedback.deputy_commands;
    summary.power_w += view.sample.sensors.power_w;
    summary.power_limit_w += power_limit_of(view);
  }
  return summary;
}

bool ArrayView::is_fresh(const std::optional<Heard>& heard, LocalTime now) const {
  return heard && now - heard->arrived < stale_after();
}

bool ArrayView::is_refused_for_its_law(TurbineId turbine, ReplicaIndex index, LocalTime now) const {
  const std::optional<Heard>& own = replica(turbine, index);
  if (!own || own->report.role != Role::joining) return false;
  const Unit& unit = units_[turbine];
  return is_heard_deciding(unit, now) && !contains(own->report.build.laws, unit.law);
}

bool ArrayView::is_refused_for_its_format(TurbineId turbine, ReplicaIndex index,
                                          LocalTime now) const {
  const std::optional<Heard>& own = replica(turbine, index);
  if (!own || own->report.role != Role::joining) return false;
  const Formats speaks = own->report.build.formats;
  return std::ranges::any_of(units_[turbine].replicas, [&](const auto& heard) {
    if (!is_fresh(heard, now)) return false;
    const Format format = heard->report.configuration.format;
    return format > speaks.newest || (heard->report.reintegrated && format < speaks.oldest());
  });
}

std::vector<Cycle> ArrayView::cycles(LocalTime now) const {
  std::vector<Cycle> all;
  const Cycle median = median_cycle(now);
  for (const Unit& unit : units_) {
    const bool is_known =
        unit.cycle != Cycle{} && now - unit.cycle_told < cycle_length_ * longest_guess_cycles;
    all.push_back(is_known ? cycle_of(unit, now) : median);
  }
  return all;
}

std::vector<KnownStops> ArrayView::known_stops(std::span<const TurbineId> turbines,
                                               LocalTime time) const {
  std::vector<KnownStops> known;
  for (const TurbineId turbine : turbines) known.push_back(known_stops(turbine, time));
  return known;
}

bool ArrayView::surely_lacks_majority(TurbineId turbine, LocalTime now) const {
  const Unit& unit = units_[turbine];
  return is_heard(unit, now) && unit.undecided_since && now - *unit.undecided_since > stale_after();
}

Duration ArrayView::stale_after() const { return cycle_length_ * stale_cycles; }

Cycle ArrayView::median_cycle(LocalTime now) const {
  std::vector<Cycle> all;
  for (const Unit& unit : units_) all.push_back(cycle_of(unit, now));
  return middle_of(std::move(all));
}

bool ArrayView::is_heard(const Unit& unit, LocalTime now) const {
  return std::ranges::any_of(unit.replicas,
                             [&](const auto& heard) { return is_fresh(heard, now); });
}

bool ArrayView::is_heard_deciding(const Unit& unit, LocalTime now) const {
  return std::ranges::any_of(unit.replicas, [&](const auto& heard) {
    return is_fresh(heard, now) && is_deciding(heard->report);
  });
}

Cycle ArrayView::cycle_of(const Unit& unit, LocalTime now) const {
  if (unit.cycle == Cycle{}) return {};
  return unit.cycle + std::max(now - unit.cycle_told, 0ns) / cycle_length_;
}

}  // namespace tidal::gateway
