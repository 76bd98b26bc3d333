#include "turbine/run/device_turbine.hpp"

#include <algorithm>

namespace tidal {
namespace {

using std::chrono::steady_clock;

// Calls that are closer together than this belong to one wake.
constexpr Duration longest_wake = 500us;

}  // namespace

DeviceTurbine::DeviceTurbine(const SignalSet& signals, DriverThread& device, Duration boot,
                             TripleBuffer<DeviceReport>& reports, const ProofOrders& orders,
                             StopReason stopped_for, const StuckValues& stuck)
    : device_(device),
      reports_(reports),
      orders_(orders),
      channels_(signals.channels()),
      ready_by_(steady_clock::now() + boot),
      control_(signals, stopped_for, stuck) {}

bool DeviceTurbine::is_ready() {
  if (is_ready_) return true;
  const DeviceValues values = device_.values();
  const auto is_given = [](const ChannelValue& channel) { return channel.value.has_value(); };
  is_ready_ = std::ranges::all_of(std::span{values.channels}.first(channels_), is_given) ||
              steady_clock::now() >= ready_by_;
  report();
  return is_ready_;
}

void DeviceTurbine::advance(Duration cycle, const Demand& demand) {
  read_if_due();
  supervise_test();
  const std::optional<OutputCounts> outputs = control_.advance(cycle, demand);
  const bool was_driving = std::exchange(is_driving_, outputs.has_value());
  if (outputs) {
    device_.demand(*outputs);
  } else if (was_driving || device_.last_demand() == 0) {
    device_.let_go();
  }
}

void DeviceTurbine::ask_for_receipt() {
  if (!is_driving_) device_.let_go();
  receipt_for_ = device_.last_demand();
}

Sensors DeviceTurbine::read_sensors() {
  read_if_due();
  return control_.sensors();
}

double DeviceTurbine::speed_rad_s() {
  read_if_due();
  return control_.speed_rad_s();
}

// The node asks for the sensors only if it opens a cycle, but protects the rotor in every wake.
void DeviceTurbine::read_if_due() {
  const Instant now = steady_clock::now();
  if (read_at_ && now - *read_at_ < longest_wake) return;
  if (read_at_ && now - *read_at_ > device_.demand_lifetime()) {
    control_.on_long_pause(now - *read_at_);
  }
  read_at_ = now;
  read_record();
  control_.observe(device_.values());
  report();
}

void DeviceTurbine::read_record() {
  const TestNumber number = orders_.last_test;
  control_.set_tested(orders_.is_tested, number);
}

void DeviceTurbine::supervise_test() {
  const std::uint32_t asked_for = orders_.tests_asked_for;
  if (std::exchange(tests_begun_, asked_for) != asked_for) {
    read_record();
    control_.begin_test();
  }
  if (steady_clock::now() > orders_.supervised_until.load()) {
    control_.fail_test(ProofFailure::unsupervised);
  }
}

void DeviceTurbine::report() {
  DeviceReport report{.alarm = instruments().alarm(),
                      .faults = instruments().faults(),
                      .stuck = instruments().stuck_values(),
                      .permit = control_.permit(),
                      .tests_begun = tests_begun_};
  if (const std::optional<ProofTest>& test = control_.test()) report.test = test->progress();
  device_.problem().copy(report.problem.data(), report.problem.size() - 1);
  reports_.put(report);
}

}  // namespace tidal
