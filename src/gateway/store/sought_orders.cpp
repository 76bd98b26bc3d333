#include "gateway/store/sought_orders.hpp"

#include "gateway/link/export_order.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr const char* export_field = "export_limit_of_cycle";

// A stop is in force within this time of its unit's decision.
constexpr Duration longest_delay = limits::longest_ride_through + 2s;

// Orders whose entries are closer than this, retries included, may have been saved in either order.
constexpr Duration longest_overlap = 15s;

Json value_after(const Json& entry, const std::string& field) {
  const auto after = entry.find("after");
  return after != entry.end() && after->is_object() ? after->value(field, Json{}) : Json{};
}

// Of a field that has a value for each turbine, or one for all.
Json value_at(const Json& entry, const char* field, std::size_t position) {
  const auto values = entry.find(field);
  if (values == entry.end()) return {};
  if (!values->is_array()) return *values;
  return position < values->size() ? values->at(position) : Json{};
}

bool is_saved(const Json& entry) { return entry.value("outcome", "") == "saved"; }

// To a unit, removing the last lock is a stop too.
bool may_have_stopped(const Json& entry) {
  return entry["action"] == "lock" || entry["action"] == "unlock" ||
         value_after(entry, "run") == false;
}

// Before there were `stop_cycles`, a saved stop of one turbine had that turbine's cycle.
Json stop_cycle_of(const Json& entry, std::size_t position) {
  if (entry.contains("stop_cycles")) return value_at(entry, "stop_cycles", position);
  const bool is_own = is_saved(entry) && entry["turbines"].size() == 1;
  return is_own && entry["action"] == "setpoints" ? entry.value("cycle", Json{}) : Json{};
}

// A StopId counts cycles from one, modulo UINT32_MAX. This is the nearest such cycle to `now`.
Cycle cycle_of(StopId stop, Cycle now) {
  const std::uint64_t counted = static_cast<std::uint64_t>(stop) - 1;
  const std::uint64_t turns = (now.value + UINT32_MAX / 2 - counted) / UINT32_MAX;
  return {now.value < counted ? counted : counted + turns * UINT32_MAX};
}

}  // namespace

void SoughtOrders::seek(TurbineId turbine, const VersionedSetpoints& values, StopId stop, Cycle now,
                        const ArrayView& array) {
  longest_delay_cycles_ = longest_delay / array.cycle_length();
  const OrderPlace seen{0, values.generation_id, values.version.revision};
  const auto seek_below = [&](const char* field, std::int32_t value, std::int32_t rated) {
    if (value < rated) sought_.insert({turbine, {field, value, seen}});
  };
  if (!values.setpoints.run && stop != StopId{}) {
    sought_.insert({turbine, {"run", false, seen, cycle_of(stop, now)}});
  }
  if (values.version.revision == Revision{}) return;
  const Ratings& rated = array.ratings(turbine);
  seek_below("power_limit_w", values.setpoints.power_limit_w, rated.power_w);
  seek_below("speed_limit_urad_s", values.setpoints.speed_limit_urad_s, rated.speed_urad_s);
  if (values.setpoints.export_share_w &&
      values.export_order > export_order_.value_or(ExportOrder{})) {
    export_order_ = values.export_order;
  }
}

bool SoughtOrders::SoughtValue::is_after(const OrderPlace& one, const OrderPlace& other) const {
  if (one.generation && other.generation) {
    if (one.generation == other.generation) return one.revision > other.revision;
    if (one.generation == seen.generation) return true;
    if (other.generation == seen.generation) return false;
  }
  return one.tick - other.tick > longest_overlap / 1us;
}

// A revision above the one that was seen is from after the search began, or was lost with disks.
void SoughtOrders::SoughtValue::note(std::vector<OrderPlace>& latest,
                                     const OrderPlace& place) const {
  if (place.generation && place.revision > seen.revision) return;
  if (is_before_any(place, latest)) return;
  std::erase_if(latest, [&](const OrderPlace& other) { return is_after(place, other); });
  latest.push_back(place);
}

bool SoughtOrders::SoughtValue::is_before_any(const OrderPlace& place,
                                              std::span<const OrderPlace> others) const {
  return std::ranges::any_of(others, [&](const OrderPlace& one) { return is_after(one, place); });
}

bool SoughtOrders::SoughtValue::has_author(std::int64_t since_tick) const {
  return has_own_entry || std::ranges::any_of(authors, [&](const OrderPlace& author) {
           return author.tick >= since_tick && !is_before_any(author, replaced);
         });
}

void SoughtOrders::compare(const Json& entry, std::int64_t tick) {
  if (entry.value("outcome", "") == "refused") return;
  compare_export_order(entry);
  const Json turbines = entry.value("turbines", Json::array());
  for (std::size_t position = 0; position < turbines.size(); ++position) {
    const auto [first, end] = sought_.equal_range(turbines[position].get<TurbineId>());
    if (first == end) continue;
    const Json revision = value_at(entry, "revisions", position);
    if (revision == 0) continue;  // it was refused there
    OrderPlace place{tick};
    if (!revision.is_null()) place = {tick, value_at(entry, "generations", position), {revision}};
    const bool took_effect = place.generation || (is_saved(entry) && !entry.contains("revisions"));
    for (auto it = first; it != end; ++it) {
      SoughtValue& sought = it->second;
      const Json value = value_at(entry.value("after", Json{}), sought.field.c_str(), position);
      if (sought.field == "run" && may_have_stopped(entry)) {
        compare_stop(entry, position, place, sought);
      } else if (value == sought.value) {
        sought.note(sought.authors, place);
      } else if (!value.is_null() && took_effect) {
        sought.note(sought.replaced, place);
      }
    }
  }
}

// A unit knows the cycle of its last stop, so an entry that has that unit's cycle is either that
// very stop or another.
void SoughtOrders::compare_stop(const Json& entry, std::size_t position, OrderPlace place,
                                SoughtValue& stop) const {
  const Json cycle = stop_cycle_of(entry, position);
  if (cycle.is_null()) return stop.note(stop.authors, {place.tick});
  if (cycle == 0) return;
  const std::int64_t delay = Cycle{cycle} - stop.stopped;
  if (delay < 0) return stop.note(stop.replaced, place);
  if (delay > longest_delay_cycles_ && place.generation != stop.seen.generation) return;
  stop.has_own_entry = true;
}

// An older entry has only the array's cycle, if that. An ordinal's tick follows that cycle.
void SoughtOrders::compare_export_order(const Json& entry) {
  if (!export_order_) return;
  const Cycle given = tick_of(*export_order_);
  const Json own = entry.value(export_field, value_after(entry, export_field));
  const bool may_be_older_entry =
      own.is_null() && entry["action"] == "export_limit" &&
      given - Cycle{entry.value("cycle", given.value)} <= longest_delay_cycles_;
  if (own == given.value || may_be_older_entry) export_order_.reset();
}

void SoughtOrders::settle(std::int64_t tick) {
  std::erase_if(sought_, [&](const auto& each) {
    return each.second.has_author(tick + longest_overlap / 1us);
  });
}

std::vector<SoughtOrders::TrailFinding> SoughtOrders::finish() {
  std::map<Json, TrailFinding> findings;  // by what was found
  const auto finding_of = [&](const std::string& field, const Json& value) -> TrailFinding& {
    const bool is_stop = field == "run";
    const Json after{{field, value}};
    const TrailFinding blank{
        {.action = is_stop ? "stop.found" : "limit.found", .after = after, .who = "(unknown)"},
        {AuditOutcome::done,
         is_stop ? "found, author unknown: the unit has saved a stop that no gateway has an entry "
                   "for, so it was given at some time before this entry"
                 : "found, author unknown: a limit is in force that no gateway has an entry for"}};
    return findings.try_emplace(after, blank).first->second;
  };
  for (const auto& [turbine, sought] : sought_) {
    if (sought.has_author(INT64_MIN)) continue;
    auto& [event, result] = finding_of(sought.field, sought.value);
    event.turbines.push_back(turbine);
    result.generations.push_back(sought.seen.generation.value_or(GenerationId{}));
    result.revisions.push_back(sought.seen.revision.value);
    if (sought.field == "run") result.stop_cycles.push_back(sought.stopped.value);
  }
  if (export_order_) finding_of(export_field, tick_of(*export_order_).value);
  *this = {};
  std::vector<TrailFinding> found;
  found.reserve(findings.size());
  for (auto& [after, finding] : findings) found.push_back(std::move(finding));
  return found;
}

}  // namespace tidal::gateway
