// A turbine as a node of its unit. It runs no control law and decides no agreement.
//
// It wakes once a cycle, to close the last one, move the machine on and send the next sample.
// Commands wait in the socket until then, and are judged by when they arrived, not when they were
// read. Whatever its clock does, it never opens a cycle twice.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "core/clock/node.hpp"
#include "turbine/actuator.hpp"
#include "turbine/black_box.hpp"
#include "turbine/lease.hpp"
#include "turbine/machine.hpp"

namespace tidal {

// What must outlive a restart, so that cycles and epochs never go back and a stop stays latched.
struct TurbineMemory {
  Cycle used;     // the last cycle opened, or about to be; no more than a lease beyond it will be
  Cycle ceiling;  // an hour further on: where to start if nobody is left who knows the time
  Latch latch;
  Version durable;
  Assignment assignment;

  friend bool operator==(const TurbineMemory&, const TurbineMemory&) = default;
};

struct TurbineStart {
  Incarnation incarnation{};  // random, never zero
  LocalTime now;
  Sync sync = Sync::on;
  SeaState sea;
  std::optional<TurbineMemory> memory;  // what was found on disk, if anything was sound
  Cycle first_cycle;                    // where to start without it
  Formats formats;
};

class Turbine {
 public:
  Turbine(const NodeConfig& node_config, const TurbineStart& start);

  // See core/clock/node.hpp.
  void receive(Bytes bytes, LocalTime arrived);
  Wake advance(LocalTime now);
  std::optional<Datagram> transmit(LocalTime now);
  [[nodiscard]] std::span<const TurbineLogEntry> log_entries() const { return notes_; }
  void clear_log_entries() { notes_.clear(); }
  [[nodiscard]] const ArrayClock& clock() const { return clock_; }
  [[nodiscard]] const Traffic& traffic() const { return endpoint_.traffic(); }
  void relink(const NodeConfig& node_config) { endpoint_.relink(node_config.peers); }

  // The shell saves this before the first advance. After that it may do so lazily, off the cycle's
  // thread: every second, and soon after a LatchChanged note or while `awaits_save`. It passes back
  // the `used` of whatever it has synced.
  [[nodiscard]] TurbineMemory memory() const;
  [[nodiscard]] bool awaits_save() const { return lease_.awaits_save(); }
  void memory_saved(Cycle used) { lease_.note_saved(used); }

  // The turbine only passes this on, in its samples.
  void set_losing_records(bool losing) { losing_records_ = losing; }

  // For fault injection.
  void set_sensor_fault(SensorFault fault) { machine_.set_sensor_fault(fault); }

 private:
  Turbine(const NodeConfig& node_config, const TurbineStart& start, const TurbineMemory& memory,
          ArrayTime guess);

  [[nodiscard]] Arrival arrival_of(ReplicaIndex from, LocalTime arrived) const;
  bool may_open(Cycle cycle, LocalTime now);
  void move_machine_to(Cycle cycle);
  Sample open(Cycle cycle, LocalTime now);
  [[nodiscard]] LocalTime next_wake(LocalTime now) const;

  TurbineId id_;
  Timetable timetable_;
  Endpoint endpoint_;
  ArrayClock clock_;
  Machine machine_;
  Actuator actuator_;
  BlackBox black_box_;
  TurbineLogEntries notes_;
  bool losing_records_ = false;

  bool fence_forgotten_;  // from a restart until the first cycle that it opens
  Lease lease_;
  Cycle ceiling_;
  std::int64_t doubts_ = 0;  // wakes in a row at which an unsure clock showed a leap
  LocalTime wake_;
  std::array<std::optional<LocalTime>, replicas_per_unit> heard_;
  // Each wake sends every replica the sample or, if there is none, only the time.
  std::optional<Sample> sample_;
  EarlierSamples recent_;
  ReplicaIndex next_recipient_ = replicas_per_unit;
};

static_assert(Node<Turbine>);

}  // namespace tidal
