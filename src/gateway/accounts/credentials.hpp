// The accounts of a site and their sessions and tokens, folded from the ledger.
//
// No two things have one id, and nothing undoes a revocation. So a revocation wins in whatever
// order entries arrive, and an account made again under an old name inherits nothing. Of two
// changes to a role or a password, the one with the higher stamp stands, and so it is with a token
// that was asked for twice. No secret is kept, only its hash.
#pragma once

#include <optional>

#include "gateway/accounts/caller.hpp"
#include "gateway/ledger/ledger.hpp"

namespace tidal::gateway {

inline constexpr Duration session_lifetime = 12h;  // a long shift

struct Account {
  std::string id;
  std::string name;
  UtcTime made;
  Right right = Right::none;
  std::string password_hash;
  std::string spared_session;  // the one that set that password, and so outlives the change

  // Of the entries that made the account, and that set its right and its password.
  LedgerStamp made_stamp;
  LedgerStamp right_stamp;
  LedgerStamp password_stamp;
};

// A session, or a token.
struct Credential {
  std::string id;  // the start of its hash
  std::string hash;
  std::string account;
  std::string name;           // a token's
  Right most = Right::last;   // likewise
  std::string password_mark;  // a session's: it ends when the account has another password
  UtcTime made;
  UtcTime expires;
  LedgerStamp stamp;
  LocalTime deadline;  // `expires`, safe from steps of the wall clock

  // It was learned of in catching up, so only the wall clock told its age, and that may have been
  // behind. It is therefore judged by that clock as well.
  bool was_heard_late = false;

  [[nodiscard]] bool is_session() const { return !password_mark.empty(); }
  [[nodiscard]] bool has_expired(const Loop& loop) const {
    return loop.now() >= deadline || (was_heard_late && loop.utc() >= expires);
  }
};

class Credentials {
 public:
  Credentials(Loop& loop, Ledger& ledger, std::string_view site_token);

  // A stranger, if the secret is not good now.
  [[nodiscard]] Caller identify(std::string_view secret) const;

  // Whether the ledger has caught up with the others. Until then, only the site token is good.
  [[nodiscard]] bool is_current() const { return ledger_.standing().is_current(); }

  // Grows with every change.
  [[nodiscard]] std::uint64_t version() const { return version_; }

  [[nodiscard]] const Account* account_named(std::string_view name) const;
  [[nodiscard]] std::vector<const Account*> accounts() const;
  [[nodiscard]] const Credential* credential(const std::string& id) const;  // while it is good
  [[nodiscard]] std::vector<const Credential*> tokens() const;
  [[nodiscard]] const Account& owner_of(const Credential& credential) const {
    return accounts_.at(credential.account);
  }

  void add_account(const std::string& name, Right right, const std::string& password_hash,
                   Ledger::Settled settled);

  // An empty hash leaves the password as it is.
  void change_account(const Account& account, std::optional<Right> right,
                      const std::string& password_hash, const std::string& spared_session,
                      Ledger::Settled settled);
  void remove_account(const Account& account, Ledger::Settled settled);

  // These two tell the secret, once the other gateways know it.
  using Issued = std::function<void(const std::string& secret, const Credential&, LedgerReceipt)>;
  void open_session(const Account& account, Issued issued);
  void add_token(const Account& account, const std::string& name, Right most, Duration lifetime,
                 const std::string& secret, Issued issued);
  [[nodiscard]] bool was_revoked(std::string_view secret) const;
  void revoke(const Credential& credential, Ledger::Settled settled);

 private:
  void issue(nlohmann::json body, Duration lifetime, const std::string& secret, Issued issued);
  void fold_account(const LedgerEntry& entry);
  void fold_credential(const LedgerEntry& entry);
  void fold_revocation(const LedgerEntry& entry);
  [[nodiscard]] bool is_live(const Account& account) const;

  Loop& loop_;
  Ledger& ledger_;
  std::string site_token_hash_;

  // All three by id.
  std::map<std::string, Account> accounts_;
  std::map<std::string, Credential> credentials_;
  std::map<std::string, LocalTime> revoked_;  // with how long each must be remembered

  std::uint64_t version_ = 0;
  LocalTime next_sweep_ = LocalTime::min();
};

}  // namespace tidal::gateway
