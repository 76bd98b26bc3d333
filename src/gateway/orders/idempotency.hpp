// The Idempotency-Key header. A key's claim and then its answer go into a ledger, so that a repeat
// through any gateway gets the same answer as the first request. link/key_table.hpp explains why no
// key applies twice.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "gateway/http/call.hpp"
#include "gateway/http/event_loop.hpp"
#include "gateway/link/gateway.hpp"
#include "gateway/link/key_table.hpp"
#include "gateway/orders/awaited_copies.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

// The link has no callbacks: it gives each submission a ticket, and later returns that ticket's
// result. This maps tickets to callbacks.
class Dispatcher {
 public:
  using Done = std::function<void(Result)>;

  Dispatcher(Gateway& gateway, const EventLoop& loop, AwaitedCopies& copies)
      : gateway_(gateway), loop_(loop), copies_(copies) {}

  // Notes in a submission, which is otherwise complete, what the call shows of its age.
  static void date(Submission& submission, const Call& call);

  // `done` is called once, and later. What it calls saved, a gateway has copied.
  void submit(Submission submission, Done done);

  [[nodiscard]] bool is_past_last_cycle(const Submission& submission) const {
    return gateway_.is_past_last_cycle(submission, loop_.now());
  }

  // `annotate` may add to each result what the link cannot know.
  void set_annotator(std::function<void(Result&)> annotate) { annotate_ = std::move(annotate); }

  void advance();

 private:
  Gateway& gateway_;
  const EventLoop& loop_;
  AwaitedCopies& copies_;
  std::map<Ticket, Done> waiting_;
  std::vector<std::pair<Submission, Done>> awaiting_senders_;
  std::function<void(Result&)> annotate_;
};

// Digests of a key together with its account, and of the request that was made under it.
struct KeyedCall {
  Hash key{};
  Hash body{};
};

// For a stop or lock of "all": lists as refused each turbine in service that `result` lacks.
void add_turbines_missed(Result& result, const TurbineNumbers& numbers);

// Both give none if the call has no such header, and throw InputError for a bad one.
std::optional<Hash> key_of(const Call& call);
std::optional<KeyedCall> keyed_call_of(const Call& call, const Submission& submission);

class Idempotency {
 public:
  using Done = Dispatcher::Done;

  Idempotency(EventLoop& loop, Ledger& ledger, KeyTable keys, Dispatcher& dispatcher);

  void advance();

  [[nodiscard]] bool is_misused(const KeyedCall& call) const;  // its key had another body
  [[nodiscard]] std::optional<HttpResponse> earlier_answer(const KeyedCall& call) const;

  // For a call that is not misused and has no earlier answer. `done` is called once, at once or
  // later.
  void submit(const KeyedCall& call, const Submission& submission, const Done& done);

  // A gateway that takes only a part of an order claims its key for that part (restraint.hpp). It
  // first notes the part's turbines, so that any gateway can narrow a repeat in the same way.
  void note_part(const KeyedCall& whole, const std::vector<TurbineId>& turbines);
  [[nodiscard]] std::vector<std::vector<TurbineId>> parts_of(const KeyedCall& whole) const;

  [[nodiscard]] bool is_claimed(const KeyedCall& call) const { return keys_.is_claimed(call.key); }
  [[nodiscard]] const KeyTable& keys() const { return keys_; }

 private:
  // A call whose claim has reached every gateway, and that waits to receive any claims of theirs.
  struct WaitingCall {
    Hash key{};
    LocalTime since;
    LocalTime deadline;
    std::function<void()> proceed;
  };

  void arbitrate(const KeyedCall& call, const Submission& submission, const Done& done);
  // `verdict` is the arbiter's, if it was asked.
  void send(const KeyedCall& call, const Submission& submission,
            const std::optional<TurbineResult>& verdict, const Done& done);
  void send_unchecked(const KeyedCall& call, const Submission& submission, const Done& done);
  void warn_of_earlier_attempt(const KeyedCall& call, Result& result) const;
  // Also gives `result` what earlier attempts have settled.
  void keep_answer(const KeyedCall& call, Result& result);
  void keep_reach(LocalTime now);
  void apply_answer(bool is_partial, const LedgerEntry& entry);
  void apply_part(const LedgerEntry& entry);
  void apply_unchecked_stop(const LedgerEntry& entry);

  EventLoop& loop_;
  Ledger& ledger_;
  KeyTable keys_;
  Dispatcher& dispatcher_;
  std::vector<WaitingCall> waiting_calls_;
  std::map<RequestId, HttpResponse> answers_;
  std::deque<std::pair<LocalTime, RequestId>> answers_by_age_;
  std::map<Hash, LocalTime> unchecked_stops_;  // by key, with when each became known here
  std::map<std::pair<RequestId, std::vector<TurbineId>>, LocalTime> parts_;  // likewise
  std::size_t answer_bytes_ = 0;
  ClaimReach kept_reach_;
  UsedClaims kept_claims_;
  LocalTime reach_kept_at_ = loop_.now();
};

}  // namespace tidal::gateway
