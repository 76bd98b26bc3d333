#include "gateway/accounts/routes.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/tokenizer.hpp>

#include "gateway/accounts/credentials.hpp"
#include "gateway/http/fields.hpp"
#include "site/secrets.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t longest_body = 4'096;
constexpr std::size_t longest_name = 32;
constexpr std::size_t shortest_password = 12;
constexpr std::size_t longest_password = 200;
constexpr int usual_token_days = 365;
constexpr int most_token_days = 3'650;
constexpr std::size_t shortest_nonce = 32;
constexpr std::size_t longest_word = 128;  // that is kept of a header

std::optional<std::string> take_text(Fields& fields, const char* field) {
  const std::optional<nlohmann::json> value = fields.take(field);
  if (!value) return std::nullopt;
  if (!value->is_string()) reject(field, "must be a string");
  return value->get<std::string>();
}

void require_room(bool has_room) {
  if (has_room) return;
  throw HttpError(HttpStatus::too_many_requests, "many are logging in; try again shortly", 1s);
}

void require_no_wait(Duration wait) {
  if (wait == Duration{}) return;
  const auto seconds = std::chrono::ceil<std::chrono::seconds>(wait);
  throw HttpError(HttpStatus::too_many_requests,
                  fmt::format("too many attempts; try again in {} s", seconds.count()), seconds);
}

// If a token could give access, a thief could keep that after the stolen token was revoked.
void forbid_token(const Call& call, std::string_view action) {
  if (call.caller.token_name.empty()) return;
  throw HttpError(HttpStatus::forbidden,
                  fmt::format("a token cannot {}; log in, or use the site token", action));
}

// Anonymous callers may send such a body, so it must be short.
Fields account_fields(const Call& call) {
  if (call.request.body.size() <= longest_body) return Fields{call.request.body};
  throw HttpError(HttpStatus::content_too_large,
                  fmt::format("this body may have {} bytes", longest_body));
}

bool is_account_name(std::string_view text) {
  return !text.empty() && text.size() <= longest_name && text[0] >= 'a' && text[0] <= 'z' &&
         text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789._-") == std::string::npos;
}

std::string take_name(Fields& fields) {
  std::string name = take_text(fields, "name").value_or("");
  if (is_account_name(name)) return name;
  reject("name", fmt::format("must be a small letter, and up to {} more or digits or ._-",
                             longest_name - 1));
}

// The addresses in X-Forwarded-For, the nearest last.
std::vector<std::string> forwarded_for(const Call& call) {
  std::vector<std::string> clients;
  for (const auto& [header, value] : call.request.headers) {
    if (!boost::iequals(header, "X-Forwarded-For")) continue;
    for (const auto& word :
         boost::tokenizer<boost::char_separator<char>>{value, boost::char_separator{", "}}) {
      std::string& client = clients.emplace_back(word.substr(0, longest_word));
      // Some proxies add the port, which is new with each connection.
      if (std::ranges::count(client, ':') == 1 || client.starts_with('['))
        client.resize(std::min(client.size(), client.rfind(':')));
    }
  }
  return clients;
}

// A proxy adds its client after whatever that has sent, so only the last address is the proxy's.
// The client of a trusted proxy counts as if it had come by itself, and may be a proxy too.
LoginAttempt attempt_in(const Call& call, std::string name, std::string password,
                        const std::vector<std::string>& trusted_proxies) {
  LoginAttempt attempt{std::move(name), std::move(password), call.request.from, call.now};
  std::vector<std::string> clients = forwarded_for(call);
  for (; !clients.empty() && std::ranges::count(trusted_proxies, attempt.from) > 0;
       clients.pop_back())
    attempt.from = clients.back();
  if (!clients.empty()) attempt.forwarded_for = clients.back();
  const std::string_view bearer = call.header("Authorization");
  attempt.known_client = bearer.substr(bearer.find_last_of(", ") + 1, longest_word);
  return attempt;
}

std::string take_password(Fields& fields) {
  std::optional<std::string> password = take_text(fields, "password");
  if (!password) reject("password", "is missing");
  return std::move(*password);
}

std::optional<std::string> take_new_password(Fields& fields, const char* field) {
  std::optional<std::string> password = take_text(fields, field);
  if (!password) return std::nullopt;
  const std::size_t characters = character_count(*password);
  if (characters < shortest_password || characters > longest_password) {
    reject(field, fmt::format("must have from {} to {} characters; a few words will do",
                              shortest_password, longest_password));
  }
  return password;
}

std::optional<AccessRole> take_role(Fields& fields) {
  const std::optional<std::string> name = take_text(fields, "role");
  if (!name) return std::nullopt;
  const AccessRole role = named(*name, AccessRole::none);
  if (role == AccessRole::none) reject("role", "must be viewer, operator or engineer");
  return role;
}

Json identity(const std::string& name, AccessRole role, const Credential* credential) {
  Json answer{{"name", name}, {"role", name_of(role)}};
  if (credential != nullptr)
    answer["expires_utc_ms"] = milliseconds_of(credential->lifetime.expires());
  return answer;
}

// The caller may name the date. Otherwise it is counted from the gateways' clocks, if those agree.
UtcTime take_expiry(Fields& fields, const WallClocks& clocks) {
  const auto days = fields.integer("days", 1, most_token_days);
  const auto date_ms = fields.integer<std::int64_t>("expires_utc_ms", 0, INT64_MAX);
  if (date_ms && days) throw InputError("give days or expires_utc_ms, and not both");
  if (date_ms) {
    const UtcTime date{1ms * *date_ms};
    if (clocks.earliest < date && date <= clocks.latest + (most_token_days + 1) * 24h) return date;
    reject("expires_utc_ms",
           fmt::format("must be within the next {} days; check your clock and the gateways'",
                       most_token_days));
  }
  if (const std::optional<UtcTime> now = clocks.agreed())
    return *now + days.value_or(usual_token_days) * 24h;
  throw HttpError(HttpStatus::service_unavailable,
                  "the gateways' clocks are over an hour apart, so a number of days names no date; "
                  "set them, or give expires_utc_ms");
}

// A caller who had no answer will ask again, perhaps at a gateway that does not know of the first
// token. So the secret is derived from the call itself, and a repeat makes the same token. Nobody
// else can derive it, as no gateway stores the caller's own secret or the nonce.
std::string take_token_secret(const Call& call, Fields& fields) {
  const std::optional<Json> nonce = fields.take("nonce");
  if (!nonce) return random_secret();
  if (!nonce->is_string() || nonce->get<std::string>().size() < shortest_nonce) {
    reject("nonce", fmt::format("must be {} or more random characters", shortest_nonce));
  }
  return digest_of(fmt::format("{}\n{}", call.header("Authorization"), call.request.body));
}

}  // namespace

// A change to an account, a session or a token, from its entry in the audit trail to its answer. On
// the way it may wait for a password's hash and for two disks, and it ends as refused or as done.
class AccountChange {
 public:
  // Audits the event, and then calls `act`, which must end the change by one of the methods below.
  static void begin(const Call& call, AuditEvent event,
                    std::function<void(const AccountChange&)> act);

  // Call this just before the change is made, since it has waited. If the caller has lost her role
  // meanwhile, or the call is given up, it refuses the change and returns false.
  [[nodiscard]] bool is_still_allowed(const Credentials& credentials) const;

  // For a change that ends this account's being an engineer. If it is the caller's own, and no
  // other engineer is left to undo that, it refuses the change and returns false.
  [[nodiscard]] bool leaves_an_engineer(const Credentials& credentials,
                                        const Account& account) const;

  void refuse(HttpStatus status, const std::string& detail) const;
  void finish(LedgerReceipt receipt, HttpStatus status, nlohmann::json answer = {}) const;

  // Callbacks that finish the change once its entry is durable, and refuse it if a hash fails.
  [[nodiscard]] Ledger::Settled when_settled(HttpStatus status = HttpStatus::ok) const;
  [[nodiscard]] Worker::Failed when_failed() const;

 private:
  Caller caller_;
  Respond respond_;
  std::function<bool()> is_given_up_;
  AuditLog::Conclude conclude_;
};

void AccountChange::begin(const Call& call, AuditEvent event,
                          std::function<void(const AccountChange&)> act) {
  event.needs_no_disk = true;
  call.audit_unless_overdue(
      std::move(event),
      [caller = call.caller, respond = call.respond, is_given_up = call.is_given_up,
       act = std::move(act)](const AuditLog::Conclude& conclude) {
        AccountChange change;
        change.caller_ = caller;
        change.respond_ = respond;
        change.is_given_up_ = is_given_up;
        change.conclude_ = conclude;
        act(change);
      },
      slow_disk_grace + peer_timeout);
}

bool AccountChange::is_still_allowed(const Credentials& credentials) const {
  const AccessRole role = credentials.present_role(caller_);
  if (role == AccessRole::none) {
    refuse(HttpStatus::unauthorized, "the session or token has ended");
  } else if (role < caller_.role) {
    refuse(HttpStatus::forbidden, fmt::format("your role is now {}", name_of(role)));
  } else if (is_given_up_()) {
    refuse(HttpStatus::service_unavailable, waited_too_long);
  } else if (!credentials.is_current()) {
    refuse(HttpStatus::service_unavailable, "this gateway must catch up first; try again");
  } else {
    return true;
  }
  return false;
}

bool AccountChange::leaves_an_engineer(const Credentials& credentials,
                                       const Account& account) const {
  const auto is_another = [&](const Account* other) {
    return other->role == AccessRole::engineer && other->name != account.name;
  };
  if (caller_.name != account.name || std::ranges::any_of(credentials.accounts(), is_another)) {
    return true;
  }
  refuse(HttpStatus::conflict, "you are the only engineer; make another account an engineer first");
  return false;
}

void AccountChange::refuse(HttpStatus status, const std::string& detail) const {
  conclude_({AuditOutcome::refused, detail});
  respond_(problem_response(status, detail));
}

// A change that is reported as saved has its entry in the audit trail saved as well.
void AccountChange::finish(LedgerReceipt receipt, HttpStatus status, nlohmann::json answer) const {
  const HttpResponse response =
      json_response(with_receipt(std::move(answer), receipt).dump(), status);
  if (receipt.saved) {
    conclude_({.outcome = AuditOutcome::saved,
               .on_saved = [respond = respond_, response] { respond(response); }});
  } else {
    conclude_({AuditOutcome::done, fmt::format("copies on disk: {}", receipt.copies)});
    respond_(response);
  }
}

Ledger::Settled AccountChange::when_settled(HttpStatus status) const {
  return [change = *this, status](LedgerReceipt receipt) { change.finish(receipt, status); };
}

Worker::Failed AccountChange::when_failed() const {
  return std::bind_front(&AccountChange::refuse, *this, HttpStatus::service_unavailable);
}

template <typename Member>
void AccountRoutes::add(Router& router, std::string_view method, std::string path, AccessRole least,
                        Member serve) {
  Route& route = router.add({method, std::move(path), least, [this, serve](const Call& call) {
                               require_current(credentials_);
                               (this->*serve)(call);
                             }});
  // A POST gives access. The rest are needed to find out who has it, and to take it away.
  route.may_restrain = method != "POST";
}

AccountRoutes::AccountRoutes(Router& router, Credentials& credentials, PasswordHasher& passwords,
                             std::vector<std::string> trusted_proxies)
    : credentials_(credentials),
      passwords_(passwords),
      trusted_proxies_(std::move(trusted_proxies)) {
  router.add("POST", "/api/v1/session", AccessRole::none, &AccountRoutes::log_in, this)
      .takes_repeats = true;
  router.add("GET", "/api/v1/session", AccessRole::view, &AccountRoutes::get_identity, this);
  Route& logout =
      router.add("DELETE", "/api/v1/session", AccessRole::view, &AccountRoutes::log_out, this);
  logout.takes_repeats = logout.may_restrain = true;
  router.add("POST", "/api/v1/session/password", AccessRole::view, &AccountRoutes::change_password,
             this);
  add(router, "GET", "/api/v1/accounts", AccessRole::engineer, &AccountRoutes::get_accounts);
  add(router, "POST", "/api/v1/accounts", AccessRole::engineer, &AccountRoutes::add_account);
  add(router, "PATCH", "/api/v1/accounts/{name}", AccessRole::engineer,
      &AccountRoutes::change_account);
  add(router, "DELETE", "/api/v1/accounts/{name}", AccessRole::engineer,
      &AccountRoutes::remove_account);
  add(router, "GET", "/api/v1/tokens", AccessRole::view, &AccountRoutes::get_tokens);
  add(router, "POST", "/api/v1/tokens", AccessRole::view, &AccountRoutes::add_token);
  add(router, "DELETE", "/api/v1/tokens/{id}", AccessRole::view, &AccountRoutes::revoke_token);
}

void AccountRoutes::log_in(const Call& call) {
  Fields fields = account_fields(call);
  const std::string name = take_name(fields);
  const std::string password = take_password(fields);
  fields.expect_no_more();

  const auto open = [this](const Account& account, const AccountChange& change) {
    const std::string holder = credentials_.holder_of(account);
    const std::string known_client = known_client_of(account);
    credentials_.open_session(
        account, [=](const std::string& secret, const Credential& session, LedgerReceipt receipt) {
          Json answer = identity(account.name, account.role, &session);
          answer["token"] = secret;
          answer["holder"] = holder;
          answer["known_client"] = known_client;
          change.finish(receipt, HttpStatus::created, answer);
        });
  };
  verify_password(call, "login",
                  logins_.as_counted(attempt_in(call, name, password, trusted_proxies_)),
                  HttpStatus::unauthorized, open);
}

void AccountRoutes::get_identity(const Call& call) const {
  const Caller& caller = call.caller;
  Json answer = identity(caller.name, caller.role, credentials_.credential(caller.credential));
  answer["holder"] = credentials_.holder_of(caller);
  call.respond(json_response(answer.dump()));
}

void AccountRoutes::log_out(const Call& call) {
  AccountChange::begin(call, {.action = "logout"},
                       [this, session = session_of(call)](const AccountChange& change) {
                         credentials_.revoke(session, change.when_settled());
                       });
}

void AccountRoutes::change_password(const Call& call) {
  Fields fields = account_fields(call);
  const std::string password = take_password(fields);
  const std::optional<std::string> chosen = take_new_password(fields, "new_password");
  fields.expect_no_more();
  if (!chosen) reject("new_password", "is missing");

  const auto set = [this, caller = call.caller, session = session_of(call).id](
                       const Account& account, const AccountChange& change, const auto& hash) {
    if (!change.is_still_allowed(credentials_)) return;
    credentials_.change_account(account, caller, {}, hash, session, change.when_settled());
  };
  // A wrong password gets 403 here, as 401 would say that the session is over.
  verify_password(
      call, "password.change",
      logins_.as_counted(attempt_in(call, call.caller.name, password, trusted_proxies_)),
      HttpStatus::forbidden,
      [this, chosen, set](const Account& account, const AccountChange& change) {
        passwords_.hash(*chosen, std::bind_front(set, account, change), change.when_failed());
      });
}

void AccountRoutes::verify_password(const Call& call, const char* action,
                                    const LoginAttempt& attempt, HttpStatus refusal,
                                    Verified verified) {
  require_current(credentials_);
  require_no_wait(logins_.wait(attempt));
  const bool is_sure = call.holds_all_saved();
  require_room(logins_.has_room(attempt));
  logins_.count(attempt);

  const auto checked = [=, verified = std::move(verified)](const AccountChange& change,
                                                           const Account* account) {
    if (account != nullptr) return verified(*account, change);
    if (is_sure) return change.refuse(refusal, "wrong name or password");
    change.refuse(
        HttpStatus::service_unavailable,
        fmt::format("the name or password is wrong here, but {}", may_lack_saved_entries));
  };
  // A name that is no account's may be a password typed into the wrong box, so it is not recorded.
  const bool is_known = credentials_.account_named(attempt.name) != nullptr;
  AccountChange::begin(call, {.action = action, .who = is_known ? attempt.name : "a stranger"},
                       [this, attempt, checked](const AccountChange& change) {
                         logins_.check(attempt, std::bind_front(checked, change),
                                       change.when_failed());
                       });
}

Credential AccountRoutes::session_of(const Call& call) const {
  const Credential* credential = credentials_.credential(call.caller.credential);
  if (credential != nullptr && credential->is_session) return *credential;
  throw HttpError(HttpStatus::conflict, "this is for those who have logged in, not for a token");
}

void AccountRoutes::get_accounts(const Call& call) const {
  Json list = Json::array();
  for (const Account* account : credentials_.accounts()) {
    list.push_back({{"name", account->name},
                    {"role", name_of(account->role)},
                    {"made_utc_ms", milliseconds_of(account->made)}});
  }
  call.respond(json_response(Json{{"accounts", list}}.dump()));
}

void AccountRoutes::add_account(const Call& call) {
  Fields fields = account_fields(call);
  const std::string name = take_name(fields);
  const std::optional<AccessRole> role = take_role(fields);
  const std::optional<std::string> password = take_new_password(fields, "password");
  fields.expect_no_more();
  if (!role || !password) throw InputError("give a name, a role and a password");
  forbid_token(call, "make an account");
  require_room(passwords_.has_room({}));

  const auto may_add = [name, this](const AccountChange& change) {
    if (!change.is_still_allowed(credentials_)) return false;
    if (credentials_.account_named(name) == nullptr) return true;
    change.refuse(HttpStatus::conflict, "there is an account named " + name);
    return false;
  };
  const auto add = [=, this](const AccountChange& change, const std::string& hash) {
    if (!may_add(change)) return;
    credentials_.claim_name(name, [=, this](const NameClaim& claim) {
      if (!may_add(change)) return;
      credentials_.add_account(claim, *role, hash, change.when_settled(HttpStatus::created));
    });
  };
  AccountChange::begin(
      call, {.action = "account.add", .subject = name, .after = {{"role", name_of(*role)}}},
      [=, this](const AccountChange& change) {
        passwords_.hash(*password, std::bind_front(add, change), change.when_failed());
      });
}

void AccountRoutes::change_account(const Call& call) {
  const Account account = account_in(call);
  Fields fields = account_fields(call);
  const std::optional<AccessRole> role = take_role(fields);
  const std::optional<std::string> password = take_new_password(fields, "password");
  fields.expect_no_more();
  if (!role && !password) throw InputError("give a role or a password");
  if (password) forbid_token(call, "set a password");
  if (role > account.role) forbid_token(call, "raise a role");
  if (password || role > account.role) require_unrevoked(call);

  AuditEvent event{.action = "account.change", .subject = account.name};
  if (role) {
    event.before["role"] = name_of(account.role);
    event.after["role"] = name_of(*role);
  }
  if (password) {
    require_room(passwords_.has_room({}));
    event.after["password"] = "changed";
  }
  const auto set = [=, this, caller = call.caller](const AccountChange& change, const auto& hash) {
    if (!change.is_still_allowed(credentials_)) return;
    const Account* present = credentials_.account_named(account.name);
    if (present == nullptr || present->id != account.id) {
      return change.refuse(HttpStatus::not_found, "the account was removed meanwhile");
    }
    if (present->role_changes.in_force != account.role_changes.in_force && role > present->role) {
      return change.refuse(HttpStatus::conflict, "the account got a lower role meanwhile");
    }
    const bool demotes = role && role != AccessRole::engineer;
    if (demotes && !change.leaves_an_engineer(credentials_, account)) return;
    credentials_.change_account(account, caller, role, hash, "", change.when_settled());
  };
  AccountChange::begin(call, event, [=, this](const AccountChange& change) {
    if (!password) return set(change, std::string{});
    passwords_.hash(*password, std::bind_front(set, change), change.when_failed());
  });
}

void AccountRoutes::remove_account(const Call& call) {
  const Account account = account_in(call);
  AccountChange::begin(call,
                       {.action = "account.remove",
                        .subject = account.name,
                        .before = {{"role", name_of(account.role)}}},
                       [this, account](const AccountChange& change) {
                         if (!change.is_still_allowed(credentials_)) return;
                         if (!change.leaves_an_engineer(credentials_, account)) return;
                         credentials_.remove_account(account, change.when_settled());
                       });
}

void AccountRoutes::get_tokens(const Call& call) const {
  if (call.caller.role != AccessRole::engineer) call.require_all_saved();  // such as a higher role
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
  const AccessRole role = take_role(fields).value_or(caller.role);
  const WallClocks clocks = credentials_.wall_clocks();
  const UtcTime expires = take_expiry(fields, clocks);
  const std::string secret = take_token_secret(call, fields);
  fields.expect_no_more();
  forbid_token(call, "make one");
  if (role > caller.role) {
    call.require_all_saved();
    throw HttpError(HttpStatus::forbidden, "that role is above your own");
  }
  if (credentials_.was_revoked(secret)) {
    throw HttpError(HttpStatus::conflict, "this token was made, and revoked; use another nonce");
  }
  require_no_wait(tokens_made_.wait(caller.name, call.now));
  tokens_made_.take(caller.name, call.now);

  const auto issued = [this](const AccountChange& change, const std::string& secret_text,
                             const Credential& token, LedgerReceipt receipt) {
    Json answer = json_of(token);
    answer["token"] = secret_text;
    change.finish(receipt, HttpStatus::created, answer);
  };
  const Json after{{"role", name_of(role)},
                   {"days", std::chrono::round<std::chrono::days>(expires - clocks.own).count()},
                   {"expires_utc_ms", milliseconds_of(expires)}};
  AccountChange::begin(
      call, {.action = "token.add", .subject = name, .after = after},
      [=, this, owner = *credentials_.account_named(caller.name)](const AccountChange& change) {
        if (!change.is_still_allowed(credentials_)) return;
        credentials_.add_token(owner, name, role, expires, secret, std::bind_front(issued, change));
      });
}

void AccountRoutes::revoke_token(const Call& call) {
  const Credential* token = credentials_.credential(call.path.at("id"));
  if (token == nullptr || token->is_session || !may_manage(call.caller, *token)) {
    call.require_all_saved();
    throw HttpError(HttpStatus::not_found, "you have no token with this id");
  }
  AccountChange::begin(
      call, {.action = "token.revoke", .subject = token->name, .before = json_of(*token)},
      [this, token = *token](const AccountChange& change) {
        if (!change.is_still_allowed(credentials_)) return;
        credentials_.revoke(token, change.when_settled());
      });
}

Account AccountRoutes::account_in(const Call& call) const {
  const std::string& name = call.path.at("name");
  const Account* account = is_account_name(name) ? credentials_.account_named(name) : nullptr;
  if (account != nullptr) return *account;
  call.require_all_saved();
  throw HttpError(HttpStatus::not_found, "there is no such account");
}

bool AccountRoutes::may_manage(const Caller& caller, const Credential& token) const {
  return caller.role == AccessRole::engineer || caller.credential == token.id ||
         (caller.token_name.empty() && caller.name == credentials_.owner_of(token).name);
}

Json AccountRoutes::json_of(const Credential& token) const {
  const Account& owner = credentials_.owner_of(token);
  return {{"id", token.id},
          {"name", token.name},
          {"owner", owner.name},
          {"role", name_of(std::min(token.max_role, owner.role))},
          {"made_utc_ms", milliseconds_of(token.made)},
          {"expires_utc_ms", milliseconds_of(token.lifetime.expires())}};
}

}  // namespace tidal::gateway
