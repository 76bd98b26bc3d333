#include "core/unit/interlock.hpp"

#include <algorithm>

namespace tidal {
namespace {

// Old disks can bring back holders who have long unlocked. They must not keep out one who has not.
void drop_oldest_but(LockSet& locks, const Locks& kept) {
  const LockId oldest = *std::ranges::find_if(
      locks.held, [&](LockId id) { return std::ranges::count(kept, id) == 0; });
  locks.held.erase_if([&](LockId id) { return id == oldest; });
}

bool lacks_room(const LockSet& locks, const Change& change) {
  const auto added =
      std::ranges::count_if(change.lock.value, [&](LockId id) { return !locks.holds(id); });
  return locks.held.size() + static_cast<std::size_t>(added) > limits::locks;
}

}  // namespace

bool is_barred_by_locks(const LockSet& locks, const Change& change) {
  if (would_start(change) && locks.is_locked()) return true;
  return !change.displaces.value && lacks_room(locks, change);
}

void apply_to_locks(LockSet& locks, const Change& change, Cycle cycle) {
  if (!is_lock(change) && !is_unlock(change)) return;
  locks.changed = cycle;
  locks.held.erase_if([&](LockId id) { return id == change.unlock.value; });
  for (const LockId id : change.lock.value) {
    if (locks.holds(id)) continue;
    if (locks.held.full()) drop_oldest_but(locks, change.lock.value);
    locks.held.push_back(id);
  }
}

// A holder who is displaced goes without an unlock, so the earlier generations then prove nothing.
void extend_lock_lineage(SetpointState& state, const Change& change) {
  if (!is_lock(change) || state.configuration.format < 11) return;
  LockLineage& lineage = state.lock_lineage.value;
  const auto lock = lock_revision_of(state.generation_id.value, state.version.revision);
  if (!lock || lacks_room(state.locks.value, change)) lineage.clear();
  if (!lock) return;
  lineage.erase_if([&](LockRevision each) { return each.generation == lock->generation; });
  if (lineage.full()) lineage.pop_front();
  lineage.push_back(*lock);
}

std::optional<LockRevision> lock_revision_of(GenerationId generation, Revision revision) {
  if (generation == GenerationId{} || revision == Revision{} || revision.value > UINT32_MAX) {
    return std::nullopt;
  }
  return LockRevision{generation, static_cast<std::uint32_t>(revision.value)};
}

bool descends_from(const LockLineage& lineage, LockRevision lock) {
  return std::ranges::any_of(lineage, [&](LockRevision each) {
    return each.generation == lock.generation && each.number >= lock.number;
  });
}

// The request's id is new in each cycle. It needs no receipt to apply only once, because applying
// it makes the unit's set the newer one.
std::optional<Request> relock_request(const SetpointState& state, const LockSet& at_turbine,
                                      Cycle cycle) {
  LockSet locks = state.locks.value;
  const bool is_lost = at_turbine.is_locked() && at_turbine.changed > locks.changed;
  if (!is_lost || at_turbine.changed >= cycle) return std::nullopt;
  Change change{.run = false, .displaces = {state.configuration.format >= 11}};
  for (const LockId id : at_turbine.held) {
    if (!locks.holds(id) && !locks.held.full()) locks.held.push_back(id);
    if (locks.holds(id) || change.displaces.value) change.lock.value.push_back(id);
  }
  if (!is_lock(change)) return std::nullopt;
  const Hash id = hash_of(LockSet{cycle, at_turbine.held});
  return Request{.id = static_cast<RequestId>(id), .expiry = cycle, .change = change};
}

}  // namespace tidal
