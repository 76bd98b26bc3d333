// The last line of defence. A leader can be paused between its last check and its send, so no
// replica can police itself, and when all three are gone nobody is left to ask for a stop. Hence:
//
//   the fence     takes one command, for the open cycle, from an epoch that has not been deposed
//   the watchdog  stops the turbine when commands cease, or have no majority behind them
//   the latch     holds a safe stop until it is released (turbine/safe_stop.hpp)
//
// The first command with two replicas behind it is obeyed at once. One with a single replica behind
// it waits for the end of the cycle, and is obeyed only within the horizon, and if no other came.
// All deputies must compute the same, so the actuator chooses between senders but never commands.
//
// It knows no clock: it is told when cycles open and close, and in which one each frame arrived.
#pragma once

#include <optional>

#include "core/schedule/timing.hpp"
#include "turbine/notes.hpp"
#include "turbine/rotor.hpp"
#include "turbine/safe_stop.hpp"

namespace tidal {

struct Arrival {
  ReplicaIndex from = 0;
  Cycle cycle;
  Duration into_cycle{};
};

class Actuator {
 public:
  // Comes up parked, with whatever was saved before a restart.
  Actuator(const Timing& timing, const Ratings& ratings, Latch latch, Version durable);

  // Rejects every epoch below this one from now on.
  void raise_fence(Epoch epoch);

  // Cycles must rise, and each must be closed before the next is opened. The replicas are not to
  // blame for a stalled plant, so the watchdog waits longer if samples do not leave `on_time`.
  void open(Cycle cycle, bool on_time, TurbineLogEntries& notes);
  void close(TurbineLogEntries& notes);

  // The caller has checked the cosigner's signature. Each call leads to one Judged note, perhaps
  // only at the close. But three have none: a second majority command of
  // one epoch, a timely solo command beside a majority's, and one that its sender has replaced.
  void judge(const MajorityCommand& frame, const Arrival& arrival, TurbineLogEntries& notes);
  void judge(const SoloCommand& frame, const Arrival& arrival, TurbineLogEntries& notes);
  void judge(const SafeStop& stop, const Arrival& arrival, TurbineLogEntries& notes);

  // The turbine's own overspeed switch, which needs no controller. Call it between cycles.
  void watch_speed(double speed_rad_s, Cycle next, TurbineLogEntries& notes);

  // The last accepted command, or during a safe stop, the stopping sequence.
  [[nodiscard]] Demand demand(double speed_rad_s) const;

  // The last accepted command, if it was accepted in `cycle`.
  [[nodiscard]] std::optional<Obeyed> obeyed_in(Cycle cycle) const;

  // What the next sample tells the replicas. The caller fills in `hears` and `losing_records`.
  [[nodiscard]] ActuatorFeedback feedback() const;

 private:
  // The latest cycles in a row that lacked something.
  struct Streak {
    std::uint8_t on_time = 0;
    std::uint8_t all = 0;

    void extend(bool was_on_time);
    void cut_to(std::int64_t cycles);
    [[nodiscard]] bool is_too_long() const;
  };

  struct OpenCycle {
    Cycle cycle;
    bool on_time = false;
    std::optional<Epoch> majority;  // of the first command with two replicas behind it
    std::array<std::optional<Judged>, replicas_per_unit> solos;
    std::optional<Judged> held_stop;
  };

  [[nodiscard]] bool is_timely(Cycle cycle, const Arrival& arrival) const;
  [[nodiscard]] Verdict fence_verdict(const Command& command, const Arrival& arrival) const;
  [[nodiscard]] Verdict deputy_verdict(const Judged& solo) const;
  [[nodiscard]] Judged stop_row(CommandKind kind, Cycle cycle, Epoch epoch,
                                const Arrival& arrival) const;
  [[nodiscard]] bool is_armed() const;
  void choose_deputy(TurbineLogEntries& notes);
  void accept(const Judged& row, TurbineLogEntries& notes);
  void count_missed_through(Cycle cycle);
  void count_empty_cycle(TurbineLogEntries& notes);

  Timing timing_;
  Ratings ratings_;
  ActuatorFeedback feedback_;  // but for what `feedback` takes from the streaks and the stop
  std::optional<OpenCycle> open_;
  SafeStopLatch stop_;
  Streak without_command_;
  Streak without_majority_;
  Cycle majority_cycle_;  // the last that it knows was decided, even if that came too late
  Judged obeyed_;         // the last accepted command
};

}  // namespace tidal
