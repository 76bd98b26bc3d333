#include "gateway/energy/backfill.hpp"

#include <nlohmann/json.hpp>

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr Duration sweep_period = 20s;
constexpr Duration lookup_time = 20ms;
constexpr Duration retry_period = 5s;

// A question is [gateway, opening, change, nonce]. The nonce is random, so that no answer was
// looked up before its question was first asked. An answer is an EnergyChanges.
using Question = std::tuple<std::uint16_t, std::int64_t, std::int64_t, std::int64_t>;

}  // namespace

EnergyBackfill::EnergyBackfill(EnergyRecorder& recorder, EventLoop& loop, PeerTransport transport,
                               const Ledger& ledger)
    : recorder_(recorder), loop_(loop), transport_(std::move(transport)), ledger_(ledger) {
  for (const LedgerPeer& peer : ledger.peers())
    sweeps_.push_back({.peer = &peer, .due = loop.now()});
}

EnergyBackfill::Occasion EnergyBackfill::occasion_for(const Sweep& sweep) const {
  return {sweep.peer->partings(), recorder_.reopenings()};
}

bool EnergyBackfill::has_all_of(std::uint16_t gateway) const {
  return std::ranges::any_of(sweeps_, [&](const Sweep& sweep) {
    return sweep.peer->gateway() == gateway && sweep.synced_on == occasion_for(sweep);
  });
}

bool EnergyBackfill::is_complete() const {
  return std::ranges::all_of(sweeps_, [&](const Sweep& sweep) {
    const std::uint16_t gateway = sweep.peer->gateway();
    const bool was_swept = sweep.synced_on && sweep.synced_on->reopening == recorder_.reopenings();
    return has_all_of(gateway) || (was_swept && sweep.peer->is_leaving()) ||
           !ledger_.is_in_touch(gateway);
  });
}

void EnergyBackfill::advance() {
  for (Sweep& sweep : sweeps_) {
    const bool is_new_occasion = sweep.asked_on != occasion_for(sweep);
    if (loop_.now() < sweep.due && !(sweep.is_resting && is_new_occasion)) continue;
    if (!ledger_.is_in_touch(sweep.peer->gateway()) || !recorder_.has_room()) continue;
    sweep.due = LocalTime::max();
    sweep.is_resting = false;
    if (sweep.question.empty() || is_new_occasion) {
      begin(sweep);
    } else {
      ask(sweep);
    }
  }
}

void EnergyBackfill::begin(Sweep& sweep) {
  sweep.asked_on = occasion_for(sweep);
  sweep.question.clear();
  const auto ask_after = [this, &sweep](ChangeMark mark) {
    const Json question =
        Question{ledger_.own_gateway(), mark.opening, mark.change, loop_.random_bits()};
    sweep.question = std::string{prefix} + question.dump();
    ask(sweep);
  };
  recorder_.with_log(
      [gateway = sweep.peer->gateway()](EnergyLog& log) { return log.mark_of(gateway); }, ask_after,
      retry_later(sweep));
}

void EnergyBackfill::ask(Sweep& sweep) {
  transport_(sweep.peer->gateway(), sweep.question, [this, &sweep](const std::string& reply) {
    if (reply.empty()) {
      sweep.due = loop_.now() + lookup_time;
    } else {
      merge(sweep, reply);
    }
  });
}

void EnergyBackfill::merge(Sweep& sweep, const std::string& reply) {
  sweep.question.clear();
  const auto merge_answer = [reply, gateway = sweep.peer->gateway(),
                             reopening = sweep.asked_on.reopening](EnergyLog& log) {
    const EnergyChanges changes = changes_in(reply);
    return log.merge(gateway, changes, reopening) && changes.is_last;
  };
  const auto merged = [this, &sweep](bool was_last) {
    if (was_last) return end(sweep);
    sweep.due = loop_.now();
  };
  recorder_.with_log(merge_answer, merged, retry_later(sweep));
}

void EnergyBackfill::end(Sweep& sweep) {
  const auto rest = [this, &sweep] {
    sweep.synced_on = sweep.asked_on;
    sweep.due = loop_.now() + sweep_period;
    sweep.is_resting = true;
  };
  if (sweep.synced_on == sweep.asked_on) return rest();
  recorder_.after_sync(rest, retry_later(sweep));
}

Worker::Failed EnergyBackfill::retry_later(Sweep& sweep) {
  return [this, &sweep](const std::string&) { sweep.due = loop_.now() + retry_period; };
}

std::string EnergyBackfill::answer(std::string_view message) try {
  const auto [gateway, opening, change, nonce] =
      Json::parse(message.substr(prefix.size())).get<Question>();
  auto& last = answers_[gateway];
  if (last.first == message) return last.second.empty() ? "" : std::exchange(last, {}).second;
  if (!recorder_.has_room()) return {};
  last = {std::string{message}, ""};
  recorder_.with_log([mark = ChangeMark{opening, change}](
                         EnergyLog& log) { return to_message(log.changes_after(mark)); },
                     [&last, question = last.first](const std::string& found) {
                       if (last.first == question) last.second = found;
                     },
                     [&last](const std::string&) { last = {}; });
  return {};
} catch (const Json::exception&) {
  return {};
}

}  // namespace tidal::gateway
