#include "turbine/drivers/modbus_connection.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <modbus.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "core/base/errors.hpp"

namespace tidal {

static_assert(ModbusConnection::longest_read == MODBUS_MAX_READ_REGISTERS &&
              ModbusConnection::longest_write == MODBUS_MAX_WRITE_REGISTERS &&
              ModbusConnection::illegal_address == MODBUS_EXCEPTION_ILLEGAL_DATA_ADDRESS);

namespace {

using AddressInfo = std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)>;

AddressInfo parse_address(const std::string& host, int port) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error = ::getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found);
  return {error == 0 ? found : nullptr, ::freeaddrinfo};
}

// Returns 0 or an errno.
int connect_within(int socket, const addrinfo& address, Duration timeout) {
  // libmodbus waits with select(), which would write past its set for a higher descriptor.
  if (socket >= FD_SETSIZE) return EMFILE;

  // Closing must discard what is unsent. Otherwise the kernel would go on trying, and deliver an
  // old demand whenever the network came back.
  const linger discard{.l_onoff = 1, .l_linger = 0};
  const int on = 1;
  ::setsockopt(socket, SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
  ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);

  if (::connect(socket, address.ai_addr, address.ai_addrlen) == 0) return 0;
  if (errno != EINPROGRESS) return errno;
  pollfd writable{.fd = socket, .events = POLLOUT};
  if (::poll(&writable, 1, static_cast<int>(timeout / 1ms)) <= 0) return ETIMEDOUT;
  int error = 0;
  socklen_t size = sizeof error;
  return ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size) == 0 ? error : errno;
}

}  // namespace

bool is_ip_address(const std::string& host) {
  // getaddrinfo also takes "10.1", and reads the 010 of "10.0.0.010" as eight.
  in_addr dotted{};
  return host.find(':') == std::string::npos ? ::inet_pton(AF_INET, host.c_str(), &dotted) == 1
                                             : parse_address(host, 0) != nullptr;
}

bool is_same_ip_address(const std::string& a, const std::string& b) {
  const auto bytes_of = [](const std::string& host) {
    const std::string text = host.find(':') == std::string::npos ? "::ffff:" + host : host;
    std::array<std::uint8_t, sizeof(in6_addr)> bytes{};
    return ::inet_pton(AF_INET6, text.c_str(), bytes.data()) == 1 ? std::optional{bytes}
                                                                  : std::nullopt;
  };
  return a == b || (bytes_of(a) && bytes_of(a) == bytes_of(b));
}

struct ModbusConnection::LibmodbusContext {
  std::unique_ptr<modbus_t, decltype(&::modbus_free)> modbus{::modbus_new_tcp(nullptr, 0),
                                                             ::modbus_free};

  void disconnect() const {
    if (const int socket = ::modbus_get_socket(modbus.get()); socket >= 0) ::close(socket);
    ::modbus_set_socket(modbus.get(), -1);
  }
};

ModbusConnection::ModbusConnection(ModbusServerAddress server)
    : server_(std::move(server)), context_(std::make_unique<LibmodbusContext>()) {
  modbus_t* modbus = context_->modbus.get();
  ensure(::modbus_set_slave(modbus, server_.unit_id) == 0, "libmodbus refused a unit id");
  // With a timeout for each byte, a reply that trickles in could take minutes.
  ::modbus_set_byte_timeout(modbus, 0, 0);
}

ModbusConnection::~ModbusConnection() { context_->disconnect(); }

std::optional<ModbusFailure> ModbusConnection::read(ModbusTable table, int address,
                                                    std::span<std::uint16_t> words) {
  if (auto failure = prepare(WriteDeadline::max())) return failure;
  modbus_t* modbus = context_->modbus.get();
  const int count = static_cast<int>(words.size());
  if (!holds_bits(table)) {
    const auto call =
        table == ModbusTable::holding ? ::modbus_read_registers : ::modbus_read_input_registers;
    return failure_of(call(modbus, address, count, words.data()));
  }
  std::vector<std::uint8_t> bits(words.size());
  const auto call = table == ModbusTable::coil ? ::modbus_read_bits : ::modbus_read_input_bits;
  auto failure = failure_of(call(modbus, address, count, bits.data()));
  std::copy(bits.begin(), bits.end(), words.begin());
  return failure;
}

std::optional<ModbusFailure> ModbusConnection::write(ModbusTable table, int address,
                                                     std::span<const std::uint16_t> words,
                                                     WriteDeadline deadline) {
  if (auto failure = prepare(deadline)) return failure;
  modbus_t* modbus = context_->modbus.get();
  const int count = static_cast<int>(words.size());
  if (!holds_bits(table)) {
    return failure_of(::modbus_write_registers(modbus, address, count, words.data()));
  }
  const std::vector<std::uint8_t> bits(words.begin(), words.end());
  return failure_of(::modbus_write_bits(modbus, address, count, bits.data()));
}

std::optional<ModbusFailure> ModbusConnection::prepare(WriteDeadline deadline) {
  const auto time_left = [&] {
    return std::clamp<Duration>(deadline - std::chrono::steady_clock::now(), 0ns, server_.timeout);
  };
  if (const Duration left = time_left(); left >= 1ms) {
    if (auto failure = connect(left)) return failure;
  }
  timeout_ = std::chrono::floor<std::chrono::milliseconds>(time_left());
  if (timeout_ == 0ns) return ModbusFailure{"the device is so slow that the demand grew too old"};
  ::modbus_set_response_timeout(context_->modbus.get(), static_cast<std::uint32_t>(timeout_ / 1s),
                                static_cast<std::uint32_t>(timeout_ % 1s / 1us));
  return std::nullopt;
}

std::optional<ModbusFailure> ModbusConnection::connect(Duration timeout) {
  if (::modbus_get_socket(context_->modbus.get()) >= 0) return std::nullopt;
  const AddressInfo address = parse_address(server_.host, server_.port);
  ensure(address != nullptr, "a device's host is not an IP address");
  const int socket = ::socket(address->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  const int error = socket < 0 ? errno : connect_within(socket, *address, timeout);
  ::modbus_set_socket(context_->modbus.get(), socket);
  if (error == 0) return std::nullopt;
  context_->disconnect();
  return ModbusFailure{fmt::format("cannot connect to {} port {} ({})", server_.host, server_.port,
                                   ::modbus_strerror(error))};
}

std::optional<ModbusFailure> ModbusConnection::failure_of(int result) {
  if (result >= 0) return std::nullopt;
  const int error = errno;
  if (error >= EMBXILFUN && error <= EMBXGTAR) {
    const int code = error - MODBUS_ENOBASE;
    return ModbusFailure{
        fmt::format("the device answers with exception {} ({})", code, ::modbus_strerror(error)),
        code};
  }
  context_->disconnect();
  if (error == ETIMEDOUT) {
    return ModbusFailure{
        fmt::format("no reply from unit {} within {:g} ms", server_.unit_id, in_ms(timeout_))};
  }
  return ModbusFailure{
      fmt::format("{} ({})", error >= MODBUS_ENOBASE ? "a malformed reply" : "the connection broke",
                  ::modbus_strerror(error))};
}

}  // namespace tidal
