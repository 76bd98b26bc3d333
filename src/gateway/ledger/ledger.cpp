#include "gateway/ledger/ledger.hpp"

namespace tidal::gateway {

nlohmann::json with_receipt(nlohmann::json answer, Receipt receipt) {
  const char* shortfall = receipt.copies > 0 ? "one_copy" : "memory_only";
  answer["outcome"] = receipt.saved ? "saved" : shortfall;
  answer["copies"] = receipt.copies;
  return answer;
}

void Ledger::append(std::string kind, nlohmann::json body, Duration /*keep*/, Settled settled) {
  const LedgerEntry entry{{++tick_, 0}, loop_.utc(), std::move(kind), std::move(body)};
  if (const auto fold = folds_.find(entry.kind); fold != folds_.end()) fold->second(entry);
  if (settled) loop_.post(std::bind_front(std::move(settled), Receipt{}));
}

}  // namespace tidal::gateway
