#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/site/stage_rollout.hpp"

namespace tidal {
namespace {

struct StageFlags {
  StageRequest request;
  StageOptions options;
  std::uint16_t timeout_s = 60;
};

void add_stage_flags(CLI::App& command, const std::shared_ptr<StageFlags>& flags,
                     const std::string& example) {
  command
      .add_option("--worst-pair", flags->request.worst_pair,
                  "Move more replicas, so that losing two hosts stops at most this many turbines")
      ->type_name("N")
      ->check(count_of_turbines());
  command.add_option("--dir", flags->options.folder, "The folder of `tidal up` or `tidal init`")
      ->type_name("DIR")
      ->default_val("run");
  command.add_flag("--check", flags->options.only_check, "Only print what would change");
  command
      .add_option("--reload", flags->options.reload,
                  "For a site: a shell command that gives one machine its folder, and reloads or "
                  "starts its services. It is given TIDAL_ADDRESS and TIDAL_FOLDER, and runs for "
                  "up to ten machines at once")
      ->type_name("COMMAND");
  command.add_option("--timeout", flags->timeout_s, "How long a step may go without progress")
      ->type_name("SECONDS")
      ->capture_default_str();
  command.footer("Example: " + example +
                 "\n\nIf it is interrupted, run it again. Exits with 1 at the first trouble, and "
                 "with 2 for a plan that is refused. The array runs on in either case.");
  command.callback([flags] {
    flags->options.patience = flags->timeout_s * 1s;
    fail_unless(roll_out_stage(flags->request, flags->options));
  });
}

void add_grow(CLI::App& app) {
  const auto flags = std::make_shared<StageFlags>();
  StageRequest& request = flags->request;
  CLI::App* command = app.add_subcommand("grow", "Add turbines and hosts to a running array");
  command->add_option("--turbines", request.turbines, "How many in all, with any retired ones")
      ->check(count_of_turbines());
  const auto add_machines = [&](const char* flag, std::vector<std::string>& to, const char* help) {
    command->add_option(flag, to, help)->type_name("ADDRESS");
  };
  add_machines("--hosts", request.hosts,
               "New hosts, as ADDRESS or ADDRESS:ZONE; or for `tidal up`, how many in all");
  add_machines("--spares", request.spares, "New spares, likewise");
  add_machines("--plants", request.plants, "New plants, for the new turbines");
  add_stage_flags(*command, flags, "tidal grow --dir run --turbines 400 --hosts 40");
}

void add_retire(CLI::App& app) {
  const auto flags = std::make_shared<StageFlags>();
  CLI::App* command = app.add_subcommand("retire", "Take turbines or hosts out of a running array");
  auto* choice = command->add_option_group("What to retire");
  const auto add_numbers = [&](const char* flag, std::vector<std::uint16_t>& to, const char* help) {
    add_index_option(*choice, flag, to, help)->delimiter(',')->allow_extra_args(false);
  };
  add_numbers("--turbine", flags->request.retired_turbines,
              "One turbine, or several like 3,4,17. Each is stopped first");
  add_numbers("--host", flags->request.retired_hosts, "Or hosts, dead or alive");
  choice->require_option(1);
  add_stage_flags(*command, flags, "tidal retire --dir run --host 7");
}

}  // namespace

void add_stage_commands(CLI::App& app) {
  add_grow(app);
  add_retire(app);
}

}  // namespace tidal
