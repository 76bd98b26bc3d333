#include "gateway/survey/frame.hpp"

#include <fmt/ranges.h>

#include <functional>
#include <iterator>

#include "gateway/json/names.hpp"
#include "gateway/json/status.hpp"

namespace tidal::gateway {
namespace {

using View = const TurbineView&;

bool always(View /*turbine*/) { return true; }
bool is_heard(View turbine) { return turbine.condition != Condition::stale; }
bool is_measured(View turbine) { return turbine.is_measured(); }

// Numbers and fixed names only, so they go straight to text.
std::string column(const Survey& survey, std::string_view name, auto is_known, auto value_of) {
  std::string text = fmt::format(R"("{}":[)", name);
  for (View turbine : survey.turbines) {
    if (!is_known(turbine)) {
      text += "null,";
    } else if constexpr (std::is_enum_v<decltype(value_of(turbine))>) {
      fmt::format_to(std::back_inserter(text), R"("{}",)", name_of(value_of(turbine)));
    } else {
      fmt::format_to(std::back_inserter(text), "{},", value_of(turbine));
    }
  }
  text.back() = ']';
  return text;
}

std::vector<std::string> columns_of(const Survey& survey) {
  const auto sensor = [&](std::string_view name, auto field) {
    return column(survey, name, is_measured, [=](View it) { return it.sample.sensors.*field; });
  };
  const auto setpoint = [&](std::string_view name, auto field) {
    return column(survey, name, is_heard, [=](View it) { return it.newest.setpoints.*field; });
  };
  const auto version = [&](std::string_view name, auto field) {
    return column(survey, name, is_heard,
                  [=](View it) { return (it.newest.version.*field).value; });
  };
  return {
      column(survey, "state", always, [](View it) { return it.state; }),
      column(survey, "condition", always, [](View it) { return it.condition; }),
      column(survey, "age_ms", std::mem_fn(&TurbineView::age),
             [](View it) { return it.age.value_or(0ns) / 1ms; }),
      column(survey, "whole_replicas", always, [](View it) { return it.whole_replicas; }),
      column(survey, "leader", leader_of, [](View it) { return leader_of(it).value_or(0); }),
      column(survey, "mode", std::mem_fn(&TurbineView::mode),
             [](View it) { return it.mode.value_or(Mode{}); }),
      sensor("flow_mm_s", &Sensors::flow_mm_s),
      sensor("speed_urad_s", &Sensors::rotor_speed_urad_s),
      sensor("pitch_mdeg", &Sensors::pitch_mdeg),
      sensor("power_w", &Sensors::power_w),
      version("formation", &Version::generation),
      version("revision", &Version::revision),
      setpoint("power_limit_w", &Setpoints::power_limit_w),
      setpoint("speed_limit_urad_s", &Setpoints::speed_limit_urad_s),
      setpoint("run", &Setpoints::run),
  };
}

}  // namespace

std::string frame_json(const Survey& survey, std::string_view alarm_counts_json) {
  std::vector<std::string> stops;
  std::vector<std::size_t> held;
  std::vector<std::size_t> stops_often;
  for (std::size_t id = 0; id < survey.turbines.size(); ++id) {
    View turbine = survey.turbines[id];
    const Latch& latch = turbine.sample.feedback.latch;
    if (turbine.is_measured() && latch.needs_restart()) {
      stops.push_back(fmt::format(R"({{"turbine":{},"since":{},"cause":"{}"}})", id,
                                  latch.since.value, name_of(latch.cause)));
    }
    if (turbine.hold != ColdStartBlock::none) held.push_back(id);
    if (turbine.stops_often) stops_often.push_back(id);
  }
  return fmt::format(R"({{"utc_ms":{},"summary":{},"power_limit_w":{},"flow_mm_s":{},"alarms":{},)"
                     R"("stops":[{}],"held":[{}],"stops_often":[{}],"turbines":{{{}}}}})",
                     milliseconds_of(survey.calendar.utc), to_json(survey.summary),
                     survey.summary.power_limit_w,
                     survey.flow_mm_s ? std::to_string(*survey.flow_mm_s) : "null",
                     alarm_counts_json, fmt::join(stops, ","), fmt::join(held, ","),
                     fmt::join(stops_often, ","), fmt::join(columns_of(survey), ","));
}

}  // namespace tidal::gateway
