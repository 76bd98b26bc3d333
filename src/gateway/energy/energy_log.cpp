#include "gateway/energy/energy_log.hpp"

#include <algorithm>

#include "gateway/energy/dated_rows.hpp"
#include "gateway/energy/wrong_clock.hpp"
#include "os/store.hpp"

namespace tidal::gateway {
namespace {

// Ten-minute periods are kept for so many days that have any, whatever the wall clock says.
constexpr int least_detailed_days = 33;

// So many changes hold up no reading for long. Each turbine's newest span changes every second, so
// a copy ends only if it has room for all of those besides.
constexpr std::size_t changes_at_once = 2'000;

// Each correction leaves one clock fewer. The bound is for dates that no clock could have given.
constexpr int most_corrections = 16;

// Writing a span takes 25 microseconds. A crash loses the deferred part of one, which becomes a gap
// unless another gateway saw that time.
constexpr std::size_t spans_in_a_turn = 400;
constexpr std::size_t most_turns = 10;
constexpr std::size_t turbines_side_by_side = 50;  // whose rows share pages, and so a turn

bool is_longer_version(const EnergySpan& span, const EnergySpan& before) {
  return span.run.id == before.run.id && span.from.cycle == before.from.cycle &&
         span.from.at == before.from.at && before.cycles() > 0 && span.cycles() > before.cycles();
}

}  // namespace

EnergyTables& EnergyLog::open() {
  if (tables_ && !tables_->database().needs_reopening()) return *tables_;
  tables_.reset();
  if (log_.load()) ++reopenings_;
  EnergyTables tables{file_};
  convert_old_readings(tables);
  makers_.clear();
  open_spans_.clear();
  put_last_.clear();
  gaps_.clear();
  synced_turbines_ = 0;
  for (const auto& [turbine] : tables.database().query<TurbineId>("SELECT turbine FROM runs")) {
    gaps_.try_emplace(turbine);
  }
  log_ = tables.database().log();
  return tables_.emplace(std::move(tables));
}

void EnergyLog::sync() const {
  if (file_.empty()) return;
  const std::shared_ptr<WriteAheadLog> log = log_;
  if (!log) throw DiskError(file_.string() + " is not open", false);
  log->sync();
}

void EnergyLog::change(const std::function<void()>& work) try {
  open().change(work);
} catch (const DiskError& error) {
  put_last_.clear();
  open_spans_.clear();                     // a span that still grows is given whole again
  if (error.is_damage()) tables_.reset();  // the next opening renames it
  throw;
}

// What a meter counted in a gap may be from before a derating, so the highest rating stays.
void EnergyLog::follow(const TurbineTypes& types) {
  for (const auto& [turbine, maker] : makers_)
    highest_w_[turbine] = rules_for(turbine).ratings.power_w;
  types_ = types;
  for (auto& [turbine, maker] : makers_) maker.follow(rules_for(turbine));
  for (auto& [turbine, gaps] : gaps_) gaps.reset();
}

AccountingRules EnergyLog::rules_for(TurbineId turbine) const {
  AccountingRules rules = rules_;
  rules.ratings = types_.of(turbine).ratings;
  if (const auto earlier = highest_w_.find(turbine); earlier != highest_w_.end())
    rules.ratings.power_w = std::max(rules.ratings.power_w, earlier->second);
  return rules;
}

void EnergyLog::record(const ReadingsByTurbine& readings, UtcTime now) {
  const UtcTime today = start_of_period(now, one_day);
  const std::size_t turns =
      std::clamp<std::size_t>(makers_.size() / spans_in_a_turn, 1, most_turns);
  ++turn_;
  change([&] {
    for (const auto& [turbine, added] : readings) {
      SpanMaker& maker = makers_.try_emplace(turbine, turbine, rules_for(turbine)).first->second;
      record(turbine, maker.take(added));
    }
    for (auto& [turbine, open] : open_spans_) {
      if (turbine / turbines_side_by_side % turns == turn_ % turns) write(open);
    }
    correct_dates();
    if (today != pruned_on_) prune(now);
  });
  pruned_on_ = today;
  sync_first_readings();
}

// Only growth is deferred. A span that begins or ends is written at once.
void EnergyLog::record(TurbineId turbine, const std::vector<EnergySpan>& spans) {
  OpenSpan& open = open_spans_[turbine];
  for (const EnergySpan& span : spans) {
    const bool has_grown = is_longer_version(span, open.span);
    if (!has_grown) write(open);
    open = {span, true};
    if (!has_grown) write(open);
  }
}

void EnergyLog::write(OpenSpan& open) {
  if (!std::exchange(open.is_deferred, false)) return;
  if (!open.span.run.is_unchecked()) open.span.run.rank = rank_of_own(open.span);
  add(open.span, /*is_own=*/true);
}

void EnergyLog::write_deferred() {
  if (std::ranges::none_of(open_spans_, [](const auto& each) { return each.second.is_deferred; }))
    return;
  change([&] {
    for (auto& [turbine, open] : open_spans_) write(open);
    correct_dates();
  });
}

// This includes those that were found in the file, which a crash may have left unsynced.
void EnergyLog::sync_first_readings() {
  if (file_.empty() || gaps_.size() == synced_turbines_) return;
  open().database().sync();
  const std::filesystem::path folder = absolute(file_).parent_path();
  if (!os::sync_folder_and_path(folder)) {
    throw DiskError(folder.string() + " cannot be synced", false);
  }
  synced_turbines_ = gaps_.size();
}

std::int64_t EnergyLog::rank_of_own(const EnergySpan& span) {
  MeterRun& last = put_last_[span.turbine];
  if (last.id != span.run.id) {
    last = {.id = span.run.id, .rank = tables_->put_last(span.turbine, span.run.id, span.from.at)};
    forget_gaps(span.turbine);
  }
  return last.rank;
}

void EnergyLog::forget_gaps(TurbineId turbine) { gaps_[turbine].reset(); }

void EnergyLog::add(const EnergySpan& span, bool is_own) {
  EnergyTables& tables = *tables_;
  bool has_new_covers = tables.note_run(span.turbine, span.run);
  if (has_new_covers && !is_own) put_last_.erase(span.turbine);
  const SpanChanges changes = overlay(
      tables.spans_around(span.turbine, span.run.id, span.from.cycle, span.to.cycle), span, is_own);
  for (const EnergySpan& each : changes.removed) tables.remove(each);
  for (const EnergySpan& each : changes.added) tables.add(each);
  for (const EnergySpan& each : changes.newly_covered) {
    // No gap depends on how far the run that is being read has got.
    has_new_covers |= !tables.cover(each) || !is_own;
  }
  if (!has_new_covers && gaps_.contains(span.turbine)) return;
  forget_gaps(span.turbine);
  with_new_covers_.insert(span.turbine);
}

void EnergyLog::add(const EnergyRecords& records) {
  for (const auto& [turbine, at] : records.retirements) tables_->note_retired(turbine, at);
  for (const Succession& each : records.successions) {
    if (tables_->add(each) && gaps_.contains(each.turbine)) forget_gaps(each.turbine);
  }
  for (const DatedRow& row : records.dated_rows) merge_dated_row(*tables_, row);
  for (const EnergySpan& span : records.spans) {
    if (span.run.id != MeterRun::dated_id) {
      add(span, /*is_own=*/false);
    } else if (merge_last_dated_reading(*tables_, span)) {
      forget_gaps(span.turbine);
    }
  }
}

void EnergyLog::correct_dates() {
  EnergyTables& tables = *tables_;
  for (const TurbineId turbine : std::exchange(with_new_covers_, {})) {
    for (int count = 0; count < most_corrections; ++count) {
      const std::vector<MisdatedCover> found = find_misdated(tables.covers(turbine));
      if (found.empty()) break;
      forget_gaps(turbine);
      for (const auto& [cover, by] : found) {
        for (const EnergySpan& span :
             tables.spans_around(turbine, cover.run.id, cover.from.cycle, cover.to.cycle)) {
          if (span.from.cycle < cover.from.cycle || span.to.cycle > cover.to.cycle) continue;
          tables.remove(span);
          tables.add(span.redated(by));
        }
        tables.remove(turbine, cover);
        tables.cover(EnergySpan{turbine, cover.run, cover.from, cover.to}.redated(by));
      }
    }
  }
}

void EnergyLog::prune(UtcTime now) {
  const auto oldest_kept = tables_->database().query<std::int64_t>(
      "SELECT DISTINCT start_ms FROM totals WHERE length_s = ? ORDER BY start_ms DESC "
      "LIMIT 1 OFFSET ?",
      one_day.count(), least_detailed_days - 1);
  if (oldest_kept.empty()) return;
  tables_->drop_detail(
      std::min(UtcTime{1ms * std::get<0>(oldest_kept.front())}, first_detailed_day(now)));
}

const std::vector<EnergyGap>& EnergyLog::gaps_of(TurbineId turbine) {
  std::optional<std::vector<EnergyGap>>& gaps = gaps_.at(turbine);
  if (!gaps)
    gaps = gaps_between(tables_->covers(turbine), tables_->successions(turbine),
                        rules_for(turbine).ratings);
  return *gaps;
}

void EnergyLog::for_each_part(PeriodLength length, UtcTime from, UtcTime to,
                              std::optional<TurbineId> turbine,
                              const EnergyTables::VisitRow& visit) {
  open().for_each_total(length, from, to, turbine, visit);
  for (const auto& each : gaps_) {
    const TurbineId id = each.first;
    if (turbine.value_or(id) != id) continue;
    for (const EnergyGap& gap : gaps_of(id)) {
      for (const auto& [start, totals] : spread(gap.totals(), gap.from, gap.to, length, from, to)) {
        visit({start, id, totals});
      }
    }
  }
}

std::vector<EnergyRow> EnergyLog::rows(PeriodLength length, UtcTime from, UtcTime to,
                                       std::optional<TurbineId> turbine) {
  std::map<TurbineId, std::map<UtcTime, EnergyTotals>> all;
  for_each_part(length, from, to, turbine,
                [&](const EnergyRow& part) { all[part.turbine][part.start] += part.totals; });
  std::vector<EnergyRow> rows;
  for (const auto& [id, by_period] : all) {
    for (const auto& [start, totals] : by_period) rows.push_back({start, id, totals});
  }
  return rows;
}

UtcTime EnergyLog::counted_until(TurbineId turbine, UtcTime now) const {
  const auto found = makers_.find(turbine);
  if (found == makers_.end()) return now;
  const std::optional<EnergyReading>& last = found->second.last_reading();
  const bool is_seen = last && (now - last->at) / 1ms <= rules_.longest_observed / 1ms;
  return is_seen ? std::min(last->at, now) : now;
}

void EnergyLog::note_retired(TurbineId turbine, UtcTime now) {
  change([&] { tables_->note_retired(turbine, now); });
}

// Of the days before format 14, a new disk gets only the totals.
UtcTime EnergyLog::first_read_at(TurbineId turbine, UtcTime now) {
  const auto [first_ms] = open().database().query<std::optional<std::int64_t>>(
      "SELECT min(from_ms) FROM (SELECT from_ms FROM covers WHERE turbine = ?1 UNION ALL SELECT "
      "from_ms FROM dated_times WHERE turbine = ?1)",
      turbine)[0];
  const UtcTime first = first_ms ? UtcTime{1ms * *first_ms} : now;
  const std::vector<EnergyRow> days = rows(one_day, {}, start_of_period(first, one_day), turbine);
  if (days.empty()) return first;
  return days.front().start + one_day - 1ms * days.front().totals.observed_ms();
}

UtcTime EnergyLog::retired_at(TurbineId turbine) {
  const auto [utc_ms] = open().database().query<std::int64_t>(
      "SELECT coalesce((SELECT utc_ms FROM retirements WHERE turbine = ?1), (SELECT max(to_ms) "
      "FROM covers WHERE turbine = ?1), 0)",
      turbine)[0];
  return UtcTime{1ms * utc_ms};
}

EnergyChanges EnergyLog::changes_after(ChangeMark mark) {
  EnergyTables& tables = open();
  return tables.changes_after(mark, changes_at_once + 2 * gaps_.size());
}

void EnergyLog::merge(const EnergyRecords& records) {
  change([&] {
    add(records);
    correct_dates();
  });
}

bool EnergyLog::merge(std::uint16_t gateway, const EnergyChanges& changes, int reopening) {
  change([&] {
    if (reopening != reopenings_) return;
    add(changes.records);
    if (changes.is_last) correct_dates();
    tables_->database().execute("INSERT OR REPLACE INTO marks VALUES (?, ?, ?)", gateway,
                                changes.reached.opening, changes.reached.change);
  });
  return reopening == reopenings_;
}

ChangeMark EnergyLog::mark_of(std::uint16_t gateway) {
  const auto found = open().database().query<std::int64_t, std::int64_t>(
      "SELECT opening, change FROM marks WHERE gateway = ?", gateway);
  if (found.empty()) return {};
  return {std::get<0>(found.front()), std::get<1>(found.front())};
}

}  // namespace tidal::gateway
