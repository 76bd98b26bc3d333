// Two nodes' links, with a network between them that a test can make lose, delay and repeat frames.
#pragma once

#include <algorithm>
#include <vector>

#include "core/base/random.hpp"
#include "core/link/node_links.hpp"
#include "core/link/plain_frame.hpp"

namespace tidal {

using Packet = std::vector<std::byte>;

struct SentFrame {
  Datagram datagram;  // without its bytes
  Packet bytes;
};

struct LinkedNode {
  static constexpr Duration cycle = 10ms;
  static constexpr LinkKey key{1};

  LinkedNode(Instance own, std::vector<Peer> all) : self(own), peers(std::move(all)) { restart(); }

  void restart(Formats formats = {}) {
    links.emplace(LinksStart{.self = self.node,
                             .incarnation = Incarnation{++starts},
                             .cycle = cycle,
                             .formats = formats},
                  peers);
  }

  // To its first peer.
  void post(TurbineId unit, const Message& message, const Posting& posting = {},
            const RowHead& head = {}) {
    const Instance to = peers.front().instance();
    links->post({&to, 1}, unit, head, message, posting);
  }

  std::vector<SentFrame> transmit(LocalTime now, ClockState state = ClockState::synchronized) {
    std::vector<SentFrame> frames;
    const Stamp stamp{ArrayTime{now.time_since_epoch()}, state};
    while (const std::optional<Datagram> frame = links->transmit(now, stamp))
      frames.push_back({*frame, {frame->bytes.begin(), frame->bytes.end()}});
    return frames;
  }

  std::vector<Row> receive(Bytes frame, LocalTime now) {
    std::vector<Row> rows;
    if (links->open(frame, now) == nullptr) return rows;
    while (const Row* row = links->next_row()) rows.push_back(*row);
    return rows;
  }

  Instance self;
  std::vector<Peer> peers;
  std::uint64_t starts = 0;
  std::optional<NodeLinks> links;
};

inline Peer peer_of(Instance self, Instance other, Group group, LinkBudget budget = {}) {
  return {.id = other.node,
          .key = LinkedNode::key,
          .host = other.host,
          .own_host = self.host,
          .group = group,
          .budget = budget};
}

// The frames of `from` that are for `to`, all delivered. Returns their rows.
inline std::vector<Row> carry(LinkedNode& from, LinkedNode& to, LocalTime now) {
  std::vector<Row> rows;
  for (const SentFrame& frame : from.transmit(now)) {
    if (Instance{frame.datagram.to, frame.datagram.host} == to.self)
      std::ranges::copy(to.receive(frame.bytes, now), std::back_inserter(rows));
  }
  return rows;
}

inline void shake_hands(LinkedNode& one, LinkedNode& other, LocalTime& now) {
  for (int round = 0; round < 3; ++round) {
    now += LinkedNode::cycle;
    one.links->touch(other.self);
    carry(one, other, now);
    other.links->touch(one.self);
    carry(other, one, now);
  }
}

struct LinkedNodes {
  static constexpr TurbineId first = 100;
  static constexpr Instance station{NodeId::turbine(first)};
  static constexpr Instance gateway{NodeId::gateway(0)};
  static constexpr Instance controller(ReplicaIndex index) { return {{first, index}, index}; }

  LinkedNodes(Instance from, Instance to, TurbineId units, LinkBudget budget = {})
      : sender(from, {peer_of(from, to, {first, units}, budget)}),
        receiver(to, {peer_of(to, from, {first, units})}) {
    shake_hands(sender, receiver, now);
  }

  // Sends what has been posted, and lets the receiver acknowledge it.
  std::vector<Row> run_cycle() {
    now += LinkedNode::cycle;
    last_frames = sender.transmit(now);
    std::vector<Row> rows;
    for (const SentFrame& frame : last_frames) {
      if (!loses_frames) std::ranges::copy(receiver.receive(frame.bytes, now), back_inserter(rows));
    }
    if (receiver.self.node.is_in_unit()) receiver.links->touch(sender.self);
    carry(receiver, sender, now);
    return rows;
  }

  [[nodiscard]] std::size_t last_bytes() const {
    std::size_t bytes = 0;
    for (const SentFrame& frame : last_frames)
      bytes += frame.bytes.size() * (frame.datagram.twice ? 2 : 1);
    return bytes;
  }

  LinkedNode sender;
  LinkedNode receiver;
  LocalTime now{};
  bool loses_frames = false;
  std::vector<SentFrame> last_frames{};
};

template <typename Blob>
void fill_at_random(Blob& blob, std::size_t bytes, Random& random) {
  for (std::size_t count = 0; count < bytes; ++count)
    blob.append(std::array{static_cast<std::byte>(random.next())});
}

// Like a running turbine's: a few values drift, its digest is new, and the rest counts or stays.
inline SampleFrame sample_of(TurbineId unit, std::uint64_t cycle) {
  Random own{unit};
  Random now = own.stream(cycle);
  const auto drifting = [&] {
    return static_cast<std::int32_t>(own.below(1'000'000) + now.below(100));
  };
  SampleFrame frame{.run = {1, Incarnation{own.next()}}, .base = Hash{own.next()}};
  frame.sample.cycle = Cycle{cycle};
  frame.sample.sensors = {drifting(), drifting(), drifting(), drifting(), drifting()};
  frame.place = Place{own.below(1000) + cycle};
  frame.poll.obeyed = Pair{Hash{now.next()}, Epoch{own.below(1000)}};
  for (Turnout& each : frame.poll.turnout) each = {Incarnation{own.next()}, Conduct::matched};
  return frame;
}

inline Packet bytes_of(const Message& message) {
  const Encoded encoded{message};
  return {encoded.bytes().begin(), encoded.bytes().end()};
}

}  // namespace tidal
