#include "gateway/orders/idempotency.hpp"

#include "core/unit/setpoint_state.hpp"
#include "gateway/accounts/digest.hpp"
#include "gateway/json/requests.hpp"
#include "gateway/json/values.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t longest_key = 255;

// A claim waits this long to reach the other gateways, and as long again to hear of their claims.
// That leaves a third of the request's lifetime for its unit.
constexpr Duration claim_patience = 150ms;

// Beyond this the oldest answers go. Their keys still do not apply again.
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
  for (std::size_t place = 0; place < claim.expiries.size(); ++place) {
    body["turbines"].push_back({claim.expiries[place].value, claim.shared_until[place].value});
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

Idempotency::Idempotency(Loop& loop, Ledger& ledger, KeyBook book, Dispatcher& dispatcher)
    : loop_(loop), ledger_(ledger), book_(std::move(book)), dispatcher_(dispatcher) {
  ledger.follow("claim", [this](const LedgerEntry& entry) {
    book_.hear(claim_from(entry.body), loop_.now());
  });
  ledger.follow("answer", std::bind_front(&Idempotency::hear_answer, this));
}

void Idempotency::advance() {
  const LocalTime now = loop_.now();
  book_.advance(ledger_.standing().caught_up_at(), now);
  for (; !listeners_.empty(); listeners_.pop_front()) {
    const Listener& first = listeners_.front();
    const bool has_heard_all = ledger_.standing().caught_up_at() >= first.since;
    if (!has_heard_all && now - first.since < claim_patience) break;
    if (has_heard_all) book_.mark_shared(first.key);
    first.go_on();
  }
  for (; !answers_by_age_.empty(); answers_by_age_.pop_front()) {
    const auto [heard, id] = answers_by_age_.front();
    if (answer_bytes_ <= most_answer_bytes && now - heard <= key_lifetime) break;
    answer_bytes_ -= answers_.extract(id).mapped().body->size();
  }
}

bool Idempotency::is_misused(const KeyedCall& call) const {
  return book_.is_misused(call.key, call.body);
}

std::optional<HttpResponse> Idempotency::earlier_answer(const KeyedCall& call) const {
  const auto found = answers_.find(id_for(call.key, call.body));
  return found == answers_.end() ? std::nullopt : std::optional{found->second};
}

void Idempotency::note_arrival(const KeyedCall& call, const Submission& submission) {
  if (const auto note = book_.note_arrival(call.key, submission, loop_.now())) {
    ledger_.append("claim", json_of(*note), key_lifetime);
  }
}

void Idempotency::turn_away(const KeyedCall& call, const Result& result, const Done& done) {
  const std::optional<KeyClaim> note = book_.note_of(call.key);
  if (!note) return done(result);
  const auto settled = [result, done](LedgerReceipt /*receipt*/) { done(result); };
  ledger_.append("claim", json_of(*note), key_lifetime, settled, claim_patience);
}

// A repeat writes the claim again, because it too may be sent only once a disk holds the claim.
void Idempotency::submit(const KeyedCall& call, const Submission& submission, const Done& done) {
  const KeyClaim* claim = book_.claim(call.key, call.body, submission, loop_.now());
  const auto go_on = [=, this] { send(call, submission, done); };
  if (claim == nullptr) {
    return is_stop(submission.change) ? go_on() : turn_away(call, unchecked(submission), done);
  }

  // A stop waits for no ledger. To stop a turbine twice is the lesser harm.
  if (is_stop(submission.change)) {
    ledger_.append("claim", json_of(*claim), key_lifetime);
    return go_on();
  }
  const auto listen = [=, this](LedgerReceipt receipt) {
    if (receipt.copies == 0) return done(unchecked(submission));
    if (!receipt.everywhere || book_.is_shared(call.key)) return go_on();
    listeners_.push_back({call.key, loop_.now(), go_on});
    ledger_.take_stock_now();
  };
  ledger_.append("claim", json_of(*claim), key_lifetime, listen, claim_patience);
}

// What is unknown is not kept, so that a repeat asks the units again.
void Idempotency::send(const KeyedCall& call, const Submission& submission, const Done& done) {
  const std::optional<Submission> labelled = book_.labelled(submission, call.key, loop_.now());
  if (!labelled && !is_stop(submission.change)) return done(unchecked(submission));
  dispatcher_.submit(labelled.value_or(submission), [this, call, done](Result result) {
    book_.allow_for_rivals(result, call.key);
    if (result.count(RequestOutcome::unknown) == 0) {
      const Json answer{{"id", id_for(call.key, call.body)},
                        {"status", status_of(result)},
                        {"text", to_json(result)}};
      ledger_.append("answer", answer, key_lifetime);
    }
    done(std::move(result));
  });
}

void Idempotency::hear_answer(const LedgerEntry& entry) {
  HttpResponse answer = json_response(entry.body.at("text"), entry.body.at("status"));
  answer.headers.emplace_back("Idempotent-Replayed", "true");
  const RequestId id = entry.body.at("id");
  if (!answers_.emplace(id, answer).second) return;
  answers_by_age_.emplace_back(loop_.now(), id);
  answer_bytes_ += answer.body->size();
}

}  // namespace tidal::gateway
