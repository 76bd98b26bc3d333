#include "gateway/json/status.hpp"

#include <fmt/format.h>

#include <iterator>
#include <nlohmann/json.hpp>

#include "gateway/core/places.hpp"
#include "gateway/json/names.hpp"
#include "gateway/json/values.hpp"
#include "os/this_build.hpp"

namespace tidal::gateway {
namespace {

// The whole array is written many times a second on the thread that answers setpoints, so it goes
// straight to text. It holds only numbers and fixed names: nothing needs escaping.
template <typename... Values>
void put(std::string& text, fmt::format_string<Values...> format, Values&&... values) {
  fmt::format_to(std::back_inserter(text), format, std::forward<Values>(values)...);
}

void put_edition(std::string& text, const VersionedSetpoints& edition) {
  const auto& [version, setpoints, start] = edition;
  put(text, R"(,"formation":{},"revision":{},"power_limit_w":{},"speed_limit_urad_s":{},"run":{})",
      version.generation.value, version.revision.value, setpoints.power_limit_w,
      setpoints.speed_limit_urad_s, setpoints.run);
}

void put_measurements(std::string& text, const Sample& sample) {
  const Sensors& sensors = sample.sensors;
  put(text, R"(,"flow_mm_s":{},"speed_urad_s":{},"pitch_mdeg":{},"power_w":{})", sensors.flow_mm_s,
      sensors.rotor_speed_urad_s, sensors.pitch_mdeg, sensors.power_w);
  const ActuatorFeedback& feedback = sample.feedback;
  put(text, R"(,"missed_cycles":{},"released_stops":{},"deputy_commands":{})",
      feedback.missed_cycles, feedback.released_stops, feedback.deputy_commands);
  if (const Latch& latch = feedback.latch; latch.needs_restart()) {
    put(text, R"(,"stop":{{"since":{},"cause":"{}"}})", latch.since.value, name_of(latch.cause));
  }
}

// Leaves the object open.
void put_turbine(std::string& text, TurbineId turbine, const TurbineView& view) {
  put(text, R"({{"turbine":{},"state":"{}","condition":"{}","whole_replicas":{})", turbine,
      name_of(view.state), name_of(view.condition), view.whole_replicas);
  if (view.cycle != Cycle{}) put(text, R"(,"cycle":{})", view.cycle.value);
  if (!view.age) return;
  put(text, R"(,"age_ms":{})", *view.age / 1ms);
  if (view.condition == Condition::stale) return;

  put_edition(text, view.newest);
  if (const Format format = view.configuration.format) put(text, R"(,"format":{})", format);
  if (view.is_measured()) put_measurements(text, view.sample);
  if (view.law != Hash{}) put(text, R"(,"law":"{}")", law_name(view.law));
  if (view.law_fault != LawFault::none) put(text, R"(,"law_fault":"{}")", name_of(view.law_fault));
  if (view.restarts) put(text, R"(,"restarts":{})", *view.restarts);
  if (view.stops_often) text += R"(,"stops_often":true)";
  if (view.mode) put(text, R"(,"mode":"{}")", name_of(*view.mode));
  if (view.hold != ColdStartBlock::none) {
    put(text, R"(,"hold":{{"reason":"{}")", name_of(view.hold));
    put_edition(text, view.at_hand);
    text += '}';
  }
}

void put_report(std::string& text, const Report& report) {
  put(text, R"(,"role":"{}","whole":{},"hold":"{}","epoch":{},"decided_cycle":{},"hash":"{:016x}")",
      name_of(report.role), report.reintegrated, name_of(report.blocked_by), report.epoch.value,
      report.decided.value, static_cast<std::uint64_t>(report.hash));
  put(text, R"(,"clock_sure":{},"clock_bound_us":{},"disk_failing":{})", report.synchronized,
      report.clock_error / 1us, report.disk_failing);
  put(text, R"(,"build":"{}")", os::name_of(report.build));
  put_edition(text, report.newest);
}

}  // namespace

std::string to_json(const Cycles& cycles) {
  std::string text = fmt::format(R"({{"cycle_us":{},"cycles":[)", cycles.length / 1us);
  for (const Cycle cycle : cycles.by_turbine) put(text, "{},", cycle.value);
  text.back() = ']';
  return text + R"(,"known_stops":)" + known_stops_json(cycles.known_stops).dump() + '}';
}

std::string to_json(const Summary& summary) {
  std::string text = fmt::format(
      R"({{"cycle":{},"cycle_us":{},"turbines":{},"commanded":{},"stopped":{},"stale":{},)"
      R"("whole_replicas":{},"drained_replicas":{},"power_w":{},"power_limit_w":{},)",
      summary.cycle.value, summary.cycle_length / 1us, summary.turbines, summary.commanded,
      summary.stopped, summary.stale, summary.whole_replicas, summary.drained_replicas,
      summary.power_w, summary.power_limit_w);
  put(text, R"("ratings":{{"power_w":{},"speed_urad_s":{},"lowest_speed_urad_s":{}}},)",
      summary.ratings.power_w, summary.ratings.speed_urad_s, summary.ratings.lowest_speed_urad_s);
  put(text,
      R"("missed_cycles":{},"released_stops":{},"deputy_commands":{},"stops_often":{},"states":{{)",
      summary.missed_cycles, summary.released_stops, summary.deputy_commands, summary.stops_often);
  for (std::size_t number = 0; number < turbine_states; ++number) {
    const auto state = static_cast<TurbineState>(number);
    put(text, R"("{}":{},)", name_of(state), summary.count(state));
  }
  text.back() = '}';
  return text + '}';
}

std::string array_json(const ArrayView& array, LocalTime now) {
  std::string text = fmt::format(R"({{"summary":{},"turbines":[)", to_json(array.summary(now)));
  for (TurbineId turbine = 0; turbine < array.turbines(); ++turbine) {
    text += turbine == 0 ? "\n" : ",\n";
    put_turbine(text, turbine, array.turbine(turbine, now));
    text += '}';
  }
  text += "]}";
  return text;
}

std::string turbine_json(const ArrayView& array, TurbineId turbine, const Schedule& schedule,
                         LocalTime now) {
  std::string text;
  const TurbineView view = array.turbine(turbine, now);
  put_turbine(text, turbine, view);
  const UnitHosts holders = holders_of(turbine, view, schedule);
  text += R"(,"replicas":[)";
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<Heard>& heard = array.replica(turbine, index);
    const bool is_fresh = array.is_fresh(heard, now);
    put(text, R"({}{{"replica":{},"host":{},"stale":{})", index == 0 ? "" : ",", index,
        holders[index], !is_fresh);
    put(text, R"(,"planned_host":{})", schedule.planned({turbine, index}).host);
    put(text, R"(,"drained":{})", view.drain.index == index);
    if (heard) put(text, R"(,"age_ms":{})", std::max(now - heard->arrived, 0ns) / 1ms);
    if (heard && is_fresh) put_report(text, heard->report);
    if (is_fresh && array.is_refused_for_its_law(turbine, index, now)) {
      text += R"(,"refused":"other_law")";
    } else if (is_fresh && array.is_refused_for_its_format(turbine, index, now)) {
      text += R"(,"refused":"other_format")";
    }
    text += '}';
  }
  text += "]}";
  return text;
}

std::optional<Cycles> cycles_from(std::string_view json) try {
  const auto body = nlohmann::json::parse(json);
  Cycles cycles{body.at("cycle_us").get<std::int32_t>() * 1us};
  for (const auto& cycle : body.at("cycles")) cycles.by_turbine.push_back({cycle});
  cycles.known_stops = known_stops_from(body.value("known_stops", nlohmann::json::array()));
  if (cycles.length <= 0ns || cycles.by_turbine.empty()) return std::nullopt;
  return cycles;
} catch (const std::exception&) {
  return std::nullopt;
}

// `tidal upgrade` reads this from the gateways of an older build, which may know fewer fields.
std::optional<Summary> summary_from(std::string_view json) try {
  const auto body = nlohmann::json::parse(json);
  Summary summary{.cycle = {body.at("cycle")},
                  .cycle_length = body.at("cycle_us").get<std::int32_t>() * 1us,
                  .turbines = body.at("turbines"),
                  .commanded = body.at("commanded"),
                  .stopped = body.at("stopped"),
                  .stale = body.at("stale"),
                  .whole_replicas = body.at("whole_replicas"),
                  .drained_replicas = body.at("drained_replicas"),
                  .power_w = body.at("power_w"),
                  .power_limit_w = body.value("power_limit_w", std::int64_t{0}),
                  .missed_cycles = body.value("missed_cycles", std::uint64_t{0}),
                  .released_stops = body.value("released_stops", std::uint64_t{0}),
                  .deputy_commands = body.value("deputy_commands", std::uint64_t{0}),
                  .stops_often = body.value("stops_often", std::size_t{0})};
  if (const auto rated = body.find("ratings"); rated != body.end()) {
    summary.ratings = {rated->at("power_w"), rated->at("speed_urad_s"),
                       rated->at("lowest_speed_urad_s")};
  }
  const auto states = body.value("states", nlohmann::json::object());
  for (std::size_t number = 0; number < turbine_states; ++number) {
    summary.turbines_by_state.at(number) =
        states.value(name_of(static_cast<TurbineState>(number)), std::size_t{0});
  }
  return summary;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

std::optional<TurbineNumbers> numbers_from(std::string_view array_json) try {
  const auto body = nlohmann::json::parse(array_json);
  TurbineNumbers numbers;
  for (const auto& turbine : body.at("turbines")) {
    if (turbine.at("state") == name_of(TurbineState::retired))
      numbers.retired.push_back(numbers.count);
    ++numbers.count;
  }
  return numbers;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

std::vector<Latch> latches_from(std::string_view array_json) try {
  const auto body = nlohmann::json::parse(array_json);
  std::vector<Latch> latches;
  for (const auto& turbine : body.at("turbines")) {
    Latch& latch = latches.emplace_back();
    if (const auto stop = turbine.find("stop"); stop != turbine.end()) {
      latch = {{stop->at("since")}, named(stop->value("cause", ""), StopCause::none)};
    }
  }
  return latches;
} catch (const nlohmann::json::exception&) {
  return {};
}

std::optional<Version> held_version_from(std::string_view turbine_json) try {
  const auto hold = nlohmann::json::parse(turbine_json).at("hold");
  return Version{{hold.at("formation")}, {hold.at("revision")}};
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace tidal::gateway
