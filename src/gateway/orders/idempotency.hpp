// The Idempotency-Key header: a key's claim and then its answer go into a ledger, so that a repeat
// through any gateway is told what the first was. core/key_book.hpp says why none applies twice.
#pragma once

#include <deque>
#include <map>

#include "gateway/core/key_book.hpp"
#include "gateway/http/call.hpp"
#include "gateway/orders/dispatcher.hpp"

namespace tidal::gateway {

// Digests of a key with the account that it belongs to, and of what was asked under it.
struct KeyedCall {
  Hash key{};
  Hash body{};
};

// None if the call has no such header. Throws InputError for a bad one.
std::optional<KeyedCall> keyed_call_of(const Call& call, const Submission& submission);

class Idempotency {
 public:
  using Done = Dispatcher::Done;

  Idempotency(Loop& loop, Ledger& ledger, KeyBook book, Dispatcher& dispatcher);

  void advance();

  [[nodiscard]] bool is_misused(const KeyedCall& call) const;  // its key had another body
  [[nodiscard]] std::optional<HttpResponse> earlier_answer(const KeyedCall& call) const;

  // For a call that is not misused and has no earlier answer. `done` is called once, at once or
  // later.
  void submit(const KeyedCall& call, const Submission& submission, const Done& done);

  // Call as soon as the request is read: see KeyBook::note_arrival.
  void note_arrival(const KeyedCall& call, const Submission& submission);

  // Answers a call that has no claim. For an order to start that waits for a disk to hold its note,
  // or a power cut could make the client's repeat look like a new order.
  void turn_away(const KeyedCall& call, const Result& result, const Done& done);

  [[nodiscard]] bool is_claimed(const KeyedCall& call) const { return book_.is_claimed(call.key); }

 private:
  // A call whose claim has reached every gateway, and that waits to hear of any claims of theirs.
  struct Listener {
    Hash key{};
    LocalTime since;
    std::function<void()> go_on;
  };

  void send(const KeyedCall& call, const Submission& submission, const Done& done);
  void hear_answer(const LedgerEntry& entry);

  Loop& loop_;
  Ledger& ledger_;
  KeyBook book_;
  Dispatcher& dispatcher_;
  std::deque<Listener> listeners_;
  std::map<RequestId, HttpResponse> answers_;
  std::deque<std::pair<LocalTime, RequestId>> answers_by_age_;
  std::size_t answer_bytes_ = 0;
};

}  // namespace tidal::gateway
