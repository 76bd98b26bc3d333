#include "lab/sim/network.hpp"

#include "lab/sim/stage.hpp"

namespace tidal::lab::sim {
namespace {

bool has_garbage(const Scenario& scenario) {
  return std::any_of(scenario.events.begin(), scenario.events.end(), [](const auto& event) {
    return std::holds_alternative<verb::Garbage>(event.verb);
  });
}

std::size_t index_of(NodeId node) {
  return std::size_t{node.unit} * (monitor_node_index + 1) + node.index;
}

}  // namespace

void Network::bind(Instance instance, Handler& socket) {
  const NodeId node = instance.node;
  sockets_.resize(std::max(sockets_.size(), index_of(node) + 1));
  sockets_[index_of(node)].emplace_back(instance.host, &socket);
  if (has_garbage(stage_.scenario)) {
    strangers_.emplace(instance, Stranger{{stage_.schedule, node, Random{stage_.random.next()}}});
  }
}

Handler& Network::socket_of(Instance instance) const {
  const auto& sockets = sockets_.at(index_of(instance.node));
  const auto found = std::ranges::find(sockets, instance.host, &Socket::first);
  ensure(found != sockets.end(), "a datagram for an instance that no plan has");
  return *found->second;
}

void Network::prefetch_socket(NodeId node) const { __builtin_prefetch(&sockets_[index_of(node)]); }

Packet& Network::pack(Bytes bytes) {
  if (unused_.empty()) recycle(packets_.emplace_back());
  Packet& packet = *unused_.back();
  unused_.pop_back();
  packet.payload.assign(bytes.data(), bytes.data() + bytes.size());
  if (!unused_.empty()) prefetch_bytes(unused_.back(), usual_packet_bytes);
  return packet;
}

void Network::send(Instance from, Instance to, Packet& packet) {
  const Arrivals arrivals = draw_arrivals(links_.between(from, to), stage_.random);
  stage_.trace.frame(stage_.now(), to, packet.bytes(), arrivals);
  if (arrivals.empty()) return recycle(packet);

  if (!strangers_.empty()) strangers_.at(to).maker.capture(packet.bytes());
  const auto& healthy = stage_.scenario.network;
  for (std::size_t copy = 0; copy < arrivals.size(); ++copy) {
    const Duration trip =
        healthy.delay + draw_between(stage_.random, 0ns, healthy.jitter) + arrivals[copy];
    const Packet& sent = copy == 0 ? packet : pack(packet.bytes());
    stage_.agenda.at(stage_.now() + trip, socket_of(to), sent.token());
  }
}

void Network::set_garbage(Instance victim, double per_s) {
  const auto stranger = strangers_.find(victim);
  if (stranger == strangers_.end()) return;
  const std::uint64_t number = ++stranger->second.flood;
  if (per_s > 0) flood(victim, number, duration_cast<Duration>(1s / per_s));
}

void Network::flood(Instance victim, std::uint64_t number, Duration mean_gap) {
  const Duration gap = draw_between(stage_.random, 1ns, 2 * mean_gap + 1ns);
  stage_.agenda.after(gap, [this, victim, number, mean_gap] {
    Stranger& stranger = strangers_.at(victim);
    if (stranger.flood != number) return;
    socket_of(victim).handle(pack(stranger.maker.next()).token());
    flood(victim, number, mean_gap);
  });
}

}  // namespace tidal::lab::sim
