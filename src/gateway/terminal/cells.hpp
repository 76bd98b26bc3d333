// One field of a gateway's answer, as a cell of a table. A dash stands for whatever the gateway
// left out as not current.
#pragma once

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tidal::gateway {

inline std::string scaled(const nlohmann::json& object, const char* field, double per_unit,
                          int decimals) {
  if (!object.contains(field)) return "-";
  return fmt::format("{:.{}f}", object.at(field).get<double>() / per_unit, decimals);
}

inline std::string utc_text(std::int64_t utc_ms) {
  return fmt::format("{:%F %T}", fmt::gmtime(std::time_t{utc_ms / 1000}));
}

inline std::string plain(const nlohmann::json& object, const char* field) {
  const nlohmann::json value = object.value(field, nlohmann::json{});
  if (value.is_null()) return "-";
  if (!value.is_string()) return value.dump();
  std::string words = value;
  std::ranges::replace(words, '_', ' ');
  return words;
}

}  // namespace tidal::gateway
