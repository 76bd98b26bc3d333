// The routes that change what turbines do. Each order is parsed, audited, checked against its
// idempotency key, and submitted to the link.
#pragma once

#include <array>

#include "gateway/http/router.hpp"
#include "gateway/link/dated_connection.hpp"
#include "gateway/orders/idempotency.hpp"

namespace tidal::gateway {

// One value if all are equal, or else the list, which is in the order of the event's turbines.
nlohmann::json shortened(const nlohmann::json& list);

// An order as the audit trail records it. The previous values come from the gateway's view, until
// the units' answers give the true ones.
AuditEvent audit_event_of(const std::string& action, const Submission& submission,
                          const ArrayView& array, LocalTime now);

AuditResult audit_result_of(const Result& result);

// By RequestOutcome, once for each turbine of each submission.
using OutcomeCounts = std::array<std::uint64_t, static_cast<std::size_t>(RequestOutcome::last) + 1>;

class OrderRoutes {
 public:
  // The ledger is for idempotency keys alone.
  OrderRoutes(Router& router, Gateway& gateway, EventLoop& loop, Ledger& ledger, KeyTable keys,
              AwaitedCopies& copies);

  // Answers the calls whose submissions the link has finished.
  void advance();

  [[nodiscard]] const OutcomeCounts& outcomes() const { return outcomes_; }
  [[nodiscard]] Dispatcher& dispatcher() { return dispatcher_; }

  [[nodiscard]] std::shared_ptr<DatedConnection> open_connection(LocalTime opened) const {
    return revisions_.open(opened);
  }

  // `confirm` is told who forced which unit, and which gateways are left out.
  using ColdStartHook = std::function<void(AuditEvent by, TurbineId, GatewaySet)>;
  void after_forced_cold_start(ColdStartHook confirm) { confirm_cold_start_ = std::move(confirm); }

 private:
  using Parse = std::function<Submission(std::string_view body, const TurbineNumbers&)>;
  using NoteResult = std::function<void(Result&)>;

  [[nodiscard]] Submission submission_in(const Call& call, const Parse& parse) const;
  std::optional<Submission> part_to_take(const Submission& order, const Call& call);
  void post_order(const std::string& action, Submission submission, const Call& call);
  void carry_out(const Submission& submission, const std::optional<KeyedCall>& keyed,
                 bool may_await_disk, const NoteResult& note, const Respond& respond,
                 const AuditLog::Conclude& conclude);
  void check_skipped(Result result, std::optional<StopCause> cause, LocalTime since,
                     const Dispatcher::Done& done);
  void answer(const Respond& respond, const Result& result);
  void post_forced_cold_start(const Call& call);

  Gateway& gateway_;
  const EventLoop& loop_;
  Dispatcher dispatcher_;
  Idempotency idempotency_;
  RevisionHistory revisions_{gateway_.view()};
  std::vector<std::function<void()>> unchecked_restarts_;
  OutcomeCounts outcomes_{};
  ColdStartHook confirm_cold_start_;
};

}  // namespace tidal::gateway
