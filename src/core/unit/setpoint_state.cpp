#include "core/unit/setpoint_state.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "core/unit/interlock.hpp"
#include "core/unit/seal.hpp"
#include "core/wire/keys.hpp"

namespace tidal {
namespace {

// An operator's stop waits for no condition. A gateway's own stop of a new turbine names a
// generation and no revision, and so yields to any order to run.
bool is_conditional(const Request& request) {
  if (!request.seen) return request.seen_in != GenerationId{};
  return !is_stop(request.change);
}

// Another gateway, cut off from the rest, may have used its key in an earlier generation, and the
// record of that may have been lost with the disks.
bool key_may_predate_generation(const SetpointState& state, const Request& request) {
  return request.key && request.key->shared_until < state.version.generation;
}

// An earlier generation may have refused it for a conflict with a revision that is now lost.
bool may_have_conflicted(const SetpointState& state, const Request& request) {
  return request.seen && !is_stop(request.change) &&
         (is_within_reach(request, state.version.generation) ||
          key_may_predate_generation(state, request));
}

// How much of the unit's history the sender of a conditional request has certainly seen. In another
// generation, or an unknown one, the number that it names may have meant a revision that is lost.
// Even a unit that takes itself for new may have had others, before it lost every disk.
Revision surely_seen(const SetpointState& state, const Request& request) {
  const bool counts = request.seen_in == state.generation_id;
  return counts ? request.seen.value_or(Revision{}) : Revision{};
}

bool is_from_older_export_order(const SetpointState& state, const Change& change) {
  const ExportOrder order = change.export_order.value_or(ExportOrder{});
  return order != ExportOrder{} && order < state.export_order;
}

void drop_oldest_receipt(SetpointState& state) {
  state.dropped_start = state.start_of(state.receipts.front());
  state.receipts.pop_front();
}

Omission omission_for(const SetpointState& state, const Request& request) {
  const Change& change = request.change;
  if (!is_stop(change) || is_bare_stop(change)) return Omission::none;
  if (request.only_stop.value) return Omission::overdue;
  const Setpoints& present = state.in_force.setpoints;
  if (!state.seal.is_held || change.only_in_hold || !raises_a_limit(present, change))
    return Omission::none;
  for (const Omission one : {Omission::held_power_limit, Omission::held_speed_limit}) {
    const Change rest = without(change, one);
    if (!is_bare_stop(rest) && !raises_a_limit(present, rest)) return one;
  }
  return Omission::held;
}

void record_isolated_use(IsolatedUse& use, std::uint8_t gateway, Cycle cycle) {
  use = {gateway, cycle, use.latest_but_for(gateway)};
}

}  // namespace

Orders with(Orders orders, const Change& change) {
  Setpoints& setpoints = orders.setpoints;
  // A limit that an engineer retakes must not undo a lower one that has overtaken it.
  const auto set_limit = [&](std::int32_t& limit, std::optional<std::int32_t> wanted) {
    if (wanted && (*wanted < limit || !change.only_in_hold)) limit = *wanted;
  };
  set_limit(setpoints.power_limit_w, change.power_limit_w);
  set_limit(setpoints.speed_limit_urad_s, change.speed_limit_urad_s);
  setpoints.run = change.run.value_or(setpoints.run);
  if (const std::optional<std::int32_t> share = change.export_share_w) {
    setpoints.export_share_w = *share == no_export_share ? std::nullopt : share;
  }
  if (change.tuning != Tuning{}) {
    setpoints.tuning = setpoints.tuning_for(change.tuned_for);
    setpoints.tuned_for = change.tuned_for;
  }
  for (std::size_t index = 0; index < change.tuning.size(); ++index) {
    if (change.tuning[index] != 0) setpoints.tuning[index] = change.tuning[index];
  }
  orders.released_stop = change.release_stop.value_or(orders.released_stop);
  return orders;
}

bool is_within(const Ratings& ratings, const Change& change) {
  if (is_lock(change) && (!is_stop(change) || is_unlock(change))) return false;
  if (is_unlock(change) && (change.run || change.release_stop)) return false;
  if (std::ranges::count(change.lock, LockId{}) > 0) return false;
  if (change.export_share_w.value_or(0) < 0) return false;
  if (change.export_order && !change.export_share_w) return false;
  const Setpoints asked = with({unlimited(ratings)}, change).setpoints;
  return 0 <= asked.power_limit_w && asked.power_limit_w <= ratings.power_w &&
         ratings.lowest_speed_urad_s <= asked.speed_limit_urad_s &&
         asked.speed_limit_urad_s <= ratings.speed_urad_s;
}

Setpoints bounded_by(const Ratings& ratings, Setpoints setpoints) {
  setpoints.power_limit_w = std::min(setpoints.power_limit_w, ratings.power_w);
  setpoints.speed_limit_urad_s =
      std::clamp(setpoints.speed_limit_urad_s, ratings.lowest_speed_urad_s, ratings.speed_urad_s);
  return setpoints;
}

bool is_valid(const Change& change, const Ratings& ratings, Laws laws) {
  const auto takes_it = [&](const InstalledLaw& law) {
    return law.takes(change.tuning, change.tuned_for);
  };
  return is_within(ratings, change) && std::ranges::any_of(laws, takes_it);
}

bool is_for_other_law(const Change& change, Hash law, Laws laws) {
  if (change.only_in_hold) return false;  // a confirmation retakes those that are unused too
  if (change.tuning == Tuning{} || law == Hash{}) return false;
  const InstalledLaw* installed = find_law(laws, law);
  return installed == nullptr || !installed->takes(change.tuning, change.tuned_for);
}

bool is_stop(const Change& change) { return !change.run.value_or(true); }

bool is_bare_stop(const Change& change) {
  return is_stop(change) && !change.power_limit_w && !change.speed_limit_urad_s;
}

bool is_start(const Change& change) {
  return change.run.value_or(change.release_stop.has_value() || is_unlock(change));
}

bool would_undo_a_stop(const SetpointState& state, const Request& request) {
  const bool is_fenced = is_start(request.change) || (request.key && request.key->needs_known_stop);
  return is_fenced && state.last_stop != StopId{} && request.known_stop != state.last_stop;
}

std::optional<Revision> conflict_of(const SetpointState& state, const Request& request) {
  if (is_from_older_export_order(state, request.change)) return state.last_set.export_share;
  if (!is_conditional(request)) return std::nullopt;
  Revision newest;
  for_each_named(state.last_set, request.change,
                 [&](Revision set) { newest = std::max(newest, set); });
  return newest > surely_seen(state, request) ? std::optional{newest} : std::nullopt;
}

bool may_repeat_a_key(const SetpointState& state, const Request& request) {
  return request.key &&
         state.isolated_use.latest_but_for(request.key->gateway) > request.key->shared_until;
}

bool is_within_reach(const Request& request, Cycle cycle) {
  return request.expiry <= cycle + limits::request_lifetime_cycles;
}

bool is_due(const SetpointState& state, const Request& request, Cycle cycle) {
  const Cycle start = cycle + state.delay_cycles.value;
  const bool is_early = start < request.start;
  if (format_to_save(request.change) > std::max(state.configuration.format, oldest_format))
    return false;
  if (is_barred(state, request.change)) return false;
  return start <= request.expiry && is_within_reach(request, cycle) &&
         !revision_of(state, request) && (!is_early || is_stop(request.change)) &&
         !conflict_of(state, request) && !may_have_conflicted(state, request) &&
         !may_repeat_a_key(state, request) && !would_undo_a_stop(state, request);
}

bool starts_after(const Request& request, Cycle start) {
  return request.expiry - start > limits::request_lifetime_cycles;
}

bool postdates_generation(const SetpointState& state, const Request& request) {
  return !key_may_predate_generation(state, request) &&
         starts_after(request, state.version.generation);
}

void drop_old_receipts(SetpointState& state, Cycle cycle) {
  while (!state.receipts.empty() &&
         cycle - state.start_of(state.receipts.front()) > limits::receipt_kept_cycles) {
    drop_oldest_receipt(state);
  }
}

void latch_again(SetpointState& state, StopId lost) {
  if (std::exchange(state.relatched.value, lost) != lost) state.turbine_run.id = refuted_run;
}

void assign_revision(SetpointState& state, const Request& request, Cycle cycle) {
  if (!is_due(state, request, cycle)) return;
  const Cycle released_before = state.in_force.released_stop;
  const Omission omission = omission_for(state, request);
  const Change taken = without(request.change, omission);
  state.in_force = with(state.in_force, taken);
  if (state.in_force.released_stop != released_before) ++state.restarts;
  state.export_order =
      std::max(state.export_order, request.change.export_order.value_or(ExportOrder{}));

  if (state.receipts.full()) drop_oldest_receipt(state);
  state.newest_start = cycle + state.delay_cycles.value;
  state.receipts.push_back({with_omission(receipt_id_of(request), omission),
                            static_cast<std::uint8_t>(state.newest_start.value)});
  state.version.revision = state.version.revision + 1;
  for_each_named(state.last_set, taken, [&](Revision& set) { set = state.version.revision; });
  const bool was_locked = state.locks.is_locked();
  count_revision(state.seal, request);
  apply_to_locks(state.locks, request.change, state.newest_start);
  // The last unlock counts as a stop too, or it would let in a start that was sent while locked.
  const bool is_last_unlock = was_locked && !state.locks.is_locked();
  if (is_last_unlock) state.last_set.run = state.version.revision;
  if (is_stop(request.change) || is_last_unlock) state.last_stop = stop_id_of(cycle);
  if (request.lost_latch.value) latch_again(state, *request.lost_latch.value);
  if (request.key && request.key->alone)
    record_isolated_use(state.isolated_use, request.key->gateway, cycle);
}

// Attempts may differ in the stop that a restart finds, and in the expiry that a key is given.
// Clients choose ids, and with `hash_of` they could work out one that has another's receipt.
RequestId receipt_id_of(const Request& request) {
  Request same{.id = request.id, .change = request.change};
  if (!request.key) same.expiry = request.expiry;
  if (same.change.release_stop) same.change.release_stop = Cycle{};
  const Tag tag = authenticate(LinkKey{}, Encoded{same, first_format}.bytes());
  return std::bit_cast<std::array<RequestId, 2>>(tag)[0];
}

RequestId with_omission(RequestId receipt, Omission omission) {
  return RequestId{static_cast<std::uint64_t>(receipt) ^ static_cast<std::uint64_t>(omission)};
}

std::optional<Omission> omission_in(RequestId kept, RequestId receipt) {
  const auto bits = static_cast<std::uint64_t>(kept) ^ static_cast<std::uint64_t>(receipt);
  if (bits > static_cast<std::uint64_t>(Omission::last)) return std::nullopt;
  return static_cast<Omission>(bits);
}

Change without(Change change, Omission omission) {
  if (omission == Omission::none) return change;
  if (omission != Omission::held_speed_limit) change.power_limit_w.reset();
  if (omission != Omission::held_power_limit) change.speed_limit_urad_s.reset();
  return change;
}

const Request* request_of(const Receipt& receipt, const Requests& requests) {
  const auto* found = std::find_if(requests.begin(), requests.end(), [&](const Request& each) {
    return receipt.request == each.id || omission_in(receipt.request, receipt_id_of(each));
  });
  return found == requests.end() ? nullptr : found;
}

std::optional<AssignedRevision> revision_of(const SetpointState& state, const Request& request) {
  const RequestId bound = receipt_id_of(request);
  Revision revision = state.last_without_receipt();
  for (const Receipt& each : state.receipts) {
    revision = revision + 1;
    if (const std::optional<Omission> omission = omission_in(each.request, bound))
      return AssignedRevision{revision, state.start_of(each), *omission};
  }
  return std::nullopt;
}

}  // namespace tidal
