#include "client/gateway_pool.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/bind_cancellation_slot.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <deque>

#include "gateway/http/messages.hpp"

#include "os/clocks.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::beast::tcp_stream;
using std::chrono::steady_clock;

constexpr Duration longest_idle = 5s;  // well before a gateway closes an idle connection
constexpr Duration demoted_for = 2s;

// HOST:PORT, or nothing if `url` is not http[s]://HOST:PORT.
std::string host_and_port_of(std::string_view url) {
  if (!url.starts_with("http://") && !url.starts_with("https://")) return {};
  url.remove_prefix(url.find('/') + 2);
  if (url.ends_with('/')) url.remove_suffix(1);
  return std::string{url};
}

asio::ssl::context tls_context(const std::string& host, const std::filesystem::path& authority) {
  asio::ssl::context context{asio::ssl::context::tlsv13_client};
  context.set_verify_mode(asio::ssl::verify_peer);
  X509_VERIFY_PARAM* expected = SSL_CTX_get0_param(context.native_handle());
  if (X509_VERIFY_PARAM_set1_ip_asc(expected, host.c_str()) != 1) {
    X509_VERIFY_PARAM_set1_host(expected, host.data(), host.size());
  }
  boost::system::error_code error;
  if (authority.empty()) {
    context.set_default_verify_paths();
  } else if (context.load_verify_file(authority, error); error) {
    throw InputError(fmt::format("cannot read a certificate from {}; give the site's authority.crt",
                                 authority.string()));
  }
  return context;
}

// Returns when the request had been written.
template <typename Stream>
asio::awaitable<TrueTime> round_trip(Stream& stream,
                                     const http::request<http::string_body>& request,
                                     http::response<http::string_body>& response) {
  boost::beast::flat_buffer buffer;
  buffer.reserve(64 * 1024);  // or a long body is read 512 bytes at a time
  co_await http::async_write(stream, request, asio::use_awaitable);
  const TrueTime written = os::true_now();
  co_await http::async_read(stream, buffer, response, asio::use_awaitable);
  co_return written;
}

struct ClientConnection {
  tcp_stream plain;
  std::optional<boost::beast::ssl_stream<tcp_stream&>> secure;
  steady_clock::time_point idle_since;

  explicit ClientConnection(const asio::any_io_executor& executor) : plain(executor) {}

  [[nodiscard]] std::string explain(boost::system::error_code error) {
    const long result = secure ? SSL_get_verify_result(secure->native_handle()) : X509_V_OK;
    if (result == X509_V_OK) return error.message();
    return fmt::format("its certificate is not trusted ({}); give the site's authority.crt as --ca",
                       X509_verify_cert_error_string(result));
  }
};

// The open connections to one gateway: as many as there have lately been calls in flight.
class ConnectionPool {
 public:
  // Throws InputError unless `url` is like http[s]://HOST:PORT. A machine's name may die with it,
  // so a host that is not found only fails each attempt.
  ConnectionPool(asio::any_io_executor executor, std::string url, const Access& access)
      : executor_(std::move(executor)),
        url_(std::move(url)),
        host_(host_and_port_of(url_)),
        authorization_("Bearer " + access.token) {
    if (!std::ranges::all_of(access.token, [](char one) { return one > ' ' && one <= '~'; })) {
      throw InputError("the token must be one word of printable ASCII");
    }
    boost::system::error_code unknown;
    const std::size_t colon = host_.rfind(':');
    const std::string name = host_.substr(0, colon);
    const bool has_both = colon != std::string::npos && colon > 0 && colon + 1 < host_.size();
    if (has_both) {
      addresses_ = tcp::resolver{executor_}.resolve(name, host_.substr(colon + 1), unknown);
    }
    if (!has_both || unknown == asio::error::service_not_found) {
      throw InputError(
          fmt::format("cannot find gateway \"{}\"; write it as http[s]://HOST:PORT", url_));
    }
    if (url_.starts_with("https")) tls_ = tls_context(name, access.authority);
  }

  // One attempt.
  asio::awaitable<Reply> exchange(std::string method, std::string path, std::string body,
                                  Duration timeout) {
    if (addresses_.empty())
      co_return Reply{.body = fmt::format("{}: its name was not found", url_)};
    constexpr unsigned http_1_1 = 11;
    http::request<http::string_body> request{http::string_to_verb(method), path, http_1_1};
    request.set(http::field::host, host_);
    request.set(http::field::authorization, authorization_);
    if (!body.empty()) request.set(http::field::content_type, "application/json");
    request.body() = std::move(body);
    request.prepare_payload();

    std::unique_ptr<ClientConnection> connection = take_connection();
    http::response<http::string_body> response;
    TrueTime written;
    bool is_connected = false;
    try {
      connection->plain.expires_after(timeout);
      if (!connection->plain.socket().is_open()) co_await connect(*connection);
      is_connected = true;
      if (connection->secure) {
        written = co_await round_trip(*connection->secure, request, response);
      } else {
        written = co_await round_trip(connection->plain, request, response);
      }
    } catch (const boost::system::system_error& error) {
      idle_.clear();  // if the gateway has died, its other connections are dead too
      co_return Reply{.body = fmt::format("{}: {}", url_, connection->explain(error.code())),
                      .may_have_been_read = is_connected};
    }
    connection->idle_since = steady_clock::now();
    if (response.keep_alive()) idle_.push_back(std::move(connection));
    co_return Reply{response.result_int(), std::move(response.body()), written};
  }

 private:
  asio::awaitable<void> connect(ClientConnection& connection) {
    co_await connection.plain.async_connect(addresses_, asio::use_awaitable);
    connection.plain.socket().set_option(tcp::no_delay{true});
    // After an ordinary close the kernel would go on sending a request that was given up, and it
    // could arrive after later orders.
    connection.plain.socket().set_option(tcp::socket::linger{true, 0});
    if (!tls_) co_return;
    connection.secure.emplace(connection.plain, *tls_);
    co_await connection.secure->async_handshake(asio::ssl::stream_base::client,
                                                asio::use_awaitable);
  }

  std::unique_ptr<ClientConnection> take_connection() {
    const auto oldest = steady_clock::now() - longest_idle;
    std::erase_if(idle_, [&](const auto& connection) { return connection->idle_since < oldest; });
    if (idle_.empty()) return std::make_unique<ClientConnection>(executor_);
    std::unique_ptr<ClientConnection> connection = std::move(idle_.back());
    idle_.pop_back();
    return connection;
  }

  asio::any_io_executor executor_;
  std::string url_;
  std::string host_;
  std::string authorization_;
  tcp::resolver::results_type addresses_;
  std::optional<asio::ssl::context> tls_;
  std::vector<std::unique_ptr<ClientConnection>> idle_;
};

}  // namespace

struct GatewayPool::PooledGateway {
  ConnectionPool connections;
  steady_clock::time_point demoted_until;

  void demote() { demoted_until = steady_clock::now() + demoted_for; }
};

struct GatewayPool::CallState {
  HedgedCall call;
  asio::steady_timer timer;  // cancelled whenever an attempt ends
  std::deque<asio::cancellation_signal> attempts;
  std::size_t in_flight = 0;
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
  while (!state.accepted && state.attempts.size() < gateways_.size()) {
    PooledGateway& gateway = best();
    start_attempt(gateway, state);
    if (state.attempts.size() == gateways_.size()) break;
    co_await state.wait_for_reply(steady_clock::now() + state.call.timeouts.hedge_delay);
    if (!state.accepted) gateway.demote();
  }
  while (!state.accepted && state.in_flight > 0) co_await state.wait_for_reply();

  if (state.accepted) {
    for (auto& signal : state.attempts) signal.emit(asio::cancellation_type::terminal);
  } else {
    start_attempt(best(), state);  // a gateway that has restarted fails once, on an old connection
  }
  while (state.in_flight > 0) co_await state.wait_for_reply();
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
  call.accept = [&](Reply reply, bool /*only_attempt*/) {
    const bool is_older = is_from_older_build(reply);
    if (last.status == 0 || (reply.status != 0 && !is_older)) last = std::move(reply);
    if (is_from_older_build(last)) return false;
    // Each gateway keeps its own recordings, so what one lacks another may have.
    if (is_read && HttpStatus{last.status} == HttpStatus::not_found) return false;
    return last.status != 0 && HttpStatus{last.status} != HttpStatus::service_unavailable;
  };
  co_await make(std::move(call));
  last.may_have_been_read &= !is_read;
  co_return last;
}

asio::awaitable<Reply> GatewayPool::send_once(std::string method, std::string path,
                                              std::string body, Duration timeout) {
  Reply last;
  for (std::size_t attempt = 0; attempt < gateways_.size(); ++attempt) {
    PooledGateway& gateway = best();
    Reply reply = co_await gateway.connections.exchange(method, path, body, timeout);
    const bool is_declined =
        is_from_older_build(reply) || HttpStatus{reply.status} == HttpStatus::service_unavailable;
    if (reply.status != 0 && !is_declined) co_return reply;
    gateway.demote();
    if (reply.may_have_been_read) co_return reply;
    if (last.status == 0 || (reply.status != 0 && !is_from_older_build(reply))) {
      last = std::move(reply);
    }
  }
  co_return last;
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
    return lowest == 0 || HttpStatus{reply.status} == HttpStatus::unauthorized;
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
GatewayPool::PooledGateway& GatewayPool::best() {
  const auto now = steady_clock::now();
  return *std::ranges::min_element(
      gateways_, {}, [&](const PooledGateway& one) { return std::max(one.demoted_until, now); });
}

void GatewayPool::start_attempt(PooledGateway& gateway, CallState& state) {
  const auto on_reply = [&gateway, &state](const std::exception_ptr& /*cancelled*/, Reply reply) {
    --state.in_flight;
    state.timer.cancel();
    if (state.accepted) return;
    state.replier = &gateway;
    state.accepted = state.call.accept(std::move(reply), state.attempts.size() == 1);
    gateway.demoted_until = {};
    if (!state.accepted) gateway.demote();
  };
  const HedgedCall& call = state.call;
  const std::string& body = state.attempts.empty() ? call.body : call.retry_body;
  ++state.in_flight;
  asio::co_spawn(executor_,
                 gateway.connections.exchange(call.method, call.path, body, call.timeouts.attempt),
                 asio::bind_cancellation_slot(state.attempts.emplace_back().slot(), on_reply));
}

}  // namespace tidal::gateway
