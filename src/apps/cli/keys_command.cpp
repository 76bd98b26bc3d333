#include <fmt/core.h>

#include "apps/cli/commands.hpp"
#include "config/config.hpp"
#include "core/schedule/plan.hpp"
#include "os/supervisor/keyrings.hpp"

namespace tidal {
namespace {

std::string_view meaning_of(os::Rotation rotation) {
  switch (rotation) {
    case os::Rotation::accepting_next: return "Step 1 of 3: they also accept a new key.";
    case os::Rotation::accepting_last: return "Step 2 of 3: they use the new key.";
    case os::Rotation::none: break;
  }
  return "They accept one key, and no other.";
}

Schedule schedule_of(const std::filesystem::path& site) {
  return plan(read_config(site / "array.toml").array);
}

void write(const std::filesystem::path& site, bool rotate) {
  const Schedule schedule = schedule_of(site);
  const std::filesystem::path file = site / os::site_key_file_name;
  // A site whose key has been lost must not be given another by accident.
  const bool is_new = !std::filesystem::exists(site / "machines");
  os::SiteKeys keys = is_new ? os::SiteKeys::read_or_draw(file) : os::SiteKeys::read(file);
  if (rotate) {
    keys.rotate();
    keys.write(file);  // first, so that no keyring holds a key that a crash could lose
  }
  os::write_keyrings(site, schedule, keys);
  fmt::print("Wrote the keyrings in {}. {}\nCopy each to its machine, and reload Tidal there{}.\n",
             (site / "machines").string(), meaning_of(keys.rotation),
             keys.rotation == os::Rotation::none ? "" : "; then run `tidal keys rotate`");
}

void print_charter(const std::filesystem::path& site, TurbineId turbine) {
  const Schedule schedule = schedule_of(site);
  const auto keys = os::SiteKeys::read(site / os::site_key_file_name);
  fmt::print("{}\n", os::turbine_charter_json(turbine, schedule, keys));
}

}  // namespace

void add_keys_command(CLI::App& app) {
  auto site = std::make_shared<std::filesystem::path>();
  auto turbine = std::make_shared<TurbineId>();
  auto* keys = app.add_subcommand("keys", "Write each machine's keyring, or change the keys");
  keys->require_subcommand(1);
  keys->footer("Example: tidal keys rotate --dir site");
  const auto add = [&](const char* name, const char* description, const char* more_flags = "") {
    auto* command = keys->add_subcommand(name, description);
    command->add_option("--dir,--site", *site, "The folder that `tidal init` made")->required();
    return command->footer(fmt::format("Example: tidal keys {} --dir site{}", name, more_flags));
  };
  add("write", "Write the keyrings, as for a machine with a new address")->callback([site] {
    write(*site, /*rotate=*/false);
  });
  add("rotate", "Take the next of the three steps to a new key")->callback([site] {
    write(*site, /*rotate=*/true);
  });
  add("turbine", "Print the keys and timing of a real turbine", " --turbine 7 > charter.json")
      ->callback([site, turbine] { print_charter(*site, *turbine); })
      ->add_option("--turbine", *turbine, "Its number, counting from 0")
      ->required();
}

}  // namespace tidal
