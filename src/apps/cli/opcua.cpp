// `tidal opcua`: starts the OPC UA bridge, and keeps its list of trusted clients. The bridge is a
// program for Node.js, in the folder `opcua` beside this one. This checks the flags, installs what
// the bridge lacks, and becomes it.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "client/terminal.hpp"
#include "core/base/errors.hpp"
#include "os/system.hpp"

namespace tidal {
namespace {

struct BridgeFlags {
  GatewayFlags gateway;
  std::string state;
  std::string listen = "127.0.0.1";
  std::uint16_t port = 4840;
  double period_s = 1;
  std::string client;
};

// By their paths. A file that is missing or damaged lists none.
nlohmann::json packages_in(const std::filesystem::path& lock_file) {
  const auto all = nlohmann::json::parse(std::ifstream{lock_file}, nullptr, false);
  return all.contains("packages") ? all["packages"] : nlohmann::json::object();
}

// Not by the files' dates, which any copy changes. npm begins by deleting all that is installed,
// from under a bridge that runs, and may then find no registry.
bool has_its_packages(const std::filesystem::path& bridge) {
  const nlohmann::json wanted = packages_in(bridge / "package-lock.json");
  const nlohmann::json installed = packages_in(bridge / "node_modules/.package-lock.json");
  const auto items = wanted.items();
  return std::all_of(items.begin(), items.end(), [&](const auto& item) {
    const nlohmann::json& package = item.value();
    if (item.key().empty() || package.contains("dev") || package.contains("optional")) return true;
    return installed.contains(item.key()) &&
           installed[item.key()].value("version", "") == package.value("version", "");
  });
}

// NOLINTBEGIN(concurrency-mt-unsafe,cert-env33-c): no other thread runs, and the commands are fixed

// The Debian package has the bridge as one file, with no packages to install.
void install_bridge_packages(const std::filesystem::path& bridge) {
  const os::Descriptor folder{::open(bridge.c_str(), O_RDONLY | O_CLOEXEC)};
  ::flock(folder.number(), LOCK_EX);  // another bridge may be installing them
  if (has_its_packages(bridge)) return;
  os::warn("installing the OPC UA bridge's packages with npm, which is needed only once");
  ::setenv("TIDAL_BRIDGE", bridge.c_str(), 1);
  if (std::system(R"(cd "$TIDAL_BRIDGE" && npm ci --prefer-offline --loglevel=error >&2)") != 0) {
    throw InputError(
        fmt::format("cannot install the bridge's packages; with npm and its registry "
                    "at hand, run `npm ci` in {}",
                    bridge.string()));
  }
}

[[noreturn]] void become_bridge(const BridgeFlags& flags, nlohmann::json settings) {
  std::error_code absent;
  const auto bridge = std::filesystem::canonical(os::program_folder() / "opcua", absent);
  if (absent) throw InputError("this installation lacks the folder `opcua` beside the program");
  if (std::system(R"(node -e 'process.exit(+(parseInt(process.versions.node) < 18))' 2>&-)") != 0) {
    throw InputError("the OPC UA bridge needs Node.js 18 or later; `sudo apt-get install nodejs`");
  }
  if (settings["command"] == "serve") install_bridge_packages(bridge);

  settings["state"] =
      flags.state.empty() ? (flags.gateway.folder() / "opcua").string() : flags.state;
  ::setenv("TIDAL_OPCUA", settings.dump().c_str(), 1);
  ::setenv("TIDAL_OPCUA_COMMAND", pasteable_command("opcua").c_str(), 1);
  ::execlp("node", "node", (bridge / "main.js").c_str(), nullptr);
  os::fail_to("run node", "install Node.js");
}

// NOLINTEND(concurrency-mt-unsafe,cert-env33-c)

void serve_bridge(const BridgeFlags& flags) {
  // The folder's own token is preferred to a login, which would end after 12 hours.
  gateway::Access access = flags.gateway.addresses();
  if (access.token.empty()) access = flags.gateway.access();
  (void)gateway::Client{access};  // which refuses a bad URL or authority
  become_bridge(flags, {{"command", "serve"},
                        {"gateways", access.gateways},
                        {"token", access.token},
                        {"authority", access.authority.string()},
                        {"listen", flags.listen},
                        {"port", flags.port},
                        {"period_ms", flags.period_s * 1000}});
}

void add_trust_commands(CLI::App& opcua, const std::shared_ptr<BridgeFlags>& flags) {
  const auto add = [&](const char* name, const char* help, const char* example) {
    return opcua.add_subcommand(name, help)
        ->fallthrough()
        ->footer(fmt::format("Example: {}\n\nTakes --dir or --state, as the bridge does.", example))
        ->callback([flags, name] {
          become_bridge(
              *flags,
              {{"command", name}, {"client", flags->client}, {"json", flags->gateway.json()}});
        });
  };
  add("clients", "List the trusted client certificates, and those that were refused",
      "tidal opcua clients");
  for (CLI::App* command : {add("trust", "Let a client connect", "tidal opcua trust historian.der"),
                            add("distrust", "Shut a client out, and end its sessions",
                                "tidal opcua distrust 3fa9c210")}) {
    command->add_option("CLIENT", flags->client, "Its certificate's file, or its thumbprint")
        ->type_name("FILE")
        ->required();
  }
}

}  // namespace

void add_opcua_command(CLI::App& app) {
  const auto flags = std::make_shared<BridgeFlags>();
  CLI::App* opcua = app.add_subcommand("opcua", "Serve the array over OPC UA, until interrupted");
  opcua->footer("Example: tidal opcua --dir run --listen 0.0.0.0");
  opcua->require_subcommand(0, 1);
  flags->gateway.add_to(*opcua);
  opcua
      ->add_option("--state", flags->state,
                   "For its key and trusted clients; by default, opcua in --dir")
      ->type_name("DIR");
  opcua->add_option("--listen", flags->listen, "The address; 0.0.0.0 for all")
      ->type_name("ADDRESS")
      ->check(CLI::ValidIPV4.description(""))
      ->capture_default_str();
  opcua->add_option("--port", flags->port, "The TCP port")
      ->type_name("N")
      ->check(CLI::Range(1, 65'535))
      ->capture_default_str();
  add_quantity_option(*opcua, "--period", flags->period_s, {"s", 0.1, 60},
                      "Between updates of the measurements");
  add_trust_commands(*opcua, flags);
  opcua->callback([flags] { serve_bridge(*flags); });
}

}  // namespace tidal
