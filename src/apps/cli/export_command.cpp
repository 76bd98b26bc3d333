#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/progress_line.hpp"
#include "lab/check/export.hpp"

namespace tidal {
namespace {

void export_run(const std::string& run, bool json) {
  const RecordLosses losses = lab::export_csv(run, shown_progress());
  clear_progress();
  if (json) {
    const nlohmann::json printed{
        {"folder", run}, {"files_capped", losses.files_capped}, {"damage", losses.damage}};
    fmt::print("{}\n", printed.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  if (losses.files_capped > 0) {
    fmt::print(stderr, "tidal: a cap dropped the oldest {} files of records\n",
               losses.files_capped);
  }
  for (const std::string& damage : losses.damage) fmt::print(stderr, "tidal: {}\n", damage);
  fail_unless(losses.damage.empty());
}

}  // namespace

void add_export_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("export", "Write a finished run's records as CSV files");
  const CLI::Option* folder = command->add_option("DIR", "The run's folder")->required();
  const CLI::Option* json =
      command->add_flag("--json")->description("Print what the records lack, as JSON");
  command->footer(
      "Example: tidal export run && head run/commands.csv\n\nExits with 1 if records were lost, "
      "other than to their cap.");
  command->callback([=] { export_run(folder->as<std::string>(), json->as<bool>()); });
}

}  // namespace tidal
