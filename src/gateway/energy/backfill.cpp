#include "gateway/energy/backfill.hpp"

#include <nlohmann/json.hpp>

#include "gateway/energy/period_message.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// Long enough after a period's end for every gateway to have written it.
constexpr auto settling_time = 15s;
// The same for the gateway that answers, whose clock may be a little behind.
constexpr auto least_settling_time = 5s;
constexpr Duration lookup_time = 50ms;
constexpr Duration retry_period = 5s;
constexpr int quick_retries = 3;

// A question is [gateway, length_s, from_utc_ms, to_utc_ms], and a sweep's has `true` after those.
// Its answer is as in period_message.hpp.

// A recent day is the sum of its ten-minute periods, so only older days are copied as days.
UtcTime end_of_copying(PeriodLength length, UtcTime now, UtcTime::duration settling) {
  return length == one_day ? first_detailed_day(now) : start_of_period(now - settling, ten_minutes);
}

}  // namespace

EnergyBackfill::EnergyBackfill(EnergyRecorder& recorder, EventLoop& loop, PeerTransport transport,
                               const Ledger& ledger, const Ledger& trail)
    : recorder_(recorder),
      loop_(loop),
      transport_(std::move(transport)),
      ledger_(ledger),
      trail_(trail) {
  for (const LedgerPeer& peer : ledger.peers()) {
    sweeps_.push_back({.peer = &peer, .due = loop.now()});
    for (const PeriodLength length : {ten_minutes, one_day}) {
      sources_.push_back(
          {.gateway = peer.gateway(), .length = length, .due = loop.now() + retry_period});
    }
  }
}

bool EnergyBackfill::is_done(const Sweep& sweep) const {
  return sweep.is_synced && sweep.parting == sweep.peer->partings() &&
         sweep.reopening == recorder_.reopenings();
}

bool EnergyBackfill::has_all_of(std::uint16_t gateway) const {
  return std::ranges::any_of(sweeps_, [&](const Sweep& sweep) {
    return sweep.peer->gateway() == gateway && is_done(sweep);
  });
}

bool EnergyBackfill::is_complete() const {
  return std::ranges::all_of(sweeps_, [&](const Sweep& sweep) {
    return is_done(sweep) || sweep.peer->is_leaving() ||
           !ledger_.is_in_touch(sweep.peer->gateway());
  });
}

void EnergyBackfill::advance(Sweep& sweep) {
  if (loop_.now() < sweep.due || is_done(sweep)) return;
  if (!ledger_.is_in_touch(sweep.peer->gateway()) || !recorder_.has_room()) return;
  if (const int reopening = recorder_.reopenings(); sweep.reopening != reopening) {
    sweep = {.peer = sweep.peer, .reopening = reopening};
  }
  if (sweep.parting != sweep.peer->partings()) {
    UtcTime& until = sweep.copied_until[ten_minutes];
    until = std::min(until, end_of_copying(ten_minutes, sweep.began, settling_time));
    sweep = {sweep.peer,  sweep.peer->partings(), sweep.reopening, recorder_.utc(),
             ten_minutes, sweep.copied_until};
  }
  sweep.due = LocalTime::max();
  if (auto period = std::exchange(sweep.unmerged, {})) return merge(sweep, std::move(*period));
  recorder_.with_log(
      [gateway = sweep.peer->gateway(), length = sweep.length](EnergyLog& log) {
        return log.merged_until(gateway, length);
      },
      [this, &sweep](UtcTime merged) { ask(sweep, merged); }, retry_later(sweep.due));
}

void EnergyBackfill::ask(Sweep& sweep, UtcTime merged) {
  const bool is_days = sweep.length == one_day;
  const UtcTime to = end_of_copying(sweep.length, sweep.began, -ten_minutes);
  UtcTime from = is_days ? UtcTime{} : first_detailed_day(sweep.began);
  // A mark in the future was made while the clocks were ahead.
  for (const UtcTime mark : {merged, sweep.copied_until[sweep.length]}) {
    if (mark <= to) from = std::max(from, mark);
  }
  if (from == to) return take(sweep, std::nullopt);
  const Json question{ledger_.own_gateway(), sweep.length.count(), milliseconds_of(from),
                      milliseconds_of(to), true};
  const auto replied = [this, &sweep](const std::string& reply) {
    if (reply.empty()) {
      sweep.due = loop_.now() + lookup_time;
      return;
    }
    recorder_.with_log(
        [reply](EnergyLog&) { return period_in(reply); },
        [this, &sweep](std::optional<EnergyPeriod> period) { take(sweep, std::move(period)); },
        retry_later(sweep.due));
  };
  transport_(sweep.peer->gateway(), std::string{prefix} + question.dump(), replied);
}

// A period that is still running waits until our own readings have passed the other gateway's, or
// the time between the two would be booked twice.
void EnergyBackfill::take(Sweep& sweep, std::optional<EnergyPeriod> period) {
  if (period) {
    const bool is_settled =
        period->start < end_of_copying(sweep.length, recorder_.utc(), settling_time);
    sweep.due = loop_.now() + (is_settled ? 0s : recorder_.longest_lag());
    sweep.unmerged = std::move(period);
  } else if (std::exchange(sweep.length, one_day) != one_day) {
    sweep.due = loop_.now();
  } else {
    const auto synced = [this, &sweep] {
      sweep.is_synced = true;
      sweep.due = loop_.now();
    };
    recorder_.after_sync(synced, retry_later(sweep.due));
  }
}

void EnergyBackfill::merge(Sweep& sweep, EnergyPeriod period) {
  const auto merged = [this, &sweep, end = period.start + sweep.length] {
    sweep.copied_until[sweep.length] = end;
    sweep.due = loop_.now();
  };
  recorder_.with_log([length = sweep.length, period = std::move(period), now = recorder_.utc()](
                         EnergyLog& log) { log.merge(std::nullopt, length, period, now); },
                     merged, retry_later(sweep.due));
}

void EnergyBackfill::note_losses() {
  for (const LedgerPeer& peer : trail_.peers()) {
    const LedgerProgress& progress = peer.progress();
    if (!peer.has_replied() || progress.is_unread) continue;
    PeerRecords& records = peers_[peer.gateway()];
    const LogId last = std::exchange(records.run, progress.own_log);
    const bool sweeps = progress.utc_ms != 0;  // as does every build that tells its time
    if (sweeps) {
      records.lost_until = {};
    } else if (last != 0 && last != progress.own_log && progress.opening_tick == 0) {
      records.lost_until = recorder_.utc();
    }
  }
}

// A restart must neither forget a loss, nor hide one that came while this gateway was down.
void EnergyBackfill::keep_losses() {
  if (loop_.now() < keeping_due_ || trail_.peers().empty() || saved_peers_ == peers_) return;
  keeping_due_ = LocalTime::max();
  const auto kept = [this](RecordsByPeer peers) {
    saved_peers_ = std::move(peers);
    keeping_due_ = loop_.now();
  };
  const auto read = [=, this](const RecordsByPeer& found) {
    for (const auto& [gateway, stored] : found) {
      const auto [heard, is_unheard] = peers_.try_emplace(gateway, stored);
      if (is_unheard || heard->second.lost_until != UtcTime{}) continue;
      heard->second = stored;  // which the next turn compares with the present run
    }
    kept(found);
  };
  const auto saved = [=, this, peers = peers_](bool has_loss) {
    if (!has_loss) return kept(peers);
    recorder_.after_sync([=] { kept(peers); }, retry_later(keeping_due_));
  };
  if (!saved_peers_)
    return recorder_.with_log(std::mem_fn(&EnergyLog::peers), read, retry_later(keeping_due_));
  recorder_.with_log(
      [peers = peers_, has_loss = has_only_copy()](EnergyLog& log) {
        log.save_peers(peers);
        return has_loss;
      },
      saved, retry_later(keeping_due_));
}

// A sweep ends at its own gateway's present, so one whose clock is behind lacks the newest periods.
bool EnergyBackfill::has_only_copy() const {
  std::optional<UtcTime> latest;
  for (const LedgerPeer& peer : ledger_.peers()) latest = std::max(latest, peer.utc());
  if (latest && (recorder_.utc() - *latest) / 1ms > tolerated_skew / 1ms) return true;
  return std::ranges::any_of(trail_.peers(), [&](const LedgerPeer& peer) {
    const auto found = peers_.find(peer.gateway());
    return found != peers_.end() && found->second.lost_until != UtcTime{};
  });
}

void EnergyBackfill::advance() {
  note_losses();
  keep_losses();
  for (Sweep& sweep : sweeps_) advance(sweep);
  for (BackfillSource& source : sources_) {
    // The other gateway keeps only one answer for each length, so a sweep goes first.
    if (loop_.now() < source.due || !has_all_of(source.gateway)) continue;
    const bool is_days = source.length == one_day;
    const UtcTime from = is_days ? UtcTime{} : first_detailed_day(recorder_.utc());
    const UtcTime to = end_of_copying(source.length, recorder_.utc(), settling_time);
    source.due = loop_.now() + retry_period;
    // Spans may yet change the part of a gap that falls on an old day.
    const bool awaits_spans = is_days && std::ranges::any_of(sources_, [&](const auto& other) {
                                return other.gateway == source.gateway && other.length != one_day &&
                                       other.asked_until < to;
                              });
    if (to == source.asked_until || awaits_spans || !recorder_.has_room()) continue;
    source.due = LocalTime::max();
    recorder_.with_log(
        [source](EnergyLog& log) { return log.merged_until(source.gateway, source.length); },
        [this, &source, from, to](UtcTime merged) {
          // A mark in the future was made while the clocks were ahead. To merge twice is harmless.
          source.starts_over |= merged > to;
          ask(source, source.starts_over ? from : std::max(from, merged), to);
        },
        retry_later(source.due));
  }
}

void EnergyBackfill::ask(BackfillSource& source, UtcTime from, UtcTime to) {
  const Json question{ledger_.own_gateway(), source.length.count(), milliseconds_of(from),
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
  const auto merge = [source, reply, now = recorder_.utc()](EnergyLog& log) {
    const std::optional<EnergyPeriod> period = period_in(reply);
    if (period) log.merge(source.gateway, source.length, *period, now);
    return !period;
  };
  const auto merged = [this, &source, to](bool was_last) {
    source.starts_over = was_last && !std::exchange(source.is_rechecked, true);
    if (was_last && !source.starts_over) source.asked_until = to;
    source.due = loop_.now();
  };
  recorder_.with_log(merge, merged, retry_later(source.due));
}

Worker::Failed EnergyBackfill::retry_later(LocalTime& due) {
  return [this, &due](const std::string&) { due = loop_.now() + retry_period; };
}

std::string EnergyBackfill::answer(std::string_view message) try {
  const Json asked = Json::parse(message.substr(prefix.size()));
  const bool is_sweep = asked.size() > 4;
  const auto [gateway, length_s, from_ms, to_ms] =
      asked.get<std::tuple<std::uint16_t, std::int64_t, std::int64_t, std::int64_t>>();
  auto& last = answers_[{gateway, length_s}];
  const UtcTime settled = end_of_copying(ten_minutes, recorder_.utc(), least_settling_time);
  if (const auto peer = peers_.find(gateway); peer != peers_.end()) {
    const bool has_all = last.first == message && last.second == to_message(std::nullopt) &&
                         std::min(UtcTime{1ms * to_ms}, settled) >= peer->second.lost_until;
    if (has_all) peer->second.lost_until = {};
  }
  if (last.first == message) return last.second.empty() ? "" : std::exchange(last, {}).second;
  // But for sweeps, a period is asked for only once, so its rows must not be about to grow.
  if (!recorder_.has_room() || !(is_sweep || recorder_.is_up_to_date())) return {};
  last = {std::string{message}, ""};
  const PeriodLength length = length_s == one_day.count() ? one_day : ten_minutes;
  UtcTime to{1ms * to_ms};
  if (!is_sweep) to = std::min(to, end_of_copying(length, recorder_.utc(), least_settling_time));
  recorder_.with_log([length, from = UtcTime{1ms * from_ms}, to](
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
