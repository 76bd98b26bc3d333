#include "gateway/server/tls_transport.hpp"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <list>

#include "core/schedule/array_config.hpp"
#include "gateway/accounts/credentials.hpp"
#include "gateway/http/connection_limiter.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using Stream = asio::ssl::stream<boost::beast::tcp_stream>;
using Key = std::array<unsigned char, 32>;

constexpr std::size_t most_connections = 48;
constexpr std::size_t longest_message = std::size_t{16} << 20U;
constexpr Duration longest_idle = 10s;

// Where a context keeps its key, for the callbacks that OpenSSL passes nothing else.
int key_slot() {
  static const int slot = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return slot;
}

unsigned copy_key(SSL* connection, unsigned char* destination) {
  const auto* key =
      static_cast<const Key*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(connection), key_slot()));
  std::ranges::copy(*key, destination);
  return sizeof *key;
}

// As a server it has no certificate, and as a client it trusts none, so only the key will do.
asio::ssl::context context_for(Key& key) {
  asio::ssl::context context{asio::ssl::context::tlsv13};
  SSL_CTX* native = context.native_handle();
  SSL_CTX_set_ex_data(native, key_slot(), &key);
  SSL_CTX_set_ciphersuites(native, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(native, 0);
  SSL_CTX_set_psk_server_callback(native, [](SSL* connection, const char*, unsigned char* psk,
                                             unsigned) { return copy_key(connection, psk); });
  SSL_CTX_set_psk_client_callback(native, [](SSL* connection, const char*, char* identity, unsigned,
                                             unsigned char* psk, unsigned) {
    std::ranges::copy("gateway", identity);
    return copy_key(connection, psk);
  });
  return context;
}

Key key_from(std::string_view site_token) {
  return digest<sizeof(Key)>("the link between gateways " + std::string{site_token});
}

// A message is one line, and nothing follows it until it has been answered.
awaitable<std::string> read_line(Stream& stream) {
  std::string line;
  line.reserve(4'096);
  line.resize(co_await asio::async_read_until(stream, asio::dynamic_buffer(line, longest_message),
                                              '\n', use_awaitable) -
              1);
  co_return line;
}

awaitable<void> write_line(Stream& stream, std::string line) {
  line += '\n';
  co_await asio::async_write(stream, asio::buffer(line), use_awaitable);
}

}  // namespace

class TlsTransport::PeerConnections {
 public:
  PeerConnections(asio::io_context& io, std::vector<Address> gateways, std::uint16_t own_index,
                  std::string_view site_token, Answer answer)
      : gateways_(std::move(gateways)),
        key_(key_from(site_token)),
        answer_(std::move(answer)),
        acceptor_(listen_on(io, format_ip(gateways_.at(own_index).ip), gateways_[own_index].port)),
        idle_(gateways_.size()) {
    asio::co_spawn(io,
                   limiter_.accept(acceptor_, most_connections,
                                   std::bind_front(&PeerConnections::serve_connection, this)),
                   asio::detached);
  }

  void send(std::uint16_t gateway, std::string message,
            std::function<void(const std::string&)> replied) {
    asio::co_spawn(acceptor_.get_executor(), ask(gateway, std::move(message)),
                   [replied = std::move(replied)](const std::exception_ptr& /*failure*/,
                                                  const std::string& reply) { replied(reply); });
  }

 private:
  using Clock = std::chrono::steady_clock;

  struct IdleConnection {
    std::unique_ptr<Stream> stream;
    Clock::time_point last_asked;
  };

  // These end with an exception when their connection does.
  awaitable<void> serve_connection(tcp::socket socket) {
    Stream stream{std::move(socket), tls_};
    ConnectionLimiter::Registration registration{limiter_, stream.next_layer().socket()};
    stream.next_layer().expires_after(peer_timeout);
    co_await stream.async_handshake(Stream::server, use_awaitable);
    for (;;) {
      registration.touch(registration.address());
      stream.next_layer().expires_after(longest_idle);
      const std::string message = co_await read_line(stream);
      co_await write_line(stream, answer_(message));
    }
  }

  // The peer may have closed an old connection, or restarted, while this gateway was paused. So
  // only the failure of a new connection shows that the peer is lost.
  awaitable<std::string> ask(std::uint16_t gateway, std::string message) {
    const Clock::time_point asked = Clock::now();
    auto& idle = idle_[gateway];
    idle.remove_if([&](const auto& one) { return asked - one.last_asked > longest_idle / 2; });
    if (!idle.empty()) {
      try {
        auto oldest = std::move(idle.front().stream);  // so that none is left to go stale
        idle.pop_front();
        co_return co_await ask_on(std::move(oldest), gateway, message, asked);
      } catch (const boost::system::system_error& error) {
        idle.clear();
        if (error.code() == boost::beast::error::timeout) throw;
      }
    }
    auto fresh = std::make_unique<Stream>(acceptor_.get_executor(), tls_);
    co_return co_await ask_on(std::move(fresh), gateway, std::move(message), asked);
  }

  awaitable<std::string> ask_on(std::unique_ptr<Stream> stream, std::uint16_t gateway,
                                std::string message, Clock::time_point asked) {
    boost::beast::tcp_stream& plain = stream->next_layer();
    plain.expires_at(asked + peer_timeout);
    if (!plain.socket().is_open()) {
      const tcp::endpoint there{asio::ip::address_v4{gateways_[gateway].ip},
                                gateways_[gateway].port};
      co_await plain.async_connect(there, use_awaitable);
      plain.socket().set_option(tcp::no_delay{true});
      stream->set_verify_mode(asio::ssl::verify_peer);
      co_await stream->async_handshake(Stream::client, use_awaitable);
    }
    co_await write_line(*stream, std::move(message));
    std::string reply = co_await read_line(*stream);
    idle_[gateway].push_back({std::move(stream), asked});
    co_return reply;
  }

  std::vector<Address> gateways_;
  Key key_;
  asio::ssl::context tls_ = context_for(key_);
  Answer answer_;
  tcp::acceptor acceptor_;
  ConnectionLimiter limiter_;
  std::vector<std::list<IdleConnection>> idle_;  // by gateway
};

TlsTransport::TlsTransport(asio::io_context& io, std::vector<Address> gateways,
                           std::uint16_t own_index, std::string_view site_token, Answer answer)
    : impl_(std::make_unique<PeerConnections>(io, std::move(gateways), own_index, site_token,
                                              std::move(answer))) {}

TlsTransport::~TlsTransport() = default;

void TlsTransport::send(std::uint16_t gateway, std::string message,
                        std::function<void(const std::string&)> replied) {
  impl_->send(gateway, std::move(message), std::move(replied));
}

}  // namespace tidal::gateway
