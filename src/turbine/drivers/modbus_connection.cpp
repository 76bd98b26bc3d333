#include "turbine/drivers/modbus_connection.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/sockios.h>
#include <modbus.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "core/base/errors.hpp"

namespace tidal {

static_assert(ModbusConnection::longest_read == MODBUS_MAX_READ_REGISTERS &&
              ModbusConnection::longest_write == MODBUS_MAX_WRITE_REGISTERS &&
              ModbusConnection::illegal_address == MODBUS_EXCEPTION_ILLEGAL_DATA_ADDRESS);

bool ModbusFailure::is_silence() const {
  return exception == 0 || exception == MODBUS_EXCEPTION_GATEWAY_PATH ||
         exception == MODBUS_EXCEPTION_GATEWAY_TARGET;
}

bool ModbusFailure::is_lasting_refusal() const {
  return exception != 0 && exception <= MODBUS_EXCEPTION_SLAVE_OR_SERVER_FAILURE;
}

namespace {

using std::chrono::steady_clock;

// A connection that takes longer cannot save the device from its watchdog.
constexpr Duration time_to_open = 200ms;

using AddressInfo = std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)>;

AddressInfo parse_address(const std::string& host, int port) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error = ::getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found);
  return {error == 0 ? found : nullptr, ::freeaddrinfo};
}

bool is_ready(int socket, std::int16_t events, Duration within) {
  pollfd watched{.fd = socket, .events = events};
  return ::poll(&watched, 1, static_cast<int>(std::max(within, 0ns) / 1ms)) > 0;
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
  if (!is_ready(socket, POLLOUT, timeout)) return ETIMEDOUT;
  int error = 0;
  socklen_t size = sizeof error;
  return ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size) == 0 ? error : errno;
}

using Pdu = std::vector<std::uint8_t>;

void append_word(Pdu& bytes, std::size_t word) {
  bytes.push_back(static_cast<std::uint8_t>(word >> 8U));
  bytes.push_back(static_cast<std::uint8_t>(word));
}

std::size_t bytes_for(ModbusTable table, std::size_t count) {
  return holds_bits(table) ? (count + 7) / 8 : 2 * count;
}

Pdu head_of(std::uint8_t function, int address, std::size_t count) {
  Pdu head{function};
  append_word(head, address);
  append_word(head, count);
  return head;
}

// The MBAP header and `pdu`, of a frame that has `more` bytes after those.
Pdu framed(std::uint16_t transaction, int unit_id, std::span<const std::uint8_t> pdu,
           std::size_t more) {
  Pdu frame;
  append_word(frame, transaction);
  append_word(frame, 0);
  append_word(frame, 1 + pdu.size() + more);
  frame.push_back(static_cast<std::uint8_t>(unit_id));
  frame.insert(frame.end(), pdu.begin(), pdu.end());
  return frame;
}

}  // namespace

bool is_ip_address(const std::string& host) {
  // getaddrinfo also takes "10.1", and reads the 010 of "10.0.0.010" as eight.
  std::array<std::uint8_t, sizeof(in6_addr)> bytes{};
  if (host.find(':') == std::string::npos)
    return ::inet_pton(AF_INET, host.c_str(), bytes.data()) == 1;
  // The interface of a link-local address may come and go, so only its connection depends on that.
  return !host.ends_with('%') &&
         ::inet_pton(AF_INET6, host.substr(0, host.find('%')).c_str(), bytes.data()) == 1;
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

  [[nodiscard]] int socket() const { return ::modbus_get_socket(modbus.get()); }
  void disconnect() const {
    if (socket() >= 0) ::close(socket());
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
  constexpr std::array<std::uint8_t, 4> functions{
      MODBUS_FC_READ_HOLDING_REGISTERS, MODBUS_FC_READ_INPUT_REGISTERS, MODBUS_FC_READ_COILS,
      MODBUS_FC_READ_DISCRETE_INPUTS};
  const Pdu request = head_of(functions.at(static_cast<std::size_t>(table)), address, words.size());
  Pdu data(bytes_for(table, words.size()));
  const Pdu echo{request[0], static_cast<std::uint8_t>(data.size())};
  if (auto failure = ask(request, echo, data, WriteDeadline::max())) return failure;
  for (std::size_t at = 0; at < words.size(); ++at) {
    words[at] = static_cast<std::uint16_t>(
        holds_bits(table) ? data[at / 8] >> (at % 8) & 1 : data[2 * at] << 8 | data[2 * at + 1]);
  }
  return std::nullopt;
}

std::optional<ModbusFailure> ModbusConnection::write(ModbusTable table, int address,
                                                     std::span<const std::uint16_t> words,
                                                     WriteDeadline deadline) {
  const Pdu echo = head_of(
      holds_bits(table) ? MODBUS_FC_WRITE_MULTIPLE_COILS : MODBUS_FC_WRITE_MULTIPLE_REGISTERS,
      address, words.size());
  Pdu request = echo;
  request.push_back(static_cast<std::uint8_t>(bytes_for(table, words.size())));
  for (std::size_t at = 0; at < words.size(); ++at) {
    if (!holds_bits(table)) {
      append_word(request, words[at]);
      continue;
    }
    if (at % 8 == 0) request.push_back(0);
    if (words[at] != 0) request.back() |= static_cast<std::uint8_t>(1U << (at % 8));
  }
  return ask(request, echo, {}, deadline);
}

std::optional<ModbusFailure> ModbusConnection::ask(std::span<const std::uint8_t> request,
                                                   std::span<const std::uint8_t> echo,
                                                   std::span<std::uint8_t> data,
                                                   WriteDeadline deadline) {
  const auto began = steady_clock::now();
  if (!absent_.may_be_asked(began)) return last_failure_;
  last_failure_ = ask_now(request, echo, data, deadline);
  if (last_failure_ && last_failure_->is_silence()) {
    absent_.on_silence(began, steady_clock::now(), last_failure_->exception != 0);
  } else {
    absent_.on_answer();
  }
  return last_failure_;
}

// libmodbus would take a reply with another unit id, length or address, and its raw requests all
// have one transaction id. So it only receives here.
std::optional<ModbusFailure> ModbusConnection::ask_now(std::span<const std::uint8_t> request,
                                                       std::span<const std::uint8_t> echo,
                                                       std::span<std::uint8_t> data,
                                                       WriteDeadline deadline) {
  const Pdu sent = framed(++transaction_, server_.unit_id, request, 0);
  const Pdu expected = framed(transaction_, server_.unit_id, echo, data.size());
  Pdu reply;
  if (auto failure = exchange(sent, reply, deadline)) return failure;
  if (reply.size() == expected.size() + data.size() &&
      std::equal(expected.begin(), expected.end(), reply.begin())) {
    std::ranges::copy(std::span{reply}.last(data.size()), data.begin());
    return std::nullopt;
  }
  const std::uint8_t code = reply.back();
  const Pdu refusal{static_cast<std::uint8_t>(request[0] | 0x80U), code};
  if (code == 0 || code >= MODBUS_EXCEPTION_MAX ||
      reply != framed(transaction_, server_.unit_id, refusal, 0)) {
    return broken_by(reply.at(6) == server_.unit_id ? EMBBADDATA : EMBBADSLAVE);
  }
  return ModbusFailure{fmt::format("the device answers with exception {} ({})", code,
                                   ::modbus_strerror(MODBUS_ENOBASE + code)),
                       code};
}

std::optional<ModbusFailure> ModbusConnection::exchange(std::span<const std::uint8_t> frame,
                                                        Pdu& reply, WriteDeadline deadline) {
  const auto began = steady_clock::now();
  const bool is_new = context_->socket() < 0;
  deadline = std::min(deadline, is_new ? std::max(give_up_at_, began + time_to_open) : give_up_at_);
  const auto time_left = [&] {
    return std::chrono::floor<std::chrono::milliseconds>(
        std::clamp<Duration>(deadline - steady_clock::now(), 0ns, server_.timeout));
  };
  if (const Duration left = time_left(); is_new && left > 0ns) {
    if (auto failure = connect(left)) return failure;
  }
  timeout_ = time_left();
  if (timeout_ == 0ns)
    return ModbusFailure{"the device is so slow that no time was left to ask it"};
  const auto until = steady_clock::now() + timeout_;
  const auto count = ::send(context_->socket(), frame.data(), frame.size(), MSG_NOSIGNAL);
  if (count != std::ssize(frame)) return broken_by(count < 0 ? errno : EAGAIN);

  const std::optional<std::uint16_t> missing = missing_reply_;
  if (auto failure = receive(reply, until)) return failure;
  if (missing == (reply.at(0) << 8 | reply.at(1))) {
    if (auto failure = receive(reply, until)) return failure;
  }
  missing_reply_.reset();
  if (!missing) (is_new ? opening_ : reply_) = steady_clock::now() - began;
  return std::nullopt;
}

std::optional<ModbusFailure> ModbusConnection::receive(Pdu& reply, WriteDeadline until) {
  if (!is_ready(context_->socket(), POLLIN, until - steady_clock::now())) {
    if (!is_worth_keeping()) return broken_by(ETIMEDOUT);
    missing_reply_ = transaction_;
    return no_reply();
  }
  modbus_t* modbus = context_->modbus.get();
  const Duration left = std::max<Duration>(until - steady_clock::now(), 1ms);
  ::modbus_set_response_timeout(modbus, static_cast<std::uint32_t>(left / 1s),
                                static_cast<std::uint32_t>(left % 1s / 1us));
  reply.resize(MODBUS_TCP_MAX_ADU_LENGTH);
  const int length = ::modbus_receive_confirmation(modbus, reply.data());
  if (length <= 0) return broken_by(errno);
  reply.resize(length);
  return std::nullopt;
}

// Only dropping the connection withdraws a request that the device has yet to receive.
bool ModbusConnection::is_worth_keeping() const {
  int undelivered = 0;
  return !missing_reply_ && opening_ > reply_ + quick_opening &&
         ::ioctl(context_->socket(), SIOCOUTQ, &undelivered) == 0 && undelivered == 0;
}

std::optional<ModbusFailure> ModbusConnection::connect(Duration timeout) {
  const AddressInfo address = parse_address(server_.host, server_.port);
  if (address == nullptr) {
    return ModbusFailure{fmt::format(
        "cannot connect to {} port {} (no such interface, or the address is not link-local)",
        server_.host, server_.port)};
  }
  const int socket = ::socket(address->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  const int error = socket < 0 ? errno : connect_within(socket, *address, timeout);
  ::modbus_set_socket(context_->modbus.get(), socket);
  if (error == 0) return std::nullopt;
  context_->disconnect();
  return ModbusFailure{fmt::format("cannot connect to {} port {} ({})", server_.host, server_.port,
                                   ::modbus_strerror(error))};
}

ModbusFailure ModbusConnection::no_reply() const {
  return {fmt::format("no reply from unit {} within {:g} ms", server_.unit_id, in_ms(timeout_))};
}

ModbusFailure ModbusConnection::broken_by(int error) {
  context_->disconnect();
  missing_reply_.reset();
  if (error == ETIMEDOUT) return no_reply();
  return ModbusFailure{
      fmt::format("{} ({})", error >= MODBUS_ENOBASE ? "a malformed reply" : "the connection broke",
                  ::modbus_strerror(error))};
}

}  // namespace tidal
