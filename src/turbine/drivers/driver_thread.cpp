#include "turbine/drivers/driver_thread.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tidal {

using std::chrono::steady_clock;

DriverThread::DriverThread(std::unique_ptr<Driver> driver, SignalSet signals, PollTiming timing)
    : signals_(std::move(signals)), timing_(timing), driver_(std::move(driver)) {
  ::sem_init(&wake_, 0, 0);
  // Otherwise a poll of many requests would starve the device's watchdog, and keep a stop waiting.
  driver_->between_requests([this] {
    if (steady_clock::now() - wrote_at_ >= timing_.demand_lifetime / 4) write_what_is_due();
  });
  thread_ = std::thread{[this] { run(); }};
}

DriverThread::~DriverThread() {
  is_ending_ = true;
  ::sem_post(&wake_);
  thread_.join();
  ::sem_destroy(&wake_);
}

DeviceValues DriverThread::values() {
  const PolledDevice& device = from_device_.newest();
  const Instant now = steady_clock::now();
  DeviceValues values{.write_failed = device.write_failed};
  for (std::size_t index = 0; index < signals_.channels(); ++index) {
    const PolledChannel& channel = device.channels[index];
    if (channel.value) values.channels[index] = {channel.value, now - channel.measured};
  }
  return values;
}

void DriverThread::demand(const OutputCounts& outputs) {
  to_device_.put({outputs, steady_clock::now(), ++demands_posted_});
  ::sem_post(&wake_);
}

void DriverThread::let_go() {
  to_device_.put({{}, steady_clock::now() - 2 * timing_.demand_lifetime, ++demands_posted_});
  ::sem_post(&wake_);
}

bool DriverThread::has_taken(std::uint64_t demand) {
  const PolledDevice& device = from_device_.newest();
  return device.demand_taken >= demand && !device.write_failed;
}

std::string_view DriverThread::problem() { return from_device_.newest().problem.data(); }

void DriverThread::run() {
  // A new thread inherits its maker's real-time priority, with which a driver that spins would
  // starve the cycle.
  const sched_param ordinary{};
  if (const int policy = ::sched_getscheduler(0); policy == SCHED_FIFO || policy == SCHED_RR) {
    ::sched_setscheduler(0, SCHED_OTHER, &ordinary);
  }

  Instant next_read = steady_clock::now();
  while (!is_ending_) {
    const Instant began = steady_clock::now();
    write_what_is_due();
    // A write that overran may have reached the device late, so the newest follows it at once.
    if (steady_clock::now() - began > timing_.demand_lifetime && !write_problem_) {
      write_what_is_due();
    }
    if (const Instant now = steady_clock::now(); now >= next_read) {
      next_read = std::max(next_read + timing_.poll, now);
      read_channels();
    }
    wait_until(next_read);
  }
  if (to_device_.newest().number != 0 && !is_safe_ && may_enter_safe_state())
    driver_->enter_safe_state();
}

// A device that has never shown life may be the wrong one, or may not have loaded its program.
bool DriverThread::may_enter_safe_state() const {
  return scans_.has_changed() || wrote_at_ != Instant{};
}

void DriverThread::write_what_is_due() {
  const PostedDemand& demand = to_device_.newest();
  if (demand.number == 0) return;

  const Instant deadline = demand.posted + timing_.demand_lifetime;
  const bool is_taken = demand.number == device_.demand_taken;
  if (steady_clock::now() > deadline) {
    if ((is_safe_ && is_taken) || !may_enter_safe_state()) return;
    write_problem_ = driver_->enter_safe_state();
    is_safe_ = !write_problem_;
  } else {
    if (is_taken) return;
    std::vector<double> outputs;
    for (const OutputSignal& signal : signals_.outputs) {
      const double value = signal.from_counts(demand.outputs[outputs.size()]);
      outputs.push_back(std::clamp(value, signal.min, signal.max));
    }
    is_safe_ = false;  // even a write that fails may have reached the device
    write_problem_ = driver_->write(outputs, deadline);
  }
  wrote_at_ = steady_clock::now();
  if (!write_problem_) device_.demand_taken = demand.number;
  publish();
}

void DriverThread::read_channels() {
  // Ages count from the question, because the answer may have been long on its way.
  const Instant asked = steady_clock::now();
  const std::vector<ChannelRead> reads = driver_->read();
  const ChannelRead& counter = reads.at(signals_.channels());
  scans_.observe(counter.value, asked.time_since_epoch());
  read_problem_.reset();
  for (std::size_t index = 0; index < signals_.channels(); ++index) {
    const ChannelRead& read = reads.at(index);
    if (read.value && scans_.has_changed()) {
      const Duration age{static_cast<Duration::rep>(read.age_ms * 1e6)};
      device_.channels[index] = {read.value, asked - std::max(age, scans_.unchanged_for())};
    } else if (!read.value && !read_problem_) {
      read_problem_ = signals_.channel_name(index) + ": " + read.problem;
    }
  }
  if (!read_problem_) read_problem_ = problem_with_scans(counter);
  publish();
}

DeviceProblem DriverThread::problem_with_scans(const ChannelRead& counter) const {
  if (!counter.value) return "the scan counter: " + counter.problem;
  if (scans_.unchanged_for() <= signals_.stale_after(standard_input::rotor_speed)) return {};
  return fmt::format(
      "the device answers, but its program does not run: its scan counter is still {}",
      *counter.value);
}

void DriverThread::publish() {
  device_.write_failed = write_problem_.has_value();
  device_.problem = {};
  write_problem_.value_or(read_problem_.value_or(""))
      .copy(device_.problem.data(), device_.problem.size() - 1);
  from_device_.put(device_);
}

void DriverThread::wait_until(Instant time) {
  const Duration since_epoch = time.time_since_epoch();
  const timespec until{.tv_sec = since_epoch / 1s, .tv_nsec = (since_epoch % 1s).count()};
  ::sem_clockwait(&wake_, CLOCK_MONOTONIC, &until);
  // Only the newest demand is written, so all those that came during a slow call need one wake.
  while (::sem_trywait(&wake_) == 0) {
  }
}

}  // namespace tidal
