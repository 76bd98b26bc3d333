// A site's accounts, with their sessions and tokens, as built from the ledger.
//
// Ids are never reused, and nothing undoes a revocation. So a revocation wins in whatever order
// entries arrive, and an account made again under an old name inherits nothing. Of two changes to a
// role or a password, or two issues of one token, the last writer wins, except that a password
// which the holder set herself gives way to one that somebody else set without her gateway knowing.
// No secret is stored, only its hash.
//
// A session or a token lasts only as long as the password under which it was made. It carries that
// password's digest, so this also ends one that a gateway made before it heard of the change.
// lifetime.hpp says when each expires.
#pragma once

#include <fmt/format.h>
#include <sodium.h>

#include <array>
#include <optional>
#include <set>
#include <string_view>

#include "gateway/accounts/lifetime.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/http/router.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

// BLAKE2b, for text that an attacker may choose or must not learn. core/base/hash.hpp is faster,
// but stands up only to accidents.
template <std::size_t Size>
std::array<unsigned char, Size> digest(std::string_view text) {
  static_assert(Size >= crypto_generichash_BYTES_MIN && Size <= crypto_generichash_BYTES_MAX);
  std::array<unsigned char, Size> bytes{};
  ::crypto_generichash(bytes.data(), Size, reinterpret_cast<const unsigned char*>(text.data()),
                       text.size(), nullptr, 0);
  return bytes;
}

// In hexadecimal digits. Secrets are 256 random bits, so a fast hash is enough for them. As only
// hashes are compared, the time that a comparison takes reveals nothing.
inline std::string digest_of(std::string_view text) {
  return fmt::format("{:02x}", fmt::join(digest<32>(text), ""));
}

inline constexpr const char* site_token_name = "site token";  // which no account can have

inline constexpr Duration session_lifetime = 12h;  // a long shift
static_assert(session_lifetime < SteadyClocks::kept_for);

// Gateways that are apart may each set an account's role, and their clocks cannot be trusted to say
// which was later. So a change names those that it replaces, and the lowest of the rest holds.
struct RoleChanges {
  std::map<LamportStamp, AccessRole> in_force;
  std::set<LamportStamp> replaced;  // some of which may have yet to arrive
  LamportStamp replaced_before;     // by an entry that names none, as an older build's do
};

struct Account {
  std::string id;
  std::string name;
  UtcTime made;
  AccessRole role = AccessRole::none;
  std::string password_hash;           // empty if a restore has voided it
  std::string spared_session;          // the one that set the password, and so survives the change
  bool has_replaced_password = false;  // since format 14

  bool adds_id = false;  // to the name under which it holds locks

  RoleChanges role_changes;

  // Of the entries that made the account, and that set its password.
  LamportStamp made_stamp;
  LamportStamp password_stamp;
  LamportStamp reset_stamp;  // of the last entry in which somebody else set its password
};

// The first step in making an account. A unit knows a lock's holder only by a hash of its name. So
// an account may hold locks under its bare name only if its claim has reached every gateway, and
// its own gateway then knows of no other with that hash. Of two such claims, at least one meets the
// other.
struct NameClaim {
  std::string id;  // of the account
  std::string name;
  bool is_everywhere = false;
};

// A session, or a token.
struct Credential {
  std::string id;  // the start of its hash
  std::string hash;
  std::string account;
  std::string name;                        // a token's
  AccessRole max_role = AccessRole::last;  // a token's highest role
  bool is_session = false;
  std::string password_digest;  // empty in a token from before format 14
  // Of a token that restores have handed on to accounts that were made again, its maker's first.
  std::vector<std::string> earlier_accounts;
  UtcTime made;
  Lifetime lifetime;
  LamportStamp stamp;
};

class Credentials : public Authenticator {
 public:
  Credentials(EventLoop& loop, Ledger& ledger, std::string_view site_token);

  [[nodiscard]] Caller identify(std::string_view secret) const override;
  [[nodiscard]] bool is_current() const override { return ledger_.status().is_current(); }
  [[nodiscard]] bool has_ended(std::string_view secret) const override;
  [[nodiscard]] bool may_lack_revocation() const override;
  [[nodiscard]] bool may_be_left_out() const override { return ledger_.may_be_left_out(); }
  void fetch_saved(std::function<void(bool)> fetched) const override {
    ledger_.fetch_saved(std::move(fetched));
  }
  [[nodiscard]] std::uint64_t version() const override { return version_; }

  // Records the ends of credentials that have run out. Call this in each turn of the loop.
  void advance();

  [[nodiscard]] WallClocks wall_clocks() const { return wall_clocks_of(ledger_, loop_.utc()); }

  // The role that a caller has now, who was identified earlier.
  [[nodiscard]] AccessRole present_role(const Caller& caller) const;

  [[nodiscard]] const Account* account_named(std::string_view name) const;
  [[nodiscard]] std::vector<const Account*> accounts() const;
  // The name under which a caller holds maintenance locks. It is nobody else's, and never was.
  [[nodiscard]] std::string holder_of(const Caller& caller) const;
  [[nodiscard]] std::string holder_of(const Account& account) const;
  [[nodiscard]] std::vector<std::string> all_holders() const;  // of removed accounts too
  [[nodiscard]] const Credential* credential(const std::string& id) const;  // null unless valid
  [[nodiscard]] std::vector<const Credential*> tokens() const;
  [[nodiscard]] const Account& owner_of(const Credential& credential) const {
    return accounts_.at(credential.account);
  }

  void claim_name(const std::string& name, std::function<void(const NameClaim&)> claimed);
  void add_account(const NameClaim& claim, AccessRole role, const std::string& password_hash,
                   Ledger::Settled settled);

  // An empty hash leaves the password as it is.
  void change_account(const Account& account, const Caller& by, std::optional<AccessRole> role,
                      const std::string& password_hash, const std::string& spared_session,
                      Ledger::Settled settled);
  void remove_account(const Account& account, Ledger::Settled settled);

  // These two call back with the secret, once the other gateways know of it.
  using Issued = std::function<void(const std::string& secret, const Credential&, LedgerReceipt)>;
  void open_session(const Account& account, Issued issued);
  void add_token(const Account& account, const std::string& name, AccessRole max_role,
                 UtcTime expires, const std::string& secret, Issued issued);
  [[nodiscard]] bool was_revoked(std::string_view secret) const;  // or ended by a new password
  void revoke(const Credential& credential, Ledger::Settled settled);

 private:
  void issue(nlohmann::json body, const std::string& secret, Issued issued);
  void apply_account(const LedgerEntry& entry);
  void apply_credential(const LedgerEntry& entry);
  void apply_revocation(const LedgerEntry& entry);
  void read_entries_of_earlier_formats();
  void forget_what_has_ended();
  [[nodiscard]] PresentTime present_time() const;
  [[nodiscard]] bool has_outlived_its_password(const Credential& credential) const;
  [[nodiscard]] bool is_live(const Account& account) const;
  [[nodiscard]] bool is_contested(const NameClaim& claim) const;

  EventLoop& loop_;
  Ledger& ledger_;
  std::string site_token_hash_;

  // All five by id.
  std::map<std::string, std::string> claimed_names_;
  std::map<std::string, Account> accounts_;
  std::map<std::string, Credential> credentials_;
  std::map<std::string, LocalTime> revoked_;  // with how long each must be remembered
  std::map<std::string, UtcTime> sighted_;    // as in Lifetime::apply_sighting

  std::uint64_t version_ = 0;
  LocalTime next_sweep_ = LocalTime::min();
  LocalTime next_review_ = LocalTime::min();
};

}  // namespace tidal::gateway
