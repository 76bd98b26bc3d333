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

void answer_with_session(const Account& account, const AccountChange& change,
                         const std::string& secret, const Credential& session,
                         LedgerReceipt receipt) {
  Json answer = identity(account.name, account.right, &session);
  answer["token"] = secret;
  change.finish(receipt, HttpStatus::created, answer);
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

  const auto open = [this](const Account& account, const AccountChange& change) {
    credentials_.open_session(account, std::bind_front(answer_with_session, account, change));
  };
  prove(call, "login", {name, password, call.request.from, call.now}, HttpStatus::unauthorized,
        open);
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
    // While the password was being hashed, an engineer may have reset it or removed the account.
    if (credentials_.credential(session) == nullptr) {
      return change.refuse(HttpStatus::unauthorized, "the session has ended");
    }
    credentials_.change_account(account, {}, hash, session, change.when_settled());
  };
  // A wrong password gets 403 here, as 401 would say that the session is over.
  prove(call, "password.change", {call.caller.name, password, call.request.from, call.now},
        HttpStatus::forbidden,
        [this, chosen, set](const Account& account, const AccountChange& change) {
          passwords_.hash(*chosen, std::bind_front(set, account, change), change.when_failed());
        });
}

void SessionRoutes::prove(const Call& call, const char* action, const LoginAttempt& attempt,
                          HttpStatus refusal, Proven proven) {
  require_current(credentials_);
  require_no_wait(logins_.wait(attempt));
  require_room(passwords_);
  logins_.count(attempt);

  const auto judged = [refusal, proven = std::move(proven)](const AccountChange& change,
                                                            const Account* account) {
    if (account == nullptr) return change.refuse(refusal, "wrong name or password");
    proven(*account, change);
  };
  // What is no account's name may be a password in the wrong box, so it is not written down.
  const bool is_known = credentials_.account_named(attempt.name) != nullptr;
  AccountChange::begin(call, {.action = action, .who = is_known ? attempt.name : "a stranger"},
                       [this, attempt, judged](const AccountChange& change) {
                         logins_.judge(attempt, std::bind_front(judged, change),
                                       change.when_failed());
                       });
}

Credential SessionRoutes::session_of(const Call& call) const {
  const Credential* credential = credentials_.credential(call.caller.credential);
  if (credential != nullptr && credential->is_session()) return *credential;
  throw HttpError(HttpStatus::conflict, "this is for those who have logged in, not for a token");
}

}  // namespace tidal::gateway
