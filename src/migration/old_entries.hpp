// What the entries that formats 2 to 11 wrote in a ledger are today, in files and in backups.
#pragma once

#include <algorithm>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace tidal::migration {

// Format 10 ranked orders by their stamps alone, as equal ordinals still do.
inline void upgrade_export_order(nlohmann::json& order) {
  if (order.value("ordinal", std::uint64_t{0}) == 0) order["ordinal"] = 1;
}

// A lock dated from its entry. One without a reason is a gateway's note of a lock that it has seen.
inline void upgrade_lock(nlohmann::json& lock, std::int64_t utc_ms) {
  if (!lock.value("reason", "").empty()) lock.emplace("since_utc_ms", utc_ms);
}

// An event is a list, which has grown by three items.
inline void upgrade_alarm_event(nlohmann::json& event) {
  constexpr std::size_t cycle = 3;
  constexpr std::size_t action = 4;
  constexpr std::size_t from = 10;
  constexpr std::size_t cycle_length_ns = 11;
  constexpr int shelve = 3;
  // A shelving ends if cycles have become slower than they were, and none is slower than this.
  constexpr std::int64_t unknown_length_ns = 60'000'000'000;

  if (event.size() < from) return;
  if (event.size() == from) event.push_back(0);
  if (event.size() == cycle_length_ns) event.push_back(0);
  if (event.size() == cycle_length_ns + 1) event.push_back(false);
  if (event.at(action) != shelve) return;
  if (event[from] == 0) event[from] = event[cycle];
  if (event[cycle_length_ns] == 0) event[cycle_length_ns] = unknown_length_ns;
}

// A body that is already in today's form, or that no release could read, stays as it is.
inline std::string in_present_form(std::string_view kind, std::int64_t utc_ms,
                                   const std::string& body) try {
  if (kind != "export_limit" && kind != "alarm" && kind != "lock") return body;
  const nlohmann::json old = nlohmann::json::parse(body);
  nlohmann::json json = old;
  if (kind == "export_limit") upgrade_export_order(json);
  if (kind == "lock") upgrade_lock(json, utc_ms);
  if (kind == "alarm") std::for_each(json.begin(), json.end(), upgrade_alarm_event);
  return json == old ? body : json.dump();
} catch (const nlohmann::json::exception&) {
  return body;
}

}  // namespace tidal::migration
