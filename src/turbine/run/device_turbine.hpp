// The physical side of a real turbine, as its node sees it: the counterpart of the simulated
// TurbineModel. None of its calls waits for the device or allocates.
#pragma once

#include <atomic>

#include "core/actuator/device_control.hpp"
#include "core/actuator/turbine_node.hpp"
#include "turbine/drivers/driver_thread.hpp"

namespace tidal {

// What the cycle leaves for a thread that may write to the log.
struct DeviceReport {
  std::optional<SensorAlarm> alarm;
  std::array<char, 256> problem{};  // the driver's
  std::bitset<max_turbine_faults> faults;
  std::optional<StuckValues> stuck;  // from the first report on
  TestPermit permit{};
  std::uint32_t tests_begun = 0;
  ProofProgress test{};  // of the last of those
};

// What that thread leaves for the cycle. See proof_server.hpp.
struct ProofOrders {
  // A test that begins clears the first of these before it raises the second.
  std::atomic<bool> is_tested = false;
  std::atomic<TestNumber> last_test{};
  std::atomic<std::uint32_t> tests_asked_for = 0;
  // The cycle keeps this time itself, so a test ends even if that thread hangs.
  std::atomic<std::chrono::steady_clock::time_point> supervised_until{};
};

class DeviceTurbine {
 public:
  // `device`, `reports` and `orders` must outlive it.
  DeviceTurbine(const SignalSet& signals, DriverThread& device, Duration boot,
                TripleBuffer<DeviceReport>& reports, const ProofOrders& orders,
                StopReason stopped_for = {}, const StuckValues& stuck = {});

  // False until the device has given every signal, or has had `boot` to do so. Signals that are
  // missing would latch a stop.
  bool is_ready();

  // Whether a proof test may turn the rotor in the cycles that follow.
  void permit_test(const TestPermit& permit) { control_.permit_test(permit); }

  void advance(Duration cycle, const Demand& demand);
  Sensors read_sensors();
  double speed_rad_s();
  [[nodiscard]] const Instruments& instruments() const { return control_.instruments(); }
  [[nodiscard]] std::uint64_t energy_j() const { return control_.energy_j(); }
  void set_energy_j(std::uint64_t energy_j) { control_.set_energy_j(energy_j); }

  // See LockReport. A device that is left alone gives its receipt by taking the safe state again.
  void ask_for_receipt();
  bool has_receipt() { return device_.has_taken(receipt_for_); }

 private:
  using Instant = std::chrono::steady_clock::time_point;

  void read_if_due();
  void read_record();
  void supervise_test();
  void report();

  DriverThread& device_;
  TripleBuffer<DeviceReport>& reports_;
  const ProofOrders& orders_;
  std::size_t channels_;
  Instant ready_by_;
  bool is_ready_ = false;

  DeviceControl control_;
  bool is_driving_ = false;
  std::uint32_t tests_begun_ = 0;
  std::optional<Instant> read_at_;
  std::uint64_t receipt_for_ = 0;  // a demand's number
};

static_assert(ControlledObject<DeviceTurbine>);

}  // namespace tidal
