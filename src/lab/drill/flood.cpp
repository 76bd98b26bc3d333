#include "lab/drill/flood.hpp"

#include <netinet/in.h>

#include "core/wire/endpoint.hpp"
#include "lab/drill/priorities.hpp"
#include "os/true_clock.hpp"

namespace tidal::lab {
namespace {

constexpr Duration burst_period = 1ms;

// A rate that one thread cannot reach must not run up a debt that it pays for ever.
constexpr Duration longest_arrears = 10ms;

// With many victims it overhears only some of their frames, and keeps its time for sending.
constexpr int batches_per_burst = 8;

}  // namespace

Flood::Flood(std::span<const Schedule> plans, const std::vector<os::Core>& spare_cores,
             Random random)
    : socket_({.ip = INADDR_LOOPBACK}) {
  for (const Schedule& schedule : plans) {
    for (const Instance node : all_instances(schedule)) {
      victims_.try_emplace(node, schedule, node, Random{random.next()});
    }
  }
  thread_ = std::jthread{[this, spare_cores](const std::stop_token& stop) {
    take_place(spare_cores, flood_priority);
    run(stop);
  }};
}

void Flood::set_rate(Instance victim, double per_s) {
  const double before = victims_.at(victim).per_s.exchange(per_s);
  aimed_at_ += static_cast<int>(per_s > 0) - static_cast<int>(before > 0);
}

void Flood::overhear() {
  for (int batch = 0; batch < batches_per_burst; ++batch) {
    const auto arrivals = socket_.receive(inbox_);
    for (const os::Arrival& arrival : arrivals) {
      Header header;
      if (!Decoder{arrival.bytes}.get(header)) continue;
      // A frame does not name the host that it is for.
      auto victim = victims_.lower_bound({header.to, 0});
      for (; victim != victims_.end() && victim->first.node == header.to; ++victim) {
        victim->second.maker.capture(arrival.bytes);
      }
    }
    if (arrivals.size() < os::Inbox::capacity) return;
  }
}

void Flood::run(const std::stop_token& stop) {
  for (TrueTime last = os::true_now(); !stop.stop_requested();) {
    os::sleep_until(os::true_now() + burst_period);
    const TrueTime now = os::true_now();
    const Duration elapsed = std::min(now - std::exchange(last, now), longest_arrears);
    if (aimed_at_ == 0) continue;
    overhear();
    for (auto& [node, victim] : victims_) pelt(victim, elapsed);
  }
}

void Flood::pelt(Victim& victim, Duration elapsed) {
  victim.owed += victim.per_s * in_s(elapsed);
  const int burst = static_cast<int>(victim.owed);
  victim.owed -= burst;
  for (int sent = 0; sent < burst; ++sent) socket_.send(victim.address, victim.maker.next());
}

}  // namespace tidal::lab
