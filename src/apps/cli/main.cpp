#include <cstdio>
#include <exception>

#include "apps/cli/commands.hpp"
#include "core/base/errors.hpp"

namespace tidal {
namespace {

constexpr int failure = 1;
constexpr int bad_input = 2;

void add_commands(CLI::App& app) {
  app.require_subcommand(1);

  // Planning an array.
  add_plan_command(app);
  add_init_command(app);
  add_doctor_command(app);
  add_keys_command(app);

  // Running it.
  add_up_command(app);
  add_host_command(app);

  // Operating it.
  add_status_command(app);
  add_alarms_command(app);
  add_history_command(app);
  add_stops_command(app);
  add_set_command(app);
  add_curtail_command(app);
  add_restart_command(app);
  add_parameters_command(app);
  add_reform_command(app);
  add_demo_command(app);

  // Saying who may, and who did.
  add_account_commands(app);
  add_audit_command(app);

  // Maintaining it.
  add_backup_commands(app);
  add_drain_commands(app);
  add_upgrade_command(app);
  add_stage_commands(app);
  add_law_command(app);
  add_raise_format_command(app);

  // Judging a run.
  add_check_command(app);
  add_export_command(app);

  // Simulating it.
  add_sim_command(app);
  add_campaign_command(app);
  add_sweep_command(app);

  // Drilling it.
  add_drill_command(app);
}

// Left to itself, the parser answers a misspelt subcommand by saying that one is required.
std::string usage_error(const CLI::App* app, const CLI::Error& error) {
  std::string command = app->get_name();
  while (!app->get_subcommands().empty()) {
    app = app->get_subcommands().front();
    command += ' ' + app->get_name();
  }
  const std::vector<std::string> unknown = app->remaining();
  return "tidal: " + (unknown.empty() ? error.what() : '"' + unknown.front() + "\" is unknown") +
         "; see `" + command + " --help`\n";
}

int run(int argc, char** argv) {
  CLI::App app{"Time-triggered, replicated control of a tidal turbine array.", "tidal"};
  app.set_version_flag("--version", TIDAL_VERSION);
  app.failure_message(usage_error);
  add_commands(app);
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& verdict) {
    return verdict.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : bad_input;  // --help and --version end this way too
  }
}

int complain(const std::exception& error, int status) {
  (void)std::fprintf(stderr, "tidal: %s\n", error.what());
  return status;
}

}  // namespace
}  // namespace tidal

int main(int argc, char** argv) {
  try {
    return tidal::run(argc, argv);
  } catch (const tidal::InputError& error) {
    return tidal::complain(error, tidal::bad_input);
  } catch (const std::exception& error) {
    return tidal::complain(error, tidal::failure);
  }
}
