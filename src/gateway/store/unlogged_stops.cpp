#include "gateway/store/unlogged_stops.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// Each gateway waits this much longer than the one before it, and so finds that one's entry.
constexpr Duration pause = 1s;

// A stop may be issued again for as long as its unit rides through, and then takes effect.
constexpr Duration longest_delay = limits::longest_ride_through + 2s;

// Orders wait for the thread that reads a page.
constexpr std::size_t entries_per_page = 100;

// To a unit, removing the last lock is a stop too.
bool may_have_stopped(const Json& entry) {
  if (entry.value("outcome", "") == "refused") return false;
  const Json after = entry.value("after", Json{});
  return entry["action"] == "lock" || entry["action"] == "unlock" ||
         (after.is_object() && after.value("run", Json{}) == false);
}

// By how many cycles the stop came after that cycle, if there is one. A StopId counts cycles from
// one, modulo UINT32_MAX.
std::int64_t delay_cycles(const Json& since, StopId stop) {
  if (since.is_null()) return 0;
  const std::uint64_t cycle = since.get<std::uint64_t>() % UINT32_MAX;
  return static_cast<std::int32_t>(static_cast<std::uint64_t>(stop) - 1 - cycle);
}

// Its cycle is then the one from which that turbine's stop was in force.
bool has_exact_cycle(const Json& entry) {
  return entry.value("outcome", "") == "saved" && entry["turbines"].size() == 1 &&
         entry["action"] == "setpoints";
}

Json stop_cycle_of(const Json& entry, std::size_t position) {
  const Json cycles = entry.value("stop_cycles", Json{});
  return cycles.is_array() ? cycles.at(position) : cycles;
}

// An entry's cycle is the array's, or the lowest at which it started anywhere. A unit that has
// leapt without the others was then further on by at most its lead over the unit that is furthest
// behind.
std::vector<std::int64_t> leads_of(const ArrayView& array, LocalTime now) {
  constexpr Duration least_lead = 1s;  // reports of units that are together differ by less
  const std::vector<Cycle> cycles = array.cycles(now);
  const Cycle lowest = std::ranges::min(cycles);
  std::vector<std::int64_t> leads;
  leads.reserve(cycles.size());
  for (const Cycle cycle : cycles) {
    leads.push_back(array.cycle_length() * (cycle - lowest) < least_lead ? 0 : cycle - lowest);
  }
  return leads;
}

// By how many cycles, at least, the stop of the turbine in that position came after the entry.
std::int64_t least_delay_cycles(const Json& entry, std::size_t position, StopId stop,
                                std::int64_t lead) {
  const Json own = stop_cycle_of(entry, position);
  if (own.is_null() || own == 0) return delay_cycles(entry.value("cycle", Json{}), stop) - lead;
  return delay_cycles(own, stop);
}

// Whether the entry shows that it did not make this stop at the turbine in that position.
bool rules_out(const Json& entry, std::size_t position, StopId stop) {
  if (!entry.contains("stop_cycles")) {
    return has_exact_cycle(entry) && delay_cycles(entry.value("cycle", Json{}), stop) > 0;
  }
  const Json cycle = stop_cycle_of(entry, position);
  return cycle == 0 || delay_cycles(cycle, stop) > 0;
}

}  // namespace

UnloggedStops::UnloggedStops(const EventLoop& loop, const ArrayView& array, Ledger& ledger,
                             AuditLog& trail)
    : loop_(loop), array_(array), ledger_(ledger), trail_(trail), due_(loop.now() + pause) {}

// The entry may be at any gateway, so nothing is concluded while one is away.
void UnloggedStops::advance() {
  if (is_reading_ || loop_.now() < due_) return;
  if (sought_.empty() && !limits_.is_seeking()) return begin_search();
  if (ledger_.status().caught_up_at() >= sought_since_) read_page();
}

// The setpoints of a unit that is held may be from old disks, and an engineer has yet to judge
// them.
void UnloggedStops::begin_search() {
  const LocalTime now = loop_.now();
  for (TurbineId id = 0; id < array_.turbines(); ++id) {
    if (taken_up_.contains(id)) continue;
    const TurbineView turbine = array_.turbine(id, now);
    if (!turbine.has_setpoints || turbine.awaits_locks) continue;
    taken_up_.insert(id);
    limits_.seek(id, turbine.newest, array_.ratings());
    const StopId stop = array_.known_stops(id, now).saved;
    if (!turbine.newest.setpoints.run && stop != StopId{}) sought_[id] = stop;
  }
  position_ = {};
  due_ = sought_since_ = now + pause * (1 + 2 * ledger_.own_gateway());
}

void UnloggedStops::read_page() {
  is_reading_ = true;
  const AuditQuery query{.before = position_, .limit = entries_per_page};
  ledger_.persister().read([query](LedgerFile& file) { return search_trail(file, query); },
                           std::bind_front(&UnloggedStops::take_page, this),
                           [this](const std::string&) {
                             is_reading_ = false;
                             due_ = loop_.now() + pause;
                           });
}

void UnloggedStops::take_page(const AuditPage& page) {
  is_reading_ = false;
  const std::int64_t longest_cycles = longest_delay / array_.cycle_length();
  const std::vector<std::int64_t> leads = leads_of(array_, loop_.now());
  for (const Json& entry : page.entries) {
    limits_.compare(entry, longest_cycles, leads);
    if (!may_have_stopped(entry)) continue;
    const Json turbines = entry.value("turbines", Json::array());
    for (std::size_t position = 0; position < turbines.size(); ++position) {
      const auto sought = sought_.find(turbines[position].get<TurbineId>());
      if (sought == sought_.end()) continue;
      const std::int64_t delay =
          least_delay_cycles(entry, position, sought->second, leads.at(sought->first));
      const bool is_too_old = delay > longest_cycles;  // and earlier entries are older still
      if (is_too_old) unlogged_.push_back(sought->first);
      if (is_too_old || !rules_out(entry, position, sought->second)) sought_.erase(sought);
    }
  }
  if (!page.next) {
    for (const auto& [turbine, stop] : std::exchange(sought_, {})) unlogged_.push_back(turbine);
  }
  position_ = page.next.value_or(LedgerFile::Position{});
  if (sought_.empty() && !unlogged_.empty()) record_found();
  if (page.next && limits_.is_seeking()) return;
  for (const AuditEvent& event : limits_.finish()) {
    trail_.record(event,
                  {AuditOutcome::done,
                   "found, author unknown: a limit is in force that no gateway has an entry for"});
  }
}

void UnloggedStops::record_found() {
  std::ranges::sort(unlogged_);
  const AuditEvent event{.action = "stop.found",
                         .turbines = std::exchange(unlogged_, {}),
                         .after = {{"run", false}},
                         .who = "(unknown)"};
  trail_.record(event, {AuditOutcome::done,
                        "found, author unknown: the unit has saved a stop that no gateway has an "
                        "entry for, so it was given at some time before this entry"});
}

}  // namespace tidal::gateway
