#include "core/unit/interlock.hpp"

#include <algorithm>

namespace tidal {

bool is_barred_by_locks(const LockSet& locks, const Change& change) {
  const bool would_start = change.run.value_or(false) || change.release_stop.has_value();
  if (would_start && locks.is_locked()) return true;
  const auto added =
      std::ranges::count_if(change.lock.value, [&](LockId id) { return !locks.holds(id); });
  return locks.held.size() + static_cast<std::size_t>(added) > limits::locks;
}

void apply_to_locks(LockSet& locks, const Change& change, Cycle cycle) {
  if (!is_lock(change) && !is_unlock(change)) return;
  locks.changed = cycle;
  locks.held.erase_if([&](LockId id) { return id == change.unlock.value; });
  for (const LockId id : change.lock.value) {
    if (!locks.holds(id)) locks.held.push_back(id);
  }
}

// The request's id is new in each cycle. It needs no receipt to apply only once, because applying
// it makes the unit's set the newer one.
std::optional<Request> relock_request(const SetpointState& state, const LockSet& at_turbine,
                                      Cycle cycle) {
  LockSet locks = state.locks.value;
  const bool is_lost = at_turbine.is_locked() && at_turbine.changed > locks.changed;
  if (!is_lost || at_turbine.changed >= cycle || state.configuration.format < 10)
    return std::nullopt;
  Change change{.run = false};
  for (const LockId id : at_turbine.held) {
    if (!locks.holds(id) && !locks.held.full()) locks.held.push_back(id);
    if (locks.holds(id)) change.lock.value.push_back(id);
  }
  if (!is_lock(change)) return std::nullopt;
  const Hash id = hash_of(LockSet{cycle, at_turbine.held});
  return Request{.id = static_cast<RequestId>(id), .expiry = cycle, .change = change};
}

}  // namespace tidal
