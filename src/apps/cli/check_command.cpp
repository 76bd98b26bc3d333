#include "apps/cli/commands.hpp"
#include "apps/cli/progress_line.hpp"
#include "apps/cli/verdict.hpp"
#include "lab/check/check.hpp"

namespace tidal {

void add_check_command(CLI::App& app) {
  struct Flags {
    std::filesystem::path run;
    bool json = false;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* command = app.add_subcommand("check", "Check a finished run against P1 to P7");
  command->add_option("DIR", flags->run, "The run's folder")->required();
  add_verdict_flags(*command, flags->json, "tidal check run");
  command->callback([flags] {
    give_verdict(flags->run, lab::check_folder(flags->run, shown_progress()), {}, flags->json);
  });
}

}  // namespace tidal
