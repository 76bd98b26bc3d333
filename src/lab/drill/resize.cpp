#include "lab/drill/resize.hpp"

#include <cmath>

#include "lab/scenario/scenario_file.hpp"

namespace tidal::lab {
namespace {

void wrap_numbers(std::vector<Selector>& selectors, const ArraySize& array) {
  using Kind = Selector::Kind;
  for (Selector& selector : selectors) {
    if (selector.kind == Kind::zone) continue;
    selector.number %= static_cast<std::uint16_t>(population(selector.kind, array));
  }
}

void fit(ScenarioEvent& event, const Scenario& scenario) {
  wrap_numbers(event.target, scenario.array);
  if (auto* cut = std::get_if<verb::Cut>(&event.verb)) wrap_numbers(cut->from, scenario.array);
  if (auto* bad = std::get_if<verb::Degrade>(&event.verb)) wrap_numbers(bad->from, scenario.array);
  while (event.times > 0 && event.at + event.every * (event.times - 1) >= scenario.duration) {
    --event.times;
  }
}

}  // namespace

Scenario resized(Scenario scenario, const Resize& resize) {
  ArraySize& array = scenario.array;
  const double scale = 1.0 * resize.turbines.value_or(array.turbines) / array.turbines;
  array.turbines = resize.turbines.value_or(array.turbines);
  array.hosts = resize.hosts.value_or(array.hosts);
  if (resize.duration_s) scenario.duration = round<Duration>(*resize.duration_s * 1s);

  Operators& operators = scenario.operators;
  operators.count = static_cast<std::uint16_t>(std::ceil(operators.count * scale));
  operators.setpoints_per_s *= scale;

  for (ScenarioEvent& event : scenario.events) fit(event, scenario);
  std::erase_if(scenario.events, [](const ScenarioEvent& event) { return event.times == 0; });
  scenario.expectations.clear();

  // The parser knows what else a scenario must satisfy.
  return parse_scenario(to_toml(scenario), "the resized scenario");
}

}  // namespace tidal::lab
