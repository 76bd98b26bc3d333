// The three ledgers of a gateway, and their routes: which gateways share them, the audit trail, and
// copies for backups. The ledgers are separate because they differ in size and lifetime: a gateway
// that comes back has the accounts at once, and not after years of audit trail.
#pragma once

#include <array>

#include "gateway/http/router.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

class Ledgers {
 public:
  struct Named {
    std::string_view name;  // of its file, and in messages and metrics
    Ledger& ledger;
  };

  // Each takes `common`, with a file of its own in `folder`. With no folder they stay in memory.
  Ledgers(EventLoop& loop, const std::filesystem::path& folder, const LedgerSetup& common);

  [[nodiscard]] Ledger& accounts() { return accounts_; }  // which holds alarms and locks too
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

class LedgerRoutes {
 public:
  // What the ledgers alone cannot tell of this gateway's disk.
  struct DiskFacts {
    std::function<bool()> has_all_copies;
    std::function<bool()> is_failing;
  };

  LedgerRoutes(Router& router, Ledgers& ledgers, std::span<const GatewayConfig> gateways,
               std::uint16_t own_index, DiskFacts disk);

 private:
  void get_gateways(const Call& call);
  void trust_disk(const Call& call);
  void get_audit(const Call& call);
  void get_segment(const Call& call);
  void post_segment(const Call& call);
  bool add_piece(const Call& call);

  Ledger& ledger_in(const Call& call);

  Ledgers& ledgers_;
  std::vector<GatewayConfig> gateways_;  // a copy, as the plan is replaced at each reload
  std::uint16_t own_index_;
  DiskFacts disk_;
  std::string pieces_;  // of a segment that is being restored
};

}  // namespace tidal::gateway
