#include "client/restored_tokens.hpp"

#include "gateway/http/fields.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

AccessRole role_in(const Json& body) {
  return named(body.at("role").get<std::string>(), AccessRole::none);
}

}  // namespace

void LoggedTokens::add(const LogSegment& segment) {
  for (const LedgerRow& row : segment.rows) {
    if (row.kind == "revocation")
      revoked_.insert(Json::parse(row.body).at("id").get<std::string>());
    if (row.kind != "credential" && row.kind != "account") continue;
    const Json body = Json::parse(row.body);
    if (!body.contains("role")) continue;  // a session, or a new password
    if (row.kind == "credential") {
      LedgerRow& latest = tokens_[body.at("hash")];
      if (row.tick >= latest.tick) latest = row;
      continue;
    }
    RoleChanges& changes = roles_[body.at("id")];
    const LamportStamp stamp{row.tick, segment.log};
    changes.in_force[stamp] = role_in(body);
    if (!body.contains("replaces"))
      changes.replaced_before = std::max(changes.replaced_before, stamp);
    for (const Json& each : body.value("replaces", Json::array()))
      changes.replaced.insert({each.at(0), each.at(1)});
  }
}

AccessRole LoggedTokens::role_of(const std::string& account) const {
  AccessRole lowest = AccessRole::last;
  const auto found = roles_.find(account);
  if (found == roles_.end()) return lowest;
  const RoleChanges& changes = found->second;
  for (const auto& [stamp, role] : changes.in_force) {
    if (stamp >= changes.replaced_before && !changes.replaced.contains(stamp))
      lowest = std::min(lowest, role);
  }
  return lowest;
}

// A token that was revoked stays so, since a revocation names no account. And it goes on naming its
// earlier owner, so that a new password of either ends it, whichever backup brings that.
void LoggedTokens::hand_over(const std::string& owner, const std::string& heir,
                             const LoggedTokens& at_gateways, LogSegment& log) const {
  if (is_revoked(owner) || at_gateways.is_revoked(owner)) return;
  const AccessRole most = std::min(role_of(owner), at_gateways.role_of(owner));
  for (const auto& [hash, row] : tokens_) {
    Json body = Json::parse(row.body);
    if (body.at("account") != owner || at_gateways.tokens_.contains(hash)) continue;
    body["earlier_accounts"].push_back(owner);
    body.update({{"account", heir}, {"role", name_of(std::min(most, role_in(body)))}});
    LedgerRow& repeat = log.rows.emplace_back(row);
    repeat.number = ++log.through;
    ++repeat.tick;
    repeat.body = body.dump();
  }
}

}  // namespace tidal::gateway
