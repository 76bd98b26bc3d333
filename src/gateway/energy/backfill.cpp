#include "gateway/energy/backfill.hpp"

#include <nlohmann/json.hpp>

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// Long enough after a period's end for every gateway to have written it.
constexpr auto settling_time = 15s;
constexpr Duration lookup_time = 50ms;
constexpr Duration retry_period = 5s;
constexpr int quick_retries = 3;

// A question is [gateway, length_s, from_utc_ms, to_utc_ms], and its answer a list of these.
using SentRow = std::tuple<std::int64_t, TurbineId, EnergyTotals::Columns>;

std::string to_message(const std::vector<EnergyRow>& rows) {
  Json list = Json::array();
  for (const EnergyRow& row : rows) {
    list.push_back(SentRow{milliseconds_of(row.start), row.turbine, row.totals.columns()});
  }
  return list.dump();
}

std::vector<EnergyRow> rows_in(const std::string& message) {
  std::vector<EnergyRow> rows;
  for (const auto& [start_ms, turbine, columns] :
       Json::parse(message).get<std::vector<SentRow>>()) {
    rows.push_back({UtcTime{1ms * start_ms}, turbine, EnergyTotals::of(columns)});
  }
  return rows;
}

}  // namespace

EnergyBackfill::EnergyBackfill(EnergyRecorder& recorder, EventLoop& loop, PeerTransport transport,
                               std::uint16_t own_index, std::size_t gateways)
    : recorder_(recorder), loop_(loop), transport_(std::move(transport)), own_index_(own_index) {
  for (std::uint16_t gateway = 0; transport_ && gateway < gateways; ++gateway) {
    if (gateway == own_index) continue;
    // Not at once: a gateway that has just started has more urgent things to ask.
    for (const PeriodLength length : {ten_minutes, one_day}) {
      sources_.push_back({.gateway = gateway, .length = length, .due = loop.now() + retry_period});
    }
  }
}

// A recent day is the sum of its ten-minute periods, so only older days are copied as days.
void EnergyBackfill::advance() {
  for (BackfillSource& source : sources_) {
    if (loop_.now() < source.due) continue;
    const UtcTime detailed = first_detailed_day(loop_.utc());
    const bool is_days = source.length == one_day;
    const UtcTime from = is_days ? UtcTime{} : detailed;
    const UtcTime to =
        is_days ? detailed : start_of_period(loop_.utc() - settling_time, ten_minutes);
    source.due = loop_.now() + retry_period;
    if (to == source.asked_until || !recorder_.has_room()) continue;
    source.due = LocalTime::max();
    recorder_.with_log(
        [source](EnergyLog& log) { return log.merged_until(source.gateway, source.length); },
        [this, &source, from, to](UtcTime merged) { ask(source, std::max(from, merged), to); },
        retry_later(source));
  }
}

void EnergyBackfill::ask(BackfillSource& source, UtcTime from, UtcTime to) {
  const Json question{own_index_, source.length.count(), milliseconds_of(from),
                      milliseconds_of(to)};
  transport_(source.gateway, std::string{prefix} + question.dump(),
             [this, &source, to](const std::string& reply) { take(source, to, reply); });
}

void EnergyBackfill::take(BackfillSource& source, UtcTime to, const std::string& reply) {
  if (reply.empty()) {
    source.empty_replies = (source.empty_replies + 1) % (quick_retries + 1);
    source.due = loop_.now() + (source.empty_replies == 0 ? retry_period : lookup_time);
    return;
  }
  source.empty_replies = 0;
  const auto merge = [source, reply](EnergyLog& log) {
    const std::vector<EnergyRow> rows = rows_in(reply);
    if (!rows.empty()) log.merge(source.gateway, source.length, rows);
    if (rows.empty() && source.length == ten_minutes) log.share_out_surplus();
    return rows.empty();
  };
  const auto merged = [this, &source, to](bool was_last) {
    if (was_last) source.asked_until = to;
    source.due = loop_.now();
  };
  recorder_.with_log(merge, merged, retry_later(source));
}

Worker::Failed EnergyBackfill::retry_later(BackfillSource& source) {
  return [this, &source](const std::string&) { source.due = loop_.now() + retry_period; };
}

std::string EnergyBackfill::answer(std::string_view message) try {
  const auto [gateway, length_s, from_ms, to_ms] =
      Json::parse(message.substr(prefix.size()))
          .get<std::tuple<std::uint16_t, std::int64_t, std::int64_t, std::int64_t>>();
  auto& last = answers_[{gateway, length_s}];
  if (last.first == message) return last.second.empty() ? "" : std::exchange(last, {}).second;
  // The other gateway asks for each period only once, so its rows must not be about to grow.
  if (!recorder_.has_room() || !recorder_.is_up_to_date()) return {};
  last = {std::string{message}, ""};
  recorder_.with_log(
      [length = 1s * length_s, from = UtcTime{1ms * from_ms}, to = UtcTime{1ms * to_ms}](
          EnergyLog& log) { return to_message(log.first_period(length, from, to)); },
      [&last, question = last.first](const std::string& found) {
        if (last.first == question) last.second = found;
      },
      [&last](const std::string&) { last = {}; });
  return {};
} catch (const Json::exception&) {
  return {};
}

}  // namespace tidal::gateway
