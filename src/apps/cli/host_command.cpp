#include "apps/cli/commands.hpp"
#include "apps/service/share.hpp"

namespace tidal {

void add_host_command(CLI::App& app) {
  auto options = std::make_shared<ShareOptions>();
  auto* command = app.add_subcommand("host", "Run this machine's share of a site, until Ctrl-C");
  command->add_option("--config", options->config, "The array's TOML file")->required();
  command->add_flag("--require-real-time", options->require_real_time,
                    "Refuse to start without the right to real-time priority");
  auto* parts = command->add_option_group("Share", "By place in the config, counting from 0");
  parts->add_option("--host", options->share.hosts, "The controllers of these hosts");
  parts->add_option("--plant", options->share.plants, "These plant simulators");
  parts->add_option("--gateway", options->share.gateways, "These gateways");
  parts->require_option();
  command->footer(
      "Example: tidal host --config /etc/tidal/array.toml --host 7\n\n"
      "SIGHUP makes it read its keyring again. Exits with 1 if its peers have other keys or\n"
      "another schedule, and with 2 for a fault in its own files or rights.");
  command->callback([options] {
    if (!run_share(*options)) throw CLI::RuntimeError(2);
  });
}

}  // namespace tidal
