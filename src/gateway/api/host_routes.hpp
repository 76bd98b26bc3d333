// The routes by which engineers take hosts out of service, move replicas between them, and see what
// runs on them.
#pragma once

#include "gateway/api/reconfiguration_calls.hpp"
#include "gateway/core/gateway.hpp"
#include "gateway/http/router.hpp"
#include "gateway/watch/watch.hpp"

namespace tidal::gateway {

class HostRoutes {
 public:
  HostRoutes(Router& router, ReconfigurationCalls& reconfigurations, Gateway& gateway,
             const Loop& loop, const Watch& watch, std::uint16_t index);

  // Answers the calls that the core has finished.
  void advance();

 private:
  void get_hosts(const Call& call);
  [[nodiscard]] ReconfigurationCalls::Order read_move(const Call& call) const;
  void set_drained(bool draining, const Call& call);
  void carry_out(HostId host, bool draining, const Respond& respond,
                 const AuditTrail::Conclude& conclude);

  Gateway& gateway_;
  const Loop& loop_;
  const Watch& watch_;
  std::uint16_t index_;
  std::map<DrainTicket, std::function<void(const DrainResult&)>> waiting_;
};

}  // namespace tidal::gateway
