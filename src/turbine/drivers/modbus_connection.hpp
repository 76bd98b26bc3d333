// A Modbus TCP client's connection, over libmodbus. It connects when it is needed, and is dropped
// after any failure but an exception, since a new connection is the quickest way past a hung one.
//
// But some devices take so long to accept a connection that their watchdog would trip meanwhile.
// Theirs is kept after one missing reply. If that comes late, its transaction id gives it away.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/time.hpp"
#include "turbine/drivers/absent_unit.hpp"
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

  [[nodiscard]] bool is_silence() const;          // also if a gateway answers in the device's place
  [[nodiscard]] bool is_lasting_refusal() const;  // so the same request is no use again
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

  // Shortens the timeout of the requests that follow. A new connection still gets time to open.
  void give_up_waiting_at(WriteDeadline time) { give_up_at_ = time; }

  // A bit takes a whole element, which is 0 or 1.
  std::optional<ModbusFailure> read(ModbusTable table, int address, std::span<std::uint16_t> words);
  // Nothing is sent after the deadline, and what is still unanswered then is discarded.
  std::optional<ModbusFailure> write(ModbusTable table, int address,
                                     std::span<const std::uint16_t> words,
                                     WriteDeadline deadline = WriteDeadline::max());

 private:
  struct LibmodbusContext;

  std::optional<ModbusFailure> connect(Duration timeout);
  std::optional<ModbusFailure> exchange(std::span<const std::uint8_t> frame,
                                        std::vector<std::uint8_t>& reply, WriteDeadline deadline);
  std::optional<ModbusFailure> receive(std::vector<std::uint8_t>& reply, WriteDeadline until);
  [[nodiscard]] bool is_worth_keeping() const;
  // The reply must be exactly `echo`, and then the bytes that fill `data`.
  std::optional<ModbusFailure> ask(std::span<const std::uint8_t> request,
                                   std::span<const std::uint8_t> echo, std::span<std::uint8_t> data,
                                   WriteDeadline deadline);
  std::optional<ModbusFailure> ask_now(std::span<const std::uint8_t> request,
                                       std::span<const std::uint8_t> echo,
                                       std::span<std::uint8_t> data, WriteDeadline deadline);
  [[nodiscard]] ModbusFailure no_reply() const;
  ModbusFailure broken_by(int error);

  ModbusServerAddress server_;
  Duration timeout_{};  // of the request in progress
  WriteDeadline give_up_at_ = WriteDeadline::max();
  Duration opening_{};  // what the first request on the newest connection took
  Duration reply_{};    // what the last of the others took
  std::uint16_t transaction_ = 0;
  std::optional<std::uint16_t> missing_reply_;  // its transaction
  AbsentUnit absent_;
  std::optional<ModbusFailure> last_failure_;
  std::unique_ptr<LibmodbusContext> context_;
};

}  // namespace tidal
