#include "gateway/history/recordings.hpp"

#include <fmt/ranges.h>

#include "record/names.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;

// A moment is stored as a list of these, not as a frame, whose format may change.
constexpr std::array columns{"cycle",
                             "outcome",
                             "flow_mm_s",
                             "speed_urad_s",
                             "pitch_mdeg",
                             "torque_nm",
                             "power_w",
                             "replicas_heard",
                             "epoch",
                             "leader",
                             "command_pitch_mdeg",
                             "command_torque_nm",
                             "command_brake"};

std::string_view outcome_of(const BlackBoxEntry& moment) {
  if (moment.command) return moment.command->from_deputy ? "deputy" : "commanded";
  return moment.latch.is_set() && moment.latch.since < moment.cycle ? "stopped" : "missed";
}

Json values_of(const BlackBoxEntry& moment) {
  std::vector<int> heard;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (moment.hears[index]) heard.push_back(index);
  }
  const Sensors& sensors = moment.sensors;
  Json values{moment.cycle.value, outcome_of(moment), sensors.flow_mm_s, sensors.rotor_speed_urad_s,
              sensors.pitch_mdeg, sensors.torque_nm,  sensors.power_w,   heard};
  if (const auto& command = moment.command) {
    const Actuation& actuation = command->actuation;
    values.insert(values.end(), {command->epoch.value, owner_of(command->epoch),
                                 actuation.pitch_mdeg, actuation.torque_nm, actuation.brake});
  }
  return values;
}

std::string cell_of(const Json& value) {
  if (value.is_string()) return value;
  if (value.is_boolean()) return value == true ? "1" : "0";
  if (value.is_array()) return fmt::to_string(fmt::join(value.get<std::vector<int>>(), " "));
  return value.dump();
}

}  // namespace

void record_stop(Database& database, TurbineId turbine, const Latch& latch, Filed at) {
  database.execute("INSERT OR IGNORE INTO stops VALUES (?, ?, ?, ?)", turbine, latch.since.value,
                   name_of(latch.cause), at.count());
}

void record_moment(Database& database, TurbineId turbine, const BlackBoxEntry& moment) {
  database.execute("INSERT OR IGNORE INTO moments VALUES (?, ?, ?)", turbine, moment.cycle.value,
                   values_of(moment).dump());
}

Json read_recording(Database& database, TurbineId turbine, Cycle since) {
  Json cycles = Json::array();
  for (const auto& [text] : database.query<std::string>(
           "SELECT list FROM moments WHERE turbine = ? AND cycle BETWEEN ? AND ? ORDER BY cycle",
           turbine, (since - limits::recorded_cycles).value,
           (since + limits::recorded_cycles).value)) {
    const Json values = Json::parse(text);
    Json& moment = cycles.emplace_back();
    for (std::size_t place = 0; place < std::min(values.size(), columns.size()); ++place) {
      moment[columns.at(place)] = values[place];
    }
  }
  return cycles;
}

std::string recording_csv(const Json& cycles) {
  std::string text = fmt::format("{}\n", fmt::join(columns, ","));
  for (const Json& moment : cycles) {
    for (const char* column : columns) text += cell_of(moment.value(column, Json(""))) + ',';
    text.back() = '\n';
  }
  return text;
}

}  // namespace tidal::gateway
