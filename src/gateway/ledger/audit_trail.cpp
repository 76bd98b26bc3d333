#include "gateway/ledger/audit_trail.hpp"

namespace tidal::gateway {

void AuditTrail::perform(const Deed& deed, const Act& act) {
  act([this, deed](const Conclusion& conclusion) { note(deed, conclusion); });
}

void AuditTrail::note(const Deed& deed, const Conclusion& conclusion) {
  ledger_.append("deed", {{"action", deed.action}, {"outcome", conclusion.outcome}}, 24h);
}

}  // namespace tidal::gateway
