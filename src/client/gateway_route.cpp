#include "client/gateway_route.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <charconv>

#include "core/base/errors.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/orders/json.hpp"
#include "os/clocks.hpp"

namespace tidal::gateway {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::beast::tcp_stream;
using std::chrono::steady_clock;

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

namespace {

constexpr Duration longest_idle = 5s;  // well before a gateway closes an idle connection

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

// Every release's answers do, and a proxy must pass that on.
bool varies_by_origin(const http::response<http::string_body>& response) {
  const auto [first, end] = response.equal_range(http::field::vary);
  return std::any_of(first, end,
                     [](const auto& field) { return boost::icontains(field.value(), "Origin"); });
}

// A gateway reports every failure as a problem, and its interface has no web pages. A proxy may
// report a problem too, but its 503 does not prove that nothing was done.
bool is_from_gateway(const http::response<http::string_body>& response) {
  const auto type = response[http::field::content_type];
  if (response.result_int() < 300) return !type.starts_with("text/html");
  if (response.result() == http::status::bad_gateway) return false;
  if (response.result_int() >= 500 && !varies_by_origin(response)) {
    return result_from(response.body()).has_value();  // which no proxy makes up
  }
  return type == "application/problem+json" || detail_of(response.body()) != response.body();
}

}  // namespace

GatewayRoute::GatewayRoute(asio::any_io_executor executor, const std::string& url,
                           const Access& access)
    : executor_(std::move(executor)),
      url_(boost::to_lower_copy(boost::trim_copy(url))),
      host_and_port_(host_and_port_of(url_)),
      host_(host_and_port_.substr(0, host_and_port_.rfind(':'))),
      authorization_("Bearer " + access.token) {
  if (!std::ranges::all_of(access.token, [](char one) { return one > ' ' && one <= '~'; })) {
    throw InputError("the token must be one word of printable ASCII");
  }
  const char* end = host_and_port_.data() + host_and_port_.size();
  const bool has_both = !host_.empty() && host_ != host_and_port_ &&
                        std::from_chars(&host_and_port_[host_.size() + 1], end, port_).ptr == end;
  if (!has_both || port_ == 0) {
    throw InputError(
        fmt::format("cannot find gateway \"{}\"; write it as http[s]://HOST:PORT", url));
  }
  boost::trim_if(host_, boost::is_any_of("[]"));
  if (url_.starts_with("https")) {
    tls_ = std::make_shared<asio::ssl::context>(tls_context(host_, access.authority));
  }
  lookup_ = look_up(host_);
}

bool GatewayRoute::awaits_name_server() const {
  return lookup_.wait_for(0s) != std::future_status::ready;
}

bool GatewayRoute::is_found() const { return !awaits_name_server() && !lookup_.get().empty(); }

std::vector<GatewayRoute> GatewayRoute::take_other_routes() {
  std::vector<GatewayRoute> others;
  if (has_given_others_ || !is_found()) return others;
  has_given_others_ = true;
  for (std::size_t index = 1; index < lookup_.get().size(); ++index) {
    GatewayRoute& other = others.emplace_back(*this);
    other.address_index_ = index;
    other.idle_.clear();
  }
  return others;
}

asio::awaitable<Reply> GatewayRoute::exchange(std::string method, std::string path,
                                              std::string body, Duration timeout) {
  const auto deadline = steady_clock::now() + timeout;
  if (!awaits_name_server() && !is_found()) lookup_ = look_up(host_);
  while (awaits_name_server() && steady_clock::now() < deadline) {
    asio::steady_timer pause{executor_, lookup_poll_period};
    co_await pause.async_wait(asio::use_awaitable);
  }
  if (!is_found()) co_return Reply{.body = fmt::format("{}: its name was not found", url_)};

  constexpr unsigned http_1_1 = 11;
  http::request<http::string_body> request{http::string_to_verb(method), path, http_1_1};
  request.set(http::field::host, host_and_port_);
  request.set(http::field::authorization, authorization_);
  if (!body.empty()) request.set(http::field::content_type, "application/json");
  request.body() = std::move(body);
  request.prepare_payload();

  std::shared_ptr<ClientConnection> connection = take_connection();
  http::response<http::string_body> response;
  TrueTime written;
  bool is_connected = false;
  try {
    connection->plain.expires_at(deadline);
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
  if (!is_from_gateway(response)) {
    co_return Reply{
        .body = fmt::format("{}: something that is not a gateway answered {}, such as a proxy",
                            url_, response.result_int()),
        .may_have_been_read = true};
  }
  connection->idle_since = steady_clock::now();
  if (response.keep_alive()) idle_.push_back(std::move(connection));
  co_return Reply{response.result_int(), std::move(response.body()), written};
}

asio::awaitable<void> GatewayRoute::connect(ClientConnection& connection) {
  const tcp::endpoint there{lookup_.get().at(address_index_), port_};
  co_await connection.plain.async_connect(there, asio::use_awaitable);
  connection.plain.socket().set_option(tcp::no_delay{true});
  // After an ordinary close the kernel would go on sending a request that was given up, and it
  // could arrive after later orders.
  connection.plain.socket().set_option(tcp::socket::linger{true, 0});
  if (!tls_) co_return;
  connection.secure.emplace(connection.plain, *tls_);
  boost::system::error_code is_name;
  asio::ip::make_address(host_, is_name);
  if (is_name) {  // a proxy chooses its certificate by the name
    SSL_ctrl(connection.secure->native_handle(), SSL_CTRL_SET_TLSEXT_HOSTNAME,
             TLSEXT_NAMETYPE_host_name, host_.data());
  }
  co_await connection.secure->async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
}

std::shared_ptr<ClientConnection> GatewayRoute::take_connection() {
  const auto oldest = steady_clock::now() - longest_idle;
  std::erase_if(idle_, [&](const auto& connection) { return connection->idle_since < oldest; });
  if (idle_.empty()) return std::make_shared<ClientConnection>(executor_);
  std::shared_ptr<ClientConnection> connection = std::move(idle_.back());
  idle_.pop_back();
  return connection;
}

}  // namespace tidal::gateway
