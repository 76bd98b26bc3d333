#include "gateway/store/unlogged_limits.hpp"

#include "gateway/link/export_order.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr const char* export_field = "export_limit_of_cycle";

Cycle cycle_of_entry(const Json& entry) { return {entry.value("cycle", std::uint64_t{0})}; }

Json value_after(const Json& entry, const std::string& field) {
  const Json after = entry.value("after", Json{});
  return after.is_object() ? after.value(field, Json{}) : Json{};
}

}  // namespace

void UnloggedLimits::seek(TurbineId turbine, const VersionedSetpoints& values,
                          const Ratings& ratings) {
  const auto seek_below = [&](const char* field, std::int32_t value, std::int32_t rated) {
    if (value < rated) sought_.insert({turbine, {field, value, values.start}});
  };
  if (values.version.revision == Revision{}) return;
  seek_below("power_limit_w", values.setpoints.power_limit_w, ratings.power_w);
  seek_below("speed_limit_urad_s", values.setpoints.speed_limit_urad_s, ratings.speed_urad_s);
  if (values.setpoints.export_share_w &&
      values.export_order > export_order_.value_or(ExportOrder{})) {
    export_order_ = values.export_order;
  }
}

void UnloggedLimits::compare(const Json& entry, std::int64_t overlap_cycles,
                             std::span<const std::int64_t> leads) {
  if (entry.value("outcome", "") == "refused") return;
  compare_export_order(entry, overlap_cycles);
  for (const TurbineId turbine : entry.value("turbines", Json::array())) {
    for (auto [it, end] = sought_.equal_range(turbine); it != end;) {
      it = settles(entry, turbine, it->second, overlap_cycles, leads[turbine]) ? sought_.erase(it)
                                                                               : std::next(it);
    }
  }
}

void UnloggedLimits::compare_export_order(const Json& entry, std::int64_t overlap_cycles) {
  if (!export_order_) return;
  const Cycle given = tick_of(*export_order_);
  const bool is_order = entry["action"] == "export_limit";
  if (is_order && given - cycle_of_entry(entry) > overlap_cycles)
    unlogged_[{export_field, given.value}] = {};
  if (is_order || value_after(entry, export_field) == given.value) export_order_.reset();
}

bool UnloggedLimits::settles(const Json& entry, TurbineId turbine, SoughtLimit& limit,
                             std::int64_t overlap_cycles, std::int64_t lead) {
  const bool is_saved = entry.value("outcome", "") == "saved";
  const Cycle cycle = cycle_of_entry(entry);
  const Cycle latest = is_saved && entry["turbines"].size() == 1 ? cycle : cycle + lead;
  if (limit.contradicted && *limit.contradicted - latest > overlap_cycles) {
    unlogged_[{limit.field, limit.value}].push_back(turbine);
    return true;
  }
  const Json value = value_after(entry, limit.field);
  const bool was_in_force = is_saved && latest <= limit.set_by;
  if (!value.is_null() && was_in_force && !limit.contradicted) limit.contradicted = cycle;
  return value == limit.value;
}

std::vector<AuditEvent> UnloggedLimits::finish() {
  for (const auto& [turbine, limit] : sought_)
    unlogged_[{limit.field, limit.value}].push_back(turbine);
  if (export_order_) unlogged_[{export_field, tick_of(*export_order_).value}] = {};
  std::vector<AuditEvent> events;
  for (auto& [limit, turbines] : unlogged_) {
    std::ranges::sort(turbines);
    events.push_back({.action = "limit.found",
                      .turbines = turbines,
                      .after = {{limit.first, limit.second}},
                      .who = "(unknown)"});
  }
  *this = {};
  return events;
}

}  // namespace tidal::gateway
