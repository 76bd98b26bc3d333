#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/cli/operator_flags.hpp"
#include "gateway/terminal/pages.hpp"
#include "gateway/terminal/watch_pages.hpp"

namespace tidal {

void add_status_command(CLI::App& app) {
  struct Flags {
    GatewayFlags gateway;
    std::optional<TurbineId> turbine;
    bool cluster = false;
    bool watch = false;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* command = app.add_subcommand("status", "Show a running array, or one turbine of it");
  add_index_option(*command, "--turbine", flags->turbine, "Show this one, with its three replicas");
  command->add_flag("--cluster", flags->cluster, "Show hosts, gateways, redundancy and skew")
      ->excludes("--turbine");
  command->add_flag("--watch", flags->watch, "Show it anew twice a second, until interrupted");
  flags->gateway.add_to(*command);
  command->footer("Example: tidal status --turbine 7 --watch");
  command->callback([flags] {
    gateway::Terminal terminal = flags->gateway.open();
    const auto show = [&](const std::string& path, gateway::Page page) {
      if (flags->watch) terminal.watch(path, page);
      terminal.get(path, page);
    };
    if (flags->cluster) return show("/api/v1/cluster", gateway::cluster_page);
    if (flags->turbine) return show(gateway::turbine_path(*flags->turbine), gateway::turbine_page);
    show(gateway::status_path, gateway::array_page);
  });
}

}  // namespace tidal
