// The three ledgers of a gateway. They are kept apart because they differ in size and in how long
// they must last: a gateway that comes back has the accounts at once, and not after years of trail.
#pragma once

#include <array>

#include "gateway/ledger/ledger.hpp"

namespace tidal::gateway {

class Ledgers {
 public:
  struct Named {
    std::string_view name;  // of its file, and in messages and metrics
    Ledger& ledger;
  };

  // Each takes `common`, with a file of its own in `folder`. With no folder they stay in memory.
  Ledgers(Loop& loop, const std::filesystem::path& folder, const LedgerSetup& common);

  [[nodiscard]] Ledger& accounts() { return accounts_; }  // which holds the alarms too
  [[nodiscard]] Ledger& audit() { return audit_; }
  [[nodiscard]] Ledger& keys() { return keys_; }
  [[nodiscard]] std::array<Named, 3> all();

  // The reply of whichever ledger another gateway's message is for.
  std::string answer(std::string_view message);

 private:
  Ledger accounts_;
  Ledger audit_;
  Ledger keys_;
};

}  // namespace tidal::gateway
