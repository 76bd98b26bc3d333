// One node's end of all its links. Its units post rows here, and get the rows that have arrived for
// them. It packs rows into frames, which its Endpoint authenticates. whole_rows.hpp has the layout
// of a frame.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "core/base/hash.hpp"
#include "core/base/working_set.hpp"
#include "core/link/link_room.hpp"
#include "core/wire/row.hpp"

namespace tidal {

class Endpoint;

struct LinksStart {
  NodeId self;
  Incarnation incarnation{};
  Hash schedule{};  // Schedule::timing_fingerprint
  Duration cycle{};
  Address address{};  // none for a gateway or a monitor, which only ever answers
  Formats formats{};
  NetworkIndex networks = 1;  // on which the node has a socket
};

// How a row is to be sent.
struct Posting {
  // Within a unit, the unit's format: the row is then in no older one, whatever the peer supports.
  std::optional<Format> unit_format{};
  bool twice = false;
  bool after_save = false;                 // see Replica::answer_with_save
  bool needs_synchronized_clock = false;   // or else it is dropped as it would leave (P5)
  LocalTime not_after = LocalTime::max();  // likewise
  bool is_urgent = false;                  // a backlog without which the turbine gets no command
};

// The first three count rows that were posted and never sent, once for each recipient.
struct RowCounts {
  std::uint64_t withheld_unsynchronized = 0;
  std::uint64_t overflowed = 0;         // the node had no room to queue them
  std::uint64_t over_budget = 0;        // their link had no room in their cycle
  std::uint64_t unreadable_frames = 0;  // whose differences could not be rebuilt
};

class NodeLinks {
 public:
  NodeLinks(const LinksStart& start, std::span<const Peer> peers);
  NodeLinks(const NodeLinks& other);  // for tests. The copy may allocate later
  NodeLinks(NodeLinks&& other) noexcept;
  NodeLinks& operator=(const NodeLinks& other);
  NodeLinks& operator=(NodeLinks&& other) noexcept;
  ~NodeLinks();

  // Applies new keys or a new plan. A link that remains keeps its state.
  void relink(std::span<const Peer> peers);

  // ---- Receiving ----

  // Checks a frame, and returns null if it is dropped. The result is valid until the next `open`,
  // and `bytes` must last while its rows are read. Its message is a Challenge or TimeOnly.
  const Delivery* open(Bytes bytes, LocalTime arrived, NetworkIndex network = 0);
  // That frame's rows in turn, and then null. Each is of a unit in service of that link's group.
  // The caller may change a row, which is valid until the next call. It may also post meanwhile.
  Row* next_row();

  // ---- Sending. Recipients are nodes; one to which there is no link is ignored ----

  void post(std::span<const Instance> to, TurbineId unit, const RowHead& head,
            const Message& message, const Posting& posting = {});
  void post(std::span<const Instance> to, TurbineId unit, const RowHead& head,
            const SampleFrame& sample, const Posting& posting = {});
  // Makes sure that the peer is sent a frame, and so this node's time, even if there is no row.
  void touch(Instance peer);

  [[nodiscard]] LinkRoom room_to(Instance peer, LocalTime now) const;
  // Whether the link's budget would let a frame of orders leave now.
  [[nodiscard]] bool has_credit(Instance peer, LocalTime now) const;

  // The next frame. Send it at once, because any delay counts as time on the wire.
  std::optional<Datagram> transmit(LocalTime now, Stamp stamp = {});

  [[nodiscard]] const Endpoint& endpoint() const;
  [[nodiscard]] const Traffic& traffic() const;
  [[nodiscard]] const RowCounts& row_counts() const;

  // What must not change while the node sleeps, and what each wake uses.
  void add_regions(Regions& regions);
  void add_to(WorkingSet& pages) const;
  // For fault injection: the bit is in the references of a group's links, which no checksum covers.
  void flip_reference_bit(std::size_t bit);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidal
