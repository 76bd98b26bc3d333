#include "gateway/locks/confirmations.hpp"

#include <bit>

#include "core/unit/interlock.hpp"
#include "core/unit/seal.hpp"
#include "gateway/locks/routes.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/orders/setpoints.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr Duration order_lifetime = 3s;
// After its last copy has left: for two replicas to keep it, a note to wait, and a report to come.
constexpr std::int64_t lapse_cycles =
    limits::request_lifetime_cycles + 3 * limits::report_period_cycles;

Keep take_choice(Fields& fields) {
  const std::optional<Json> given = fields.take("keep");
  if (!given) return Keep::surely_later;
  if (*given != "witnessed" && *given != "present") {
    reject("keep", R"(must be "witnessed" or "present")");
  }
  return *given == "present" ? Keep::present : Keep::witnessed;
}

// Laws of one family may each have parameters of their own, so that none takes them all.
std::vector<Change> in_valid_parts(const Change& parameters) {
  if (values_json(parameters).contains("parameters")) return {parameters};
  std::vector<Change> parts;
  for (std::size_t index = 0; index < parameters.tuning.size(); ++index) {
    if (parameters.tuning[index] == 0) continue;
    Tuning& alone = parts.emplace_back(parameters).tuning = {};
    alone[index] = parameters.tuning[index];
  }
  return parts;
}

// A parameter that no law of this build knows is named by its position.
Json parameters_in(const Setpoints& setpoints, const Change& named) {
  Json all = Json::object();
  for (const Change& part : in_valid_parts(named)) {
    const auto first = static_cast<std::size_t>(std::countr_zero(parameters_set_by(part)));
    const Json unnamed{{std::to_string(first), setpoints.tuning_for(part.tuned_for)[first]}};
    all.update(values_json(setpoints, part).value("parameters", unnamed));
  }
  return all;
}

}  // namespace

Confirmations::Confirmations(Router& router, Gateway& gateway, const EventLoop& loop,
                             AuditLog& trail, OrderRoutes& orders, const LockTable& table)
    : gateway_(gateway),
      loop_(loop),
      trail_(trail),
      dispatcher_(orders.dispatcher()),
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
  const GatewaySet left_out = take_gateways(fields, witness_.gateways());
  const Keep keep = take_choice(fields);
  fields.expect_no_more();
  if (!reason) reject("reason", "is needed; say how you know that nobody is at work on them");
  if (!witness_.is_loaded() && !left_out.contains(witness_.self())) {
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

  ConfirmOrder order{{.who = call.caller.name, .from = call.request.from}, left_out, keep};
  order.deadline = call.deadline;
  const auto act = [=, this, respond = call.respond](const AuditLog::Conclude& conclude) {
    ConfirmOrder answered = order;
    answered.done = [=](const ConfirmResult& result) {
      const Json body{{"confirmed", result.confirmed},
                      {"not_awaiting", result.not_awaiting},
                      {"unknown", result.unknown},
                      {"differences", result.differences},
                      {"forgotten", result.forgotten},
                      {"awaits_gateways", numbers_in(result.awaited)},
                      {"without_gateways", numbers_in(result.left_out)}};
      conclude({result.unknown.empty() ? AuditOutcome::done : AuditOutcome::unknown, body.dump()});
      respond(json_response(body.dump()));
    };
    begin(std::move(answered), turbines, seen);
  };
  AuditEvent event{.action = "lock.confirm", .turbines = turbines, .after = {{"reason", *reason}}};
  if (keep != Keep::surely_later)
    event.after["keep"] = keep == Keep::present ? "present" : "witnessed";
  call.audit_unless_overdue(event, act);
}

void Confirmations::begin(ConfirmOrder order, std::span<const TurbineId> turbines,
                          std::span<const GenerationId> seen) {
  order.deadline.at = loop_.now() + order_lifetime;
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
void Confirmations::on_forced_cold_start(AuditEvent by, TurbineId turbine, GatewaySet left_out) {
  std::erase_if(orders_,
                [&](const ConfirmOrder& it) { return !it.done && it.awaited.contains(turbine); });
  ConfirmOrder& order = orders_.emplace_back(ConfirmOrder{std::move(by), left_out});
  order.awaited[turbine] = {};
  order.deadline.at = loop_.now() + order_lifetime;
}

// An engineer who has left may choose otherwise at another gateway.
void Confirmations::end_if_abandoned(ConfirmOrder& order) {
  const LocalTime now = loop_.now();
  if (now >= order.deadline.at || !order.deadline.is_abandoned()) return;
  for (const auto& [turbine, progress] : order.awaited)
    gateway_.witness().withdraw(turbine, order.deadline.at, now);
  order.deadline.at = now;
}

void Confirmations::advance() {
  orders_.remove_if([&](ConfirmOrder& order) {
    end_if_abandoned(order);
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
  const bool is_late = loop_.now() >= order.deadline.at;
  if (!progress.generation && view.awaits_locks) progress.generation = present;
  const bool is_its = progress.generation == present;
  if (is_its && view.reintegrated_replicas > 0 && !view.awaits_locks) {
    order.result.confirmed.push_back(turbine);
    return true;
  }
  if (is_late) {
    // A failure is told only once no copy that is on its way can still be taken.
    const bool may_be_taken =
        progress.is_sent && witness_.is_confirming(turbine, order.deadline.at) &&
        loop_.now() < order.deadline.at + lapse_cycles * gateway_.view().cycle_length();
    if (!may_be_taken) give_up(order.result, turbine, view);
    return !may_be_taken;
  }
  if (!is_its || progress.is_sent || !retake_all(order, turbine, progress)) return false;
  const bool may_yet_copy =
      witness_.began_empty(turbine) && !witness_.uncopied().without(order.left_out).empty();
  const bool must_be_named = !witness_.can_speak_for_itself(turbine) && !may_yet_copy &&
                             !order.left_out.contains(witness_.self()) && witness_.is_loaded();
  if (must_be_named || (order.keep != Keep::present && !difference_at(turbine, view).is_null())) {
    give_up(order.result, turbine, view);
    return true;
  }
  GatewaySet left_out = order.left_out.without(view.seal.vouched);
  if (witness_.can_speak_for_itself(turbine)) left_out.erase(witness_.self());
  progress.is_sent = gateway_.confirm(turbine, present, left_out, order.deadline.at, order.keep);
  if (progress.is_sent) order.result.left_out.bits |= left_out.bits;
  return false;
}

void Confirmations::give_up(ConfirmResult& result, TurbineId turbine,
                            const TurbineView& view) const {
  result.unknown.push_back(turbine);
  if (!view.awaits_locks) return;
  result.awaited.bits |= GatewaySet::first(witness_.gateways()).without(view.seal.vouched).bits;
  if (witness_.is_loaded() && !witness_.can_speak_for_itself(turbine))
    result.forgotten.push_back(turbine);
  Json difference = difference_at(turbine, view);
  if (!difference.is_null()) result.differences.push_back(std::move(difference));
}

Json Confirmations::difference_at(TurbineId turbine, const TurbineView& view) const {
  Json both;
  if (const std::optional<Hash> law = witness_.lost_law(turbine, Keep::witnessed)) {
    both["witnessed"]["law"] = law_name(*law);
    both["present"]["law"] = law_name(view.law);
  }
  if (const std::optional<Change> lost = witness_.lost_parameters(turbine, Keep::witnessed)) {
    const Setpoints& present = view.newest.setpoints;
    const Change all{.tuning = present.tuning, .tuned_for = present.tuned_for};
    const bool replaces_all = all.tuning != Tuning{} && all.tuned_for != lost->tuned_for;
    both["witnessed"]["parameters"] =
        parameters_in(witness_.entry(turbine).values.setpoints, *lost);
    both["present"]["parameters"] = parameters_in(present, replaces_all ? all : *lost);
  }
  if (!both.is_null()) both["turbine"] = turbine;
  return both;
}

bool Confirmations::retake_all(const ConfirmOrder& order, TurbineId turbine,
                               TurbineProgress& progress) {
  if (const std::optional<Change> change = witness_.retaking(turbine)) {
    if (!progress.retaken) retake(order, turbine, *change);
    progress.retaken = change;
    return false;
  }
  const std::optional<Hash> law = witness_.lost_law(turbine, order.keep);
  if (law && !progress.conclude_law) retake_law(order, turbine, *law, progress);
  const std::optional<Change> parameters = witness_.lost_parameters(turbine, order.keep);
  if (parameters && !std::exchange(progress.has_sent_parameters, true)) {
    for (const Change& part : in_valid_parts(*parameters)) retake(order, turbine, part);
  }
  return !law && !parameters;
}

void Confirmations::retake_law(const ConfirmOrder& order, TurbineId turbine, Hash law,
                               TurbineProgress& progress) {
  const auto running = [this, turbine] {
    return gateway_.view().turbine(turbine, loop_.now()).law;
  };
  AuditEvent event = order.by;
  event.action = "law";
  event.turbines = {turbine};
  event.before = {{"law", law_name(running())}};
  event.after = {{"law", law_name(law)}};
  progress.conclude_law = [=, this] {
    trail_.record(event, {running() == law ? AuditOutcome::done : AuditOutcome::unknown,
                          "switched again, as old disks had lost it"});
  };
  const auto has_ended = [this, deadline = order.deadline] {
    return deadline.is_over(loop_.now());
  };
  gateway_.reconfigurer().begin({{.turbine = turbine, .law = law, .is_retaken = true}}, loop_.now(),
                                {.has_sender_left = has_ended});
}

// If this gateway hangs, the order is dropped, as it might otherwise meet a later hold.
void Confirmations::retake(const ConfirmOrder& order, TurbineId turbine, const Change& change) {
  Submission submission{.turbines = {turbine}, .change = change, .is_sent_on = true};
  // Anything else that is retaken can only tighten.
  if (change.tuning != Tuning{}) submission.deadline = order.deadline;
  const char* action = change.tuning == Tuning{} ? "setpoints" : "parameters";
  AuditEvent event =
      audit_event_of(is_lock(change) ? "lock" : action, submission, gateway_.view(), loop_.now());
  event.is_stop = true;
  event.who = order.by.who;
  event.from = order.by.from;
  if (is_lock(change)) event.after["retaken"] = table_.describe(turbine, ids_of(change.lock));
  trail_.perform(event, [=, this](const AuditLog::Conclude& conclude) {
    dispatcher_.submit(submission, [=](const Result& result) {
      AuditResult outcome = audit_result_of(result);
      outcome.detail = "taken again, as old disks had lost it; " + outcome.detail;
      conclude(outcome);
    });
  });
}

}  // namespace tidal::gateway
