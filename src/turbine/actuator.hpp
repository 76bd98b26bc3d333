// The last line of defence. A leader can be paused between its last check and its send, so no
// replica can police itself, and when all three are gone nobody is left to ask for a stop. Hence:
//
//   the fence     takes one command, for the open cycle, from an epoch that has not been deposed
//   the latch     holds a safe stop until a command names it
//   the watchdog  latches a stop when commands have ceased
//
// It knows no clock: it is told when cycles open and close, and in which one each frame arrived.
#pragma once

#include <optional>

#include "turbine/notes.hpp"
#include "turbine/rotor.hpp"

namespace tidal {

struct Arrival {
  Seat from = 0;
  Cycle cycle;
  Duration into_cycle{};
};

class Actuator {
 public:
  // Comes up parked, with whatever was saved before a restart.
  Actuator(Duration cycle_length, Latch latch, Version secured);

  // Rejects every epoch below this one from now on.
  void raise_fence(Epoch epoch);

  // Cycles must rise, and each must be closed before the next is opened. The replicas are not
  // to blame for a stalled plant, so the watchdog waits longer if samples do not leave `on_time`.
  void open(Cycle cycle, bool on_time);
  void close(TurbineNotes& notes);

  // Each call leads to exactly one Judged note. That of a safe stop may wait for `close`.
  void judge(const Command& command, const Arrival& arrival, TurbineNotes& notes);
  void judge(const SafeStop& stop, const Arrival& arrival, TurbineNotes& notes);

  // Keeps a copy of a leader's command until the cycle closes, in case the original never comes.
  // `arrival.from` is that leader. Only a copy that is put to use is noted.
  void hold_in_reserve(const Command& command, const Arrival& arrival);

  // The last accepted command, or while a stop is latched, the stopping sequence.
  [[nodiscard]] Demand demand(double speed_rad_s) const;

  // The last accepted command, if it was accepted in `cycle`.
  [[nodiscard]] std::optional<Obeyed> obeyed_in(Cycle cycle) const;

  // What the next sample tells the replicas. The caller fills in `hears` and `losing_records`.
  [[nodiscard]] const Echo& echo() const { return echo_; }

 private:
  struct Held {
    Command command;
    Arrival arrival;
  };

  struct OpenCycle {
    Cycle cycle;
    bool on_time = false;
    std::optional<Judged> held_stop;
    std::optional<Held> reserve;
  };

  [[nodiscard]] bool is_timely(Cycle cycle, const Arrival& arrival) const;
  [[nodiscard]] Verdict verdict_on(const Command& command, const Arrival& arrival) const;
  [[nodiscard]] Judged stop_row(CommandKind kind, Cycle cycle, Epoch epoch,
                                const Arrival& arrival) const;
  void note_secured(const Command& command, Verdict verdict);
  void use_reserve(TurbineNotes& notes);
  void accept(const Command& command, TurbineNotes& notes);
  [[nodiscard]] bool is_armed() const;
  void count_missed_through(Cycle cycle);
  void count_empty_cycle(TurbineNotes& notes);
  void set_latch(Latch latch, TurbineNotes& notes);

  Duration cycle_length_;
  Echo echo_;
  std::optional<OpenCycle> open_;
  int uncommanded_cycles_ = 0;  // opened in a row, on time or not
  Demand commanded_;
  Revision revision_;    // of the last accepted command
  Actuation actuation_;  // likewise
};

}  // namespace tidal
