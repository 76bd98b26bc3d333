#include "recording/columns.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>

#include "record/names.hpp"

namespace tidal::recording {
namespace {

constexpr std::array outcomes{"commanded", "deputy", "missed", "stopped"};
constexpr std::array replicas_heard{"", "0", "1", "0 1", "2", "0 2", "1 2", "0 1 2"};
constexpr std::string_view quality_suffix = ".quality";

// A turbine that declares no signals does not say what is wrong with one.
constexpr std::int64_t bad_quality = static_cast<std::int64_t>(MeasurementQuality::last) + 1;

template <typename Enum>
std::vector<std::string> words_of() {
  std::vector<std::string> words;
  for (int value = 0; value <= static_cast<int>(Enum::last); ++value)
    words.emplace_back(name_of(static_cast<Enum>(value)));
  return words;
}

std::size_t outcome_index(const BlackBoxEntry& entry) {
  if (entry.command) return entry.command->from_deputy ? 1 : 0;
  return entry.latch.is_set() && entry.latch.since < entry.cycle ? 3 : 2;
}

void append_standard_inputs(const Sensors& sensors, CycleRows& rows) {
  constexpr auto good = static_cast<std::int64_t>(MeasurementQuality::good);
  const std::array values{sensors.flow_mm_s, sensors.rotor_speed_urad_s, sensors.pitch_mdeg,
                          sensors.torque_nm, sensors.power_w};
  for (unsigned input = 0; input < values.size(); ++input)
    rows.append({{values[input], sensors.is_suspect(input) ? bad_quality : good}});
}

void append_inputs(const PackedMeasurements& inputs, std::size_t count, CycleRows& rows) {
  for (std::size_t input = 0; input < count; ++input) {
    const Measurement each = inputs[input];
    rows.append({{has_exact_value(each) ? each.counts : no_value,
                  static_cast<std::int64_t>(each.quality), each.age_ms}});
  }
}

void append_command(const std::optional<Obeyed>& command, CycleRows& rows) {
  if (!command) return rows.append({{no_value, no_value, no_value, no_value, no_value}});
  const StandardOutputs& demand = command->actuation;
  rows.append({{owner_of(command->epoch), static_cast<std::int64_t>(demand.mode), demand.pitch_mdeg,
                demand.torque_nm, demand.brake ? 1 : 0}});
}

}  // namespace

std::string_view outcome_of(const BlackBoxEntry& entry) { return outcomes[outcome_index(entry)]; }

RecordedColumns columns_of(const SignalCatalog& catalog) {
  std::vector<std::string> qualities = words_of<MeasurementQuality>();
  qualities.emplace_back("bad");
  RecordedColumns columns{{"cycle"}};
  for (std::size_t index = 0; index < catalog.all_inputs(); ++index) {
    const SignalScale input = catalog.input(index);
    columns.push_back({input.name, input.unit, input.counts_per_unit});
    columns.push_back({.name = input.name + std::string{quality_suffix}, .words = qualities});
    if (!catalog.empty()) columns.push_back({input.name + ".age", "ms"});
  }
  const auto output_name = [](std::size_t index) {
    return std::string{standard_output_names[index]};
  };
  columns.insert(
      columns.end(),
      {{.name = "unit.outcome", .words = {outcomes.begin(), outcomes.end()}},
       {.name = "unit.stop", .words = words_of<StopCause>()},
       {.name = "unit.replicas_heard", .words = {replicas_heard.begin(), replicas_heard.end()}},
       {"unit.leader"},
       {.name = "unit.mode", .words = words_of<Mode>()},
       {output_name(standard_output::pitch_demand), "deg", 1e3},
       {output_name(standard_output::torque_demand), "Nm"},
       {output_name(standard_output::brake)}});
  for (const SignalScale& output : catalog.outputs)
    columns.push_back({output.name, output.unit, output.counts_per_unit});
  static_assert(9 + 3 * max_input_signals + max_output_signals <= most_columns);
  return columns;
}

void append_row(const BlackBoxEntry& entry, const SignalValues* signals,
                const SignalCatalog& catalog, CycleRows& rows) {
  rows.cells.push_back(entry.cycle - Cycle{});
  if (signals == nullptr) {
    append_standard_inputs(entry.sensors, rows);
  } else {
    append_inputs(signals->inputs, catalog.all_inputs(), rows);
  }
  std::int64_t heard = 0;
  for (unsigned index = 0; index < replicas_per_unit; ++index)
    heard += entry.hears[index] ? 1U << index : 0;
  rows.append({{static_cast<std::int64_t>(outcome_index(entry)),
                static_cast<std::int64_t>(entry.latch.cause), heard}});
  append_command(entry.command, rows);
  for (std::size_t output = 0; signals != nullptr && output < catalog.outputs.size(); ++output) {
    const std::optional<std::int32_t> counts = signals->outputs.at(output);
    rows.cells.push_back(counts ? *counts : no_value);
  }
}

std::vector<std::size_t> choose_columns(const RecordedColumns& columns, std::string_view names) {
  std::vector<std::size_t> chosen{0};
  const auto choose = [&](const std::string& name) {
    const auto found =
        std::ranges::find(columns.begin() + 1, columns.end(), name, &RecordedColumn::name);
    const auto index = static_cast<std::size_t>(found - columns.begin());
    if (found != columns.end() && std::ranges::count(chosen, index) == 0) chosen.push_back(index);
    return found != columns.end();
  };
  std::vector<std::string> listed;
  if (!names.empty()) boost::split(listed, names, [](char letter) { return letter == ','; });
  for (const std::string& name : listed) {
    if (choose(name)) {
      choose(name + std::string{quality_suffix});
      continue;
    }
    std::vector<std::string_view> known;
    for (const RecordedColumn& column : std::span{columns}.subspan(1)) {
      if (!column.name.ends_with(quality_suffix) && !column.name.ends_with(".age"))
        known.push_back(column.name);
    }
    throw InputError(fmt::format("this turbine has no signal \"{:.40}\"; choose from {}", name,
                                 fmt::join(known, ", ")));
  }
  if (chosen.size() == 1) throw InputError("name at least one signal, such as rotor_speed");
  return chosen;
}

}  // namespace tidal::recording
