// Answers the roll call for the parts of a share, on threads of ordinary priority.
//
// It remembers nothing, answers at a bounded rate, and sends no more bytes than it was sent. A
// caller without a key learns only that it has none and which plan runs here, and only at an
// address that is in the config.
#pragma once

#include <set>
#include <thread>

#include "os/roll_call/calls.hpp"
#include "os/udp_socket.hpp"

namespace tidal::os {

class Responder {
 public:
  // Never fails. While another process has a port, as a doctor may, this waits for it.
  Responder(const Schedule& schedule, const Share& share, Keyring keyring);

 private:
  void serve(Address address, const std::stop_token& stop) const;
  void answer(const Arrival& arrival, const UdpSocket& socket) const;

  PlanVersion plan_;
  Keyring keyring_;
  std::set<std::uint32_t> site_ips_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidal::os
