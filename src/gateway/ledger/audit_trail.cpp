#include "gateway/ledger/audit_trail.hpp"

#include <fmt/format.h>

#include "record/names.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr Duration longest_wait = 5ms;

std::string_view name_of(DeedOutcome outcome) {
  return name_among(outcome, "begun", "saved", "done", "partial", "refused", "unknown");
}

void put_unless_empty(Json& body, const char* field, Json value) {
  const bool is_empty = value.is_string() ? value.get_ref<std::string&>().empty() : value.empty();
  if (!is_empty) body[field] = std::move(value);
}

}  // namespace

AuditTrail::AuditTrail(Loop& loop, Ledger& ledger, std::uint16_t gateway,
                       std::function<Cycle()> cycle)
    : loop_(loop), ledger_(ledger), gateway_(gateway), cycle_(std::move(cycle)) {
  // Where there may be a hole in the trail, this marks it.
  note({.action = "gateway.start", .who = "the gateway"}, {DeedOutcome::done});
}

void AuditTrail::perform(const Deed& deed, const Act& act) {
  const Ledger::Place place = ledger_.append("deed", body_of(deed, {DeedOutcome::begun}), for_ever);
  pending_.push_back({place, loop_.now() + longest_wait, act});
  if (!deed.is_stop) return;
  ledger_.advance();  // so that its entry leaves for the other gateways before it does
  while (!pending_.empty()) act_on_first();
}

void AuditTrail::note(const Deed& deed, const Conclusion& conclusion) {
  ledger_.append("deed", body_of(deed, conclusion), for_ever, conclusion.settled);
}

void AuditTrail::advance() {
  while (!pending_.empty() && (ledger_.outlives_us(pending_.front().place) ||
                               loop_.now() >= pending_.front().deadline)) {
    act_on_first();
  }
  if (const std::size_t dropped = ledger_.archive().take_dropped()) {
    note({.action = "audit.overflow", .who = "the gateway"},
         {DeedOutcome::done,
          fmt::format("its disk took none of {} entries; they are lost unless another "
                      "gateway was in touch",
                      dropped)});
  }
}

void AuditTrail::act_on_first() {
  const Pending first = std::move(pending_.front());
  pending_.pop_front();
  first.act([this, place = first.place](const Conclusion& conclusion) {
    ledger_.annex(place, "conclusion", body_of(conclusion), for_ever, conclusion.settled);
  });
}

Json AuditTrail::body_of(const Conclusion& conclusion) const {
  Json body{{"outcome", name_of(conclusion.outcome)}};
  const Cycle cycle = conclusion.cycle == Cycle{} ? cycle_() : conclusion.cycle;
  if (cycle != Cycle{}) body["cycle"] = cycle.value;
  put_unless_empty(body, "detail", conclusion.detail);
  put_unless_empty(body, "before", conclusion.before);
  return body;
}

Json AuditTrail::body_of(const Deed& deed, const Conclusion& conclusion) const {
  Json body = body_of(conclusion);
  body["gateway"] = gateway_;
  body["who"] = deed.who;
  body["action"] = deed.action;
  put_unless_empty(body, "from", deed.from);
  put_unless_empty(body, "turbines", deed.turbines);
  put_unless_empty(body, "subject", deed.subject);
  put_unless_empty(body, "before", deed.before);
  put_unless_empty(body, "after", deed.after);
  return body;
}

}  // namespace tidal::gateway
