// Each turbine's totals on disk: by ten minutes for 31 days, and by UTC day for good.
//
// A turbine's last meter reading is saved in the same transaction as the totals that it led to. So
// whatever a crash or a power cut takes from the file, the next reading brings back its energy, and
// none is counted twice. Only a turbine's first reading is synced here, as nothing would bring that
// back. A meter can go back too, so the recorder also syncs whatever a report is to show.
//
// The totals hold what was observed. A gap is kept as its two readings, since another gateway's
// spans may yet split it (spans.hpp), and its energy is spread over its time only when it is read.
//
// Every call may wait for the disk, and throws if that fails. The next call tries again.
#pragma once

#include <map>
#include <span>

#include "gateway/energy/spans.hpp"
#include "gateway/energy/stretches.hpp"
#include "gateway/energy/wrong_clock.hpp"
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

// What a gateway tells another of one period.
struct EnergyPeriod {
  UtcTime start;
  std::vector<EnergyRow> rows;
  std::vector<EnergySpan> spans;             // that end in it; none for a day
  std::map<TurbineId, UtcTime> retirements;  // since the period that was told of before
  std::vector<EnergyStretch> stretches;
};

// What is known of another gateway's energy records.
struct PeerRecords {
  std::int64_t run = 0;  // the log of its trail, as last heard
  UtcTime lost_until;  // zero unless it has come back empty, and has yet to ask for all before this

  friend bool operator==(const PeerRecords&, const PeerRecords&) = default;
};
using RecordsByPeer = std::map<std::uint16_t, PeerRecords>;

using ReadingsByTurbine = std::map<TurbineId, std::vector<EnergyReading>>;  // oldest first

class EnergyLog {
 public:
  // With an empty path it is kept in memory.
  EnergyLog(std::filesystem::path file, const AccountingRules& rules)
      : file_(std::move(file)), rules_(rules) {}

  void record(const ReadingsByTurbine& readings, UtcTime now);

  // Returns once all that was recorded or merged would survive a power cut. Any thread may call it.
  void sync() const;

  // How often the file may have lost records, by damage or a failed sync. Any thread may call it.
  [[nodiscard]] int reopenings() const { return reopenings_; }

  // Of the periods that start in [from, to).
  std::vector<EnergyRow> rows(PeriodLength length, UtcTime from, UtcTime to,
                              std::optional<TurbineId> turbine = {});

  // The same without keeping them, in any order. A row may come in several parts, which add up to
  // it.
  using VisitRow = std::function<void(const EnergyRow&)>;
  void for_each_part(PeriodLength length, UtcTime from, UtcTime to,
                     std::optional<TurbineId> turbine, const VisitRow& visit);

  // `now`, or for a turbine that is being observed its last reading, since which there is no gap.
  [[nodiscard]] UtcTime counted_until(TurbineId turbine, UtcTime now) const;

  // When any gateway first read the turbine, or else `now`.
  UtcTime first_read_at(TurbineId turbine, UtcTime now);

  void note_retired(TurbineId turbine, UtcTime now);
  // If no gateway saw that happen, the turbine's last reading stands for it.
  UtcTime retired_at(TurbineId turbine);

  // The first period in [from, to) of which anything is known.
  std::optional<EnergyPeriod> first_period(PeriodLength length, UtcTime from, UtcTime to);

  // Takes another gateway's availability and losses if it saw more, and fills gaps with its spans.
  // A day has no spans, so it is taken whole. Merge days last. With no `gateway`, the period
  // may still grow, and `merged_until` stays as it is.
  void merge(std::optional<std::uint16_t> gateway, PeriodLength length, const EnergyPeriod& theirs,
             UtcTime now);

  // Merges a period of a backup. What that dates well before this log began is taken for an earlier
  // history, whatever its cycles: a rebuilt site may repeat both those and the meter's readings.
  void restore(PeriodLength length, const EnergyPeriod& theirs, UtcTime now);

  // The end of the last period that was merged from that gateway.
  UtcTime merged_until(std::uint16_t gateway, PeriodLength length);

  RecordsByPeer peers();
  void save_peers(const RecordsByPeer& peers);

 private:
  // Where a turbine's spans have got to.
  struct LastReading {
    EnergyReading reading;
    std::optional<EnergySpan> open;    // that the next reading may extend
    std::optional<EnergySpan> outage;  // the last gap since the start that was no step of the clock
    UtcTime::duration stepped{};       // the steps since, that its end has not followed
    std::optional<EnergyStretch> stretch;  // like `open`
  };
  using LastReadings = std::map<TurbineId, LastReading>;

  Database& open();
  void change(const std::function<void(LastReadings&)>& work);
  void record(TurbineId turbine, std::span<const EnergyReading> readings, LastReadings& last);
  void sync_first_readings();
  void record_gap(EnergySpan gap, std::optional<EnergySpan>& outage, UtcTime::duration& stepped);
  std::optional<Cycle> redate_earlier_gaps(EnergySpan& gap);
  void correct(EnergySpan& gap, ClockCorrection correction);
  void forget_spans(TurbineId turbine, const EnergyReading& from, const EnergyReading& to);
  void move_end(EnergySpan& outage, UtcTime::duration by);
  void remove(const EnergySpan& gap);
  void add(PeriodLength length, const EnergyRow& row);
  void book(const EnergySpan& span);
  void save(const EnergySpan& span);
  void save_reading(std::string_view table, TurbineId turbine, const EnergyReading& reading);
  void extend_to(const EnergySpan& theirs, LastReadings& last, UtcTime now);
  bool is_of_earlier_history(const EnergySpan& theirs, const EnergyReading& own,
                             const EnergyReading& newest, UtcTime now);
  bool have_cycles_gone_back(TurbineId turbine, UtcTime from, UtcTime to);
  // Returns the parts that the other gateway had observed.
  std::vector<EnergySpan> fill_gaps(const EnergySpan& theirs, const EnergyReading& newest,
                                    UtcTime now);
  void record_stretches(TurbineId turbine, std::span<const EnergyReading> readings,
                        LastReading& last);
  void forget_stretches_if_whole(TurbineId turbine, UtcTime period);
  void prune(UtcTime now);

  std::filesystem::path file_;
  AccountingRules rules_;
  std::optional<Database> database_;
  std::atomic<std::shared_ptr<WriteAheadLog>> log_;  // of `database_`
  LastReadings last_;                                // as committed
  UtcTime pruned_on_;                                // the day
  std::map<TurbineId, UtcTime> began_;               // before the first restore in this run
  std::size_t synced_turbines_ = 0;
  std::atomic<int> reopenings_ = 0;
};

}  // namespace tidal::gateway
