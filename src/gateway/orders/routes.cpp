#include "gateway/orders/routes.hpp"

#include <fmt/format.h>

#include "core/unit/interlock.hpp"
#include "core/unit/setpoint_state.hpp"
#include "gateway/http/fresh_view.hpp"
#include "gateway/orders/audited_order.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/orders/restraint.hpp"
#include "gateway/orders/setpoints.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

AuditOutcome outcome_of(const Result& result) {
  if (result.count(RequestOutcome::unknown) > 0) return AuditOutcome::unknown;
  if (result.succeeded() && result.count(Reason::locked) == 0) return AuditOutcome::saved;
  return result.count(RequestOutcome::saved) > 0 ? AuditOutcome::partial : AuditOutcome::refused;
}

// A repeat saves nothing, so one of a saved order is only `done`.
AuditResult audit_result_of_repeat(const KeyedCall& call, const Result& result) {
  const AuditOutcome first = outcome_of(result);
  return {first == AuditOutcome::saved ? AuditOutcome::done : first,
          "a repeat of request " + to_text(id_for(call.key, call.body)) +
              ": answered as before, and not applied again: " + describe(result)};
}

Json stop_cycles_of(const Result& result) {
  if (!is_stop(result.change) && !is_unlock(result.change)) return {};
  Json cycles;
  for (const TurbineResult& one : result.turbines) {
    const bool is_saved = one.outcome == RequestOutcome::saved;
    const bool is_known = is_saved ? one.start != Cycle{} : one.outcome == RequestOutcome::refused;
    cycles.push_back(is_known ? Json(is_saved ? one.start.value : 0) : Json{});
  }
  return cycles.empty() ? cycles : shortened(cycles);
}

// As `shortened`, in place.
void shorten(Json& list) {
  if (std::ranges::all_of(list, [&](const Json& each) { return each == list[0]; }))
    list = Json(list[0]);
}

// A stop that was saved without its limits has no revision here, as it did not set all that it
// says.
void add_revisions(const Result& result, AuditResult& audited) {
  if (result.count(RequestOutcome::saved) + result.count(RequestOutcome::unknown) == 0) return;
  for (const TurbineResult& one : result.turbines) {
    const bool is_known = one.is_saved_in_full() && one.revision != Revision{};
    const Json otherwise = one.outcome == RequestOutcome::refused ? Json(0) : Json{};
    audited.generations.push_back(is_known ? Json(one.generation) : Json{});
    audited.revisions.push_back(is_known ? Json(one.revision.value) : otherwise);
  }
}

// With no cause, by any.
bool is_stopped_by(std::optional<StopCause> cause, const TurbineView& view) {
  return view.sample.feedback.latch.is_set() && (!cause || cause == view.first_cause_of_stop());
}

// The turbines that seem to need no such restart, and so would not be sent it.
std::vector<TurbineId> left_alone_by(const Submission& restart, const ArrayView& array,
                                     LocalTime now) {
  std::vector<TurbineId> turbines = restart.turbines;
  std::erase_if(turbines, [&](TurbineId turbine) {
    return is_stopped_by(restart.cause, array.turbine(turbine, now));
  });
  return turbines;
}

// No gateway may move an expiry that the client has chosen, but the client can give a new one.
Respond blaming_disk(const Respond& respond) {
  return [respond](HttpResponse response) {
    std::string object = *response.body;  // to parse it would slow a gateway that is late already
    object.insert(object.rfind('}'), R"(,"slow_disk":true)");
    response.body = std::make_shared<const std::string>(std::move(object));
    respond(std::move(response));
  };
}

// Whether nothing in the order shows its age, or keeps it from undoing what was ordered later.
bool is_undated(const Submission& order) {
  if (order.label || !order.seen.empty() || is_bare_stop(order.change)) return false;
  Change values = order.change;
  values.run.reset();
  values.release_stop.reset();
  return values != Change{} || order.known_stops.empty();
}

enum class Dating : std::uint8_t { fresh, conditional, too_old };

// Every gateway must send the same request under a key, so a keyed order cannot be given a
// condition for its unit. This gateway checks it instead.
Dating date_by_connection(Submission& order, const Call& call, bool is_keyed,
                          const ArrayView& array) {
  const DatedConnection* connection = call.request.connection.get();
  if (!call.is_proxied) {
    if (connection == nullptr || !connection->is_old(call.now)) return Dating::fresh;
    if (!is_keyed) {
      connection->add_condition(order);
      return Dating::conditional;
    }
    await_reports(call, array, order.turbines);
    if (connection->finds_unchanged(order.turbines, array, call.now)) return Dating::fresh;
  }
  if (is_stop(order.change)) {
    order.deadline.has_sender_left = [] { return true; };  // so the stop is made without its limits
    return Dating::fresh;
  }
  refuse_if_proxied(call, "an id and an expires_cycle, or an if_revision");
  return Dating::too_old;
}

Json versioned_json(const VersionedSetpoints& versioned) {
  const Version version = versioned.version;
  Json values{{"formation", version.generation.value}, {"revision", version.revision.value}};
  for_each_setpoint([&](const char* name, auto in_setpoints, auto... /*rest*/) {
    values[name] = versioned.setpoints.*in_setpoints;
  });
  return values;
}

}  // namespace

Json shortened(const Json& list) {
  Json result = list;
  shorten(result);
  return result;
}

AuditEvent audit_event_of(const std::string& action, const Submission& submission,
                          const ArrayView& array, LocalTime now) {
  Json before;
  bool is_curtailment = true;
  for (const TurbineId turbine : submission.turbines) {
    const TurbineView view = array.turbine(turbine, now);
    is_curtailment &= only_curtails(submission.change_for(turbine), view.newest.setpoints);
    before.push_back(view.has_setpoints ? values_json(view.newest.setpoints, submission.change)
                                        : Json{});
  }
  shorten(before);
  Json after = values_json(submission);
  if (!submission.left_out.empty()) after["without_gateways"] = numbers_in(submission.left_out);
  return {.action = action,
          .turbines = submission.turbines,
          .before = std::move(before),
          .after = after,
          .is_stop = is_stop(submission.change),
          .is_curtailment = is_curtailment};
}

AuditResult audit_result_of(const Result& result) {
  AuditResult audit_result{.outcome = outcome_of(result),
                           .detail = "request " + to_text(result.id) + ": " + describe(result),
                           .stop_cycles = stop_cycles_of(result)};
  add_revisions(result, audit_result);
  std::vector<TurbineId> saved;
  Json before;
  for (const TurbineResult& one : result.turbines) {
    before.push_back(one.before ? values_json(*one.before, result.change) : Json{});
    if (one.outcome != RequestOutcome::saved) continue;
    saved.push_back(one.turbine);
    if (audit_result.cycle == Cycle{} || one.start < audit_result.cycle)
      audit_result.cycle = one.start;
  }
  if (!saved.empty() && saved.size() < result.turbines.size()) {
    audit_result.detail += "; saved at " + Json(saved).dump();
  }
  if (const auto& claim = result.claimed_at) {
    audit_result.detail += fmt::format("; its key was claimed at turbine {}, as revision {}",
                                       claim->first, claim->second.value);
  }
  // A list of nulls replaces the event's guess, whereas a bare null would leave the guess in place.
  if (saved.empty() || !before[0].is_null()) shorten(before);
  audit_result.before = std::move(before);
  return audit_result;
}

OrderRoutes::OrderRoutes(Router& router, Gateway& gateway, EventLoop& loop, Ledger& ledger,
                         KeyTable keys, AwaitedCopies& copies)
    : gateway_(gateway),
      loop_(loop),
      dispatcher_(gateway, loop, copies),
      idempotency_(loop, ledger, std::move(keys), dispatcher_) {
  router.set_call_lifetime(gateway.view().cycle_length() * lifetime_cycles);
  const auto add_order = [&](const std::string& action, AccessRole least, const Parse& parse) {
    const auto serve = [=, this](const Call& call) {
      post_order(action, submission_in(call, parse), call);
    };
    Route& route = router.add({"POST", "/api/v1/" + action, least, serve});
    route.takes_repeats = route.may_restrain = true;
  };
  const auto rated = [this](auto parse) {
    return [=, this](std::string_view body, const TurbineNumbers& turbines) {
      return parse(body, turbines, gateway_.view().types());
    };
  };
  add_order("setpoints", AccessRole::operate, rated(parse_setpoints));
  add_order("curtail", AccessRole::operate, rated(parse_curtailment));
  add_order("restart", AccessRole::operate, parse_restart);
  add_order("parameters", AccessRole::engineer, parse_parameters);
  router.add({"GET", "/api/v1/parameters", AccessRole::view, [this](const Call& call) {
                call.respond(json_response(law_json(gateway_.view(), call.now)));
              }});
  router.add("POST", "/api/v1/turbines/{turbine}/reform", AccessRole::engineer,
             &OrderRoutes::post_forced_cold_start, this);
}

void OrderRoutes::advance() {
  revisions_.advance(loop_.now());
  idempotency_.advance();
  dispatcher_.advance();
  for (const auto& check : std::exchange(unchecked_restarts_, {})) check();
}

// A repeat for "all" is for the turbines that its first attempt found.
Submission OrderRoutes::submission_in(const Call& call, const Parse& parse) const {
  const std::optional<Hash> key = key_of(call);
  if (key && idempotency_.keys().is_claimed_beyond_plan(*key)) {
    throw HttpError(HttpStatus::service_unavailable,
                    "this Idempotency-Key was used for turbines that this gateway has yet to learn "
                    "of; try another gateway",
                    1s);
  }
  const auto claimed = key ? idempotency_.keys().all_as_claimed(*key) : std::nullopt;
  return parse(call.request.body, claimed.value_or(gateway_.view().numbers()));
}

// Nothing if the order is to be taken whole.
std::optional<Submission> OrderRoutes::part_to_take(const Submission& order, const Call& call) {
  const std::optional<KeyedCall> whole = keyed_call_of(call, order);
  if (whole && idempotency_.is_misused(*whole)) {
    for (const std::vector<TurbineId>& turbines : idempotency_.parts_of(*whole)) {
      Submission part = part_for(order, turbines);
      if (!idempotency_.is_misused(keyed_call_of(call, part).value_or(*whole))) return part;
    }
  }
  if (!call.may_be_revoked || order.only_restrains ||
      only_restrains(order, gateway_.view(), call.now))
    return std::nullopt;
  Submission part = restraining_part(order, gateway_.view(), call.now);
  // A key that stands for the whole order cannot stand for a part of it too.
  const bool is_claimed = whole && idempotency_.is_claimed(*whole);
  if (part.turbines.empty() || (is_claimed && !idempotency_.is_misused(*whole)))
    require_unrevoked(call);
  if (whole && !is_claimed) idempotency_.note_part(*whole, part.turbines);
  return part;
}

void OrderRoutes::post_order(const std::string& action, Submission submission, const Call& call) {
  Respond respond = call.respond;
  // Every gateway must send one body under one id, so only the unit can take such a stop apart.
  submission.only_restrains = call.may_be_revoked && submission.label && is_stop(submission.change);
  if (std::optional<Submission> part = part_to_take(submission, call)) {
    respond = [respond, submission, has_key = key_of(call).has_value()](HttpResponse to_part) {
      respond(answer_to_whole(submission, has_key, std::move(to_part)));
    };
    submission = std::move(*part);
  }
  if (submission.change.release_stop) {
    // An expiry that the client has chosen would run on, so then `check_skipped` waits instead.
    const auto skipped = left_alone_by(submission, gateway_.view(), call.now);
    if (!submission.label || skipped == submission.turbines)
      await_reports(call, gateway_.view(), skipped);
  }
  Dispatcher::date(submission, call);
  const std::optional<KeyedCall> keyed = keyed_call_of(call, submission);
  // This comes before the audit trail, which records only a few such refusals a second, and before
  // the key is claimed, which would fix an expiry that a later attempt could not meet.
  const bool is_new = keyed ? !idempotency_.is_claimed(*keyed) : is_first_attempt(submission);
  if (is_new && gateway_.has_no_room_for(submission)) {
    const RequestOutcome outcome = keyed ? RequestOutcome::unknown : RequestOutcome::refused;
    return answer(respond, unsent(submission, outcome, Reason::busy));
  }
  Dating dating = Dating::fresh;
  if (is_new && is_undated(submission)) {
    dating = date_by_connection(submission, call, keyed.has_value(), gateway_.view());
    respond = ending_connection(respond);
  }
  if (dating == Dating::too_old) {
    Result result = unsent(submission, RequestOutcome::unknown, Reason::expired);
    for (TurbineResult& one : result.turbines) one.detail = changed_since_opening;
    return answer(respond, result);
  }
  const NoteResult note = [connection = call.request.connection, dating](Result& result) {
    if (connection) connection->note(result, dating == Dating::conditional);
  };
  // Over Modbus, which names its own caller, a stop may be queued behind this order's answer.
  const bool may_await_disk = !call.request.caller;
  audit_order(call, loop_, audit_event_of(action, submission, gateway_.view(), call.now),
              submission,
              [=, this, begun = call.now](const Submission& order, const auto& conclude) {
                const std::int64_t waited = (loop_.now() - begun) / gateway_.view().cycle_length();
                const bool is_held_up = order.label && waited > lifetime_cycles / 3;
                carry_out(order, keyed, may_await_disk, note,
                          is_held_up ? blaming_disk(respond) : respond, conclude);
              });
}

void OrderRoutes::carry_out(const Submission& submission, const std::optional<KeyedCall>& keyed,
                            bool may_await_disk, const NoteResult& note, const Respond& respond,
                            const AuditLog::Conclude& conclude) {
  const auto finish = [=, stops = is_stop(submission.change)](AuditResult audited,
                                                              std::function<void()> reply) {
    if (!may_await_disk || stops || audited.outcome == AuditOutcome::refused) {
      reply();
    } else {
      audited.on_logged = std::move(reply);
    }
    conclude(audited);
  };
  const auto done = [=, this](Result result) {
    note(result);
    if (keyed) gateway_.note_replayed(result);  // another gateway may have got a part of it
    const auto kept = std::make_shared<const Result>(std::move(result));
    finish(audit_result_of(*kept), [this, respond, kept] { answer(respond, *kept); });
  };
  if (submission.label && submission.change.release_stop) {
    return dispatcher_.submit(
        submission, [this, done, cause = submission.cause, since = loop_.now()](Result result) {
          check_skipped(std::move(result), cause, since, done);
        });
  }
  if (!keyed) return dispatcher_.submit(submission, done);

  if (idempotency_.is_misused(*keyed)) {
    const char* why =
        "this Idempotency-Key was used for another request; see what is in force before you use a "
        "new key";
    respond(problem_response(HttpStatus::unprocessable_content, why));
    conclude({AuditOutcome::refused, why});
  } else if (const std::optional<HttpResponse> earlier = idempotency_.earlier_answer(*keyed)) {
    const Result first = result_from(*earlier->body).value_or(Result{});
    gateway_.note_replayed(first);
    finish(audit_result_of_repeat(*keyed, first), std::bind_front(respond, *earlier));
  } else {
    idempotency_.submit(*keyed, submission, done);
  }
}

// A turbine needed no restart only if a report from after the order says so too.
void OrderRoutes::check_skipped(Result result, std::optional<StopCause> cause, LocalTime since,
                                const Dispatcher::Done& done) {
  const ArrayView& array = gateway_.view();
  for (TurbineResult& one : result.turbines) {
    if (!one.is_skipped()) continue;
    if (!array.has_caught_up(one.turbine, since, loop_.now())) {
      unchecked_restarts_.emplace_back([=, this] { check_skipped(result, cause, since, done); });
      return;
    }
    const TurbineView view = array.turbine(one.turbine, loop_.now());
    if (is_stopped_by(cause, view)) one.reason = Reason::other_stop;
    if (!view.is_measured()) one.reason = Reason::unheard;
  }
  done(std::move(result));
}

void OrderRoutes::answer(const Respond& respond, const Result& result) {
  for (const TurbineResult& one : result.turbines) {
    ++outcomes_.at(static_cast<std::size_t>(one.outcome));
  }
  HttpResponse response = json_response(to_json(result), status_of(result));
  // One second is the least that the header can say. By then, all that waits now is decided or
  // expired.
  if (result.count(Reason::busy) > 0) response.headers.emplace_back("Retry-After", "1");
  respond(std::move(response));
}

void OrderRoutes::post_forced_cold_start(const Call& call) {
  const auto turbine = static_cast<TurbineId>(call.index("turbine", gateway_.view().turbines()));
  const ForcedColdStart order =
      parse_forced_cold_start(call.request.body, gateway_.witness().gateways());
  const Version seen = order.seen;
  const char* why = "the turbine's `hold` does not show this formation and revision; look again";
  if (!gateway_.is_blocked_at(turbine, seen, call.now)) throw HttpError(HttpStatus::conflict, why);
  const TurbineView view = gateway_.view().turbine(turbine, call.now);
  const AuditEvent by{.who = call.caller.name, .from = call.request.from};

  const auto force = [=, this, respond = call.respond](const AuditLog::Conclude& conclude) {
    if (!gateway_.force_cold_start(turbine, seen, loop_.now())) {
      respond(problem_response(HttpStatus::conflict, why));
      return conclude({AuditOutcome::refused, why});
    }
    if (confirm_cold_start_) confirm_cold_start_(by, turbine, order.left_out);
    respond(json_response(to_json(seen), HttpStatus::accepted));
    std::string detail = "the unit was ordered to start from these setpoints";
    for (GatewayIndex each = 0; each < limits::gateways; ++each) {
      if (order.left_out.contains(each)) detail += ", without gateway " + std::to_string(each);
    }
    conclude({AuditOutcome::done, detail});
  };
  call.audit_unless_overdue({.action = "turbines.reform",
                             .turbines = {turbine},
                             .before = versioned_json(view.newest),
                             .after = versioned_json(view.best_available)},
                            force);
}

}  // namespace tidal::gateway
