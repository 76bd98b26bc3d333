#include "turbine/setup/declarations.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <set>

#include "config/signal_sections.hpp"
#include "config/type_sections.hpp"
#include "turbine/setup/protection.hpp"
#include "turbine/setup/stop_classes.hpp"

namespace tidal {
namespace {

constexpr Duration longest_stale = 60s;  // a Measurement's age holds a little more

// A unit in which a device may give a standard signal.
struct KnownUnit {
  std::string_view standard;
  std::string_view name;
  double in_standard;
};

constexpr std::array<KnownUnit, 11> known_units{{
    {"m/s", "m/s", 1},
    {"m/s", "kn", 1852.0 / 3600},
    {"rad/s", "rad/s", 1},
    {"rad/s", "rpm", std::numbers::pi / 30},
    {"deg", "deg", 1},
    {"deg", "rad", 180 / std::numbers::pi},
    {"Nm", "Nm", 1},
    {"Nm", "kNm", 1e3},
    {"W", "W", 1},
    {"W", "kW", 1e3},
    {"W", "MW", 1e6},
}};

// Puts a standard signal in the section's unit. Returns the size of that unit in the standard one.
double convert_unit(TomlTable& section, SignalScale& signal) {
  const std::string typed = section.text("unit", signal.unit);
  if (spells_unit(typed, signal.unit)) return 1;
  std::vector<std::string_view> choices;
  for (const KnownUnit& unit : known_units) {
    if (unit.standard != signal.unit) continue;
    choices.push_back(unit.name);
    if (!spells_unit(typed, unit.name)) continue;
    signal = {signal.name, std::string{unit.name}, signal.counts_per_unit * unit.in_standard,
              signal.min / unit.in_standard, signal.max / unit.in_standard};
    return unit.in_standard;
  }
  if (choices.empty()) section.refuse("unit", fmt::format("must go: {} has none", signal.name));
  section.refuse("unit", fmt::format("of {} must be one of \"{}\"", signal.name,
                                     fmt::join(choices, "\", \"")));
}

// Returns what convert_unit does, or 1 for an owner's signal.
double read_scale(TomlTable& section, SignalScale& signal, bool is_standard) {
  if (!is_standard) {
    read_declared_scale(section, signal);
    // A signal with no unit is a count or a word of flags, in which every bit matters.
    if (signal.unit.empty() && signal.counts_per_unit < 1) {
      section.refuse("max", fmt::format("would round {} to steps of {:g}: narrow its range, or map "
                                        "it as two of 16 bits",
                                        signal.name, signal.from_counts(1)));
    }
    return 1;
  }
  const double unit_size = convert_unit(section, signal);
  const double most = (INT32_MAX - 1) / signal.counts_per_unit;
  signal.min = section.number("min", -most, most, signal.min);
  signal.max = section.number("max", -most, most, signal.max);
  require_a_range(section, signal);
  return unit_size;
}

Duration usual_stale_after(Duration update, Duration poll) {
  return std::max({least_patience, 3 * update, 3 * poll});
}

void read_fault(TomlTable& section, TurbineFault& fault, Duration poll) {
  fault.stale_after = read_milliseconds(section, "stale_after_ms", 2 * poll, longest_stale,
                                        usual_stale_after(0ns, poll));
  fault.stop_class = read_stop_class(section, fault.name, fault.name == overspeed_switch_name);
}

void read_input(TomlTable& section, InputSignal& input, bool is_standard, Duration poll) {
  const double unit_size = read_scale(section, input, is_standard);
  if (input.max_change_per_s) *input.max_change_per_s /= unit_size;
  if (section.has("max_change_per_s")) {
    input.max_change_per_s = section.number("max_change_per_s", 1e-9, largest_signal_value);
  }
  input.update = read_milliseconds(section, "update_ms", 1ms, longest_stale / 3, input.update);
  input.stale_after = read_milliseconds(section, "stale_after_ms", 2 * poll, longest_stale,
                                        usual_stale_after(input.update, poll));
  // A library is not called while an input that has a DISCON record is bad.
  input.stop_class =
      read_stop_class(section, input.name, is_standard || required_unit(input.name).has_value());
}

void read_stuck_after(TomlTable& section, InputSignal& input, Duration poll) {
  const Duration least_stuck = 3 * std::max(input.update, poll);
  if (input.stuck_after != 0ns) input.stuck_after = std::max(input.stuck_after, least_stuck);
  input.stuck_after = read_milliseconds(section, "stuck_after_ms", 0ns, 24h, input.stuck_after);
  if (input.stuck_after != 0ns && input.stuck_after < least_stuck) {
    section.refuse("stuck_after_ms",
                   fmt::format("must be 0, or at least three updates: {:g}", in_ms(least_stuck)));
  }
}

void read_output(TomlTable& section, OutputSignal& output, bool is_standard) {
  const double unit_size = read_scale(section, output, is_standard);
  // A degree of slack lets an owner round the value in radians.
  if (output.name == "pitch_demand" && output.max * unit_size < Ratings::feathered_deg - 1) {
    section.refuse("max",
                   fmt::format("must be at least {:g}, so that a stop can feather the blades",
                               Ratings::feathered_deg / unit_size));
  }
  if (output.safe) output.safe = std::clamp(*output.safe / unit_size, output.min, output.max);
  if (is_blade_demand(output.name)) output.safe = Ratings::feathered_deg;
  if (!section.has("safe")) return;
  const double safe = output.safe.emplace(section.number("safe", output.min, output.max));
  const double in_a_stop = output.from_counts(output.to_counts(safe));
  if (!is_standard && std::fabs(in_a_stop - safe) > 1e-12 * std::fabs(safe)) {
    section.refuse("safe", fmt::format("would be written as {}: give a multiple of {:g}", in_a_stop,
                                       output.from_counts(1)));
  }
}

template <typename Signal>
std::size_t index_of(const std::vector<Signal>& signals, const std::string& name) {
  return std::find_if(signals.begin(), signals.end(),
                      [&](const Signal& signal) { return signal.name == name; }) -
         signals.begin();
}

// This needs the other input's unit, so it is read once every input is known.
void read_cross_check(TomlTable& section, std::vector<InputSignal>& inputs, std::size_t index) {
  const bool has_amount = section.has("moves_by");
  if (!section.has("moves_with") && !has_amount) return;
  const std::size_t other = index_of(inputs, read_signal_name(section, "moves_with"));
  if (other == inputs.size() || other == index) {
    section.refuse("moves_with", "must be the name of another input");
  }
  if (inputs[index].stuck_after == 0ns) section.refuse("moves_with", "needs `stuck_after_ms`");
  const double by = section.number("moves_by", inputs[other].from_counts(1),
                                   inputs[other].max - inputs[other].min);
  inputs[index].cross_checks = {{.other = other, .counts = inputs[other].to_counts(by)}};
}

// Matches the sections of one kind to `signals`, and adds a signal for each new name. `taken` has
// the names that a new signal may not have.
template <typename Signal>
std::vector<std::optional<TomlTable>> match_sections(std::vector<TomlTable> sections,
                                                     std::vector<Signal>& signals, std::size_t most,
                                                     std::set<std::string>& taken) {
  std::vector<std::optional<TomlTable>> matched(signals.size());
  for (TomlTable& section : sections) {
    const std::string name = read_signal_name(section, "name");
    const std::size_t index = index_of(signals, name);
    if (index < signals.size() ? matched[index].has_value() : !taken.insert(name).second) {
      section.refuse("name", fmt::format("is {}, as is another signal's: give each its own", name));
    }
    if (index == most) section.refuse("", fmt::format("is one too many: the most is {}", most));
    if (index == signals.size()) {
      signals.emplace_back().name = name;
      matched.emplace_back();
    }
    matched[index] = section;
  }
  return matched;
}

void read_protection(TomlTable& root, SignalDeclarations& declared, Duration poll) {
  SignalSet& signals = declared.signals;
  // A Modbus map that lacks this section is refused for lacking its address.
  if (std::optional<TomlTable>& first = declared.channel_sections[standard_input::rotor_speed]) {
    read_speed_keys(*first, signals.inputs[standard_input::rotor_speed], signals.ratings, poll);
  }
  TomlTable second = root.table(second_speed_name);
  read_input(second, signals.second_speed, true, poll);
  read_speed_keys(second, signals.second_speed, signals.ratings, poll);

  TomlTable overspeed = root.table(overspeed_switch_name);
  if (overspeed.has("inverted")) {
    overspeed.refuse(
        "inverted",
        "must go: wire the switch to read 0 once it has tripped, as a broken wire does");
  }
  read_fault(overspeed, signals.overspeed_switch, poll);
  declared.channel_sections.insert(declared.channel_sections.end(), {second, overspeed});
}

Ratings read_map_ratings(TomlTable section) {
  const Ratings ratings = read_ratings(section);
  // By default the laws have the gains for a quick drive, under which a slow one swings the rotor.
  if (!section.has("pitch_bandwidth_hz")) {
    section.refuse("pitch_bandwidth_hz",
                   "is missing: state the pitch drive's bandwidth here and in the site's config");
  }
  return ratings;
}

}  // namespace

Duration read_milliseconds(TomlTable& section, std::string_view key, Duration least, Duration most,
                           Duration fallback) {
  return 1ms * section.integer(key, least / 1ms, most / 1ms, fallback / 1ms);
}

SignalDeclarations read_declarations(TomlTable& root, Duration poll) {
  require_protection(root);
  const Ratings ratings = read_map_ratings(root.table("ratings"));
  SignalSet signals = standard_signals(ratings);
  std::set<std::string> taken{"heartbeat", "scan_counter"};
  for (const InputSignal& input : signals.inputs) taken.insert(input.name);
  for (const OutputSignal& output : signals.outputs) taken.insert(output.name);
  auto channels = match_sections(root.tables("input"), signals.inputs, max_input_signals, taken);
  auto outputs = match_sections(root.tables("output"), signals.outputs, max_output_signals, taken);
  auto faults = match_sections(root.tables("fault"), signals.faults, max_turbine_faults, taken);

  TomlTable empty = TomlTable::parse("", "");
  for (std::size_t index = 0; index < channels.size(); ++index) {
    TomlTable& section = channels[index] ? *channels[index] : empty;
    read_input(section, signals.inputs[index], index < standard_input::count, poll);
    read_stuck_after(section, signals.inputs[index], poll);
    read_thresholds(section, signals.inputs[index]);
  }
  for (std::size_t index = 0; index < channels.size(); ++index) {
    if (channels[index]) read_cross_check(*channels[index], signals.inputs, index);
  }
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    if (!outputs[index]) continue;
    read_output(*outputs[index], signals.outputs[index], index < standard_output::count);
  }
  for (std::size_t index = 0; index < faults.size(); ++index) {
    read_fault(*faults[index], signals.faults[index], poll);
    channels.push_back(faults[index]);
  }
  SignalDeclarations declared{std::move(signals), ratings, std::move(channels), std::move(outputs)};
  read_protection(root, declared, poll);
  return declared;
}

}  // namespace tidal
