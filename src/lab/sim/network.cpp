#include "lab/sim/network.hpp"

#include "lab/sim/environment.hpp"

namespace tidal::lab::sim {
namespace {

bool has_garbage(const Scenario& scenario) {
  return std::any_of(scenario.events.begin(), scenario.events.end(), [](const auto& event) {
    return std::holds_alternative<verb::Garbage>(event.verb);
  });
}

std::uint64_t key_of(Address address) { return std::uint64_t{address.ip} << 16U | address.port; }

}  // namespace

// A host is known by its monitor's id, and a station by its first turbine.
MachineLinks& SimulatedNetwork::machine_of(Instance instance, const Schedule& schedule) {
  const NodeId node = instance.node;
  if (node.is_gateway()) return machines_[node];
  if (!node.is_turbine()) return machines_[NodeId::monitor(instance.host)];
  return machines_[NodeId::turbine(schedule.stations[schedule.station_of(node.unit)].first)];
}

SimulatedPort& SimulatedNetwork::port_of(Instance instance, const Schedule& schedule) {
  const NetworkAddresses addresses = schedule.on_each_network(schedule.address_of(instance));
  SimulatedPort& port =
      ports_.try_emplace(addresses[0], env_, machine_of(instance, schedule)).first->second;
  for (const Address address : addresses) listeners_[key_of(address)] = &port;
  if (has_garbage(env_.scenario)) attacker_of(instance).port = &port;
  return port;
}

Packet& SimulatedNetwork::pack(Bytes bytes, NetworkIndex network) {
  if (unused_.empty()) recycle(packets_.emplace_back());
  Packet& packet = *unused_.back();
  unused_.pop_back();
  packet.payload.assign(bytes.data(), bytes.data() + bytes.size());
  packet.network = network;
  if (!unused_.empty()) prefetch_bytes(unused_.back(), usual_packet_bytes);
  return packet;
}

std::size_t SimulatedNetwork::send(Instance from, const Datagram& frame, MachineLinks& sender) {
  const auto routes = frame.routes();
  for (const DatagramRoute route : routes) send_on(route, from, frame, sender);
  return routes.size() * frame.bytes.size();
}

void SimulatedNetwork::send_on(DatagramRoute route, Instance from, const Datagram& frame,
                               MachineLinks& sender) {
  const Instance to{frame.to, frame.host};
  const auto& healthy = env_.scenario.network;
  const auto listener = listeners_.find(key_of(route.address));
  const bool is_rated =
      mbit_s_ && (listener == listeners_.end() || &listener->second->machine() != &sender);
  CopyDelays arrivals = draw_delays(links_.between(from, to, route.network), env_.random);
  if (is_rated) {
    const std::optional<Duration> queued =
        sender.out.at(route.network).enqueue(frame.bytes.size(), env_.now(), *mbit_s_);
    if (!queued) arrivals.clear();
    for (Duration& delay : arrivals) delay += queued.value_or(0ns);
  }
  if (env_.tracer) env_.tracer->datagram(env_.now(), frame, route.network, arrivals);
  if (arrivals.empty() || listener == listeners_.end()) return;

  if (!attackers_.empty()) attacker_of(to).generator.capture(frame.bytes);
  const bool is_turbines = from.node.is_turbine() || to.node.is_turbine();
  const Duration least = healthy.delay + (is_turbines ? healthy.turbine_extra : 0ns);
  constexpr Duration longest_loopback = 70us;
  const bool stays_on_host = from.node.is_replica() && to.node.is_replica() &&
                             from.node.unit != to.node.unit &&
                             env_.schedule.planned(from.node).host == to.host;
  for (const Duration delay : arrivals) {
    const Duration wire = least + draw_between(env_.random, 0ns, healthy.jitter);
    const Duration trip = (stays_on_host ? std::min(wire, longest_loopback) : wire) + delay;
    SimulatedPort& port = *listener->second;
    Packet& packet = pack(frame.bytes, route.network);
    if (is_rated) {
      env_.queue.after(trip, [this, &port, &packet] { queue_for(port, packet); });
    } else {
      env_.queue.at(env_.now() + trip, port, packet.token());
    }
  }
}

// Passes a packet over the link into the port's machine.
void SimulatedNetwork::queue_for(SimulatedPort& port, Packet& packet) {
  if (!mbit_s_) return port.handle(packet.token());
  const std::optional<Duration> queued =
      port.machine().in.at(packet.network).enqueue(packet.payload.size(), env_.now(), *mbit_s_);
  if (!queued) return recycle(packet);
  env_.queue.at(env_.now() + *queued, port, packet.token());
}

bool SimulatedNetwork::is_cut(Instance from, Instance to) const {
  for (NetworkIndex network = 0; network < env_.scenario.array.networks; ++network) {
    if (!links_.between(from, to, network).is_cut()) return false;
  }
  return true;
}

bool SimulatedNetwork::is_sound(Instance one, Instance other) const {
  for (NetworkIndex network = 0; network < env_.scenario.array.networks; ++network) {
    if (links_.between(one, other, network) == Impairment{} &&
        links_.between(other, one, network) == Impairment{}) {
      return true;
    }
  }
  return false;
}

SimulatedNetwork::Attacker& SimulatedNetwork::attacker_of(Instance victim) {
  if (const auto known = attackers_.find(victim); known != attackers_.end()) return known->second;
  const GarbageGenerator generator{env_.schedule, victim.node, Random{env_.random.next()}};
  return attackers_.emplace(victim, Attacker{generator}).first->second;
}

void SimulatedNetwork::set_garbage(Instance victim, GarbageRates per_s) {
  constexpr double longest_gap_s = 1e8;  // beyond any run, and far from overflow
  Attacker& attacker = attacker_of(victim);
  ++attacker.flood;
  for (NetworkIndex network = 0; network < most_networks; ++network) {
    if (per_s[network] <= 0) continue;
    flood(attacker, network,
          duration_cast<Duration>(1s / std::max(per_s[network], 1 / longest_gap_s)));
  }
}

void SimulatedNetwork::flood(Attacker& attacker, NetworkIndex network, Duration mean_gap) {
  const Duration gap = draw_between(env_.random, 1ns, 2 * mean_gap + 1ns);
  env_.queue.after(gap, [this, &attacker, number = attacker.flood, network, mean_gap] {
    if (attacker.flood != number) return;
    if (attacker.port != nullptr)
      queue_for(*attacker.port, pack(attacker.generator.next(), network));
    flood(attacker, network, mean_gap);
  });
}

}  // namespace tidal::lab::sim
