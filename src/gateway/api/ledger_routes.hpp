// The ledgers from outside: who shares them, the audit trail, and copies for backups.
#pragma once

#include "gateway/http/router.hpp"
#include "gateway/ledger/ledgers.hpp"

namespace tidal::gateway {

class LedgerRoutes {
 public:
  LedgerRoutes(Router& router, Ledgers& ledgers, std::span<const GatewayConfig> gateways,
               std::uint16_t own_index);

 private:
  void get_gateways(const Call& call);
  void trust_disk(const Call& call);
  void get_audit(const Call& call);
  void get_stretch(const Call& call);
  void take_stretch(const Call& call);

  Ledger& ledger_in(const Call& call);

  Ledgers& ledgers_;
  std::vector<GatewayConfig> gateways_;  // a copy, as the plan is replaced at each reload
  std::uint16_t own_index_;
};

}  // namespace tidal::gateway
