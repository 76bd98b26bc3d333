#include "gateway/api/router.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sodium.h>

#include <boost/algorithm/string/predicate.hpp>

#include "gateway/api/target.hpp"

namespace tidal::gateway {

Router::Router(AuditTrail& trail, std::string token) : trail_(trail), token_(std::move(token)) {
  if (token_.empty()) throw InputError("the gateway's token is empty; put a secret in its file");
}

void Router::handle(const HttpRequest& request, LocalTime now, const Respond& respond) {
  Call call{.request = request, .now = now, .respond = respond};
  call.caller = request.caller ? *request.caller : identify(call.header("Authorization"));
  call.audit = [&](Deed deed, const AuditTrail::Act& act) {
    deed.who = call.caller.name;
    deed.from = request.from;
    trail_.perform(deed, act);
  };
  try {
    dispatch(call);
  } catch (const HttpError& error) {
    call.respond(problem_response(error.status(), error.what()));
  } catch (const InputError& error) {
    call.respond(problem_response(HttpStatus::bad_request, error.what()));
  }
}

Caller Router::identify(std::string_view authorization) const {
  constexpr std::string_view scheme = "Bearer ";
  const bool fits =
      authorization.size() == scheme.size() + token_.size() &&
      boost::istarts_with(authorization, scheme) &&
      sodium_memcmp(authorization.data() + scheme.size(), token_.data(), token_.size()) == 0;
  return fits ? Caller{"site token", Right::engineer} : Caller{};
}

void Router::dispatch(Call& call) {
  std::vector<std::string_view> allowed;
  for (const Route& route : routes_) {
    auto parameters = match(route.path, path_of(call.request.target));
    if (!parameters) continue;
    allowed.push_back(route.method);
    if (route.method != call.request.method) continue;
    if (call.caller.right < route.least) {
      throw HttpError(HttpStatus::unauthorized, "send a token as \"Authorization: Bearer TOKEN\"");
    }
    call.path = std::move(*parameters);
    call.query = query_of(call.request.target);
    return route.serve(call);
  }
  if (allowed.empty()) throw HttpError(HttpStatus::not_found, "/openapi.json lists the paths");
  HttpResponse response = problem_response(HttpStatus::method_not_allowed,
                                           fmt::format("use {}", fmt::join(allowed, " or ")));
  response.headers.emplace_back("Allow", fmt::format("{}", fmt::join(allowed, ", ")));
  call.respond(std::move(response));
}

}  // namespace tidal::gateway
