// The routes that change what turbines do. Each change is audited, and then goes to the core.
#pragma once

#include "gateway/core/gateway.hpp"
#include "gateway/http/router.hpp"
#include "gateway/metrics/gateway_metrics.hpp"
#include "gateway/orders/idempotency.hpp"

namespace tidal::gateway {

class OrderRoutes {
 public:
  // The ledger is for idempotency keys alone.
  OrderRoutes(Router& router, Gateway& gateway, Loop& loop, Ledger& ledger, KeyBook keys);

  // Answers the calls whose submissions the core has finished.
  void advance();

  [[nodiscard]] const OutcomeCounts& outcomes() const { return outcomes_; }

 private:
  void post_order(const std::string& action, Submission submission, const Call& call);
  void carry_out(const Submission& submission, const std::optional<KeyedCall>& keyed,
                 const Respond& respond, const AuditTrail::Conclude& conclude);
  void answer(const Respond& respond, const Result& result);
  void post_reform(const Call& call);

  Gateway& gateway_;
  Dispatcher dispatcher_;
  Idempotency idempotency_;
  OutcomeCounts outcomes_{};
};

}  // namespace tidal::gateway
