// A token works only while its account is the latest of its name. After a total loss, people may
// make their accounts again before the backup is restored. So a restore hands its tokens over to
// those.
#pragma once

#include <set>

#include "gateway/accounts/credentials.hpp"

namespace tidal::gateway {

// What one copy of the accounts ledger says about tokens.
class LoggedTokens {
 public:
  void add(const LogSegment& segment);

  // A token, or an account.
  [[nodiscard]] bool is_revoked(const std::string& id) const { return revoked_.contains(id); }

  // Adds to `log` each token of `owner` that the gateways lack, as one of `heir`. None gains a
  // right.
  void hand_over(const std::string& owner, const std::string& heir, const LoggedTokens& at_gateways,
                 LogSegment& log) const;

 private:
  [[nodiscard]] AccessRole role_of(const std::string& account) const;

  std::map<std::string, LedgerRow> tokens_;  // by hash
  std::set<std::string> revoked_;
  std::map<std::string, RoleChanges> roles_;  // by account
};

}  // namespace tidal::gateway
