#include "lab/sim/network.hpp"

#include <bit>

#include "lab/sim/process.hpp"

namespace tidal::lab::sim {
namespace {

bool has_garbage(const Scenario& scenario) {
  return std::any_of(scenario.events.begin(), scenario.events.end(), [](const auto& event) {
    return std::holds_alternative<verb::Garbage>(event.verb);
  });
}

std::size_t index_of(NodeId node) { return std::size_t{node.unit} * (gateway_seat + 1) + node.seat; }

}  // namespace

Network::Network(Stage& stage) : stage_(stage) {}

void Network::bind(NodeId node, Process& receiver) {
  receivers_.resize(std::max(receivers_.size(), index_of(node) + 1));
  receivers_[index_of(node)] = &receiver;
  if (has_garbage(stage_.scenario)) {
    strangers_.emplace(node, Stranger{{stage_.schedule, node, Random{stage_.random.next()}}});
  }
}

Packet& Network::pack(NodeId to, Bytes bytes) {
  if (unused_.empty()) recycle(packets_.emplace_back());
  Packet& packet = unused_.front();
  unused_.pop_front();
  packet.payload.assign(bytes.begin(), bytes.end());
  packet.receiver = receivers_.at(index_of(to));
  __builtin_prefetch(packet.receiver);
  return packet;
}

void Network::send(NodeId from, NodeId to, Packet& packet) {
  const Arrivals arrivals = draw_arrivals(links_.between(from, to), stage_.random);
  stage_.trace.frame(stage_.now(), packet.payload, arrivals);
  if (arrivals.empty()) return recycle(packet);

  if (!strangers_.empty()) strangers_.at(to).maker.capture(packet.payload);
  const auto& healthy = stage_.scenario.network;
  for (std::size_t copy = 0; copy < arrivals.size(); ++copy) {
    const Duration trip =
        healthy.delay + draw_between(stage_.random, 0ns, healthy.jitter) + arrivals[copy];
    Packet* sent = copy == 0 ? &packet : &pack(to, packet.payload);
    stage_.agenda.at(stage_.now() + trip, *this, std::bit_cast<std::uint64_t>(sent));
  }
}

void Network::handle(std::uint64_t token) {
  Packet& packet = *std::bit_cast<Packet*>(token);
  packet.receiver->arrive(packet);
}

void Network::set_garbage(NodeId victim, double per_s) {
  const auto stranger = strangers_.find(victim);
  if (stranger == strangers_.end()) return;
  const std::uint64_t number = ++stranger->second.flood;
  if (per_s > 0) flood(victim, number, duration_cast<Duration>(1s / per_s));
}

void Network::flood(NodeId victim, std::uint64_t number, Duration mean_gap) {
  const Duration gap = draw_between(stage_.random, 1ns, 2 * mean_gap + 1ns);
  stage_.agenda.after(gap, [this, victim, number, mean_gap] {
    Stranger& stranger = strangers_.at(victim);
    if (stranger.flood != number) return;
    Packet& garbage = pack(victim, stranger.maker.next());
    garbage.receiver->arrive(garbage);
    flood(victim, number, mean_gap);
  });
}

}  // namespace tidal::lab::sim
