#include "gateway/link/witness.hpp"

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "core/base/working_set.hpp"
#include "core/clock/reserved_cycles.hpp"
#include "core/unit/ancestry.hpp"
#include "core/unit/interlock.hpp"
#include "core/unit/seal.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal::gateway {
namespace {

bool is_of_one_generation(const SealedState& one, const SealedState& other) {
  return one.values.generation_id == other.values.generation_id;
}

bool are_equal(const SealedState& one, const SealedState& other) {
  const auto fields_of = [](const SealedState& state) {
    const auto& [seal, values, law, configured, ancestry] = state;
    return std::tie(seal, values, law, configured, ancestry);
  };
  return fields_of(one) == fields_of(other);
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

bool has_other_family(const SealedState& state, const WitnessEntry& entry) {
  const Setpoints& present = state.values.setpoints;
  return present.tuning != Tuning{} && present.tuned_for != entry.values.setpoints.tuned_for;
}

// The entry's parameters that the state lacks, but for those that an order in its hold replaced.
Tuning missing_tuning(const SealedState& state, const WitnessEntry& entry) {
  if (state.seal.newly_retuned != 0 && has_other_family(state, entry)) return {};
  const Setpoints& witnessed = entry.values.setpoints;
  Tuning missing{};
  std::ranges::transform(state.values.setpoints.tuning_for(witnessed.tuned_for), witnessed.tuning,
                         missing.begin(),
                         [](auto had, auto wanted) { return had == wanted ? 0 : wanted; });
  clear(missing, state.seal.newly_retuned);
  return missing;
}

bool has_other_law(const SealedState& state, const WitnessEntry& entry) {
  const bool is_of_a_state = !entry.is_inherited && entry.values.generation_id != GenerationId{};
  return (is_of_a_state || entry.law != Hash{}) && entry.law != state.law;
}

bool lacks_a_value(const SealedState& state, const WitnessEntry& entry) {
  return lacks_a_lock(state, entry) || lacks_a_limit(state, entry) ||
         has_higher_share(state.values, entry.values) || has_other_law(state, entry) ||
         missing_tuning(state, entry) != Tuning{};
}

// A state has its ancestry only while it owes a gateway.
void follow_lineage(Lineage& lineage, const SealedState& state) {
  if (state.seal.owes_any() && lineage.of.generation != state.values.generation_id) {
    lineage = {state.point(), state.ancestry};
  }
}

Lineage up_to(HistoryPoint point, const Lineage& known) {
  const bool applies = known.of.generation == point.generation && known.of.top <= point.top;
  return {point, applies ? known.ancestry : Ancestry{}};
}

bool reaches(const Lineage& lineage, HistoryPoint point) {
  if (point.generation == lineage.of.generation) return point.top <= lineage.of.top;
  return descends_from(point, lineage.of.generation, lineage.ancestry);
}

// No unit descends from all that an entry has gathered from two branches.
constexpr HistoryPoint on_no_branch{GenerationId{UINT32_MAX}, Mark{UINT64_MAX}};

void note_addition(WitnessEntry& entry, const SealedState& state, const DescentLinks& links) {
  entry.added_in = links.has_passed(state, entry.added_in) ? state.point() : on_no_branch;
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

void add_locks(WitnessEntry& entry, Locks others) {
  others.erase_if([&](LockId id) { return entry.values.locks.holds(id); });
  const bool has_overflowed =
      entry.added.full() && std::ranges::count(entry.added, displaced_holders) > 0;
  if (!has_overflowed) add_holders(entry.added, others);
}

void add_stop_and_limits(Setpoints& kept, const Setpoints& shown) {
  kept.run = kept.run && shown.run;
  kept.power_limit_w = std::min(kept.power_limit_w, shown.power_limit_w);
  kept.speed_limit_urad_s = std::min(kept.speed_limit_urad_s, shown.speed_limit_urad_s);
}

void add_to(WitnessEntry& entry, const SealedState& state, const DescentLinks& links) {
  add_locks(entry, state.values.locks.held);
  if (may_have_new_orders(state, entry)) {
    Setpoints& kept = entry.values.setpoints;
    const Setpoints& shown = state.values.setpoints;
    add_stop_and_limits(kept, shown);
    Change retuned{.tuning = shown.tuning, .tuned_for = shown.tuned_for};
    clear(retuned.tuning, ~unsigned{state.seal.newly_retuned});
    kept = with({kept}, retuned).setpoints;
    note_addition(entry, state, links);
  }
}

// Only a share that the unit gets while it is behind is new. The one on its old disks is not.
void add_new_share(WitnessEntry& entry, const VersionedSetpoints& before, const SealedState& state,
                   const DescentLinks& links) {
  const VersionedSetpoints& after = state.values;
  const bool is_new =
      before.generation_id == after.generation_id && before.export_order < after.export_order;
  if (!is_new || !has_higher_share(entry.values, after)) return;
  note_addition(entry, state, links);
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

// Until then, a mere power cut may lose them, and that must need no engineer.
bool has_turbine_saved_locks(const Report& report) {
  constexpr std::int64_t saving_cycles = 50;
  const ActuatorFeedback& turbine = report.sample.feedback;
  return turbine.locks == report.newest.locks && !turbine.disk_failing &&
         report.sample.cycle > turbine.locks.changed + saving_cycles;
}

// It was made of no state that this gateway or another has accepted. It may still have the values
// of a unit that is held for a forgotten objection, or for another gateway's copy.
bool is_blank(const WitnessEntry& entry) {
  return !entry.is_inherited && entry.taken_in == HistoryPoint{} && entry.seal.top == Mark{};
}

bool has_values(const WitnessEntry& entry) {
  return !is_blank(entry) || entry.values != VersionedSetpoints{} || !entry.added.empty();
}

// A note that is older than its entry may be about an earlier latch.
LatchNote latch_note_of(const WitnessEntry& entry, const WitnessNote& note) {
  return reaches(note.lineage, entry.taken_in) ? note.latch : LatchNote{};
}

bool has_restrictions_of(const WitnessEntry& other, const WitnessEntry& own) {
  SealedState state{.values = other.values, .law = other.law};
  state.values.locks.held = other.locks();
  if (own.is_inherited) return !lacks_a_lock(state, own);
  const bool lacks_the_stop = other.values.setpoints.run && !own.values.setpoints.run;
  return has_values(other) && !other.is_inherited && !lacks_the_stop && !lacks_a_value(state, own);
}

bool has_passed(const WitnessCopy& copy, HistoryPoint point) {
  return point != HistoryPoint{} && reaches(up_to(copy.entry.taken_in, copy.note.lineage), point);
}

bool has_orders_of(const WitnessCopy& other, const WitnessCopy& own) {
  const WitnessEntry& entry = own.entry;
  if (!has_values(entry)) return true;
  const bool is_later = has_passed(other, entry.taken_in);
  if (is_later && (entry.added_in == HistoryPoint{} || has_passed(other, entry.added_in)))
    return true;
  return (is_later || other.entry.seal.top >= entry.seal.top) &&
         has_restrictions_of(other.entry, entry);
}

// A unit takes a step only on a sample. So a gateway with a later entry has seen the turbine since,
// and has the latch too unless that has ended. Only a run that the unit never saved can lose one.
bool has_latch_of(const WitnessCopy& other, const WitnessCopy& own) {
  const StopCause cause = own.entry.latched;
  if (cause == StopCause::none || cause == other.entry.latched) return true;
  if (other.entry.latched != StopCause::none) return cause == StopCause::unproven;
  return has_passed(other, own.entry.taken_in) && other.entry.taken_in != own.entry.taken_in &&
         !own.note.latch.is_run_unsaved;
}

// For two entries of which neither has all that the other has.
void unite(WitnessEntry& entry, const WitnessEntry& other) {
  add_locks(entry, other.locks());
  if (!other.is_inherited) add_stop_and_limits(entry.values.setpoints, other.values.setpoints);
  entry.seal.top = std::max(entry.seal.top, other.seal.top);
  entry.added_in = on_no_branch;
}

}  // namespace

bool covers(const WitnessCopy& other, const WitnessCopy& own) {
  return has_orders_of(other, own) && has_latch_of(other, own);
}

Locks WitnessEntry::locks() const {
  Locks all = added;
  add_holders(all, values.locks.held);
  return all;
}

// ---- The rule ----

// An added turbine is stopped by default. That is no order, so its first order would start it.
bool Witness::lacks_the_stop(const SealedState& state, const Unit& unit) {
  const GenerationId present = state.values.generation_id;
  const bool has_had_none = unit.reported_in == present && unit.stopped_in != present;
  return (state.values.setpoints.run || has_had_none) && !unit.entry.values.setpoints.run;
}

bool Witness::is_behind(const SealedState& state, const Unit& unit) const {
  const WitnessEntry& entry = unit.entry;
  const Mark mark = state.seal.mark_for(self_);
  // A higher mark shows that this gateway has vouched since the upgrade. An inherited entry is then
  // from an old disk, and its holders may have unlocked.
  if (entry.is_inherited) return entry.seal.top >= mark && lacks_a_lock(state, entry);
  const bool is_of_other_branch =
      state.seal.owes(self_) && !(unit.links.has_passed(state, entry.taken_in) &&
                                  unit.links.has_passed(state, entry.added_in));
  if (is_of_other_branch)
    return entry.seal.top > mark || lacks_the_stop(state, unit) || lacks_a_value(state, entry);
  if (entry.taken_in.generation == GenerationId{}) return entry.seal.top > mark;
  // Within the entry's own generation, only a disk that lags can be.
  return state.values.generation_id == entry.taken_in.generation &&
         state.seal.top < entry.taken_in.top && !state.seal.owes(self_);
}

// A confirmation joins two histories, but does not bring back a latch that its gateway never saw.
bool Witness::is_on_history_of_latch(const Unit& unit) const {
  const Seal& seal = unit.decided.seal;
  HistoryPoint seen_at = unit.latch.note().seen_at;
  if (seen_at == HistoryPoint{}) seen_at = unit.entry.taken_in;
  const GenerationId present = unit.decided.values.generation_id;
  if (!seal.owes(self_)) return !seal.is_held || seen_at.generation == present;
  return unit.links.has_passed(unit.decided, seen_at, Descent::direct) &&
         !seal.spoken_for.contains(self_);
}

bool Witness::has_lost_latch(const Unit& unit) const {
  return is_loaded_ && unit.latch.is_sample_conclusive() &&
         unit.latch.may_be_lost(is_on_history_of_latch(unit));
}

// Whether the unit started from a state in the entry's own past, and no gateway has accepted it
// since. Whatever people have not set since then is older than the entry.
bool Witness::has_only_gone_back(const Unit& unit) const {
  const Seal& seal = unit.decided.seal;
  for (GatewayIndex each = 0; each < gateways_; ++each) {
    if (!seal.owes(each) || seal.owed[each] != seal.owed[self_]) return false;
  }
  const auto is_in_its_past = std::bind_front(reaches, up_to(unit.entry.taken_in, unit.of_entry));
  auto starts = unit.decided.ancestry.points;
  starts.erase_if([&](HistoryPoint point) { return point.top != seal.owed[self_]; });
  return seal.spoken_for.empty() && !starts.empty() && std::ranges::all_of(starts, is_in_its_past);
}

// A lock is listed as soon as it is decided, and someone may rely on it though no host saves it.
bool Witness::add_unsaved_locks(Unit& unit) const {
  WitnessEntry& entry = unit.entry;
  const SealedState& state = unit.decided;
  const bool is_ahead = state.values.generation_id == entry.taken_in.generation &&
                        state.seal.top > entry.taken_in.top && !state.seal.owes(self_);
  if (!is_ahead) return false;
  Locks unsaved = state.values.locks.held;
  const LockSet known{.held = entry.locks()};
  unsaved.erase_if([&](LockId id) { return known.holds(id); });
  if (unsaved.empty() || known.held.size() + unsaved.size() > limits::locks) return false;
  add_holders(entry.added, unsaved);
  note_addition(entry, state, unit.links);
  return true;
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
    add_new_share(entry, unit.recorded, state, unit.links);
    add_to(entry, state, unit.links);
    copied.configured = {};  // no law is added
    if (!may_have_new_orders(state, entry)) copied = unit.in_memory;
  } else if (!state.seal.owes(self_)) {
    entry = {.seal = state.seal,
             .values = state.values,
             .law = state.law,
             .configured = state.configured,
             .latched = entry.latched,
             .taken_in = state.point()};
    unit.is_copied = false;
    if (unit.of_present.of.generation == entry.taken_in.generation &&
        std::exchange(unit.of_entry, unit.of_present) != unit.of_present) {
      include_in_next_save(unit);
    }
    if (has_only_waited(state) && unit.checked_generation == state.values.generation_id) {
      entry.seal.top = std::max(before.seal.top, unit.checked_top);
    }
    if (!before.added.empty() && before.added_in.top > state.seal.top) add_unsaved_locks(unit);
  } else {
    unit.checked_generation = state.values.generation_id;
    unit.checked_top = state.seal.top;
    // The unit takes orders while this gateway withholds its vouch. A forgotten objection stands
    // until an engineer comes, and the gateway that has yet to give its copy may be dead.
    if (state.seal.objected.contains(self_) || awaits_a_copy(unit) || unit.is_copied) {
      entry = {.seal = entry.seal,
               .values = state.values,
               .law = state.law,
               .configured = state.configured,
               .latched = entry.latched,
               .taken_in = entry.taken_in,
               .added_in = entry.added_in};
      note_addition(entry, state, unit.links);
    } else {
      copied = unit.in_memory;
    }
  }
  unit.recorded = state.values;
  if (std::exchange(unit.in_memory, copied) != copied || entry != before) note_change(unit);
}

bool Witness::objects(TurbineId turbine) const {
  const Unit& unit = of(turbine);
  const Seal& seal = unit.decided.seal;
  const bool is_asked = seal.owes(self_) || (seal.is_held && !seal.vouched.contains(self_));
  return (is_asked && is_behind(unit.decided, unit)) || (seal.owes(self_) && has_lost_latch(unit));
}

// A gateway that may have lost its disk must not withdraw an objection by itself. But one that has
// merely restarted may find that the unit has taken another gateway's entry in this hold.
bool Witness::has_forgotten_its_objection(const Unit& unit) const {
  const Seal& seal = unit.decided.seal;
  const bool is_confirmed = seal.round % Seal::rounds_per_hold != 0;
  const bool is_made_good = !unit.began_empty && seal.spoken_for.contains(self_);
  return seal.objected.contains(self_) && !unit.has_objected && !(is_confirmed && is_made_good);
}

// A gateway that has vouched, or was left out, has nothing for which the unit should wait.
bool Witness::awaits_a_copy(const Unit& unit, GatewaySet left_out) const {
  return (is_blank(unit.entry) || unit.is_copied) &&
         !uncopied_.without(unit.decided.seal.vouched).without(left_out).empty();
}

bool Witness::can_speak_for_itself(TurbineId turbine) const {
  const Unit& unit = of(turbine);
  const bool is_made_good = !unit.began_empty && unit.decided.seal.spoken_for.contains(self_);
  return is_loaded_ && (!has_forgotten_its_objection(unit) || is_made_good || objects(turbine) ||
                        unit.latch.may_be_lost(is_on_history_of_latch(unit)));
}

std::optional<Testimony> Witness::testimony(TurbineId turbine, LocalTime now,
                                            bool may_release) const {
  const Unit& unit = of(turbine);
  const Seal& seal = unit.decided.seal;
  if (!seal.is_held && !seal.owes(self_)) return std::nullopt;
  // The turbine has yet to show whether it has kept its latch.
  if (seal.owes(self_) && !objects(turbine) &&
      unit.latch.may_be_lost(is_on_history_of_latch(unit))) {
    return std::nullopt;
  }
  const GenerationId generation = unit.decided.values.generation_id;
  Testimony testimony{generation, seal.round, self_, gateways_, clock(now)};
  if (unit.order && is_confirming(turbine, now) && is_ready_to_confirm(turbine, unit.order->keep)) {
    testimony.confirmation = {objects(turbine) ? unit.entry.seal : Seal{}, unit.order->left_out,
                              objects(turbine) && unit.latch.is_absent(),
                              objects(turbine) ? unit.entry.taken_in : HistoryPoint{}};
  } else if (is_loaded_ &&
             (objects(turbine) || !(has_forgotten_its_objection(unit) || awaits_a_copy(unit)))) {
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
  // In a group, the next report is the next unit's. It will not need that unit's `disks`.
  const Unit& next = of(turbine + 1U);
  const auto start_of = [](const auto& part) { return std::as_bytes(std::span{&part, 1}).data(); };
  prefetch_lines({start_of(next), start_of(next.disks)});
  prefetch_lines({start_of(next.order), start_of(next) + sizeof next});
  const bool is_older = is_of_one_generation(state, decided) && state.seal.top < decided.seal.top;
  if (!is_older && !are_equal(state, decided)) {
    decided = state;
    at(turbine).is_recorded = {};
  }
  follow_lineage(at(turbine).of_present, state);
}

// A disk holds all that came before its state, so the earlier of two states is on both disks.
void Witness::on_saved(NodeId replica, const SealedState& state) {
  Unit& unit = at(replica.unit);
  // Nearly every report repeats what its replica has saved, and so ends here.
  if (unit.is_recorded[replica.index] && are_equal(state, unit.decided)) return;
  unit.is_recorded = {};
  SealedState& own = unit.disks[replica.index];
  if (is_of_one_generation(state, own) && position_of(state) < position_of(own)) return;
  own = state;
  follow_lineage(unit.of_present, state);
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
  for (auto* next : {newest_first.begin(), newest_first.begin() + 1}) {
    auto* newest = std::ranges::max_element(
        next, end, {}, [](const SealedState* disk) { return position_of(*disk); });
    std::rotate(next, newest, newest + 1);
  }
  record(unit, *newest_first[1]);
  const SealedState& decided = unit.decided;
  const bool is_settled = !decided.seal.is_held && !decided.seal.owes_any() &&
                          are_equal(*newest_first[1], decided) && !is_behind(decided, unit);
  for (ReplicaIndex index = 0; is_settled && index < replicas_per_unit; ++index)
    unit.is_recorded[index] = are_equal(unit.disks[index], decided);
}

// The newest ancestor comes first, as the link to it usually implies the rest.
void Witness::note_descent(Unit& unit) {
  const SealedState& state = unit.decided;
  const GenerationId present = state.values.generation_id;
  if (!state.seal.owes_any() || std::exchange(unit.linked, present) == present) return;
  unit.noted.clear();
  for (const HistoryPoint point : state.ancestry.points) {
    const bool is_direct = descends_directly_from(point, present, state.ancestry);
    unit.noted.insert(unit.noted.begin(), {state.point(), point, is_direct});
  }
}

std::vector<std::pair<TurbineId, DescentLink>> Witness::take_new_links() {
  std::vector<std::pair<TurbineId, DescentLink>> added;
  for (TurbineId turbine = 0; Unit & unit : units_) {
    for (const DescentLink& link : std::exchange(unit.noted, {})) {
      if (unit.links.add(link)) added.emplace_back(turbine, link);
    }
    ++turbine;
  }
  return added;
}

// ---- Latched stops ----

std::vector<std::pair<TurbineId, EndedStop>> Witness::take_new_ends() {
  std::vector<std::pair<TurbineId, EndedStop>> added;
  for (TurbineId turbine = 0; Unit & unit : units_) {
    for (const EndedStop& end : unit.ended.take_new()) added.emplace_back(turbine, end);
    ++turbine;
  }
  return added;
}

void Witness::add_end(TurbineId turbine, const EndedStop& end) {
  at(turbine).ended.add(end);
  look_for_an_end(at(turbine));
}

void Witness::look_for_an_end(Unit& unit) {
  const StopId noted = stop_id_of(unit.latch.note().since);
  unit.latch.set_ended(unit.ended.contains(noted, unit.decided, unit.links));
}

void Witness::update_latch(Unit& unit, const auto& update) {
  const std::pair before{unit.entry.latched, unit.latch.note()};
  update(unit.latch);
  if (!is_loaded_) return;
  unit.entry.latched = unit.latch.cause();
  if (before != std::pair{unit.entry.latched, unit.latch.note()}) note_change(unit);
}

void Witness::on_sample(TurbineId turbine, const Report& report, bool is_deciding) {
  Unit& unit = at(turbine);
  if (is_deciding) unit.reported_in = report.newest.generation_id;
  if (is_deciding && report.saved_stop.stop != StopId{})
    unit.stopped_in = report.newest.generation_id;
  if (is_deciding) unit.ended.observe(report);
  look_for_an_end(unit);
  const ReportStanding standing{is_deciding, is_behind(unit.decided, unit),
                                is_on_history_of_latch(unit)};
  update_latch(unit, [&](WatchedLatch& latch) { latch.observe(report, standing); });
  unit.has_objected |= objects(turbine);
  if (is_deciding && has_turbine_saved_locks(report) && add_unsaved_locks(unit)) note_change(unit);
  const Format format = report.configuration.format;
  if (is_deciding) note_descent(unit);
  // A unit on empty disks begins in the newest format, which is no raise.
  const bool is_accepted = is_deciding && !report.seal.is_held && !report.seal.owes(self_);
  if (is_accepted && report.configuration_saved && format > std::max(unit.format, first_format)) {
    unit.format = format;
    if (is_loaded_) note_change(unit);
  }
}

// All units renew theirs in the same cycle, so that takes only a few saves.
void Witness::reserve_cycles(TurbineId turbine, Cycle reached, Duration cycle_length) {
  const auto half = static_cast<std::uint64_t>(reserved_span / cycle_length / 2);
  const Cycle wanted{(reached.value / half + 2) * half};
  if (!is_loaded_ || wanted <= of(turbine).resumption) return;
  at(turbine).resumption = wanted;
  note_change(at(turbine));
}

Recollection Witness::recollection(TurbineId turbine) const {
  const Unit& unit = of(turbine);
  const Format least = unit.entry.values.version != Version{} ? first_format : Format{0};
  return {is_loaded_, std::max(unit.format, least), unit.resumption, unit.entry.taken_in};
}

void Witness::on_cause(TurbineId turbine, GatewayIndex gateway, Cycle since, StopCause cause) {
  update_latch(at(turbine), [&](WatchedLatch& latch) { latch.hear(gateway, since, cause); });
}

// An engineer who leaves a gateway out gives up what that one knows.
GatewaySet Witness::awaited_for_a_cause(TurbineId turbine) const {
  const Unit& unit = of(turbine);
  const Seal& seal = unit.decided.seal;
  GatewaySet needed;
  for (GatewayIndex each = 0; each < gateways_; ++each) {
    if (!seal.owes(each) || !seal.vouched.contains(each)) needed.insert(each);
  }
  if (is_loaded_) needed.erase(self_);
  return is_loaded_ && unit.latch.has_missed_nothing() ? GatewaySet{}
                                                       : unit.latch.unheard_of(needed);
}

// A hold that owes this gateway does not end without its testimony.
std::optional<RunCheck> Witness::check_run(TurbineId turbine, const Report& report) const {
  const Unit& unit = of(turbine);
  if (!report.asks_for_check.value || !is_loaded_ || !unit.latch.is_sample_conclusive())
    return std::nullopt;
  const Seal& seal = unit.decided.seal;
  const bool is_held_for_it = seal.is_held && seal.owes(self_) && !seal.vouched.contains(self_);
  return RunCheck{report.sample.feedback.run, has_lost_latch(unit) && !is_held_for_it};
}

bool Witness::runs_without_its_latch(TurbineId turbine) const {
  const Unit& unit = of(turbine);
  return !unit.decided.seal.is_held && !unit.decided.seal.owes(self_) && has_lost_latch(unit);
}

// ---- An engineer's confirmation ----

std::optional<Change> Witness::retaking(TurbineId turbine) const {
  if (!objects(turbine)) return std::nullopt;
  const Unit& unit = of(turbine);
  const Setpoints& witnessed = unit.entry.values.setpoints;
  const Setpoints& present = unit.decided.values.setpoints;
  // A unit whose turbine has only lost a latch may have later orders than the entry.
  const bool has_lost_orders = is_behind(unit.decided, unit);
  Change change;
  if (has_lost_orders && lacks_a_lock(unit.decided, unit.entry)) {
    change = {.run = false, .lock = unit.entry.locks(), .displaces = true};
  }
  const bool hides_a_cause =
      unit.latch.shown().cause == StopCause::unproven && unit.latch.cause() != StopCause::unproven;
  if ((unit.latch.is_absent() || hides_a_cause) && present.run) change.run = false;
  if (has_lost_orders && !unit.entry.is_inherited) {
    if (lacks_the_stop(unit.decided, unit)) change.run = false;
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

// Even the law that a unit has always had may be the later, if people have gone back to it.
std::optional<Hash> Witness::lost_law(TurbineId turbine, Keep keep) const {
  const Unit& unit = of(turbine);
  const SealedState& state = unit.decided;
  if (keep == Keep::present || !objects(turbine) || !is_behind(state, unit) ||
      !has_other_law(state, unit.entry)) {
    return std::nullopt;
  }
  const bool is_later = !state.seal.has_switched_law && has_only_gone_back(unit);
  return is_later || keep == Keep::witnessed ? std::optional{unit.entry.law} : std::nullopt;
}

std::optional<Change> Witness::lost_parameters(TurbineId turbine, Keep keep) const {
  const Unit& unit = of(turbine);
  const SealedState& state = unit.decided;
  if (keep == Keep::present || !objects(turbine) || !is_behind(state, unit)) return std::nullopt;
  Tuning lost = missing_tuning(state, unit.entry);
  if (keep == Keep::surely_later) {
    const unsigned maybe_later = has_only_gone_back(unit)
                                     ? state.seal.retuned
                                     : parameters_set_by({.tuning = state.values.setpoints.tuning});
    // One family's parameter replaces all of another's.
    clear(lost, maybe_later != 0 && has_other_family(state, unit.entry) ? ~0U : maybe_later);
  }
  if (lost == Tuning{}) return std::nullopt;
  return Change{.tuning = lost,
                .tuned_for = unit.entry.values.setpoints.tuned_for,
                .only_in_hold = state.seal.hold_number()};
}

bool Witness::is_ready_to_confirm(TurbineId turbine, Keep keep) const {
  const bool differs =
      lost_law(turbine, Keep::witnessed) || lost_parameters(turbine, Keep::witnessed);
  return !retaking(turbine) && (!differs || keep == Keep::present);
}

bool Witness::confirm(TurbineId turbine, GenerationId generation, GatewaySet left_out,
                      LocalTime until, Keep keep) {
  Unit& unit = at(turbine);
  const SealedState& decided = unit.decided;
  if (!decided.seal.is_held || decided.values.generation_id != generation) return false;
  if (!is_ready_to_confirm(turbine, keep)) return false;
  if (left_out.contains(self_) == can_speak_for_itself(turbine)) return false;
  if (!left_out.contains(self_) && awaits_a_copy(unit, left_out)) return false;
  unit.order = {generation, decided.seal.round, left_out, until, keep};
  return true;
}

void Witness::withdraw(TurbineId turbine, LocalTime until, LocalTime now) {
  std::optional<Order>& order = at(turbine).order;
  if (order && order->until == until) order->until = now;
}

bool Witness::is_confirming(TurbineId turbine, LocalTime now) const {
  const Unit& unit = of(turbine);
  return unit.order && unit.order->generation == unit.decided.values.generation_id &&
         unit.order->round == unit.decided.seal.round && now <= unit.order->until;
}

// ---- Starting as a copy ----

void Witness::expect_copies() {
  uncopied_ = GatewaySet::first(gateways_);
  uncopied_.erase(self_);
}

WitnessCopy Witness::copy_of(TurbineId turbine) const {
  return {entry(turbine), note_of(of(turbine))};
}

void Witness::take_copies(GatewayIndex from, const WitnessCopies& copies) {
  uncopied_.erase(from);
  for (TurbineId turbine = 0; const WitnessCopy& copy : copies) {
    if (began_empty(turbine)) take_copy(turbine, copy);
    ++turbine;
  }
}

// An entry that this gateway has since made of an accepted state stays. So does what it has seen of
// the turbine's latch, but a turbine may be silent while its unit is heard.
void Witness::take_copy(TurbineId turbine, const WitnessCopy& copy) {
  Unit& unit = at(turbine);
  unit.is_recorded = {};
  const WitnessCopy before = copy_of(turbine);
  const bool takes_entry = (is_blank(unit.entry) || unit.is_copied) && !has_orders_of(before, copy);
  if (takes_entry) {
    unit.entry = copy.entry;
    unit.of_entry = copy.note.lineage;
    unit.is_copied = true;
    // What the present unit has comes back as its disks are recorded again.
    const bool is_of_present = is_blank(before.entry) && before.entry.values.generation_id ==
                                                             unit.decided.values.generation_id;
    if (!is_of_present && !has_orders_of(copy, before)) unite(unit.entry, before.entry);
  }
  if (copy.entry.latched != StopCause::none &&
      (takes_entry || !unit.latch.is_sample_conclusive())) {
    unit.latch.load(copy.entry.latched, latch_note_of(copy.entry, copy.note));
  }
  unit.entry.latched = unit.latch.cause();
  unit.format = std::max(unit.format, copy.note.format.value);
  unit.resumption = std::max(unit.resumption, copy.note.resumption.value);
  if (unit.entry != before.entry || note_of(unit) != before.note) note_change(unit);
  if (takes_entry) record_again(turbine);
}

// ---- The disk and the clock ----

void Witness::load(const WitnessEntries& entries, const WitnessNotes& notes) {
  units_.resize(std::max(units_.size(), entries.size()));
  for (std::size_t turbine = 0; turbine < units_.size(); ++turbine) {
    Unit& unit = units_[turbine];
    const WitnessNote note = turbine < notes.size() ? notes[turbine] : WitnessNote{};
    unit.entry = turbine < entries.size() ? entries[turbine] : WitnessEntry{};
    unit.is_recorded = {};
    unit.of_entry = note.lineage;
    unit.format = note.format.value;
    unit.resumption = std::max(unit.resumption, note.resumption.value);
    unit.latch.load(unit.entry.latched, latch_note_of(unit.entry, note));
    unit.began_empty = is_blank(unit.entry);
    include_in_next_save(unit);  // loading has merged what was seen meanwhile
  }
  if (std::exchange(is_loaded_, true)) return;
  // An answer may be waiting for what the units have saved meanwhile.
  for (std::size_t turbine = 0; turbine < units_.size(); ++turbine) {
    record_again(static_cast<TurbineId>(turbine));
  }
}

void Witness::record_again(TurbineId turbine) {
  const Unit& unit = of(turbine);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const SealedState& disk = unit.disks[index];
    if (disk.values != VersionedSetpoints{} && is_of_one_generation(disk, unit.decided)) {
      on_saved({turbine, index}, disk);
    }
  }
}

void Witness::note_change(Unit& unit) {
  ++changes_;
  include_in_next_save(unit);
}

void Witness::include_in_next_save(Unit& unit) {
  if (!std::exchange(unit.is_unsaved, true))
    unsaved_.push_back(static_cast<TurbineId>(&unit - units_.data()));
}

std::optional<WitnessChanges> Witness::next_save() {
  if (saving_ || saved_changes_ == changes_) return std::nullopt;
  saving_ = changes_;
  being_saved_ = std::exchange(unsaved_, {});
  WitnessChanges changed;
  changed.reserve(being_saved_.size());
  for (const TurbineId turbine : being_saved_) {
    Unit& unit = units_[turbine];
    unit.is_unsaved = false;
    unit.being_saved = unit.in_memory;
    changed.emplace_back(turbine, copy_of(turbine));
  }
  return changed;
}

// Only a latch's note names its entry.
WitnessNote Witness::note_of(const Unit& unit) {
  const bool is_latched = unit.entry.latched != StopCause::none;
  return {is_latched ? up_to(unit.entry.taken_in, unit.of_entry) : unit.of_entry,
          unit.latch.note(),
          {unit.format},
          {unit.resumption}};
}

void Witness::save_finished(bool synced) {
  has_save_failed_ = !synced;
  if (synced && saving_) saved_changes_ = *saving_;
  for (const TurbineId turbine : std::exchange(being_saved_, {})) {
    Unit& unit = units_[turbine];
    if (synced) {
      unit.on_disk = unit.being_saved;
    } else {
      include_in_next_save(unit);
    }
  }
  saving_.reset();
}

void Witness::set_utc(UtcTime utc, LocalTime now) {
  utc_offset_ = utc.time_since_epoch() - now.time_since_epoch();
}

Mark Witness::clock(LocalTime now) const {
  if (!utc_offset_) return {};
  return {static_cast<std::uint64_t>(std::max(now.time_since_epoch() + *utc_offset_, 0ns) / 1us)};
}

Witness::Unit& Witness::at(TurbineId turbine) {
  if (turbine >= units_.size()) units_.resize(turbine + 1U);
  return units_[turbine];
}

const Witness::Unit& Witness::of(TurbineId turbine) const {
  return turbine < units_.size() ? units_[turbine] : unheard_;
}

}  // namespace tidal::gateway
