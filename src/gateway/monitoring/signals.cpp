#include "gateway/monitoring/signals.hpp"

#include "gateway/monitoring/alarm_kinds.hpp"
#include "record/input_health.hpp"
#include "record/names.hpp"
#include "recording/columns.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;

bool are_close(Cycle one, Cycle other) {
  return std::abs(one - other) <= 2 * limits::report_period_cycles;
}

Json value_of(const SignalScale& input, const Measurement& measurement) {
  return recording::has_exact_value(measurement) ? Json(input.from_counts(measurement.counts))
                                                 : Json{};
}

Json value_of(const SignalScale& output, std::optional<std::int32_t> counts) {
  return counts ? Json(output.from_counts(*counts)) : Json{};
}

// During a stop the law goes on commanding, and the turbine does not follow it.
FurtherOutputs obeyed_outputs(const SignalValues& values, const TurbineView& view) {
  return is_obeyed(view.sample) ? values.outputs : FurtherOutputs{};
}

std::vector<DeclaredReading> declared_readings(const SignalValues& values, const TurbineView& view,
                                               const SignalCatalog& catalog) {
  std::vector<DeclaredReading> readings;
  readings.reserve(catalog.inputs.size() + catalog.outputs.size());
  for (std::size_t index = standard_input::count; const SignalScale& input : catalog.inputs) {
    const Measurement each = values.inputs[index++];
    readings.push_back({std::nullopt, each.quality});
    if (recording::has_exact_value(each)) readings.back().value = input.from_counts(each.counts);
  }
  const FurtherOutputs obeyed = obeyed_outputs(values, view);
  for (std::size_t index = 0; const SignalScale& output : catalog.outputs) {
    const std::optional<std::int32_t> counts = obeyed.at(index++);
    readings.push_back(counts
                           ? DeclaredReading{output.from_counts(*counts), MeasurementQuality::good}
                           : DeclaredReading{});
  }
  return readings;
}

}  // namespace

const SignalValues* LatestSignals::current(TurbineId turbine, const TurbineView& view) const {
  const auto found = latest_.find(turbine);
  const bool is_current = view.is_measured() && found != latest_.end() &&
                          are_close(found->second.cycle, view.sample.cycle);
  return is_current ? &found->second : nullptr;
}

FarmSignals LatestSignals::of_farm(std::span<const TurbineView> views,
                                   std::shared_ptr<const TurbineTypes> types) const {
  FarmSignals farm{std::move(types)};
  for (TurbineId turbine = 0; turbine < static_cast<TurbineId>(views.size()); ++turbine) {
    const TurbineView& view = views[turbine];
    const SignalCatalog& catalog = farm.types->of(turbine).signals;
    if ((catalog.inputs.empty() && catalog.outputs.empty()) || view.state == TurbineState::retired)
      continue;
    farm.turbines.push_back({turbine});
    if (const SignalValues* values = current(turbine, view))
      farm.turbines.back().readings = declared_readings(*values, view, catalog);
  }
  return farm;
}

// Three replicas' reports may overtake each other. But cycles also go back, if a turbine loses its
// disk. The view tells these apart, so the signals follow its sample.
void LatestSignals::observe(TurbineId turbine, const SignalValues& values, Cycle sampled) {
  SignalValues& latest = latest_[turbine];
  if (std::abs(values.cycle - sampled) <= std::abs(latest.cycle - sampled)) latest = values;
}

Json LatestSignals::json(TurbineId turbine, const TurbineView& view,
                         const SignalCatalog& catalog) const {
  Json json = Json::object();
  if (!view.is_measured()) return json;
  const Latch& latch = view.sample.feedback.latch;
  if (latch.needs_restart()) json["stop"]["advice"] = advice_on_stop(name_of(latch.cause));
  if (latch.needs_restart() && latch.is_harmless) json["stop"]["advice"] = advice_on_harmless_stop;
  const StopReason& warning = view.sample.feedback.warning;
  if (warning.rule != SensorRule::none) json["warning"] = describe(warning, catalog);
  const StopReason& reason = latch.reason;
  if (reason.rule != SensorRule::none) json["stop"]["reason"] = describe(reason, catalog);
  for (std::size_t index = 0; index < catalog.faults.size(); ++index) {
    if ((view.sample.feedback.faults.value >> index & 1U) == 0) continue;
    json["faults"].push_back(catalog.faults[index]);
  }

  const SignalValues* found = current(turbine, view);
  if (found == nullptr) return json;
  const SignalValues& values = *found;
  for (std::size_t index = 0; index < catalog.all_inputs(); ++index) {
    const SignalScale input = catalog.input(index);
    const Measurement measurement = values.inputs[index];
    json["inputs"].push_back({{"name", input.name},
                              {"unit", input.unit},
                              {"value", value_of(input, measurement)},
                              {"quality", name_of(measurement.quality)},
                              {"age_ms", measurement.age_ms}});
  }
  const FurtherOutputs obeyed = obeyed_outputs(values, view);
  for (std::size_t index = 0; const SignalScale& output : catalog.outputs) {
    json["outputs"].push_back({{"name", output.name},
                               {"unit", output.unit},
                               {"value", value_of(output, obeyed.at(index++))}});
  }
  return json;
}

Json recorded_json(const SignalValues& values, const SignalCatalog& catalog) {
  Json signals;
  for (std::size_t index = 0; index < catalog.all_inputs(); ++index) {
    const SignalScale input = catalog.input(index);
    signals[heading_of(input)] = value_of(input, values.inputs[index]);
  }
  for (std::size_t index = 0; const SignalScale& output : catalog.outputs) {
    signals[heading_of(output)] = value_of(output, values.outputs.at(index++));
  }
  const InputHealth health = health_of(values.inputs, catalog);
  return {{"signals", signals}, {"not_good", health.not_good}, {"oldest_ms", health.oldest_ms}};
}

}  // namespace tidal::gateway
