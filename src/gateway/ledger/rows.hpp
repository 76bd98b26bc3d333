// A ledger's entries as they are stored and sent. Each life of a gateway numbers its own entries
// from 1, and nobody takes them out of order. So one number for each life says all that a gateway
// holds, and a gateway that has lost its disk cannot use a number twice: it is in another life.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

namespace tidal::gateway {

// Whole numbers of this many bits survive any JSON reader.
inline constexpr unsigned exact_json_bits = 52;

using Life = std::int64_t;  // drawn at random

struct LedgerRow {
  std::int64_t number = 0;
  std::int64_t tick = 0;
  std::int64_t utc_ms = 0;
  std::int64_t expires_utc_ms = 0;
  std::string kind;
  std::string body;  // JSON
};

// All of one life's entries that are numbered above `after` and up to `through`, less any that
// have expired.
struct Stretch {
  Life life = 0;
  std::int64_t after = 0;
  std::int64_t through = 0;
  std::vector<LedgerRow> rows;
};

// Whether its numbers are small enough that counting on from them cannot overflow.
inline bool is_plausible(const Stretch& stretch) {
  const auto is_within = [](std::int64_t value, unsigned bits) {
    return value >= 0 && value < std::int64_t{1} << bits;
  };
  return is_within(stretch.after, exact_json_bits) && is_within(stretch.through, exact_json_bits) &&
         std::ranges::all_of(stretch.rows, [&](const LedgerRow& row) {
           return row.number > stretch.after && row.number <= stretch.through &&
                  is_within(row.tick, 62) && is_within(row.utc_ms, 43);
         });
}

// A stretch ends with the first row that takes it over this.
inline constexpr std::size_t stretch_bytes = 48 * 1024;

inline std::size_t bytes_of(const LedgerRow& row) { return sizeof row + row.body.size(); }

// For each life, the number up to which somebody has its entries.
struct Watermarks {
  std::map<Life, std::int64_t> by_life;

  [[nodiscard]] std::int64_t of(Life life) const {
    const auto mark = by_life.find(life);
    return mark == by_life.end() ? 0 : mark->second;
  }

  [[nodiscard]] bool include(Life life, std::int64_t number) const { return of(life) >= number; }

  // False, and no change, if the stretch has nothing new or would leave a gap.
  bool extend(const Stretch& stretch) {
    if (stretch.after > of(stretch.life) || stretch.through <= of(stretch.life)) return false;
    by_life[stretch.life] = stretch.through;
    return true;
  }

  [[nodiscard]] bool cover(const Watermarks& other) const {
    return std::ranges::all_of(other.by_life,
                               [&](const auto& mark) { return include(mark.first, mark.second); });
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerRow, number, tick, utc_ms, expires_utc_ms, kind, body)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stretch, life, after, through, rows)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Watermarks, by_life)

}  // namespace tidal::gateway
