// The actuator decides which command the turbine follows. It is the last line of defence: a leader
// can be paused between its last check and its send, so no replica can police itself, and when all
// three replicas are gone none is left to ask for a stop. Four mechanisms cover that.
//
// The fence. A command's epoch is a fencing token (Kleppmann, "Designing Data-Intensive
// Applications", chapter 8; Chubby calls it a sequencer). The actuator accepts at most one command
// in a cycle, only if it was made for that cycle and arrived in it, and only if its epoch is no
// lower than any accepted before.
//
// The watchdog. It stops the turbine when commands cease, or no longer come from a majority.
//
// The latch. It holds a safe stop until the stop is released (safe_stop.hpp), even across a
// restart (proof.hpp).
//
// The interlock. While the actuator knows of a maintenance lock, it stops the turbine whatever is
// commanded. Only a majority's newer set of locks changes that (core/unit/interlock.hpp). It
// carries out an operator's stop in the same way, so that no control law can ignore one.
//
// The actuator is also the voter of the triple redundancy. Two votes that match are a *pair*. A
// pair with the leader in it is obeyed at once. Failing that, the other two are obeyed as the cycle
// closes, under the epoch that they name for the successor, and the fence rises. The actuator only
// checks: it chooses no leader and makes no epoch. A lone vote is obeyed only if there is no pair,
// it lies within the horizon, and no other vote differs from it. Its sender is then a *deputy*.
//
// The actuator reads no clock. Its caller opens and closes cycles, and says when each frame
// arrived.
#pragma once

#include <optional>

#include "core/actuator/log_entries.hpp"
#include "core/actuator/proof.hpp"
#include "core/actuator/safe_stop.hpp"
#include "core/schedule/tdma.hpp"
#include "core/sensors/instruments.hpp"

namespace tidal {

struct CommandArrival {
  ReplicaIndex from = 0;
  Cycle cycle;
  Duration into_cycle{};
};

// What came of one cycle's votes.
struct VoteCount {
  std::optional<Pair> pair;  // it counts even while a stop keeps its command from being followed
  std::array<Conduct, replicas_per_unit> conduct{};
  Command command;  // the pair's
};

// What the unit's last pair means for a proof test.
struct TestPermit {
  bool may_turn = false;
  TestNumber last_test{};  // that the unit has seen begin
  bool is_saved = false;   // two disks have that number
};

class Actuator {
 public:
  // Starts parked, with what was saved before a restart.
  Actuator(const Timing& timing, const Ratings& ratings, Latch latch, Version durable,
           const LockSet& locks = {}, Format unit_format = 0, const RunAdmission& run = {});

  // Rejects every epoch below this one from now on.
  void raise_fence(Epoch epoch);

  // Cycles must increase, and each must be closed before the next is opened. `on_time` says whether
  // the cycle's sample was sent on time. If it was not, the fault is not the replicas', and the
  // watchdog waits longer.
  void open(Cycle cycle, bool on_time, TurbineLogEntries& log);
  VoteCount close(TurbineLogEntries& log);

  // Call this for each cycle's length in which the turbine is awake but may open no cycle. The
  // watchdog counts it as it does a late cycle. A stop that begins now is named after `next`.
  void pass_unopened(Cycle next, TurbineLogEntries& log);
  // Call this first at each wake, with the time since the last.
  void pass_time(Duration passed) { stop_.pass_time(passed); }

  // One CommandRecord is logged for a pair, and one for each other vote or request that does not
  // match it.
  void receive(const Ballot& ballot, const CommandArrival& arrival, TurbineLogEntries& log);
  void receive(const SafeStop& stop, const CommandArrival& arrival, TurbineLogEntries& log);

  void raise_durable(Version saved) { feedback_.durable = std::max(feedback_.durable, saved); }

  // While this is true, an operator's restart waits. Nothing ever keeps a stop waiting.
  void await_recording(bool awaits) { awaits_recording_ = awaits; }

  // The overspeed switch, which works without any controller. Call it between cycles.
  void check_overspeed(double speed_rad_s, Cycle next, TurbineLogEntries& log);

  // Call this with each new sample's alarm, once its cycle is open. While an alarm stands, a
  // restart only begins another stop.
  void check_sensors(const std::optional<SensorAlarm>& alarm, Cycle cycle, TurbineLogEntries& log);

  // The last accepted command or, during a safe stop, the stopping sequence. A stop only goes
  // forward: once it has set the brake, no reading releases that.
  [[nodiscard]] Demand demand(double speed_rad_s);
  // A proof test turns the rotor in spite of the latch, but never against a lock or an order to
  // stop. A turbine that has not heard its unit for a second may have missed either.
  [[nodiscard]] TestPermit test_permit(Cycle cycle) const;

  // The last accepted command, if it was accepted in `cycle`.
  [[nodiscard]] std::optional<Obeyed> obeyed_in(Cycle cycle) const;
  [[nodiscard]] const FurtherOutputs& further_outputs() const { return obeyed_.actuation.further; }

  // The feedback for the next sample. The caller fills in `hears` and `losing_records`.
  [[nodiscard]] ActuatorFeedback feedback() const;
  [[nodiscard]] std::optional<Proof> proof() const { return run_.proof_of(stop_.latch()); }
  [[nodiscard]] Cycle last_pair() const { return majority_cycle_; }
  [[nodiscard]] const LockSet& locks() const { return feedback_.locks; }

 private:
  // One of the watchdog's timers: it counts consecutive cycles that lacked something.
  struct MissCounter {
    std::uint8_t on_time = 0;  // those whose sample was sent on time
    std::uint8_t all = 0;

    void count(bool was_on_time);
    void limit_to(std::int64_t cycles);
    [[nodiscard]] bool has_expired() const;
  };

  struct CastBallot {
    Ballot ballot;
    CommandArrival arrival;
  };

  struct OpenCycle {
    Cycle cycle;
    bool on_time = false;
    std::array<std::optional<CastBallot>, replicas_per_unit> votes;  // that have passed the fence
    VoteCount count;
    std::optional<CommandRecord> requested_stop;
  };

  [[nodiscard]] bool is_timely(Cycle cycle, const CommandArrival& arrival) const;
  [[nodiscard]] Verdict fence_verdict(const Ballot& ballot, const CommandArrival& arrival) const;
  Verdict latch_verdict(const Command& command, TurbineLogEntries& log);
  [[nodiscard]] Verdict lone_verdict(const OpenCycle& cycle) const;
  [[nodiscard]] CommandRecord record_of(const CastBallot& vote, Verdict verdict) const;
  [[nodiscard]] CommandRecord stop_record(CommandKind kind, Cycle cycle, Epoch epoch,
                                          const CommandArrival& arrival) const;
  [[nodiscard]] bool is_armed() const;
  void obey_pair(OpenCycle& cycle, const CastBallot& last, Epoch epoch, TurbineLogEntries& log);
  void obey_successor(OpenCycle& cycle, TurbineLogEntries& log);
  void judge_lone_votes(const OpenCycle& cycle, TurbineLogEntries& log);
  void accept(const CommandRecord& record, TurbineLogEntries& log);
  void count_missed_through(Cycle cycle);
  void count_empty_cycle(Cycle cycle, bool on_time, TurbineLogEntries& log);

  Timing timing_;
  Ratings ratings_;
  ActuatorFeedback feedback_;  // holds the fence; `feedback` adds the counters and the latch
  std::optional<OpenCycle> open_;
  SafeStopLatch stop_;
  RunAdmission run_;
  bool awaits_recording_ = false;
  std::optional<SensorAlarm> alarm_;
  MissCounter without_command_;
  MissCounter without_majority_;
  Cycle majority_cycle_;          // the last with a pair
  bool is_told_to_stop_ = false;  // by the last majority command, or a deputy's since
  TestPermit test_permit_;
  bool is_parked_ = false;  // the brake was set on a slow rotor, and no command has released it
  CommandRecord obeyed_;    // the last accepted command
};

}  // namespace tidal
