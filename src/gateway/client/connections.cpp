#include "gateway/client/connections.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::beast::tcp_stream;
using std::chrono::steady_clock;
using Question = http::request<http::string_body>;
using Response = http::response<http::string_body>;

constexpr Duration longest_idle = 5s;  // well short of when a gateway hangs up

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
  X509_VERIFY_PARAM* demands = SSL_CTX_get0_param(context.native_handle());
  if (X509_VERIFY_PARAM_set1_ip_asc(demands, host.c_str()) != 1) {
    X509_VERIFY_PARAM_set1_host(demands, host.data(), host.size());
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

template <typename Stream>
asio::awaitable<void> ask(Stream& stream, const Question& request, Response& response) {
  boost::beast::flat_buffer buffer;
  buffer.reserve(64 * 1024);  // or a long body is read 512 bytes at a time
  co_await http::async_write(stream, request, asio::use_awaitable);
  co_await http::async_read(stream, buffer, response, asio::use_awaitable);
}

}  // namespace

struct Connections::Line {
  tcp_stream plain;
  std::optional<boost::beast::ssl_stream<tcp_stream&>> secure;
  steady_clock::time_point idle_since;

  explicit Line(const asio::any_io_executor& executor) : plain(executor) {}

  [[nodiscard]] std::string why(boost::system::error_code error) {
    const long verdict = secure ? SSL_get_verify_result(secure->native_handle()) : X509_V_OK;
    if (verdict == X509_V_OK) return error.message();
    return fmt::format("its certificate is not trusted ({}); give the site's authority.crt as --ca",
                       X509_verify_cert_error_string(verdict));
  }
};

Connections::Connections(asio::any_io_executor executor, std::string url, const Access& access)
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
  if (colon != std::string::npos) {
    addresses_ = tcp::resolver{executor_}.resolve(name, host_.substr(colon + 1), unknown);
  }
  if (addresses_.empty()) {
    throw InputError(
        fmt::format("cannot find gateway \"{}\"; write it as http[s]://HOST:PORT", url_));
  }
  if (url_.starts_with("https")) tls_ = tls_context(name, access.authority);
}

Connections::Connections(Connections&&) noexcept = default;
Connections::~Connections() = default;

asio::awaitable<Reply> Connections::exchange(std::string method, std::string path, std::string body,
                                             Duration patience) {
  constexpr unsigned http_1_1 = 11;
  Question request{http::string_to_verb(method), path, http_1_1};
  request.set(http::field::host, host_);
  request.set(http::field::authorization, authorization_);
  if (!body.empty()) request.set(http::field::content_type, "application/json");
  request.body() = std::move(body);
  request.prepare_payload();

  std::unique_ptr<Line> line = take_line();
  Response response;
  try {
    line->plain.expires_after(patience);
    if (!line->plain.socket().is_open()) co_await connect(*line);
    if (line->secure) {
      co_await ask(*line->secure, request, response);
    } else {
      co_await ask(line->plain, request, response);
    }
  } catch (const boost::system::system_error& error) {
    idle_.clear();  // if the gateway has died, so have these
    co_return Reply{.body = fmt::format("{}: {}", url_, line->why(error.code()))};
  }
  line->idle_since = steady_clock::now();
  if (response.keep_alive()) idle_.push_back(std::move(line));
  co_return Reply{response.result_int(), std::move(response.body())};
}

asio::awaitable<void> Connections::connect(Line& line) {
  co_await line.plain.async_connect(addresses_, asio::use_awaitable);
  line.plain.socket().set_option(tcp::no_delay{true});
  if (!tls_) co_return;
  line.secure.emplace(line.plain, *tls_);
  co_await line.secure->async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
}

std::unique_ptr<Connections::Line> Connections::take_line() {
  const auto oldest = steady_clock::now() - longest_idle;
  std::erase_if(idle_, [&](const auto& line) { return line->idle_since < oldest; });
  if (idle_.empty()) return std::make_unique<Line>(executor_);
  std::unique_ptr<Line> line = std::move(idle_.back());
  idle_.pop_back();
  return line;
}

}  // namespace tidal::gateway
