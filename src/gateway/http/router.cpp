#include "gateway/http/router.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "gateway/http/target.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration readers_check_period = 100ms;
constexpr std::size_t longest_noted_path = 100;

std::string secret_in(std::string_view authorization) {
  constexpr std::string_view scheme = "Bearer ";
  return std::string{
      boost::istarts_with(authorization, scheme) ? authorization.substr(scheme.size()) : ""};
}

// "hosts.drain" for /api/v1/hosts/{host}/drain.
std::string action_of(const Route& route) {
  std::vector<std::string> words;
  boost::split(words, route.path, boost::is_any_of("/"));
  std::erase_if(words, [](const std::string& word) {
    return word.empty() || word == "api" || word == "v1" || word.starts_with('{');
  });
  return boost::join(words, ".");
}

// A browser asks with OPTIONS what it may send. The headers that Origins adds are the answer.
HttpResponse response_to_other_method(std::string_view method,
                                      std::span<const Route* const> routes) {
  std::string allowed;
  for (const Route* route : routes) {
    allowed += fmt::format("{}{}", allowed.empty() ? "" : ", ", route->method);
  }
  HttpResponse response = method == "OPTIONS"
                              ? json_response("{}")
                              : problem_response(HttpStatus::method_not_allowed, "use " + allowed);
  response.headers.emplace_back("Allow", allowed);
  return response;
}

}  // namespace

void require_current(const Credentials& credentials) {
  if (credentials.is_current()) return;
  throw HttpError(
      HttpStatus::service_unavailable,
      "this gateway has not caught up with the others, so it cannot use or change accounts; "
      "try another, or if none is left see `tidal account trust --help`",
      1s);
}

Router::Router(Loop& loop, const Credentials& credentials, AuditTrail& trail, Origins origins)
    : loop_(loop), credentials_(credentials), trail_(trail), origins_(std::move(origins)) {}

void Router::handle(const HttpRequest& request, const Respond& respond) {
  const std::string secret = secret_in(header_in(request.headers, "Authorization"));
  const Caller caller = request.caller ? *request.caller : credentials_.identify(secret);
  const auto exchange = std::make_shared<Exchange>(
      Exchange{respond, origins_.headers_for(request), secret, caller, request.from});
  if (!caller.token_name.empty()) exchange->from += " with token " + caller.token_name;

  Call call{.request = request, .caller = caller, .now = loop_.now()};
  call.respond = [this, exchange](HttpResponse response) {
    answer(*exchange, std::move(response));
  };
  call.audit = [this, exchange](Deed deed, const AuditTrail::Act& act) {
    exchange->unaudited.reset();
    if (deed.who.empty()) deed.who = exchange->caller.name;
    deed.from = exchange->from;
    trail_.perform(deed, act);
  };
  try {
    dispatch(call, *exchange);
  } catch (const HttpError& error) {
    call.respond(error.response());
  } catch (const InputError& error) {
    call.respond(problem_response(HttpStatus::bad_request, error.what()));
  }
}

void Router::dispatch(Call& call, Exchange& exchange) {
  const HttpRequest& request = call.request;
  const std::string_view path = path_of(request.target);
  std::vector<const Route*> other_methods;
  for (const Route& route : routes_) {
    auto parameters = match(route.path, path);
    if (!parameters) continue;
    if (route.method == request.method) {
      call.path = std::move(*parameters);
      return let_in(route, call, exchange);
    }
    other_methods.push_back(&route);
  }
  origins_.admit(request);
  if (other_methods.empty())
    throw HttpError(HttpStatus::not_found, "/openapi.json lists the paths");
  exchange.least = std::ranges::min(other_methods, {}, &Route::least)->least;
  if (request.method != "OPTIONS") authorize(exchange);
  call.respond(response_to_other_method(request.method, other_methods));
}

void Router::let_in(const Route& route, Call& call, Exchange& exchange) {
  const HttpRequest& request = call.request;
  exchange.least = route.least;
  if (route.method != "GET") {
    const std::string_view path = path_of(request.target).substr(0, longest_noted_path);
    exchange.unaudited = {.action = action_of(route),
                          .subject = fmt::format("{} {}", route.method, path),
                          .who = call.caller.name.empty() ? "a stranger" : call.caller.name,
                          .from = exchange.from};
  }
  origins_.admit(request);
  authorize(exchange);
  call.query = query_of(request.target);
  route.serve(call);
}

void Router::authorize(const Exchange& exchange) const {
  const Right right = exchange.caller.right;
  if (right >= exchange.least) return;
  if (right != Right::none) {
    throw HttpError(HttpStatus::forbidden, fmt::format("this needs the role {}; yours is {}",
                                                       name_of(exchange.least), name_of(right)));
  }
  if (!exchange.secret.empty()) require_current(credentials_);
  throw HttpError(HttpStatus::unauthorized,
                  "log in, or send a valid token as \"Authorization: Bearer TOKEN\"");
}

void Router::answer(Exchange& exchange, HttpResponse response) {
  for (auto& header : exchange.headers) {
    if (header_in(response.headers, header.first).empty()) {
      response.headers.push_back(std::move(header));
    }
  }
  response.caller = exchange.caller.name;
  if (response.events) readers_.push_back({response.events, exchange.secret, exchange.least});
  if (exchange.unaudited) note(*exchange.unaudited, response);
  exchange.respond(std::move(response));
}

void Router::note(const Deed& deed, const HttpResponse& response) {
  if (response.status < HttpStatus::bad_request) return trail_.note(deed, {DeedOutcome::done});
  std::string detail = detail_of(*response.body);
  if (response.status == HttpStatus::gateway_timeout)
    return trail_.note(deed, {DeedOutcome::unknown, detail});

  const LocalTime now = loop_.now();
  if (!refusals_by_caller_.try_take(deed.who + deed.from, now) ||
      (response.caller.empty() && !refusals_of_strangers_.try_take("", now))) {
    ++refusals_unnoted_;
    return;
  }
  if (refusals_unnoted_ > 0) {
    detail += fmt::format(" ({} refusals before this one came too fast to be noted)",
                          std::exchange(refusals_unnoted_, 0));
  }
  trail_.note(deed, {DeedOutcome::refused, detail});
}

void Router::advance() {
  const LocalTime now = loop_.now();
  if (version_checked_ == credentials_.version() && now - readers_checked_ < readers_check_period) {
    return;
  }
  version_checked_ = credentials_.version();
  readers_checked_ = now;
  std::erase_if(readers_, [&](const Reader& reader) {
    const auto events = reader.events.lock();
    if (events && credentials_.identify(reader.secret).right < reader.least) events->end();
    return !events || events->ended;
  });
}

}  // namespace tidal::gateway
