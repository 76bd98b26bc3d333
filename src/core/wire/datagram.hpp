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

// A frame to send. `bytes` is valid until its sender is next used.
struct Datagram {
  NodeId to;
  Address address;
  Bytes bytes;
  HostId host = no_host;     // of `to`
  bool twice = false;        // a second copy is to follow, in a datagram of its own
  bool after_save = false;   // see Replica::answer_with_save
  Duration may_wait{};       // for other frames to share its envelope
  bool has_command = false;  // one of its rows is a vote with a ballot
};

struct Traffic {
  std::uint64_t sent = 0;
  std::uint64_t sent_for_time = 0;
  std::uint64_t delivered = 0;
  std::uint64_t malformed = 0;
  std::uint64_t forged = 0;          // a wrong tag, or from a node to which there is no link
  std::uint64_t other_schedule = 0;  // authentic, but the sender has another timing fingerprint
  std::uint64_t stale = 0;  // replayed, from or for another incarnation, or from a candidate
};

}  // namespace tidal
