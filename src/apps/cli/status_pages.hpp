// The array's present and past as text for a terminal, in the units that people use. Each page is
// made from the JSON that the same command prints with --json.
#pragma once

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "config/site_names.hpp"

namespace tidal {

inline constexpr std::size_t most_table_rows = 20;

std::string array_page(std::string_view json, const SiteNames& names = {});
std::string turbine_page(std::string_view json, const SiteNames& names = {});
// The rows of the array's table, for all turbines that `json` has.
std::string turbines_page(std::string_view json, const SiteNames& names);
std::string cluster_page(std::string_view json, const SiteNames& names = {});
std::string history_page(std::string_view json, const SiteNames& names = {});

inline std::size_t column_width(std::string_view heading, const std::vector<std::string>& names) {
  std::size_t width = heading.size();
  for (const std::string& name : names) width = std::max(width, name.size());
  return width;
}

// Like "locked by olga since 2027-01-05 14:00:00 UTC: oil change".
std::string lock_text(const nlohmann::json& lock);

// A field with a name or a sentence in it. A control character, which could steer the reader's
// terminal, becomes a question mark.
std::string as_typed(const nlohmann::json& object, const char* field);

// A number, or one of the interface's own words, as a cell of a table. A dash stands for a field
// that the gateway left out as stale.
inline std::string plain(const nlohmann::json& object, const char* field) {
  const nlohmann::json value = object.value(field, nlohmann::json{});
  if (value.is_null()) return "-";
  if (!value.is_string()) return value.dump();
  std::string words = value;
  std::ranges::replace(words, '_', ' ');
  return words;
}

// Likewise, for a number that is shown in a larger unit.
inline std::string scaled(const nlohmann::json& object, const char* field, double per_unit,
                          int decimals) {
  if (!object.contains(field)) return "-";
  return fmt::format("{:.{}f}", object.at(field).get<double>() / per_unit, decimals);
}

// For the end of the audit trail or the logbook. Empty if the gateway has every other's entries.
inline std::string note_on_gaps(const nlohmann::json& list) {
  const auto gateways = list.value("may_lack_entries_of", std::vector<int>{});
  if (gateways.empty()) return {};
  return fmt::format("This may lack entries made at gateway {}, which is out of touch.\n",
                     fmt::join(gateways, ", "));
}

inline std::string utc_text(std::int64_t utc_ms) {
  return fmt::format("{:%F %T}", fmt::gmtime(std::time_t{utc_ms / 1000}));
}

}  // namespace tidal
