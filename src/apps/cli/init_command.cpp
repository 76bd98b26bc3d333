#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/site/init.hpp"

namespace tidal {
namespace {

struct InitFlags {
  std::string site;
  SiteSketch sketch;
  bool json = false;
};

void add_sketch_flags(CLI::App& command, SiteSketch& sketch) {
  auto* turbines = command.add_option("--turbines", sketch.turbines, "For a new site: how many")
                       ->check(count_of_turbines());
  const auto add_machines = [&](const char* flag, std::vector<std::string>& to, const char* help) {
    return command.add_option(flag, to, help)->type_name("ADDRESS")->needs(turbines);
  };
  turbines->needs(add_machines("--hosts", sketch.hosts, "Three or more; ADDRESS:ZONE gives zones"));
  turbines->needs(add_machines("--plants", sketch.plants, "Where the turbines are simulated"));
  add_machines("--spares", sketch.spares, "Up to four more hosts, to take over from dead ones");
  add_machines("--gateways", sketch.gateways,
               "Up to four; they serve operators on these addresses");
  command.add_option("--data", sketch.data, "Where each machine saves setpoints and records")
      ->type_name("DIR")
      ->capture_default_str()
      ->needs(turbines);
}

void print(const WrittenSite& written, const InitFlags& flags) {
  if (flags.json) {
    const nlohmann::json json{{"machines", written.machines},
                              {"schedule_changed", written.schedule_changed}};
    return fmt::print("{}\n", json.dump(2));
  }
  fmt::print(
      "{0}/machines has a folder for each of {1} machines, to become its /etc/tidal.\n"
      "The rest of {0} opens the whole site: keep it off them, and keep a copy.\n",
      flags.site, written.machines.size());
  if (written.schedule_changed) {
    fmt::print(
        "The schedule has CHANGED. If the array is running, stop all of it before you deploy.\n");
  }
}

}  // namespace

void add_init_command(CLI::App& app) {
  auto flags = std::make_shared<InitFlags>();
  auto* command = app.add_subcommand("init", "Write a site's config and keys, and each machine's");
  command->add_option("site", flags->site, "The site's folder")->type_name("DIR")->required();
  add_sketch_flags(*command, flags->sketch);
  command->add_flag("--json", flags->json, "Print JSON");
  command->footer(
      "Example: tidal init site --turbines 12 --hosts 10.0.1.{1..6} --plants 10.0.9.1 --gateways "
      "10.0.8.{1,2}\n\n"
      "After editing DIR/array.toml, run it again with only DIR. It replaces no key.");
  command->callback([flags] {
    const bool is_new = flags->sketch.turbines > 0;
    print(init_site(flags->site, is_new ? std::optional{flags->sketch} : std::nullopt), *flags);
  });
}

}  // namespace tidal
