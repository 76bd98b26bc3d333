#include "gateway/locks/lost_latches.hpp"

#include <fmt/format.h>

#include "gateway/orders/json.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr Duration period = 20ms;
constexpr Duration question_pause = 100ms;
constexpr Duration stop_pause = 500ms;
constexpr Duration longest_wait = 2 * peer_timeout;

}  // namespace

LostLatches::LostLatches(Gateway& gateway, const EventLoop& loop, Ledger& ledger, AuditLog& trail,
                         Dispatcher& dispatcher, PeerTransport transport)
    : gateway_(gateway),
      loop_(loop),
      ledger_(ledger),
      trail_(trail),
      dispatcher_(dispatcher),
      transport_(std::move(transport)) {}

void LostLatches::advance() {
  if (loop_.now() < next_turn_) return;
  next_turn_ = loop_.now() + period;
  const auto is_due = [now = loop_.now()](const auto& times, auto key) {
    return !times.contains(key) || times.at(key) <= now;
  };
  for (const TurbineId turbine : gateway_.view().numbers().in_service()) {
    if (!witness_.runs_without_its_latch(turbine)) {
      if (!witness_.latch(turbine).is_absent()) missed_since_.erase(turbine);
    } else if (is_due(next_stop_, turbine) && has_heard_the_others(turbine)) {
      switch_off(turbine);
    }
  }
  for (GatewayIndex other = 0; transport_ && other < witness_.gateways(); ++other) {
    if (other != witness_.self() && is_due(next_question_, other)) ask(other);
  }
}

// It does not wait long for a gateway that is away. Meanwhile a turbine that has just restarted
// obeys nothing (core/unit/run_checks.hpp).
bool LostLatches::has_heard_the_others(TurbineId turbine) {
  if (!witness_.latch(turbine).may_have_missed_an_end()) return true;
  const auto [since, is_new] = missed_since_.try_emplace(turbine, loop_.now());
  if (is_new) ledger_.start_anti_entropy();
  return ledger_.status().caught_up_at() >= since->second ||
         loop_.now() >= since->second + longest_wait;
}

void LostLatches::ask(GatewayIndex other) {
  std::vector<TurbineId> turbines = gateway_.view().numbers().in_service();
  std::erase_if(turbines, [&](TurbineId turbine) {
    return !witness_.latch(turbine).unheard_of(GatewaySet::first(limits::gateways)).contains(other);
  });
  if (turbines.empty()) return;
  next_question_[other] = LocalTime::max();
  transport_(other, std::string{prefix} + Json(turbines).dump(),
             std::bind_front(&LostLatches::take_reply, this, other));
}

std::string LostLatches::answer(std::string_view message) const try {
  Json latches = Json::array();
  for (const TurbineId turbine : Json::parse(message.substr(prefix.size()))) {
    const WatchedLatch& latch = witness_.latch(turbine);
    if (witness_.is_loaded()) latches.push_back({turbine, latch.note().since.value, latch.cause()});
  }
  return latches.dump();
} catch (const Json::exception&) {
  return {};
}

// A gateway that gives no answer is asked again.
void LostLatches::take_reply(GatewayIndex other, const std::string& reply) try {
  next_question_[other] = loop_.now() + question_pause;
  if (reply.empty()) return;
  for (const Json& each : Json::parse(reply)) {
    const TurbineId turbine = each.at(0);
    const StopCause cause = each.at(2);
    if (turbine < gateway_.view().turbines() && cause <= StopCause::last) {
      witness_.on_cause(turbine, other, Cycle{each.at(1)}, cause);
    }
  }
} catch (const Json::exception&) {
  return;
}

void LostLatches::switch_off(TurbineId turbine) {
  next_stop_[turbine] = LocalTime::max();
  const Submission stop{.turbines = {turbine},
                        .change = {.run = false},
                        .lost_latch = stop_id_of(witness_.latch(turbine).note().since)};
  AuditEvent event = audit_event_of("setpoints", stop, gateway_.view(), loop_.now());
  event.who = "the gateway";
  const std::string why = fmt::format("the turbine's disk has lost a latched stop for {}; ",
                                      name_of(witness_.latch(turbine).cause()));
  trail_.perform(event, [=, this](const AuditLog::Conclude& conclude) {
    dispatcher_.submit(stop, [=, this](const Result& result) {
      AuditResult outcome = audit_result_of(result);
      outcome.detail = why + outcome.detail;
      conclude(outcome);
      next_stop_[turbine] = loop_.now() + stop_pause;
    });
  });
}

}  // namespace tidal::gateway
