#include "apps/cli/operator_flags.hpp"

#include <fmt/format.h>

#include <cstdlib>
#include <fstream>

#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "gateway/terminal/login.hpp"

namespace tidal {

void GatewayFlags::add_to(CLI::App& command) {
  auto* dir = command
                  .add_option("--dir", dir_,
                              "The folder of `tidal up` or `tidal init`; by default, run, or where "
                              "you are logged in")
                  ->type_name("DIR");
  auto* gateway =
      command.add_option("--gateway", gateways_, "Or a gateway; repeat it to fall over to others")
          ->type_name("URL")
          ->allow_extra_args(false)
          ->excludes(dir);
  command.add_option("--token-file", token_file_, "Its token; by default, $TIDAL_TOKEN")
      ->type_name("FILE")
      ->needs(gateway);
  command.add_option("--ca", authority_, "For https: the site's authority.crt")
      ->type_name("FILE")
      ->envname("TIDAL_CA");
  command.add_flag("--json", json_, "Print JSON, as /openapi.json describes it");
}

gateway::Access GatewayFlags::whereabouts() const {
  gateway::Access access{gateways_};
  if (gateways_.empty()) {
    const auto file = std::filesystem::path{dir_.empty() ? "run" : dir_} / "access.json";
    const auto session = dir_.empty() && !exists(file) ? gateway::saved_session() : std::nullopt;
    access = session ? *session : gateway::read_access(file);
  }
  if (!authority_.empty()) access.authority = authority_;
  return access;
}

// A token that is named goes before a session, and a session before the site token. A session is
// shown only to the gateways that it was opened for.
gateway::Access GatewayFlags::access() const {
  gateway::Access access = whereabouts();
  const char* inherited = ::secure_getenv("TIDAL_TOKEN");
  const auto is_at = [&](const gateway::Access& session) {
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
  } else if (const auto session = gateway::saved_session(); session && is_at(*session)) {
    access.token = session->token;
    if (access.authority.empty()) access.authority = session->authority;
  }
  if (access.token.empty()) {
    throw InputError("--gateway needs a token; `tidal login`, or give --token-file or TIDAL_TOKEN");
  }
  return access;
}

void OrderFlags::add_to(CLI::App& command, Unnamed unnamed) {
  auto* choice = command.add_option_group("Turbines");
  add_index_option(*choice, "--turbine", turbines_, "One turbine, or several like 3,4,17")
      ->delimiter(',')
      ->allow_extra_args(false);
  choice->add_flag("--all")->description("Every turbine")->disable_flag_override();
  choice->require_option(unnamed == Unnamed::means_all ? 0 : 1, 1);
  gateway_.add_to(command);
  command.footer(
      command.get_footer() +
      "\n\nExits with 0 if it was saved on two disks, 1 if refused or unknown, 2 on bad input.");
}

void OrderFlags::add_terms_to(CLI::App& command) {
  command
      .add_option("--if-revision", seen_,
                  "Refuse if a value named has been set since this revision, as in `tidal status`")
      ->type_name("N")
      ->check(CLI::NonNegativeNumber.description(""));
}

void OrderFlags::order(const Change& change) const {
  const auto seen = seen_ ? std::optional{Revision{*seen_}} : std::nullopt;
  fail_unless(gateway_.open().order(turbines_, change, seen));
}

}  // namespace tidal
