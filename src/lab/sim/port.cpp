#include "lab/sim/port.hpp"

#include "lab/sim/environment.hpp"
#include "os/port.hpp"

namespace tidal::lab::sim {
namespace {

// About as long as a real lane takes to run one batch of replicas.
constexpr Duration longest_wait = 100us;

constexpr std::uint64_t flush_token = 0;  // which no Packet has

}  // namespace

void SimulatedPort::attach(NodeId node, std::span<const Peer> peers, FrameReceiver& receiver) {
  if (std::ranges::count(receivers_, node, &NodeAndReceiver::first) == 0) {
    receivers_.emplace_back(node, &receiver);
  }
  links_.relink(node, peers);
}

void SimulatedPort::detach(NodeId node) {
  flush();
  std::erase_if(receivers_, [node](const NodeAndReceiver& each) { return each.first == node; });
  links_.remove(node);
}

void SimulatedPort::put(NodeId from, const Datagram& frame, TrueTime sealed) {
  if (!links_.has_room()) flush();
  links_.put(from, frame, os::machine_time(sealed),
             env_.network.impairments_between({from, host_}, {frame.to, frame.host}));
  if (flush_due_ > env_.now()) return;
  flush_due_ = env_.now() + longest_wait;
  env_.queue.at(flush_due_, *this, flush_token);
}

void SimulatedPort::flush() {
  while (const auto envelope = links_.next_envelope(os::machine_time(env_.now()))) {
    env_.network.send(*envelope, machine_);
  }
  const std::optional<Duration> wait = links_.next_envelope_in(os::machine_time(env_.now()));
  if (!wait || rest_due_ == env_.now() + *wait) return;
  rest_due_ = env_.now() + *wait;
  env_.queue.at(rest_due_, *this, flush_token);
}

void SimulatedPort::handle(std::uint64_t token) {
  if (token == flush_token) return flush();
  Packet& packet = Packet::of(token);
  links_.unpack(
      packet.bytes(), packet.network, os::machine_time(env_.now()),
      [this](const UnpackedFrame& frame) {
        std::ranges::find(receivers_, frame.to, &NodeAndReceiver::first)->second->arrive(frame);
      });
  env_.network.recycle(packet);
}

}  // namespace tidal::lab::sim
