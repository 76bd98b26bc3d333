// A node's socket. Every frame of every node leaves through here, which lets a drill cut any link.
#pragma once

#include "os/lab_block.hpp"
#include "os/udp_socket.hpp"

namespace tidal::os {

class Port : private UdpSocket {
 public:
  // `lab` is null except in a drill. Throws InputError.
  Port(NodeId self, Address address, const LabBlock* lab)
      : UdpSocket(address), self_(self), lab_(lab) {}

  void send(const Datagram& datagram) const {
    const auto to = lab_ != nullptr ? lab_->destination(self_, datagram) : datagram.address;
    if (to) UdpSocket::send(*to, datagram.bytes);
  }

  using UdpSocket::await;
  using UdpSocket::descriptor;
  using UdpSocket::receive;

 private:
  NodeId self_;
  const LabBlock* lab_;
};

}  // namespace tidal::os
