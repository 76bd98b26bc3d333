#include "gateway/terminal/account_pages.hpp"

#include "gateway/terminal/cells.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t longest_value = 100;

std::string text(const Json& object, const char* field) { return object.value(field, ""); }

// Strangers write parts of the trail, and must not get to write on a terminal.
std::string harmless(const Json& value) {
  std::string dumped = value.dump(-1, ' ', /*ensure_ascii=*/true);
  return value.is_string() ? dumped.substr(1, dumped.size() - 2) : dumped;
}

std::string entry_lines(const Json& entry) {
  std::string lines = fmt::format(
      "{}  cycle {:<10} {:<14} {:<18} {}\n", utc_text(entry.at("utc_ms")), plain(entry, "cycle"),
      harmless(entry.at("who")), harmless(entry.at("action")), harmless(entry.at("outcome")));
  for (const char* field : {"turbines", "subject", "before", "after", "detail", "from"}) {
    if (!entry.contains(field)) continue;
    const std::string value = harmless(entry[field]);
    lines += fmt::format("{:21}{:<9}{:.{}}{}\n", "", field, value, longest_value,
                         value.size() > longest_value ? "..." : "");
  }
  return lines;
}

}  // namespace

std::string receipt_page(std::string_view json) {
  const std::string outcome = text(Json::parse(json), "outcome");
  if (outcome == "saved") return "Saved.\n";
  return fmt::format("In force, but on {}. It is copied as soon as that can be done.\n",
                     outcome == "one_copy" ? "only one gateway's disk" : "no disk");
}

std::string identity_page(std::string_view json) {
  const Json identity = Json::parse(json);
  return fmt::format("Logged in as {} ({}) until {} UTC.\n", text(identity, "name"),
                     text(identity, "role"), utc_text(identity.at("expires_utc_ms")));
}

std::string accounts_page(std::string_view json) {
  constexpr const char* row = "{:<34}{:<10}{}\n";
  const Json answer = Json::parse(json);
  std::string page = fmt::format(row, "name", "role", "made (UTC)");
  for (const Json& account : answer.at("accounts")) {
    page += fmt::format(row, text(account, "name"), text(account, "role"),
                        utc_text(account.at("made_utc_ms")));
  }
  return page;
}

std::string tokens_page(std::string_view json) {
  constexpr const char* row = "{:<18}{:<20} {:<20} {:<10}{}\n";
  const Json answer = Json::parse(json);
  std::string page = fmt::format(row, "id", "name", "owner", "role", "expires (UTC)");
  for (const Json& token : answer.at("tokens")) {
    page += fmt::format(row, text(token, "id"), text(token, "name"), text(token, "owner"),
                        text(token, "role"), utc_text(token.at("expires_utc_ms")));
  }
  return page;
}

// Only the secret goes to the standard output, so that it can be sent to a file.
std::string new_token_page(std::string_view json) {
  const Json token = Json::parse(json);
  fmt::print(stderr, "Token {} is shown only this once. {}", text(token, "id"), receipt_page(json));
  return text(token, "token") + '\n';
}

std::string audit_page(std::string_view json) {
  const Json answer = Json::parse(json);
  std::string page;
  for (const Json& entry : answer.at("entries")) page += entry_lines(entry);
  if (answer.contains("next")) {
    page += fmt::format("For more, add --before {}\n", text(answer, "next"));
  }
  return page.empty() ? "Nothing in the trail fits.\n" : page;
}

}  // namespace tidal::gateway
