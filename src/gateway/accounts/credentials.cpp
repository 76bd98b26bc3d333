#include "gateway/accounts/credentials.hpp"

#include "core/base/errors.hpp"
#include "gateway/http/fields.hpp"
#include "gateway/link/lock_holder.hpp"
#include "site/secrets.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t id_digits = 16;

// A logout is kept for this long after its session would have ended. So even if a gateway's wall
// clock is wrong, no disk drops the logout while it still holds the session.
constexpr Duration logout_kept_for = 30 * 24h;

constexpr Duration review_period = 250ms;

AccessRole role_in(const Json& role) { return named(role.get<std::string>(), AccessRole::none); }

// Tokens that were made with the site token go to many programs, which have no account in common.
// Their names need not differ.
std::string own_holder_of(const Credential& token) {
  return fmt::format("token {}#{}", token.name, token.id.substr(0, 6));
}

// The result is the same in whichever order the entries arrive.
void apply_role(Account& account, const LedgerEntry& entry) {
  RoleChanges& changes = account.role_changes;
  if (entry.body.contains("replaces")) {
    for (const Json& stamp : entry.body["replaces"]) {
      changes.replaced.insert({stamp.at(0), stamp.at(1)});
    }
  } else {
    changes.replaced_before = std::max(changes.replaced_before, entry.stamp);
  }
  changes.in_force[entry.stamp] = role_in(entry.body["role"]);
  std::erase_if(changes.in_force, [&](const auto& change) {
    return change.first < changes.replaced_before || changes.replaced.contains(change.first);
  });
  account.role = changes.in_force.empty() ? AccessRole::none : AccessRole::last;
  for (const auto& [stamp, role] : changes.in_force) account.role = std::min(account.role, role);
}

}  // namespace

Credentials::Credentials(EventLoop& loop, Ledger& ledger, std::string_view site_token)
    : loop_(loop), ledger_(ledger), site_token_hash_(digest_of(site_token)) {
  if (site_token.empty()) throw InputError("the site token is empty; put a secret in its file");
  // The site token has an account of its own, so tokens made with it end when it is replaced.
  const std::string id = digest_of(site_token_hash_).substr(0, id_digits);
  accounts_[id] = {.id = id, .name = site_token_name, .role = AccessRole::engineer};
  ledger.subscribe("name_claim", [this](const LedgerEntry& entry) {
    claimed_names_[entry.body.at("id")] = entry.body.at("name");
  });
  ledger.subscribe("account", std::bind_front(&Credentials::apply_account, this));
  ledger.subscribe("credential", std::bind_front(&Credentials::apply_credential, this));
  ledger.subscribe("revocation", std::bind_front(&Credentials::apply_revocation, this));
  read_entries_of_earlier_formats();
}

// Gateways recorded a *dispute* if their clocks differed when a credential was issued. Nothing can
// give such a session's age any more.
void Credentials::read_entries_of_earlier_formats() {
  ledger_.subscribe("sighting", [this](const LedgerEntry& entry) {
    UtcTime& earliest = sighted_.try_emplace(entry.body.at("id"), entry.at).first->second;
    earliest = std::min(earliest, entry.at);
  });
  ledger_.subscribe("dispute", [this](const LedgerEntry& entry) {
    if (entry.body.at("entry").contains("password_mark"))
      revoked_[entry.body.at("id")] = LocalTime::max();
  });
}

Caller Credentials::identify(std::string_view secret) const {
  const std::string hash = digest_of(secret);
  if (hash == site_token_hash_) return {site_token_name, AccessRole::engineer};
  const Credential* found = credential(hash.substr(0, id_digits));
  if (found == nullptr || found->hash != hash) return {};
  const Account& owner = owner_of(*found);
  // It may have been revoked, so it gives no role. But the trail can say whose call was refused.
  if (!is_current()) return {owner.name, AccessRole::none};
  return {.name = owner.name,
          .role = std::min(owner.role, found->max_role),
          .credential = found->id,
          .token_name = found->name,
          .account_id = owner.adds_id ? owner.id : "",
          .may_have_expired = found->lifetime.validity(present_time()) != Validity::valid};
}

bool Credentials::has_ended(std::string_view secret) const {
  const std::string id = digest_of(secret).substr(0, id_digits);
  const auto found = credentials_.find(id);
  return revoked_.contains(id) ||
         (found != credentials_.end() &&
          (found->second.lifetime.validity(present_time()) == Validity::ended ||
           revoked_.contains(found->second.account)));
}

bool Credentials::may_lack_revocation() const { return ledger_.may_lack_saved(revocation_delay); }

void Credentials::advance() {
  if (!is_current()) {
    next_review_ = LocalTime::min();  // so that no call is served before a review
    return;
  }
  if (loop_.now() < next_review_) return;
  next_review_ = loop_.now() + review_period;
  const PresentTime clocks = present_time();
  for (auto& [id, one] : credentials_) {
    if (revoked_.contains(id)) continue;
    one.lifetime.follow(clocks);
    if (sighted_.contains(id)) one.lifetime.apply_sighting(sighted_[id], clocks);
    if (one.lifetime.has_run_out(clocks)) revoke(one, {});
  }
  if (clocks.now >= next_sweep_) forget_what_has_ended();
}

void Credentials::forget_what_has_ended() {
  const PresentTime clocks = present_time();
  next_sweep_ = clocks.now + 1h;
  std::erase_if(credentials_,
                [&](const auto& one) { return one.second.lifetime.has_run_out(clocks); });
  std::erase_if(revoked_, [&](const auto& one) { return one.second < clocks.now; });
}

PresentTime Credentials::present_time() const {
  return {loop_.now(), wall_clocks(), ledger_.steady_clocks(), is_current()};
}

// A credential without a digest of an account's password goes with its first, or with the last
// that it got before format 14.
bool Credentials::has_outlived_its_password(const Credential& credential) const {
  const auto outlived = [&](const std::string& id, const std::string& digest) {
    const auto found = accounts_.find(id);
    if (found == accounts_.end() || revoked_.contains(id)) return true;
    const Account& account = found->second;
    if (digest.empty()) return account.has_replaced_password;
    return credential.id != account.spared_session && digest != digest_of(account.password_hash);
  };
  std::string digest = credential.password_digest;
  for (const std::string& earlier : credential.earlier_accounts) {
    if (outlived(earlier, std::exchange(digest, {}))) return true;
  }
  return outlived(credential.account, digest);
}

AccessRole Credentials::present_role(const Caller& caller) const {
  if (caller.credential.empty()) return caller.role;
  const Credential* found = credential(caller.credential);
  return found == nullptr ? AccessRole::none : std::min(owner_of(*found).role, found->max_role);
}

// Two gateways may each have made an account of one name. The later hides the earlier.
const Account* Credentials::account_named(std::string_view name) const {
  const Account* latest = nullptr;
  for (const auto& [id, account] : accounts_) {
    if (name.empty() || account.name != name) continue;
    if (latest == nullptr || account.made_stamp > latest->made_stamp) latest = &account;
  }
  return latest == nullptr || revoked_.contains(latest->id) ? nullptr : latest;
}

bool Credentials::is_live(const Account& account) const {
  return account_named(account.name) == &account;
}

std::vector<const Account*> Credentials::accounts() const {
  std::vector<const Account*> live;
  for (const auto& [id, account] : accounts_) {
    if (is_live(account) && account.name != site_token_name) live.push_back(&account);
  }
  std::ranges::sort(live, {}, &Account::name);
  return live;
}

// A claim meets no account of an older build or of a backup that comes later. So an account yields
// to an earlier one with its hash, unless that has its very name, and so is hidden by it.
std::string Credentials::holder_of(const Account& account) const {
  const bool is_taken =
      account.adds_id || std::ranges::any_of(accounts_, [&](const auto& other) {
        return !other.second.adds_id && other.second.name != account.name &&
               other.second.made_stamp < account.made_stamp &&
               short_id_of(lock_id_of(other.second.name)) == short_id_of(lock_id_of(account.name));
      });
  return is_taken ? fmt::format("{}#{}", account.name, account.id.substr(0, 6)) : account.name;
}

std::string Credentials::holder_of(const Caller& caller) const {
  const Credential* used = credential(caller.credential);
  if (used == nullptr) return caller.name;
  const Account& owner = owner_of(*used);
  return owner.name == site_token_name ? own_holder_of(*used) : holder_of(owner);
}

std::vector<std::string> Credentials::all_holders() const {
  std::vector<std::string> names;
  for (const auto& [id, account] : accounts_) names.push_back(holder_of(account));
  for (const Credential* token : tokens()) {
    if (owner_of(*token).name == site_token_name) names.push_back(own_holder_of(*token));
  }
  return names;
}

const Credential* Credentials::credential(const std::string& id) const {
  const auto found = credentials_.find(id);
  if (found == credentials_.end() || revoked_.contains(id)) return nullptr;
  const Credential& credential = found->second;
  const bool is_good = credential.lifetime.validity(present_time()) != Validity::ended &&
                       !has_outlived_its_password(credential) && is_live(owner_of(credential));
  return is_good ? &credential : nullptr;
}

std::vector<const Credential*> Credentials::tokens() const {
  std::vector<const Credential*> good;
  for (const auto& [id, one] : credentials_) {
    if (!one.is_session && credential(id) != nullptr) good.push_back(&one);
  }
  std::ranges::sort(good, {}, &Credential::made);
  return good;
}

void Credentials::claim_name(const std::string& name,
                             std::function<void(const NameClaim&)> claimed) {
  const std::string id = random_secret().substr(0, id_digits);
  ledger_.append("name_claim", {{"id", id}, {"name", name}}, forever,
                 [id, name, claimed = std::move(claimed)](LedgerReceipt receipt) {
                   claimed({id, name, receipt.everywhere});
                 });
}

// A gateway that has not read its file may have an account there that no other knows of.
bool Credentials::is_contested(const NameClaim& claim) const {
  for (std::uint16_t gateway = 0; gateway < ledger_.gateways(); ++gateway) {
    if (!ledger_.is_in_touch(gateway)) return true;
  }
  const auto collides = [id = short_id_of(lock_id_of(claim.name))](const std::string& name) {
    return short_id_of(lock_id_of(name)) == id;
  };
  const auto is_rival = [&](const auto& other) {
    return other.first != claim.id && collides(other.second);
  };
  return !claim.is_everywhere || std::ranges::any_of(claimed_names_, is_rival) ||
         std::ranges::any_of(all_holders(), collides);
}

void Credentials::add_account(const NameClaim& claim, AccessRole role,
                              const std::string& password_hash, Ledger::Settled settled) {
  ledger_.append("account",
                 {{"id", claim.id},
                  {"name", claim.name},
                  {"apart", is_contested(claim)},
                  {"role", name_of(role)},
                  {"password_hash", password_hash},
                  {"replaces_password", false}},
                 forever, std::move(settled));
}

// A demotion or a new password may be on its way from another gateway. What the holder does to her
// own account meanwhile must not undo it.
void Credentials::change_account(const Account& account, const Caller& by,
                                 std::optional<AccessRole> role, const std::string& password_hash,
                                 const std::string& spared_session, Ledger::Settled settled) {
  const Account& present = accounts_.at(account.id);
  const bool is_own = by.name == present.name;
  Json body{{"id", account.id}};
  if (role && (!is_own || *role < present.role)) {
    body.update({{"role", name_of(*role)}, {"replaces", Json::array()}});
    for (const auto& [stamp, old_role] : present.role_changes.in_force) {
      body["replaces"].push_back({stamp.tick, stamp.log});
    }
  }
  if (!password_hash.empty()) {
    body.update({{"password_hash", password_hash},
                 {"replaces_password", true},
                 {"spared_session", spared_session}});
    if (is_own) body["after_reset"] = {present.reset_stamp.tick, present.reset_stamp.log};
  }
  ledger_.append("account", body, forever, std::move(settled));
}

void Credentials::remove_account(const Account& account, Ledger::Settled settled) {
  ledger_.append("revocation", {{"id", account.id}}, forever, std::move(settled));
}

void Credentials::open_session(const Account& account, Issued issued) {
  Json body = Lifetime::counting_down(session_lifetime, ledger_.steady_clocks());
  body.update({{"account", account.id}, {"password_mark", digest_of(account.password_hash)}});
  issue(std::move(body), random_secret(), std::move(issued));
}

void Credentials::add_token(const Account& account, const std::string& name, AccessRole max_role,
                            UtcTime expires, const std::string& secret, Issued issued) {
  Json body = Lifetime::until(expires, wall_clocks());
  body.update({{"account", account.id},
               {"name", name},
               {"role", name_of(max_role)},
               {"password_digest", digest_of(accounts_.at(account.id).password_hash)}});
  issue(std::move(body), secret, std::move(issued));
}

bool Credentials::was_revoked(std::string_view secret) const {
  const std::string id = digest_of(secret).substr(0, id_digits);
  const auto found = credentials_.find(id);
  return revoked_.contains(id) ||
         (found != credentials_.end() && has_outlived_its_password(found->second));
}

void Credentials::issue(Json body, const std::string& secret, Issued issued) {
  const std::string hash = digest_of(secret);
  body["hash"] = hash;
  ledger_.append("credential", body, 1s * body.at("lifetime_s").get<std::int64_t>(),
                 [this, secret, id = hash.substr(0, id_digits), issued = std::move(issued)](
                     LedgerReceipt receipt) { issued(secret, credentials_[id], receipt); });
}

void Credentials::revoke(const Credential& credential, Ledger::Settled settled) {
  const Duration left = std::clamp(credential.lifetime.expires() - loop_.utc(), UtcTime::duration{},
                                   std::chrono::floor<UtcTime::duration>(forever));
  ledger_.append("revocation", {{"id", credential.id}, {"is_logout", credential.is_session}},
                 credential.is_session ? left + logout_kept_for : forever, std::move(settled));
}

void Credentials::apply_account(const LedgerEntry& entry) {
  ++version_;
  const Json& body = entry.body;
  Account& account = accounts_[body.at("id")];
  account.id = body["id"];
  if (body.contains("name")) {
    account.name = body["name"];
    account.made = entry.at;
    account.adds_id = body.value("apart", false);
    account.made_stamp = std::max(account.made_stamp, entry.stamp);  // a restore may repeat it
  }
  if (body.contains("role")) apply_role(account, entry);
  account.has_replaced_password |= body.value("replaces_password", false);
  const Json after = body.value("after_reset", Json{entry.stamp.tick, entry.stamp.log});
  const LamportStamp reset{after.at(0), after.at(1)};
  if (body.contains("password_hash") &&
      std::tie(reset, entry.stamp) > std::tie(account.reset_stamp, account.password_stamp)) {
    account.reset_stamp = reset;
    account.password_hash = body["password_hash"];
    account.spared_session = body.value("spared_session", "");
    account.password_stamp = entry.stamp;
  }
}

void Credentials::apply_credential(const LedgerEntry& entry) {
  const Json& body = entry.body;
  const std::string hash = body.at("hash");
  const bool is_session = body.contains("password_mark");
  const Credential credential{
      .id = hash.substr(0, id_digits),
      .hash = hash,
      .account = body.at("account"),
      .name = body.value("name", ""),
      .max_role = body.contains("role") ? role_in(body["role"]) : AccessRole::last,
      .is_session = is_session,
      .password_digest = body.value(is_session ? "password_mark" : "password_digest", ""),
      .earlier_accounts = body.value("earlier_accounts", std::vector<std::string>{}),
      .made = entry.at,
      .lifetime = {entry, loop_.now()},
      .stamp = entry.stamp};
  Credential& known = credentials_.try_emplace(credential.id, credential).first->second;
  if (credential.stamp > known.stamp) known = credential;
}

void Credentials::apply_revocation(const LedgerEntry& entry) {
  ++version_;
  revoked_[entry.body.at("id")] =
      entry.body.value("is_logout", false) ? loop_.now() + logout_kept_for : LocalTime::max();
}

}  // namespace tidal::gateway
