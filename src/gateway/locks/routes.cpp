#include "gateway/locks/routes.hpp"

#include "core/unit/interlock.hpp"
#include "gateway/http/fields.hpp"
#include "gateway/link/lock_holder.hpp"
#include "gateway/orders/json.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t longest_reason = 200;
constexpr std::size_t longest_holder = 64;
constexpr std::int64_t latest_utc_ms = 10'000'000'000'000;

// Feedback normally comes with the next report.
constexpr std::int64_t feedback_wait_cycles = 5 * limits::report_period_cycles;

// Well beyond the 100 cycles for which an order to force a cold start is valid.
constexpr std::int64_t relock_cycles = 1000;

// The text is shown on terminals, so it may hold no control characters.
std::optional<std::string> take_line(Fields& fields, std::string_view name, std::size_t longest) {
  const std::optional<Json> given = fields.take(name);
  if (!given) return std::nullopt;
  const std::string text = given->is_string() ? given->get<std::string>() : "";
  if (text.find_first_not_of(' ') == std::string::npos || text.size() > longest ||
      has_control_characters(text) || text.find_first_of("\n\t") != std::string::npos) {
    reject(name, fmt::format("must be one line of text, of {} bytes at most", longest));
  }
  return text;
}

void require_engineer(const Call& call, std::string_view action) {
  if (call.caller.role >= AccessRole::engineer) return;
  throw HttpError(HttpStatus::forbidden, fmt::format("{} needs the role engineer; yours is {}",
                                                     action, name_of(call.caller.role)));
}

std::set<LockId> ids_of(const Locks& locks) { return {locks.begin(), locks.end()}; }

// The change that adds those of `wanted` which `locks` lacks, as far as there is room.
Change relock_change(const LockSet& locks, const std::set<LockId>& wanted) {
  Change change{.run = false};
  Locks& missing = change.lock.value;
  for (const LockId id : wanted) {
    const bool has_room = locks.held.size() + missing.size() < limits::locks;
    if (has_room && !locks.holds(id)) missing.push_back(id);
  }
  return change;
}

}  // namespace

LockRoutes::LockRoutes(Router& router, Gateway& gateway, const EventLoop& loop, AuditLog& trail,
                       OrderRoutes& orders, LockTable& table)
    : gateway_(gateway),
      loop_(loop),
      trail_(trail),
      dispatcher_(orders.dispatcher()),
      table_(table) {
  router.add("GET", "/api/v1/locks", AccessRole::view, &LockRoutes::get_locks, this);
  router.add("POST", "/api/v1/lock", AccessRole::operate, &LockRoutes::post_lock, this);
  router.add("POST", "/api/v1/unlock", AccessRole::operate, &LockRoutes::post_unlock, this);
  dispatcher_.set_annotator(std::bind_front(&LockRoutes::name_holders, this));
  orders.before_forced_cold_start(std::bind_front(&LockRoutes::relock, this));
}

void LockRoutes::advance() {
  std::erase_if(awaiting_feedback_, [&](const LockCall& call) {
    const auto is_awaited = [&](const TurbineResult& one) {
      return one.outcome == RequestOutcome::saved && !is_confirmed(call, one);
    };
    if (loop_.now() < call.deadline && std::ranges::any_of(call.result.turbines, is_awaited)) {
      return false;
    }
    answer(call);
    return true;
  });
  find_lost_locks();
  repeat_relocks();
}

void LockRoutes::get_locks(const Call& call) const {
  Json list = Json::array();
  for (const TurbineId turbine : array_.numbers().in_service()) {
    for (Json& lock : table_.json(turbine, view_of(turbine))) {
      lock["turbine"] = turbine;
      list.push_back(std::move(lock));
    }
  }
  call.respond(json_response(Json{{"locks", list}}.dump()));
}

void LockRoutes::post_lock(const Call& call) {
  Fields fields{call.request.body};
  Submission submission{take_turbines(fields, array_.numbers()), {.run = false}};
  const LockDetails details{take_line(fields, "holder", longest_holder).value_or(call.caller.name),
                            take_line(fields, "reason", longest_reason).value_or(""),
                            fields.integer<std::int64_t>("since_utc_ms", 0, latest_utc_ms),
                            array_.clocks(call.now, {}).cycle};
  fields.expect_no_more();
  if (details.reason.empty()) reject("reason", "is needed; say what work the lock is for");
  if (details.holder != call.caller.name) require_engineer(call, "a lock in another's name");
  if (details.since_utc_ms) require_engineer(call, "a lock with a date of its own");
  submission.change.lock.value.push_back(lock_id_of(details.holder));

  call.audit({.action = "lock",
              .turbines = submission.turbines,
              .after = {{"holder", details.holder}, {"reason", details.reason}},
              .is_stop = true},
             [=, this, respond = call.respond](const AuditLog::Conclude& conclude) {
               lock({submission, details.holder, respond, conclude}, details);
             });
}

// The lock is requested even if no disk took its entry: a failing gateway must still stop a
// turbine.
void LockRoutes::lock(const LockCall& call, const LockDetails& details) {
  const auto pending = std::make_shared<LockCall>(call);
  const std::vector<TurbineId>& turbines = call.submission.turbines;
  const LamportStamp stamp = table_.open(turbines, details, [this, pending](LedgerReceipt receipt) {
    pending->receipt = receipt;
    dispatcher_.submit(pending->submission, [this, pending](Result result) {
      pending->result = std::move(result);
      on_result(std::move(*pending));
    });
  });
  for (const TurbineId turbine : turbines) pending->entries.push_back({turbine, stamp});
}

void LockRoutes::post_unlock(const Call& call) {
  Fields fields{call.request.body};
  Submission submission{take_turbines(fields, array_.numbers())};
  const std::string holder = take_line(fields, "holder", longest_holder).value_or(call.caller.name);
  const std::optional<std::string> reason = take_line(fields, "reason", longest_reason);
  fields.expect_no_more();
  if (holder != call.caller.name) {
    require_engineer(call, "removing another's lock");
    if (!reason) reject("reason", "is needed to remove another's lock");
  }
  submission.change.unlock = {lock_id_of(holder)};
  submission.arrived = call.request.arrived.value_or(call.now);

  call.audit({.action = "unlock",
              .turbines = submission.turbines,
              .before = {{"holder", holder}},
              .after = reason ? Json{{"reason", *reason}} : Json{}},
             [=, this, respond = call.respond](const AuditLog::Conclude& conclude) {
               unlock({submission, holder, respond, conclude});
             });
}

// An open entry without a lock is what an unlock leaves behind when its outcome is unknown. A
// repeat is therefore sent all the same, and ends that entry.
void LockRoutes::unlock(LockCall call) {
  const LockId id = call.submission.change.unlock.value;
  call.result = unsent(call.submission, RequestOutcome::refused, Reason::not_locked);
  std::erase_if(call.submission.turbines, [&](TurbineId turbine) {
    const TurbineView view = view_of(turbine);
    const std::vector<LockEntryRef> entries = table_.open_entries(turbine, id);
    call.entries.insert(call.entries.end(), entries.begin(), entries.end());
    return entries.empty() && view.reintegrated_replicas > 0 && !reported_locks(view).contains(id);
  });
  if (call.submission.turbines.empty()) return on_result(std::move(call));

  dispatcher_.submit(call.submission, [this, call](const Result& sent) mutable {
    call.result.id = sent.id;
    call.result.start = sent.start;
    for (const TurbineResult& one : sent.turbines) {
      *std::ranges::find(call.result.turbines, one.turbine, &TurbineResult::turbine) = one;
    }
    on_result(std::move(call));
  });
}

void LockRoutes::on_result(LockCall call) {
  const bool is_locking = is_lock(call.submission.change);
  std::set<TurbineId> without_lock;
  for (TurbineResult& one : call.result.turbines) {
    if (one.outcome == (is_locking ? RequestOutcome::refused : RequestOutcome::saved)) {
      without_lock.insert(one.turbine);
    }
    const std::set<LockId> held = ids_of(view_of(one.turbine).newest.locks.value.held);
    const std::string state = table_.describe(one.turbine, held);
    if (one.reason == Reason::not_locked) {
      one.detail = fmt::format("{} holds no lock on it; it is {}", call.holder, state);
    } else if (one.reason == Reason::stopped_since) {
      one.detail = "it was locked or stopped again meanwhile; look at it, and unlock it anew";
    } else if (!is_locking && one.outcome == RequestOutcome::saved && !held.empty()) {
      one.detail = "still " + state;
    }
  }
  std::erase_if(call.entries,
                [&](LockEntryRef ref) { return !without_lock.contains(ref.turbine); });
  table_.end(call.entries);

  AuditResult audited = audit_result_of(call.result);
  audited.before = {};  // which are setpoints
  call.conclude(audited);
  call.deadline = loop_.now() + array_.cycle_length() * feedback_wait_cycles;
  awaiting_feedback_.push_back(std::move(call));
}

bool LockRoutes::is_confirmed(const LockCall& call, const TurbineResult& one) const {
  const TurbineView view = view_of(one.turbine);
  const bool is_held = view.sample.feedback.locks.value.holds(lock_id_of(call.holder));
  return view.is_measured() && is_held == is_lock(call.submission.change);
}

void LockRoutes::answer(const LockCall& call) const {
  auto body = nlohmann::ordered_json::parse(to_json(call.result));
  body["holder"] = call.holder;
  if (call.receipt) body["record"] = with_receipt({}, *call.receipt);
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
    if (one.reason != Reason::locked && !one.is_skipped()) continue;
    const std::set<LockId> held = reported_locks(view_of(one.turbine));
    if (is_lock(result.change)) {
      one.reason = Reason::too_many_locks;
    } else if (!held.empty()) {
      one.reason = Reason::locked;
      one.detail = table_.describe(one.turbine, held);
    }
  }
}

// The turbine's own copy of its locks normally restores them. This is for when that is lost too.
void LockRoutes::relock(const Call& call, TurbineId turbine) {
  const LockSet on_disk = view_of(turbine).best_available.locks.value;
  const Change change = relock_change(on_disk, table_.open_locks(turbine));
  const Locks& missing = change.lock.value;
  if (missing.empty()) return;
  gateway_.send_unawaited(turbine, change, call.now);

  if (!relocks_.contains(turbine)) {
    trail_.record({.action = "lock.restore",
                   .turbines = {turbine},
                   .who = call.caller.name,
                   .from = call.request.from},
                  {AuditOutcome::done, "sent ahead of a forced cold start, as the turbine was " +
                                           table_.describe(turbine, ids_of(missing))});
  }
  relocks_[turbine] = {change, call.now + array_.cycle_length() * relock_cycles, call.now};
}

// A cold start that nobody had to force gives no warning. If the turbine's disk is old too, only
// the ledger still knows of the lock.
void LockRoutes::find_lost_locks() {
  const LocalTime now = loop_.now();
  if (now < next_search_) return;
  next_search_ = now + array_.cycle_length() * limits::report_period_cycles;
  for (const TurbineId turbine : table_.turbines_with_open_locks()) {
    if (turbine >= array_.turbines() || relocks_.contains(turbine)) continue;
    const TurbineView view = view_of(turbine);
    if (view.reintegrated_replicas == 0) continue;
    const Change change = relock_change(view.newest.locks.value, table_.lost_locks(turbine, view));
    const Locks& missing = change.lock.value;
    if (missing.empty()) continue;
    trail_.record(
        {.action = "lock.restore", .turbines = {turbine}, .who = "the gateway"},
        {AuditOutcome::done, "sent after a cold start from older disks, as the turbine was " +
                                 table_.describe(turbine, ids_of(missing))});
    relocks_[turbine] = {change, now + array_.cycle_length() * relock_cycles, now};
  }
}

// The first request may be lost, or expire before the unit has started.
void LockRoutes::repeat_relocks() {
  const LocalTime now = loop_.now();
  for (auto next = relocks_.begin(); next != relocks_.end();) {
    const auto entry = next++;
    const TurbineId turbine = entry->first;
    Relock& relock = entry->second;
    if (!relock.due || now < *relock.due) continue;
    const TurbineView view = view_of(turbine);
    if (view.reintegrated_replicas > 0) {
      relock.change.lock.value.erase_if([&](LockId id) {
        return view.newest.locks.value.holds(id) || table_.open_entries(turbine, id).empty();
      });
    }
    if (!is_lock(relock.change) || now >= relock.deadline) {
      relocks_.erase(entry);
    } else if (view.reintegrated_replicas > 0) {
      relock.due.reset();
      dispatcher_.submit({{turbine}, relock.change}, [this, turbine](const Result& /*result*/) {
        const auto found = relocks_.find(turbine);
        if (found == relocks_.end()) return;
        found->second.due = loop_.now() + array_.cycle_length() * limits::report_period_cycles;
      });
    }
  }
}

}  // namespace tidal::gateway
