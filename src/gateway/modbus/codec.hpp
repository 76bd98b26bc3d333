// Modbus TCP frames, read and written by libmodbus.
//
// That library does its own I/O: it blocks for the rest of a frame, and aborts on a descriptor
// above 1023. So it never sees a client's socket. It has one end of a private socket pair, made at
// start-up, and is handed only frames that have fully arrived.
#pragma once

#include <modbus.h>

#include <memory>
#include <span>
#include <variant>
#include <vector>

#include "os/system.hpp"

namespace tidal::gateway::modbus {

using Frame = std::vector<std::uint8_t>;
using Words = std::vector<std::uint16_t>;

// A frame begins with this many bytes, which say how long it is.
inline constexpr std::size_t prefix_bytes = 6;

// Of the whole frame; zero if this is not Modbus TCP.
std::size_t frame_bytes(std::span<const std::uint8_t, prefix_bytes> prefix);

// Whether it has one of the functions that write registers, well formed or not.
bool is_write(const Frame& request);

enum class ExceptionCode : std::uint8_t {
  illegal_function = MODBUS_EXCEPTION_ILLEGAL_FUNCTION,
  illegal_address = MODBUS_EXCEPTION_ILLEGAL_DATA_ADDRESS,
  illegal_value = MODBUS_EXCEPTION_ILLEGAL_DATA_VALUE,
  not_done = MODBUS_EXCEPTION_SLAVE_OR_SERVER_FAILURE,
  busy = MODBUS_EXCEPTION_SLAVE_OR_SERVER_BUSY,
  no_answer = MODBUS_EXCEPTION_GATEWAY_TARGET,
};

struct Query {
  std::uint8_t unit = 0;
  std::uint16_t address = 0;
  std::uint16_t count = 0;
  Words written;  // empty in a read
};

class Codec {
 public:
  Codec();  // throws InputError

  // Each takes a frame that is as long as its prefix says.
  std::variant<Query, ExceptionCode> decode(const Frame& request);
  Frame refuse(const Frame& request, ExceptionCode refusal);
  // `words` are the registers that the request names.
  Frame answer(const Frame& request, std::uint16_t address, Words words);

 private:
  bool is_complete(const Frame& request);
  Frame collect();

  os::Descriptor ours_;
  os::Descriptor theirs_;
  std::unique_ptr<modbus_t, decltype(&modbus_free)> context_;
};

}  // namespace tidal::gateway::modbus
