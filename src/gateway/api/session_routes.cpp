#include "gateway/api/session_routes.hpp"

#include "gateway/api/account_fields.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

Json identity(const std::string& name, Right right, const Credential* credential) {
  Json answer{{"name", name}, {"role", name_of(right)}};
  if (credential != nullptr) answer["expires_utc_ms"] = milliseconds_of(credential->expires);
  return answer;
}

}  // namespace

SessionRoutes::SessionRoutes(Router& router, Credentials& credentials, Passwords& passwords)
    : credentials_(credentials), passwords_(passwords) {
  router.add("POST", "/api/v1/session", Right::none, &SessionRoutes::log_in, this);
  router.add("GET", "/api/v1/session", Right::view, &SessionRoutes::get_identity, this);
  router.add("DELETE", "/api/v1/session", Right::view, &SessionRoutes::log_out, this);
  router.add("POST", "/api/v1/session/password", Right::view, &SessionRoutes::change_password,
             this);
}

void SessionRoutes::log_in(const Call& call) {
  Fields fields = account_fields(call);
  const std::string name = take_name(fields);
  const std::string password = take_password(fields);
  fields.expect_no_more();
  prove(call, "login", name, password, [this](const Account& account, const AccountChange& change) {
    credentials_.open_session(
        account, [account, change](const std::string& secret, const Credential& session,
                                   LedgerReceipt receipt) {
          Json answer = identity(account.name, account.right, &session);
          answer["token"] = secret;
          change.finish(receipt, HttpStatus::created, answer);
        });
  });
}

void SessionRoutes::get_identity(const Call& call) const {
  const Caller& caller = call.caller;
  call.respond(json_response(
      identity(caller.name, caller.right, credentials_.credential(caller.credential)).dump()));
}

void SessionRoutes::log_out(const Call& call) {
  AccountChange::begin(call, {.action = "logout"},
                       [this, session = session_of(call)](const AccountChange& change) {
                         credentials_.revoke(session, change.when_settled());
                       });
}

void SessionRoutes::change_password(const Call& call) {
  Fields fields = account_fields(call);
  const std::string password = take_password(fields);
  const std::optional<std::string> chosen = take_new_password(fields, "new_password");
  fields.expect_no_more();
  if (!chosen) reject("new_password", "is missing");

  const auto set = [this, session = session_of(call).id](
                       const Account& account, const AccountChange& change, const auto& hash) {
    // An engineer may have taken the account back meanwhile.
    if (credentials_.credential(session) == nullptr) {
      return change.refuse(HttpStatus::unauthorized, "the session has ended");
    }
    credentials_.change_account(account, {}, hash, session, change.when_settled());
  };
  prove(call, "password.change", call.caller.name, password,
        [this, chosen, set](const Account& account, const AccountChange& change) {
          passwords_.hash(*chosen, std::bind_front(set, account, change), change.when_failed());
        });
}

void SessionRoutes::prove(const Call& call, const char* action, const std::string& name,
                          const std::string& password, Proven proven) {
  require_current(credentials_);
  const std::string& from = call.request.from;
  const std::string name_from = name + '@' + from;
  require_no_wait(
      std::max({guesses_at_name_.wait(name_from, call.now), guesses_at_any_.wait(from, call.now),
                successes_.wait(name, call.now)}));
  require_room(passwords_);
  guesses_at_name_.take(name_from, call.now);  // in advance, or many could be made at once
  guesses_at_any_.take(from, call.now);

  const Account* known = credentials_.account_named(name);
  const std::string hash = known != nullptr ? known->password_hash : "";
  // One who is logged in gets 403 for a wrong password, as 401 would say that the session is over.
  const HttpStatus refusal = call.request.target.starts_with("/api/v1/session/")
                                 ? HttpStatus::forbidden
                                 : HttpStatus::unauthorized;
  const auto judge = [=, this, now = call.now](const AccountChange& change, bool matches) {
    const Account* account = credentials_.account_named(name);
    if (!matches || account == nullptr || account->password_hash != hash) {
      return change.refuse(refusal, "wrong name or password");
    }
    guesses_at_name_.give_back(name_from);
    guesses_at_any_.give_back(from);
    successes_.take(name, now);
    proven(*account, change);
  };
  // What is no account's name may be a password in the wrong box, so it is not written down.
  AccountChange::begin(call, {.action = action, .who = known != nullptr ? name : "a stranger"},
                       [=, this](const AccountChange& change) {
                         passwords_.verify(password, hash, std::bind_front(judge, change),
                                           change.when_failed());
                       });
}

Credential SessionRoutes::session_of(const Call& call) const {
  const Credential* credential = credentials_.credential(call.caller.credential);
  if (credential != nullptr && credential->is_session()) return *credential;
  throw HttpError(HttpStatus::conflict, "this is for those who have logged in, not for a token");
}

}  // namespace tidal::gateway
