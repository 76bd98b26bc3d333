// The route by which an engineer ends an upgrade, and with it the chance of a rollback.
#pragma once

#include "gateway/core/gateway.hpp"
#include "gateway/http/router.hpp"

namespace tidal::gateway {

class FormatRoutes {
 public:
  FormatRoutes(Router& router, Gateway& gateway, const Loop& loop);

  // Answers the call, once the core has finished it.
  void advance();

 private:
  struct Raise {
    ReconfigurationTicket ticket;
    Format format = 0;
    Respond respond;
    AuditTrail::Conclude conclude;
  };

  void raise(const Call& call);
  void carry_out(Format format, const Respond& respond, const AuditTrail::Conclude& conclude);
  [[nodiscard]] std::optional<std::string> objection_to(Format format) const;

  Gateway& gateway_;
  const Loop& loop_;
  std::optional<Raise> under_way_;
};

}  // namespace tidal::gateway
