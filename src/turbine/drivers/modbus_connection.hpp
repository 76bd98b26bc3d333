// A Modbus TCP client's connection, over libmodbus. It connects when it is needed, and is dropped
// after any failure but an exception, so that a late reply is never taken for a later request's.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "core/base/time.hpp"
#include "turbine/drivers/driver.hpp"
#include "turbine/drivers/modbus_points.hpp"

namespace tidal {

struct ModbusServerAddress {
  std::string host;  // an IP address: looking a name up could take any time
  int port = 502;
  int unit_id = 255;
  Duration timeout = 100ms;  // to connect, and for each whole reply
};

bool is_ip_address(const std::string& host);
bool is_same_ip_address(const std::string& a, const std::string& b);  // however each is spelt

struct ModbusFailure {
  std::string text;
  int exception = 0;  // the device's code, or 0 if it gave no valid answer
};

class ModbusConnection {
 public:
  static constexpr int longest_read = 125;
  static constexpr int longest_write = 123;
  static constexpr int illegal_address = 2;

  explicit ModbusConnection(ModbusServerAddress server);
  ModbusConnection(const ModbusConnection&) = delete;
  ModbusConnection& operator=(const ModbusConnection&) = delete;
  ~ModbusConnection();

  // A bit takes a whole element, which is 0 or 1.
  std::optional<ModbusFailure> read(ModbusTable table, int address, std::span<std::uint16_t> words,
                                    WriteDeadline deadline = WriteDeadline::max());
  // Nothing is sent after the deadline, and what is still unanswered then is discarded.
  std::optional<ModbusFailure> write(ModbusTable table, int address,
                                     std::span<const std::uint16_t> words,
                                     WriteDeadline deadline = WriteDeadline::max());

 private:
  struct LibmodbusContext;

  std::optional<ModbusFailure> prepare(WriteDeadline deadline);
  std::optional<ModbusFailure> connect(Duration timeout);
  // The reply must be exactly `echo`, and then the bytes that fill `data`.
  std::optional<ModbusFailure> ask(std::span<const std::uint8_t> request,
                                   std::span<const std::uint8_t> echo, std::span<std::uint8_t> data,
                                   WriteDeadline deadline);
  ModbusFailure broken_by(int error);

  ModbusServerAddress server_;
  Duration timeout_{};  // of the request in progress
  std::uint16_t transaction_ = 0;
  std::unique_ptr<LibmodbusContext> context_;
};

}  // namespace tidal
