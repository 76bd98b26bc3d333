#include "core/unit/revision_log.hpp"

#include <algorithm>

namespace tidal {
namespace {

constexpr std::size_t most_entries =
    limits::requests_per_cycle * (limits::receipt_kept_cycles + limits::start_lead_cycles + 1);

// A book gives the setpoints of only the last revision of each cycle, from those in force onwards.
std::optional<Setpoints> setpoints_in(const SetpointState& setpoint_state, Revision wanted) {
  Revision revision = setpoint_state.revision_in_force();
  if (revision == wanted) return setpoint_state.in_force.setpoints;
  for (const PendingOrders& each : setpoint_state.pending) {
    revision = revision + each.revisions;
    if (revision == wanted) return each.orders.setpoints;
  }
  return std::nullopt;
}

}  // namespace

RevisionLog::RevisionLog(const SetpointState& setpoint_state) {
  entries_.reserve(most_entries);
  start_over(setpoint_state);
  extend(setpoint_state, {});
}

void RevisionLog::extend(const SetpointState& setpoint_state, const Requests& requests) {
  const bool follows_on = setpoint_state.version.generation == version_.generation &&
                          setpoint_state.last_without_receipt() <= version_.revision &&
                          version_.revision <= setpoint_state.version.revision;
  if (!follows_on) start_over(setpoint_state);

  while (version_.revision != setpoint_state.version.revision) {
    const Receipt& receipt =
        *(setpoint_state.receipts.end() - (setpoint_state.version.revision - version_.revision));
    Entry entry{receipt.request, setpoint_state.start_of(receipt),
                setpoints_in(setpoint_state, version_.revision + 1)};
    const auto* request = std::find_if(requests.begin(), requests.end(), [&](const Request& each) {
      return each.id == entry.request;
    });
    const std::optional<Setpoints> before = setpoints_of(version_.revision);
    if (!entry.setpoints && before && request != requests.end()) {
      entry.setpoints = with({*before}, request->change).setpoints;
    }
    if (entries_.size() == most_entries) drop_oldest(1);
    entries_.push_back(entry);
    version_.revision = version_.revision + 1;
  }
}

void RevisionLog::forget_old(Cycle now) {
  const auto kept = std::find_if(entries_.begin(), entries_.end(), [&](const Entry& each) {
    return now - each.start <= limits::receipt_kept_cycles;
  });
  if (kept != entries_.begin()) drop_oldest(static_cast<std::size_t>(kept - entries_.begin()));
}

// Most requests that are asked about are among the newest.
std::optional<AssignedRevision> RevisionLog::revision_of(const Request& request) const {
  const auto found = std::find_if(entries_.rbegin(), entries_.rend(),
                                  [&](const Entry& each) { return each.request == request.id; });
  if (found == entries_.rend()) return std::nullopt;
  return AssignedRevision{version_.revision - (found - entries_.rbegin()), found->start};
}

bool RevisionLog::rules_out(const Request& request, const SetpointState& setpoint_state) const {
  const bool meets_book = version_.generation == setpoint_state.version.generation &&
                          version_.revision >= setpoint_state.last_without_receipt();
  if (meets_book && revision_of(request)) return false;
  return starts_after(request, setpoint_state.dropped_start) || (meets_book && covers(request));
}

std::optional<Setpoints> RevisionLog::setpoints_of(Revision revision) const {
  const std::int64_t place = revision - last_lost();
  if (place < 0 || place > std::ssize(entries_)) return std::nullopt;
  return place == 0 ? lost_setpoints_ : entries_[static_cast<std::size_t>(place - 1)].setpoints;
}

void RevisionLog::add_regions(Regions& regions) {
  add_region(regions, version_, lost_setpoints_);
  if (!entries_.empty()) add_region(regions, entries_.front(), entries_.back());
}

void RevisionLog::start_over(const SetpointState& setpoint_state) {
  entries_.clear();
  version_ = {setpoint_state.version.generation, setpoint_state.last_without_receipt()};
  lost_start_ = setpoint_state.dropped_start;
  lost_setpoints_ = setpoints_in(setpoint_state, version_.revision);
}

void RevisionLog::drop_oldest(std::size_t count) {
  lost_start_ = entries_[count - 1].start;
  lost_setpoints_ = entries_[count - 1].setpoints;
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(count));
}

}  // namespace tidal
