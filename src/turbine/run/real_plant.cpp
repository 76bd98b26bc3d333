#include "turbine/run/real_plant.hpp"

#include <fmt/format.h>

#include <map>

#include "os/shell/hosted_turbine.hpp"
#include "os/system.hpp"
#include "turbine/run/device_turbine.hpp"
#include "turbine/setup/pinned_maps.hpp"

namespace tidal {
namespace {

// So a device that keeps failing and recovering cannot flood the log.
constexpr Duration log_period = 200ms;

// The driver of one turbine, and what the log has been told about it.
class LoggedDevice {
 public:
  LoggedDevice(const TurbineMap& map, Duration cycle)
      : map_(map),
        thread_(make_driver(map), map.declared.signals,
                {map.timing.poll,
                 std::max(map.timing.demand_lifetime, limits::watchdog_cycles * cycle)}) {}

  DeviceTurbine turbine(StopReason stopped_for) {
    return {map_.declared.signals, thread_, map_.boot, reports_, stopped_for};
  }

  void log_change(TurbineId turbine) {
    const DeviceReport& report = reports_.newest();
    const std::string problem = report.problem.data();
    if (std::exchange(logged_problem_, problem) != problem) {
      os::warn(fmt::format("turbine {}: {}", turbine,
                           problem.empty() ? "the device answers again" : problem));
    }
    if (!std::exchange(has_logged_alarm_, report.alarm.has_value()) && report.alarm) {
      os::warn(fmt::format("turbine {} must stop: {}", turbine,
                           describe(*report.alarm, map_.declared.signals)));
    }
  }

 private:
  const TurbineMap& map_;
  DriverThread thread_;
  TripleBuffer<DeviceReport> reports_;
  std::string logged_problem_;
  bool has_logged_alarm_ = false;
};

std::vector<TurbineMap> read_maps(const os::PlantArgs& args) {
  std::vector<TurbineId> turbines;
  turbines.reserve(args.turbines.size());
  for (const os::NodeArgs& each : args.turbines) turbines.push_back(each.node_config.self.unit);
  std::vector<TurbineMap> maps =
      read_pinned_maps(args.map_files, args.config_folder, turbines,
                       args.turbines.at(0).node_config.ratings, args.signals);
  restore_pinned_libraries(args.map_files, maps);
  for (const TurbineMap& map : maps) {
    for (const std::string& warning : map.declared.warnings) os::warn(warning);
  }
  return maps;
}

}  // namespace

void run_real_plant(const os::ChildContext& context) {
  const auto args = context.args<os::PlantArgs>();
  const std::vector<TurbineMap> maps = read_maps(args);
  std::map<TurbineId, LoggedDevice> devices;
  for (std::size_t index = 0; index < maps.size(); ++index) {
    const NodeConfig& config = args.turbines[index].node_config;
    devices.try_emplace(config.self.unit, maps[index], config.timetable.timing.cycle);
  }
  const std::jthread logger{[&devices](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(log_period)) {
      for (auto& [turbine, device] : devices) device.log_change(turbine);
    }
  }};

  os::run_turbines(context, [&devices](os::TurbineSetting setting) {
    // A model with an empty disk starts by itself. A real rotor must not turn until a person says
    // so, and a disk that holds no proof makes it wait for that.
    const Cycle first = setting.plant.first_cycle;
    if (!setting.found) setting.found = TurbineDiskState{.used = first, .ceiling = first};
    const std::optional<Proof> retained = setting.retained.read();
    const Proof last =
        retained.value_or(setting.found->proof.value_or(Proof{setting.found->latch}));
    return std::make_unique<os::HostedTurbineOf<DeviceTurbine>>(
        setting, devices.at(setting.node.node_config.self.unit).turbine(last.latch.reason));
  });
}

}  // namespace tidal
