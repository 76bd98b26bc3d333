// The gateways' ledger, as far as idempotency keys need it: a disk for each gateway, and a link
// between them that fails now and then while all go on serving.
#pragma once

#include <deque>
#include <vector>

#include "lab/sim/gateway_process.hpp"

namespace tidal::lab::sim {

class KeyLedger {
 public:
  KeyLedger(Stage& stage, std::deque<GatewayProcess>& gateways);

  // As GatewayProcess::submit, for a request with this key and no label.
  void submit(GatewayProcess& asked, Hash key, const gateway::Submission& submission,
              const GatewayProcess::Done& done);

 private:
  // Whether every gateway now holds every claim.
  bool exchange();

  Stage& stage_;
  std::deque<GatewayProcess>& gateways_;
  Random random_;
  bool linked_ = true;
  std::vector<gateway::KeyClaim> unshared_;  // on the disks of their own gateways only
};

}  // namespace tidal::lab::sim
