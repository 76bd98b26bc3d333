// When a controller's loop wakes it, how much it may send, and how it stands towards the other
// controllers of its host. Like a bus guardian in TTP, this believes nothing that the controller
// asks for beyond fixed bounds, so a controller with a bug cannot fill its core or its links.
//
// A controller is *behind* when many frames wait for it: after a pause, or in a flood. Its wakes
// then take many times as long, so it runs below all that serve. It is *late* for a second after
// any wake that was two slots late, and may then run on any core. See journal/direct-sockets.md.
#pragma once

#include <optional>

#include "core/clock/node.hpp"
#include "core/wire/link_health.hpp"

namespace tidal {

// A leaky bucket that holds one cycle's worth.
class CycleQuota {
 public:
  // When `cost`, which is a share of `cycle`, can next be spent.
  [[nodiscard]] LocalTime affordable_at(Duration cost) const { return spent_until_ + cost; }
  void spend(Duration cost, LocalTime now, Duration cycle) {
    spent_until_ = std::max(spent_until_, now - cycle) + cost;
  }

 private:
  LocalTime spent_until_{-max_duration};
};

// Its times are those of the machine.
class ControllerPace {
 public:
  // From a controller of one unit, and for each further 16. Its links' budgets are far lower.
  static constexpr std::size_t bytes_per_cycle = std::size_t{64} << 10U;
  static constexpr std::size_t units_per_quota = 16;
  static constexpr int wakes_per_cycle = 3;
  static constexpr Duration late_for = 1s;

  // Until when to sleep before the sockets are read.
  struct Rest {
    LocalTime until;
    bool ends_at_datagram = false;
  };

  ControllerPace(const Timing& timing, std::size_t units, LocalTime now)
      : timing_(timing), units_(units), at_(now), latest_(now), measured_from_(now) {}

  // Call once before each sleep. `is_flooded` says that the last read left much junk.
  Rest plan_rest(LocalTime now, bool is_flooded);
  // Call after that sleep, with the time at which it was to end.
  void note_rest_ended(LocalTime planned, LocalTime now);

  // Call for each authentic frame from the controller's station.
  void note_sample(LocalTime arrived) { sample_at_ = std::min(sample_at_, arrived); }
  // When the controller is next to be advanced, as far as the frames read so far tell.
  [[nodiscard]] LocalTime due() const { return std::clamp(sample_at_, at_, latest_); }

  // Charges a frame to the quota, unless that is used up.
  bool may_send(std::size_t frame_bytes, LocalTime now);
  // Call when it has been advanced and its frames have left. `next` may have any value.
  void finish_wake(const Wake& next, LocalTime now);

  [[nodiscard]] bool is_late(LocalTime now) const { return now < late_until_; }
  [[nodiscard]] bool is_behind() const { return is_behind_ || is_flooded_; }
  // As far as the controller's own wakes show it.
  [[nodiscard]] CpuLoad load() const { return load_; }

 private:
  void note_lateness(Duration lateness, LocalTime now);
  void measure(Duration taken, LocalTime now);

  Timing timing_;
  std::size_t units_;
  LocalTime at_;
  LocalTime latest_;
  LocalTime sample_at_ = LocalTime::max();  // of the first since the last wake
  int waits_for_sample_ = 0;                // since then
  CycleQuota wakes_;
  CycleQuota bytes_;
  LocalTime late_until_ = LocalTime::min();
  bool is_behind_ = false;
  bool is_flooded_ = false;

  LocalTime measured_from_;
  Duration busy_{};
  int wakes_a_cycle_late_ = 0;
  CpuLoad load_;
};

}  // namespace tidal
