// Requests and responses with no socket behind them, so that HTTP clients, Modbus writes and tests
// all reach the routes in the same way.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/accounts/caller.hpp"
#include "gateway/http/broadcast.hpp"
#include "gateway/json/results.hpp"

namespace tidal::gateway {

using Headers = std::vector<std::pair<std::string, std::string>>;

// Empty if there is none of that name, in any case.
std::string_view header_in(const Headers& headers, std::string_view name);

struct HttpRequest {
  std::string method;
  std::string target;
  Headers headers;
  std::string body;
  std::string from;                  // the client's address
  std::optional<Caller> caller;      // only in a call that the gateway makes itself, for Modbus
  std::optional<LocalTime> arrived;  // at the socket, or earlier; none if it came through no socket
};

struct HttpResponse {
  HttpStatus status = HttpStatus::ok;
  std::string_view content_type;
  std::shared_ptr<const std::string> body;  // shared, because every watcher is sent the same one
  Headers headers;                          // without Cache-Control, nothing is stored
  std::shared_ptr<Subscription> events;     // if these follow the body
  std::string caller;  // the router's word on whom it is for; empty for a stranger
};

// Called exactly once, at once or later.
using Respond = std::function<void(HttpResponse)>;

HttpResponse text_response(std::string_view content_type, std::string body,
                           HttpStatus status = HttpStatus::ok);
HttpResponse json_response(std::string body, HttpStatus status = HttpStatus::ok);
HttpResponse problem_response(HttpStatus status, std::string_view detail);

// Server-sent events: whatever is published, until the caller's session or token ends.
HttpResponse stream_response(Broadcast& broadcast);

}  // namespace tidal::gateway
