// A change to an account, a session or a token, from its entry in the audit trail to its answer. On
// the way it may wait for a password's hash and for two disks, and it ends as refused or as done.
#pragma once

#include "gateway/accounts/passwords.hpp"
#include "gateway/http/call.hpp"

namespace tidal::gateway {

// Each throws a 429: if too many passwords are waiting to be hashed, or if `wait` is not zero.
void require_room(const Passwords& passwords);
void require_no_wait(Duration wait);

class AccountChange {
 public:
  // Writes the deed down, and then calls `act`, which must end the change by one of the methods
  // below.
  static void begin(const Call& call, Deed deed, std::function<void(const AccountChange&)> act);

  void refuse(HttpStatus status, const std::string& detail) const;
  void finish(LedgerReceipt receipt, HttpStatus status, nlohmann::json answer = {}) const;

  // Callbacks that finish the change once its entry is safe, and refuse it if a hash fails.
  [[nodiscard]] Ledger::Settled when_settled(HttpStatus status = HttpStatus::ok) const;
  [[nodiscard]] Worker::Failed when_failed() const;

 private:
  Respond respond_;
  AuditTrail::Conclude conclude_;
};

}  // namespace tidal::gateway
