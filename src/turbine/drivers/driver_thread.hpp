// Runs one turbine's driver on a thread of its own, so that a slow or dead device delays neither
// the cycle nor another turbine. The cycle sees such a device only as values that grow old, and
// likewise one whose program has frozen.
//
// The thread writes a demand once, and never repeats one that the device took. So the device's
// watchdog is fed by the cycle, and not by this thread, which might outlive it. Nothing at all is
// written before the first demand or `let_go`.
#pragma once

#include <semaphore.h>

#include <atomic>
#include <chrono>
#include <memory>
#include <string_view>
#include <thread>

#include "core/sensors/sensor_monitor.hpp"
#include "turbine/drivers/back_off.hpp"
#include "turbine/drivers/driver.hpp"
#include "turbine/drivers/request_schedule.hpp"
#include "turbine/drivers/scan_watch.hpp"
#include "turbine/drivers/triple_buffer.hpp"

namespace tidal {

struct PollTiming {
  Duration poll = 10ms;
  // A demand that is older than this is never written, and the device gets its safe state.
  Duration demand_lifetime = 200ms;
};

class DriverThread {
 public:
  DriverThread(std::unique_ptr<Driver> driver, SignalSet signals, PollTiming timing);
  DriverThread(const DriverThread&) = delete;
  DriverThread& operator=(const DriverThread&) = delete;

  // Waits for the driver's call in progress. Then, if there has been a demand, it tries once to
  // put the device in its safe state.
  ~DriverThread();

  // These five are for one thread, the cycle's. They never block or allocate.
  DeviceValues values();
  void demand(const OutputCounts& outputs);
  void let_go();  // demands the safe state
  // Whether the device's program has run since it took the demand of this number, or a later one.
  bool has_taken(std::uint64_t demand);
  std::string_view problem();  // empty if all is well; valid until the next call of any of them

  [[nodiscard]] std::uint64_t last_demand() const { return demands_posted_; }
  [[nodiscard]] Duration demand_lifetime() const { return timing_.demand_lifetime; }

 private:
  using Instant = std::chrono::steady_clock::time_point;

  struct PolledChannel {
    std::optional<double> value;
    Instant measured;
  };
  struct PolledDevice {
    std::array<PolledChannel, max_channels> channels{};
    Instant alive_until = Instant::max();  // while the scan counter stands, when it last changed
    bool write_failed = false;
    bool is_beat_late = false;
    Duration read_took{};   // by the last poll, without the writes between its requests
    Duration write_took{};  // by the last demand, while demands keep coming
    std::uint64_t demand_scanned = 0;
    std::array<char, 256> problem{};
  };
  struct PostedDemand {
    OutputCounts outputs{};
    Instant posted;
    std::uint64_t number = 0;  // from 1
  };

  void run();
  void write_what_is_due();
  [[nodiscard]] bool may_enter_safe_state() const;
  void read_channels();
  void back_off(BackOff& call, Instant began, bool has_failed);
  void between_requests();
  void begin_request();
  void take_scan_count(std::optional<double> count);
  void take_new_values(std::span<const ChannelRead> reads);
  [[nodiscard]] DeviceProblem problem_with_scans(const ChannelRead& counter) const;
  void publish();
  void wait_until(Instant time);

  const SignalSet signals_;
  const PollTiming timing_;

  // The cycle's.
  std::uint64_t demands_posted_ = 0;

  // The thread's.
  std::unique_ptr<Driver> driver_;
  PolledDevice device_;
  ScanWatch scans_;
  DeviceProblem read_problem_;
  DeviceProblem write_problem_;
  Instant asked_at_;                     // when the request in progress began
  std::bitset<max_channels + 1> given_;  // in this poll
  Duration slowest_reply_{};             // in this poll
  Duration writing_{};                   // in this poll
  RequestSchedule schedule_{timing_.demand_lifetime};
  BackOff reading_{signals_.stale_after(standard_input::rotor_speed) + least_patience};
  BackOff making_safe_ = reading_;
  bool do_demands_come_ = false;
  bool has_written_ = false;
  std::uint64_t demand_taken_ = 0;  // or the safe state in its place
  std::uint64_t taken_at_last_count_ = 0;
  bool is_safe_ = false;
  bool may_have_rebooted_ = false;  // and so have lost its safe state

  // Shared.
  TripleBuffer<PolledDevice> from_device_;
  TripleBuffer<PostedDemand> to_device_;
  sem_t wake_{};  // unlike a condition variable, it is signalled without a lock
  std::atomic<Instant> hangs_from_ = Instant::max();  // unless the read has returned by then
  std::atomic<bool> is_ending_ = false;
  std::thread thread_;
};

}  // namespace tidal
