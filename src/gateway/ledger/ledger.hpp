// What gateways must remember together: accounts, revocations, acknowledgements, the audit trail.
// Any gateway appends entries, and every gateway comes to hold them all, each in an order of its
// own. So whoever folds entries into a state must get the same state from any order.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "gateway/storage/loop.hpp"

namespace tidal::gateway {

// Orders all entries alike at every gateway, each after all that its writer had seen. Where two
// entries disagree, let the one with the higher stamp stand.
struct Stamp {
  std::int64_t tick = 0;
  std::int64_t life = 0;  // of the gateway that wrote it

  friend constexpr auto operator<=>(Stamp, Stamp) = default;
};

struct LedgerEntry {
  Stamp stamp;
  UtcTime at;
  std::string kind;
  nlohmann::json body;
};

// How safe an entry is.
struct Receipt {
  int copies = 0;      // gateways with it on their disks
  bool saved = false;  // two have, or the only one of the site
};

// Adds "outcome" ("saved", "one_copy" or "memory_only") and "copies" to an answer.
nlohmann::json with_receipt(nlohmann::json answer, Receipt receipt);

class Ledger {
 public:
  using Fold = std::function<void(const LedgerEntry&)>;
  using Settled = std::function<void(Receipt)>;

  explicit Ledger(Loop& loop) : loop_(loop) {}

  // `fold` gets every entry of this kind: from the disk, from other gateways and from `append`.
  // Call this before the loop runs.
  void follow(std::string kind, Fold fold) { folds_.emplace(std::move(kind), std::move(fold)); }

  // Folds the entry at once, and keeps it for as long as `keep`. `settled` is called later: when it
  // is saved, or when it is plain that it will not be soon. It stands either way.
  void append(std::string kind, nlohmann::json body, Duration keep, Settled settled = {});

 private:
  Loop& loop_;
  std::map<std::string, Fold> folds_;
  std::int64_t tick_ = 0;
};

}  // namespace tidal::gateway
