#include "gateway/accounts/credentials.hpp"

#include "core/base/errors.hpp"
#include "gateway/http/fields.hpp"
#include "gateway/link/lock_holder.hpp"
#include "gateway/store/believed_time.hpp"
#include "site/secrets.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t id_digits = 16;

// A logout is kept for this long after its session would have ended. So even if a gateway's wall
// clock is wrong, no disk drops the logout while it still holds the session.
constexpr Duration logout_kept_for = 30 * 24h;

constexpr Duration review_period = 250ms;
constexpr auto usual_clock_error = 1min;

bool are_close(UtcTime one, UtcTime other) { return abs(one - other) <= usual_clock_error; }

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
  ledger.subscribe("sighting", std::bind_front(&Credentials::apply_sighting, this));
  ledger.subscribe("dispute",
                   [this](const LedgerEntry& entry) { open_disputes_.push_back(entry.body); });
}

Caller Credentials::identify(std::string_view secret) const {
  const std::string hash = digest_of(secret);
  if (hash == site_token_hash_) return {site_token_name, AccessRole::engineer};
  const Credential* found = credential(hash.substr(0, id_digits));
  if (found == nullptr || found->hash != hash) return {};
  const Account& owner = owner_of(*found);
  // It may have been revoked, so it gives no role. But the trail can say whose call was refused.
  if (!is_current()) return {owner.name, AccessRole::none};
  return {owner.name, std::min(owner.role, found->max_role), found->id, found->name,
          owner.adds_id ? owner.id : ""};
}

bool Credentials::has_ended(std::string_view secret) const {
  const auto found = credentials_.find(digest_of(secret).substr(0, id_digits));
  return was_revoked(secret) ||
         (found != credentials_.end() &&
          (has_expired(found->second) || revoked_.contains(found->second.account)));
}

bool Credentials::may_lack_revocation() const { return ledger_.may_lack_saved(revocation_delay); }

void Credentials::advance() {
  std::erase_if(open_disputes_, std::bind_front(&Credentials::resume_dispute, this));
  if (!is_current()) return;
  for (const auto& [dispute, keep] : std::exchange(new_disputes_, {}))
    ledger_.append("dispute", dispute, keep);
  redate_once_clocks_agree();
  if (loop_.now() < next_review_) return;
  next_review_ = loop_.now() + review_period;
  const std::uint16_t own = ledger_.own_gateway();
  for (const auto& [id, one] : credentials_) {
    if (revoked_.contains(id)) continue;
    if (has_run_out(one)) {
      revoke(one, {});
    } else if (is_dated_ahead(one) && !sightings_[id].gateways.contains(own)) {
      ledger_.append("sighting", {{"id", id}, {"gateway", own}}, time_to_expiry_date(one));
    }
  }
}

std::optional<bool> Credentials::do_clocks_agree() const {
  std::optional<bool> agree;
  for (const LedgerPeer& peer : ledger_.peers()) {
    if (const auto theirs = peer.utc()) agree = agree != false && are_close(*theirs, loop_.utc());
  }
  return agree;
}

// The issuer's clock as it runs now, if two clocks still differ as they did then. Neither has been
// set in that case. This gateway may be on either side.
std::optional<UtcTime> Credentials::issuers_time(UtcTime::duration lead) const {
  const UtcTime own = loop_.utc();
  for (const LedgerPeer& peer : ledger_.peers()) {
    const std::optional<UtcTime> theirs = peer.utc();
    if (!theirs || are_close(*theirs, own)) continue;
    if (are_close(*theirs, own + lead)) return own + lead;
    if (are_close(*theirs, own - lead)) return own;
  }
  return std::nullopt;
}

// Where nothing gives a session's age, the earlier date counts: to log in again does less harm than
// a session that outlasts its time. A token keeps its own, as its program could not even stop a
// turbine until somebody made another. Returns whether the dispute needs no more looking at.
bool Credentials::resume_dispute(const Json& dispute) {
  const auto found = credentials_.find(dispute.at("id"));
  if (found == credentials_.end() || milliseconds_of(found->second.made) != dispute.at("made_ms"))
    return is_current();
  Credential& one = found->second;
  const UtcTime believed{1ms * dispute.value("believed_ms", milliseconds_of(one.made))};
  if (one.is_session() && believed < one.made - usual_clock_error)
    one.earlier_date = std::min(one.earlier_date.value_or(believed), believed);
  if (one.is_age_known) {
    // This gateway may not have seen the clocks differ itself.
    const auto agrees = [&](const LedgerPeer& peer) {
      const std::optional<UtcTime> theirs = peer.utc();
      return dispute.at("gateway") == peer.gateway() && theirs && are_close(*theirs, loop_.utc());
    };
    if (!one.earlier_date) return true;
    if (std::ranges::none_of(ledger_.peers(), agrees)) return false;
    disputed_[one.id] = dispute.at("entry");
    return true;
  }
  const auto by_issuer = issuers_time(1ms * dispute.at("lead_ms").get<std::int64_t>());
  if (!by_issuer) return false;
  one.deadline =
      loop_.now() + std::clamp<UtcTime::duration>(one.expires - *by_issuer, 0s, one.lifetime());
  one.was_received_late = false;
  one.is_age_known = true;
  disputed_[one.id] = dispute.at("entry");
  return true;
}

// The new entry is kept until after the first, which would otherwise count again.
void Credentials::redate_once_clocks_agree() {
  if (disputed_.empty() || do_clocks_agree() != true) return;
  for (auto& [id, body] : std::exchange(disputed_, {})) {
    const Credential* one = credential(id);
    if (one == nullptr) continue;
    const auto left = std::chrono::floor<std::chrono::seconds>(one->deadline - loop_.now());
    if (are_close(loop_.utc() + left, one->expires) && !one->earlier_date) continue;
    body["lifetime_s"] = left.count();
    ledger_.append("credential", body, std::max<Duration>(left, time_to_expiry_date(*one)) + 24h);
  }
}

Duration Credentials::time_to_expiry_date(const Credential& credential) const {
  return std::clamp(credential.expires - loop_.utc(), UtcTime::duration{},
                    std::chrono::floor<UtcTime::duration>(forever));
}

bool Credentials::is_dated_ahead(const Credential& credential) const {
  return credential.made > loop_.utc() + usual_clock_error;
}

// This ends a credential everywhere and for good, so no wall clock has a say in it.
bool Credentials::has_run_out(const Credential& credential) const {
  return loop_.now() - credential.received >= credential.lifetime();
}

// As far as this gateway can tell, whose wall clock may be wrong. A sighting may come from a clock
// that was behind, so it counts only while this one finds the date ahead too.
bool Credentials::has_expired(const Credential& credential) const {
  if (loop_.now() >= credential.deadline) return true;
  if (credential.was_received_late &&
      std::max(loop_.utc(), believed_time(ledger_, loop_.utc())) >= credential.expires) {
    return true;
  }
  if (!credential.is_age_known && credential.earlier_date &&
      loop_.utc() - credential.lifetime() >= *credential.earlier_date) {
    return true;
  }
  const auto seen = sightings_.find(credential.id);
  return seen != sightings_.end() && is_dated_ahead(credential) &&
         loop_.utc() - credential.lifetime() >= seen->second.earliest;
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
  const auto owner = accounts_.find(credential.account);
  if (has_expired(credential) || owner == accounts_.end() || !is_live(owner->second)) {
    return nullptr;
  }
  const bool is_outdated = credential.is_session() && id != owner->second.spared_session &&
                           credential.password_digest != digest_of(owner->second.password_hash);
  return is_outdated ? nullptr : &credential;
}

std::vector<const Credential*> Credentials::tokens() const {
  std::vector<const Credential*> good;
  for (const auto& [id, one] : credentials_) {
    if (!one.is_session() && credential(id) != nullptr) good.push_back(&one);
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
                  {"password_hash", password_hash}},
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
    body.update({{"password_hash", password_hash}, {"spared_session", spared_session}});
    if (is_own) body["after_reset"] = {present.reset_stamp.tick, present.reset_stamp.log};
  }
  ledger_.append("account", body, forever, std::move(settled));
}

void Credentials::remove_account(const Account& account, Ledger::Settled settled) {
  ledger_.append("revocation", {{"id", account.id}}, forever, std::move(settled));
}

void Credentials::open_session(const Account& account, Issued issued) {
  issue({{"account", account.id}, {"password_mark", digest_of(account.password_hash)}},
        session_lifetime, random_secret(), std::move(issued));
}

void Credentials::add_token(const Account& account, const std::string& name, AccessRole max_role,
                            Duration lifetime, const std::string& secret, Issued issued) {
  issue({{"account", account.id}, {"name", name}, {"role", name_of(max_role)}}, lifetime, secret,
        std::move(issued));
}

bool Credentials::was_revoked(std::string_view secret) const {
  return revoked_.contains(digest_of(secret).substr(0, id_digits));
}

void Credentials::issue(Json body, Duration lifetime, const std::string& secret, Issued issued) {
  const std::string hash = digest_of(secret);
  body.update({{"hash", hash}, {"lifetime_s", lifetime / 1s}});
  ledger_.append("credential", body, lifetime,
                 [this, secret, id = hash.substr(0, id_digits), issued = std::move(issued)](
                     LedgerReceipt receipt) { issued(secret, credentials_[id], receipt); });
}

void Credentials::revoke(const Credential& credential, Ledger::Settled settled) {
  const Duration left = time_to_expiry_date(credential);
  ledger_.append("revocation", {{"id", credential.id}, {"is_logout", credential.is_session()}},
                 credential.is_session() ? left + logout_kept_for : forever, std::move(settled));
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
  const LocalTime now = loop_.now();
  if (now >= next_sweep_) {
    next_sweep_ = now + 1h;
    for (const auto& [id, one] : credentials_) {
      if (one.deadline >= now) continue;
      sightings_.erase(id);
      disputed_.erase(id);
    }
    std::erase_if(credentials_, [&](const auto& one) { return one.second.deadline < now; });
    std::erase_if(revoked_, [&](const auto& one) { return one.second < now; });
  }
  const Json& body = entry.body;
  const std::string hash = body.at("hash");
  const std::chrono::seconds lifetime{body.at("lifetime_s").get<std::uint32_t>()};
  const bool is_new = ledger_.is_new(entry.stamp);
  const auto age =
      std::clamp<UtcTime::duration>(loop_.utc() - entry.at, 0s, is_new ? 0s : lifetime);
  const Credential credential{
      .id = hash.substr(0, id_digits),
      .hash = hash,
      .account = body.at("account"),
      .name = body.value("name", ""),
      .max_role = body.contains("role") ? role_in(body["role"]) : AccessRole::last,
      .password_digest = body.value("password_mark", ""),
      .made = entry.at,
      .expires = entry.at + lifetime,
      .stamp = entry.stamp,
      .deadline = now + (lifetime - age),
      .received = now,
      .was_received_late = !is_current(),
      .is_age_known = is_new};
  Credential& known = credentials_.try_emplace(credential.id, credential).first->second;
  if (credential.stamp > known.stamp) known = credential;
  if (is_new && (!are_close(entry.at, loop_.utc()) || do_clocks_agree() == false)) {
    disputed_[credential.id] = body;
  }
  if (is_new && !are_close(entry.at, loop_.utc())) {
    new_disputes_.emplace_back(
        Json{{"id", credential.id},
             {"gateway", ledger_.own_gateway()},
             {"made_ms", milliseconds_of(entry.at)},
             {"believed_ms", milliseconds_of(believed_time(ledger_, loop_.utc()))},
             {"lead_ms", (entry.at - loop_.utc()) / 1ms},
             {"entry", body}},
        std::max<Duration>(lifetime, time_to_expiry_date(credential)) + 24h);
  }
}

void Credentials::apply_sighting(const LedgerEntry& entry) {
  Sightings& sightings = sightings_[entry.body.at("id")];
  sightings.gateways.insert(entry.body.at("gateway").get<std::uint16_t>());
  sightings.earliest = std::min(sightings.earliest, entry.at);
}

void Credentials::apply_revocation(const LedgerEntry& entry) {
  ++version_;
  revoked_[entry.body.at("id")] =
      entry.body.value("is_logout", false) ? loop_.now() + logout_kept_for : LocalTime::max();
}

}  // namespace tidal::gateway
