// The tables of energy.db. Every call may wait for the disk, and throws if that fails.
//
//   spans, runs   what gateways observed (spans.hpp)
//   successions   which runs are proven to follow which (gaps.hpp)
//   dated         what was recorded before format 14 (dated_rows.hpp)
//   totals        the sums of both by period, which is what a report reads
//   covers        which cycles the spans have, from which the gaps follow (gaps.hpp)
//   openings      when the file was opened, and `marks`, how far other logs have been copied
#pragma once

#include "gateway/energy/gaps.hpp"
#include "gateway/energy/records.hpp"
#include "gateway/store/database.hpp"

namespace tidal::gateway {

class EnergyTables {
 public:
  explicit EnergyTables(const std::filesystem::path& file);

  Database& database() { return database_; }

  // All of `work` or, if it throws, none. Only `work` may call what writes.
  void change(const std::function<void()>& work);

  // The records that changed after `mark`, but at most `most`.
  EnergyChanges changes_after(ChangeMark mark, std::size_t most);

  // Those of a run that overlap or touch these cycles, in order.
  std::vector<EnergySpan> spans_around(TurbineId turbine, std::int64_t run, Cycle from, Cycle to);
  // These two keep the totals in step, but not the covers.
  void add(const EnergySpan& span);
  void remove(const EnergySpan& span);
  // Folds the spans that end before `until`, and drops the ten-minute periods before it.
  void drop_detail(UtcTime until);

  // Notes the run, or raises its rank to this one's. True if that changed anything.
  bool note_run(TurbineId turbine, const MeterRun& run);
  // Notes that the run follows all of the turbine's others, and returns the rank that says so.
  std::int64_t put_last(TurbineId turbine, std::int64_t run, UtcTime date);
  bool add(const Succession& succession);                  // false if it is known
  std::vector<Succession> successions(TurbineId turbine);  // in order of their earlier runs

  std::vector<Cover> covers(TurbineId turbine);  // in order of rank, run and cycle
  // Adds cycles that no cover has. True if they only extend the last cover of their run.
  bool cover(const EnergySpan& span);
  void add(TurbineId turbine, const Cover& cover);
  void remove(TurbineId turbine, const Cover& cover);

  std::optional<DatedRow> dated_row(PeriodLength length, UtcTime start, TurbineId turbine);
  void replace(const std::optional<DatedRow>& before, const DatedRow& after);

  void note_retired(TurbineId turbine, UtcTime at);

  // Of the periods that start in [from, to).
  using VisitRow = std::function<void(const EnergyRow&)>;
  void for_each_total(PeriodLength length, UtcTime from, UtcTime to,
                      std::optional<TurbineId> turbine, const VisitRow& visit);

 private:
  std::int64_t next_change();
  void insert(const EnergySpan& span);
  void erase(const EnergySpan& span);
  void book(const EnergySpan& span, double sign);
  void write_totals();

  Database database_;
  std::int64_t last_change_ = 0;
  bool has_noted_opening_ = false;
  // What the transaction has yet to add, by length, start and turbine.
  std::map<std::tuple<PeriodLength, UtcTime, TurbineId>, EnergyTotals> unwritten_totals_;
};

}  // namespace tidal::gateway
