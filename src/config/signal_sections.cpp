#include "config/signal_sections.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "core/schedule/ratings.hpp"

namespace tidal {
namespace {

std::vector<SignalScale> read_sections(TomlTable& root, std::string_view kind, std::size_t most,
                                       std::set<std::string>& taken,
                                       std::vector<SignalScale> signals) {
  for (TomlTable& section : root.tables(kind)) {
    if (signals.size() == most)
      section.refuse("", fmt::format("is one too many: the most is {}", most));
    SignalScale signal{read_signal_name(section, "name")};
    if (std::ranges::count(standard_inputs, signal.name, &KnownSignal::name) != 0 ||
        std::ranges::count(standard_output_names, signal.name) != 0) {
      section.refuse("name", fmt::format("is {}, which every turbine has: leave the section out",
                                         signal.name));
    }
    if (!taken.insert(signal.name).second) {
      section.refuse("name",
                     fmt::format("is {}, as is another signal's: give each its own", signal.name));
    }
    if (kind != "fault") read_declared_scale(section, signal);
    section.refuse_other_keys();
    signals.push_back(signal);
  }
  return signals;
}

}  // namespace

SignalCatalog read_catalog(TomlTable& root, const SignalCatalog& inherited) {
  std::vector<SignalScale> faults;
  faults.reserve(inherited.faults.size());
  for (const std::string& name : inherited.faults) faults.push_back({name});
  std::set<std::string> taken;
  for (const auto& kind : {inherited.inputs, inherited.outputs, faults}) {
    for (const SignalScale& signal : kind) taken.insert(signal.name);
  }
  SignalCatalog catalog{read_sections(root, "input", max_input_signals - standard_input::count,
                                      taken, inherited.inputs),
                        read_sections(root, "output", max_output_signals - standard_output::count,
                                      taken, inherited.outputs)};
  for (const SignalScale& fault : read_sections(root, "fault", max_turbine_faults, taken, faults)) {
    catalog.faults.push_back(fault.name);
  }
  return catalog;
}

std::string to_toml(const SignalCatalog& catalog, std::string_view within) {
  std::string text;
  const auto add = [&](std::string_view kind, const SignalScale& signal) {
    text += fmt::format("\n[[{}{}]]\nname = \"{}\"\nunit = {}\nmin = {}\nmax = {}\n", within, kind,
                        signal.name, nlohmann::json(signal.unit).dump(), signal.min, signal.max);
  };
  for (const SignalScale& input : catalog.inputs) add("input", input);
  for (const SignalScale& output : catalog.outputs) add("output", output);
  for (const std::string& fault : catalog.faults)
    text += fmt::format("\n[[{}fault]]\nname = \"{}\"\n", within, fault);
  return text;
}

std::string read_signal_name(TomlTable& section, std::string_view key) {
  std::string name = folded_word(section.text(key));
  std::replace_if(
      name.begin(), name.end(), [](char letter) { return letter == ' ' || letter == '-'; }, '_');
  if (name.empty() || name.size() > 40 ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string::npos) {
    section.refuse(key, "must be 1 to 40 of the letters a to z, digits and underscores");
  }
  return name;
}

bool spells_unit(std::string_view typed, std::string_view unit) {
  constexpr auto other_spellings = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"kn", "knots"}, {"rpm", "1/min"}, {"deg", "°"}, {"Nm", "N·m"}, {"kNm", "kN·m"}});
  const std::string word = folded_word(typed);
  return word == folded(unit) || std::ranges::any_of(other_spellings, [&](const auto& other) {
           return other.first == unit && word == folded(other.second);
         });
}

void read_declared_scale(TomlTable& section, SignalScale& signal) {
  if (!section.has("unit") || !section.has("min") || !section.has("max")) {
    section.refuse("name", fmt::format("is {}, which is not a standard signal: correct it, or "
                                       "give `unit`, `min` and `max`",
                                       signal.name));
  }
  const std::string unit = section.text("unit");
  if (const std::size_t first = unit.find_first_not_of(' '); first != std::string::npos) {
    signal.unit = unit.substr(first, unit.find_last_not_of(' ') + 1 - first);
  }
  if (signal.unit.find_first_of(",\"\r\n") !=
      std::string::npos) {  // it heads a column in CSV files
    section.refuse("unit", "must have no comma, quotation mark or line break");
  }
  if (const auto required = required_unit(signal.name)) {
    if (!spells_unit(signal.unit, *required)) {
      section.refuse("unit", fmt::format("of {} must be \"{}\": convert it with `scale` in the map",
                                         signal.name, *required));
    }
    signal.unit = *required;
  }
  signal.min = section.number("min", -largest_signal_value, largest_signal_value);
  signal.max = section.number("max", -largest_signal_value, largest_signal_value);
  signal.counts_per_unit = counts_per_unit_for(signal.min, signal.max);
  require_a_range(section, signal);
}

void require_a_range(const TomlTable& section, const SignalScale& signal) {
  if (signal.to_counts(signal.min) >= signal.to_counts(signal.max)) {
    section.refuse("max", fmt::format("must be above `min`, which is {:g}", signal.min));
  }
  if (is_blade_demand(signal.name) && signal.max < Ratings::feathered_deg) {
    section.refuse("max", fmt::format("must be at least {:g}, so that a stop can feather the blade",
                                      Ratings::feathered_deg));
  }
}

}  // namespace tidal
