// What Tidal needs from a turbine's hardware. Any call may block for as long as the device takes,
// so the cycle never makes one: see DriverThread.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace tidal {

// Why a call failed, in words for whoever looks after the device. It is empty after a success.
using DeviceProblem = std::optional<std::string>;

// After this, no part of a demand may be sent to the device.
using WriteDeadline = std::chrono::steady_clock::time_point;

// A reply is given up this long before the device's watchdog trips. So starting afresh helps only
// if that takes no longer.
inline constexpr std::chrono::milliseconds quick_opening{20};

struct ChannelRead {
  std::optional<double> value;  // in the signal's unit; NaN if the device says that it is bad
  double age_ms = 0;            // how old the device says that the value already was
  std::string problem;          // why there is no value
  bool is_left_out = false;     // of a read that worked, which is no fault while the last is fresh
};

// What a channel would have read if its map said `setting`.
struct OtherDecoding {
  std::string setting;
  double value = 0;
};

struct RequestCounts {
  int to_read = 1;
  int to_write = 0;  // or unknown
};

class Driver {
 public:
  Driver() = default;
  Driver(const Driver&) = delete;
  Driver& operator=(const Driver&) = delete;
  virtual ~Driver() = default;

  // Does nothing once it has succeeded. The other calls try it too, if it has not.
  virtual DeviceProblem open() { return std::nullopt; }

  // Gives an element for each channel of the SignalSet, and then one for the scan counter (see
  // ScanWatch). It changes nothing in the device.
  virtual std::vector<ChannelRead> read() = 0;

  // A driver that needs several requests for a read calls `work` between them. That may write.
  // From then on it also asks a second time, once in each read, for a reply that was lost.
  virtual void between_requests(const std::function<void()>& /*work*/) {}
  // For `work`: what the read in progress will give, with no value for what is yet to be asked.
  [[nodiscard]] virtual std::vector<ChannelRead> read_so_far() const { return {}; }
  // The next read or write waits for no reply beyond this, if it is better off asking again.
  virtual void give_up_waiting_at(std::chrono::steady_clock::time_point /*time*/) {}

  // Takes a value for each output, in its unit and within its range. A write that succeeds also
  // feeds the device's own watchdog.
  virtual DeviceProblem write(std::span<const double> outputs, WriteDeadline deadline) = 0;

  // Tells the device to stop the turbine by itself.
  virtual DeviceProblem enter_safe_state() = 0;

  // When a device that does not answer may be tried again: see BackOff.
  virtual WriteDeadline take_turn_from(WriteDeadline earliest) { return earliest; }

  // If not, a read may hang for ever, and that is the driver's fault rather than a sensor's.
  [[nodiscard]] virtual bool has_timeouts() const { return false; }

  // The rest serve the commissioning check, and a driver may lack them. The first gives what the
  // outputs hold now, and then what the heartbeat holds. The next two refer to the last read, and
  // to the last read back.
  virtual std::vector<ChannelRead> read_back() { return {}; }
  [[nodiscard]] virtual std::vector<OtherDecoding> other_decodings(std::size_t /*channel*/) const {
    return {};
  }
  [[nodiscard]] virtual std::vector<OtherDecoding> other_decodings_of_output(
      std::size_t /*output*/) const {
    return {};
  }
  [[nodiscard]] virtual RequestCounts requests() const { return {}; }
};

}  // namespace tidal
