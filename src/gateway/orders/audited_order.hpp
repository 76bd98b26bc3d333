// Audits an order to turbines without spending its lifetime on the wait for a disk.
#pragma once

#include "gateway/http/call.hpp"
#include "gateway/http/event_loop.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway {

using OrderAct = std::function<void(const Submission&, const AuditLog::Conclude&)>;

// Like Call::audit, but `act` gets the order with its deadline put off by that wait. A stop does
// not wait, and an expiry that the client has chosen is not the gateway's to move.
inline void audit_order(const Call& call, const EventLoop& loop, AuditEvent event,
                        const Submission& order, const OrderAct& act) {
  if (event.is_stop || order.label)
    return call.audit(std::move(event), std::bind_front(act, order));
  const auto resume = [&loop, order, act](const AuditLog::Conclude& conclude, LocalTime counted) {
    Submission resumed = order;
    resumed.deadline.at += loop.now() - counted;
    act(resumed, conclude);
  };
  call.audit(std::move(event), [resume, await = call.await_sender](const auto& conclude) {
    await(std::bind_front(resume, conclude));
  });
}

}  // namespace tidal::gateway
