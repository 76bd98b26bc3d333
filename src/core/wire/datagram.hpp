// What a node hands its shell to send, and how it counts its traffic.
#pragma once

#include "core/base/time.hpp"
#include "core/wire/keys.hpp"

namespace tidal {

// See core/clock/array_clock.hpp. The order matters: a later state is a better one.
enum class ClockState : std::uint8_t {
  cold,            // starting up, and may step at any moment
  unsynchronized,  // has had array time, but cannot now prove that it is within the bound
  synchronized,
  last = synchronized,
};

// The sender's clock at the moment of sending.
struct Stamp {
  ArrayTime time;
  ClockState state = ClockState::cold;
};

// Where one copy of a frame goes, and from which of the node's sockets.
struct DatagramRoute {
  Address address;
  NetworkIndex network = 0;
};

// A frame to send, as one datagram on each of its routes. `bytes` is valid until its sender is next
// used.
struct Datagram {
  NodeId to;
  Address address;  // on network 0
  Bytes bytes;
  HostId host = no_host;        // of `to`
  bool twice = false;           // it is too important to be lost with one datagram
  bool after_save = false;      // see Replica::answer_with_save
  bool has_command = false;     // one of its rows is a vote with a ballot
  std::uint32_t second_ip = 0;  // of `to`, if both ends are on network 1

  [[nodiscard]] Bounded<DatagramRoute, 2> routes() const {
    Bounded<DatagramRoute, 2> all;
    all.push_back({address, 0});
    if (second_ip != 0) {
      all.push_back({{second_ip, address.port}, 1});
    } else if (twice) {
      all.push_back({address, 0});
    }
    return all;
  }
};

// The other network's copy of a frame that has been delivered is not counted.
struct Traffic {
  std::uint64_t sent = 0;  // datagrams, and so each copy of a frame
  std::uint64_t sent_for_time = 0;
  std::uint64_t delivered = 0;
  std::uint64_t malformed = 0;
  std::uint64_t forged = 0;          // a wrong tag, or from a node to which there is no link
  std::uint64_t other_schedule = 0;  // authentic, but the sender has another timing fingerprint
  std::uint64_t stale = 0;  // replayed, from or for another incarnation, or from a candidate
};

}  // namespace tidal
