#include "apps/cli/gateway_flags.hpp"

#include <fmt/format.h>

#include <cstdlib>
#include <fstream>

#include "apps/cli/commands.hpp"
#include "client/maintenance.hpp"
#include "gateway/monitoring/status.hpp"

namespace tidal {

namespace fs = std::filesystem;

std::string percent_encoded(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) encoded += fmt::format("%{:02X}", byte);
  return encoded;
}

fs::path session_file() {
  const char* state = ::secure_getenv("XDG_STATE_HOME");
  const char* home = ::secure_getenv("HOME");
  const fs::path folder =
      state != nullptr ? fs::path{state} : fs::path{home != nullptr ? home : ""} / ".local/state";
  return folder / "tidal" / "session.json";
}

std::optional<gateway::Access> saved_session() {
  std::error_code absent;
  if (!fs::exists(session_file(), absent)) return std::nullopt;
  return gateway::read_access(session_file());
}

void GatewayFlags::add_to(CLI::App& command) {
  auto* dir = command
                  .add_option("--dir", dir_,
                              "The folder of `tidal up` or `tidal init`; by default ./run, or else "
                              "the array that you are logged in to")
                  ->type_name("DIR");
  auto* gateway =
      command.add_option("--gateway", gateways_, "Or a gateway; repeat it to fail over to others")
          ->type_name("URL")
          ->allow_extra_args(false)
          ->excludes(dir);
  command.add_option("--token-file", token_file_, "The token for it; by default, $TIDAL_TOKEN")
      ->type_name("FILE")
      ->needs(gateway);
  command.add_option("--ca", authority_, "For https: the site's authority.crt")
      ->type_name("FILE")
      ->envname("TIDAL_CA");
  command.add_flag("--json", json_, "Print JSON, as /openapi.json describes it");
}

gateway::Access GatewayFlags::addresses() const {
  gateway::Access access{gateways_};
  if (gateways_.empty()) {
    const auto file = fs::path{dir_.empty() ? "run" : dir_} / "access.json";
    const auto session = dir_.empty() && !exists(file) ? saved_session() : std::nullopt;
    access = session ? *session : gateway::read_access(file);
  }
  if (!authority_.empty()) access.authority = authority_;
  return access;
}

// A token that the user names takes precedence over a session, and a session over the site token.
// A session's token is sent only to the gateways that it was opened for.
gateway::Access GatewayFlags::access() const {
  gateway::Access access = addresses();
  const char* inherited = ::secure_getenv("TIDAL_TOKEN");
  const auto covers_gateways = [&](const gateway::Access& session) {
    return std::ranges::all_of(access.gateways, [&](const std::string& url) {
      return std::ranges::count(session.gateways, url) > 0;
    });
  };
  if (!token_file_.empty()) {
    if (!(std::ifstream{token_file_} >> access.token)) {
      throw InputError(fmt::format("--token-file: cannot read a token from {}", token_file_));
    }
  } else if (!gateways_.empty() && inherited != nullptr) {
    access.token = inherited;
  } else if (const auto session = saved_session(); session && covers_gateways(*session)) {
    access.token = session->token;
    if (access.authority.empty()) access.authority = session->authority;
  }
  if (access.token.empty()) {
    throw InputError("--gateway needs a token; `tidal login`, or give --token-file or TIDAL_TOKEN");
  }
  return access;
}

TextPage GatewayFlags::with_names(NamedPage page) const {
  return [this, page, names = std::optional<SiteNames>{}](std::string_view json) mutable {
    if (!names) {
      gateway::Client client = connect();
      names = fetch_names(client);
    }
    return page(json, *names);
  };
}

std::string GatewayFlags::render(const std::string& body, const TextPage& page) const {
  return json_ ? body + '\n' : page(body);
}

void GatewayFlags::print(gateway::Reply reply, const TextPage& page) const {
  fmt::print("{}", render(body_of(std::move(reply)), page));
}

void GatewayFlags::get_and_print(const std::string& path, const TextPage& page) const {
  print(connect().get(path), page);
}

void OrderFlags::add_with_turbines_to(CLI::App& command, NoTurbine no_turbine) {
  auto* choice = command.add_option_group("Turbines");
  add_index_option(*choice, "--turbine", named_turbines, "One turbine, or several like 3,4,17")
      ->delimiter(',')
      ->allow_extra_args(false);
  choice->add_flag("--all")->description("Every turbine")->disable_flag_override();
  choice->require_option(no_turbine == NoTurbine::means_all ? 0 : 1, 1);
  add_to(command);
  command.footer(
      command.get_footer() +
      "\n\nExits with 0 if it was saved on two disks, 1 if refused or unknown, 2 on bad input.");
}

std::vector<TurbineId> OrderFlags::turbines(gateway::Client& client) const {
  const auto numbers = gateway::numbers_from(body_of(client.get(gateway::status_path)));
  if (!numbers || numbers->count == 0) throw InputError(gateway::not_a_gateway);
  if (named_turbines.empty()) return numbers->in_service();
  if (const TurbineId highest = std::ranges::max(named_turbines); highest >= numbers->count) {
    throw InputError(fmt::format("there is no turbine {}; they are numbered 0 to {}", highest,
                                 numbers->count - 1));
  }
  return named_turbines;
}

}  // namespace tidal
