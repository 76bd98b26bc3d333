#include "turbine/setup/protection.hpp"

#include <fmt/format.h>

#include <cmath>

#include "config/signal_sections.hpp"
#include "core/base/errors.hpp"
#include "core/sensors/loop_contract.hpp"

namespace tidal {
namespace {

constexpr std::string_view speed_keys =
    "`update_ms` (how often the device measures it), `filter_ms` (its smoothing's time constant, "
    "or 0) and `step` (its resolution, in its unit)";

bool has_rotor_speed(TomlTable& root) {
  const std::string_view name = standard_inputs[standard_input::rotor_speed].name;
  for (TomlTable& section : root.tables("input")) {
    if (read_signal_name(section, "name") == name) return true;
  }
  return false;
}

void require_a_quick_speed(const TomlTable& section, const InputSignal& speed, Duration poll) {
  if (speed.name == second_speed_name) {
    if (speed.lag() <= loop_contract::longest_second_lag) return;
    section.refuse("update_ms",
                   fmt::format("and `filter_ms` come to {:g} ms, and the most is {:g}: measure "
                               "second_speed more often, or filter it less",
                               in_ms(speed.lag()), in_ms(loop_contract::longest_second_lag)));
  }
  const Duration loop = loop_contract::loop_time(speed, poll, 0ns);
  if (loop <= loop_contract::longest_loop) return;
  section.refuse("update_ms",
                 fmt::format("of rotor_speed, its `filter_ms` and twice `poll_ms` come to {:g} ms, "
                             "and with two writes the most is {:g}: measure the speed more often, "
                             "filter it less, or poll sooner",
                             in_ms(loop), in_ms(loop_contract::longest_loop)));
}

}  // namespace

void require_protection(TomlTable& root) {
  const bool is_modbus = root.has("modbus");
  std::vector<std::string> lacking;
  if (!root.has(second_speed_name)) {
    lacking.push_back(fmt::format(
        "[second_speed], for the rotor's speed from a sensor of its own such as the converter's, "
        "with {}{}",
        is_modbus ? "`address`, `type`, `scale`, " : "", speed_keys));
  }
  if (!root.has(overspeed_switch_name)) {
    lacking.push_back(fmt::format(
        "[overspeed_switch], for a hard-wired, latching switch that reads 0 once it has tripped{}",
        is_modbus ? ", with its `address`" : ""));
  }
  if (!is_modbus && !has_rotor_speed(root)) {
    lacking.push_back(fmt::format(R"([[input]] with name = "rotor_speed", {})", speed_keys));
  }
  if (lacking.empty()) return;
  if (!root.table("ratings").has("pitch_bandwidth_hz")) {
    lacking.emplace_back("the pitch drive's `pitch_bandwidth_hz` under [ratings]");
  }
  const std::string place = root.table(is_modbus ? "modbus" : "library").place();
  throw InputError{fmt::format(
      "{}: a real turbine needs two speeds and an overspeed switch, as turbine-map.md explains: "
      "add {}",
      place.substr(0, place.rfind(':')), fmt::join(lacking, "; and "))};
}

void read_speed_keys(TomlTable& section, InputSignal& speed, const Ratings& ratings,
                     Duration poll) {
  for (const char* key : {"update_ms", "filter_ms", "step"}) {
    if (section.has(key)) continue;
    section.refuse(key, fmt::format("is missing: give {} its {}", speed.name, speed_keys));
  }
  speed.filter = read_milliseconds(section, "filter_ms", 0ms, 1min, 0ms);
  require_a_quick_speed(section, speed, poll);

  speed.step = section.number("step", 0, largest_signal_value);
  const double share = speed.name == second_speed_name ? loop_contract::coarsest_second_step
                                                       : loop_contract::coarsest_first_step;
  const auto coarsest_counts = static_cast<std::int32_t>(std::ceil(share * ratings.speed_urad_s));
  if (speed.to_counts(speed.step) <= coarsest_counts) return;
  section.refuse(
      "step", fmt::format("of {} must be at most {:g}% of the rated speed, or {:.3g} "
                          "{}: have the device give it in finer steps",
                          speed.name, 100 * share, speed.from_counts(coarsest_counts), speed.unit));
}

}  // namespace tidal
