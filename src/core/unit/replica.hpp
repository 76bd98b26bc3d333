// One of a turbine's three controllers: a clock, an agreement and a request desk, on a timetable.
//
// `receive` only files what arrives. `advance` then does whatever is due, in the order of the
// cycle: follow, lead, grant a claim, claim, stand in, close. replica.cpp holds that path as it
// runs while all is well; takeover.cpp holds the ways to a new leader, and
// reconfiguration.cpp those to another host, law or format.
#pragma once

#include <optional>
#include <span>

#include "core/clock/node.hpp"
#include "core/unit/agreement.hpp"
#include "core/unit/branches.hpp"
#include "core/unit/cold_start.hpp"
#include "core/unit/divergence.hpp"
#include "core/unit/failure_detector.hpp"
#include "core/unit/log_entries.hpp"
#include "core/unit/newcomer_wait.hpp"
#include "core/unit/request_queue.hpp"
#include "core/unit/round.hpp"

namespace tidal {

struct ReplicaStart {
  Incarnation incarnation{};      // random, never zero
  std::optional<DiskState> disk;  // what was found there, if anything was sound
  LocalTime now;
  Laws laws;  // they outlive the replica
  Guard guard = unguarded;
  Sync sync = Sync::on;
  std::uint8_t disk_turn = 0;  // see Replica::awaits_disk_turn
  Build build;
};

class Replica {
 public:
  Replica(const NodeConfig& node_config, const ReplicaStart& start);

  // See core/clock/node.hpp.
  void receive(Bytes bytes, LocalTime arrived);
  Wake advance(LocalTime now);
  std::optional<Datagram> transmit(LocalTime now);
  [[nodiscard]] std::span<const ReplicaLogEntry> log_entries() const {
    return {notes_.begin(), notes_.end()};
  }
  void clear_log_entries() { notes_.clear(); }
  [[nodiscard]] const ArrayClock& clock() const { return clock_; }
  [[nodiscard]] const Traffic& traffic() const { return endpoint_.traffic(); }
  void relink(const NodeConfig& node_config);

  // After each advance the shell asks for a state to save, copies it, and saves it off the cycle's
  // thread. There is no other until it has called save_finished, which can wait for the next wake.
  const DiskState* next_save() {
    return awaits_disk_turn() ? nullptr : persister_.next_save(cycle());
  }
  void save_finished(bool synced);

  // Only passed on, to the gateways.
  void set_losing_records(bool losing) { losing_records_ = losing; }

  // Of all that the protocol remembers between wakes. If it has changed while the replica slept,
  // nothing in it can be trusted, and the shell must start a new replica from the disk.
  [[nodiscard]] Hash checksum();

  // For fault injection and its selectors. The bit is in the law's memory or, if `anywhere`, in any
  // of what the checksum covers.
  void flip_state_bit(std::size_t bit, bool anywhere);
  [[nodiscard]] bool is_leading() const;
  [[nodiscard]] const Assignment& assignment() const { return assignment_; }
  [[nodiscard]] bool is_assigned() const { return is_assigned_; }
  [[nodiscard]] const BranchCounts& branches() const { return branches_; }

 private:
  struct Consent {
    Version seen;
    Cycle until;
  };

  struct Ordered {
    Configuration wanted;
    Cycle until;
  };

  // A follower's signature on the command of the value that it voted for.
  struct Endorsement {
    Epoch epoch;
    Hash hash{};
    ReplicaIndex index = 0;
    Tag signature{};
  };

  // inbox.cpp
  [[nodiscard]] bool is_possible(Epoch epoch, Cycle now) const;
  void file_from_turbine(const Delivery& frame, LocalTime arrived);
  void count_seconds(const Relayed& relayed);
  void file_from_replica(const Delivery& frame, Cycle now);
  [[nodiscard]] Hash law_of(const Configuration& configuration) const;
  [[nodiscard]] bool can_serve_with(const LawFingerprints& laws) const;
  void file_vote(const Delivery& frame, const Vote& vote, Cycle now);
  void file_claim(const Delivery& frame, const Prepare& prepare, Cycle now);
  void file_from_gateway(const Delivery& frame, Cycle now);

  // replica.cpp
  Regions regions();
  [[nodiscard]] std::optional<Format> format_for(NodeId to, const Message& message) const;
  [[nodiscard]] bool is_due_to_lead() const;
  void keep_time(LocalTime now);
  [[nodiscard]] bool holds_impossible_epoch() const;
  void seek_decision(ArrayTime time);
  [[nodiscard]] bool is_done(ArrayTime time) const;
  [[nodiscard]] bool leaves_cycle_to_followers() const;
  void follow(Cycle latest);
  void vote_for(const Value& value, const Command& command, bool steady);
  void lead();
  [[nodiscard]] Inputs gather_inputs() const;
  void propose(const std::optional<Inputs>& inputs);
  void stand_in();
  void command_alone(const Command& command);
  void note_step(const GroundState& base);
  void learn(const Proposal& proposal);
  [[nodiscard]] Command own_command() const;
  void repeat_command();
  void ask_for_safe_stop();
  [[nodiscard]] Wake next_wake(ArrayTime time) const;

  // takeover.cpp
  void review_leadership();
  void repeat_proposal();
  [[nodiscard]] std::optional<ArrayTime> grant_time() const;
  [[nodiscard]] bool is_rightful(const Prepare& prepare) const;
  void grant_claim(ArrayTime time);
  [[nodiscard]] std::optional<Slot> turn() const;
  void prepare(Slot turn);
  void answer_stranger();
  void count_promise(const Delivery& frame, const Promise& promise);
  void begin_leading();
  void try_founding();
  [[nodiscard]] bool hears_both() const { return detector_.audible(cycle()) == 2; }
  [[nodiscard]] bool is_asked_to_leave_one_out() const;
  [[nodiscard]] bool wants_founding() const;
  [[nodiscard]] bool has_consent() const;
  [[nodiscard]] ColdStartBlock blocked_by() const;
  [[nodiscard]] ColdStartPromise offer(Epoch epoch) const;
  void rejoin();

  // reconfiguration.cpp
  void adopt_plan(const NodeConfig& node_config);
  void follow_assignment();
  Wake stand_by(LocalTime now);
  void announce_move();
  void choose_wanted(LocalTime now);
  [[nodiscard]] bool can_adopt(const Configuration& wanted, LocalTime now) const;
  [[nodiscard]] bool can_move(ReplicaIndex index, const UnitHosts& hosts, LocalTime now) const;
  [[nodiscard]] std::optional<Configuration> move_to_spare(LocalTime now) const;
  [[nodiscard]] std::optional<Configuration> agreed_change(const GroundState& base) const;
  [[nodiscard]] bool is_moving(const GroundState& state) const;
  [[nodiscard]] bool may_fill(ReplicaIndex index, const GroundState& base) const;
  [[nodiscard]] bool is_plan_for(const UnitHosts& hosts) const;
  [[nodiscard]] bool is_spare(HostId host) const;
  [[nodiscard]] bool has_saved_assignment() const;
  [[nodiscard]] Configuration founding_configuration() const;
  void report_vacancies();

  // closing.cpp
  void close(LocalTime now);
  void answer_requests();
  [[nodiscard]] bool awaits_disk_turn() const;
  [[nodiscard]] bool awaits_disk() const;
  [[nodiscard]] Report report(LocalTime now) const;

  [[nodiscard]] Cycle cycle() const { return round_.cycle(); }
  [[nodiscard]] Format format() const {
    return persister_.setpoint_state().configuration.format;
  }  // or zero
  [[nodiscard]] bool has_sample() const { return sample_.cycle == cycle(); }
  [[nodiscard]] bool is_decided() const { return persister_.cycle() >= cycle(); }
  [[nodiscard]] bool is_sound() const {
    return last_decided_.reintegrated && !persister_.is_failing();
  }
  [[nodiscard]] const Membership& membership() const {
    return agreement_.accepted().state.membership;
  }

  Tag sign(const Command& command) { return endpoint_.sign(NodeId::turbine(self_.unit), command); }
  void tell(ReplicaIndex index, const auto& message) {
    outbox_.post(NodeId{self_.unit, index}, message);
    round_.spoke_to[index] = true;
  }
  void tell_replicas(const auto& message) {
    outbox_.post(other_replicas_, message);
    for (const NodeId other : other_replicas_) round_.spoke_to[other.index] = true;
  }
  void note(EventKind kind) { note(kind, self_.index); }
  void note(EventKind kind, ReplicaIndex subject) {
    notes_.push_back(Event{clock_state_ == ClockState::cold ? Cycle{} : cycle(), kind, subject});
  }
  void count(Branch branch) { ++branches_[static_cast<std::size_t>(branch)]; }

  // `regions` lists these, some by the first and last of a run.
  NodeId self_;
  Build build_;
  Timetable timetable_;
  std::uint8_t disk_turn_;
  HostId host_;
  bool initially_assigned_ = false;
  Bounded<Instance, limits::hosts_per_replica> instances_;
  UnitHosts planned_{};
  Duration spare_after_{};
  Recipients other_replicas_;
  Recipients distant_peers_;
  Recipients monitors_;
  Recipients gateways_;

  ArrayClock clock_;
  ClockState clock_state_ = ClockState::cold;  // as of this advance
  Round round_;
  FailureDetector detector_;
  Agreement agreement_;
  SetpointPersister persister_;
  Report last_decided_;                 // the fields that describe a decided value
  std::optional<Version> to_be_whole_;  // what its disk must hold, once admitted
  int troubled_cycles_ = 0;             // in a row, as leader
  int calm_cycles_ = 0;                 // likewise, with both votes and the command in time
  DiskVersion voted_saved_;             // as its last vote gave it
  bool stood_down_ = false;
  bool setpoints_lost_ = false;
  bool losing_records_ = false;
  bool has_more_answers_ = false;  // than the outbox could take
  NewcomerWait newcomer_wait_;
  Divergence divergence_;
  Epoch highest_epoch_;    // that anyone is known to have promised or used
  Assignment assignment_;  // the endpoint's, as last seen
  Format turbine_format_ = 0;
  bool is_assigned_ = false;
  bool is_leaving_ = false;       // some disk has it that its seat is to move, so it founds nothing
  std::uint32_t idle_wakes_ = 0;  // as a candidate
  std::optional<Configuration> wanted_;  // as of the last close

  // What has arrived and not been dealt with.
  Sample sample_;
  LocalTime sample_arrived_;
  Cycle safe_stop_cycle_;
  std::optional<Endorsement> endorsement_;
  std::optional<Prepare> prepare_;
  std::optional<ReplicaIndex> stranger_;  // has claimed the lead, though it is no member
  int declined_cycles_ = 0;  // in which it would not help to found the unit from two disks
  std::optional<Consent> consent_;
  std::optional<Ordered> ordered_;
  std::optional<DrainOrder> drain_order_;
  std::optional<Proposal> proposal_;
  Proposal own_proposal_;  // of this cycle, if it has proposed
  ColdStart cold_start_;
  decltype(Report::recorded) recorded_;

  Endpoint endpoint_;
  RequestQueue requests_;
  Bounded<ReplicaLogEntry, 40 + limits::requests_per_cycle> notes_;
  BranchCounts branches_{};
  Outbox outbox_;
};

static_assert(Node<Replica>);

}  // namespace tidal
