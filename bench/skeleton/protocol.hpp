// What the skeleton's two programs share: how a replica is launched, and the only datagram.
#pragma once

#include <array>
#include <cstring>
#include <optional>
#include <span>

#include "os/realtime.hpp"
#include "os/sockets.hpp"

namespace tidal::bench {

struct BareArgs {
  Timing timing;
  UnitPlan unit;
  ReplicaIndex index = 0;
  os::Core core = 0;
};

// As long as a real frame, but it carries only its cycle and its slot.
struct BareFrame {
  static constexpr std::size_t bytes = 192;

  Cycle cycle;
  Slot slot = Slot::sample;
};

inline void send(const os::UdpSocket& socket, Address to, BareFrame frame) {
  std::array<std::byte, BareFrame::bytes> datagram{};
  std::memcpy(datagram.data(), &frame, sizeof frame);
  socket.send(to, datagram);
}

inline std::optional<BareFrame> frame_in(const os::ReceivedDatagram& arrival) {
  if (arrival.bytes.size() != BareFrame::bytes) return std::nullopt;
  BareFrame frame;
  std::memcpy(&frame, arrival.bytes.data(), sizeof frame);
  return frame;
}

}  // namespace tidal::bench
