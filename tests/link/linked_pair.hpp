// Two nodes with a link between them, for tests of what lies below the nodes. Their frames have a
// real header, and a body of zeros.
#pragma once

#include <vector>

#include "core/link/link_layer.hpp"
#include "core/schedule/plan.hpp"

namespace tidal {

struct LinkedPair {
  Schedule schedule = plan(loopback_config(1, 3));
  NodeId sender = NodeId::replica(0, 0);
  NodeId receiver = NodeId::turbine(0);
  Incarnation incarnation{1};
  std::uint64_t sequence = 0;
  std::vector<std::byte> last_frame{};
  Incarnation echoed_incarnation{};
  std::uint64_t echoed_sequence = 0;

  void link(NodeId node, LinkLayer& layer) const {
    layer.relink(node, peers_of(node, schedule, SiteKey{}));
  }

  // Valid until the next is made.
  Datagram frame(std::size_t body_bytes = 0) {
    const Encoded header{Header{.from = sender,
                                .to = receiver,
                                .incarnation = incarnation,
                                .sequence = ++sequence,
                                .echoed_incarnation = echoed_incarnation,
                                .echoed_sequence = echoed_sequence,
                                .host = schedule.planned(sender).host}};
    last_frame.assign(header.bytes().begin(), header.bytes().end());
    last_frame.resize(last_frame.size() + body_bytes);
    return {receiver, schedule.address_of(receiver), last_frame, schedule.planned(receiver).host};
  }

  // The next frame, alone in an envelope.
  std::vector<std::byte> envelope(std::size_t body_bytes = 0) {
    LinkLayer layer{1, 1};
    link(sender, layer);
    layer.put(sender, frame(body_bytes), {});
    const Bytes bytes = layer.next_envelope({}).value_or(Envelope{}).bytes;
    return {bytes.begin(), bytes.end()};
  }

  static Bytes body_of(const UnpackedFrame& frame) {
    Decoder decoder{frame.bytes};
    Header header;
    decoder.get(header);
    return decoder.rest();
  }
};

}  // namespace tidal
