// Logging in and out, and changing one's password.
#pragma once

#include "gateway/accounts/logins.hpp"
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

  // Calls `proven` if the password is that of the named account; otherwise answers with `refusal`.
  void prove(const Call& call, const char* action, const LoginAttempt& attempt, HttpStatus refusal,
             Proven proven);
  [[nodiscard]] Credential session_of(const Call& call) const;

  Credentials& credentials_;
  Passwords& passwords_;
  Logins logins_{credentials_, passwords_};
};

}  // namespace tidal::gateway
