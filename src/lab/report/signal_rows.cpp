#include "lab/report/signal_rows.hpp"

#include <fmt/compile.h>
#include <fmt/format.h>

#include "record/input_health.hpp"

namespace tidal::lab {
namespace {

void put(std::string& text, const auto& cell) {
  fmt::format_to(std::back_inserter(text), FMT_COMPILE(",{}"), cell);
}

// Adds the columns that are not there yet.
std::vector<std::optional<std::size_t>> place(std::span<const SignalScale> signals,
                                              std::vector<std::string>& headings) {
  std::vector<std::optional<std::size_t>> positions(headings.size());
  for (std::size_t position = 0; position < signals.size(); ++position) {
    const std::string heading = heading_of(signals[position]);
    const auto column = std::ranges::find(headings, heading) - headings.begin();
    if (column == std::ssize(headings)) headings.push_back(heading);
    positions.resize(headings.size());
    positions[column] = position;
  }
  return positions;
}

}  // namespace

SignalRows::SignalRows(const RunInfo& info) : types_(info) {
  for (const auto& [tag, type] : types_.all()) {
    SignalPositions& its = positions_[&type];
    for (std::size_t index = 0; index < type.signals.all_inputs(); ++index)
      its.scales.push_back(type.signals.input(index));
    its.inputs = place(its.scales, input_headings_);
    its.outputs = place(type.signals.outputs, output_headings_);
  }
  for (auto& [type, its] : positions_) {
    its.inputs.resize(input_headings_.size());
    its.outputs.resize(output_headings_.size());
  }
}

std::string SignalRows::header() const {
  std::string text = "turbine,cycle";
  for (const std::string& heading : input_headings_) put(text, heading);
  text += ",pitch_demand (deg),torque_demand (Nm),brake";
  for (const std::string& heading : output_headings_) put(text, heading);
  return text + ",not_good,oldest_ms";
}

std::optional<std::string> SignalRows::add(const Entry& entry) {
  if (!entry.node.is_turbine()) return std::nullopt;
  OpenRow& row = open_[entry.node.unit];
  std::optional<std::string> completed;
  if (const auto* sample = std::get_if<SampleRecord>(&entry.record)) {
    if (row.cycle != Cycle{}) completed = text_of(entry.node.unit, row);
    row = {sample->cycle, sample->sensors, sample->type};
  } else if (const auto* measured = std::get_if<MeasurementsRecord>(&entry.record)) {
    measured->add_to(row.measurements, row.cycle);
  } else if (const auto* command = std::get_if<CommandRecord>(&entry.record)) {
    const bool is_obeyed =
        command->verdict == Verdict::accepted && command->kind == CommandKind::control;
    if (is_obeyed && command->cycle == row.cycle) row.obeyed = command->actuation;
  }
  return completed;
}

std::string SignalRows::text_of(TurbineId turbine, const OpenRow& row) const {
  const TurbineType& type = types_.of(row.type);
  const SignalPositions& its = positions_.at(&type);
  const Sensors& sensors = row.sensors;
  const std::array standard{sensors.flow_mm_s, sensors.rotor_speed_urad_s, sensors.pitch_mdeg,
                            sensors.torque_nm, sensors.power_w};
  std::string text = fmt::format("{},{}", turbine, row.cycle.value);
  std::vector<std::string> suspects;
  for (const std::optional<std::size_t>& position : its.inputs) {
    if (!position) {
      put(text, "");
      continue;
    }
    const auto index = static_cast<unsigned>(*position);
    const SignalScale& input = its.scales[index];
    if (index < row.measurements.count()) {
      const Measurement each = row.measurements[index];
      each.has_value() ? put(text, input.from_counts(each.counts)) : put(text, "");
    } else if (index < standard.size()) {
      put(text, input.from_counts(standard[index]));
      if (sensors.is_suspect(index)) suspects.push_back(input.name);
    } else {
      put(text, "");
    }
  }
  const Actuation obeyed = row.obeyed.value_or(Actuation{});
  text += row.obeyed
              ? fmt::format(",{},{},{:d}", obeyed.pitch_mdeg / 1e3, obeyed.torque_nm, obeyed.brake)
              : ",,,";
  for (const std::optional<std::size_t>& index : its.outputs) {
    const std::optional<std::int32_t> counts = index ? obeyed.further.at(*index) : std::nullopt;
    counts ? put(text, type.signals.outputs[index.value_or(0)].from_counts(*counts))
           : put(text, "");
  }
  if (row.measurements.empty()) return text + fmt::format(",{},", fmt::join(suspects, " "));
  const InputHealth health = health_of(row.measurements, type.signals);
  return text + fmt::format(",{},{}", health.not_good, health.oldest_ms);
}

}  // namespace tidal::lab
