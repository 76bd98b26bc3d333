#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/cli/operator_flags.hpp"

namespace tidal {

void add_curtail_command(CLI::App& app) {
  struct Flags {
    OrderFlags order;
    double percent = 0;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* command =
      app.add_subcommand("curtail", "Limit the power of every turbine, or of those named");
  command->add_option("percent,--percent", flags->percent, "Of rated power; 100 lifts the limit")
      ->check(number_within(0, 100))
      ->required();
  command->footer("Example: tidal curtail 60");
  flags->order.add_to(*command, OrderFlags::Unnamed::means_all);
  command->callback([flags] {
    flags->order.order(gateway::curtailment(flags->percent, flags->order.ratings()));
  });
}

}  // namespace tidal
