#include <fmt/core.h>

#include <optional>

#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "config/config.hpp"
#include "config/describe.hpp"
#include "core/base/errors.hpp"
#include "core/schedule/loopback.hpp"
#include "core/schedule/plan.hpp"

namespace tidal {
namespace {

struct PlanFlags {
  std::optional<std::string> config;
  std::optional<TurbineId> turbines;
  HostId hosts = 0;
  HostId zones = 0;
  HostId spares = 0;
  bool json = false;
};

ArrayConfig array_of(const PlanFlags& flags) {
  if (flags.config) return read_config(*flags.config).array;
  if (flags.turbines) {
    return with_loopback_spares(loopback_config(*flags.turbines, flags.hosts, flags.zones),
                                flags.spares);
  }
  throw InputError{"nothing to plan: give --config FILE, or --turbines N and --hosts H"};
}

}  // namespace

void add_plan_command(CLI::App& app) {
  auto flags = std::make_shared<PlanFlags>();
  auto* command = app.add_subcommand("plan", "Compute, verify and print a schedule");
  auto* config = command->add_option("--config", flags->config, "The array's TOML file");
  auto* turbines = command->add_option("--turbines", flags->turbines, "Or: this many turbines")
                       ->check(count_of_turbines())
                       ->excludes(config);
  auto* hosts = command->add_option("--hosts", flags->hosts, "on this many hosts")
                    ->check(count_of_hosts())
                    ->needs(turbines);
  turbines->needs(hosts);
  command->add_option("--zones", flags->zones, "in this many zones")->needs(hosts);
  command->add_option("--spares", flags->spares, "with this many spare hosts more")->needs(hosts);
  command->add_flag("--json", flags->json, "Print JSON, with every unit");
  command->footer("Example: tidal plan --turbines 400 --hosts 40 --zones 3");
  command->callback([flags] {
    const Schedule schedule = plan(array_of(*flags));
    fmt::print("{}", flags->json ? describe_in_json(schedule) : describe(schedule));
  });
}

}  // namespace tidal
