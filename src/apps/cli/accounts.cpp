// The commands that say who may do what, and who did: login, logout, account, token and audit.
#include <fmt/format.h>
#include <unistd.h>

#include <boost/algorithm/string/trim.hpp>
#include <fstream>
#include <iostream>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "apps/cli/status_pages.hpp"
#include "client/login.hpp"
#include "client/request_text.hpp"
#include "client/terminal.hpp"
#include "config/typed_text.hpp"
#include "gateway/accounts/credentials.hpp"
#include "gateway/http/messages.hpp"
#include "site/secrets.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr const char* accounts_path = "/api/v1/accounts";
constexpr const char* tokens_path = "/api/v1/tokens";

std::string receipt_page(std::string_view json) {
  const std::string outcome = Json::parse(json).value("outcome", "");
  if (outcome == "saved") return "Saved.\n";
  if (outcome == "unknown") return unrecorded_notice;
  return fmt::format("In force, but on {}. It will be copied as soon as possible.\n",
                     outcome == "one_copy" ? "only one gateway's disk" : "no disk");
}

std::string identity_page(std::string_view json) {
  const Json identity = Json::parse(json);
  return fmt::format("Logged in as {} ({}) until {} UTC.\n", identity.value("name", ""),
                     identity.value("role", ""), utc_text(identity.at("expires_utc_ms")));
}

std::string accounts_page(std::string_view json) {
  constexpr const char* row = "{:<34}{:<10}{}\n";
  const Json answer = Json::parse(json);
  std::string page = fmt::format(row, "name", "role", "made (UTC)");
  for (const Json& account : answer.at("accounts")) {
    page += fmt::format(row, account.value("name", ""), account.value("role", ""),
                        utc_text(account.at("made_utc_ms")));
  }
  return page;
}

std::string tokens_page(std::string_view json) {
  constexpr const char* row = "{:<18}{:<20} {:<20} {:<10}{}\n";
  const Json answer = Json::parse(json);
  std::string page = fmt::format(row, "id", "name", "owner", "role", "expires (UTC)");
  for (const Json& token : answer.at("tokens")) {
    page +=
        fmt::format(row, token.value("id", ""), token.value("name", ""), token.value("owner", ""),
                    token.value("role", ""), utc_text(token.at("expires_utc_ms")));
  }
  return page;
}

// Only the secret goes to the standard output, so that it can be sent to a file.
std::string new_token_page(std::string_view json) {
  const Json token = Json::parse(json);
  fmt::print(stderr, "Token {} is shown only this once. It expires at {} UTC. {}",
             token.value("id", ""), utc_text(token.at("expires_utc_ms")), receipt_page(json));
  return token.value("token", "") + '\n';
}

bool is_typed(const std::string& password_file) {
  return password_file.empty() && ::isatty(STDIN_FILENO) == 1;
}

// The first line of `file`. Without a file, what is typed unseen or piped in.
std::string read_password(const std::string& file, const char* prompt) {
  if (is_typed(file)) {
    const char* typed = ::getpass(prompt);
    return typed != nullptr ? typed : "";
  }
  std::string line;
  if (file.empty()) std::getline(std::cin, line);
  const std::string text =
      file.empty() ? as_utf8(line, "the standard input") : read_text_file(file);
  if (!text.empty()) return text.substr(0, text.find_first_of("\r\n"));
  throw InputError("cannot read a password from " + (file.empty() ? "the standard input" : file));
}

// Likewise, but a typed password must be typed twice.
std::string read_new_password(const std::string& file) {
  std::string password = read_password(file, "New password: ");
  if (is_typed(file) && read_password(file, "Once more: ") != password) {
    throw InputError("the two differ; nothing was changed");
  }
  return password;
}

// It outlasts a logout, so that the next login does not wait for strangers' wrong passwords.
fs::path known_client_file(const gateway::Access& access, const std::string& name) {
  const std::string site = access.gateways.empty() ? "" : std::ranges::min(access.gateways);
  return session_file().replace_filename("known-" +
                                         gateway::digest_of(name + '@' + site).substr(0, 16));
}

void log_in(const GatewayFlags& flags, const std::string& name, const std::string& password) {
  gateway::Access access = flags.addresses();
  const fs::path known_client = known_client_file(access, name);
  access.token.clear();
  std::ifstream{known_client} >> access.token;
  const gateway::Reply reply = gateway::open_session(access, name, password);
  if (gateway::HttpStatus{reply.status} == gateway::HttpStatus::unauthorized) {
    const bool is_padded = boost::trim_copy(password) != password;
    throw InputError(
        gateway::detail_of(reply.body) +
        (is_padded ? "; this password begins or ends with a space, which counts" : ""));
  }
  Json answer = Json::parse(body_of(reply));

  Json session{{"gateways", access.gateways}, {"token", answer.at("token")}};
  if (!access.authority.empty()) session["authority"] = fs::absolute(access.authority);
  if (const auto file = flags.access_file()) {
    session["follows"] = *file;
  } else if (const auto last = saved_session(); last && last->gateways == access.gateways) {
    session["follows"] = Json::parse(std::ifstream{session_file()}).value("follows", "");
  }
  fs::create_directories(session_file().parent_path());
  write_private_file(session_file(), session.dump(2) + '\n');
  if (answer.contains("known_client"))
    write_private_file(known_client, answer["known_client"].get<std::string>());
  answer.erase("known_client");
  answer.erase("token");
  fmt::print("{}", flags.json() ? answer.dump() + '\n' : identity_page(reply.body));
}

void log_out(bool json) {
  const std::optional<gateway::Access> session = saved_session();
  if (!session) throw InputError("nobody is logged in");
  fs::remove(session_file());
  const gateway::Reply reply = gateway::close_session(*session);
  if (gateway::HttpStatus{reply.status} == gateway::HttpStatus::unauthorized) {
    return fmt::print("{}\n", json ? "{}" : "The session had ended already.");
  }
  const std::string body = body_of(reply);
  fmt::print("{}", json ? body + '\n' : "Logged out. " + receipt_page(body));
}

struct AccountFlags {
  GatewayFlags gateway;
  std::string name;
  std::string role;
  std::string password_file;
  std::string new_password_file;
  double days = 365;

  void send(const char* method, const std::string& path, const Json& body = {},
            TextPage page = receipt_page) const {
    const std::string text = body.is_null() ? "" : text_for_gateway(body);
    gateway.print(gateway.connect().send(method, path, text), page);
  }

  [[nodiscard]] std::string path_in(const std::string& collection) const {
    return collection + '/' + percent_encoded(name);
  }
};

// Builds one subcommand out of the flags that it takes.
class CommandBuilder {
 public:
  CommandBuilder(CLI::App& parent, const char* name, const char* description)
      : command_(parent.add_subcommand(name, description)->footer(std::string{})) {}

  CommandBuilder& with_argument(const char* what, const char* description) {
    command_->add_option(what, flags_->name, description)->required();
    return *this;
  }

  CommandBuilder& with_role(bool is_required) {
    command_->add_option("--role", flags_->role, "Each role includes those before it")
        ->check(CLI::IsMember({"viewer", "operator", "engineer"}))
        ->required(is_required);
    return *this;
  }

  CommandBuilder& with_days() {
    auto* length = add_quantity_option(*command_, "--for", flags_->days, {"d", 1, 3'650},
                                       "Until it expires, in whole days");
    add_old_flag(*command_, "--days", length, "d");
    return *this;
  }

  CommandBuilder& with_password() { return with_file("--password-file", flags_->password_file); }
  CommandBuilder& with_new_password() {
    return with_file("--new-password-file", flags_->new_password_file);
  }

  CommandBuilder& with_footer(const std::string& footer) {
    command_->footer("\n\n" + footer);
    return *this;
  }

  CommandBuilder& example(const std::string& words) {
    command_->footer("Example: tidal " + words + command_->get_footer());
    return *this;
  }

  void runs(void (*action)(const AccountFlags&)) {
    flags_->gateway.add_to(*command_);
    command_->callback([action, flags = flags_] { action(*flags); });
  }

 private:
  CommandBuilder& with_file(const char* flag, std::string& file) {
    command_->add_option(flag, file, "Instead of typing it or piping it in")->type_name("FILE");
    return *this;
  }

  CLI::App* command_;
  std::shared_ptr<AccountFlags> flags_ = std::make_shared<AccountFlags>();
};

void add_session_commands(CLI::App& app) {
  CommandBuilder{app, "login", "Give later commands in your own name, for 12 hours"}
      .with_argument("name", "Your account's name")
      .with_password()
      .example("login ada --gateway https://10.0.8.1:8080 --ca authority.crt")
      .runs([](const AccountFlags& flags) {
        log_in(flags.gateway, flags.name, read_password(flags.password_file, "Password: "));
      });
  CLI::App* logout = app.add_subcommand("logout", "End your session, at every gateway");
  const CLI::Option* json = logout->add_flag("--json")->description("Print JSON");
  logout->footer("Example: tidal logout");
  logout->callback([json] { log_out(json->as<bool>()); });
}

void add_trust_command(CLI::App& account) {
  CommandBuilder{account, "trust", "Tell a gateway that cannot catch up to trust its own disk"}
      .with_footer(
          "A gateway that starts while no other answers honours only the site token, because "
          "its disk may lack a revocation. If the others will be down for long, run this "
          "with the site token, and revoke again whatever was revoked while it was away. "
          "One that is left alone of three needs it too, or it takes only stops, locks and "
          "lower limits from accounts, and gives no logbook or backup.")
      .example("account trust --gateway http://127.0.0.1:8080 --token-file gateway.token")
      .runs([](const AccountFlags& flags) {
        flags.send("POST", "/api/v1/trust", {}, [](std::string_view) {
          return pasteable(
              "It now honours the accounts on its disk. Check `tidal account list` and `tidal "
              "token list`.\n");
        });
      });
}

void add_account_subcommands(CLI::App& account) {
  CommandBuilder{account, "list", "List every account"}
      .example("account list")
      .runs([](const AccountFlags& flags) {
        flags.gateway.get_and_print(accounts_path, accounts_page);
      });
  CommandBuilder{account, "add", "Make an account"}
      .with_argument("name", "Small letters, digits and ._-")
      .with_role(true)
      .with_password()
      .example("account add ada --role engineer")
      .runs([](const AccountFlags& flags) {
        flags.send("POST", accounts_path,
                   {{"name", flags.name},
                    {"role", flags.role},
                    {"password", read_new_password(flags.password_file)}});
      });
  CommandBuilder{account, "change", "Give an account another role"}
      .with_argument("name", "The account's name")
      .with_role(true)
      .example("account change ada --role viewer")
      .runs([](const AccountFlags& flags) {
        flags.send("PATCH", flags.path_in(accounts_path), {{"role", flags.role}});
      });
  CommandBuilder{account, "reset",
                 "Give an account another password, and end its sessions and tokens"}
      .with_argument("name", "The account's name")
      .with_password()
      .example("account reset ada")
      .runs([](const AccountFlags& flags) {
        flags.send("PATCH", flags.path_in(accounts_path),
                   {{"password", read_new_password(flags.password_file)}});
      });
  CommandBuilder{account, "remove", "Remove an account, with its sessions and tokens"}
      .with_argument("name", "The account's name")
      .example("account remove ada")
      .runs([](const AccountFlags& flags) { flags.send("DELETE", flags.path_in(accounts_path)); });
  CommandBuilder{account, "password",
                 "Change your own password, which ends your tokens; log in first"}
      .with_password()
      .with_new_password()
      .example("account password")
      .runs([](const AccountFlags& flags) {
        flags.send("POST", "/api/v1/session/password",
                   {{"password", read_password(flags.password_file, "Password: ")},
                    {"new_password", read_new_password(flags.new_password_file)}});
      });
  add_trust_command(account);
}

void add_token_subcommands(CLI::App& token) {
  CommandBuilder{token, "list", "List your tokens; for an engineer, everyone's"}
      .example("token list")
      .runs(
          [](const AccountFlags& flags) { flags.gateway.get_and_print(tokens_path, tokens_page); });
  CommandBuilder{token, "add", "Make a token, with your own role unless you name a lower one"}
      .with_argument("name", "What it is for")
      .with_role(false)
      .with_days()
      .example("token add prometheus --role viewer > token")
      .runs([](const AccountFlags& flags) {
        if (flags.days != std::round(flags.days))
          throw InputError("--for: give whole days, like 30d");
        const auto expires = std::chrono::system_clock::now() + std::lround(flags.days) * 24h;
        Json body{{"name", flags.name},
                  {"expires_utc_ms", expires.time_since_epoch() / 1ms},
                  {"nonce", random_secret()}};
        if (!flags.role.empty()) body["role"] = flags.role;
        flags.send("POST", tokens_path, body, new_token_page);
      });
  CommandBuilder{token, "revoke", "End a token, at every gateway"}
      .with_argument("id", "As `tidal token list` shows it")
      .example("token revoke 6462cd80e82301a7")
      .runs([](const AccountFlags& flags) { flags.send("DELETE", flags.path_in(tokens_path)); });
}

// Anyone who can reach a gateway chooses parts of the trail, such as the name in a failed login,
// so control characters must not reach the terminal.
std::string escaped(const Json& value) {
  std::string dumped = value.dump(-1, ' ', /*ensure_ascii=*/true);
  return value.is_string() ? dumped.substr(1, dumped.size() - 2) : dumped;
}

std::string audit_entry_lines(const Json& entry) {
  constexpr std::size_t longest_value = 100;
  std::string lines = fmt::format(
      "{}  cycle {:<10} {:<14} {:<18} {}\n", utc_text(entry.at("utc_ms")), plain(entry, "cycle"),
      escaped(entry.at("who")), escaped(entry.at("action")), escaped(entry.at("outcome")));
  for (const char* field : {"turbines", "subject", "before", "after", "detail", "from"}) {
    if (!entry.contains(field)) continue;
    const std::string value = escaped(entry[field]);
    lines += fmt::format("{:21}{:<9}{:.{}}{}\n", "", field, value, longest_value,
                         value.size() > longest_value ? "..." : "");
  }
  return lines;
}

std::string audit_page(std::string_view json) {
  const Json answer = Json::parse(json);
  std::string page;
  for (const Json& entry : answer.at("entries")) page += audit_entry_lines(entry);
  if (answer.contains("next")) {
    page += fmt::format("For more, add --before {}\n", answer.value("next", ""));
  }
  return (page.empty() ? "Nothing in the trail fits.\n" : page) + note_on_gaps(answer);
}

// A gateway searches only a part of the trail in each call, so this goes on until it has `limit`
// entries or the trail ends. If a later call fails, the answer says where to go on from.
gateway::Reply search_audit(gateway::Client& client, std::map<std::string, std::string> query,
                            std::size_t limit) {
  const auto path_for = [&](std::size_t entries) {
    std::string path = fmt::format("/api/v1/audit?limit={}", entries);
    for (const auto& [name, value] : query) {
      if (!value.empty()) path += fmt::format("&{}={}", name, percent_encoded(value));
    }
    return path;
  };
  gateway::Reply first = client.get(path_for(limit));
  Json all = Json::parse(body_of(first));
  while (all.contains("next") && all["entries"].size() < limit) {
    query["before"] = all["next"];
    const gateway::Reply reply = client.send("GET", path_for(limit - all["entries"].size()), {});
    if (gateway::HttpStatus{reply.status} != gateway::HttpStatus::ok) break;
    Json page = Json::parse(reply.body);
    page["entries"].insert(page["entries"].begin(), all["entries"].begin(), all["entries"].end());
    all.erase("next");
    all.update(page);
  }
  first.body = all.dump();
  return first;
}

void add_audit_command(CLI::App& app) {
  struct AuditFlags {
    GatewayFlags gateway;
    std::map<std::string, std::string> query;
    IdSelection turbines;
    std::optional<double> last_s;
    unsigned limit = 20;
  };
  const auto flags = std::make_shared<AuditFlags>();
  CLI::App* command = app.add_subcommand("audit", "Show who changed what, newest first");
  command->add_option("--who", flags->query["who"], "Only this account's entries")
      ->type_name("NAME");
  command->add_option("--action", flags->query["action"], "Only this, like setpoints or login");
  command->add_option("--outcome", flags->query["outcome"],
                      "Only saved, done, partial, refused, unknown or begun");
  add_selection_option(*command, "--turbine", "TURBINES", flags->turbines,
                       "Only those that name these");
  command->add_option("--search,--text", flags->query["text"], "Only those that contain this")
      ->type_name("WORDS");
  auto* last = add_quantity_option(*command, "--last", flags->last_s, {"s", 0, in_s(5'000 * 24h)},
                                   "Only this far back");
  add_old_flag(*command, "--hours", last, "h");
  command->add_option("--limit", flags->limit, "At most this many entries")->capture_default_str();
  command->add_option("--before", flags->query["before"], "Go on from where the last page ended");
  flags->gateway.add_to(*command);
  command->footer("Example: tidal audit --turbine A07 --last 12h");
  command->callback([flags] {
    if (flags->last_s) {
      const auto from = std::chrono::system_clock::now() - from_seconds(*flags->last_s);
      flags->query["from_utc_ms"] = std::to_string(from.time_since_epoch() / 1ms);
    }
    const auto search = [&](gateway::Client& client, std::optional<TurbineId> turbine) {
      if (turbine) flags->query["turbine"] = std::to_string(*turbine);
      return search_audit(client, flags->query, flags->limit);
    };
    if (!flags->turbines.empty())
      return flags->gateway.print_for_each(flags->turbines, search, audit_page);
    gateway::Client client = flags->gateway.connect();
    flags->gateway.print(search(client, std::nullopt), audit_page);
  });
}

}  // namespace

void add_account_commands(CLI::App& app) {
  add_session_commands(app);
  add_account_subcommands(*app.add_subcommand("account", "Manage who may log in")
                               ->require_subcommand(1)
                               ->footer("Example: tidal account add ada --role engineer"));
  add_token_subcommands(*app.add_subcommand("token", "Manage the tokens that programs use")
                             ->require_subcommand(1)
                             ->footer("Example: tidal token add prometheus --role viewer > token"));
  add_audit_command(app);
}

}  // namespace tidal
