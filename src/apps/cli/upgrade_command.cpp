#include "apps/cli/commands.hpp"
#include "apps/cli/operator_flags.hpp"
#include "config/config.hpp"
#include "core/schedule/plan.hpp"
#include "gateway/maintenance/rollout.hpp"
#include "os/supervisor/launch.hpp"
#include "os/this_build.hpp"

namespace tidal {

void add_raise_format_command(CLI::App& app) {
  const auto flags = std::make_shared<GatewayFlags>();
  CLI::App* command = app.add_subcommand(
      "raise-format", "End an upgrade: move every unit to this build's format, for good");
  flags->add_to(*command);
  command->footer(
      "Example: tidal raise-format\n\n"
      "After this the older build can no longer serve. Exits with 1 unless every unit is in the "
      "format; it is safe to repeat.");
  command->callback([flags] {
    gateway::Engineer engineer{flags->access(), flags->output()};
    fail_unless(engineer.raise_format(os::these_formats().newest));
  });
}

void add_upgrade_command(CLI::App& app) {
  struct Flags {
    GatewayFlags gateway;
    std::filesystem::path config;
    gateway::RolloutOptions options;
    std::uint16_t timeout_s = 60;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* command =
      app.add_subcommand("upgrade", "Move a running array to this build, one machine at a time");
  command->add_option("--config", flags->config, "The array's TOML file")->required();
  auto* action = command->add_option_group("Action");
  action->add_flag("--check")->description(
      "Only say whether this build can serve beside the array");
  action
      ->add_option("--restart", flags->options.restart,
                   "A shell command that restarts one machine's service on this build. It is given "
                   "TIDAL_ROLE (host or gateway), TIDAL_INDEX and TIDAL_ADDRESS")
      ->type_name("COMMAND");
  action->require_option(1);
  command->add_flag("--all", flags->options.even_if_current,
                    "Also restart what runs this build already, as for a new config");
  command->add_option("--timeout", flags->timeout_s, "How long a machine may take to be whole")
      ->type_name("SECONDS")
      ->capture_default_str();
  flags->gateway.add_to(*command);
  command->footer(
      "Example: tidal upgrade --config site/array.toml --check\n\n"
      "Run the `tidal` of the build that you want: the new one to upgrade, the old one to roll "
      "back. Exits with 1 if the build is refused, or at the first trouble.");
  command->callback([flags] {
    flags->options.patience = flags->timeout_s * 1s;
    const auto candidate =
        gateway::candidate_in(os::own_folder(), plan(read_config(flags->config).array));
    fail_unless(gateway::roll_out(candidate, flags->options, flags->gateway.access(),
                                  flags->gateway.output()));
  });
}

}  // namespace tidal
