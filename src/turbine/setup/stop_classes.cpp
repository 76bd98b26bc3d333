#include "turbine/setup/stop_classes.hpp"

#include <fmt/format.h>

#include "config/signal_sections.hpp"

namespace tidal {
namespace {

constexpr std::array<std::string_view, 3> class_names{"warn", "stop", "trip"};

std::string key_of(const Threshold& threshold) {
  return fmt::format("{}_{}", class_names.at(static_cast<std::size_t>(threshold.stop_class)),
                     threshold.is_upper ? "above" : "below");
}

// The values that a threshold is compared with. The flow's have no sign.
std::pair<double, double> range_of(const InputSignal& input) {
  if (input.name != standard_inputs[standard_input::flow].name) return {input.min, input.max};
  return {0, std::max(-input.min, input.max)};
}

std::int32_t read_counts(TomlTable& section, const InputSignal& input, const std::string& key) {
  const double value = section.number(key, -largest_signal_value, largest_signal_value);
  const auto [least, most] = range_of(input);
  if (value <= least || value >= most) {
    section.refuse(key, fmt::format("must lie inside the range of {}, {:g} to {}, since a value "
                                    "outside that is taken for a broken sensor",
                                    input.name, least, with_unit(input, most)));
  }
  return input.to_counts(value);
}

// No restart could end a stop for such a threshold.
bool is_breached_when_parked(const InputSignal& input, const Threshold& threshold) {
  const auto* standard = std::ranges::find(standard_inputs, input.name, &KnownSignal::name);
  const auto index = standard - standard_inputs.data();
  if (index == standard_input::flow || index == standard_input::count) return false;
  const double parked =
      index == standard_input::pitch ? Ratings::feathered_deg * standard->counts_per_unit : 0;
  return threshold.is_upper ? parked > threshold.counts : parked < threshold.counts;
}

// `earlier` is of the same class or a milder one.
void require_order(const TomlTable& section, const Threshold& earlier, const Threshold& next) {
  const bool is_beyond =
      next.is_upper ? next.counts > earlier.counts : next.counts < earlier.counts;
  if (is_beyond) return;
  section.refuse(key_of(next), fmt::format("must be {} `{}`", next.is_upper ? "above" : "below",
                                           key_of(earlier)));
}

}  // namespace

StopClass read_stop_class(TomlTable& section, const std::string& name, bool is_needed) {
  const auto stop_class =
      static_cast<StopClass>(section.choice("class", {class_names.begin(), class_names.end()},
                                            static_cast<std::size_t>(StopClass::trip)));
  if (stop_class == StopClass::warn && is_needed) {
    section.refuse(
        "class",
        fmt::format(R"(must be "stop" or "trip": the turbine cannot run without {})", name));
  }
  return stop_class;
}

void read_thresholds(TomlTable& section, InputSignal& input) {
  for (const StopClass stop_class : {StopClass::warn, StopClass::stop, StopClass::trip}) {
    for (const bool is_upper : {true, false}) {
      Threshold threshold{stop_class, is_upper};
      const std::string key = key_of(threshold);
      if (!section.has(key)) continue;
      if (stop_class == StopClass::stop &&
          input.name == standard_inputs[standard_input::rotor_speed].name) {
        section.refuse(key,
                       "must be a trip or a warning: a rotor's speed never restarts by itself");
      }
      threshold.counts = read_counts(section, input, key);
      if (stop_class != StopClass::warn && is_breached_when_parked(input, threshold)) {
        section.refuse(key,
                       "is breached by a parked turbine, which could then never start: move "
                       "it, or make it a warning");
      }
      for (const Threshold& earlier : input.thresholds) require_order(section, earlier, threshold);
      input.thresholds.push_back(threshold);
    }
  }
}

}  // namespace tidal
