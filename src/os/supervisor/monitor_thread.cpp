#include "os/supervisor/monitor_thread.hpp"

#include <fmt/format.h>

#include <csignal>
#include <cstdio>

#include "os/entropy.hpp"
#include "os/this_build.hpp"
#include "os/true_clock.hpp"

namespace tidal::os {
namespace {

// The port is read on a beat, and only so much of it, so that a flood cannot take a core.
constexpr Duration beat = 10ms;
constexpr int inboxes_per_beat = 64;

LocalTime local(TrueTime time) { return LocalTime{time.time_since_epoch()}; }

}  // namespace

MonitorThread::MonitorThread(MonitorNodeConfig node_config, Setup setup)
    : setup_(std::move(setup)),
      port_({NodeId::monitor(node_config.host), node_config.host}, setup_.address, setup_.lab),
      node_config_(std::move(node_config)),
      thread_([this](const std::stop_token& stop) {
        pin_to(setup_.cores);
        for (; !stop.stop_requested(); sleep_until(true_now() + beat)) {
          try {
            look();
          } catch (const InputError& error) {
            if (std::exchange(is_failing_, true)) continue;
            (void)std::fputs(fmt::format("tidal: {}\n", error.what()).c_str(), stderr);
          }
        }
      }) {}

void MonitorThread::relink(MonitorNodeConfig node_config) {
  const std::scoped_lock lock{mutex_};
  node_config_ = std::move(node_config);
  has_new_charter_ = true;
}

void MonitorThread::signal(int number) {
  const std::scoped_lock lock{mutex_};
  is_killed_ = is_killed_ || number == SIGKILL;
  is_paused_ = number == SIGSTOP;
}

void MonitorThread::restart() {
  const std::scoped_lock lock{mutex_};
  must_start_ = std::exchange(is_killed_, false) || must_start_;
}

void MonitorThread::look() {
  if (!follow_orders(local(true_now()))) return;
  for (int round = 0; round < inboxes_per_beat; ++round) {
    const std::span<const Arrival> arrivals = port_.receive(inbox_);
    for (const auto& [bytes, at] : arrivals) monitor_->receive(bytes, local(at));
    if (arrivals.size() < Inbox::capacity) break;
  }
  while (const auto greeting = monitor_->transmit(local(true_now()))) port_.send(*greeting);
  if (local(true_now()) < next_advance_) return;
  next_advance_ = monitor_->advance(local(true_now()));
  if (running_ == monitor_->places()) return;
  running_.reset();
  setup_.run_places(monitor_->places());
  running_ = monitor_->places();
  is_failing_ = false;
}

// Says whether it is to run just now.
bool MonitorThread::follow_orders(LocalTime now) {
  std::unique_lock lock{mutex_};
  if (is_killed_ || is_paused_) return false;
  const bool must_start = std::exchange(must_start_, false);
  if (!std::exchange(has_new_charter_, false) && !must_start) return true;
  const MonitorNodeConfig node_config = node_config_;
  lock.unlock();
  if (must_start) {
    monitor_.emplace(node_config, draw_incarnation(), setup_.places_on_disk(), now,
                     these_formats());
  } else {
    monitor_->relink(node_config);
  }
  return true;
}

}  // namespace tidal::os
