#include "gateway/http/router.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "core/base/errors.hpp"
#include "core/schedule/array_config.hpp"
#include "gateway/http/call.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration readers_check_period = 100ms;
// A gateway's loop turns every millisecond.
constexpr Duration shortest_hang = 100ms;
constexpr std::size_t longest_recorded_path = 100;
constexpr Duration end_of_a_burst = 2s;
constexpr std::size_t most_counted_callers = 100;  // the rest share one count
constexpr std::size_t shortest_secret = 32;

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

// Whoever is to stop a turbine must also be able to log in, and to see the turbines.
bool is_needed_to_stop(const Route& route) {
  return route.may_restrain || route.required_role == AccessRole::none ||
         (route.method == "GET" && route.required_role == AccessRole::view);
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

// A browser writes a name in small letters, however it is configured.
Origins::Origins(const std::vector<GatewayConfig>& gateways, std::uint16_t own_index)
    : has_tls_(needs_tls(gateways.at(own_index))), own_name_(http_host_of(gateways.at(own_index))) {
  for (const GatewayConfig& gateway : gateways) {
    const std::string url = boost::to_lower_copy(url_of(gateway));
    const std::string_view usual_port = needs_tls(gateway) ? ":443" : ":80";  // which is left out
    origins_.insert(
        url.substr(0, url.size() - (url.ends_with(usual_port) ? usual_port.size() : 0)));
    // A proxy may end TLS under that name, and need not pass on the browser's Host.
    if (!gateway.http_name.empty()) {
      origins_.insert("https://" + boost::to_lower_copy(gateway.http_name));
    }
    if (gateway.http_address == "127.0.0.1") {
      origins_.insert(fmt::format("http://localhost:{}", gateway.http_port));
    }
  }
}

// DNS rebinding: whoever owns a name can point it at 127.0.0.1, and a page from that name is then
// "the same origin". Nobody can do that with an address or with localhost, and under TLS the
// certificate prevents it. The port is not checked, because a tunnel changes it.
void Origins::admit(const HttpRequest& request) const {
  const std::string_view host = header_in(request.headers, "Host");
  const std::string_view name = host.substr(0, host.rfind(':'));
  const bool is_own_name = boost::iequals(name, own_name_) || boost::iequals(name, "localhost");
  if (!has_tls_ && !host.empty() && !is_own_name && !parse_ip(name)) {
    throw HttpError(HttpStatus::misdirected_request,
                    fmt::format("this gateway is {}; for another name, set http_name", own_name_));
  }
  const std::string_view origin = header_in(request.headers, "Origin");
  if (!origin.empty() && !is_ours(origin, host)) {
    throw HttpError(HttpStatus::forbidden, "only the gateways' own pages may call them");
  }
}

bool Origins::is_ours(std::string_view origin, std::string_view host) const {
  const bool is_by_own_name =
      !parse_ip(own_name_) && boost::iequals(host.substr(0, host.rfind(':')), own_name_);
  return origins_.contains(origin) ||
         (is_by_own_name && origin == fmt::format("https://{}", host)) ||
         origin == fmt::format("{}://{}", has_tls_ ? "https" : "http", host);
}

Headers Origins::headers_for(const HttpRequest& request) const {
  Headers headers{{"Cache-Control", "no-store"},
                  {"Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'"},
                  {"Cross-Origin-Opener-Policy", "same-origin"},
                  {"Cross-Origin-Resource-Policy", "same-origin"},
                  {"Referrer-Policy", "same-origin"},
                  {"Vary", "Origin"},
                  {"X-Content-Type-Options", "nosniff"},
                  {"X-Frame-Options", "DENY"}};
  if (has_tls_) headers.emplace_back("Strict-Transport-Security", "max-age=31536000");
  const std::string_view origin = header_in(request.headers, "Origin");
  if (!origins_.contains(origin)) return headers;
  headers.emplace_back("Access-Control-Allow-Origin", origin);
  headers.emplace_back("Access-Control-Expose-Headers", "Retry-After, Idempotent-Replayed");
  if (request.method == "OPTIONS") {
    headers.insert(headers.end(), {{"Access-Control-Allow-Methods", "GET, POST, PATCH, DELETE"},
                                   {"Access-Control-Allow-Headers",
                                    "Authorization, Content-Type, Idempotency-Key"},
                                   {"Access-Control-Max-Age", "7200"}});
  }
  return headers;
}

void require_current(const Authenticator& authenticator) {
  if (authenticator.is_current()) return;
  throw HttpError(
      HttpStatus::service_unavailable,
      "this gateway has not caught up with the others, so it cannot use or change accounts; "
      "try another, or if none is left see `tidal account trust --help`",
      1s);
}

void require_unrevoked(const Call& call) {
  if (!call.may_be_revoked) return;
  if (call.caller.may_have_expired) {
    throw HttpError(HttpStatus::service_unavailable,
                    "the gateways' clocks cannot tell whether this token has expired, so it gives "
                    "only stops, locks, lower limits and revocations; set the clocks, or make a "
                    "new token");
  }
  throw HttpError(HttpStatus::service_unavailable,
                  "this gateway may have missed a revocation, so it takes only stops, locks, lower "
                  "limits and revocations; try another, or if none is left see `tidal account "
                  "trust --help`",
                  1s);
}

void refuse_idempotency_key(const Call& call) {
  if (call.header("Idempotency-Key").empty()) return;
  throw InputError(
      "nothing was changed, as this call keeps no Idempotency-Key, so a repeat would apply again; "
      "send it without that header");
}

// A client that has timed out asks again. To serve its first call too would feed the overload that
// made it wait.
static void serve_read(const Route& route, const Call& call) {
  if (call.deadline.is_abandoned()) {
    throw HttpError(HttpStatus::service_unavailable,
                    "this gateway is busy, and your side of the connection has closed; ask again, "
                    "and keep it open until the answer has come",
                    1s);
  }
  route.serve(call);
}

Router::Router(EventLoop& loop, const Authenticator& authenticator, AuditLog& trail,
               Origins origins)
    : loop_(loop), authenticator_(authenticator), trail_(trail), origins_(std::move(origins)) {}

bool Router::has_hung_since(LocalTime time) const {
  const LocalTime now = loop_.now();
  return time < (now - advanced_ >= shortest_hang ? now : woken_);
}

// The earliest time of arrival may be far too early: a call that others follow closely is dated by
// the one before it. But a gateway that has not hung reads each socket promptly.
CallDeadline Router::deadline_of(const HttpRequest& request) const {
  const LocalTime latest = request.arrived_by.value_or(loop_.now());
  const LocalTime earliest = request.arrived.value_or(latest);
  const LocalTime arrived =
      has_hung_since(earliest) ? earliest : std::max(earliest, latest - shortest_hang);
  return {arrived + call_lifetime_, request.has_sender_left};
}

void Router::await_sender(const CallDeadline& deadline, Call::Proceed proceed) {
  if (deadline.is_sender_known()) return proceed(loop_.now());
  awaiting_senders_.emplace_back(deadline, std::move(proceed));
}

void Router::handle(const HttpRequest& request, const Respond& respond) {
  attempt_or_postpone(request, deadline_of(request), respond,
                      authenticator_.may_be_left_out() ? std::nullopt : std::optional{true});
}

void Router::attempt_or_postpone(const HttpRequest& request, const CallDeadline& deadline,
                                 const Respond& respond, std::optional<bool> holds_saved) {
  const auto dated = [this](HttpRequest kept) {
    if (!kept.arrived) kept.arrived = loop_.now();
    if (!kept.arrived_by) kept.arrived_by = loop_.now();
    return kept;
  };
  try {
    attempt(request, deadline, respond, holds_saved);
  } catch (const SavedEntriesNeeded&) {
    authenticator_.fetch_saved(
        std::bind_front(&Router::attempt_or_postpone, this, dated(request), deadline, respond));
  } catch (const ReportsNeeded& needed) {
    const auto serve_anew = [=, this, kept = dated(request), begun = loop_.now()] {
      CallDeadline later = deadline;
      if (!has_hung_since(begun)) later.at += loop_.now() - begun;
      attempt_or_postpone(kept, later, respond, holds_saved);
    };
    awaiting_reports_.push_back({needed.have_come, serve_anew});
  }
}

void Router::attempt(const HttpRequest& request, const CallDeadline& deadline,
                     const Respond& respond, std::optional<bool> holds_saved) {
  const std::string secret = secret_in(header_in(request.headers, "Authorization"));
  const Caller caller = request.caller ? *request.caller : authenticator_.identify(secret);
  const auto exchange = std::make_shared<Exchange>(
      Exchange{respond, origins_.headers_for(request), secret, caller, request.from});
  if (!caller.token_name.empty()) exchange->from += " with token " + caller.token_name;

  Call call{.request = request, .caller = caller, .now = loop_.now(), .holds_saved = holds_saved};
  call.respond = [this, exchange](HttpResponse response) {
    answer(*exchange, std::move(response));
  };
  // The trail bounds the wait for a disk, and the sender is watched meanwhile. So that wait does
  // not count against the deadline, or a slow disk would refuse every order. A hang in it does
  // count.
  const auto uncounted = std::make_shared<Duration>();
  call.audit = [this, exchange, uncounted](AuditEvent event, const AuditLog::Act& act) {
    exchange->unaudited.reset();
    if (event.who.empty()) event.who = exchange->caller.name;
    event.from = exchange->from;
    event.on_unlogged = [this, exchange, undo = std::move(event.on_unlogged)] {
      if (undo) undo();
      answer(*exchange,
             HttpError{HttpStatus::service_unavailable, no_disk_for_the_trail, 1s}.response());
    };
    exchange->is_on_record = [] { return false; };
    event.on_disk = [exchange](auto is_counted) { exchange->is_on_record = std::move(is_counted); };
    exchange->awaits_trail = event.is_stop;
    trail_.perform(event, [=, this, begun = loop_.now()](const auto& conclude) {
      if (!has_hung_since(advanced_)) *uncounted = loop_.now() - std::max(begun, woken_);
      act(exchange->awaits_trail ? releasing_answer(exchange, conclude) : conclude);
    });
  };
  call.deadline = deadline;
  call.is_proxied =
      std::ranges::count(proxies_, request.from) > 0 && !call.header("X-Forwarded-For").empty();
  call.await_sender = [this, deadline, uncounted](const Call::Proceed& proceed) {
    await_sender(deadline, [uncounted, proceed](LocalTime now) { proceed(now - *uncounted); });
  };
  call.is_given_up = [this, deadline, since = call.now + slow_disk_grace] {
    return deadline.is_abandoned() ||
           (has_hung_since(since) && loop_.now() > since + call_lifetime_);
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
      return serve_route(route, call, exchange);
    }
    other_methods.push_back(&route);
  }
  origins_.admit(request);
  if (other_methods.empty())
    throw HttpError(HttpStatus::not_found, "/openapi.json lists the paths");
  exchange.required_role =
      std::ranges::min(other_methods, {}, &Route::required_role)->required_role;
  if (request.method != "OPTIONS") authorize(call, exchange);
  call.respond(response_to_other_method(request.method, other_methods));
}

void Router::serve_route(const Route& route, Call& call, Exchange& exchange) {
  const HttpRequest& request = call.request;
  exchange.required_role = route.required_role;
  if (route.method != "GET") {
    // A token may be given for its id, and every viewer reads the trail.
    const bool may_hold_secret = std::ranges::any_of(
        call.path, [](const auto& named) { return named.second.size() >= shortest_secret; });
    const std::string_view path = may_hold_secret
                                      ? std::string_view{route.path}
                                      : path_of(request.target).substr(0, longest_recorded_path);
    exchange.unaudited = {.action = action_of(route),
                          .subject = fmt::format("{} {}", route.method, path),
                          .who = call.caller.name.empty() ? "a stranger" : call.caller.name,
                          .from = exchange.from};
  }
  if (!request.too_large.empty()) throw HttpError(HttpStatus::content_too_large, request.too_large);
  decode(call.path);
  origins_.admit(request);
  authorize(call, exchange);
  call.may_be_revoked = call.caller.may_have_expired ||
                        (!call.caller.credential.empty() && authenticator_.may_lack_revocation());
  if (!is_needed_to_stop(route)) require_unrevoked(call);
  call.query = query_of(request.target);
  if (route.method == "GET") return serve_read(route, call);
  if (call.caller.role != AccessRole::none && call.query.contains("call")) {
    return serve_unless_resent(route, call, exchange);
  }
  serve_change(route, call);
}

void Router::serve_unless_resent(const Route& route, Call& call, Exchange& exchange) {
  const std::string name =
      fmt::format("{} {} {}", exchange.secret, call.request.method, call.request.target);
  std::optional<AuditEvent> unaudited = std::exchange(exchange.unaudited, {});
  const std::optional<Respond> respond = resent_calls_.admit(name, exchange.respond);
  if (!respond) return;
  exchange.unaudited = std::move(unaudited);
  exchange.respond = *respond;
  try {
    serve_change(route, call);
  } catch (const CallPostponed&) {
    resent_calls_.forget(name);  // or it would be taken for its own copy when it is served anew
    throw;
  }
}

// The sender of a call that waited may since have gone to another gateway, and have ordered the
// opposite there.
void Router::serve_change(const Route& route, const Call& call) const {
  if (route.takes_repeats) return route.serve(call);
  refuse_idempotency_key(call);
  // A call that is served anew has waited for the other gateways, and its route allows for that.
  const bool is_overdue =
      call.now > call.deadline.at && has_hung_since(call.deadline.at - call_lifetime_);
  if (!is_overdue) return route.serve(call);
  throw HttpError(HttpStatus::service_unavailable, waited_too_long);
}

void Router::authorize(const Call& call, const Exchange& exchange) const {
  const AccessRole role = exchange.caller.role;
  if (role >= exchange.required_role) return;
  if (role != AccessRole::none) {
    call.require_all_saved();  // such as a higher role
    throw HttpError(HttpStatus::forbidden,
                    fmt::format("this needs the role {}; yours is {}",
                                name_of(exchange.required_role), name_of(role)));
  }
  if (!exchange.secret.empty()) {
    require_current(authenticator_);
    if (!authenticator_.has_ended(exchange.secret)) call.require_all_saved();
  }
  throw HttpError(HttpStatus::unauthorized,
                  "log in, or send a valid token as \"Authorization: Bearer TOKEN\"");
}

AuditLog::Conclude Router::releasing_answer(const std::shared_ptr<Exchange>& exchange,
                                            const AuditLog::Conclude& conclude) {
  return [=, this](AuditResult result) {
    result.on_logged = [this, exchange, routes_own = std::move(result.on_logged)] {
      exchange->awaits_trail = false;
      if (auto held = std::exchange(exchange->held_answer, {})) answer(*exchange, std::move(*held));
      if (routes_own) routes_own();
    };
    conclude(result);
  };
}

void Router::answer(Exchange& exchange, HttpResponse response) {
  if (exchange.awaits_trail) {
    exchange.held_answer = std::move(response);
    return;
  }
  for (auto& header : exchange.headers) {
    if (header_in(response.headers, header.first).empty()) {
      response.headers.push_back(std::move(header));
    }
  }
  response.caller = exchange.caller.name;
  response.is_on_record = exchange.is_on_record;
  if (response.events)
    readers_.push_back({response.events, exchange.secret, exchange.required_role});
  if (exchange.unaudited) record(*exchange.unaudited, response);
  exchange.respond(std::move(response));
}

void Router::record(const AuditEvent& event, const HttpResponse& response) {
  if (response.status < HttpStatus::bad_request) return trail_.record(event, {AuditOutcome::done});
  std::string detail = detail_of(*response.body);
  if (response.status == HttpStatus::gateway_timeout)
    return trail_.record(event, {AuditOutcome::unknown, detail});

  Unrecorded refusal{event, std::move(detail), response.caller.empty(), loop_.now()};
  refusal.newest.is_turned_away = response.status == HttpStatus::service_unavailable;
  if (const auto earlier = unrecorded_.extract(event.who + event.from)) {
    refusal.earlier = earlier.mapped().earlier + 1;
  }
  if (try_to_record(refusal)) return;
  if (unrecorded_.size() >= most_counted_callers) {
    refusal.newest.who = "many callers";
    refusal.newest.from.clear();
    if (const auto earlier = unrecorded_.extract(refusal.newest.who)) {
      refusal.earlier += earlier.mapped().earlier + 1;
    }
  }
  unrecorded_.emplace(refusal.newest.who + refusal.newest.from, refusal);
}

bool Router::try_to_record(const Unrecorded& refusal) {
  const LocalTime now = loop_.now();
  if ((refusal.is_anonymous && anonymous_refusals_.wait("", now) > 0s) ||
      !refusals_by_caller_.try_take(refusal.newest.who + refusal.newest.from, now)) {
    return false;
  }
  if (refusal.is_anonymous) anonymous_refusals_.take("", now);
  std::string detail = refusal.detail;
  if (refusal.earlier > 0) {
    detail +=
        fmt::format(" ({} refusals before this one came too fast to be recorded)", refusal.earlier);
  }
  trail_.record(refusal.newest, {AuditOutcome::refused, detail});
  return true;
}

void Router::record_ends_of_bursts() {
  for (auto each = unrecorded_.begin(); each != unrecorded_.end();) {
    const bool is_recorded =
        loop_.now() - each->second.at >= end_of_a_burst && try_to_record(each->second);
    each = is_recorded ? unrecorded_.erase(each) : std::next(each);
  }
}

void Router::advance() {
  const LocalTime now = loop_.now();
  if (now - std::exchange(advanced_, now) >= shortest_hang) woken_ = now;
  for (auto& [deadline, proceed] : std::exchange(awaiting_senders_, {})) {
    await_sender(deadline, std::move(proceed));
  }
  for (CallAwaitingReports& call : std::exchange(awaiting_reports_, {})) {
    if (call.have_come(now)) {
      call.serve_anew();
    } else {
      awaiting_reports_.push_back(std::move(call));
    }
  }
  if (version_checked_ == authenticator_.version() &&
      now - readers_checked_ < readers_check_period) {
    return;
  }
  version_checked_ = authenticator_.version();
  readers_checked_ = now;
  record_ends_of_bursts();
  std::erase_if(readers_, [&](const StreamReader& reader) {
    const auto events = reader.events.lock();
    if (events && authenticator_.identify(reader.secret).role < reader.required_role) events->end();
    return !events || events->ended;
  });
}

}  // namespace tidal::gateway
