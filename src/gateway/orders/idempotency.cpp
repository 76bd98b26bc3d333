#include "gateway/orders/idempotency.hpp"

#include "core/unit/setpoint_state.hpp"
#include "gateway/accounts/credentials.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/orders/setpoints.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t longest_key = 255;

// A claim waits this long to reach the other gateways, and as long again to receive their claims.
// That leaves a third of the request's lifetime for its unit.
constexpr Duration claim_timeout = 150ms;

// Beyond this the oldest answers are dropped. Their keys still do not apply again.
constexpr std::size_t most_answer_bytes = std::size_t{64} << 20U;

// Clients choose the text, so they must not be able to make two collide.
Hash hash_of_text(std::string_view text) {
  return std::bit_cast<std::array<Hash, 2>>(digest<16>(text))[0];
}

Json json_of(const KeyClaim& claim) {
  Json body{{"key", claim.key},
            {"body", claim.body},
            {"gateway", claim.gateway},
            {"start", claim.start.value},
            {"known_stops", known_stops_json(claim.known_stops)},
            {"turbines", Json::array()}};
  for (std::size_t position = 0; position < claim.expiries.size(); ++position) {
    body["turbines"].push_back(
        {claim.expiries[position].value, claim.shared_until[position].value});
  }
  return body;
}

KeyClaim claim_from(const Json& body) {
  KeyClaim claim{body.at("key"), body.at("body"), body.at("gateway"), {body.at("start")}};
  claim.known_stops = known_stops_from(body.value("known_stops", Json::array()));
  for (const Json& turbine : body.at("turbines")) {
    claim.expiries.push_back({turbine.at(0)});
    claim.shared_until.push_back({turbine.at(1)});
  }
  return claim;
}

}  // namespace

std::optional<KeyedCall> keyed_call_of(const Call& call, const Submission& submission) {
  const std::string key{call.header("Idempotency-Key")};
  if (key.empty()) return std::nullopt;
  if (key.size() > longest_key) throw InputError("an Idempotency-Key may have 255 characters");
  if (submission.label) throw InputError("give an Idempotency-Key or an id, not both");
  return KeyedCall{hash_of_text(call.caller.name + '\n' + key), hash_of_text(to_json(submission))};
}

Idempotency::Idempotency(EventLoop& loop, Ledger& ledger, KeyTable keys, Dispatcher& dispatcher)
    : loop_(loop), ledger_(ledger), keys_(std::move(keys)), dispatcher_(dispatcher) {
  ledger.subscribe("claim", [this](const LedgerEntry& entry) {
    keys_.observe(claim_from(entry.body), loop_.now());
  });
  ledger.subscribe("answer", std::bind_front(&Idempotency::apply_answer, this));
}

void Idempotency::advance() {
  const LocalTime now = loop_.now();
  keys_.advance(ledger_.status().caught_up_at(), now);
  for (; !waiting_calls_.empty(); waiting_calls_.pop_front()) {
    const WaitingCall& first = waiting_calls_.front();
    const bool has_all_claims = ledger_.status().caught_up_at() >= first.since;
    if (!has_all_claims && now - first.since < claim_timeout) break;
    if (has_all_claims) keys_.mark_shared(first.key);
    first.proceed();
  }
  for (; !answers_by_age_.empty(); answers_by_age_.pop_front()) {
    const auto [received, id] = answers_by_age_.front();
    if (answer_bytes_ <= most_answer_bytes && now - received <= key_lifetime) break;
    answer_bytes_ -= answers_.extract(id).mapped().body->size();
  }
}

bool Idempotency::is_misused(const KeyedCall& call) const {
  return keys_.is_misused(call.key, call.body);
}

std::optional<HttpResponse> Idempotency::earlier_answer(const KeyedCall& call) const {
  const auto found = answers_.find(id_for(call.key, call.body));
  return found == answers_.end() ? std::nullopt : std::optional{found->second};
}

void Idempotency::note_arrival(const KeyedCall& call, const Submission& submission) {
  if (const auto note = keys_.note_arrival(call.key, submission, loop_.now())) {
    ledger_.append("claim", json_of(*note), key_lifetime);
  }
}

void Idempotency::reject_unclaimed(const KeyedCall& call, const Result& result, const Done& done) {
  const std::optional<KeyClaim> note = keys_.note_of(call.key);
  if (!note) return done(result);
  const auto settled = [result, done](LedgerReceipt /*receipt*/) { done(result); };
  ledger_.append("claim", json_of(*note), key_lifetime, settled, claim_timeout);
}

// A repeat writes the claim again, because it too may be sent only once a disk holds the claim.
void Idempotency::submit(const KeyedCall& call, const Submission& submission, const Done& done) {
  const KeyClaim* claim = keys_.claim(call.key, call.body, submission, loop_.now());
  const auto proceed = [=, this] { send(call, submission, done); };
  if (claim == nullptr) {
    return is_stop(submission.change) ? proceed()
                                      : reject_unclaimed(call, unchecked(submission), done);
  }

  // A stop waits for no ledger. To stop a turbine twice is the lesser harm.
  if (is_stop(submission.change)) {
    ledger_.append("claim", json_of(*claim), key_lifetime);
    return proceed();
  }
  const auto listen = [=, this](LedgerReceipt receipt) {
    if (receipt.copies == 0) return done(unchecked(submission));
    if (!receipt.everywhere || keys_.is_shared(call.key)) return proceed();
    waiting_calls_.push_back({call.key, loop_.now(), proceed});
    ledger_.start_anti_entropy();
  };
  ledger_.append("claim", json_of(*claim), key_lifetime, listen, claim_timeout);
}

// An unknown outcome is not stored, so that a repeat asks the units again.
void Idempotency::send(const KeyedCall& call, const Submission& submission, const Done& done) {
  const std::optional<Submission> labelled = keys_.labelled(submission, call.key, loop_.now());
  if (!labelled && !is_stop(submission.change)) return done(unchecked(submission));
  dispatcher_.submit(labelled.value_or(submission), [this, call, done](Result result) {
    keys_.allow_for_competing_claims(result, call.key);
    if (result.count(RequestOutcome::unknown) == 0) {
      const Json answer{{"id", id_for(call.key, call.body)},
                        {"status", status_of(result)},
                        {"text", to_json(result)}};
      ledger_.append("answer", answer, key_lifetime);
    }
    done(std::move(result));
  });
}

void Idempotency::apply_answer(const LedgerEntry& entry) {
  HttpResponse answer = json_response(entry.body.at("text"), entry.body.at("status"));
  answer.headers.emplace_back("Idempotent-Replayed", "true");
  const RequestId id = entry.body.at("id");
  if (!answers_.emplace(id, answer).second) return;
  answers_by_age_.emplace_back(loop_.now(), id);
  answer_bytes_ += answer.body->size();
}

}  // namespace tidal::gateway
