// One request, as the route that serves it sees it. To answer later, keep a copy of `respond`.
#pragma once

#include <map>
#include <optional>
#include <stdexcept>

#include "gateway/accounts/caller.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/ledger/audit_trail.hpp"

namespace tidal::gateway {

// Thrown by a route that has not answered, this becomes the answer. An InputError becomes a 400.
class HttpError : public std::runtime_error {
 public:
  HttpError(HttpStatus status, const std::string& detail, std::chrono::seconds retry_after = {})
      : std::runtime_error(detail), status_(status), retry_after_(retry_after) {}

  [[nodiscard]] HttpResponse response() const;

 private:
  HttpStatus status_;
  std::chrono::seconds retry_after_;
};

using UrlParameters = std::map<std::string, std::string, std::less<>>;

struct Call {
  const HttpRequest& request;
  Caller caller;
  UrlParameters path;   // by the names in the route's pattern
  UrlParameters query;  // percent-decoded, like those
  LocalTime now;
  Respond respond;

  // AuditTrail::perform in the caller's name. A changing call that does without this is audited by
  // its route and its answer alone.
  std::function<void(Deed, const AuditTrail::Act&)> audit;

  [[nodiscard]] std::string_view header(std::string_view name) const {
    return header_in(request.headers, name);
  }

  // A path parameter that numbers one of `count` things, like {turbine}; otherwise throws a 404.
  [[nodiscard]] std::size_t index(std::string_view name, std::size_t count) const;

  // Query parameters, if given. A number that is none, or out of range, throws a 400.
  [[nodiscard]] std::optional<std::string> text(std::string_view name) const;
  [[nodiscard]] std::optional<std::int64_t> number(std::string_view name, std::int64_t least = 0,
                                                   std::int64_t most = INT64_MAX) const;
};

}  // namespace tidal::gateway
