#include "gateway/locks/confirmations.hpp"

#include "core/unit/interlock.hpp"
#include "gateway/locks/routes.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/orders/setpoints.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr Duration order_lifetime = 3s;
constexpr Duration longest_wait_for_a_law = 1500ms;

std::optional<GatewaySet> take_gateways(Fields& fields, GatewayIndex gateways) {
  const std::optional<Json> given = fields.take("without_gateways");
  if (!given) return std::nullopt;
  const auto is_gateway = [&](const Json& one) {
    return one.is_number_unsigned() && one < gateways;
  };
  if (!given->is_array() || !std::all_of(given->begin(), given->end(), is_gateway)) {
    reject("without_gateways",
           fmt::format("must be a list of gateways, from 0 to {}", gateways - 1));
  }
  GatewaySet named;
  for (const GatewayIndex gateway : *given) named.insert(gateway);
  return named;
}

}  // namespace

std::vector<int> numbers_in(GatewaySet gateways) {
  std::vector<int> numbers;
  for (GatewayIndex gateway = 0; gateway < limits::gateways; ++gateway) {
    if (gateways.contains(gateway)) numbers.push_back(gateway);
  }
  return numbers;
}

Confirmations::Confirmations(Router& router, Gateway& gateway, const EventLoop& loop,
                             AuditLog& trail, OrderRoutes& orders, const Ledger& ledger,
                             const LockTable& table)
    : gateway_(gateway),
      loop_(loop),
      trail_(trail),
      dispatcher_(orders.dispatcher()),
      ledger_(ledger),
      table_(table) {
  router
      .add("POST", "/api/v1/confirm-locks", AccessRole::engineer, &Confirmations::post_confirmation,
           this)
      .takes_repeats = true;
  orders.after_forced_cold_start(std::bind_front(&Confirmations::on_forced_cold_start, this));
}

void Confirmations::post_confirmation(const Call& call) {
  Fields fields{call.request.body};
  const std::vector<TurbineId> turbines = take_turbines(fields, gateway_.view().numbers());
  const std::optional<std::string> reason = take_reason(fields);
  const std::vector<GenerationId> seen = take_generations(fields, turbines.size());
  const std::optional<GatewaySet> left_out = take_gateways(fields, witness_.gateways());
  fields.expect_no_more();
  if (!reason) reject("reason", "is needed; say how you know that nobody is at work on them");
  if (!witness_.is_loaded() && !left_out.value_or(GatewaySet{}).contains(witness_.self())) {
    throw HttpError(HttpStatus::service_unavailable,
                    fmt::format("gateway {} cannot read what it has witnessed; mend its disk, or "
                                "check your permits and name it in without_gateways",
                                witness_.self()),
                    1s);
  }
  if (seen.empty()) {
    reject("if_generation",
           "is needed, or a repeat could confirm a later cold start; copy each turbine's "
           "generation from /api/v1/status");
  }

  const ConfirmOrder order{{.who = call.caller.name, .from = call.request.from}, left_out};
  const auto act = [=, this, respond = call.respond](const AuditLog::Conclude& conclude) {
    ConfirmOrder answered = order;
    answered.done = [=](const ConfirmResult& result) {
      const Json body{{"confirmed", result.confirmed},
                      {"not_awaiting", result.not_awaiting},
                      {"unknown", result.unknown},
                      {"without_gateways", numbers_in(result.left_out)}};
      conclude({result.unknown.empty() ? AuditOutcome::done : AuditOutcome::unknown, body.dump()});
      respond(json_response(body.dump()));
    };
    begin(std::move(answered), turbines, seen);
  };
  call.audit_unless_overdue(
      {.action = "lock.confirm", .turbines = turbines, .after = {{"reason", *reason}}}, act);
}

void Confirmations::begin(ConfirmOrder order, std::span<const TurbineId> turbines,
                          std::span<const GenerationId> seen) {
  order.deadline = loop_.now() + order_lifetime;
  for (std::size_t position = 0; const TurbineId turbine : turbines) {
    const GenerationId named = seen[position++];
    const TurbineView view = gateway_.view().turbine(turbine, loop_.now());
    if (view.awaits_locks && view.newest.generation_id == named) {
      order.awaited[turbine] = {named};
    } else if (view.reintegrated_replicas > 0 && !view.awaits_locks) {
      order.result.not_awaiting.push_back(turbine);
    } else {
      order.result.unknown.push_back(turbine);
    }
  }
  orders_.push_back(std::move(order));
}

// The engineer has looked at what the disks have, so two lost disks take one command and not two.
void Confirmations::on_forced_cold_start(AuditEvent by, TurbineId turbine,
                                         bool leaves_out_gateways) {
  std::erase_if(orders_,
                [&](const ConfirmOrder& it) { return !it.done && it.awaited.contains(turbine); });
  ConfirmOrder& order = orders_.emplace_back(ConfirmOrder{std::move(by)});
  if (!leaves_out_gateways) order.left_out = GatewaySet{};
  order.awaited[turbine] = {};
  order.deadline = loop_.now() + order_lifetime;
}

void Confirmations::advance() {
  orders_.remove_if([&](ConfirmOrder& order) {
    for (auto it = order.awaited.begin(); it != order.awaited.end();) {
      const bool is_done = carry_on(order, it->first, it->second);
      if (is_done && it->second.conclude_law) it->second.conclude_law();
      it = is_done ? order.awaited.erase(it) : std::next(it);
    }
    if (!order.awaited.empty()) return false;
    std::ranges::sort(order.result.confirmed);
    std::ranges::sort(order.result.unknown);
    if (order.done) order.done(order.result);
    return true;
  });
}

bool Confirmations::carry_on(ConfirmOrder& order, TurbineId turbine, TurbineProgress& progress) {
  const TurbineView view = gateway_.view().turbine(turbine, loop_.now());
  const GenerationId present = view.newest.generation_id;
  const bool is_late = loop_.now() >= order.deadline;
  if (!progress.generation && view.awaits_locks) progress.generation = present;
  const bool is_its = progress.generation == present;
  if (is_its && view.reintegrated_replicas > 0 && !view.awaits_locks) {
    order.result.confirmed.push_back(turbine);
    return true;
  }
  if (is_late) order.result.unknown.push_back(turbine);
  if (is_late || !is_its || progress.is_sent) return is_late;

  if (!retake_all(order.by, turbine, progress)) return false;
  GatewaySet left_out = order.left_out.value_or(away_from(view.seal)).without(view.seal.vouched);
  if (witness_.is_loaded()) left_out.erase(witness_.self());
  progress.is_sent = gateway_.confirm(turbine, present, left_out, loop_.now());
  if (progress.is_sent) order.result.left_out.bits |= left_out.bits;
  return false;
}

bool Confirmations::retake_all(const AuditEvent& by, TurbineId turbine, TurbineProgress& progress) {
  if (const std::optional<Change> change = witness_.retaking(turbine)) {
    if (!progress.retaken) retake(by, turbine, *change);
    progress.retaken = change;
    return false;
  }
  if (const std::optional<Hash> law = witness_.lost_law(turbine); law && !progress.conclude_law) {
    retake_law(by, turbine, *law, progress);
  }
  // Parameters are checked against the law that the view shows.
  if (progress.conclude_law && loop_.now() < progress.law_ordered + longest_wait_for_a_law &&
      gateway_.view().turbine(turbine, loop_.now()).law != witness_.entry(turbine).law) {
    return false;
  }
  if (const std::optional<Change> change = witness_.lost_parameters(turbine)) {
    if (!progress.law_refuses) progress.law_refuses = retake(by, turbine, *change);
    if (!*progress.law_refuses) return false;
  }
  if (!witness_.would_run_outdated(turbine)) return true;
  if (!std::exchange(progress.is_switched_off, true)) {
    retake(by, turbine,
           {.run = false,
            .only_in_hold = gateway_.view().turbine(turbine, loop_.now()).seal.hold_number()});
  }
  return false;
}

void Confirmations::retake_law(const AuditEvent& by, TurbineId turbine, Hash law,
                               TurbineProgress& progress) {
  const auto running = [this, turbine] {
    return gateway_.view().turbine(turbine, loop_.now()).law;
  };
  AuditEvent event = by;
  event.action = "law";
  event.turbines = {turbine};
  event.before = {{"law", law_name(running())}};
  event.after = {{"law", law_name(law)}};
  progress.law_ordered = loop_.now();
  progress.conclude_law = [=, this] {
    trail_.record(event, {running() == law ? AuditOutcome::done : AuditOutcome::unknown,
                          "switched again, as old disks had lost it"});
  };
  gateway_.reconfigurer().begin({{.turbine = turbine, .law = law, .is_retaken = true}},
                                loop_.now());
}

// If this gateway hangs, the order is dropped, as it might otherwise meet a later hold.
std::shared_ptr<bool> Confirmations::retake(const AuditEvent& by, TurbineId turbine,
                                            const Change& change) {
  const Submission submission{.turbines = {turbine}, .change = change, .is_sent_on = true};
  const char* action = change.tuning == Tuning{} ? "setpoints" : "parameters";
  AuditEvent event =
      audit_event_of(is_lock(change) ? "lock" : action, submission, gateway_.view(), loop_.now());
  event.is_stop = true;
  event.who = by.who;
  event.from = by.from;
  if (is_lock(change)) event.after["retaken"] = table_.describe(turbine, ids_of(change.lock));
  auto law_refuses = std::make_shared<bool>();
  trail_.perform(event, [=, this](const AuditLog::Conclude& conclude) {
    dispatcher_.submit(submission, [=](const Result& result) {
      AuditResult outcome = audit_result_of(result);
      outcome.detail = "taken again, as old disks had lost it; " + outcome.detail;
      conclude(outcome);
      *law_refuses = result.count(Reason::other_law) + result.count(Reason::out_of_range) > 0;
    });
  });
  return law_refuses;
}

// One that has objected knows something, and is left out only by name.
GatewaySet Confirmations::away_from(const Seal& seal) const {
  GatewaySet away;
  for (GatewayIndex gateway = 0; gateway < limits::gateways; ++gateway) {
    if (gateway < ledger_.gateways() && !ledger_.is_connected(gateway)) away.insert(gateway);
  }
  return away.without(seal.objected);
}

}  // namespace tidal::gateway
