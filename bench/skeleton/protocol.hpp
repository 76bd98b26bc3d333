// What the skeleton's two programs share: how a replica is launched, and the only frame.
#pragma once

#include <array>
#include <cstring>

#include "os/realtime.hpp"
#include "os/sockets.hpp"

namespace tidal::bench {

struct BareArgs {
  NodeId id;
  std::array<Address, turbine_node_index + 1> unit;  // by node index
  Timing timing;
  os::Core core = 0;
};

// About as long as a real frame, but it carries only its ends and its cycle.
struct BareFrame {
  Cycle cycle;
  NodeId from;
  NodeId to;
  std::array<std::byte, 176> padding{};

  [[nodiscard]] Bytes bytes() const { return std::as_bytes(std::span{this, 1}); }
};

class BarePort {
 public:
  explicit BarePort(Address address) : socket_(address) {}

  void send(Address to, const BareFrame& frame) const { socket_.send(to, frame.bytes()); }
  void await(TrueTime deadline) const { socket_.await(deadline); }

  void read(os::Inbox& inbox, const auto& take) {
    for (bool has_more = true; has_more;) {
      const auto arrivals = socket_.receive(inbox);
      for (const os::ReceivedDatagram& each : arrivals) {
        BareFrame frame;
        if (each.bytes.size() != sizeof frame) continue;
        std::memcpy(&frame, each.bytes.data(), sizeof frame);
        take(frame, each.at);
      }
      has_more = arrivals.size() == os::Inbox::capacity;
    }
  }

 private:
  os::UdpSocket socket_;
};

}  // namespace tidal::bench
