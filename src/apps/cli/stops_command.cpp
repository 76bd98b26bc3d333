#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/cli/operator_flags.hpp"
#include "gateway/terminal/watch_pages.hpp"

namespace tidal {

void add_stops_command(CLI::App& app) {
  struct Flags {
    GatewayFlags gateway;
    std::optional<TurbineId> turbine;
    std::optional<std::string> id;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* command =
      app.add_subcommand("stops", "List safe stops, or export the cycles around one");
  auto* turbine =
      add_index_option(*command, "--turbine", flags->turbine, "List only this turbine's");
  command->add_option("--export", flags->id, "Print this stop's cycles as CSV")
      ->type_name("ID")
      ->excludes(turbine);
  flags->gateway.add_to(*command);
  command->footer("Example: tidal stops --export 7-51234 > stop.csv");
  command->callback([flags] {
    gateway::Terminal terminal = flags->gateway.open();
    const std::string stops = "/api/v1/stops";
    if (flags->id) return terminal.get_csv(stops + '/' + gateway::percent_encoded(*flags->id));
    terminal.get(flags->turbine ? stops + "?turbine=" + std::to_string(*flags->turbine) : stops,
                 gateway::stops_page);
  });
}

}  // namespace tidal
