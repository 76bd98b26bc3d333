#include "core/unit/revision_log.hpp"

#include <algorithm>
#include <utility>

#include "core/unit/ancestry.hpp"
#include "core/unit/keyed_stop.hpp"

namespace tidal {
namespace {

constexpr std::size_t most_entries = limits::requests_per_cycle * (limits::receipt_kept_cycles + 1);

// A stop that expires in an outage can be issued again only if the log still covers it afterwards.
// So the last few revisions are kept for longer than any outage is ridden through. They
// are more than a busy unit makes in the few cycles between a gateway's guess and the outage.
constexpr std::ptrdiff_t lasting_entries = 16 * limits::requests_per_cycle;
constexpr std::int64_t lasting_cycles = 3 * limits::receipt_kept_cycles;

// A state gives the setpoints of only its newest revision.
std::optional<Setpoints> setpoints_in(const SetpointState& state, Revision wanted) {
  return state.version.revision == wanted ? std::optional{state.in_force.setpoints} : std::nullopt;
}

// The same for every request that is made for one keyed stop.
RequestId receipt_of_key(Request request) {
  request.id = key_part_of(request.id);
  return receipt_id_of(request);
}

}  // namespace

RevisionLog::RevisionLog(const SetpointState& state, const UsedKeys& keys) {
  entries_.reserve(most_entries);
  start_over(state);
  extend(state, {});
  keys_ = keys;
}

void RevisionLog::extend(const SetpointState& state, const Requests& requests) {
  const bool follows_on = state.version.generation == version_.generation &&
                          state.last_without_receipt() <= version_.revision &&
                          version_.revision <= state.version.revision;
  if (!follows_on) start_over(state);

  while (version_.revision != state.version.revision) {
    const Receipt& receipt = *(state.receipts.end() - (state.version.revision - version_.revision));
    LoggedRevision entry{receipt.request, state.start_of(receipt),
                         setpoints_in(state, version_.revision + 1)};
    const Request* request = request_of(receipt, requests);
    const std::optional<Setpoints> before = setpoints_of(version_.revision);
    if (request != nullptr) {
      const Omission omission =
          omission_in(receipt.request, receipt_id_of(*request)).value_or(Omission::none);
      if (!entry.setpoints && before)
        entry.setpoints = with({*before}, without(request->change, omission)).setpoints;
      note_key(*request, {version_.revision + 1, entry.start, omission}, state.delay_cycles.value);
    }
    if (entries_.size() == most_entries) drop_oldest(1);
    entries_.push_back(entry);
    version_.revision = version_.revision + 1;
    if (request == nullptr && state.last_stop != last_stop_) has_just_missed_stop_ = true;
  }
  last_stop_ = state.last_stop;
}

// A bare stop may be made without a claim, so it counts as no use of a key.
//
// A use is dated by its decision. With deputies its start is still to come, and a use from the
// future is taken for one from before the cycles went back.
void RevisionLog::note_key(const Request& request, AssignedRevision assigned,
                           std::int64_t delay_cycles) {
  if (!request.key) return;
  const Change& change = request.change;
  if (is_stop(change)) {
    const KeyedStop stop{with_omission(receipt_of_key(request), assigned.omission),
                         assigned.revision, assigned.start};
    if (std::ranges::count(keys_.stops, stop) > 0) return;
    if (keys_.stops.full()) {
      missed_stop_ = std::max(missed_stop_, keys_.stops.front().start);
      keys_.stops.pop_front();
    }
    keys_.stops.push_back(stop);
    if (is_bare_stop(change)) return;
  }
  note_use(KeyUse::of(*request.key, assigned.start - delay_cycles));
}

void RevisionLog::note_use(const KeyUse& use) { keys_.last_use = keys_.last_use.merged_with(use); }

// Uses of keys are ordered by their cycles, so one from a history that the unit has given up could
// hide those of this one. The ancestry may not show such a history once an engineer has confirmed.
void RevisionLog::on_new_generation(HistoryPoint own, const SetpointState& decided) {
  const bool has_forked = has_forked_from(own, decided.generation_id, decided.ancestry);
  if (has_forked || keys_.last_use.latest > decided.version.generation) keys_.last_use = {};
}

void RevisionLog::forget_old(Cycle now) {
  if (keys_.last_use.latest > now) keys_.last_use = {};  // the cycles have gone back
  const auto kept = std::find_if(entries_.begin(), entries_.end(), [&](const LoggedRevision& each) {
    const bool is_lasting = &entries_.back() - &each < lasting_entries;
    return now - each.start <= (is_lasting ? lasting_cycles : limits::receipt_kept_cycles);
  });
  if (kept != entries_.begin()) drop_oldest(static_cast<std::size_t>(kept - entries_.begin()));
}

// Cycles leap by up to an hour when the turbine restarts, so a leap ages stops that are recent.
void RevisionLog::forget_keyed_stops(Cycle now, Duration cycle_length) {
  const auto is_old = [&](Cycle then) {
    return now - then > limits::keyed_stop_kept / cycle_length;
  };
  const Cycle before = std::exchange(aged_in_, now);
  const bool has_leapt = std::abs(now - before) > 1min / cycle_length;
  if (has_leapt && before != Cycle{} && keys_.last_use != KeyUse{}) note_use({.leapt_to = now});
  if (std::exchange(has_just_missed_stop_, false) || (has_leapt && last_stop_ != StopId{})) {
    missed_stop_ = now;
  }
  if (is_old(missed_stop_)) missed_stop_ = {};
  keys_.stops.erase_if([&](const KeyedStop& each) { return is_old(each.start); });
}

bool RevisionLog::may_repeat_a_stop(const Request& request) const {
  if (!request.key || !is_bare_stop(request.change)) return false;
  return has_just_missed_stop_ || missed_stop_ != Cycle{} ||
         std::ranges::count(keys_.stops, receipt_of_key(request), &KeyedStop::receipt) > 1;
}

std::optional<AssignedRevision> RevisionLog::keyed_stop_of(const Request& request) const {
  if (!request.key) return std::nullopt;
  const RequestId receipt = receipt_of_key(request);
  std::optional<AssignedRevision> newest;
  for (const KeyedStop& each : keys_.stops) {
    if (const std::optional<Omission> omission = omission_in(each.receipt, receipt))
      newest = AssignedRevision{each.revision, each.start, *omission};
  }
  return newest;
}

// Most requests that are asked about are among the newest.
std::optional<AssignedRevision> RevisionLog::revision_of(const Request& request) const {
  const RequestId bound = receipt_id_of(request);
  const auto is_its = [&](const LoggedRevision& each) {
    return omission_in(each.request, bound) || each.request == request.id;
  };
  const auto found = std::find_if(entries_.rbegin(), entries_.rend(), is_its);
  if (found == entries_.rend()) return std::nullopt;
  return AssignedRevision{version_.revision - (found - entries_.rbegin()), found->start,
                          omission_in(found->request, bound).value_or(Omission::none)};
}

bool RevisionLog::rules_out(const Request& request, const SetpointState& state) const {
  const bool is_contiguous = version_.generation == state.version.generation &&
                             version_.revision >= state.last_without_receipt();
  if (is_contiguous && revision_of(request)) return false;
  return starts_after(request, state.dropped_start) || (is_contiguous && covers(request));
}

std::optional<Setpoints> RevisionLog::setpoints_of(Revision revision) const {
  const std::int64_t offset = revision - last_dropped();
  if (offset < 0 || offset > std::ssize(entries_)) return std::nullopt;
  return offset == 0 ? dropped_setpoints_
                     : entries_[static_cast<std::size_t>(offset - 1)].setpoints;
}

void RevisionLog::add_regions(Regions& regions) {
  add_region(regions, version_, dropped_setpoints_);
  if (!entries_.empty()) add_region(regions, entries_.front(), entries_.back());
  if (!keys_.stops.empty()) add_region(regions, keys_.stops);
  if (keys_.last_use.latest != Cycle{}) add_region(regions, keys_.last_use);
}

void RevisionLog::start_over(const SetpointState& state) {
  entries_.clear();
  if (state.last_stop != StopId{}) has_just_missed_stop_ = true;
  if (state.version.generation != version_.generation) keys_.stops.clear();
  version_ = {state.version.generation, state.last_without_receipt()};
  dropped_start_ = state.dropped_start;
  dropped_setpoints_ = setpoints_in(state, version_.revision);
}

void RevisionLog::drop_oldest(std::size_t count) {
  dropped_start_ = entries_[count - 1].start;
  dropped_setpoints_ = entries_[count - 1].setpoints;
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(count));
}

}  // namespace tidal
