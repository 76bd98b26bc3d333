// The routes for logging in and out, for the accounts that engineers manage, and for the tokens
// that programs use in their owners' names.
#pragma once

#include "gateway/accounts/passwords.hpp"
#include "gateway/http/router.hpp"

namespace tidal::gateway {

class AccountChange;

class AccountRoutes {
 public:
  AccountRoutes(Router& router, Credentials& credentials, PasswordHasher& passwords,
                std::vector<std::string> trusted_proxies);

 private:
  using Verified = std::function<void(const Account&, const AccountChange&)>;

  void log_in(const Call& call);
  void get_identity(const Call& call) const;
  void log_out(const Call& call);
  void change_password(const Call& call);

  void get_accounts(const Call& call) const;
  void add_account(const Call& call);
  void change_account(const Call& call);
  void remove_account(const Call& call);

  void get_tokens(const Call& call) const;
  void add_token(const Call& call);
  void revoke_token(const Call& call);

  // Adds a route that answers 503, even to the site token, while the accounts may be out of date.
  template <typename Member>
  void add(Router& router, std::string_view method, std::string path, AccessRole least,
           Member serve);

  // Calls `verified` if the password is that of the named account; otherwise answers `refusal`.
  void verify_password(const Call& call, const char* action, const LoginAttempt& attempt,
                       HttpStatus refusal, Verified verified);

  [[nodiscard]] Credential session_of(const Call& call) const;
  [[nodiscard]] Account account_in(const Call& call) const;
  [[nodiscard]] bool may_manage(const Caller& caller, const Credential& token) const;
  [[nodiscard]] nlohmann::json json_of(const Credential& token) const;

  Credentials& credentials_;
  PasswordHasher& passwords_;
  std::vector<std::string> trusted_proxies_;
  LoginChecker logins_{credentials_, passwords_};
  RateLimiter tokens_made_{100, 10min};
};

}  // namespace tidal::gateway
