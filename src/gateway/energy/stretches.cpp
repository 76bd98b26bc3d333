#include "gateway/energy/stretches.hpp"

#include <algorithm>
#include <cstring>

namespace tidal::gateway {
namespace {

constexpr std::int64_t longest_ms = 60'000;
// A running turbine may change its category with every reading, as its power touches a limit.
constexpr std::int64_t shortest_while_running_ms = 20'000;

}  // namespace

bool EnergyStretch::ends_before(TimeCategory next) const {
  const std::int64_t length_ms = totals.observed_ms();
  if (length_ms >= longest_ms) return true;
  if (totals.time_ms.at(static_cast<std::size_t>(next)) == length_ms) return false;
  const auto stopped =
      std::span{totals.time_ms}.subspan(static_cast<std::size_t>(TimeCategory::requested_shutdown));
  return next >= TimeCategory::requested_shutdown || std::ranges::max(stopped) > 0 ||
         length_ms >= shortest_while_running_ms;
}

void EnergyStretch::extend(Cycle end, EnergyTotals more) {
  more.energy_j = more.gap_energy_j = more.metered_ms = 0;
  totals += more;
  to = end;
}

EnergyTotals times_within(const EnergySpan& part, const EnergySpan& span,
                          std::span<const EnergyStretch> stretches) {
  EnergyTotals sum;
  for (const EnergyStretch& each : stretches) {
    const std::int64_t shared =
        std::min(part.to.cycle, each.to) - std::max(part.from.cycle, each.from);
    const bool is_of_span =
        each.turbine == span.turbine && span.from.at <= each.began && each.began <= span.to.at;
    if (!is_of_span || shared <= 0) continue;
    sum +=
        each.totals.scaled(static_cast<double>(shared) / static_cast<double>(each.to - each.from));
  }
  return sum;
}

void save_stretch(Database& database, UtcTime period, const EnergyStretch& stretch) {
  const EnergyTotals::Columns columns = stretch.totals.columns();
  const auto bytes = std::as_bytes(std::span{columns});
  database.execute("INSERT OR REPLACE INTO stretches VALUES (?, ?, ?, ?, ?, ?)",
                   milliseconds_of(period), stretch.turbine, milliseconds_of(stretch.began),
                   stretch.from.value, stretch.to.value, Blob{bytes.begin(), bytes.end()});
}

std::vector<EnergyStretch> stretches_of(Database& database, UtcTime period) {
  std::vector<EnergyStretch> stretches;
  for (const auto& [turbine, began_ms, from, to, bytes] :
       database.query<TurbineId, std::int64_t, std::uint64_t, std::uint64_t, Blob>(
           "SELECT turbine, from_ms, from_cycle, to_cycle, totals FROM stretches WHERE start_ms = "
           "?",
           milliseconds_of(period))) {
    EnergyTotals::Columns columns{};
    if (bytes.size() != sizeof columns) continue;
    std::memcpy(columns.data(), bytes.data(), sizeof columns);
    stretches.push_back(
        {turbine, UtcTime{1ms * began_ms}, Cycle{from}, Cycle{to}, EnergyTotals::of(columns)});
  }
  return stretches;
}

}  // namespace tidal::gateway
