#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/operator_flags.hpp"
#include "gateway/terminal/account_pages.hpp"
#include "gateway/terminal/login.hpp"
#include "os/supervisor/secrets.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;

constexpr const char* accounts_path = "/api/v1/accounts";
constexpr const char* tokens_path = "/api/v1/tokens";

struct AccountFlags {
  GatewayFlags gateway;
  std::string name;
  std::string role;
  std::string password_file;
  std::string new_password_file;
  int days = 365;

  void send(const char* method, const std::string& path, const Json& body = {},
            gateway::Page page = gateway::receipt_page) const {
    gateway.open().send(method, path, body.is_null() ? "" : body.dump(), page);
  }

  [[nodiscard]] std::string path_in(const std::string& collection) const {
    return collection + '/' + gateway::percent_encoded(name);
  }
};

// Builds one subcommand out of the flags that it takes.
class Verb {
 public:
  Verb(CLI::App& parent, const char* name, const char* description)
      : command_(parent.add_subcommand(name, description)) {}

  Verb& named(const char* what, const char* description) {
    command_->add_option(what, flags_->name, description)->required();
    return *this;
  }

  Verb& with_role(bool is_required) {
    command_->add_option("--role", flags_->role, "Each may do all that those before it may")
        ->check(CLI::IsMember({"viewer", "operator", "engineer"}))
        ->required(is_required);
    return *this;
  }

  Verb& with_days() {
    command_->add_option("--days", flags_->days, "Until it expires")->capture_default_str();
    return *this;
  }

  Verb& with_password() { return with_file("--password-file", flags_->password_file); }
  Verb& with_new_password() { return with_file("--new-password-file", flags_->new_password_file); }

  Verb& explained(const std::string& footer) {
    command_->footer(footer + "\n");
    return *this;
  }

  Verb& like(const std::string& example) {
    command_->footer(command_->get_footer() + "Example: tidal " + example);
    return *this;
  }

  void does(void (*action)(const AccountFlags&)) {
    flags_->gateway.add_to(*command_);
    command_->callback([action, flags = flags_] { action(*flags); });
  }

 private:
  Verb& with_file(const char* flag, std::string& file) {
    command_->add_option(flag, file, "Instead of typing it or piping it in")->type_name("FILE");
    return *this;
  }

  CLI::App* command_;
  std::shared_ptr<AccountFlags> flags_ = std::make_shared<AccountFlags>();
};

void add_session_commands(CLI::App& app) {
  Verb{app, "login", "Give later commands in your own name, for 12 hours"}
      .named("name", "Your account's")
      .with_password()
      .like("login ada --gateway https://10.0.8.1:8080 --ca authority.crt")
      .does([](const AccountFlags& flags) {
        gateway::log_in(flags.gateway.whereabouts(), flags.name,
                        gateway::read_password(flags.password_file, "Password: "),
                        flags.gateway.output());
      });
  CLI::App* logout = app.add_subcommand("logout", "End that session, at every gateway");
  const CLI::Option* json = logout->add_flag("--json")->description("Print JSON");
  logout->footer("Example: tidal logout");
  logout->callback(
      [json] { gateway::log_out(*json ? gateway::Output::json : gateway::Output::text); });
}

void add_trust_verb(CLI::App& account) {
  Verb{account, "trust", "Have a gateway that cannot catch up go by its own disk"}
      .explained(
          "A gateway that starts while no other answers honours only the site token, because "
          "its disk may lack a revocation. If the others will be down for long, run this "
          "with the site token, and revoke again whatever was revoked while it was away.")
      .like("account trust --gateway http://127.0.0.1:8080 --token-file gateway.token")
      .does([](const AccountFlags& flags) {
        flags.send("POST", "/api/v1/trust", {}, [](std::string_view) {
          return std::string{
              "It honours them. Look over `tidal account list` and `tidal token list`.\n"};
        });
      });
}

void add_account_verbs(CLI::App& account) {
  Verb{account, "list", "Every account"}.like("account list").does([](const AccountFlags& flags) {
    flags.gateway.open().get(accounts_path, gateway::accounts_page);
  });
  Verb{account, "add", "Make an account"}
      .named("name", "Small letters, digits and ._-")
      .with_role(true)
      .with_password()
      .like("account add ada --role engineer")
      .does([](const AccountFlags& flags) {
        flags.send("POST", accounts_path,
                   {{"name", flags.name},
                    {"role", flags.role},
                    {"password", gateway::read_new_password(flags.password_file)}});
      });
  Verb{account, "change", "Give an account another role"}
      .named("name", "The account's")
      .with_role(true)
      .like("account change ada --role viewer")
      .does([](const AccountFlags& flags) {
        flags.send("PATCH", flags.path_in(accounts_path), {{"role", flags.role}});
      });
  Verb{account, "reset", "Give an account another password, and end its sessions"}
      .named("name", "The account's")
      .with_password()
      .like("account reset ada")
      .does([](const AccountFlags& flags) {
        flags.send("PATCH", flags.path_in(accounts_path),
                   {{"password", gateway::read_new_password(flags.password_file)}});
      });
  Verb{account, "remove", "Remove an account, with its sessions and tokens"}
      .named("name", "The account's")
      .like("account remove ada")
      .does([](const AccountFlags& flags) { flags.send("DELETE", flags.path_in(accounts_path)); });
  Verb{account, "password", "Change your own password, after `tidal login`"}
      .with_password()
      .with_new_password()
      .like("account password")
      .does([](const AccountFlags& flags) {
        flags.send("POST", "/api/v1/session/password",
                   {{"password", gateway::read_password(flags.password_file, "Password: ")},
                    {"new_password", gateway::read_new_password(flags.new_password_file)}});
      });
  add_trust_verb(account);
}

void add_token_verbs(CLI::App& token) {
  Verb{token, "list", "Your tokens; for an engineer, everyone's"}
      .like("token list")
      .does([](const AccountFlags& flags) {
        flags.gateway.open().get(tokens_path, gateway::tokens_page);
      });
  Verb{token, "add", "Make a token, with your own role unless you name a lower"}
      .named("name", "What it is for")
      .with_role(false)
      .with_days()
      .like("token add prometheus --role viewer > token")
      .does([](const AccountFlags& flags) {
        Json body{{"name", flags.name}, {"days", flags.days}, {"nonce", os::random_secret()}};
        if (!flags.role.empty()) body["role"] = flags.role;
        flags.send("POST", tokens_path, body, gateway::new_token_page);
      });
  Verb{token, "revoke", "End a token, at every gateway"}
      .named("id", "As `tidal token list` shows it")
      .like("token revoke 6462cd80e82301a7")
      .does([](const AccountFlags& flags) { flags.send("DELETE", flags.path_in(tokens_path)); });
}

}  // namespace

void add_account_commands(CLI::App& app) {
  add_session_commands(app);
  add_account_verbs(*app.add_subcommand("account", "Manage who may log in")
                         ->require_subcommand(1)
                         ->footer("Example: tidal account add ada --role engineer"));
  add_token_verbs(*app.add_subcommand("token", "Manage the tokens that programs use")
                       ->require_subcommand(1)
                       ->footer("Example: tidal token add prometheus --role viewer > token"));
}

}  // namespace tidal
