#include "schedule/verify.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/errors.hpp"
#include "schedule/address.hpp"
#include "schedule/slot_table.hpp"

namespace tidal {
namespace {

template <typename... Values>
void require(bool holds, fmt::format_string<const Values&...> complaint, const Values&... values) {
  if (!holds) throw InputError{"unsound schedule: " + fmt::format(complaint, values...)};
}

void verify_clock_bound(const Timing& timing) {
  const Duration attainable = least_clock_bound(timing);
  require(timing.clock_bound >= attainable,
          "with this drift and network delay, clocks cannot be kept within {} us: "
          "raise clock_bound_us to {} or more",
          in_us(timing.clock_bound), std::ceil(in_us(attainable)));
}

// Tasks wait for late input, so an error between clocks does not add up from slot to slot. It needs
// room only once, in the longest chain that P4 depends on. That is the first takeover, where the
// claimant's clock may be late by the bound and the turbine's early by as much.
void verify_slots(const Timing& timing) {
  for (const Activity& activity : slot_table) {
    const Window window = window_of(activity, timing);
    const bool is_longest_chain = activity.first == Slot::first_claim && activity.trips > 1;
    const Duration needed =
        timing.network_delay * activity.trips + (is_longest_chain ? 2 * timing.clock_bound : 0ns);
    require(window.closes - window.opens >= needed,
            "the {} needs {} us with this network and these clocks, but has {}: "
            "lengthen slot_us and cycle_us",
            activity.name, in_us(needed), in_us(window.closes - window.opens));
    require(window.closes <= timing.cycle,
            "the {} may end after {} us, in the next cycle: make cycle_us at least {} slots",
            activity.name, in_us(window.closes), static_cast<int>(Slot::count));
  }
}

void verify_fault_handling(const Timing& timing) {
  require(0 <= timing.horizon_cycles && timing.horizon_cycles <= limits::start_lead_cycles,
          "horizon_cycles is {}, but setpoints are known only {} cycles ahead: choose 0 to {}",
          timing.horizon_cycles, limits::start_lead_cycles, limits::start_lead_cycles);
  const Duration shortest = timing.cycle * limits::cycles_to_release;
  require(timing.ride_through == 0ns || (shortest <= timing.ride_through &&
                                         timing.ride_through <= limits::longest_ride_through),
          "ride_through_ms is {}: choose 0, which latches every stop, or {} to {}",
          in_ms(timing.ride_through), in_ms(shortest), in_ms(limits::longest_ride_through));
}

void verify_unit(const ArrayConfig& config, const UnitPlan& unit, std::size_t turbine) {
  require(unit.plant < config.plants.size(), "turbine {} is in no plant", turbine);
  require(unit.phase >= 0ns && unit.phase < config.timing.cycle,
          "the phase of turbine {} is outside the cycle", turbine);
  for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
    const HostId host = unit.replicas[seat].host;
    require(host < config.hosts.size(), "turbine {} has a replica on no host", turbine);
    const std::string& zone = config.hosts[host].zone;
    for (Seat earlier = 0; earlier < seat; ++earlier) {
      const HostId other = unit.replicas[earlier].host;
      require(host != other, "turbine {} has two replicas on host {}", turbine, host);
      require(zone.empty() || zone != config.hosts[other].zone,
              "turbine {} has two replicas in zone \"{}\"", turbine, zone);
    }
  }
}

// Zones of unequal size cannot carry equal loads, so hosts are compared within their zone.
void verify_balance(const Schedule& schedule) {
  const std::vector<HostConfig>& hosts = schedule.config.hosts;
  std::vector<int> replicas(hosts.size());
  std::vector<int> leaders(hosts.size());
  for (const UnitPlan& unit : schedule.units) {
    for (const ReplicaPlan& replica : unit.replicas) ++replicas[replica.host];
    ++leaders[unit.replicas[0].host];
  }
  for (std::size_t host = 0; host < hosts.size() - schedule.spares.size(); ++host) {
    require(hosts[host].zone.empty() == hosts[0].zone.empty(),
            "only one of hosts 0 and {} has a zone: give every host one, or none", host);
    for (std::size_t other = 0; other < host; ++other) {
      require(
          std::abs(replicas[host] - replicas[other]) <= 1 || hosts[host].zone != hosts[other].zone,
          "host {} runs {} replicas and host {} runs {}", host, replicas[host], other,
          replicas[other]);
    }
    require(std::abs(replicas_per_unit * leaders[host] - replicas[host]) < replicas_per_unit,
            "host {} leads {} of its {} units, not a third", host, leaders[host], replicas[host]);
  }
}

void verify_addresses(const Schedule& schedule) {
  const ArrayConfig& config = schedule.config;
  std::vector<Address> used;
  const auto use = [&](Address address, const PortRange& machine) {
    require(address.ip == parse_ip(machine.address) && address.port >= machine.first_port,
            "a node of {} is given another machine's address or port", machine.address);
    require(address.ip != 0 && address.port != 0,
            "nobody can send to {}, port {}: give the machine's own address and a port",
            machine.address, address.port);
    used.push_back(address);
  };
  for (const UnitPlan& unit : schedule.units) {
    use(unit.turbine_address, config.plants[unit.plant].ports);
    for (const ReplicaPlan& replica : unit.replicas) {
      use(replica.address, config.hosts[replica.host].ports);
    }
  }
  for (std::size_t index = 0; index < config.gateways.size(); ++index) {
    use(schedule.gateways[index], config.gateways[index].ports);
  }
  std::sort(used.begin(), used.end());
  if (const auto clash = std::adjacent_find(used.begin(), used.end()); clash != used.end()) {
    require(false, "two nodes would use {}: move the first ports on that address further apart",
            to_string(*clash));
  }
}

void verify_distant_peers(const std::vector<UnitPlan>& units, NodeId self) {
  const auto peers_of = [&](NodeId id) { return units[id.unit].replicas[id.seat].distant_peers; };
  for (const NodeId peer : peers_of(self)) {
    require(peer.is_replica() && peer.unit < units.size() && peer.unit != self.unit,
            "a distant peer of turbine {} is not a replica of another unit", self.unit);
    const auto theirs = peers_of(peer);
    require(std::count(theirs.begin(), theirs.end(), self) == 1,
            "a time link between turbines {} and {} is one-sided or doubled", self.unit, peer.unit);
  }
}

// Units that no chain of links joins would drift apart for ever.
void verify_time_reaches_all(const std::vector<UnitPlan>& units) {
  std::vector<bool> reached(units.size());
  reached[0] = true;
  for (std::vector<TurbineId> frontier{0}; !frontier.empty();) {
    const TurbineId turbine = frontier.back();
    frontier.pop_back();
    for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
      verify_distant_peers(units, NodeId::replica(turbine, seat));
      for (const NodeId peer : units[turbine].replicas[seat].distant_peers) {
        if (!reached[peer.unit]) frontier.push_back(peer.unit);
        reached[peer.unit] = true;
      }
    }
  }
  const auto cut_off = std::find(reached.begin(), reached.end(), false);
  require(cut_off == reached.end(), "no time links lead from turbine 0 to turbine {}",
          cut_off - reached.begin());
}

}  // namespace

// Three errors add up. A round trip measures another clock only to within one trip. Steering by
// such readings leaves clocks up to half a trip apart. And then they drift, for as long as a
// turbine would wait for its next command.
Duration least_clock_bound(const Timing& timing) {
  return timing.network_delay * 3 / 2 +
         gain_over(timing.cycle * limits::watchdog_cycles, 2 * timing.drift_ppm);
}

void verify(const Timing& timing) {
  verify_clock_bound(timing);
  verify_slots(timing);
  verify_fault_handling(timing);
}

void verify(const Schedule& schedule) {
  const ArrayConfig& config = schedule.config;
  require(!schedule.units.empty() && schedule.units.size() == config.turbines &&
              schedule.gateways.size() == config.gateways.size(),
          "it does not have exactly the config's turbines and gateways");
  verify(config.timing);
  for (std::size_t turbine = 0; turbine < schedule.units.size(); ++turbine) {
    verify_unit(config, schedule.units[turbine], turbine);
  }
  verify_balance(schedule);
  verify_addresses(schedule);
  verify_time_reaches_all(schedule.units);
}

}  // namespace tidal
