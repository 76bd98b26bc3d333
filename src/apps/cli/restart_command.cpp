#include "apps/cli/commands.hpp"
#include "apps/cli/operator_flags.hpp"

namespace tidal {

void add_restart_command(CLI::App& app) {
  struct Flags {
    OrderFlags order;
    Cycle stop = gateway::the_latched_stop;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* command = app.add_subcommand(
      "restart", "Acknowledge a safe stop and restart; running turbines are left alone");
  command->add_option("--stop", flags->stop.value, "Only the stop that began in this cycle")
      ->type_name("CYCLE")
      ->check(CLI::PositiveNumber.description(""));
  command->footer("Example: tidal restart --turbine 7");
  flags->order.add_to(*command, OrderFlags::Unnamed::is_an_error);
  command->callback([flags] { flags->order.order({.release_stop = flags->stop}); });
}

}  // namespace tidal
