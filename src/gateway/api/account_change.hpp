// What the routes of sessions, accounts and tokens share: their fields, and the two ways in which a
// change that has been written in the audit trail comes to its end.
#pragma once

#include "gateway/accounts/passwords.hpp"
#include "gateway/http/call.hpp"
#include "gateway/json/fields.hpp"

namespace tidal::gateway {

// Strangers may send such a body, so it must be short.
Fields account_fields(const Call& call);

// These throw InputError if the field is unfit, or is missing and not optional.
std::string take_name(Fields& fields);
std::string take_password(Fields& fields);  // to be checked, so of any length
std::optional<std::string> take_new_password(Fields& fields, const char* field);
std::optional<Right> take_role(Fields& fields);

bool is_account_name(std::string_view text);

// Throws a 429.
void require_room(const Passwords& passwords);
void require_no_wait(Duration wait);

class AccountChange {
 public:
  // Writes the deed down, and then calls `act`, which must end the change in one of its ways.
  static void begin(const Call& call, Deed deed, std::function<void(const AccountChange&)> act);

  void refuse(HttpStatus status, const std::string& detail) const;
  void finish(LedgerReceipt receipt, HttpStatus status, nlohmann::json answer = {}) const;

  [[nodiscard]] Ledger::Settled when_settled(HttpStatus status = HttpStatus::ok) const;
  [[nodiscard]] Worker::Failed when_failed() const;

 private:
  Respond respond_;
  AuditTrail::Conclude conclude_;
};

}  // namespace tidal::gateway
