#include "core/unit/interlock.hpp"

#include <algorithm>

#include "core/unit/seal.hpp"

namespace tidal {
namespace {

bool holds(const Locks& locks, LockId id) { return LockSet{.held = locks}.holds(id); }

// One of `kept` goes only if no other can.
void drop_oldest_but(Locks& locks, const Locks& kept) {
  const LockId oldest = std::ranges::min(locks, {}, [&](LockId id) {
    return std::pair{id == displaced_holders, holds(kept, id)};
  });
  locks.erase_if([&](LockId id) { return id == oldest; });
}

bool lacks_room(const LockSet& locks, const Change& change) {
  const auto added =
      std::ranges::count_if(change.lock, [&](LockId id) { return !locks.holds(id); });
  return locks.held.size() + static_cast<std::size_t>(added) > limits::locks;
}

// A held unit only tightens, so a witness can tell from its values alone that it has lost an order.
// A stop is never barred. It leaves a higher limit behind (setpoint_state.cpp).
bool loosens(const Setpoints& present, const Change& change) {
  return would_start(change) || is_unlock(change) ||
         (raises_a_limit(present, change) && change.run != false);
}

}  // namespace

void add_holders(Locks& locks, const Locks& added) {
  for (const LockId id : added) {
    while (!holds(locks, id)) {
      const bool displaces = locks.full();
      if (displaces) drop_oldest_but(locks, added);
      locks.push_back(displaces && !holds(locks, displaced_holders) ? displaced_holders : id);
    }
  }
}

bool is_barred_by_locks(const LockSet& locks, const Change& change) {
  if (would_start(change) && locks.is_locked()) return true;
  return !change.displaces && lacks_room(locks, change);
}

bool raises_a_limit(const Setpoints& present, const Change& change) {
  return change.power_limit_w > present.power_limit_w ||
         change.speed_limit_urad_s > present.speed_limit_urad_s;
}

bool is_barred(const SetpointState& state, const Change& change) {
  if (change.only_in_hold && change.only_in_hold != state.seal.hold_number()) return true;
  // A parameter that an engineer retakes must not undo one that has overtaken it.
  if (change.only_in_hold && (parameters_set_by(change) & state.seal.newly_retuned) != 0) {
    return true;
  }
  const bool is_untimely = state.seal.is_held ? loosens(state.in_force.setpoints, change)
                                              : change.only_in_hold.has_value();
  return is_untimely || is_barred_by_locks(state.locks, change);
}

void apply_to_locks(LockSet& locks, const Change& change, Cycle cycle) {
  if (!is_lock(change) && !is_unlock(change)) return;
  locks.changed = cycle;
  if (change.unlock) {
    locks.held.erase_if([gone = *change.unlock](LockId id) { return is_same_holder(id, gone); });
  }
  add_holders(locks.held, change.lock);
}

// The request's id is new in each cycle. It needs no receipt to apply only once, because applying
// it makes the unit's set the newer one.
std::optional<Request> relock_request(const SetpointState& state, const LockSet& at_turbine,
                                      Cycle cycle) {
  const bool is_lost = at_turbine.is_locked() && at_turbine.changed > state.locks.changed;
  if (!is_lost || at_turbine.changed >= cycle) return std::nullopt;
  const Change change{.run = false, .lock = at_turbine.held, .displaces = true};
  const Hash id = hash_of(LockSet{cycle, at_turbine.held});
  return Request{.id = static_cast<RequestId>(id),
                 .expiry = cycle + state.delay_cycles.value,
                 .change = change};
}

}  // namespace tidal
