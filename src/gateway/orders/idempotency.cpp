#include "gateway/orders/idempotency.hpp"

#include <set>
#include <tuple>
#include <utility>

#include "core/unit/setpoint_state.hpp"
#include "gateway/accounts/credentials.hpp"
#include "gateway/orders/json.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t longest_key = 255;

// A claim waits this long to reach the other gateways, and as long again to receive their claims.
// That leaves a third of the request's lifetime for its unit.
constexpr Duration claim_timeout = 150ms;
// A bare stop is sent even if its claim has reached nobody, so it hardly waits.
constexpr Duration stops_claim_timeout = 15ms;

// Beyond this the oldest answers are dropped. Their keys still do not apply again.
constexpr std::size_t most_answer_bytes = std::size_t{64} << 20U;

// The first is well within the time for which a claim stays on the disk. The second leaves room for
// days in which the site is down and its cycles stand still.
constexpr Duration reach_period = key_lifetime / 2;
constexpr Duration reach_kept_for = 7 * longest_apparent_age;

// Clients choose the text, so they must not be able to make two collide.
Hash hash_of_text(std::string_view text) {
  return std::bit_cast<std::array<Hash, 2>>(digest<16>(text))[0];
}

// A request's partial answers are kept among the whole ones, under the ids that follow its own.
RequestId next_place(RequestId id) { return RequestId{static_cast<std::uint64_t>(hash_of(id))}; }

Json json_of(const KeyClaim& claim) {
  Json body{{"key", claim.key},           {"body", claim.body},        {"gateway", claim.gateway},
            {"start", claim.start.value}, {"numbers", claim.turbines}, {"all", claim.is_for_all},
            {"stop", claim.is_stop},      {"turbines", Json::array()}};
  if (!claim.unheard.empty()) body["unheard"] = claim.unheard;
  if (!claim.generations.empty()) body["generations"] = claim.generations;
  if (const std::optional<Arbitration>& asked = claim.arbitration) {
    body["arbitration"] = {asked->turbine, asked->expiry.value, asked->shared_until.value,
                           asked->id.value};
  }
  for (const ClaimId id : claim.ids) body["ids"].push_back(id.value);
  for (std::size_t position = 0; position < claim.expiries.size(); ++position) {
    body["turbines"].push_back(
        {claim.expiries[position].value, claim.shared_until[position].value});
  }
  return body;
}

KeyClaim claim_from(const Json& body) {
  KeyClaim claim{body.at("key"), body.at("body"), body.at("gateway"), {body.at("start")}};
  body.at("numbers").get_to(claim.turbines);
  claim.is_for_all = body.at("all");
  claim.is_stop = body.at("stop");
  claim.unheard = body.value("unheard", claim.unheard);
  claim.generations = body.value("generations", claim.generations);
  if (const auto asked = body.find("arbitration"); asked != body.end())
    claim.arbitration = {asked->at(0), {asked->at(1)}, {asked->at(2)}, {asked->at(3)}};
  for (const std::uint64_t id : body.value("ids", Json::array())) claim.ids.push_back({id});
  for (std::size_t position = 0; position < claim.turbines.size(); ++position) {
    const Json& turbine = body.at("turbines").at(position);
    claim.expiries.push_back({turbine.at(0)});
    claim.shared_until.push_back({turbine.at(1)});
  }
  return claim;
}

template <typename Place, typename Value>
Json json_of(const std::map<Place, Value>& by_place) {
  Json list = Json::array();
  for (const auto& [place, one] : by_place) list.push_back({place.first, place.second, one.value});
  return list;
}

template <typename ByPlace>
ByPlace places_from(const Json& list) {
  ByPlace by_place;
  for (const Json& item : list) {
    by_place[{item.at(0).get<TurbineId>(), item.at(1).get<std::uint8_t>()}] = {item.at(2)};
  }
  return by_place;
}

// An expiry that the client has chosen dates its order, however long the network held that up.
bool awaits_sender(const Submission& submission) {
  const bool has_own_expiry = submission.label && submission.label->checks.empty();
  return !is_bare_stop(submission.change) && !has_own_expiry &&
         !submission.deadline.is_sender_known();
}

// A restart for one cause passes over stopped turbines as well as running ones.
void name_skipped_stops(Result& result, const ArrayView& array, LocalTime now) {
  for (TurbineResult& one : result.turbines) {
    if (one.reason != Reason::other_cause) continue;
    const TurbineView view = array.turbine(one.turbine, now);
    if (!view.is_measured() || !view.sample.feedback.latch.needs_restart()) continue;
    one.detail = fmt::format("it stays stopped for {}; look at it, and restart it by name",
                             name_of(view.first_cause_of_stop()));
  }
}

}  // namespace

// A growth may have added and started some since the first attempt of a stop of all. One that this
// gateway does not know of yet cannot have started, and will find the farm stopped.
void add_turbines_missed(Result& result, const TurbineNumbers& numbers) {
  std::set<TurbineId> listed;
  for (const TurbineResult& one : result.turbines) listed.insert(one.turbine);
  for (const TurbineId turbine : numbers.in_service()) {
    if (listed.contains(turbine)) continue;
    result.turbines.push_back(
        {.turbine = turbine,
         .outcome = RequestOutcome::refused,
         .reason = Reason::conflict,
         .detail = "it was added after this order was first given, and may run; give a new one"});
  }
}

void Dispatcher::date(Submission& submission, const Call& call) {
  submission.arrived = call.request.arrived.value_or(call.now);
  submission.deadline = call.deadline;
  std::ignore = awaits_sender(submission);  // so that this wait overlaps that for the audit entry
  if (!is_stop(submission.change)) return;
  submission.is_sent_on = call.text("unless_hung").has_value();
  const std::optional<std::int64_t> last = call.number("last_cycle");
  if (submission.is_sent_on && last) submission.last_cycle = {static_cast<std::uint64_t>(*last)};
}

void Dispatcher::submit(Submission submission, Done done) {
  if (awaits_sender(submission)) {
    awaiting_senders_.emplace_back(std::move(submission), std::move(done));
    return;
  }
  if (submission.is_for_all && submission.change.run == false) {
    done = [this, done](Result result) {
      add_turbines_missed(result, gateway_.view().numbers());
      done(std::move(result));
    };
  }
  waiting_.emplace(gateway_.submit(std::move(submission), loop_.now()), std::move(done));
}

void Dispatcher::advance() {
  for (auto& [submission, done] : std::exchange(awaiting_senders_, {})) {
    submit(std::move(submission), std::move(done));
  }
  for (auto& [ticket, result] : gateway_.take_finished()) {
    name_skipped_stops(result, gateway_.view(), loop_.now());
    if (annotate_) annotate_(result);
    copies_.await(std::move(result), std::move(waiting_.extract(ticket).mapped()));
  }
}

std::optional<Hash> key_of(const Call& call) {
  const std::string key{call.header("Idempotency-Key")};
  if (key.empty()) return std::nullopt;
  if (key.size() > longest_key) throw InputError("an Idempotency-Key may have 255 characters");
  // Tokens that were made with the site token go to programs which have no account in common.
  const Caller& caller = call.caller;
  const bool is_own_owner = caller.name == site_token_name && !caller.credential.empty();
  if (!caller.account_id.empty()) return hash_of_text("account " + caller.account_id + '\n' + key);
  return hash_of_text((is_own_owner ? "token " + caller.credential : caller.name) + '\n' + key);
}

std::optional<KeyedCall> keyed_call_of(const Call& call, const Submission& submission) {
  const std::optional<Hash> key = key_of(call);
  if (!key) return std::nullopt;
  if (submission.label) throw InputError("give an Idempotency-Key or an id, not both");
  if (submission.change.release_stop == the_latched_stop && submission.known_stops.empty()) {
    throw InputError(
        "a restart with an Idempotency-Key must say which stops it lifts; copy each turbine's "
        "known_stops from /api/v1/cycles into it");
  }
  return KeyedCall{*key, hash_of_text(to_json(submission))};
}

Idempotency::Idempotency(EventLoop& loop, Ledger& ledger, KeyTable keys, Dispatcher& dispatcher)
    : loop_(loop), ledger_(ledger), keys_(std::move(keys)), dispatcher_(dispatcher) {
  ledger.subscribe("claim", [this](const LedgerEntry& entry) {
    keys_.observe(claim_from(entry.body), loop_.now());
  });
  ledger.subscribe("reach", [this](const LedgerEntry& entry) {
    keys_.observe(places_from<ClaimReach>(entry.body));
  });
  ledger.subscribe("used_claims", [this](const LedgerEntry& entry) {
    keys_.observe(places_from<UsedClaims>(entry.body));
  });
  ledger.subscribe("answer", std::bind_front(&Idempotency::apply_answer, this, false));
  ledger.subscribe("partial_answer", std::bind_front(&Idempotency::apply_answer, this, true));
  ledger.subscribe("part_of_order", std::bind_front(&Idempotency::apply_part, this));
  ledger.subscribe("unchecked_stop", std::bind_front(&Idempotency::apply_unchecked_stop, this));
}

void Idempotency::advance() {
  const LocalTime now = loop_.now();
  keys_.advance(ledger_.status().caught_up_at(), now);
  keep_reach(now);
  for (WaitingCall& call : std::exchange(waiting_calls_, {})) {
    const bool has_all_claims = ledger_.status().caught_up_at() >= call.since;
    if (has_all_claims) keys_.mark_shared(call.key);
    if (has_all_claims || now >= call.deadline) {
      call.proceed();
    } else {
      waiting_calls_.push_back(std::move(call));
    }
  }
  for (; !answers_by_age_.empty(); answers_by_age_.pop_front()) {
    const auto [received, id] = answers_by_age_.front();
    if (answer_bytes_ <= most_answer_bytes && now - received <= key_lifetime) break;
    answer_bytes_ -= answers_.extract(id).mapped().body->size();
  }
}

void Idempotency::keep_reach(LocalTime now) {
  if (now - reach_kept_at_ < reach_period) return;
  reach_kept_at_ = now;
  if (const UsedClaims& used = keys_.review_used_claims(now); used != kept_claims_) {
    kept_claims_ = used;
    ledger_.append("used_claims", json_of(kept_claims_), reach_kept_for);
  }
  if (keys_.reach() == kept_reach_) return;
  kept_reach_ = keys_.reach();
  ledger_.append("reach", json_of(kept_reach_), reach_kept_for);
}

bool Idempotency::is_misused(const KeyedCall& call) const {
  return keys_.is_misused(call.key, call.body);
}

std::optional<HttpResponse> Idempotency::earlier_answer(const KeyedCall& call) const {
  const auto found = answers_.find(id_for(call.key, call.body));
  return found == answers_.end() ? std::nullopt : std::optional{found->second};
}

// A repeat writes the claim again, because it too may be sent only once a disk holds the claim.
void Idempotency::submit(const KeyedCall& call, const Submission& submission, const Done& done) {
  if (!is_claimed(call) && !is_bare_stop(submission.change) &&
      loop_.now() > submission.deadline.at) {
    return done(unsent(submission, RequestOutcome::unknown, Reason::expired));
  }
  const KeyClaim* claim = keys_.claim(call.key, call.body, submission, loop_.now());
  if (claim == nullptr) return send_unchecked(call, submission, done);
  const bool is_urgent = is_bare_stop(submission.change);
  const Duration timeout = is_urgent ? stops_claim_timeout : claim_timeout;
  const auto proceed = [=, this] { arbitrate(call, submission, done); };
  const auto listen = [=, this](LedgerReceipt receipt) {
    if (receipt.copies == 0 && !is_urgent) return send_unchecked(call, submission, done);
    if (!receipt.everywhere || keys_.is_shared(call.key)) return proceed();
    waiting_calls_.push_back({call.key, loop_.now(), loop_.now() + timeout, proceed});
    ledger_.start_anti_entropy();
  };
  ledger_.append("claim", json_of(*claim), key_lifetime, listen, timeout);
}

void Idempotency::arbitrate(const KeyedCall& call, const Submission& submission, const Done& done) {
  const std::optional<Submission> asked = keys_.arbitration(call.key);
  if (!asked) return send(call, submission, std::nullopt, done);
  dispatcher_.submit(*asked, [=, this](const Result& result) {
    send(call, submission, result.turbines.front(), done);
  });
}

void Idempotency::send(const KeyedCall& call, const Submission& submission,
                       const std::optional<TurbineResult>& verdict, const Done& done) {
  const bool is_admitted = !verdict || verdict->outcome == RequestOutcome::saved ||
                           verdict->reason == Reason::unwitnessed;
  std::optional<Submission> labelled = keys_.labelled(submission, call.key);
  if (!labelled) return send_unchecked(call, submission, done);
  if (!is_admitted) labelled = only_asking(std::move(*labelled));
  if (labelled->label && unchecked_stops_.contains(call.key)) {
    labelled->label->asks_first = is_bare_stop(submission.change);
  }
  dispatcher_.submit(*labelled, [=, this](Result result) {
    if (verdict && is_admitted) result.claimed_at = {verdict->turbine, verdict->revision};
    for (TurbineResult& one : result.turbines) {
      if (is_admitted || one.outcome == RequestOutcome::saved || one.reason == Reason::out_of_range)
        continue;
      one = {.turbine = one.turbine, .reason = Reason::key_unchecked};
    }
    keys_.allow_for_competing_claims(result, call.key);
    keys_.allow_for_lost_claims(result, submission, loop_.now());
    warn_of_earlier_attempt(call, result);
    keep_answer(call, result);
    done(std::move(result));
  });
}

// A bare stop that its unit does not remember is made without a claim, since to stop a turbine
// again does less harm than to leave it running. Another gateway may have sent it too, so no
// refusal is certain.
void Idempotency::send_unchecked(const KeyedCall& call, const Submission& submission,
                                 const Done& done) {
  if (!is_bare_stop(submission.change)) return done(unchecked(submission));
  ledger_.append("unchecked_stop", {{"key", call.key}}, key_lifetime);
  const Submission stop = with_unchecked_key(submission, call.key, call.body);
  dispatcher_.submit(stop, [this, call, done](Result result) {
    for (TurbineResult& one : result.turbines) {
      if (one.outcome == RequestOutcome::refused) one.outcome = RequestOutcome::unknown;
    }
    keep_answer(call, result);
    done(std::move(result));
  });
}

// Only the unit can rule out an earlier stop. A gateway cannot tell that all ledgers have gone
// back.
void Idempotency::warn_of_earlier_attempt(const KeyedCall& call, Result& result) const {
  const bool is_checked = keys_.is_shared(call.key) && !unchecked_stops_.contains(call.key);
  for (TurbineResult& one : result.turbines) {
    if (!one.may_repeat || !one.detail.empty()) continue;
    one.detail =
        is_checked ? "its unit has forgotten some stops, so this one may be the second, but only "
                     "if every gateway has lost its record of the key"
                   : "a gateway may have served its key unchecked, so this stop may be the second";
  }
}

void Idempotency::apply_unchecked_stop(const LedgerEntry& entry) {
  const LocalTime now = loop_.now();
  std::erase_if(unchecked_stops_, [&](const auto& it) { return now - it.second > key_lifetime; });
  unchecked_stops_[entry.body.at("key").get<Hash>()] = now;
}

void Idempotency::note_part(const KeyedCall& whole, const std::vector<TurbineId>& turbines) {
  const RequestId id = id_for(whole.key, whole.body);
  if (!parts_.contains({id, turbines}))
    ledger_.append("part_of_order", {{"id", id}, {"turbines", turbines}}, key_lifetime);
}

void Idempotency::apply_part(const LedgerEntry& entry) {
  const LocalTime now = loop_.now();
  std::erase_if(parts_, [&](const auto& it) { return now - it.second > key_lifetime; });
  parts_[{entry.body.at("id").get<RequestId>(),
          entry.body.at("turbines").get<std::vector<TurbineId>>()}] = now;
}

std::vector<std::vector<TurbineId>> Idempotency::parts_of(const KeyedCall& whole) const {
  const RequestId id = id_for(whole.key, whole.body);
  std::vector<std::vector<TurbineId>> parts;
  for (auto it = parts_.lower_bound({id, {}}); it != parts_.end() && it->first.first == id; ++it)
    parts.push_back(it->first.second);
  return parts;
}

// An answer with an unknown outcome is *partial*. It is not replayed, so that a repeat asks the
// units again. But they soon forget, so it stands in wherever they can no longer tell.
void Idempotency::keep_answer(const KeyedCall& call, Result& result) {
  const RequestId id = id_for(call.key, call.body);
  std::map<TurbineId, TurbineResult> settled;
  for (RequestId place = next_place(id); answers_.contains(place); place = next_place(place)) {
    const Result earlier = result_from(*answers_.at(place).body).value_or(Result{});
    for (const TurbineResult& one : earlier.turbines) {
      if (one.outcome != RequestOutcome::unknown) settled.emplace(one.turbine, one);
    }
    // It may have learned of an earlier start than this gateway's claim names.
    if (earlier.count(RequestOutcome::saved) > 0 && earlier.start != Cycle{})
      result.start = std::min(result.start, earlier.start);
  }
  bool has_news = false;
  for (TurbineResult& one : result.turbines) {
    const bool is_unknown = one.outcome == RequestOutcome::unknown;
    if (is_unknown && settled.contains(one.turbine)) one = settled.at(one.turbine);
    has_news |= !is_unknown && !settled.contains(one.turbine);
  }
  const bool is_partial = result.count(RequestOutcome::unknown) > 0;
  if (is_partial && !has_news) return;
  const Json answer{{"id", id}, {"status", status_of(result)}, {"text", to_json(result)}};
  ledger_.append(is_partial ? "partial_answer" : "answer", answer, key_lifetime);
}

void Idempotency::apply_answer(bool is_partial, const LedgerEntry& entry) {
  HttpResponse answer = json_response(entry.body.at("text"), entry.body.at("status"));
  answer.headers.emplace_back("Idempotent-Replayed", "true");
  RequestId id = entry.body.at("id");
  if (is_partial) id = next_place(id);
  while (is_partial && answers_.contains(id)) id = next_place(id);
  if (!answers_.emplace(id, answer).second) return;
  answers_by_age_.emplace_back(loop_.now(), id);
  answer_bytes_ += answer.body->size();
}

}  // namespace tidal::gateway
