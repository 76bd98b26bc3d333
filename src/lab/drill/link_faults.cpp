#include "lab/drill/link_faults.hpp"

#include <netinet/in.h>

#include "core/wire/header.hpp"
#include "lab/drill/threads.hpp"
#include "os/clocks.hpp"

namespace tidal::lab {
namespace {

constexpr Duration burst_period = 1ms;

// Limits the backlog at a rate that one thread cannot reach.
constexpr Duration longest_backlog = 10ms;

// With many victims, only some frames are captured, to leave time for sending.
constexpr int batches_per_burst = 8;

}  // namespace

GarbageSender::Victim::Victim(const Schedule& schedule, Instance node, Random random)
    : generator(schedule, node.node, random) {
  for (NetworkIndex network = 0; network < most_networks; ++network) {
    streams.at(network).address = schedule.on_network(schedule.address_of(node), network);
  }
}

GarbageSender::GarbageSender(std::span<const Schedule> plans,
                             const std::vector<os::Core>& housekeeping_cores, Random random)
    : socket_({.ip = INADDR_LOOPBACK}) {
  for (const Schedule& schedule : plans) {
    for (const Instance node : all_instances(schedule)) {
      victims_.try_emplace(node, schedule, node, Random{random.next()});
    }
  }
  thread_ = std::jthread{[this, housekeeping_cores](const std::stop_token& stop) {
    pin_and_prioritize(housekeeping_cores, garbage_priority);
    run(stop);
  }};
}

void GarbageSender::set_rate(Instance victim, GarbageRates per_s) {
  Victim& aim = victims_.at(victim);
  for (NetworkIndex network = 0; network < most_networks; ++network) {
    aim.streams.at(network).per_s = per_s.at(network);
  }
  const bool is_aimed_at = std::ranges::max(per_s) > 0;
  aimed_at_ +=
      static_cast<int>(is_aimed_at) - static_cast<int>(aim.is_aimed_at.exchange(is_aimed_at));
}

void GarbageSender::capture_frames() {
  for (int batch = 0; batch < batches_per_burst; ++batch) {
    const auto arrivals = socket_.receive(inbox_);
    for (const os::ReceivedDatagram& arrival : arrivals) {
      const std::optional<NodeId> to = addressee_of(arrival.bytes);
      if (!to) continue;
      // A frame does not name the host that it is for.
      auto victim = victims_.lower_bound({*to, 0});
      for (; victim != victims_.end() && victim->first.node == *to; ++victim) {
        victim->second.generator.capture(arrival.bytes);
      }
    }
    if (arrivals.size() < os::Inbox::capacity) return;
  }
}

void GarbageSender::run(const std::stop_token& stop) {
  for (TrueTime last = os::true_now(); !stop.stop_requested();) {
    os::sleep_until(os::true_now() + burst_period);
    const TrueTime now = os::true_now();
    const Duration elapsed = std::min(now - std::exchange(last, now), longest_backlog);
    if (aimed_at_ == 0) continue;
    capture_frames();
    for (auto& [node, victim] : victims_) send_burst(victim, elapsed);
  }
}

void GarbageSender::send_burst(Victim& victim, Duration elapsed) {
  for (auto& [address, per_s, owed] : victim.streams) {
    if (!address) continue;
    owed += per_s * in_s(elapsed);
    const int burst = static_cast<int>(owed);
    owed -= burst;
    for (int sent = 0; sent < burst; ++sent) socket_.send(*address, victim.generator.next());
  }
}

LinkFaults::LinkFaults(std::span<const Schedule> plans, const os::LabMemory& lab,
                       const std::vector<os::Core>& housekeeping_cores, Random random)
    : lab_(lab), garbage_(plans, housekeeping_cores, Random{random.next()}) {
  for (const Schedule& schedule : plans) {
    for (const Instance node : all_instances(schedule)) {
      for (const Instance peer : partners_of(node, schedule)) routes_[node][peer] = {};
    }
  }
  for (const auto& [node, routes] : routes_) {
    nodes_.push_back(node);
    lab_.controls(node).forger = garbage_.address();
    lab_.controls(node).link_random = Random{random.next()};
  }
}

void LinkFaults::limit_rates(double mbit_s, const Schedule& last) {
  std::vector<Address> machines;
  const auto add = [&](Address machine) {
    std::ranges::copy(last.on_each_network(machine), std::back_inserter(machines));
  };
  for (const HostConfig& host : last.config.hosts) add({parse_ip(host.ports.address).value_or(0)});
  for (const StationPlan& station : last.stations) add(last.units[station.first].turbine_address);
  std::ranges::for_each(last.gateways, add);
  lab_.limit_rates(mbit_s, std::move(machines));
  least_number_ = 1;
  for (auto& [node, routes] : routes_) {
    for (auto& link : routes) reroute(node, link);
  }
}

void LinkFaults::set_links(const LinkTable& links, WorkerPool& pool) {
  links_ = links;
  pool.for_each(nodes_, [this](Instance node) {
    for (auto& link : routes_.at(node)) reroute(node, link);
  });
}

void LinkFaults::set_garbage(Instance victim, GarbageRates per_s) {
  garbage_.set_rate(victim, per_s);
  for (const auto& [peer, route] : routes_.at(victim))
    reroute(peer, *routes_.at(peer).find(victim));
}

// Most routes stay as they are, and a write would evict them from their sender's cache.
void LinkFaults::reroute(Instance from, Routes::value_type& link) {
  auto& [to, known] = link;
  for (NetworkIndex network = 0; network < most_networks; ++network) {
    const os::LinkRoute route{number_of(links_.between(from, to, network)),
                              garbage_.is_aimed_at(to)};
    if (std::exchange(known.at(network), route) != route) lab_.set_route(from, to, route, network);
  }
}

// Adds the impairment to the block if it is new. All threads of the pool call this at once, nearly
// always with a known one.
std::uint16_t LinkFaults::number_of(const Impairment& impairment) {
  std::uint16_t number = least_number_;
  const auto find = [&] {
    for (; number < impairments_; ++number) {
      if (lab_.impairment(number) == impairment) return true;
    }
    return false;
  };
  if (find()) return number;
  const std::scoped_lock lock{adding_impairment_};
  if (find()) return number;
  ensure(number < os::LabMemory::most_impairments, "a drill has too many kinds of bad link");
  lab_.impairment(number) = impairment;
  ++impairments_;
  return number;
}

}  // namespace tidal::lab
