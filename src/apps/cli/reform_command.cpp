#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/cli/operator_flags.hpp"

namespace tidal {

void add_reform_command(CLI::App& app) {
  struct Flags {
    GatewayFlags gateway;
    TurbineId turbine = 0;
    Version seen;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* command = app.add_subcommand(
      "reform", "Let a held unit go on from setpoints that may not be the newest");
  add_index_option(*command, "--turbine", flags->turbine, "Whose unit")->required();
  command->add_option("--formation", flags->seen.generation.value, "As its hold shows")->required();
  command->add_option("--revision", flags->seen.revision.value, "Likewise")->required();
  flags->gateway.add_to(*command);
  command->footer(
      "Example: tidal reform --turbine 7 --formation 120345 --revision 18\n\n"
      "`tidal status --turbine N` shows the setpoints, and the command that takes them.");
  command->callback(
      [flags] { fail_unless(flags->gateway.open().reform(flags->turbine, flags->seen)); });
}

}  // namespace tidal
