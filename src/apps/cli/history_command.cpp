#include <fmt/format.h>

#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/cli/operator_flags.hpp"
#include "gateway/terminal/watch_pages.hpp"

namespace tidal {

void add_history_command(CLI::App& app) {
  struct Flags {
    GatewayFlags gateway;
    std::optional<TurbineId> turbine;
    double minutes = 10;
    int points = 20;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* command = app.add_subcommand("history", "Show the array's past, or one turbine's");
  add_index_option(*command, "--turbine", flags->turbine,
                   "This one, with its leader changes, missed cycles, setpoints and stops");
  command->add_option("--minutes", flags->minutes, "How far back")
      ->check(number_within(0.1, 60 * 24 * 31))
      ->capture_default_str();
  command->add_option("--points", flags->points, "The most rows of means")
      ->check(CLI::Range(1, 5'000))
      ->capture_default_str();
  flags->gateway.add_to(*command);
  command->footer("Example: tidal history --turbine 7 --minutes 60");
  command->callback([flags] {
    flags->gateway.open().get(
        fmt::format("{}/history?last_s={}&points={}",
                    flags->turbine ? gateway::turbine_path(*flags->turbine) : "/api/v1",
                    std::llround(flags->minutes * 60), flags->points),
        gateway::history_page);
  });
}

}  // namespace tidal
