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

std::size_t most_nodes_beside(NodeId node, const Schedule& schedule) {
  if (node.is_turbine()) return schedule.stations[schedule.station_of(node.unit)].turbines;
  return node.is_replica() ? replicas_per_lane : 1;
}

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
      ports_
          .try_emplace(addresses[0], env_, instance.host, machine_of(instance, schedule),
                       most_nodes_beside(instance.node, schedule),
                       static_cast<NetworkIndex>(addresses.size()))
          .first->second;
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

LinkLayer::ImpairmentNumbers SimulatedNetwork::impairments_between(Instance from, Instance to) {
  LinkLayer::ImpairmentNumbers numbers{};
  if (links_.empty()) return numbers;
  for (NetworkIndex network = 0; network < env_.scenario.array.networks; ++network) {
    const Impairment impairment = links_.between(from, to, network);
    const auto known = std::ranges::find(impairments_, impairment);
    numbers[network] = static_cast<std::uint16_t>(known - impairments_.begin());
    if (known == impairments_.end()) impairments_.push_back(impairment);
  }
  return numbers;
}

void SimulatedNetwork::send(const Envelope& envelope, MachineLinks& sender) {
  const Destination& to = envelope.destination;
  const auto& healthy = env_.scenario.network;
  const auto listener = listeners_.find(key_of(to.address));
  const bool is_rated = healthy.link_mbit_s &&
                        (listener == listeners_.end() || &listener->second->machine() != &sender);
  CopyDelays arrivals = draw_delays(impairments_[to.impairment], env_.random);
  if (is_rated) {
    const std::optional<Duration> queued =
        sender.out.at(to.network).enqueue(envelope.bytes.size(), env_.now(), *healthy.link_mbit_s);
    if (!queued) arrivals.clear();
    for (Duration& delay : arrivals) delay += queued.value_or(0ns);
  }
  if (env_.tracer) env_.tracer->envelope(env_.now(), envelope, arrivals);
  if (arrivals.empty() || listener == listeners_.end()) return;

  if (!attackers_.empty()) attacker_of(envelope.to).generator.capture(envelope.bytes);
  const bool is_turbines = envelope.from.is_turbine() || envelope.to.node.is_turbine();
  const Duration least = healthy.delay + (is_turbines ? healthy.turbine_extra : 0ns);
  constexpr Duration longest_loopback = 70us;
  const bool stays_on_host = envelope.from.is_replica() && envelope.to.node.is_replica() &&
                             envelope.from.unit != envelope.to.node.unit &&
                             env_.schedule.planned(envelope.from).host == envelope.to.host;
  for (const Duration delay : arrivals) {
    const Duration wire = least + draw_between(env_.random, 0ns, healthy.jitter);
    const Duration trip = (stays_on_host ? std::min(wire, longest_loopback) : wire) + delay;
    SimulatedPort& port = *listener->second;
    Packet& packet = pack(envelope.bytes, to.network);
    if (is_rated) {
      env_.queue.after(trip, [this, &port, &packet] { queue_for(port, packet); });
    } else {
      env_.queue.at(env_.now() + trip, port, packet.token());
    }
  }
}

// Passes a packet over the link into the port's machine.
void SimulatedNetwork::queue_for(SimulatedPort& port, Packet& packet) {
  const std::optional<double> mbit_s = env_.scenario.network.link_mbit_s;
  if (!mbit_s) return port.handle(packet.token());
  const std::optional<Duration> queued =
      port.machine().in.at(packet.network).enqueue(packet.payload.size(), env_.now(), *mbit_s);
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
