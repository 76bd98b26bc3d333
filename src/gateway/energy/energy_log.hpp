// Each turbine's totals on disk: by ten minutes for 31 days, and by UTC day for good.
//
// A turbine's last meter reading is saved in the same transaction as the totals that it led to. So
// whatever a crash or a power cut takes from the file, the next reading brings back its energy, and
// none is counted twice.
//
// Every call may wait for the disk, and throws if that fails. The next call tries again.
#pragma once

#include <map>
#include <span>

#include "gateway/energy/accounting.hpp"
#include "gateway/store/database.hpp"

namespace tidal::gateway {

using PeriodLength = std::chrono::seconds;
inline constexpr PeriodLength ten_minutes = 10min;
inline constexpr PeriodLength one_day = 24h;

inline UtcTime start_of_period(UtcTime time, PeriodLength length) {
  return time - time.time_since_epoch() % length;
}

// From here on the log has ten-minute periods, and before it only days.
inline UtcTime first_detailed_day(UtcTime now) {
  return start_of_period(now, one_day) - 31 * one_day;
}

struct EnergyRow {
  UtcTime start;
  TurbineId turbine = 0;
  EnergyTotals totals;
};

using ReadingsByTurbine = std::map<TurbineId, std::vector<EnergyReading>>;  // oldest first

class EnergyLog {
 public:
  // With an empty path it is kept in memory.
  EnergyLog(std::filesystem::path file, const AccountingRules& rules)
      : file_(std::move(file)), rules_(rules) {}

  void record(const ReadingsByTurbine& readings, UtcTime now);

  // Of the periods that start in [from, to).
  std::vector<EnergyRow> rows(PeriodLength length, UtcTime from, UtcTime to,
                              std::optional<TurbineId> turbine = {});

  // `now`, or for a turbine that is being observed its last reading, since which there is no gap.
  [[nodiscard]] UtcTime counted_until(TurbineId turbine, UtcTime now) const;

  // The rows of the first period in [from, to) that has any.
  std::vector<EnergyRow> first_period(PeriodLength length, UtcTime from, UtcTime to);

  // Takes those of another gateway's rows that are better than its own. They are of one period.
  void merge(std::uint16_t gateway, PeriodLength length, std::span<const EnergyRow> theirs);

  // A gap's energy was spread evenly over it. Once copies have filled part of the gap, this gives
  // the rest of that energy to the rest of the gap, so that the total is still the meter's.
  void share_out_surplus();

  // The end of the last period that was merged from that gateway.
  UtcTime merged_until(std::uint16_t gateway, PeriodLength length);

 private:
  // Ten minutes of a gap, which a copy may have filled.
  struct GapPart {
    TurbineId turbine = 0;
    UtcTime start;
    std::int64_t surplus_j = 0;
    std::int64_t energy_j = 0;  // of what is still a gap
    std::int64_t gap_ms = 0;
  };

  Database& open();
  void change(const std::function<void()>& work);
  void add(PeriodLength length, const EnergyRow& row);
  [[nodiscard]] bool is_copied(PeriodLength length, const EnergyRow& row);
  void add_surplus(PeriodLength length, const EnergyRow& row);
  void share_out(const std::vector<GapPart>& gap);

  std::filesystem::path file_;
  AccountingRules rules_;
  std::optional<Database> database_;
  std::map<TurbineId, EnergyReading> last_;  // as committed
  bool may_have_surplus_ = true;
};

}  // namespace tidal::gateway
