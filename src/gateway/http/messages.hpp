// HTTP requests and responses with no socket behind them, so that HTTP clients, Modbus writes and
// tests all reach the routes in the same way.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/time.hpp"
#include "gateway/link/call_deadline.hpp"

namespace tidal::gateway {

enum class HttpStatus : unsigned {
  ok = 200,
  created = 201,
  accepted = 202,
  bad_request = 400,
  unauthorized = 401,
  forbidden = 403,
  not_found = 404,
  method_not_allowed = 405,
  conflict = 409,
  content_too_large = 413,
  misdirected_request = 421,
  unprocessable_content = 422,
  too_many_requests = 429,
  service_unavailable = 503,
  gateway_timeout = 504,
};

// Why a call failed, in the form that every route uses: a "problem details" object of RFC 9457. Use
// the object for an answer that has more to add.
nlohmann::ordered_json problem(HttpStatus status, std::string_view detail);
std::string problem_json(HttpStatus status, std::string_view detail);

// A problem's detail, or the whole text if it is not a problem.
std::string detail_of(std::string_view problem);

// What a role may do. Each includes those before it.
enum class AccessRole : std::uint8_t { none, view, operate, engineer, last = engineer };

constexpr std::string_view name_of(AccessRole role) {
  switch (role) {
    case AccessRole::view: return "viewer";
    case AccessRole::operate: return "operator";
    case AccessRole::engineer: return "engineer";
    case AccessRole::none: break;
  }
  return "anyone";
}

struct Caller {
  std::string name;  // empty if anonymous
  AccessRole role = AccessRole::none;
  std::string credential;         // the id of the session or token; empty for the site token
  std::string token_name;         // if the credential is an account's token
  std::string account_id;         // only if another account may have had the same name
  bool may_have_expired = false;  // the gateways' clocks cannot tell, so it may only restrain
};

// A long text whose pieces are shared with its earlier and later versions.
using TextPieces = std::vector<std::shared_ptr<const std::string>>;

std::size_t length_of(const TextPieces& pieces);
std::string joined(const TextPieces& pieces);

using EventFrame = std::shared_ptr<const std::string>;

// A server-sent event. `data` is one line, such as JSON.
EventFrame event_frame(std::string_view event, std::string_view data);

// One reader's state in a broadcast.
struct Subscription {
  EventFrame unsent;
  bool ended = false;
  std::function<void()> wake = [] {};  // set by the reader, and called when either of those changes

  void end() {
    ended = true;
    wake();
  }
};

// One stream of events for many readers. A frame is written once and shared. A reader that is still
// busy with one frame skips to the newest, so it delays nobody and nothing queues up behind it.
// Every frame must therefore make sense alone.
class Broadcast {
 public:
  std::shared_ptr<Subscription> subscribe();
  void publish(const EventFrame& frame);

  // With none, there is no need to write a frame.
  [[nodiscard]] std::size_t readers() const;

 private:
  std::vector<std::weak_ptr<Subscription>> subscriptions_;
};

using Headers = std::vector<std::pair<std::string, std::string>>;

// Ignores case. Empty if there is no such header.
std::string_view header_in(const Headers& headers, std::string_view name);

class DatedConnection;

// How a server tells the gateway of a connection. `opened` may be too early, but never too late.
using OpenConnection = std::function<std::shared_ptr<DatedConnection>(LocalTime opened)>;

struct HttpRequest {
  std::string method;
  std::string target;
  Headers headers;
  std::string body;
  std::string from;                     // the client's address
  std::optional<Caller> caller;         // only in a call that the gateway makes itself, for Modbus
  std::optional<LocalTime> arrived;     // a lower bound; none if it came through no socket
  SenderCheck has_sender_left;          // empty likewise
  std::string too_large;                // if the server has refused it for its size, what it said
  std::optional<LocalTime> arrived_by;  // an upper bound; by default, when it is handled
  std::shared_ptr<DatedConnection> connection;  // null if it came through no socket
};

struct HttpResponse {
  HttpStatus status = HttpStatus::ok;
  std::string_view content_type;
  std::shared_ptr<const std::string> body;  // shared, because every watcher is sent the same one
  Headers headers;  // the router adds its defaults, such as Cache-Control: no-store
  std::shared_ptr<Subscription> events;  // for a stream, whose events follow the body
  std::string caller;                    // set by the router; empty if anonymous
  // Set by the router for an audited change: whether its entry would by now outlast a power cut.
  std::function<bool()> is_on_record;
  // Its request was dated by its connection, so the client's next one is best sent on another.
  bool ends_connection = false;
  TextPieces rest_of_body{};  // only of a body that is too long to copy for each reader
};

// The loop sends a body of up to this length itself, which takes about 50 microseconds.
inline constexpr std::size_t short_body_bytes = 64 * 1024;

// Called exactly once, at once or later.
using Respond = std::function<void(HttpResponse)>;

HttpResponse text_response(std::string_view content_type, std::string body,
                           HttpStatus status = HttpStatus::ok);
HttpResponse json_response(std::string body, HttpStatus status = HttpStatus::ok);
HttpResponse json_response_of(const TextPieces& pieces);
HttpResponse problem_response(HttpStatus status, std::string_view detail);

// Server-sent events: whatever is published, until the caller's session or token ends.
HttpResponse stream_response(Broadcast& broadcast);

}  // namespace tidal::gateway
