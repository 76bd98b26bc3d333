#include <cstdio>
#include <stdexcept>

#include "apps/cli/commands.hpp"
#include "client/terminal.hpp"
#include "core/base/errors.hpp"
#include "os/this_build.hpp"

namespace tidal {
namespace {

constexpr int exit_failure = 1;
constexpr int exit_bad_input = 2;

int print_error(const std::exception& error, int status) {
  clear_progress();
  (void)std::fprintf(stderr, "tidal: %s\n", pasteable(error.what()).c_str());
  return status;
}

// Short output is only written now, and may be all that the caller wanted, such as a new token.
int status_after_output(int status) {
  if ((std::fflush(stdout) == 0 && std::ferror(stdout) == 0) || status != 0) return status;
  throw std::runtime_error(
      "the output could not be written, though the command was carried out; see to its disk");
}

int run_command_line(CLI::App& app, int argc, char** argv) {
  app.set_version_flag("--version", os::name_of(os::this_build()), "Print the version");
  app.require_subcommand(1);
  add_site_commands(app);
  add_up_command(app);
  add_host_command(app);
  add_monitoring_commands(app);
  add_recording_commands(app);
  add_shift_commands(app);
  add_report_command(app);
  add_order_commands(app);
  add_export_limit_command(app);
  add_lock_commands(app);
  add_account_commands(app);
  add_backup_commands(app);
  add_maintenance_commands(app);
  add_law_command(app);
  add_opcua_command(app);
  add_lab_commands(app);
  add_completion_command(app);
  app.footer(
      "Example: tidal status --turbine A07\n\n"
      "Every command has a --help of its own, with an example. The exit status is 0 for "
      "success, 1 for a failure, and 2 for bad input.");
  const CLI::Option* parse_only =
      app.add_flag("--parse-only")
          ->description("Check how the command is written, and do not run it");
  const std::vector<std::string> words{argv, argv + argc};
  app.parse_complete_callback([&app, words, parse_only] {
    refuse_values_of_flags(app, words);
    if (parse_only->count() > 0) throw CLI::Success{};
  });
  finish_command_tree(app);

  if (words.size() == 3 && words[1] == "--complete") {
    print_completions(app, words[2]);
    return 0;
  }
  complete_hints_with(std::bind_front(command_like_this_run, std::cref(app), words.at(0)));
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& failure) {
    return failure.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : exit_bad_input;  // --help and --version end this way too
  }
}

}  // namespace
}  // namespace tidal

int main(int argc, char** argv) {
  // This outlives any error, because the hints in its message are made from it.
  std::optional<CLI::App> app;
  try {
    app.emplace("Time-triggered, replicated control of a tidal turbine array.", "tidal");
    return tidal::status_after_output(tidal::run_command_line(*app, argc, argv));
  } catch (const tidal::InputError& error) {
    return tidal::print_error(error, tidal::exit_bad_input);
  } catch (const std::exception& error) {
    return tidal::print_error(error, tidal::exit_failure);
  }
}
