// Keeps other sites' pages out. There are no cookies, so such a page has nobody's session to ride
// on; but it could still use an operator's browser to guess passwords at a gateway on loopback. A
// browser says where a page is from in Origin, and which name it looked up in Host.
#pragma once

#include <set>

#include "core/schedule/schedule.hpp"
#include "gateway/http/messages.hpp"

namespace tidal::gateway {

class Origins {
 public:
  Origins(const std::vector<GatewayConfig>& gateways, std::uint16_t own_index);

  // Throws HttpError unless the request is from a program, or from a page of one of the gateways.
  void admit(const HttpRequest& request) const;

  // What to add to every response to this request, where it has no such header of its own.
  [[nodiscard]] Headers headers_for(const HttpRequest& request) const;

 private:
  [[nodiscard]] bool is_ours(std::string_view origin, std::string_view host) const;

  bool has_tls_;
  std::string own_name_;
  std::set<std::string, std::less<>> origins_;
};

}  // namespace tidal::gateway
