#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <span>

#include "core/base/errors.hpp"
#include "core/base/hash.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/clock_steering.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/tdma.hpp"

namespace tidal {
namespace {

template <typename... Values>
void require(bool holds, fmt::format_string<const Values&...> message, const Values&... values) {
  if (!holds) throw InputError{"unsound schedule: " + fmt::format(message, values...)};
}

// The one chain of messages in a cycle is a sample and its vote. The turbine and the replica each
// have a slot for their work. A replica waits for a late sample, so its clock's error does not add
// to the first trip, but takes its place if it is larger.
void verify_slots(const Timing& timing) {
  constexpr int slots = static_cast<int>(Slot::count);
  require(slots * timing.slot <= timing.cycle,
          "the last slot would end after {} us, in the next cycle: make cycle_us at least {} slots",
          in_us(slots * timing.slot), slots);
  const Duration widest = widest_clock_bound(timing.slot);
  require(timing.clock_bound <= widest,
          "replicas whose clocks are each {} us off could wake for different samples: "
          "lower clock_bound_us to {} or less, or lengthen slot_us and cycle_us",
          in_us(timing.clock_bound), in_us(widest));
  const Duration chain =
      2 * timing.slot + std::max(timing.turbine_delay, timing.clock_bound) + timing.turbine_delay;
  require(chain <= timing.cycle,
          "with turbines {} us away, a sample and its vote need {} us, but the cycle has {}: "
          "lengthen slot_us and cycle_us",
          in_us(timing.turbine_delay), in_us(chain), in_us(timing.cycle));
}

void verify_clock_bound(const Timing& timing) {
  const Duration attainable = least_clock_bound(timing);
  const Duration widest = widest_clock_bound(timing.slot);
  require(attainable <= widest,
          "with this drift and trips of {} us, clocks need a bound of {} us, but slots of {} us "
          "tolerate {}: lengthen slot_us, and make cycle_us at least ten slots",
          in_us(timing.longest_delay()), std::ceil(in_us(attainable)), in_us(timing.slot),
          in_us(widest));
  require(timing.clock_bound >= attainable,
          "with this drift and network delay, clocks cannot be kept within {} us: "
          "raise clock_bound_us to {} or more, or leave it out",
          in_us(timing.clock_bound), std::ceil(in_us(attainable)));
}

void verify_fault_handling(const Timing& timing) {
  require(0 <= timing.horizon_cycles && timing.horizon_cycles <= limits::longest_horizon_cycles,
          "horizon_cycles is {}, but a deputy may serve for only {} cycles: choose 0 to {}",
          timing.horizon_cycles, limits::longest_horizon_cycles, limits::longest_horizon_cycles);
  const Duration shortest = timing.cycle * limits::cycles_to_release;
  require(timing.ride_through == 0ns || (shortest <= timing.ride_through &&
                                         timing.ride_through <= limits::longest_ride_through),
          "ride_through_ms is {}: choose 0, which latches every stop, or {} to {}",
          in_ms(timing.ride_through), in_ms(shortest), in_ms(limits::longest_ride_through));
}

void verify_ratings(const Ratings& ratings) {
  if (const auto fault = fault_in(ratings)) require(false, "{} {}", fault->key, fault->complaint);
}

// The planned host and, while the replica moves, the previous one.
Bounded<HostId, 2> hosts_of(const ReplicaPlan& replica) {
  Bounded<HostId, 2> hosts;
  hosts.push_back(replica.host);
  if (replica.previous) hosts.push_back(replica.previous->host);
  return hosts;
}

// Replicas move in any order, so two must be in different fault domains whichever of them has
// moved.
void verify_fault_domains(const ArrayConfig& config, const ReplicaPlan& one,
                          const ReplicaPlan& another, TurbineId turbine) {
  for (const HostId host : hosts_of(one)) {
    const std::string& zone = config.hosts[host].zone;
    for (const HostId other : hosts_of(another)) {
      require(host != other, "turbine {} has two replicas on host {}", turbine, host);
      require(zone.empty() || zone != config.hosts[other].zone,
              "turbine {} has two replicas in zone \"{}\"", turbine, zone);
    }
  }
}

void verify_unit(const ArrayConfig& config, const UnitPlan& unit, TurbineId turbine) {
  require(unit.retired != config.in_service(turbine),
          "it differs from the config on whether turbine {} is retired", turbine);
  if (unit.retired) return;
  require(unit.plant < config.plants.size(), "turbine {} is in no plant", turbine);
  require(unit.phase >= 0ns && unit.phase < config.timing.cycle,
          "the phase of turbine {} is outside the cycle", turbine);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const ReplicaPlan& replica = unit.replicas[index];
    for (const HostId host : hosts_of(replica)) {
      require(host < config.hosts.size(), "turbine {} has a replica on no host", turbine);
    }
    require(config.hosts[replica.host].role == HostRole::active,
            "turbine {} has a replica on host {}, which is spare or retired", turbine,
            replica.host);
    for (ReplicaIndex earlier = 0; earlier < index; ++earlier) {
      verify_fault_domains(config, replica, unit.replicas[earlier], turbine);
    }
  }
}

// Zones of unequal size cannot carry equal loads, so hosts are compared within their zone. A group
// is placed whole, with its retired units, so loads may differ by the largest one. Leaders are
// checked only in a first plan of equal groups; see `rebalance` for why.
void verify_balance(const Schedule& schedule) {
  const std::vector<HostConfig>& hosts = schedule.config.hosts;
  const std::vector<Group> groups = schedule.groups();
  const auto [smallest, largest] = std::ranges::minmax(groups, {}, &Group::size);
  std::vector<HostStats> loads(hosts.size());
  for (const Group& group : groups) {
    const auto& replicas = schedule.units[group.first].replicas;
    loads[replicas[0].host].leaders += group.size;
    for (const ReplicaPlan& replica : replicas) loads[replica.host].replicas += group.size;
  }
  const std::vector<HostId> active = schedule.config.hosts_that_are(HostRole::active);
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    require(hosts[host].zone.empty() == hosts[0].zone.empty(),
            "only one of hosts 0 and {} has a zone: give every host one, or none", host);
  }
  for (const HostId host : active) {
    const int replicas = loads[host].replicas;
    const int leaders = loads[host].leaders;
    for (const HostId other : std::span{active.begin(), std::ranges::lower_bound(active, host)}) {
      require(std::abs(replicas - loads[other].replicas) <= largest.size ||
                  hosts[host].zone != hosts[other].zone,
              "host {} runs {} replicas and host {} runs {}", host, replicas, other,
              loads[other].replicas);
    }
    require(std::abs(replicas_per_unit * leaders - replicas) < replicas_per_unit * largest.size ||
                !schedule.config.earlier_stages.empty() || smallest.size != largest.size,
            "host {} leads {} of its {} units, not a third", host, leaders, replicas);
  }
}

void verify_worst_pair(const Schedule& schedule) {
  const int wanted = schedule.config.worst_pair;
  if (wanted == 0) return;
  const int found = placement_stats_of(schedule).worst_pair;
  require(found <= wanted, "two hosts share {} units, and worst_pair is {}: raise it, or add hosts",
          found, wanted);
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
  const auto use_host = [&](Address address, HostId host) {
    use(address, config.hosts[host].ports);
  };
  for (const Group& group : schedule.groups()) {
    const UnitPlan& unit = schedule.units[group.first];
    use(unit.turbine_address, config.plants[unit.plant].ports);
    for (const ReplicaPlan& replica : unit.replicas) {
      use_host(replica.address, replica.host);
      if (const auto& old = replica.previous) use_host(old->address, old->host);
    }
    for (const auto& [spare, _] : schedule.spares) {
      use_host(schedule.address_of({NodeId::replica(group.first, 0), spare}), spare);
    }
  }
  for (const auto& [spare, monitor] : schedule.spares) use(monitor, config.hosts[spare].ports);
  for (std::size_t index = 0; index < config.gateways.size(); ++index) {
    use(schedule.gateways[index], config.gateways[index].ports);
  }
  std::sort(used.begin(), used.end());
  if (const auto clash = std::adjacent_find(used.begin(), used.end()); clash != used.end()) {
    require(false, "two nodes would use {}: move the first ports on that address further apart",
            to_string(*clash));
  }
}

// Hosts, plants and gateways may share a machine, and then share both of its addresses.
void verify_second_addresses(const ArrayConfig& config) {
  std::map<std::string, std::string> second_of;
  for (const PortRange& ports : config.all_ports()) {
    const auto [known, _] = second_of.emplace(ports.address, ports.second_address);
    require(known->second == ports.second_address,
            "the sections with the address {} differ in second_address: write it alike in all",
            ports.address);
  }
  std::set<std::string> seconds;
  for (const auto& [first, second] : second_of) {
    require(second.empty() || (second != "0.0.0.0" && !second_of.contains(second) &&
                               seconds.insert(second).second),
            "{} cannot be the second_address of {}: give one that only that machine has", second,
            first);
  }
}

void verify_stations(const Schedule& schedule) {
  std::size_t next = 0;
  for (const StationPlan& station : schedule.stations) {
    require(station.first == next && next + station.turbines <= schedule.units.size() &&
                station.turbines <= schedule.config.turbines_per_station,
            "the station of turbine {} has the wrong turbines", station.first);
    for (const UnitPlan& unit : std::span{schedule.units}.subspan(next, station.turbines)) {
      require(unit.plant == station.plant && unit.phase == schedule.units[next].phase,
              "the station of turbine {} spans two plants or two phases", station.first);
    }
    next += station.turbines;
  }
  require(next == schedule.units.size(), "turbine {} has no station", next);
}

// The groups divide the stations, and all the units of one have the same plan.
void verify_group_of(const Schedule& schedule, TurbineId turbine) {
  UnitPlan unit = schedule.units[turbine];
  const Group group = unit.group;
  const StationPlan& station = schedule.stations[schedule.station_of(turbine)];
  const int end = group.first + group.size;
  require(station.first <= group.first && group.first <= turbine && turbine < end &&
              end <= station.first + station.turbines &&
              group.size <= schedule.config.turbines_per_controller &&
              schedule.units[end - 1].group == group && group.serves(turbine) != unit.retired,
          "the group of turbine {} has the wrong turbines", turbine);
  unit.retired = schedule.units[group.first].retired;
  require(hash_of(unit) == hash_of(schedule.units[group.first]),
          "turbine {} is not planned like the rest of its group", turbine);
}

bool names_a_group_in_service(const std::vector<UnitPlan>& units, TurbineId turbine) {
  return turbine < units.size() && units[turbine].group.first == turbine &&
         !units[turbine].group.units().empty();
}

void verify_distant_peers(const std::vector<UnitPlan>& units, NodeId self) {
  const auto peers_of = [&](NodeId id) { return units[id.unit].replicas[id.index].distant_peers; };
  for (const NodeId peer : peers_of(self)) {
    require(
        peer.is_replica() && peer.unit != self.unit && names_a_group_in_service(units, peer.unit),
        "a distant peer of turbine {} is not a replica of another unit", self.unit);
    const auto theirs = peers_of(peer);
    require(std::count(theirs.begin(), theirs.end(), self) == 1,
            "a time link between turbines {} and {} is one-sided or doubled", self.unit, peer.unit);
  }
}

// The graph of distant peers must be connected, or its parts would drift apart for ever.
void verify_time_reaches_all(const std::vector<UnitPlan>& units) {
  std::vector<bool> reached(units.size());
  for (std::size_t unit = 0; unit < units.size(); ++unit) {
    reached[unit] = !names_a_group_in_service(units, static_cast<TurbineId>(unit));
  }
  const auto first =
      static_cast<TurbineId>(std::find(reached.begin(), reached.end(), false) - reached.begin());
  reached[first] = true;
  for (std::vector<TurbineId> frontier{first}; !frontier.empty();) {
    const TurbineId turbine = frontier.back();
    frontier.pop_back();
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      verify_distant_peers(units, NodeId::replica(turbine, index));
      for (const NodeId peer : units[turbine].replicas[index].distant_peers) {
        if (!reached[peer.unit]) frontier.push_back(peer.unit);
        reached[peer.unit] = true;
      }
    }
  }
  const auto cut_off = std::find(reached.begin(), reached.end(), false);
  require(cut_off == reached.end(), "no time links lead from turbine {} to turbine {}", first,
          cut_off - reached.begin());
}

}  // namespace

// Three errors add up. The reading error: a round trip measures another clock only to within one
// trip. The convergence: correcting by such readings leaves clocks up to half a trip apart. And the
// drift offset: clocks drift apart for as long as the watchdog would wait for a command.
//
// With long cycles or poor oscillators, the steering matters more than the convergence. A reading
// ages by the rate at which the other clock may steer, and drift beyond that rate leaves a standing
// offset.
Duration least_clock_bound(const Timing& timing) {
  const Duration wait = timing.cycle * limits::watchdog_cycles;
  const double apart_ppm = 2 * timing.drift_ppm;
  const Duration standing_offset =
      gain_over(timing.cycle, std::max(apart_ppm - rate_limit_ppm, 0.0) / offset_gain);
  const Duration steering = gain_over(wait, rate_limit_ppm) + standing_offset;
  const Duration trip = timing.longest_delay();
  return trip + std::max(trip / 2, steering) + gain_over(wait, apart_ppm);
}

void verify(const Timing& timing) {
  verify_slots(timing);
  verify_clock_bound(timing);
  verify_fault_handling(timing);
}

void verify(const Schedule& schedule) {
  const ArrayConfig& config = schedule.config;
  require(!config.turbines_in_service().empty() && schedule.units.size() == config.turbines &&
              schedule.gateways.size() == config.gateways.size(),
          "it does not have exactly the config's turbines and gateways");
  verify(config.timing);
  for (const TurbineType& type : config.types.all) verify_ratings(type.ratings);
  for (TurbineId turbine = 0; turbine < config.turbines; ++turbine) {
    verify_unit(config, schedule.units[turbine], turbine);
  }
  verify_balance(schedule);
  verify_worst_pair(schedule);
  verify_addresses(schedule);
  verify_second_addresses(config);
  verify_stations(schedule);
  verify_time_reaches_all(schedule.units);
  for (TurbineId turbine = 0; turbine < config.turbines; ++turbine) {
    verify_group_of(schedule, turbine);
  }
}

}  // namespace tidal
