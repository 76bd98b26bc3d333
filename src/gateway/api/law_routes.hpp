// The routes by which engineers see which control law each turbine runs, and switch it.
#pragma once

#include "gateway/core/gateway.hpp"
#include "gateway/http/router.hpp"
#include "gateway/json/laws.hpp"
#include "gateway/watch/watch.hpp"

namespace tidal::gateway {

class LawRoutes {
 public:
  LawRoutes(Router& router, Gateway& gateway, const Loop& loop, const Watch& watch);

  // Answers the calls that the core has finished.
  void advance();

 private:
  void get_laws(const Call& call);
  void post_switch(const Call& call);
  void carry_out(const LawSwitch& order, const Respond& respond,
                 const AuditTrail::Conclude& conclude);

  Gateway& gateway_;
  const Loop& loop_;
  const Watch& watch_;
  std::map<ReconfigurationTicket, std::function<void(const ReconfigurationResult&)>> waiting_;
};

}  // namespace tidal::gateway
