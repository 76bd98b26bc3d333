#include "turbine/run/real_plant.hpp"

#include <fmt/format.h>

#include <map>

#include "os/shell/hosted_turbine.hpp"
#include "os/system.hpp"
#include "turbine/run/device_turbine.hpp"
#include "turbine/run/driver_process.hpp"
#include "turbine/run/proof_server.hpp"
#include "turbine/run/stuck_file.hpp"
#include "turbine/setup/pinned_maps.hpp"

namespace tidal {
namespace {

// So a device that keeps failing and recovering cannot flood the log.
constexpr Duration log_period = 200ms;

// A turbine whose map was refused. It sends nothing, and passes on what its last run left.
class UnmappedTurbine final : public os::HostedTurbine {
 public:
  UnmappedTurbine(const os::TurbineSetting& setting, const TurbineDiskState& found)
      : HostedTurbine(setting.config.self.unit), state_(found), energy_j_(setting.energy_j) {
    if (const std::optional<Proof> retained = setting.retained.read()) state_.proof = retained;
  }

  [[nodiscard]] os::SavedTurbine to_save() const override { return {id(), state_}; }
  void confirm_saved(const TurbineDiskState& /*state*/) override {}
  [[nodiscard]] std::uint64_t energy_j() const override { return energy_j_; }
  void shut_down() override {}

 private:
  TurbineDiskState state_;
  std::uint64_t energy_j_;
};

std::unique_ptr<Driver> driver_in_service(TurbineId turbine, const TurbineMap& map) {
  const auto* library = std::get_if<DriverLibrary>(&map.device);
  if (library == nullptr) return make_driver(map);
  return driver_in_process("/proc/self/exe", turbine, *library, map.declared.signals);
}

// The driver of one turbine, and what the log and the disk have been told about it.
class LoggedDevice {
 public:
  LoggedDevice(TurbineId turbine, const TurbineMap& map, Duration cycle, const os::PlantArgs& args)
      : map_(map),
        stuck_file_(args.data_folder, turbine, map.declared.signals),
        record_(args.data_folder, turbine, map),
        thread_(driver_in_service(turbine, map), map.declared.signals,
                {map.timing.poll,
                 std::max(map.timing.demand_lifetime, limits::watchdog_cycles * cycle)}) {
    orders_.is_tested = record_.is_passed();
    orders_.last_test = record_.last_test();
  }

  TestedTurbine for_tests() { return {map_.declared.signals, record_, orders_, reports_}; }

  DeviceTurbine turbine(const Latch& latch) {
    const StuckValues stuck = stuck_file_.read();
    return {map_.declared.signals,
            thread_,
            map_.boot,
            reports_,
            orders_,
            latch.reason,
            latch.is_set() ? stuck : StuckValues{}};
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
    const auto new_faults = report.faults & ~std::exchange(logged_faults_, report.faults);
    for (std::size_t index = 0; const TurbineFault& fault : map_.declared.signals.faults) {
      if (new_faults[index++]) os::warn(fmt::format("turbine {} reports {}", turbine, fault.name));
    }
    if (report.stuck) stuck_file_.keep(*report.stuck);
  }

 private:
  const TurbineMap& map_;
  StuckFile stuck_file_;
  ProofRecord record_;
  ProofOrders orders_;
  DriverThread thread_;
  TripleBuffer<DeviceReport> reports_;
  std::string logged_problem_;
  std::bitset<max_turbine_faults> logged_faults_;
  bool has_logged_alarm_ = false;
};

PlantMaps read_maps(const os::PlantArgs& args) {
  std::vector<TurbineId> turbines;
  for (const os::NodeArgs& group : args.stations) {
    for (const NodeConfig& each : group.units) turbines.push_back(each.self.unit);
  }
  PlantMaps maps = read_pinned_maps(args.map_files, args.config_folder, turbines,
                                    args.stations.at(0).units.front().ratings, args.signals);
  if (maps.sound.empty()) throw InputError{maps.refused.begin()->second};
  for (const auto& [turbine, reason] : maps.refused) {
    os::warn(fmt::format(
        "turbine {} stays stopped until its map is mended and the service is restarted: {}",
        turbine, reason));
  }
  restore_pinned_libraries(args.map_files, maps);
  for (const auto& [turbine, map] : maps.sound) {
    for (const std::string& warning : map.declared.warnings) os::warn(warning);
  }
  return maps;
}

}  // namespace

void run_real_plant(const os::ChildContext& context) {
  const auto args = context.args<os::PlantArgs>();
  const PlantMaps maps = read_maps(args);
  const Duration cycle = args.stations.at(0).timing().cycle;
  std::map<TurbineId, LoggedDevice> devices;
  std::map<TurbineId, TestedTurbine> tested;
  for (const auto& [turbine, map] : maps.sound) {
    LoggedDevice& device = devices.try_emplace(turbine, turbine, map, cycle, args).first->second;
    tested.emplace(turbine, device.for_tests());
  }
  ProofServer tests{args.data_folder, std::move(tested)};
  const std::jthread logger{[&devices, &tests](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(log_period)) {
      for (auto& [turbine, device] : devices) device.log_change(turbine);
      tests.serve();
    }
  }};

  os::run_turbines(
      context, [&devices](os::TurbineSetting setting) -> std::unique_ptr<os::HostedTurbine> {
        // A model with an empty disk starts by itself. A real rotor must not turn until a person
        // says so, and a disk that holds no proof makes it wait for that.
        const Cycle first = setting.plant.first_cycle;
        if (!setting.found) setting.found = TurbineDiskState{.used = first, .ceiling = first};
        const auto device = devices.find(setting.config.self.unit);
        if (device == devices.end())
          return std::make_unique<UnmappedTurbine>(setting, *setting.found);
        const std::optional<Proof> retained = setting.retained.read();
        const Proof last =
            retained.value_or(setting.found->proof.value_or(Proof{setting.found->latch}));
        return std::make_unique<os::HostedTurbineOf<DeviceTurbine>>(
            setting, device->second.turbine(last.latch));
      });
}

}  // namespace tidal
