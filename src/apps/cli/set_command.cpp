#include <fmt/format.h>

#include <cmath>

#include "apps/cli/commands.hpp"
#include "apps/cli/operator_flags.hpp"
#include "core/control/arithmetic.hpp"

namespace tidal {
namespace {

struct SetFlags {
  OrderFlags order;
  std::optional<double> power_kw;
  std::optional<double> speed_rad_s;
  bool run = false;
  bool stop = false;
};

constexpr double w_per_kw = 1e3;
constexpr double urad_per_rad = 1e6;

std::optional<std::int32_t> scaled(const char* flag, std::optional<double> value, double factor,
                                   std::int32_t least, std::int32_t most) {
  if (!value) return std::nullopt;
  if (!is_between(*value, least / factor, most / factor)) {
    throw InputError(
        fmt::format("{}: give a number from {} to {}", flag, least / factor, most / factor));
  }
  return static_cast<std::int32_t>(std::lround(*value * factor));
}

Change change_of(const SetFlags& flags) {
  const Ratings rated = flags.power_kw || flags.speed_rad_s ? flags.order.ratings() : Ratings{};
  Change change{.power_limit_w = scaled("--power-kw", flags.power_kw, w_per_kw, 0, rated.power_w),
                .speed_limit_urad_s = scaled("--speed-rad-s", flags.speed_rad_s, urad_per_rad,
                                             rated.lowest_speed_urad_s, rated.speed_urad_s)};
  if (flags.run || flags.stop) change.run = flags.run;
  if (change == Change{}) throw InputError("give --power-kw, --speed-rad-s, --run or --stop");
  return change;
}

}  // namespace

void add_set_command(CLI::App& app) {
  const auto flags = std::make_shared<SetFlags>();
  CLI::App* command =
      app.add_subcommand("set", "Change setpoints; those not named stay as they are");
  command->add_option("--power-kw", flags->power_kw, "The most power to make, up to rated")
      ->type_name("NUMBER");
  command->add_option("--speed-rad-s", flags->speed_rad_s, "The fastest that the rotor may turn")
      ->type_name("NUMBER");
  auto* run = command->add_flag("--run", flags->run, "Generate whenever the flow allows");
  command->add_flag("--stop", flags->stop, "Feather and park, until --run")->excludes(run);
  command->footer("Example: tidal set --turbine 3,4,17 --power-kw 300");
  flags->order.add_to(*command, OrderFlags::Unnamed::is_an_error);
  flags->order.add_terms_to(*command);
  command->callback([flags] { flags->order.order(change_of(*flags)); });
}

}  // namespace tidal
