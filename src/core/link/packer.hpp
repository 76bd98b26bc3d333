// Collects the frames that the nodes at one address send at about the same time, and packs those
// with the same destination into envelopes. It allocates only when it is constructed.
//
// Nodes whose clocks differ, or whose lane is late, send at many different times. If each frame
// then left at once, trouble would multiply the datagrams, and those would prolong the trouble. So
// a frame that no command depends on may wait for others with its destination.
#pragma once

#include <vector>

#include "core/link/envelope.hpp"
#include "core/wire/datagram.hpp"

namespace tidal {

// Frames share an envelope only if all of this is equal.
struct Destination {
  Address address;
  NetworkIndex network = 0;
  bool is_repeat =
      false;  // a second copy on the same network, which must not be lost with the first
  // Zero in service. A drill or the simulator numbers the ways in which it impairs links, so that a
  // fault on one node's link does not hit the frames of its neighbours.
  std::uint16_t impairment = 0;

  friend bool operator==(const Destination&, const Destination&) = default;
};

struct Envelope {
  Destination destination;
  NodeId from;  // this and `to` are the ends of its first frame
  Instance to;
  Bytes bytes;  // valid until the next envelope is made
};

class Packer {
 public:
  // `room_bytes` is how much it can collect. That is at least two frames of any size.
  explicit Packer(std::size_t room_bytes);

  // Whether two more frames of any size fit. If not, take all the envelopes first.
  [[nodiscard]] bool has_room() const;

  // From now on only a single frame makes a longer envelope. Fragments that lose their partners
  // fill the receiver's memory for reassembly, which both networks share.
  void limit_envelopes(std::size_t bytes) { limit_bytes_ = std::min(limit_bytes_, bytes); }

  // `to` has the keys for envelopes.
  void put(NodeId from, const Peer& to, const Destination& destination, const Datagram& frame,
           LocalTime sealed, std::uint8_t silent_networks);

  // Call just before sending, and until there is none. Frames for one destination keep their order.
  // Once one of them is due they all leave, and so does everything when there is no room left.
  std::optional<Envelope> next_envelope(LocalTime now);
  // When there will be another envelope, or the end of time.
  [[nodiscard]] LocalTime next_due() const { return next_due_; }

 private:
  struct WaitingFrame {
    Destination destination;
    NodeId from;
    Instance to;
    LinkKey key{};
    LocalTime sealed;
    LocalTime due;
    std::size_t offset = 0;
    std::size_t size = 0;
    std::uint8_t silent_networks = 0;
    bool is_packed = false;
  };

  Envelope pack_for(const Destination& destination, LocalTime now);
  void drop_packed();

  std::vector<std::byte> bytes_;
  std::vector<WaitingFrame> waiting_;
  std::size_t limit_bytes_ = limits::datagram_bytes;
  LocalTime next_due_ = LocalTime::max();
  std::array<std::byte, limits::datagram_bytes> envelope_{};
};

}  // namespace tidal
