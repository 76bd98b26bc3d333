#include "gateway/locks/last_hosts.hpp"

#include <algorithm>

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// So that an entry stays far below the size of a segment. The rest follow in the next call.
constexpr std::size_t units_per_entry = 500;

constexpr Assignment on_no_host{.hosts = {no_host, no_host, no_host}};

Json row_of(TurbineId turbine, const Assignment& assignment) {
  return {turbine, assignment.since.value, assignment.hosts};
}

}  // namespace

LastHosts::LastHosts(Ledger& ledger) : ledger_(ledger) {
  ledger.subscribe("last_hosts", [this](const LedgerEntry& entry) {
    for (const Json& row : entry.body.at("units")) {
      const Assignment assignment{{row.at(1)}, row.at(2).get<UnitHosts>()};
      KnownAssignment& known = known_[row.at(0)];
      if (entry.stamp > known.stamp) known = {entry.stamp, assignment};
    }
  });
}

void LastHosts::record(const ArrayView& array, LocalTime now) {
  if (!ledger_.status().is_ready()) return;
  Json units = Json::array();
  for (const TurbineId turbine : array.numbers().in_service()) {
    const TurbineView view = array.turbine(turbine, now);
    // A power cut may undo a move that is not on two disks yet.
    if (view.awaits_locks || std::ranges::count(view.configured, true) < 2) continue;
    const Assignment& assignment = view.configuration.assignment;
    const auto known = known_.find(turbine);
    const bool is_news = known == known_.end() ? assignment.since != Cycle{}
                                               : assignment != known->second.assignment;
    if (is_news && units.size() < units_per_entry) units.push_back(row_of(turbine, assignment));
  }
  if (!units.empty()) append(units);
}

// The date alone would not do, as a unit outdates any later assignment that it hears of. One move
// that no gateway saw is no loss, since two of the last hosts have taken part.
bool LastHosts::are_left_out(TurbineId turbine, const Assignment& assignment) const {
  const auto known = known_.find(turbine);
  if (known == known_.end()) return false;
  const Assignment& last = known->second.assignment;
  int moved = 0;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (assignment.hosts[index] != last.hosts[index]) ++moved;
  }
  return moved > 1 || (moved == 1 && assignment.since < last.since);
}

void LastHosts::record_as_left_out(TurbineId turbine) {
  if (known_[turbine].assignment != on_no_host) append(Json::array({row_of(turbine, on_no_host)}));
}

void LastHosts::append(const Json& units) {
  ledger_.append("last_hosts", {{"units", units}}, forever);
}

}  // namespace tidal::gateway
