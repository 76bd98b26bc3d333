#include "gateway/api/account_routes.hpp"

#include "gateway/accounts/digest.hpp"
#include "gateway/api/account_fields.hpp"
#include "site/secrets.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr int usual_token_days = 365;
constexpr int most_token_days = 3'650;
constexpr std::size_t shortest_nonce = 32;

// A caller who had no answer will ask again, perhaps at a gateway that never heard of the first
// token. So the secret follows from the call itself, and a repeat makes the same token. Nobody else
// can work it out, as no gateway keeps the caller's own secret or the nonce.
std::string take_token_secret(const Call& call, Fields& fields) {
  const std::optional<Json> nonce = fields.take("nonce");
  if (!nonce) return random_secret();
  if (!nonce->is_string() || nonce->get<std::string>().size() < shortest_nonce) {
    reject("nonce", fmt::format("must be {} or more random characters", shortest_nonce));
  }
  return digest_of(fmt::format("{}\n{}", call.header("Authorization"), call.request.body));
}

}  // namespace

template <typename Member>
void AccountRoutes::add(Router& router, std::string_view method, std::string path, Right least,
                        Member serve) {
  router.add({method, std::move(path), least, [this, serve](const Call& call) {
                require_current(credentials_);
                (this->*serve)(call);
              }});
}

AccountRoutes::AccountRoutes(Router& router, Credentials& credentials, Passwords& passwords)
    : credentials_(credentials), passwords_(passwords) {
  add(router, "GET", "/api/v1/accounts", Right::engineer, &AccountRoutes::get_accounts);
  add(router, "POST", "/api/v1/accounts", Right::engineer, &AccountRoutes::add_account);
  add(router, "PATCH", "/api/v1/accounts/{name}", Right::engineer, &AccountRoutes::change_account);
  add(router, "DELETE", "/api/v1/accounts/{name}", Right::engineer, &AccountRoutes::remove_account);
  add(router, "GET", "/api/v1/tokens", Right::view, &AccountRoutes::get_tokens);
  add(router, "POST", "/api/v1/tokens", Right::view, &AccountRoutes::add_token);
  add(router, "DELETE", "/api/v1/tokens/{id}", Right::view, &AccountRoutes::revoke_token);
}

void AccountRoutes::get_accounts(const Call& call) const {
  Json list = Json::array();
  for (const Account* account : credentials_.accounts()) {
    list.push_back({{"name", account->name},
                    {"role", name_of(account->right)},
                    {"made_utc_ms", milliseconds_of(account->made)}});
  }
  call.respond(json_response(Json{{"accounts", list}}.dump()));
}

void AccountRoutes::add_account(const Call& call) {
  Fields fields = account_fields(call);
  const std::string name = take_name(fields);
  const std::optional<Right> right = take_role(fields);
  const std::optional<std::string> password = take_new_password(fields, "password");
  fields.expect_no_more();
  if (!right || !password) throw InputError("give a name, a role and a password");
  require_room(passwords_);

  const auto add = [=, this](const AccountChange& change, const std::string& hash) {
    if (credentials_.account_named(name) != nullptr) {
      return change.refuse(HttpStatus::conflict, "there is an account named " + name);
    }
    credentials_.add_account(name, *right, hash, change.when_settled(HttpStatus::created));
  };
  AccountChange::begin(
      call, {.action = "account.add", .subject = name, .after = {{"role", name_of(*right)}}},
      [=, this](const AccountChange& change) {
        passwords_.hash(*password, std::bind_front(add, change), change.when_failed());
      });
}

void AccountRoutes::change_account(const Call& call) {
  const Account account = account_in(call);
  Fields fields = account_fields(call);
  const std::optional<Right> right = take_role(fields);
  const std::optional<std::string> password = take_new_password(fields, "password");
  fields.expect_no_more();
  if (!right && !password) throw InputError("give a role or a password");

  Deed deed{.action = "account.change", .subject = account.name};
  if (right) {
    deed.before["role"] = name_of(account.right);
    deed.after["role"] = name_of(*right);
  }
  if (password) {
    require_room(passwords_);
    deed.after["password"] = "changed";
  }
  const auto set = [=, this](const AccountChange& change, const std::string& hash) {
    credentials_.change_account(account, right, hash, "", change.when_settled());
  };
  AccountChange::begin(call, deed, [=, this](const AccountChange& change) {
    if (!password) return set(change, "");
    passwords_.hash(*password, std::bind_front(set, change), change.when_failed());
  });
}

void AccountRoutes::remove_account(const Call& call) {
  const Account account = account_in(call);
  AccountChange::begin(call,
                       {.action = "account.remove",
                        .subject = account.name,
                        .before = {{"role", name_of(account.right)}}},
                       [this, account](const AccountChange& change) {
                         credentials_.remove_account(account, change.when_settled());
                       });
}

void AccountRoutes::get_tokens(const Call& call) const {
  Json list = Json::array();
  for (const Credential* token : credentials_.tokens()) {
    if (may_manage(call.caller, *token)) list.push_back(json_of(*token));
  }
  call.respond(json_response(Json{{"tokens", list}}.dump()));
}

void AccountRoutes::add_token(const Call& call) {
  const Caller& caller = call.caller;
  Fields fields = account_fields(call);
  const std::string name = take_name(fields);
  const Right right = take_role(fields).value_or(caller.right);
  const int days = fields.integer("days", 1, most_token_days).value_or(usual_token_days);
  const std::string secret = take_token_secret(call, fields);
  fields.expect_no_more();
  // If a token could make another, a thief could keep access after the stolen one was revoked.
  if (!caller.token_name.empty()) throw HttpError(HttpStatus::forbidden, "a token cannot make one");
  if (right > caller.right) throw HttpError(HttpStatus::forbidden, "that role is above your own");
  if (credentials_.was_revoked(secret)) {
    throw HttpError(HttpStatus::conflict, "this token was made, and revoked; use another nonce");
  }
  require_no_wait(tokens_made_.wait(caller.name, call.now));
  tokens_made_.take(caller.name, call.now);

  const auto issued = [this](const AccountChange& change, const std::string& told,
                             const Credential& token, LedgerReceipt receipt) {
    Json answer = json_of(token);
    answer["token"] = told;
    change.finish(receipt, HttpStatus::created, answer);
  };
  AccountChange::begin(
      call,
      {.action = "token.add", .subject = name, .after = {{"role", name_of(right)}, {"days", days}}},
      [=, this, owner = *credentials_.account_named(caller.name)](const AccountChange& change) {
        credentials_.add_token(owner, name, right, days * 24h, secret,
                               std::bind_front(issued, change));
      });
}

void AccountRoutes::revoke_token(const Call& call) {
  const Credential* token = credentials_.credential(call.path.at("id"));
  if (token == nullptr || token->is_session() || !may_manage(call.caller, *token)) {
    throw HttpError(HttpStatus::not_found, "you have no token with this id");
  }
  AccountChange::begin(
      call, {.action = "token.revoke", .subject = token->name, .before = json_of(*token)},
      [this, token = *token](const AccountChange& change) {
        credentials_.revoke(token, change.when_settled());
      });
}

Account AccountRoutes::account_in(const Call& call) const {
  const std::string& name = call.path.at("name");
  const Account* account = is_account_name(name) ? credentials_.account_named(name) : nullptr;
  if (account == nullptr) throw HttpError(HttpStatus::not_found, "there is no such account");
  return *account;
}

bool AccountRoutes::may_manage(const Caller& caller, const Credential& token) const {
  return caller.right == Right::engineer || caller.credential == token.id ||
         (caller.token_name.empty() && caller.name == credentials_.owner_of(token).name);
}

Json AccountRoutes::json_of(const Credential& token) const {
  const Account& owner = credentials_.owner_of(token);
  return {{"id", token.id},
          {"name", token.name},
          {"owner", owner.name},
          {"role", name_of(std::min(token.most, owner.right))},
          {"made_utc_ms", milliseconds_of(token.made)},
          {"expires_utc_ms", milliseconds_of(token.expires)}};
}

}  // namespace tidal::gateway
