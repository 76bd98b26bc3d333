#include "gateway/link/witness.hpp"

#include <algorithm>
#include <bit>
#include <functional>
#include <tuple>
#include <utility>

#include "core/unit/ancestry.hpp"
#include "core/unit/interlock.hpp"
#include "core/unit/seal.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal::gateway {
namespace {

bool is_of_one_generation(const SealedState& one, const SealedState& other) {
  return one.values.generation_id == other.values.generation_id;
}

// Orders the states of one generation.
auto position_of(const SealedState& state) {
  return std::pair{state.seal.top, state.values.version.revision};
}

bool lacks_a_lock(const SealedState& state, const WitnessEntry& entry) {
  const LockSet& locks = state.values.locks;
  if (locks.held.full() && locks.holds(displaced_holders)) return false;
  return !std::ranges::all_of(entry.locks(), [&](LockId id) { return locks.holds(id); });
}

bool lacks_the_stop(const SealedState& state, const WitnessEntry& entry) {
  return state.values.setpoints.run && !entry.values.setpoints.run;
}

bool lacks_a_limit(const SealedState& state, const WitnessEntry& entry) {
  const Setpoints& present = state.values.setpoints;
  const Setpoints& witnessed = entry.values.setpoints;
  return present.power_limit_w > witnessed.power_limit_w ||
         present.speed_limit_urad_s > witnessed.speed_limit_urad_s;
}

bool has_higher_share(const VersionedSetpoints& one, const VersionedSetpoints& other) {
  return one.export_order != other.export_order &&
         one.setpoints.export_share_w.value_or(no_export_share) >
             other.setpoints.export_share_w.value_or(no_export_share);
}

void clear(Tuning& tuning, unsigned bits) {
  for (std::size_t index = 0; index < tuning.size(); ++index) {
    if ((bits >> index & 1U) != 0) tuning[index] = 0;
  }
}

// The entry's parameters that the state lacks, but for those with a bit in `except`.
Tuning missing_tuning(const SealedState& state, const WitnessEntry& entry, unsigned except) {
  const Setpoints& witnessed = entry.values.setpoints;
  Tuning missing{};
  std::ranges::transform(state.values.setpoints.tuning_for(witnessed.tuned_for), witnessed.tuning,
                         missing.begin(),
                         [](auto had, auto wanted) { return had == wanted ? 0 : wanted; });
  clear(missing, except);
  return missing;
}

// Old disks may be from the middle of a hold. What they call retuned is then older than the entry.
bool is_all_retuned_since(const WitnessEntry& entry, const Seal& seal) {
  return seal.retuned != 0 && seal.first_retuned > std::max(entry.seal.top, entry.retuned_at);
}

unsigned newer_tuning(const SealedState& state, const WitnessEntry& entry) {
  return is_all_retuned_since(entry, state.seal) ? state.seal.retuned : state.seal.newly_retuned;
}

// An entry from the wrong disks may have the higher top, and yet the older parameters.
unsigned possibly_newer_tuning(const SealedState& state, const WitnessEntry& entry) {
  const Seal& seal = state.seal;
  const bool is_named = is_all_retuned_since(entry, seal) && seal.first_retuned <= seal.retuned_by;
  const Seal& witnessed = entry.seal;
  // What was set in a witnessed hold does not date the parameters that the hold began with.
  const Mark began = witnessed.is_held && witnessed.retuned != 0 ? std::ranges::min(witnessed.owed)
                                                                 : witnessed.top;
  if (is_named ||
      seal.retuned_by <= std::max(std::min(witnessed.retuned_by, began), entry.retuned_at)) {
    return newer_tuning(state, entry);
  }
  unsigned surely_older = seal.retuned_by < witnessed.top ? witnessed.newly_retuned : 0U;
  if (seal.retuned_by < witnessed.first_retuned) surely_older |= witnessed.retuned;
  return newer_tuning(state, entry) | ~surely_older;
}

// Whether these would replace a parameter of a state that another gateway has accepted. Only clocks
// say which of the two gateways has the later one.
bool is_disputed(const Change& parameters, const SealedState& state, GatewayIndex self) {
  const Tuning present = state.values.setpoints.tuning_for(parameters.tuned_for);
  const auto is_either_unset = [](auto had, auto wanted) { return had == 0 || wanted == 0; };
  if (std::ranges::equal(present, parameters.tuning, is_either_unset)) return false;
  for (GatewayIndex other = 0; other < limits::gateways; ++other) {
    if (state.seal.mark_for(other) > state.seal.mark_for(self)) return true;
  }
  return false;
}

// A confirmation switches off a turbine whose law refuses its parameters. That is enough for other
// gateways too, unless they have seen a parameter that the confirmed seal does not count.
bool lacks_an_order(const SealedState& state, const WitnessEntry& entry) {
  const bool needs_parameters =
      state.values.setpoints.run || state.seal.spoken_for.empty() || entry.retuned_at != Mark{};
  return lacks_a_lock(state, entry) || lacks_the_stop(state, entry) ||
         lacks_a_limit(state, entry) || has_higher_share(state.values, entry.values) ||
         (needs_parameters && missing_tuning(state, entry, newer_tuning(state, entry)) != Tuning{});
}

bool has_passed(const SealedState& state, HistoryPoint point) {
  return descends_from(point, state.values.generation_id, state.ancestry);
}

// Marks cannot show which of two branches has the later law or parameter.
bool has_other_law_or_tuning(const SealedState& state, const WitnessEntry& entry) {
  return entry.law != state.law ||
         missing_tuning(state, entry, state.seal.newly_retuned) != Tuning{};
}

// No unit descends from all that an entry has gathered from two branches.
void note_addition(WitnessEntry& entry, const SealedState& state) {
  constexpr HistoryPoint on_no_branch{GenerationId{UINT32_MAX}, Mark{UINT64_MAX}};
  entry.added_in = has_passed(state, entry.added_in) ? state.point() : on_no_branch;
}

// Whether the unit has taken no order, and changed no configuration, in the hold of its cold start.
bool has_only_waited(const SealedState& state) {
  const Cycle last_change = std::max(state.values.start, state.configured);
  return state.seal.is_held && last_change <= state.values.version.generation;
}

// A unit that is behind may still take orders, and lose those too.
bool may_have_new_orders(const SealedState& state, const WitnessEntry& entry) {
  const bool has_taken_an_order = state.values.start > state.values.version.generation;
  const int objections = std::popcount(state.seal.objected.bits);  // each has raised the top
  return state.seal.top > entry.seal.top + objections || has_taken_an_order;
}

void add_to(WitnessEntry& entry, const SealedState& state) {
  Locks others = state.values.locks.held;
  others.erase_if([&](LockId id) { return entry.values.locks.holds(id); });
  const bool has_overflowed =
      entry.added.full() && std::ranges::count(entry.added, displaced_holders) > 0;
  if (!has_overflowed) add_holders(entry.added, others);
  if (may_have_new_orders(state, entry)) {
    const Mark top = std::max(state.seal.top, entry.seal.top + 1);
    Setpoints& kept = entry.values.setpoints;
    const Setpoints& shown = state.values.setpoints;
    kept.run = kept.run && shown.run;
    kept.power_limit_w = std::min(kept.power_limit_w, shown.power_limit_w);
    kept.speed_limit_urad_s = std::min(kept.speed_limit_urad_s, shown.speed_limit_urad_s);
    Change retuned{.tuning = shown.tuning, .tuned_for = shown.tuned_for};
    clear(retuned.tuning, ~newer_tuning(state, entry));
    const Setpoints before = std::exchange(kept, with({kept}, retuned).setpoints);
    if (kept != before) entry.retuned_at = std::max(entry.retuned_at, top);
    entry.added_at = std::max(entry.added_at, top);
    note_addition(entry, state);
  }
}

// Only a share that the unit gets while it is behind is new. The one on its old disks is not. A
// share raises no top in a hold, so the witness dates it.
void add_new_share(WitnessEntry& entry, const VersionedSetpoints& before, const SealedState& state,
                   Mark clock) {
  const VersionedSetpoints& after = state.values;
  const bool is_new =
      before.generation_id == after.generation_id && before.export_order < after.export_order;
  if (!is_new || !has_higher_share(entry.values, after)) return;
  entry.added_at = std::max(entry.added_at, clock);
  note_addition(entry, state);
  entry.values.export_order = after.export_order;
  entry.values.setpoints.export_share_w = after.setpoints.export_share_w;
}

// A unit that has left this gateway out takes unlocks too, and those must not pass for losses.
void drop_unlocked(WitnessEntry& entry, const VersionedSetpoints& before,
                   const VersionedSetpoints& after) {
  if (before.generation_id != after.generation_id || before.version >= after.version ||
      after.locks.holds(displaced_holders)) {
    return;
  }
  const auto has_unlocked = [&](LockId id) {
    return before.locks.holds(id) && !after.locks.holds(id);
  };
  entry.added.erase_if(has_unlocked);
  entry.values.locks.held.erase_if(has_unlocked);
}

}  // namespace

Locks WitnessEntry::locks() const {
  Locks all = added;
  add_holders(all, values.locks.held);
  return all;
}

// ---- The rule ----

bool Witness::lacks_the_latch(const Unit& unit) {
  return unit.entry.latched != StopCause::none && unit.latched == StopCause::none;
}

bool Witness::is_behind(const SealedState& state, const Unit& unit) const {
  const WitnessEntry& entry = unit.entry;
  const Mark mark = state.seal.mark_for(self_);
  // A higher mark shows that this gateway has vouched since the upgrade. An inherited entry is then
  // from an old disk, and its holders may have unlocked.
  if (entry.is_inherited) return entry.seal.top >= mark && lacks_a_lock(state, entry);
  if (entry.seal.top > mark) return true;
  const bool is_of_other_branch = state.seal.owes(self_) && !(has_passed(state, entry.taken_in) &&
                                                              has_passed(state, entry.added_in));
  if (is_of_other_branch) {
    return lacks_an_order(state, entry) || lacks_the_latch(unit) ||
           has_other_law_or_tuning(state, entry);
  }
  // The entry's seal does not count what was added to it. So if disks have gone back, as a
  // confirmation at another gateway shows too, only the values can tell whether that is lost.
  if (entry.added_at > mark) return lacks_an_order(state, entry) || lacks_the_latch(unit);
  // That confirmation may have raised the mark to a fast clock's.
  const bool has_added_a_parameter = entry.retuned_at > Mark{};
  if (state.seal.spoken_for.contains(self_) && has_added_a_parameter &&
      missing_tuning(state, entry, newer_tuning(state, entry)) != Tuning{}) {
    return true;
  }
  return state.seal.spoken_for.contains(self_) && lacks_the_latch(unit);
}

// While the unit owes this gateway, the entry must stay comparable with the mark that is owed.
//
// A gateway that has missed something may vouch for the wrong disks, and its vouch raises their top
// past the right ones'. So a hold in which nothing else happens keeps the top that was checked.
void Witness::record(Unit& unit, const SealedState& state) {
  WitnessEntry& entry = unit.entry;
  const WitnessEntry before = entry;
  CopiedState copied{state.values.generation_id, state.values.version.revision, state.configured};
  if (is_behind(state, unit)) {
    drop_unlocked(entry, unit.recorded, state.values);
    add_new_share(entry, unit.recorded, state, clock(utc_set_at_));
    add_to(entry, state);
    copied.configured = {};  // no law is added
    if (!may_have_new_orders(state, entry)) copied = unit.in_memory;
  } else if (!state.seal.owes(self_)) {
    entry = {.seal = state.seal,
             .values = state.values,
             .law = state.law,
             .configured = state.configured,
             .latched = entry.latched,
             .added_at = entry.added_at,
             .taken_in = state.point()};
    if (has_only_waited(state) && unit.checked_generation == state.values.generation_id) {
      entry.seal.top = std::max(before.seal.top, unit.checked_top);
    }
  } else {
    unit.checked_generation = state.values.generation_id;
    unit.checked_top = state.seal.top;
    // A forgotten objection stands until an engineer comes, and the unit takes orders meanwhile.
    if (state.seal.objected.contains(self_)) {
      entry = {.seal = entry.seal,
               .values = state.values,
               .law = state.law,
               .configured = state.configured,
               .latched = entry.latched,
               .added_at = std::max(entry.added_at, state.seal.top),
               .retuned_at = std::max(entry.retuned_at, state.seal.top),
               .taken_in = entry.taken_in,
               .added_in = state.point()};
    } else {
      copied = unit.in_memory;
    }
  }
  unit.recorded = state.values;
  if (std::exchange(unit.in_memory, copied) != copied || entry != before) ++changes_;
}

bool Witness::objects(TurbineId turbine) const {
  const Unit& unit = of(turbine);
  const Seal& seal = unit.decided.seal;
  const bool is_asked = seal.owes(self_) || (seal.is_held && !seal.vouched.contains(self_));
  return is_asked && is_behind(unit.decided, unit);
}

// A gateway that has lost its disk must not withdraw an objection before an engineer has looked.
bool Witness::has_forgotten_its_objection(const Unit& unit) const {
  const Seal& seal = unit.decided.seal;
  const bool is_confirmed = seal.round % Seal::rounds_per_hold != 0;
  return seal.objected.contains(self_) && !unit.has_objected && !is_confirmed;
}

std::optional<Testimony> Witness::testimony(TurbineId turbine, LocalTime now,
                                            bool may_release) const {
  const Unit& unit = of(turbine);
  const Seal& seal = unit.decided.seal;
  if (!seal.is_held && !seal.owes(self_)) return std::nullopt;
  const GenerationId generation = unit.decided.values.generation_id;
  Testimony testimony{generation, seal.round, self_, gateways_, clock(now)};
  const std::optional<Order>& order = unit.order;
  if (order && order->generation == generation && order->round == seal.round &&
      now <= order->until && !retaking(turbine)) {
    testimony.confirmation = {objects(turbine) ? unit.entry.seal : Seal{}, order->left_out,
                              objects(turbine) && lacks_the_latch(unit),
                              objects(turbine) ? unit.entry.taken_in : HistoryPoint{}};
    Mark& retuned_by = testimony.confirmation->witnessed.retuned_by;
    if (objects(turbine)) retuned_by = std::max(retuned_by, unit.entry.retuned_at);
    testimony.clock = std::max(testimony.clock, unit.entry.added_at);
  } else if (is_loaded_ && !has_forgotten_its_objection(unit)) {
    testimony.objects = objects(turbine);
    testimony.keeps_held = !testimony.objects && !may_release;
  } else {
    return std::nullopt;
  }
  return is_news(testimony, generation, seal) ? std::optional{testimony} : std::nullopt;
}

// ---- Hearing the unit ----

// Reports may overtake each other. A vouch may raise no top, so two may differ in that alone.
void Witness::on_decided(TurbineId turbine, const SealedState& state) {
  SealedState& decided = at(turbine).decided;
  const bool is_older = is_of_one_generation(state, decided) && state.seal.top < decided.seal.top;
  if (!is_older) decided = state;
}

// A disk holds all that came before its state, so the earlier of two states is on both disks.
void Witness::on_saved(NodeId replica, const SealedState& state) {
  Unit& unit = at(replica.unit);
  SealedState& own = unit.disks[replica.index];
  if (is_of_one_generation(state, own) && position_of(state) < position_of(own)) return;
  own = state;
  // Or the unit would seem to be behind its own disks, until its next report.
  if (!is_of_one_generation(state, unit.decided) || state.seal.top > unit.decided.seal.top) {
    unit.decided = state;
  }
  std::array<const SealedState*, replicas_per_unit> newest_first{};
  auto* end = newest_first.begin();
  for (const SealedState& disk : unit.disks) {
    if (is_of_one_generation(disk, state)) *end++ = &disk;
  }
  if (!is_loaded_ || end - newest_first.begin() < 2) return;
  std::ranges::stable_sort(newest_first.begin(), end, std::greater{},
                           [](const SealedState* disk) { return position_of(*disk); });
  record(unit, *newest_first[1]);
}

// A stop that is missing during a hold, or while the unit owes this gateway, may have been lost. So
// may one that is missing until a restarted turbine has checked its proof.
void Witness::on_feedback(TurbineId turbine, const ActuatorFeedback& feedback) {
  Unit& unit = at(turbine);
  const Seal& seal = unit.decided.seal;
  const bool is_latched = feedback.latch.needs_restart();
  unit.latched = is_latched ? feedback.latch.cause : StopCause::none;
  unit.has_objected |= objects(turbine);
  if (is_latched || seal.is_held || seal.owes(self_) || feedback.run == RunId{}) return;
  if (std::exchange(unit.entry.latched, StopCause::none) != StopCause::none) ++changes_;
}

// An `unproven` stop may stand for the one before it, whose cause is kept. Any other that is seen
// on old disks may be later than the entry, and so be missing if the right disks come back.
void Witness::on_latch(TurbineId turbine, StopCause cause, const Seal& saved, LocalTime now) {
  if (!is_loaded_) return;
  Unit& unit = at(turbine);
  WitnessEntry& entry = unit.entry;
  const std::tuple before{entry.latched, entry.added_at, entry.added_in};
  if (cause != StopCause::unproven || entry.latched == StopCause::none) entry.latched = cause;
  entry.added_at = std::max(entry.added_at, saved.mark_for(self_));
  const GenerationId generation = unit.decided.values.generation_id;
  if (cause != StopCause::unproven && objects(turbine) &&
      std::exchange(unit.latch_dated_in, generation) != generation) {
    entry.added_at = std::max({entry.added_at, entry.seal.top + 1, clock(now)});
    note_addition(entry, unit.decided);
  }
  if (before != std::tuple{entry.latched, entry.added_at, entry.added_in}) ++changes_;
}

// ---- An engineer's confirmation ----

std::optional<Change> Witness::retaking(TurbineId turbine) const {
  if (!objects(turbine)) return std::nullopt;
  const Unit& unit = of(turbine);
  const Setpoints& witnessed = unit.entry.values.setpoints;
  const Setpoints& present = unit.decided.values.setpoints;
  Change change;
  if (lacks_a_lock(unit.decided, unit.entry)) {
    change = {.run = false, .lock = unit.entry.locks(), .displaces = true};
  }
  const bool hides_a_cause = unit.latched == StopCause::unproven &&
                             unit.entry.latched != StopCause::none &&
                             unit.entry.latched != unit.latched;
  if ((lacks_the_latch(unit) || hides_a_cause) && present.run) change.run = false;
  if (!unit.entry.is_inherited) {
    if (lacks_the_stop(unit.decided, unit.entry)) change.run = false;
    const std::optional<Change> lost = lost_parameters(turbine);
    if (present.run && lost && is_disputed(*lost, unit.decided, self_)) change.run = false;
    if (witnessed.power_limit_w < present.power_limit_w) {
      change.power_limit_w = witnessed.power_limit_w;
    }
    if (witnessed.speed_limit_urad_s < present.speed_limit_urad_s) {
      change.speed_limit_urad_s = witnessed.speed_limit_urad_s;
    }
  }
  if (change == Change{}) return std::nullopt;
  change.only_in_hold = unit.decided.seal.hold_number();
  return change;
}

std::optional<Hash> Witness::lost_law(TurbineId turbine) const {
  const Unit& unit = of(turbine);
  const bool is_lost = unit.decided.law != unit.entry.law &&
                       unit.decided.configured < unit.entry.configured &&
                       !unit.decided.seal.has_switched_law;
  return is_lost && objects(turbine) ? std::optional{unit.entry.law} : std::nullopt;
}

std::optional<Change> Witness::lost_parameters(TurbineId turbine) const {
  const Unit& unit = of(turbine);
  const Tuning lost =
      missing_tuning(unit.decided, unit.entry, possibly_newer_tuning(unit.decided, unit.entry));
  if (lost == Tuning{} || !objects(turbine)) return std::nullopt;
  return Change{.tuning = lost,
                .tuned_for = unit.entry.values.setpoints.tuned_for,
                .only_in_hold = unit.decided.seal.hold_number()};
}

bool Witness::would_run_outdated(TurbineId turbine) const {
  const SealedState& state = of(turbine).decided;
  const WitnessEntry& witnessed = entry(turbine);
  const bool has_other_law = witnessed.law != Hash{} && witnessed.law != state.law;
  return objects(turbine) && state.values.setpoints.run &&
         (has_other_law ||
          missing_tuning(state, witnessed, newer_tuning(state, witnessed)) != Tuning{});
}

bool Witness::confirm(TurbineId turbine, GenerationId generation, GatewaySet left_out,
                      LocalTime until) {
  Unit& unit = at(turbine);
  const SealedState& decided = unit.decided;
  if (!decided.seal.is_held || decided.values.generation_id != generation) return false;
  if (retaking(turbine) || left_out.contains(self_) == is_loaded_) return false;
  unit.order = {generation, decided.seal.round, left_out, until};
  return true;
}

bool Witness::was_confirmed(TurbineId turbine) const {
  const Unit& unit = of(turbine);
  return unit.order && unit.order->generation == unit.decided.values.generation_id &&
         unit.order->round != unit.decided.seal.round && !objects(turbine);
}

// ---- The disk and the clock ----

void Witness::load(const WitnessEntries& entries) {
  units_.resize(std::max(units_.size(), entries.size()));
  for (std::size_t turbine = 0; turbine < units_.size(); ++turbine) {
    units_[turbine].entry = turbine < entries.size() ? entries[turbine] : WitnessEntry{};
  }
  if (std::exchange(is_loaded_, true)) return;
  // An answer may be waiting for what the units have saved meanwhile.
  for (TurbineId turbine = 0; const Unit& unit : units_) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const SealedState& disk = unit.disks[index];
      if (disk.values != VersionedSetpoints{} && is_of_one_generation(disk, unit.decided)) {
        on_saved({turbine, index}, disk);
      }
    }
    ++turbine;
  }
}

std::optional<WitnessEntries> Witness::next_save() {
  if (saving_ || saved_changes_ == changes_) return std::nullopt;
  saving_ = changes_;
  WitnessEntries entries;
  entries.reserve(units_.size());
  for (Unit& unit : units_) {
    entries.push_back(unit.entry);
    unit.being_saved = unit.in_memory;
  }
  return entries;
}

void Witness::save_finished(bool synced) {
  has_save_failed_ = !synced;
  if (synced && saving_) {
    saved_changes_ = *saving_;
    for (Unit& unit : units_) unit.on_disk = unit.being_saved;
  }
  saving_.reset();
}

void Witness::set_utc(UtcTime utc, LocalTime now) {
  utc_set_at_ = now;
  utc_offset_ = utc.time_since_epoch() - now.time_since_epoch();
}

Mark Witness::clock(LocalTime now) const {
  if (!utc_offset_) return {};
  return {static_cast<std::uint64_t>(std::max(now.time_since_epoch() + *utc_offset_, 0ns) / 1us)};
}

Mark Witness::clock_for(TurbineId turbine, LocalTime now) const {
  return std::max({clock(now), entry(turbine).seal.top + 1, entry(turbine).added_at + 1});
}

Witness::Unit& Witness::at(TurbineId turbine) {
  if (turbine >= units_.size()) units_.resize(turbine + 1U);
  return units_[turbine];
}

const Witness::Unit& Witness::of(TurbineId turbine) const {
  static const Unit unheard;
  return turbine < units_.size() ? units_[turbine] : unheard;
}

}  // namespace tidal::gateway
