#include "gateway/monitoring/history.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/actuator/black_box.hpp"
#include "gateway/http/event_loop.hpp"
#include "gateway/monitoring/events.hpp"

namespace tidal::gateway {
namespace {

using Json = History::Json;
using std::chrono::floor;

// Events are found by time, not by turbine, so that writing them touches few pages.
constexpr std::array<std::string_view, 7> migrations{R"(
  CREATE TABLE trends (step INT, at INT, first INT, means BLOB, PRIMARY KEY (step, at, first));
  CREATE TABLE events (kind TEXT, at INT, turbine INT, cycle INT, details TEXT,
                       PRIMARY KEY (kind, at, turbine)) WITHOUT ROWID;
  CREATE TABLE stops (turbine INT, since INT, cause TEXT, at INT, PRIMARY KEY (turbine, since));
  CREATE TABLE moments (turbine INT, cycle INT, list TEXT, PRIMARY KEY (turbine, cycle));
  CREATE TABLE anchors (cycle INT, at INT);
  CREATE TABLE last_seen (at INT, utc INT))",
                                                     R"(
  ALTER TABLE events ADD COLUMN is_dated INT NOT NULL DEFAULT 1;
  ALTER TABLE stops ADD COLUMN is_dated INT NOT NULL DEFAULT 1)",
                                                     R"(
  ALTER TABLE stops ADD COLUMN reason TEXT NOT NULL DEFAULT '';
  CREATE TABLE signals (turbine INT, cycle INT, fields TEXT, PRIMARY KEY (turbine, cycle)))",
                                                     R"(
  ALTER TABLE stops ADD COLUMN counted_from INT NOT NULL DEFAULT 0;
  CREATE TABLE unit_anchors (turbine INT, generation INT, cycle INT, at INT,
                             PRIMARY KEY (turbine, generation)))",
                                                     R"(
  CREATE TABLE moment_packs (texts_so_far INTEGER PRIMARY KEY, turbine INT, first INT, last INT,
                             cycles BLOB, texts BLOB);
  CREATE TABLE signal_packs (texts_so_far INTEGER PRIMARY KEY, turbine INT, first INT, last INT,
                             cycles BLOB, texts BLOB);
  CREATE INDEX moment_packs_by_cycle ON moment_packs (turbine, last);
  CREATE INDEX signal_packs_by_cycle ON signal_packs (turbine, last))", StoredRecordings::schema, SignalTrends::schema};

constexpr std::int64_t fewest_stops_kept = 4'000;
constexpr std::int64_t stops_kept_per_turbine = 4;
constexpr std::int64_t stops_shown = 1'000;
constexpr std::int64_t anchors_kept = 100'000;
constexpr Duration pruning_period = 1min;
constexpr Duration sync_period = 10s;

// The newest second may not be written yet, and must not pass for a gap.
constexpr HistoryTime writing_lag = 300ms;

void prune(Database& database, std::size_t turbines) {
  const std::int64_t stops_kept =
      std::max(fewest_stops_kept, stops_kept_per_turbine * static_cast<std::int64_t>(turbines));
  prune_trends(database);
  SignalTrends::prune(database);
  prune_events(database);
  const auto keep_newest = [&](const char* table, std::int64_t rows) {
    database.execute(
        fmt::format("DELETE FROM {0} WHERE rowid <= (SELECT max(rowid) FROM {0}) - ?", table),
        rows);
  };
  keep_newest("stops", stops_kept);
  keep_newest("moment_packs", stops_kept * BlackBox::entries_per_stop);
  keep_newest("signal_packs", stops_kept * BlackBox::entries_per_stop);
  keep_newest("anchors", anchors_kept);
  keep_newest("unit_anchors", anchors_kept);
}

Json column_of(const Trend& trend, Quantity quantity) {
  Json column = Json::array();
  for (const Readings& means : trend.means) {
    const float mean = means.at(static_cast<std::size_t>(quantity));
    column.push_back(is_gap(means) || std::isnan(mean) ? Json{} : Json(std::llround(mean)));
  }
  return column;
}

TrendQuery trend_query(const HistoryQuery& query, std::size_t series, const Timeline& timeline,
                       const ClockReadings& now) {
  const HistoryTime written = timeline.present(now) - writing_lag;
  return {.series = series,
          .from = floor<Seconds>(timeline.of(query.from, now)),
          .to = floor<Seconds>(std::min(timeline.of(query.to, now), written)),
          .now = floor<Seconds>(written),
          .most_points = query.most_points};
}

}  // namespace

History::OpenFile::OpenFile(const std::filesystem::path& file, const ClockReadings& now)
    : database(Database::open_or_replace(file, migrations)), timeline(database, now) {}

History::OpenFile& History::open(const ClockReadings& now) {
  return open_ ? *open_ : open_.emplace(file_, now);
}

bool History::record(HistoryBatch batch) try {
  const Timeline& timeline = open(batch.clocks).timeline;
  const auto second_of = [&](const HistoryBatch& it) {
    return floor<Seconds>(timeline.present(it.clocks));
  };
  std::vector<HistoryBatch> complete;
  if (!unwritten_.empty() && second_of(unwritten_.back()) != second_of(batch)) {
    complete = std::exchange(unwritten_, {});
  }
  unwritten_.push_back(std::move(batch));
  if (complete.empty()) return false;
  write(std::move(complete));
  return true;
} catch (const DiskError& error) {
  // The next opening renames a damaged file.
  if (error.is_damage() || (open_ && open_->database.needs_reopening())) open_.reset();
  throw;
}

void History::write(std::vector<HistoryBatch> batches) {
  const ClockReadings now = batches.back().clocks;
  Database& database = open(now).database;
  Timeline& timeline = open(now).timeline;
  UnitAnchors& anchors = open(now).anchors;
  timeline.revise_downtime(now);
  const auto place_of = [&](const HistoryBatch& batch, TurbineId turbine,
                            Cycle cycle) -> HistoryPlace {
    const auto apart = batch.units_apart.find(turbine);
    const std::optional<HistoryTime> at = apart != batch.units_apart.end()
                                              ? timeline.of(cycle, apart->second, batch.clocks)
                                              : timeline.of(cycle, now);
    return {at.value_or(timeline.present(now)), at.has_value()};
  };
  ClockReadings heard = now;
  if (!batches.back().is_cycle_heard) heard.cycle = {};
  database.transaction([&] {
    timeline.record(heard, batches.back().last_cold_start);
    std::vector<std::vector<Readings>> snapshots;
    BlackBoxTexts black_boxes;
    for (HistoryBatch& batch : batches) {
      if (batch.types) types_ = batch.types;
      snapshots.push_back(std::move(batch.readings));
      for (const TurbineEvent& event : batch.events) {
        record_event(database, event, place_of(batch, event.turbine, event.cycle));
      }
      for (const auto& [turbine, latch] : batch.stops) {
        const HistoryPlace place = anchors.place_of_stop(turbine, latch.since, batch);
        const SignalCatalog& catalog = types_->of(turbine).signals;
        if (recordings(now).await_stop(turbine, latch, catalog, place)) ++new_stops_;
        record_stop(database, turbine, latch, catalog, place);
      }
      black_boxes.add(batch, *types_);
    }
    black_boxes.record(database);
    anchors.record(batches.back());
    record_second(database, floor<Seconds>(timeline.present(now)), snapshots);
    const auto sampled =
        std::ranges::find_if(batches, [](auto& it) { return it.declared.has_value(); });
    if (sampled != batches.end())
      signal_trends_.record(database, floor<Seconds>(timeline.present(now)), *sampled->declared);
    if (now.local < prune_at_) return;
    prune_at_ = now.local + pruning_period;
    prune(database, snapshots.back().size());
    recordings(now).prune(snapshots.back().size());
  });
  const auto records_a_stop = [](const HistoryBatch& it) {
    return !it.stops.empty() || !it.black_box.empty();
  };
  if (now.local < sync_at_ && std::ranges::none_of(batches, records_a_stop)) return;
  sync_at_ = now.local + sync_period;
  database.sync();
}

Json History::history(const HistoryQuery& query, const ClockReadings& now) {
  auto& [database, timeline, anchors] = open(now);
  const HistoryTime from = timeline.of(query.from, now);
  const HistoryTime to = timeline.of(query.to, now);
  const Trend trend = read_trend(
      database, trend_query(query, query.turbine ? *query.turbine + 1U : 0U, timeline, now));
  Json json{{"step_ms", HistoryTime{trend.step}.count()},
            {"utc_ms", Json::array()},
            {"flow_mm_s", column_of(trend, Quantity::flow)},
            {"power_w", column_of(trend, Quantity::power)},
            {"power_limit_w", column_of(trend, Quantity::power_limit)}};
  for (std::int64_t point = 0; point < std::ssize(trend.means); ++point) {
    json["utc_ms"].push_back(timeline.utc_ms(trend.first + trend.step * point, now));
  }
  if (!query.turbine) {
    json["commanded"] = column_of(trend, Quantity::commanded);
    return json;
  }
  json["turbine"] = *query.turbine;
  json["speed_urad_s"] = column_of(trend, Quantity::speed);
  json["pitch_mdeg"] = column_of(trend, Quantity::pitch);
  json.update(read_events(database, {*query.turbine, from, to}, timeline, now));
  return json;
}

Json History::signal_history(const HistoryQuery& query, const SignalCatalog& catalog,
                             const ClockReadings& now) {
  auto& [database, timeline, anchors] = open(now);
  const TurbineId turbine = query.turbine.value_or(0);
  auto [json, times] =
      SignalTrends::read(database, trend_query(query, turbine, timeline, now), catalog);
  json["turbine"] = turbine;
  json["utc_ms"] = Json::array();
  for (const Seconds at : times) json["utc_ms"].push_back(timeline.utc_ms(at, now));
  return std::move(json);
}

Json History::stops(std::optional<TurbineId> turbine, const ClockReadings& now) {
  Json stops = select_stops(turbine, std::nullopt, now);
  const bool has_more = std::ssize(stops) > stops_shown;
  if (has_more) stops.erase(stops.size() - 1);
  return {{"stops", stops}, {"more", has_more}};
}

Json History::stop(TurbineId turbine, Cycle since, const ClockReadings& now) {
  const Json found = select_stops(turbine, since.value, now);
  if (found.empty()) return nullptr;
  Json json = found.front();
  json["cycle_us"] = now.cycle_length / 1us;
  json.update(read_recording(open(now).database, turbine, since, now.cycle_length));
  return json;
}

Json History::select_stops(std::optional<TurbineId> turbine, std::optional<std::uint64_t> since,
                           const ClockReadings& now) {
  auto& [database, timeline, anchors] = open(now);
  Json list = Json::array();
  for (const auto& [id, cycle, cause, at, is_dated, reason] :
       database.query<TurbineId, std::uint64_t, std::string, std::int64_t, bool, std::string>(
           "SELECT turbine, since, cause, at, is_dated, reason FROM stops "
           "WHERE turbine = coalesce(?, turbine) AND "
           "since = coalesce(?, since) ORDER BY at DESC LIMIT ?",
           turbine, since, stops_shown + 1)) {
    list.push_back({{"id", fmt::format("{}-{}", id, cycle)},
                    {"turbine", id},
                    {"since", cycle},
                    {"cause", cause}});
    if (!reason.empty()) list.back()["reason"] = reason;
    put_date(list.back(), timeline.utc_ms(HistoryTime{at}, now), is_dated);
  }
  return list;
}

StoredRecordings History::recordings(const ClockReadings& now) {
  return {open(now).database, open(now).timeline, now};
}

Json History::time_of(Cycle cycle, const ClockReadings& now) {
  const Timeline& timeline = open(now).timeline;
  const std::optional<HistoryTime> at = timeline.of(cycle, now);
  return {{"cycle", cycle.value}, {"utc_ms", at ? Json(timeline.utc_ms(*at, now)) : Json{}}};
}

void Historian::record(HistoryBatch batch) {
  if (worker_.backlog() >= most_jobs) {
    is_failing_ = true;
    return;
  }
  auto write = [this, batch = std::move(batch)]() mutable {
    return history_.record(std::move(batch));
  };
  worker_.run(
      std::move(write), [this](bool has_written) { is_failing_ = is_failing_ && !has_written; },
      [this](const std::string& why) {
        if (!std::exchange(is_failing_, true)) log_error("history is failing: " + why);
      });
}

}  // namespace tidal::gateway
