#include "apps/cli/gateway_flags.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/algorithm/string/trim.hpp>
#include <climits>
#include <cstdlib>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "apps/cli/commands.hpp"
#include "client/maintenance.hpp"
#include "client/terminal.hpp"
#include "config/typed_text.hpp"
#include "gateway/monitoring/status.hpp"

namespace tidal {

namespace fs = std::filesystem;

namespace {

// Like "ann@desk:/home/ann/site".
std::string place_of_work(const std::optional<fs::path>& access_file) {
  const char* user = ::secure_getenv("SUDO_USER");
  if (user == nullptr) user = ::secure_getenv("USER");
  std::array<char, HOST_NAME_MAX + 1> machine{};
  ::gethostname(machine.data(), HOST_NAME_MAX);
  return fmt::format("{}@{}:{}", user != nullptr ? user : std::to_string(::getuid()),
                     machine.data(),
                     access_file ? canonical(access_file->parent_path()).string() : "");
}

std::string token_in(const std::string& file) try {
  std::string token;
  if (std::istringstream{read_text_file(file)} >> token) return token;
  throw InputError("it is empty");
} catch (const InputError& error) {
  throw InputError(
      fmt::format("--token-file: cannot read a token from {} ({})", file, error.what()));
}

gateway::TurbineNumbers fetch_numbers(gateway::Client& client) {
  const auto numbers = gateway::numbers_from(body_of(client.get(gateway::status_path)));
  if (!numbers || numbers->count == 0) throw InputError(gateway::not_a_gateway);
  return *numbers;
}

SiteNames names_if_typed(const IdSelection& selection, gateway::Client& client) {
  return selection.has_names() ? fetch_names(client) : SiteNames{};
}

std::vector<TurbineId> selected_turbines(const IdSelection& selection, gateway::Client& client) {
  const gateway::TurbineNumbers numbers = fetch_numbers(client);
  return selection.among(
      {"turbine", numbers.count, names_if_typed(selection, client).turbines, numbers.retired});
}

}  // namespace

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
  gateway::Access session = gateway::read_access(session_file());
  // A run of `tidal up` may have new ports, so a session that was opened by a folder follows it.
  const std::string moved =
      nlohmann::json::parse(std::ifstream{session_file()}).value("follows", "");
  if (fs::exists(moved, absent)) session.gateways = gateway::read_access(moved).gateways;
  return session;
}

void GatewayFlags::add_to(CLI::App& command) {
  constexpr const char* group = "Which array";
  command.add_flag("--json", json_, "Print JSON, as /openapi.json describes it");
  auto* dir = command
                  .add_option("--dir", dir_,
                              "The folder of `tidal up` or `tidal init`; by default ./run, or else "
                              "the array that you are logged in to")
                  ->type_name("DIR")
                  ->group(group);
  auto* gateway =
      command.add_option("--gateway", gateways_, "Or a gateway; repeat it to fail over to others")
          ->type_name("URL")
          ->group(group)
          ->allow_extra_args(false)
          ->excludes(dir);
  command.add_option("--token-file", token_file_, "The token for it; by default, $TIDAL_TOKEN")
      ->type_name("FILE")
      ->group(group)
      ->needs(gateway);
  command.add_option("--ca", authority_, "For https: the site's authority.crt")
      ->type_name("FILE")
      ->group(group)
      ->envname("TIDAL_CA");
}

std::optional<fs::path> GatewayFlags::access_file() const {
  const fs::path file = folder() / "access.json";
  return gateways_.empty() && exists(file) ? std::optional{absolute(file)} : std::nullopt;
}

gateway::Access GatewayFlags::addresses() const {
  gateway::Access access{gateways_};
  if (gateways_.empty()) {
    const auto file = folder() / "access.json";
    const auto session = dir_.empty() && !exists(file) ? saved_session() : std::nullopt;
    access = session ? *session : gateway::read_access(file);
  }
  if (!authority_.empty()) access.authority = authority_;
  refuse_pipe(access.authority);
  return access;
}

// A token that the user names takes precedence over a session, and a session over the site token.
// A session's token is sent only to the gateways that it was opened for.
gateway::Access GatewayFlags::access() const {
  gateway::Access access = addresses();
  access.place = percent_encoded(place_of_work(access_file()));
  const char* inherited = ::secure_getenv("TIDAL_TOKEN");
  const auto covers_gateways = [&](const gateway::Access& session) {
    return std::ranges::all_of(access.gateways, [&](const std::string& url) {
      return std::ranges::count(session.gateways, url) > 0;
    });
  };
  if (!token_file_.empty()) {
    static const std::string token = token_in(token_file_);  // a pipe gives it only once
    access.token = token;
  } else if (!gateways_.empty() && inherited != nullptr) {
    access.token = boost::trim_copy(std::string{inherited});
  } else if (const auto session = saved_session(); session && covers_gateways(*session)) {
    access.token = session->token;
    if (access.authority.empty()) access.authority = session->authority;
  } else if (static bool has_warned = false;
             session && !access.token.empty() && !std::exchange(has_warned, true)) {
    (void)std::fputs("tidal: your login is for other gateways, so this uses the site token\n",
                     stderr);
  }
  if (access.token.empty()) {
    throw InputError(
        "--gateway needs a token; `tidal login NAME`, or give --token-file or TIDAL_TOKEN");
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

std::vector<TurbineId> GatewayFlags::turbines_in(const IdSelection& selection) const {
  if (selection.empty()) return {};
  if (const auto number = selection.lone_number()) return {*number};
  gateway::Client client = connect();
  return selected_turbines(selection, client);
}

std::vector<HostId> GatewayFlags::hosts_in(const IdSelection& selection) const {
  if (selection.empty()) return {};
  if (const auto number = selection.lone_number()) return {*number};
  gateway::Client client = connect();
  const gateway::Fleet fleet = fetch_fleet(client);
  Selectable all{"host", fleet.hosts.size(), names_if_typed(selection, client).hosts};
  for (const gateway::HostFacts& host : fleet.hosts) {
    if (host.role == HostRole::retired) all.retired.push_back(host.host);
  }
  return selection.among(all);
}

void GatewayFlags::print_for_each(const IdSelection& selection,
                                  const std::function<std::string(TurbineId)>& path_of,
                                  const TextPage& page) const {
  const auto get = [&](gateway::Client& client, TurbineId id) { return client.get(path_of(id)); };
  print_for_each(selection, get, page);
}

void GatewayFlags::print_for_each(const IdSelection& selection, const Fetch& fetch,
                                  const TextPage& page) const {
  const std::vector<TurbineId> turbines = turbines_in(selection);
  gateway::Client client = connect();
  const bool has_headings = turbines.size() > 1 && !json_;
  const SiteNames names = has_headings ? fetch_names(client) : SiteNames{};
  for (const TurbineId turbine : turbines) {
    if (has_headings) {
      fmt::print("{}Turbine {}\n", turbine == turbines.front() ? "" : "\n", names.turbine(turbine));
    }
    print(fetch(client, turbine), page);
  }
}

void OrderFlags::add_with_turbines_to(CLI::App& command, NoTurbine no_turbine) {
  auto* choice = command.add_option_group("Turbines");
  add_selection_option(*choice, "--turbine", "TURBINES", named_turbines, "These");
  choice->add_flag("--all")->description("Every turbine");
  choice->require_option(no_turbine == NoTurbine::means_all ? 0 : 1, 1);
  add_to(command);
  command.footer(
      command.get_footer() +
      "\n\nExits with 0 if it was saved on two disks, 1 if refused or unknown, 2 on bad input.");
}

std::vector<TurbineId> OrderFlags::turbines(gateway::Client& client) const {
  return named_turbines.empty() ? fetch_numbers(client).in_service()
                                : selected_turbines(named_turbines, client);
}

std::optional<std::vector<TurbineId>> OrderFlags::added_since(const std::vector<TurbineId>& listed,
                                                              gateway::Client& client) const try {
  std::vector<TurbineId> added;
  if (named_turbines.empty())
    std::ranges::set_difference(turbines(client), listed, std::back_inserter(added));
  return added;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

SiteNames OrderFlags::names(gateway::Client& client) const {
  return named_turbines.empty() ? fetch_names(client) : names_if_typed(named_turbines, client);
}

}  // namespace tidal
