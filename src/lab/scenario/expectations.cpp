#include "lab/scenario/expectations.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tidal::lab {

std::vector<std::string> missed_expectations(const Scenario& scenario,
                                             const nlohmann::json& report) {
  std::vector<std::string> missed;
  for (const Expectation& expected : scenario.expectations) {
    const int horizon = scenario.timing.horizon_cycles;
    if (expected.horizon_cycles.value_or(horizon) != horizon) continue;
    const auto figure = report.find(expected.figure);
    if (figure == report.end() || !(figure->is_number() || figure->is_null())) {
      missed.push_back(
          fmt::format("[expect] names {}, which is no figure of report.json", expected.figure));
    } else if (figure->is_null()) {
      missed.push_back(fmt::format("{} was not measured in this run, so [expect] cannot limit it",
                                   expected.figure));
    } else if (figure->get<double>() > expected.at_most) {
      missed.push_back(fmt::format("{} is {:g}, over the expected {:g}", expected.figure,
                                   figure->get<double>(), expected.at_most));
    }
  }
  return missed;
}

}  // namespace tidal::lab
