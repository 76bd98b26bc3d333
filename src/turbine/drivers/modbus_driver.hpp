// The driver for a PLC that serves Modbus TCP.
//
// The PLC must stop the turbine by itself when the heartbeat register is 0 or stops changing. The
// heartbeat is written last, and only if every output was taken, so it also stops when the PLC
// refuses an output.
#pragma once

#include "core/sensors/signal_set.hpp"
#include "turbine/drivers/driver.hpp"
#include "turbine/drivers/modbus_connection.hpp"

namespace tidal {

struct ModbusDevice {
  ModbusServerAddress server;
  int max_gap = 0;
  std::vector<ModbusPoint> channels;  // in the order of the SignalSet, and then the scan counter
  std::vector<ModbusPoint> outputs;   // in the order of the SignalSet
  ModbusPoint heartbeat;
};

class ModbusDriver final : public Driver {
 public:
  // Does not connect yet.
  ModbusDriver(ModbusDevice device, const SignalSet& signals);

  std::vector<ChannelRead> read() override;
  void between_requests(const std::function<void()>& work) override { between_requests_ = work; }
  [[nodiscard]] std::vector<ChannelRead> read_so_far() const override;
  void give_up_waiting_at(WriteDeadline time) override { connection_.give_up_waiting_at(time); }
  DeviceProblem write(std::span<const double> outputs, WriteDeadline deadline) override;
  DeviceProblem enter_safe_state() override;
  WriteDeadline take_turn_from(WriteDeadline earliest) override;
  [[nodiscard]] bool has_timeouts() const override { return true; }
  std::vector<ChannelRead> read_back() override;
  [[nodiscard]] std::vector<OtherDecoding> other_decodings(std::size_t channel) const override;
  [[nodiscard]] std::vector<OtherDecoding> other_decodings_of_output(
      std::size_t output) const override;
  [[nodiscard]] RequestCounts requests() const override {
    return {static_cast<int>(read_blocks_.size()), static_cast<int>(write_blocks_.size())};
  }

 private:
  struct PointRead {
    PointWords words{};
    std::optional<ModbusFailure> failure;
    bool is_asked = false;
  };

  void read_points(std::span<const ModbusPoint> points, std::span<const ModbusBlock> blocks,
                   std::vector<PointRead>& reads);
  std::optional<ModbusFailure> read_block(std::span<const ModbusPoint> points,
                                          const ModbusBlock& block, std::span<PointRead> reads);
  // These take an index into `written_`.
  [[nodiscard]] std::optional<double> safe_value(std::size_t index) const;
  std::optional<ModbusFailure> write_safe_value(std::size_t index);
  static std::vector<OtherDecoding> decoded_otherwise(const ModbusPoint& point,
                                                      const PointRead& read);
  static std::vector<ChannelRead> decoded(std::span<const ModbusPoint> points,
                                          std::span<const PointRead> reads);

  ModbusDevice device_;
  std::vector<OutputSignal> outputs_;
  std::vector<ModbusPoint> written_;  // the outputs, and then the heartbeat
  std::vector<bool> is_urgent_;       // for each channel, whether none goes stale sooner
  std::vector<ModbusBlock> read_blocks_;
  std::vector<ModbusBlock> write_blocks_;
  std::vector<std::vector<std::uint16_t>> last_taken_;  // of each of those; empty at first
  ModbusConnection connection_;
  std::vector<PointRead> last_read_;
  std::vector<PointRead> last_read_back_;
  std::function<void()> between_requests_;
  int heartbeat_ = 0;
  bool is_silent_ = false;  // no request of the last poll was answered
};

}  // namespace tidal
