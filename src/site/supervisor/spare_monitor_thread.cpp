#include "site/supervisor/spare_monitor_thread.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "law/installed_libraries.hpp"
#include "os/clocks.hpp"
#include "os/store.hpp"
#include "os/system.hpp"
#include "os/this_build.hpp"

namespace tidal {
namespace {

// The port is polled, for a limited number of datagrams, so that a flood cannot occupy a core.
constexpr Duration poll_period = 10ms;
constexpr std::size_t datagrams_per_poll = 1024;

constexpr Duration examination_period = 5s;

bool can_save_in(const std::filesystem::path& data) {
  if (!os::is_initialized(data)) return false;
  std::string name = data / "spare.XXXXXX";
  const os::Descriptor file{::mkostemp(name.data(), O_CLOEXEC)};
  const std::array<std::byte, 4096> block{};
  return file.is_open() && ::unlink(name.c_str()) == 0 &&
         ::write(file.number(), block.data(), block.size()) == std::ssize(block) &&
         ::fdatasync(file.number()) == 0;
}

// Nothing else would show that an idle spare is unfit, until it is needed.
SpareReport examine(const SpareMonitorThread::MonitorSetup& setup) {
  SpareReport report{.build = os::controller_build(), .disk_failing = !can_save_in(setup.data)};
  for (const law::InstalledLibrary& library : law::installed_libraries(setup.laws)) {
    if (report.build.laws.size() < limits::laws) report.build.laws.push_back(library.fingerprint);
  }
  return report;
}

}  // namespace

SpareMonitorThread::SpareMonitorThread(MonitorNodeConfig node_config, MonitorSetup setup)
    : setup_(std::move(setup)),
      port_(setup_.address, 1, setup_.lab),
      node_config_(std::move(node_config)),
      thread_([this](const std::stop_token& stop) {
        os::pin_to(setup_.cores);
        for (; !stop.stop_requested(); os::sleep_until(os::true_now() + poll_period)) {
          try {
            poll_once();
          } catch (const InputError& error) {
            if (!std::exchange(is_failing_, true)) os::warn(error.what());
          }
        }
      }) {}

void SpareMonitorThread::relink(MonitorNodeConfig node_config) {
  const std::scoped_lock lock{mutex_};
  node_config_ = std::move(node_config);
  has_new_config_ = true;
}

void SpareMonitorThread::signal(int number) {
  const std::scoped_lock lock{mutex_};
  is_killed_ = is_killed_ || number == SIGKILL;
  is_paused_ = number == SIGSTOP;
}

void SpareMonitorThread::restart() {
  const std::scoped_lock lock{mutex_};
  must_start_ = std::exchange(is_killed_, false) || must_start_;
}

void SpareMonitorThread::poll_once() {
  if (!apply_requests(os::machine_time(os::true_now()))) return;
  port_.read(inboxes_, datagrams_per_poll,
             [this](const os::ReceivedDatagram& datagram, NetworkIndex network) {
               monitor_->receive(datagram.bytes, os::machine_time(datagram.at), network);
               return true;  // its reads are bounded, whatever they bring
             });
  while (const auto frame = monitor_->transmit(os::machine_time(os::true_now()))) {
    port_.send(self_, *frame);
  }
  if (os::machine_time(os::true_now()) < next_advance_) return;
  next_advance_ = monitor_->advance(os::machine_time(os::true_now()));
  examine_if_idle();
  if (running_ == monitor_->replicas()) return;
  running_.reset();
  setup_.run_replicas(monitor_->replicas());
  running_ = monitor_->replicas();
  is_failing_ = false;
}

// On another thread, so that a slow disk delays no heartbeat or takeover.
void SpareMonitorThread::examine_if_idle() {
  if (examination_.valid() && examination_.wait_for(0s) == std::future_status::ready) {
    monitor_->set_report(examination_.get());
  }
  if (next_advance_ < next_examination_ || !monitor_->replicas().empty()) return;
  next_examination_ = next_advance_ + examination_period;
  if (examination_.valid()) {
    monitor_->set_report({.build = os::controller_build(), .disk_failing = true});  // it hangs
  } else {
    examination_ = std::async(std::launch::async, examine, std::cref(setup_));
  }
}

// Applies what other threads have asked for. Returns false while the monitor is killed or paused.
bool SpareMonitorThread::apply_requests(LocalTime now) {
  std::unique_lock lock{mutex_};
  if (is_killed_ || is_paused_) return false;
  const bool must_start = std::exchange(must_start_, false);
  if (!std::exchange(has_new_config_, false) && !must_start) return true;
  const MonitorNodeConfig node_config = node_config_;
  lock.unlock();
  if (must_start) {
    monitor_.emplace(node_config, os::random_incarnation(), setup_.replicas_on_disk(), now,
                     os::these_formats());
  } else {
    monitor_->relink(node_config);
  }
  return true;
}

}  // namespace tidal
