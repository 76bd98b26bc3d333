#include "gateway/locks/routes.hpp"

#include "core/unit/interlock.hpp"
#include "gateway/http/fresh_view.hpp"
#include "gateway/link/lock_holder.hpp"
#include "gateway/orders/audited_order.hpp"
#include "gateway/orders/json.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t longest_reason = 200;
constexpr std::size_t longest_holder = 64;
constexpr std::int64_t latest_utc_ms = 10'000'000'000'000;

// Feedback normally comes with the next report.
constexpr std::int64_t feedback_wait_cycles = 5 * limits::report_period_cycles;

// The text is shown on terminals, so it may hold no control characters. An older build let some
// through, so a text that is `on_record` already is taken as it is.
std::optional<std::string> take_line(Fields& fields, std::string_view name, std::size_t longest,
                                     const std::set<std::string>& on_record = {}) {
  const std::optional<Json> given = fields.take(name);
  if (!given) return std::nullopt;
  const std::string text = given->is_string() ? given->get<std::string>() : "";
  if (on_record.contains(text)) return text;
  if (text.find_first_not_of(' ') == std::string::npos || character_count(text) > longest ||
      has_control_characters(text) || text.find_first_of("\n\t") != std::string::npos) {
    reject(name, fmt::format("must be one line of text, of {} characters at most", longest));
  }
  return text;
}

void require_engineer(const Call& call, std::string_view action) {
  if (call.caller.role >= AccessRole::engineer) return;
  call.require_all_saved();  // such as a higher role
  throw HttpError(HttpStatus::forbidden, fmt::format("{} needs the role engineer; yours is {}",
                                                     action, name_of(call.caller.role)));
}

}  // namespace

std::optional<std::string> take_reason(Fields& fields) {
  return take_line(fields, "reason", longest_reason);
}

LockRoutes::LockRoutes(Router& router, const ArrayView& array, const EventLoop& loop,
                       const Credentials& credentials, Dispatcher& dispatcher, LockTable& table,
                       const KnownPlans& plans)
    : array_(array),
      loop_(loop),
      credentials_(credentials),
      dispatcher_(dispatcher),
      table_(table),
      plans_(plans) {
  router.add("GET", "/api/v1/locks", AccessRole::view, &LockRoutes::get_locks, this);
  router.add_restraining("/api/v1/lock", std::bind_front(&LockRoutes::post_lock, this));
  router.add("POST", "/api/v1/unlock", AccessRole::operate, &LockRoutes::post_unlock, this)
      .takes_repeats = true;
  dispatcher_.set_annotator(std::bind_front(&LockRoutes::name_holders, this));
}

void LockRoutes::advance() {
  table_.advance(array_, loop_.now());
  std::erase_if(unanswered_, [&](LockCall& call) {
    if (!is_ready_to_answer(call)) return false;
    answer(call);
    return true;
  });
}

void LockRoutes::get_locks(const Call& call) const {
  await_reports(call, array_, array_.numbers().in_service());
  Json locks = Json::array();
  Json last_known = Json::array();
  std::vector<TurbineId> unknown;
  bool hears_any = false;
  for (const TurbineId turbine : array_.numbers().in_service()) {
    const TurbineView view = view_of(turbine);
    hears_any |= view.condition != Condition::stale;
    if (are_locks_unknown(view)) unknown.push_back(turbine);
    const auto add_to = [&](Json& list, const std::set<LockId>& ids) {
      for (Json& lock : table_.json(turbine, view, ids)) {
        lock["turbine"] = turbine;
        list.push_back(std::move(lock));
      }
    };
    add_to(locks, table_.locks_at(turbine, view));
    add_to(last_known, table_.last_known_at(turbine, view));
  }
  for (TurbineId added = array_.turbines(); added < plans_.most_turbines(); ++added) {
    unknown.push_back(added);
  }
  if (!hears_any) {
    throw HttpError(HttpStatus::service_unavailable,
                    "this gateway hears no turbine, so it cannot tell which are locked; try "
                    "another, or see the status for their last known locks",
                    1s);
  }
  const Json body{{"locks", locks}, {"unknown", unknown}, {"last_known_locks", last_known}};
  call.respond(json_response(body.dump()));
}

// Like any stop, a lock applies however long it has waited, unless its sender says otherwise.
void LockRoutes::post_lock(const Call& call) {
  refuse_idempotency_key(call);
  Fields fields{call.request.body};
  const bool is_for_all = fields.has("turbines", "all");
  Submission submission{take_turbines(fields, array_.numbers()), {.run = false}};
  const std::string own = credentials_.holder_of(call.caller);
  LockText details{take_line(fields, "holder", longest_holder).value_or(own),
                   take_reason(fields).value_or(""),
                   fields.integer<std::int64_t>("since_utc_ms", 0, latest_utc_ms)};
  fields.expect_no_more();
  if (details.reason.empty()) reject("reason", "is needed; say what work the lock is for");
  if (details.holder != own) require_engineer(call, "a lock in another's name");
  if (details.since_utc_ms) require_engineer(call, "a lock with a date of its own");
  if (!details.since_utc_ms) details.since_utc_ms = milliseconds_of(loop_.utc());
  submission.change.lock.push_back(lock_id_of(details.holder));
  Dispatcher::date(submission, call);

  call.audit({.action = "lock",
              .turbines = submission.turbines,
              .after = {{"holder", details.holder}, {"reason", details.reason}},
              .is_stop = true},
             [=, this, respond = call.respond](const AuditLog::Conclude& conclude) {
               lock({submission, details, respond, conclude, is_for_all});
             });
}

void LockRoutes::note_earlier_texts(LockCall& call) const {
  for (const TurbineId turbine : call.submission.turbines) {
    std::ranges::copy(table_.texts_of(turbine, lock_id_of(call.text.holder)),
                      std::back_inserter(call.earlier));
  }
}

void LockRoutes::lock(LockCall call) {
  note_earlier_texts(call);
  call.receipt = std::make_shared<SharedReceipt::element_type>();
  const std::vector<LockTextRef> added = table_.add(call.submission.turbines, call.text);
  dispatcher_.submit(call.submission, [this, call, added](Result result) mutable {
    end_earlier_texts(call, result);
    table_.settle(added, call.text, result,
                  [slot = call.receipt](LedgerReceipt receipt) { *slot = receipt; });
    call.result = std::move(result);
    conclude(std::move(call));
  });
}

void LockRoutes::post_unlock(const Call& call) {
  Fields fields{call.request.body};
  Submission submission{take_turbines(fields, array_.numbers())};
  await_reports(call, array_, submission.turbines);
  const std::string own = credentials_.holder_of(call.caller);
  std::set<std::string> listed;
  for (const TurbineId turbine : submission.turbines) {
    const TurbineView view = view_of(turbine);
    for (const Json& lock : table_.json(turbine, view, table_.locks_at(turbine, view))) {
      listed.insert(lock.at("holder").get<std::string>());
    }
  }
  const std::string holder = take_line(fields, "holder", longest_holder, listed).value_or(own);
  const std::optional<std::string> reason = take_reason(fields);
  submission.known_stops = take_known_stops(fields, submission.turbines.size());
  fields.expect_no_more();
  if (submission.known_stops.empty()) {
    reject("known_stops",
           "is needed, or a delayed unlock could remove a later lock; copy each "
           "turbine's from /api/v1/cycles");
  }
  if (holder != own) {
    require_engineer(call, "removing another's lock");
    if (!reason) reject("reason", "is needed to remove another's lock");
  }
  submission.change.unlock = lock_id_of(holder);
  Dispatcher::date(submission, call);

  audit_order(call, loop_,
              {.action = "unlock",
               .turbines = submission.turbines,
               .before = {{"holder", holder}},
               .after = reason ? Json{{"reason", *reason}} : Json{}},
              submission,
              [=, this, respond = call.respond](const Submission& order, const auto& conclude) {
                unlock({order, {holder}, respond, conclude});
              });
}

// A text without a lock is what a lock leaves behind when its outcome is unknown. An unlock is
// therefore sent all the same, and ends that text.
void LockRoutes::unlock(LockCall call) {
  const LockId id = lock_id_of(call.text.holder);
  note_earlier_texts(call);
  call.result = unsent(call.submission, RequestOutcome::refused, Reason::not_locked);
  Submission& order = call.submission;
  for (auto position = std::ssize(order.turbines); position-- > 0;) {
    const TurbineId turbine = order.turbines[position];
    const TurbineView view = view_of(turbine);
    const auto is_its = [&](LockId held) { return is_same_holder(held, id); };
    if (are_locks_unknown(view) || std::ranges::any_of(reported_locks(view), is_its) ||
        !table_.texts_of(turbine, id).empty()) {
      continue;
    }
    order.turbines.erase(order.turbines.begin() + position);
    order.known_stops.erase(order.known_stops.begin() + position);
  }
  if (order.turbines.empty()) return conclude(std::move(call));

  dispatcher_.submit(order, [this, call](const Result& sent) mutable {
    call.result.id = sent.id;
    call.result.start = sent.start;
    for (const TurbineResult& one : sent.turbines) {
      *std::ranges::find(call.result.turbines, one.turbine, &TurbineResult::turbine) = one;
    }
    end_earlier_texts(call, sent);
    conclude(std::move(call));
  });
}

void LockRoutes::end_earlier_texts(const LockCall& call, const Result& result) {
  std::vector<LockTextRef> texts = call.earlier;
  std::set<TurbineId> turbines;
  for (const TurbineResult& one : result.turbines) {
    if (one.outcome == RequestOutcome::saved) turbines.insert(one.turbine);
  }
  std::erase_if(texts, [&](LockTextRef ref) { return !turbines.contains(ref.turbine); });
  table_.end(texts);
}

void LockRoutes::conclude(LockCall call) {
  const bool is_locking = is_lock(call.submission.change);
  for (TurbineResult& one : call.result.turbines) {
    const std::set<LockId> held = ids_of(view_of(one.turbine).newest.locks.held);
    const std::string state = table_.describe(one.turbine, held);
    if (one.reason == Reason::not_locked) {
      one.detail = fmt::format("{} holds no lock on it; it is {}", call.text.holder, state);
    } else if (one.reason == Reason::stopped_since) {
      one.detail = "it was locked or stopped again meanwhile; look at it, and unlock it anew";
    } else if (!is_locking && one.outcome == RequestOutcome::saved && !held.empty()) {
      one.detail = "still " + state;
    }
  }

  if (call.is_lock_of_all) add_turbines_missed(call.result, array_.numbers());
  AuditResult audited = audit_result_of(call.result);
  audited.before = {};  // which are setpoints
  call.conclude(audited);
  call.deadline = loop_.now() + array_.cycle_length() * feedback_wait_cycles;
  unanswered_.push_back(std::move(call));
}

bool LockRoutes::is_ready_to_answer(const LockCall& call) const {
  if (call.receipt && !*call.receipt) return false;
  if (loop_.now() >= call.deadline) return true;
  return std::ranges::all_of(call.result.turbines, [&](const TurbineResult& one) {
    return one.outcome != RequestOutcome::saved || is_confirmed(call, one);
  });
}

bool LockRoutes::is_confirmed(const LockCall& call, const TurbineResult& one) const {
  const TurbineView view = view_of(one.turbine);
  const LockId id = lock_id_of(call.text.holder);
  if (is_lock(call.submission.change)) return confirms_lock(view, id);
  return view.is_measured() && !view.sample.feedback.locks.holds(id);
}

void LockRoutes::answer(const LockCall& call) const {
  auto body = nlohmann::ordered_json::parse(to_json(call.result));
  body["holder"] = call.text.holder;
  if (call.receipt) body["record"] = with_receipt({}, call.receipt->value_or(LedgerReceipt{}));
  for (std::size_t position = 0; const TurbineResult& one : call.result.turbines) {
    auto& entry = body["results"][position++];
    if (one.outcome == RequestOutcome::saved) entry["confirmed"] = is_confirmed(call, one);
  }
  call.respond(json_response(body.dump(), status_of(call.result)));
}

// For the result of every order. A restart that finds no safe stop never reaches the unit, but at a
// locked turbine it must not pass for a success.
void LockRoutes::name_holders(Result& result) const {
  for (TurbineResult& one : result.turbines) {
    const bool needs_no_restart = one.is_skipped() && one.reason == Reason::not_stopped;
    if (one.reason != Reason::locked && !needs_no_restart) continue;
    if (one.outcome == RequestOutcome::saved) continue;  // its detail says what was left out
    const TurbineView view = view_of(one.turbine);
    const std::set<LockId> held = table_.locks_at(one.turbine, view);
    if (result.change.only_in_hold) {
      one.detail = "its hold has ended meanwhile";
    } else if (is_lock(result.change)) {
      one.reason = Reason::too_many_locks;
    } else if (is_unlock(result.change)) {
      one.has_no_holder = true;
      one.detail = "it is held after a cold start; unlock it once its locks are confirmed";
    } else if (!held.empty()) {
      one.reason = Reason::locked;
      one.detail = table_.describe(one.turbine, held);
    } else if (one.reason == Reason::locked) {
      one.has_no_holder = true;
      if (!view.awaits_locks) continue;
      one.detail = "it may be locked, as its locks are not confirmed since its cold start";
    }
  }
}

}  // namespace tidal::gateway
