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
  LoggedDevice(TurbineId turbine, TurbineMap read, Duration cycle, const os::PlantArgs& args)
      : map_(std::move(read)),
        stuck_file_(args.data_folder, turbine, map_.declared.signals),
        record_(args.data_folder, turbine, map_),
        thread_(driver_in_service(turbine, map_), map_.declared.signals,
                {map_.timing.poll,
                 std::max(map_.timing.demand_lifetime, limits::watchdog_cycles * cycle)}) {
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
  TurbineMap map_;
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
  PlantMaps maps = read_pinned_maps(args.map_files, args.config_folder, turbines, args.types);
  restore_pinned_libraries(args.map_files, maps);
  return maps;
}

// The plant's devices, with a thread that logs what they report and serves their proof tests.
class Devices {
 public:
  explicit Devices(const os::PlantArgs& args) : first_types_(args.types), tests_(args.data_folder) {
    const PlantMaps maps = read_maps(args);
    if (maps.sound.empty()) throw InputError{maps.refused.begin()->second};
    for (const auto& [turbine, reason] : maps.refused) warn_of_refusal(turbine, reason);
    for (const auto& [turbine, map] : maps.sound) open(turbine, map, args);
    logger_ = std::jthread{[this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(log_period)) {
        const std::scoped_lock lock{mutex_};
        for (auto& [turbine, device] : devices_) device.log_change(turbine);
        tests_.serve();
      }
    }};
  }

  std::unique_ptr<os::HostedTurbine> make(os::TurbineSetting setting) {
    const TurbineId turbine = setting.config.self.unit;
    const std::scoped_lock lock{mutex_};
    if (setting.life > 0 || first_types_.of(turbine).tag() != setting.config.type)
      reopen(turbine, setting.plant);
    // A model with an empty disk starts by itself. A real rotor must not turn until a person says
    // so, and a disk that holds no proof makes it wait for that.
    const Cycle first = setting.plant.first_cycle;
    if (!setting.found) setting.found = TurbineDiskState{.used = first, .ceiling = first};
    const auto device = devices_.find(turbine);
    if (device == devices_.end()) return std::make_unique<UnmappedTurbine>(setting, *setting.found);
    const std::optional<Proof> retained = setting.retained.read();
    const Proof last =
        retained.value_or(setting.found->proof.value_or(Proof{setting.found->latch}));
    return std::make_unique<os::HostedTurbineOf<DeviceTurbine>>(setting,
                                                                device->second.turbine(last.latch));
  }

 private:
  static void warn_of_refusal(TurbineId turbine, const std::string& reason) {
    os::warn(fmt::format(
        "turbine {} stays stopped until its map is mended and the service is restarted: {}",
        turbine, reason));
  }

  void open(TurbineId turbine, const TurbineMap& map, const os::PlantArgs& args) {
    for (const std::string& warning : map.declared.warnings) os::warn(warning);
    const Duration cycle = args.stations.at(0).timing().cycle;
    tests_.add(turbine,
               devices_.try_emplace(turbine, turbine, map, cycle, args).first->second.for_tests());
  }

  // The other turbines are running, so nothing that goes wrong with this one may end the process.
  void reopen(TurbineId turbine, const os::PlantArgs& args) try {
    tests_.remove(turbine);
    devices_.erase(turbine);
    const PlantMaps maps = read_maps(args);
    if (!maps.sound.contains(turbine)) throw InputError{maps.refused.at(turbine)};
    open(turbine, maps.sound.at(turbine), args);
  } catch (const std::exception& error) {
    warn_of_refusal(turbine, error.what());
  }

  TurbineTypes first_types_;  // a reload may come even before the turbines have been made
  std::mutex mutex_;          // guards the next two
  std::map<TurbineId, LoggedDevice> devices_;
  ProofServer tests_;
  std::jthread logger_;
};

}  // namespace

void run_real_plant(const os::ChildContext& context) {
  Devices devices{context.args<os::PlantArgs>()};
  os::run_turbines(context, std::bind_front(&Devices::make, &devices));
}

}  // namespace tidal
