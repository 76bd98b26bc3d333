// Logging in and out, and changing one's password.
#pragma once

#include "gateway/api/account_change.hpp"
#include "gateway/http/router.hpp"

namespace tidal::gateway {

class SessionRoutes {
 public:
  SessionRoutes(Router& router, Credentials& credentials, Passwords& passwords);

 private:
  using Proven = std::function<void(const Account&, const AccountChange&)>;

  void log_in(const Call& call);
  void get_identity(const Call& call) const;
  void log_out(const Call& call);
  void change_password(const Call& call);

  // Calls `proven` if the password is that of the named account; otherwise refuses the call.
  void prove(const Call& call, const char* action, const std::string& name,
             const std::string& password, Proven proven);
  [[nodiscard]] Credential session_of(const Call& call) const;

  Credentials& credentials_;
  Passwords& passwords_;

  // Guesses count against where they come from, so nobody can lock an operator out from elsewhere.
  Throttle guesses_at_name_{5, 30s};
  Throttle guesses_at_any_{30, 1s};
  Throttle successes_{200, 10s};  // each of which the ledger must keep
};

}  // namespace tidal::gateway
