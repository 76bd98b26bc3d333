#include "lab/scenario/scenario.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "core/control/law.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"

namespace tidal::lab {
namespace {

void wrap_numbers(std::vector<Selector>& selectors, const ArraySize& array) {
  using NodeKind = Selector::NodeKind;
  for (Selector& selector : selectors) {
    if (selector.kind == NodeKind::zone) continue;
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

std::string_view first_law(const Scenario& scenario) {
  return scenario.law ? ScenarioLaw::name : linked_laws().front().name;
}

Random random_for(const Scenario& scenario, RandomStream stream) {
  constexpr std::uint64_t first_stream = 0x5ce0'0000;
  return Random{scenario.seed}.stream(first_stream + static_cast<std::uint64_t>(stream));
}

Duration lead_in(const Scenario& scenario) {
  const Duration opening = 2 * scenario.timing.cycle;
  const auto is_early = [&](const ScenarioEvent& event) { return event.at < opening; };
  return std::ranges::any_of(scenario.events, is_early) ? opening : 0ns;
}

SeaState sea_of(const Scenario& scenario) {
  SeaState sea = scenario.sea;
  sea.seed = random_for(scenario, RandomStream::sea).next();
  return sea;
}

os::Crystal clock_error_of(const Scenario& scenario, NodeId node) {
  Random random = random_for(scenario, RandomStream::clocks).stream(node.unit).stream(node.index);
  const Clocks& clocks = scenario.clocks;
  os::Crystal crystal{.offset = Duration{random.below(clocks.offset.count() + 1)}};
  switch (clocks.pattern) {
    case DriftPattern::extremes:
      crystal.drift_ppm = random.chance(0.5) ? clocks.drift_ppm : -clocks.drift_ppm;
      break;
    case DriftPattern::uniform:
      crystal.drift_ppm = random.between(-clocks.drift_ppm, clocks.drift_ppm);
      break;
    case DriftPattern::wander:
      crystal.wander_ppm = clocks.drift_ppm;
      crystal.wander_period = 10s + std::chrono::milliseconds{random.below(20'000)};
      crystal.wander_phase = random.fraction();
      break;
  }
  return crystal;
}

ArrayConfig array_config(const Scenario& scenario) {
  const ArraySize& size = scenario.array;
  ArrayConfig config = loopback_config(size.turbines, size.hosts, size.zones, size.gateways);
  config.timing = scenario.timing;
  config.types = one_type(scenario.ratings, scenario.signals);
  config.spare_after = size.spare_after;
  config.turbines_per_station = size.turbines_per_station;
  config.turbines_per_controller = size.turbines_per_controller;
  if (size.networks > 1) config = with_second_loopback_network(std::move(config));
  return with_loopback_spares(std::move(config), size.spares);
}

bool is_stage(const ScenarioEvent& event) {
  return std::holds_alternative<verb::Grow>(event.verb) ||
         std::holds_alternative<verb::Retire>(event.verb);
}

std::vector<ArrayConfig> stage_configs(const Scenario& scenario) {
  std::vector<ArrayConfig> configs;
  for (const ScenarioEvent& event : scenario.events) {
    if (!is_stage(event)) continue;
    const ArrayConfig before = configs.empty() ? array_config(scenario) : configs.back();
    Stage stage;
    if (const auto* grow = std::get_if<verb::Grow>(&event.verb)) {
      stage.new_turbines = grow->new_turbines;
      stage.new_hosts = more_loopback_hosts(before, grow->new_hosts);
    }
    for (const Selector& retired : event.target) {
      const bool is_host = retired.kind == Selector::NodeKind::host;
      (is_host ? stage.retired_hosts : stage.retired_turbines).push_back(retired.number);
    }
    configs.push_back(with_stage(before, stage));
  }
  return configs;
}

ArrayConfig last_config(const Scenario& scenario) {
  const std::vector<ArrayConfig> stages = stage_configs(scenario);
  return stages.empty() ? array_config(scenario) : stages.back();
}

std::vector<Schedule> plans_up_to(const ArrayConfig& last) {
  std::vector<Schedule> plans{plan(after_stages(last, 0))};
  for (std::size_t stages = 1; stages <= last.earlier_stages.size(); ++stages) {
    ArrayConfig config = after_stages(last, stages);
    for (const bool in_progress : {true, false}) {
      config.stage_in_progress = in_progress;
      plans.push_back(plan(config));
    }
  }
  return plans;
}

Instances all_instances(const Scenario& scenario, const Schedule& first) {
  Instances instances = all_instances(first);
  for (const ArrayConfig& config : stage_configs(scenario)) {
    std::ranges::copy(all_instances(plan(config)), std::back_inserter(instances));
  }
  return as_set(std::move(instances));
}

ArraySize full_size(const Scenario& scenario) {
  ArraySize size = scenario.array;
  for (const ScenarioEvent& event : scenario.events) {
    const auto* grow = std::get_if<verb::Grow>(&event.verb);
    if (grow == nullptr) continue;
    size.turbines += grow->new_turbines;
    size.hosts += grow->new_hosts;
  }
  return size;
}

void require_known_figures(const Scenario& scenario, const nlohmann::json& any_report) {
  for (const Expectation& expected : scenario.expectations) {
    const auto figure = any_report.find(expected.figure);
    if (figure != any_report.end() && (figure->is_number() || figure->is_null())) continue;
    throw InputError(fmt::format(
        "[expect] names {}, which is no figure of report.json; docs/records.md lists them",
        expected.figure));
  }
}

std::vector<std::string> missed_expectations(const Scenario& scenario,
                                             const nlohmann::json& report) {
  std::vector<std::string> missed;
  for (const Expectation& expected : scenario.expectations) {
    const int horizon = scenario.timing.horizon_cycles;
    if (expected.horizon_cycles.value_or(horizon) != horizon) continue;
    const auto figure = report.find(expected.figure);
    if (figure == report.end() || !figure->is_number()) {
      missed.push_back(fmt::format("{} was not measured in this run, so [expect] cannot limit it",
                                   expected.figure));
    } else if (figure->get<double>() > expected.at_most) {
      missed.push_back(fmt::format("{} is {:g}, over the expected {:g}", expected.figure,
                                   figure->get<double>(), expected.at_most));
    }
  }
  return missed;
}

Scenario resized(Scenario scenario, const Resize& resize) {
  ArraySize& array = scenario.array;
  const double scale = 1.0 * resize.turbines.value_or(array.turbines) / array.turbines;
  array.turbines = resize.turbines.value_or(array.turbines);
  array.hosts = resize.hosts.value_or(array.hosts);
  if (resize.duration_s) scenario.duration = round<Duration>(*resize.duration_s * 1s);

  Operators& operators = scenario.operators;
  operators.count = static_cast<std::uint16_t>(std::ceil(operators.count * scale));
  operators.setpoints_per_s *= scale;

  for (ScenarioEvent& event : scenario.events) {
    fit(event, scenario);
    auto* limit = std::get_if<verb::ExportLimit>(&event.verb);
    if (limit != nullptr && limit->mw) *limit->mw *= scale;
    if (limit != nullptr && limit->ramp_mw_min) *limit->ramp_mw_min *= scale;
  }
  std::erase_if(scenario.events, [](const ScenarioEvent& event) { return event.times == 0; });
  scenario.expectations.clear();

  // The round trip applies the parser's checks to the new scenario.
  Scenario checked = parse_scenario(to_toml(scenario), "the resized scenario");
  checked.law = scenario.law;
  return checked;
}

}  // namespace tidal::lab
