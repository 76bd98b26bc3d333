#include "gateway/modbus/codec.hpp"

#include <sys/select.h>
#include <sys/socket.h>

#include <array>

namespace tidal::gateway::modbus {
namespace {

// Offsets in a frame.
constexpr std::size_t protocol_at = 2;
constexpr std::size_t length_at = 4;
constexpr std::size_t unit_at = 6;
constexpr std::size_t function_at = 7;
constexpr std::size_t address_at = 8;
constexpr std::size_t count_at = 10;  // or the value, where one register is written
constexpr std::size_t values_at = 13;

std::uint16_t word_at(std::span<const std::uint8_t> frame, std::size_t offset) {
  return static_cast<std::uint16_t>(frame[offset] << 8U | frame[offset + 1]);
}

}  // namespace

std::size_t frame_bytes(std::span<const std::uint8_t, prefix_bytes> prefix) {
  const std::size_t bytes = prefix_bytes + word_at(prefix, length_at);
  const bool is_possible = bytes > function_at && bytes <= MODBUS_TCP_MAX_ADU_LENGTH;
  return word_at(prefix, protocol_at) == 0 && is_possible ? bytes : 0;
}

bool is_write(const Frame& request) {
  constexpr int write_file_record = 21;  // libmodbus has no name for it
  const int function = request[function_at];
  return function == MODBUS_FC_WRITE_SINGLE_REGISTER || function == write_file_record ||
         function == MODBUS_FC_WRITE_MULTIPLE_REGISTERS ||
         function == MODBUS_FC_WRITE_SINGLE_COIL || function == MODBUS_FC_WRITE_MULTIPLE_COILS ||
         function == MODBUS_FC_MASK_WRITE_REGISTER ||
         function == MODBUS_FC_WRITE_AND_READ_REGISTERS;
}

Codec::Codec() : context_(modbus_new_tcp("127.0.0.1", 0), modbus_free) {
  std::array ends{-1, -1};
  ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data());
  ours_ = os::Descriptor{ends[0]};
  theirs_ = os::Descriptor{ends[1]};
  if (!context_ || !theirs_.is_open() || theirs_.number() >= FD_SETSIZE) {
    os::fail_to("set up Modbus", os::raise_limits);
  }
  modbus_set_socket(context_.get(), theirs_.number());
  // Nothing more is coming, so it need not wait. A time of zero would mean forever.
  modbus_set_byte_timeout(context_.get(), 0, 1);
  modbus_set_response_timeout(context_.get(), 0, 1);
}

std::variant<Query, ExceptionCode> Codec::decode(const Frame& request) {
  const int function = request[function_at];
  const bool reads =
      function == MODBUS_FC_READ_HOLDING_REGISTERS || function == MODBUS_FC_READ_INPUT_REGISTERS;
  const bool writes_one = function == MODBUS_FC_WRITE_SINGLE_REGISTER;
  if (!reads && !writes_one && function != MODBUS_FC_WRITE_MULTIPLE_REGISTERS) {
    return ExceptionCode::illegal_function;
  }
  if (!is_complete(request)) return ExceptionCode::illegal_value;

  Query query{request[unit_at], word_at(request, address_at), word_at(request, count_at)};
  if (writes_one) return Query{query.unit, query.address, 1, {query.count}};
  if (query.count == 0 || query.count > MODBUS_MAX_READ_REGISTERS)
    return ExceptionCode::illegal_value;
  if (reads) return query;
  if (request.size() != values_at + 2UL * query.count) return ExceptionCode::illegal_value;
  for (std::size_t offset = values_at; offset < request.size(); offset += 2) {
    query.written.push_back(word_at(request, offset));
  }
  return query;
}

Frame Codec::refuse(const Frame& request, ExceptionCode refusal) {
  modbus_reply_exception(context_.get(), request.data(), static_cast<unsigned>(refusal));
  return collect();
}

Frame Codec::answer(const Frame& request, std::uint16_t address, Words words) {
  const int count = static_cast<int>(words.size());
  modbus_mapping_t window{.nb_input_registers = count,
                          .start_input_registers = address,
                          .nb_registers = count,
                          .start_registers = address,
                          .tab_input_registers = words.data(),
                          .tab_registers = words.data()};
  modbus_reply(context_.get(), request.data(), static_cast<int>(request.size()), &window);
  return collect();
}

// Whether it holds all that its function calls for, and no more.
bool Codec::is_complete(const Frame& request) {
  ::send(ours_.number(), request.data(), request.size(), 0);
  std::array<std::uint8_t, MODBUS_TCP_MAX_ADU_LENGTH> taken{};
  if (modbus_receive(context_.get(), taken.data()) == std::ssize(request)) return true;
  modbus_flush(context_.get());
  return false;
}

Frame Codec::collect() {
  Frame reply(MODBUS_TCP_MAX_ADU_LENGTH);
  reply.resize(std::max(::recv(ours_.number(), reply.data(), reply.size(), 0), ssize_t{0}));
  return reply;
}

}  // namespace tidal::gateway::modbus
