#include "core/schedule/link_rates.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "core/base/errors.hpp"
#include "core/schedule/link_budget.hpp"

namespace tidal {
namespace {

// UDP, IPv4 and Ethernet, with its preamble, checksum and the gap between frames.
constexpr double wire_bytes_per_datagram = 8 + 20 + 38;

struct BytesPerCycle {
  double out = 0;
  double in = 0;
};

struct LinkEnd {
  NodeId node;
  std::uint32_t ip = 0;  // zero for a learner on a spare, whose load is counted otherwise
};

class LoadSums {
 public:
  explicit LoadSums(const Schedule& schedule)
      : schedule_(schedule), stations_(schedule.stations.size()) {}

  void add_group(const Group& group) {
    const UnitPlan& plan = schedule_.units[group.first];
    std::vector<LinkEnd> controllers;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const ReplicaPlan& replica = plan.replicas[index];
      const LinkEnd self{{group.first, index}, replica.address.ip};
      controllers.push_back(self);
      if (replica.previous) controllers.push_back({self.node, replica.previous->address.ip});
      for (const NodeId peer : replica.distant_peers) {
        add(self, {peer, schedule_.address_of(peer).ip}, 0);
      }
    }
    if (!schedule_.spares.empty() && controllers.size() == replicas_per_unit) {
      controllers.push_back({controllers.front().node});
    }
    for (const LinkEnd& self : controllers) {
      for (const LinkEnd& other : controllers) add(self, other, group.size);
      add_both_ways(self, {NodeId::turbine(group.first), plan.turbine_address.ip}, group.size);
      for (std::uint16_t nth = 0; const Address gateway : schedule_.gateways) {
        add_both_ways(self, {NodeId::gateway(nth++), gateway.ip}, group.size);
      }
    }
  }

  // A spare may come to carry all that the busiest host does.
  [[nodiscard]] LinkRates rates() {
    LinkRates rates;
    for (const PortRange& ports : schedule_.config.all_ports()) {
      const std::uint32_t ip = parse_ip(ports.address).value_or(0);
      rates.machines[ip] = mbit_s_of(machines_[ip]);
    }
    double busiest = 0;
    for (const HostConfig& host : schedule_.config.hosts) {
      busiest = std::max(busiest, rates.of(host.ports));
    }
    for (const Location& spare : schedule_.spares) rates.machines[spare.address.ip] += busiest;
    for (const BytesPerCycle& station : stations_) rates.stations.push_back(mbit_s_of(station));
    return rates;
  }

 private:
  void add(LinkEnd from, LinkEnd to, TurbineId units) {
    const LinkLoad load = load_to_allow(schedule_.config, units, from.node, to.node);
    const double bytes = load.bytes + load.datagrams * wire_bytes_per_datagram;
    if (from.node.is_turbine()) stations_[schedule_.station_of(from.node.unit)].out += bytes;
    if (to.node.is_turbine()) stations_[schedule_.station_of(to.node.unit)].in += bytes;
    if (from.ip == to.ip) return;
    machines_[from.ip].out += bytes;
    machines_[to.ip].in += bytes;
  }

  void add_both_ways(LinkEnd one, LinkEnd other, TurbineId units) {
    add(one, other, units);
    add(other, one, units);
  }

  // Rounded up to a tenth.
  [[nodiscard]] double mbit_s_of(BytesPerCycle bytes) const {
    return std::ceil(80 * std::max(bytes.out, bytes.in) / in_us(schedule_.config.timing.cycle)) /
           10;
  }

  const Schedule& schedule_;
  std::map<std::uint32_t, BytesPerCycle> machines_;
  std::vector<BytesPerCycle> stations_;
};

}  // namespace

LinkRates link_rates_of(const Schedule& schedule) {
  LoadSums sums{schedule};
  for (const Group& group : schedule.groups()) sums.add_group(group);
  return sums.rates();
}

void require_fast_enough_links(const Schedule& schedule) {
  const std::optional<double> stated = schedule.config.link_mbit_s;
  if (!stated) return;
  const LinkRates rates = link_rates_of(schedule);
  const auto [ip, needed] = *std::ranges::max_element(
      rates.machines, {}, [](const auto& machine) { return machine.second; });
  if (needed <= *stated) return;
  throw InputError{fmt::format(
      "link_mbit_s is {}, but {} needs {:.1f} Mbit/s when its nodes recover from a fault: give it "
      "a faster link, or spread the turbines over more machines",
      *stated, format_ip(ip), needed)};
}

}  // namespace tidal
