// Accounts, which engineers manage, and the tokens that programs use in their owners' names.
#pragma once

#include "gateway/api/account_change.hpp"
#include "gateway/http/router.hpp"

namespace tidal::gateway {

class AccountRoutes {
 public:
  AccountRoutes(Router& router, Credentials& credentials, Passwords& passwords);

 private:
  void get_accounts(const Call& call) const;
  void add_account(const Call& call);
  void change_account(const Call& call);
  void remove_account(const Call& call);
  void get_tokens(const Call& call) const;
  void add_token(const Call& call);
  void revoke_token(const Call& call);

  // Adds a route that answers 503, even to the site token, while the accounts may be out of date.
  template <typename Member>
  void add(Router& router, std::string_view method, std::string path, Right least, Member serve);

  [[nodiscard]] Account account_in(const Call& call) const;
  [[nodiscard]] bool may_manage(const Caller& caller, const Credential& token) const;
  [[nodiscard]] nlohmann::json json_of(const Credential& token) const;

  Credentials& credentials_;
  Passwords& passwords_;
  Throttle tokens_made_{100, 10min};
};

}  // namespace tidal::gateway
