#include "client/gateway_pool.hpp"

#include <algorithm>
#include <boost/asio/bind_cancellation_slot.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <deque>

#include "client/gateway_route.hpp"
#include "core/base/errors.hpp"
#include "gateway/http/call.hpp"
#include "os/clocks.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
using std::chrono::steady_clock;

constexpr Duration demoted_for = 2s;
constexpr Duration longest_learnt_hedge_delay = 200ms;

// That gateway has done nothing, and another may do better.
bool is_declined(const Reply& reply) {
  const HttpStatus status{reply.status};
  return is_from_older_build(reply) || status == HttpStatus::service_unavailable ||
         status == HttpStatus::misdirected_request;
}

// Each gateway keeps its own recordings, one that is cut off may lack a session or a role, and a
// proxy has rules of its own. So another gateway may answer a read that has met this.
bool is_local_refusal(const Reply& reply) {
  const HttpStatus status{reply.status};
  return status == HttpStatus::unauthorized || status == HttpStatus::forbidden ||
         status == HttpStatus::not_found || status == HttpStatus::too_many_requests ||
         reply.status >= 500;
}

bool has_done_nothing(const Reply& reply) {
  const HttpStatus status{reply.status};
  if (reply.status == 0) return !reply.may_have_been_read;
  return status == HttpStatus::bad_request || status == HttpStatus::unauthorized ||
         status == HttpStatus::forbidden;
}

// The reply that is passed on is the one that says the most.
int weight_of(const Reply& reply) {
  if (reply.status == 0) return 0;
  if (is_from_older_build(reply)) return 1;
  if (is_declined(reply) || HttpStatus{reply.status} == HttpStatus::not_found) return 2;
  return 3;
}

}  // namespace

// There is one for each address of a gateway's name.
struct GatewayPool::PooledGateway {
  GatewayRoute route;
  steady_clock::time_point demoted_until;

  void demote() { demoted_until = steady_clock::now() + demoted_for; }
};

struct GatewayPool::CallState {
  HedgedCall call;
  asio::steady_timer timer;  // cancelled whenever an attempt ends
  std::deque<asio::cancellation_signal> attempts;
  std::size_t in_flight = 0;
  std::size_t idle_attempts = 0;  // that are known to have done nothing
  bool accepted = false;
  PooledGateway* replier = nullptr;  // of the reply that `call.accept` is given

  asio::awaitable<void> wait_for_reply(
      steady_clock::time_point deadline = steady_clock::time_point::max()) {
    boost::system::error_code cancelled;
    timer.expires_at(deadline);
    co_await timer.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
  }
};

GatewayPool::GatewayPool(const asio::any_io_executor& executor, const Access& access,
                         std::size_t preferred)
    : executor_(executor) {
  const std::size_t count = access.gateways.size();
  if (count == 0) throw InputError("no gateway is named; give the URL of at least one");
  for (std::size_t nth = 0; nth < count; ++nth) {
    gateways_.push_back({{executor, access.gateways[(preferred + nth) % count], access}});
  }
}

GatewayPool::~GatewayPool() = default;

asio::awaitable<void> GatewayPool::make(HedgedCall call) {
  CallState state{std::move(call), asio::steady_timer{executor_}};
  co_await make_attempts(state);
}

asio::awaitable<void> GatewayPool::make_attempts(CallState& state) {
  std::vector<PooledGateway*> tried;
  while (!state.accepted) {
    add_routes_found();
    if (tried.size() < gateways_.size()) {
      if (!tried.empty()) tried.back()->demote();
      tried.push_back(&best(tried));
      start_attempt(*tried.back(), state);
    } else if (state.in_flight == 0) {
      break;
    }
    const auto hedge_at = steady_clock::now() + state.call.timeouts.hedge_delay;
    if (tried.size() == 1 && gateways_.size() > 1) {
      const bool is_alive = co_await answers_probes(*tried.back(), state);
      if (!is_alive || state.in_flight == 0) continue;
    }
    co_await state.wait_for_reply(hedge_at);
  }

  if (state.accepted) {
    for (auto& signal : state.attempts) signal.emit(asio::cancellation_type::terminal);
  } else {
    start_attempt(best(), state);  // a gateway that has restarted fails once, on an old connection
  }
  while (state.in_flight > 0) co_await state.wait_for_reply();
}

asio::awaitable<bool> GatewayPool::answers_probes(PooledGateway& gateway, CallState& state) {
  const Duration period = state.call.probe_period;
  for (const auto end = steady_clock::now() + state.call.probed_for;
       state.in_flight > 0 && steady_clock::now() < end;) {
    const auto next = steady_clock::now() + period;
    const Reply reply = co_await gateway.route.exchange("GET", "/healthz", {}, period);
    if (reply.status == 0) co_return false;
    if (state.in_flight > 0) co_await state.wait_for_reply(next);
  }
  co_return true;
}

// Every build so far answers a path that it lacks with these words.
bool is_from_older_build(const Reply& reply) {
  return HttpStatus{reply.status} == HttpStatus::not_found &&
         detail_of(reply.body) == "/openapi.json lists the paths";
}

asio::awaitable<Reply> GatewayPool::ask(std::string method, std::string path, std::string body,
                                        CallTimeouts timeouts) {
  Reply last;
  HedgedCall call{std::move(method), std::move(path), body, body, timeouts};
  const bool is_read = call.method == "GET";
  // If even the quicker gateway was slow last time, both are busy, and a hedge would make that
  // worse.
  Duration& took = last_read_took_[std::string{is_read ? path_of(call.path) : ""}];
  call.timeouts.hedge_delay =
      std::max(timeouts.hedge_delay, std::min(3 * took, longest_learnt_hedge_delay));
  call.accept = [&](Reply reply, bool /*only_attempt*/) {
    if (is_read && reply.status != 0) took = os::true_now() - reply.written;
    if (weight_of(reply) >= weight_of(last)) last = std::move(reply);
    return last.status != 0 && !is_declined(last) && !(is_read && is_local_refusal(last));
  };
  PooledGateway& first = best();
  co_await make(call);
  if (is_read && is_local_refusal(last)) first.demoted_until = {};  // no other has done better
  // A name server that is slow to answer is waited for only when nothing else is left.
  if (is_read && last.status == 0 && lookups_under_way() > 0) {
    for (const auto lookups = lookups_under_way(); lookups > 0 && lookups_under_way() >= lookups;) {
      asio::steady_timer pause{executor_, lookup_poll_period};
      co_await pause.async_wait(asio::use_awaitable);
    }
    co_await make(std::move(call));
  }
  last.may_have_been_read &= !is_read;
  co_return last;
}

asio::awaitable<Reply> GatewayPool::send_once(std::string method, std::string path,
                                              std::string body, Duration timeout) {
  Reply last;
  for (std::vector<PooledGateway*> tried; tried.size() < gateways_.size(); add_routes_found()) {
    PooledGateway& gateway = *tried.emplace_back(&best(tried));
    Reply reply = co_await gateway.route.exchange(method, path, body, timeout);
    if (reply.status != 0 && !is_declined(reply)) co_return reply;
    gateway.demote();
    if (reply.may_have_been_read) co_return reply;
    if (weight_of(reply) >= weight_of(last)) last = std::move(reply);
  }
  co_return last;
}

asio::awaitable<std::optional<Reply>> GatewayPool::post_to_next(std::string path, std::string body,
                                                                Tried& tried,
                                                                Duration probe_timeout,
                                                                Duration timeout) {
  for (add_routes_found(); tried.size() < gateways_.size(); add_routes_found()) {
    GatewayRoute& route = tried.emplace_back(&best(tried))->route;
    if (tried.size() > 1) {
      const Reply probed = co_await route.exchange("GET", "/healthz", {}, probe_timeout);
      if (probed.status == 0) continue;
    }
    co_return co_await route.exchange("POST", std::move(path), std::move(body), timeout);
  }
  co_return std::nullopt;
}

asio::awaitable<bool> GatewayPool::prefer_cheapest(std::string path, CallTimeouts timeouts,
                                                   CostOfReply cost_of) {
  HedgedCall call{"GET", std::move(path), {}, {}, timeouts};
  CallState state{std::move(call), asio::steady_timer{executor_}};
  std::size_t lowest = SIZE_MAX;
  PooledGateway* cheapest = nullptr;
  state.call.accept = [&](const Reply& reply, bool /*only_attempt*/) {
    if (const std::optional<std::size_t> cost = cost_of(reply); cost && *cost < lowest) {
      lowest = *cost;
      cheapest = state.replier;
    }
    return lowest == 0;
  };
  co_await make_attempts(state);
  if (cheapest == nullptr) co_return false;
  cheapest->demoted_until = {};
  const auto is_cheapest = [&](const PooledGateway& one) { return &one == cheapest; };
  gateways_.splice(gateways_.begin(), gateways_, std::ranges::find_if(gateways_, is_cheapest));
  co_return true;
}

std::size_t GatewayPool::size() const { return gateways_.size(); }

void GatewayPool::demote_best() { best().demote(); }

// The first gateway that is not demoted, or else the one that was demoted longest ago.
GatewayPool::PooledGateway& GatewayPool::best(const std::vector<PooledGateway*>& except) {
  const auto now = steady_clock::now();
  return *std::ranges::min_element(gateways_, {}, [&](const PooledGateway& one) {
    return std::pair{std::ranges::count(except, &one), std::max(one.demoted_until, now)};
  });
}

std::ptrdiff_t GatewayPool::lookups_under_way() const {
  return std::ranges::count_if(gateways_, &GatewayRoute::awaits_name_server, &PooledGateway::route);
}

void GatewayPool::add_routes_found() {
  for (PooledGateway& gateway : gateways_) {
    for (GatewayRoute& other : gateway.route.take_other_routes()) {
      gateways_.push_back({std::move(other)});
    }
  }
}

// A name may have an address at which nothing ever listens, as localhost has. So the address that
// has answered takes the place of the name's first, which goes last.
void GatewayPool::prefer_among_addresses(const PooledGateway& answered) {
  const auto first = std::ranges::find(gateways_, answered.route.url(),
                                       [](const PooledGateway& one) { return one.route.url(); });
  const auto own = std::ranges::find(gateways_, &answered, [](const auto& one) { return &one; });
  if (own == first) return;
  gateways_.splice(first, gateways_, own);
  gateways_.splice(gateways_.end(), gateways_, first);
}

void GatewayPool::start_attempt(PooledGateway& gateway, CallState& state) {
  const auto on_reply = [this, &gateway, &state](const std::exception_ptr& /*cancelled*/,
                                                 Reply reply) {
    --state.in_flight;
    state.timer.cancel();
    if (state.accepted) return;
    state.replier = &gateway;
    const bool is_only = state.attempts.size() == state.idle_attempts + 1;
    if (has_done_nothing(reply)) ++state.idle_attempts;
    state.accepted = state.call.accept(std::move(reply), is_only);
    gateway.demoted_until = {};
    if (!state.accepted) return gateway.demote();
    prefer_among_addresses(gateway);
  };
  const HedgedCall& call = state.call;
  const bool is_first = state.attempts.size() == state.idle_attempts;
  const std::string& body = is_first ? call.body : call.retry_body;
  ++state.in_flight;
  asio::co_spawn(executor_,
                 gateway.route.exchange(call.method, call.path, body, call.timeouts.attempt),
                 asio::bind_cancellation_slot(state.attempts.emplace_back().slot(), on_reply));
}

}  // namespace tidal::gateway
