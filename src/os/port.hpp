// A node's UDP socket. Every frame of every node passes through a Port, which lets a drill cut or
// degrade any link.
#pragma once

#include <memory>

#include "os/fault_injection.hpp"
#include "os/sockets.hpp"

namespace tidal::os {

class Port {
 public:
  // `lab` is null except in a drill. Throws InputError.
  Port(Instance self, Address address, const LabMemory* lab)
      : socket_(address),
        self_(self),
        lab_(lab),
        delayed_(lab != nullptr ? std::make_unique<DelayQueue>(most_delayed(self.node)) : nullptr) {
  }

  void send(const Datagram& datagram) const {
    if (lab_ != nullptr) return lab_->send(socket_, self_, datagram);
    socket_.send(datagram.address, datagram.bytes);
  }

  // These two behave like UdpSocket's, but honour injected delays.
  std::span<const ReceivedDatagram> receive(Inbox& inbox) {
    return delayed_ ? delayed_->receive(socket_, inbox) : socket_.receive(inbox);
  }
  void await(TrueTime deadline) const {
    socket_.await(delayed_ ? std::min(deadline, delayed_->next_due()) : deadline);
  }

 private:
  // About ten seconds of what a node receives in an array of 400 turbines.
  static std::size_t most_delayed(NodeId node) {
    return node.is_gateway() || node.is_monitor() ? 131'072 : 4096;
  }

  UdpSocket socket_;
  Instance self_;
  const LabMemory* lab_;
  std::unique_ptr<DelayQueue> delayed_;
};

}  // namespace tidal::os
