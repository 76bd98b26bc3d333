#include <cstdio>
#include <exception>

#include "apps/cli/commands.hpp"
#include "core/base/errors.hpp"

namespace tidal {
namespace {

constexpr int exit_failure = 1;
constexpr int exit_bad_input = 2;

// By default, CLI11 answers a misspelt subcommand by saying that a subcommand is required.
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

int run_command_line(int argc, char** argv) {
  CLI::App app{"Time-triggered, replicated control of a tidal turbine array.", "tidal"};
  app.set_version_flag("--version", TIDAL_VERSION);
  app.failure_message(usage_error);
  app.require_subcommand(1);
  add_site_commands(app);
  add_up_command(app);
  add_host_command(app);
  add_monitoring_commands(app);
  add_shift_commands(app);
  add_order_commands(app);
  add_account_commands(app);
  add_backup_commands(app);
  add_maintenance_commands(app);
  add_law_command(app);
  add_lab_commands(app);
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& failure) {
    return failure.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : exit_bad_input;  // --help and --version end this way too
  }
}

int print_error(const std::exception& error, int status) {
  (void)std::fprintf(stderr, "tidal: %s\n", error.what());
  return status;
}

}  // namespace
}  // namespace tidal

int main(int argc, char** argv) {
  try {
    return tidal::run_command_line(argc, argv);
  } catch (const tidal::InputError& error) {
    return tidal::print_error(error, tidal::exit_bad_input);
  } catch (const std::exception& error) {
    return tidal::print_error(error, tidal::exit_failure);
  }
}
