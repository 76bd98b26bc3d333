// A gateway's energy records on disk: the spans that it observed, and those that it was given.
//
// A span holds the readings at its ends. So whatever a crash or a power cut takes from the file
// becomes a gap, whose energy the next reading brings back, and none is counted twice. Only a
// turbine's first reading is synced here, as nothing would bring that back. A meter can go back
// too, so the recorder also syncs whatever a report is to show.
//
// Every call may wait for the disk, and throws if that fails. The next call tries again.
#pragma once

#include <set>

#include "gateway/energy/span_maker.hpp"
#include "gateway/energy/tables.hpp"

namespace tidal::gateway {

using ReadingsByTurbine = std::map<TurbineId, std::vector<EnergyReading>>;  // oldest first

class EnergyLog {
 public:
  // With an empty path it is kept in memory.
  EnergyLog(std::filesystem::path file, const AccountingRules& rules)
      : file_(std::move(file)), rules_(rules) {}

  // From now on each turbine is judged by its own ratings, and not by those in the rules.
  void follow(const TurbineTypes& types);

  // In a large farm, the spans that have only grown longer are written in turns, over up to ten
  // calls. Call `write_deferred` before reading the log.
  void record(const ReadingsByTurbine& readings, UtcTime now);
  void write_deferred();

  // Returns once all that was recorded or merged would survive a power cut. Any thread may call it.
  void sync() const;

  // How often the file may have lost records, by damage or a failed sync. Any thread may call it.
  [[nodiscard]] int reopenings() const { return reopenings_; }

  // Of the periods that start in [from, to).
  std::vector<EnergyRow> rows(PeriodLength length, UtcTime from, UtcTime to,
                              std::optional<TurbineId> turbine = {});

  // The same without keeping them, in any order. A row may come in several parts, which add up to
  // it.
  void for_each_part(PeriodLength length, UtcTime from, UtcTime to,
                     std::optional<TurbineId> turbine, const EnergyTables::VisitRow& visit);

  // `now`, or for a turbine that is being observed its last reading, since which there is no gap.
  [[nodiscard]] UtcTime counted_until(TurbineId turbine, UtcTime now) const;

  // When any gateway first read the turbine, or else `now`.
  UtcTime first_read_at(TurbineId turbine, UtcTime now);

  void note_retired(TurbineId turbine, UtcTime now);
  // If no gateway saw that happen, the turbine's last reading stands for it.
  UtcTime retired_at(TurbineId turbine);

  // The first records that changed after `mark`. Whoever asks for more until `is_last` has all that
  // this log had when it gave that.
  EnergyChanges changes_after(ChangeMark mark);

  // Adds what the log lacks of these.
  void merge(const EnergyRecords& records);
  // The same for the changes after `mark_of(gateway)`, which then moves on. `reopening` is what
  // `reopenings` was before that mark was read. If it has risen, nothing is merged and this is
  // false.
  bool merge(std::uint16_t gateway, const EnergyChanges& changes, int reopening);

  // How far that gateway's log has been merged.
  ChangeMark mark_of(std::uint16_t gateway);

 private:
  // The last span that a turbine's readings have made.
  struct OpenSpan {
    EnergySpan span;
    bool is_deferred = false;  // the tables have only a shorter version of it
  };

  EnergyTables& open();
  void change(const std::function<void()>& work);
  void sync_first_readings();
  void record(TurbineId turbine, const std::vector<EnergySpan>& spans);
  void write(OpenSpan& open);
  std::int64_t rank_of_own(const EnergySpan& span);
  void add(const EnergyRecords& records);
  void add(const EnergySpan& span, bool is_own);
  [[nodiscard]] AccountingRules rules_for(TurbineId turbine) const;
  void correct_dates();
  void forget_gaps(TurbineId turbine);
  void prune(UtcTime now);
  const std::vector<EnergyGap>& gaps_of(TurbineId turbine);

  std::filesystem::path file_;
  AccountingRules rules_;
  TurbineTypes types_ = one_type(rules_.ratings);
  std::map<TurbineId, std::int32_t> highest_w_;  // of the ratings that each has had before
  std::optional<EnergyTables> tables_;
  std::atomic<std::shared_ptr<WriteAheadLog>> log_;  // of `tables_`
  std::map<TurbineId, SpanMaker> makers_;
  std::map<TurbineId, OpenSpan> open_spans_;
  std::size_t turn_ = 0;  // counts the calls of `record`
  // For every turbine that has covers. None until they are asked for, and after the covers change.
  std::map<TurbineId, std::optional<std::vector<EnergyGap>>> gaps_;
  std::map<TurbineId, MeterRun> put_last_;  // the run that is read, until others become known
  std::set<TurbineId> with_new_covers_;     // whose dates have yet to be checked
  UtcTime pruned_on_;                       // the day
  std::size_t synced_turbines_ = 0;
  std::atomic<int> reopenings_ = 0;
};

}  // namespace tidal::gateway
