#include "turbine/drivers/driver_thread.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tidal {

using std::chrono::steady_clock;

DriverThread::DriverThread(std::unique_ptr<Driver> driver, SignalSet signals, PollTiming timing)
    : signals_(std::move(signals)), timing_(timing), driver_(std::move(driver)) {
  ::sem_init(&wake_, 0, 0);
  driver_->between_requests([this] { between_requests(); });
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
  DeviceValues values{.write_failed = device.write_failed || device.is_beat_late,
                      .read_took = std::max(device.read_took, timing_.poll),
                      .write_took = device.write_took,
                      .does_read_hang = now > hangs_from_.load()};
  for (std::size_t index = 0; index < signals_.channels(); ++index) {
    const PolledChannel& channel = device.channels[index];
    if (!channel.value) continue;
    values.channels[index] = {channel.value, now - std::min(channel.measured, device.alive_until)};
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
  return device.demand_scanned >= demand && !device.write_failed;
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
      if (do_demands_come_ || !reading_.is_waiting(now)) read_channels();
    }
    wait_until(next_read);
  }
  if (to_device_.newest().number != 0 && !is_safe_ && may_enter_safe_state())
    driver_->enter_safe_state();
  driver_.reset();  // a driver's process would not outlive this thread to close its device
}

// A device that has never shown life may be the wrong one, or may not have loaded its program.
bool DriverThread::may_enter_safe_state() const { return scans_.has_changed() || has_written_; }

void DriverThread::write_what_is_due() {
  const PostedDemand& demand = to_device_.newest();
  if (demand.number == 0) return;

  const Instant deadline = demand.posted + timing_.demand_lifetime;
  const bool is_taken = demand.number == demand_taken_;
  const Instant began = steady_clock::now();
  do_demands_come_ = began <= deadline;
  if (!do_demands_come_) {
    schedule_.on_demands_ceased();
    device_.write_took = 0ns;
    if ((is_safe_ && is_taken) || !may_enter_safe_state() || making_safe_.is_waiting(began)) return;
    write_problem_ = driver_->enter_safe_state();
    is_safe_ = !write_problem_;
    back_off(making_safe_, began, !is_safe_);
  } else {
    if (is_taken) return;
    making_safe_.reset();
    std::vector<double> outputs;
    for (const OutputSignal& signal : signals_.outputs) {
      const double value = signal.from_counts(demand.outputs[outputs.size()]);
      outputs.push_back(std::clamp(value, signal.min, signal.max));
    }
    is_safe_ = false;  // even a write that fails may have reached the device
    driver_->give_up_waiting_at(schedule_.write_deadline(began));
    write_problem_ = driver_->write(outputs, deadline);
    device_.write_took = steady_clock::now() - began;
    writing_ += device_.write_took;
    if (!write_problem_) schedule_.on_demand_taken(began, steady_clock::now());
  }
  has_written_ = true;
  if (write_problem_) schedule_.on_write_failed(steady_clock::now());
  if (!write_problem_) demand_taken_ = demand.number;
  publish();
}

void DriverThread::read_channels() {
  given_.reset();
  slowest_reply_ = writing_ = 0ns;
  begin_request();
  const Instant began = asked_at_;
  if (!driver_->has_timeouts()) hangs_from_ = began + least_patience;
  const std::vector<ChannelRead> reads = driver_->read();
  hangs_from_ = Instant::max();
  device_.read_took = steady_clock::now() - began - writing_;
  const ChannelRead& counter = reads.at(signals_.channels());
  if (!counter.value) take_scan_count(std::nullopt);
  take_new_values(reads);
  back_off(reading_, began, given_.none());
  const bool had_problem = std::exchange(read_problem_, std::nullopt).has_value();
  for (std::size_t index = 0; index < signals_.channels() && !read_problem_; ++index) {
    const ChannelRead& read = reads[index];
    const PolledChannel& last = device_.channels[index];
    const bool is_fresh = last.value && asked_at_ - last.measured <= signals_.stale_after(index);
    if (read.value || (read.is_left_out && is_fresh)) continue;
    read_problem_ = signals_.channel_name(index) + ": " + read.problem;
  }
  if (read_problem_) {
    schedule_.on_poll_failed();
  } else {
    schedule_.on_poll(slowest_reply_);
  }
  const DeviceProblem scans_problem = problem_with_scans(counter);
  if (!read_problem_) read_problem_ = scans_problem;
  may_have_rebooted_ |= had_problem && !read_problem_;
  if (std::exchange(may_have_rebooted_, scans_problem.has_value()) && !scans_problem) {
    is_safe_ = false;
  }
  publish();
}

// A device that answers again gets its safe state, and is read, without waiting for either turn.
void DriverThread::back_off(BackOff& call, Instant began, bool has_failed) {
  if (!has_failed) {
    if (call.is_failing()) (&call == &reading_ ? making_safe_ : reading_).wait_until({});
    return call.reset();
  }
  const std::optional<Instant> earliest = call.on_failure(began, steady_clock::now());
  if (earliest && !do_demands_come_) call.wait_until(driver_->take_turn_from(*earliest));
}

// A poll of many requests would starve the device's watchdog, and keep a stop waiting. No value
// waits for its end either.
void DriverThread::between_requests() {
  const std::size_t given = given_.count();
  take_new_values(driver_->read_so_far());
  may_have_rebooted_ |= given_.count() == given && !read_problem_;
  publish();
  if (schedule_.is_write_due(steady_clock::now())) write_what_is_due();
  begin_request();
}

void DriverThread::begin_request() {
  asked_at_ = steady_clock::now();
  std::optional<Instant> next_stale;
  for (std::size_t index = 0; index < signals_.channels(); ++index) {
    const Instant stale_at = device_.channels[index].measured + signals_.stale_after(index);
    if (stale_at > asked_at_) next_stale = std::min(next_stale.value_or(stale_at), stale_at);
  }
  driver_->give_up_waiting_at(schedule_.read_deadline(asked_at_, next_stale));
}

// A frozen program's server takes writes too. Only two counts that differ, and were both read after
// a write, show that the program has run since.
void DriverThread::take_scan_count(std::optional<double> count) {
  const std::optional<double> before = scans_.count();
  scans_.observe(count, asked_at_.time_since_epoch());
  const bool has_run = scans_.count() != before;
  device_.alive_until = has_run ? Instant::max() : asked_at_ - scans_.unchanged_for();
  if (has_run) device_.demand_scanned = taken_at_last_count_;
  if (count && count == scans_.count()) taken_at_last_count_ = demand_taken_;
}

// Ages count from the question, because the answer may have been long on its way.
void DriverThread::take_new_values(std::span<const ChannelRead> reads) {
  const Duration reply = steady_clock::now() - asked_at_;
  const auto is_new = [&](std::size_t index) {
    if (index >= reads.size() || !reads[index].value || given_[index]) return false;
    given_.set(index);
    slowest_reply_ = std::max(slowest_reply_, reply);
    return true;
  };
  if (is_new(signals_.channels())) take_scan_count(reads[signals_.channels()].value);
  for (std::size_t index = 0; index < signals_.channels(); ++index) {
    if (!is_new(index) || !scans_.has_changed()) continue;
    const Duration age{static_cast<Duration::rep>(reads[index].age_ms * 1e6)};
    device_.channels[index] = {reads[index].value, asked_at_ - age};
  }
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
  DeviceProblem problem = write_problem_ ? write_problem_ : read_problem_;
  device_.is_beat_late = schedule_.was_beat_late();
  if (device_.is_beat_late && !problem) {
    problem = fmt::format("the device is so slow that its demands are over {:g} ms apart",
                          in_ms(timing_.demand_lifetime));
  }
  device_.problem = {};
  problem.value_or("").copy(device_.problem.data(), device_.problem.size() - 1);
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
