// Messages between gateways, and their replies. The link is TLS 1.3 under a key derived from the
// site token, so it needs no certificates, and is the same on loopback as anywhere else.
#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>

#include "core/schedule/schedule.hpp"
#include "gateway/ledger/courier.hpp"

namespace tidal::gateway {

class GatewayLink {
 public:
  using Answer = std::function<std::string(std::string_view message)>;

  // Listens on its own address of `gateways`, by TCP. Throws InputError if that cannot be had.
  GatewayLink(boost::asio::io_context& io, std::vector<Address> gateways, std::uint16_t own_index,
              std::string_view site_token, Answer answer);
  ~GatewayLink();

  // A Courier.
  void send(std::uint16_t gateway, std::string message,
            std::function<void(const std::string&)> replied);

 private:
  class Engine;
  std::unique_ptr<Engine> engine_;
};

}  // namespace tidal::gateway
