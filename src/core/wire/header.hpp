// A datagram is one frame: a Header, a payload and a Tag over both. core/wire/endpoint.hpp says
// what the header is for, and core/link/whole_rows.hpp what the payload holds.
#pragma once

#include <optional>

#include "core/wire/datagram.hpp"
#include "core/wire/link_health.hpp"

namespace tidal {

inline constexpr std::uint8_t frame_mark = 'R';

// It has the same layout in every format.
struct Header {
  std::uint8_t mark = frame_mark;
  bool is_challenge = false;  // if so, there is no payload
  Formats formats;            // that the sender speaks
  Hash schedule{};            // Schedule::timing_fingerprint
  NodeId from;
  NodeId to;
  Address address;  // the sender's; none from a gateway, which only ever answers
  Incarnation incarnation{};
  std::uint64_t sequence = 0;
  Incarnation echoed_incarnation{};
  std::uint64_t echoed_sequence = 0;
  Duration held{};  // the hold time: from the echoed frame's arrival until this frame left
  Stamp stamp;
  HostId host = no_host;  // the sender's
  // On which the sender no longer hears the receiver. A turbine reports to nobody else, so this is
  // how its deafness comes to light.
  SilentNetworks silent_networks = 0;
};

// For an I/O station that runs several groups' nodes at one address. Anyone may have written the
// answer, so only that node's links can say whether the frame is authentic.
inline std::optional<NodeId> addressee_of(Bytes datagram) {
  Header header;
  if (!Decoder{datagram}.get(header) || header.mark != frame_mark) return std::nullopt;
  return header.to;
}

inline constexpr std::size_t header_and_tag_bytes = max_encoded_bytes<Header>() + sizeof(Tag);
inline constexpr std::size_t payload_bytes = limits::frame_bytes - header_and_tag_bytes;

}  // namespace tidal
