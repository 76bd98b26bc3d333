// One of a turbine's three controllers, which together are its *unit*. The *array* is the farm of
// all units, and operators reach them through *gateways*. A replica does nothing by itself: a
// *shell*, real or simulated, wakes it and does its I/O. docs/glossary.md has the other terms.
//
// It wakes once in each cycle, whatever has failed, and does the same each time:
//
//   1. It steps the entries that the turbine's samples have brought (follower.hpp).
//   2. It sends the turbine its vote, with a note of the orders that are waiting.
//   3. It answers gateways, and sends its heartbeats and reports.
//
// `receive` only hands each frame to the part that it is for. Start reading at `serve`.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "core/clock/node.hpp"
#include "core/unit/base_search.hpp"
#include "core/unit/reconfiguration.hpp"
#include "core/unit/reporter.hpp"
#include "core/unit/request_queue.hpp"
#include "core/unit/run_checks.hpp"
#include "core/unit/waiting_orders.hpp"

namespace tidal {

struct ReplicaStart {
  Incarnation incarnation{};      // random, never zero
  std::optional<DiskState> disk;  // if the disk holds a valid state
  LocalTime now;
  Laws laws;  // they outlive the replica, as do the hosted ones
  Guard guard = unguarded;
  std::span<const HostedLaw> hosted_laws;
  Hash first_law{};  // of a unit that has never run; by default the first of `laws`
  Sync sync = Sync::on;
  std::uint8_t disk_turn = 0;  // see Replica::awaits_disk_turn
  Build build;
  bool holds_for_locks = true;  // see seal.hpp. False only in a rig that has no gateway
};

class Replica {
 public:
  Replica(const NodeConfig& config, const ReplicaStart& start);

  // See core/clock/node.hpp.
  void receive(Bytes bytes, LocalTime arrived, SilentNetworks silent = 0);
  Wake advance(LocalTime now);
  std::optional<Datagram> transmit(LocalTime now);
  [[nodiscard]] std::span<const ReplicaLogEntry> log_entries() const { return output_.log; }
  void clear_log_entries() { output_.log.clear(); }
  [[nodiscard]] const ArrayClock& clock() const { return clock_; }
  [[nodiscard]] const Traffic& traffic() const { return endpoint_.traffic(); }
  void relink(const NodeConfig& config);
  // Call between wakes, after changing the fingerprints of the hosted laws.
  void on_laws_changed();
  void set_losing_records(bool losing) { reporter_.set_losing_records(losing); }
  void set_lane_load(LaneLoad load) { reporter_.set_lane_load(load); }

  // After each `advance` the shell asks for a state to save, copies it, and writes it on another
  // thread. It is given no other until it has called `save_finished`, which can wait for a wake.
  const DiskState* next_save() {
    return awaits_disk_turn() ? nullptr : persister_.next_save(cycle_);
  }
  void save_finished(bool synced);
  // Call after `next_save` has returned a state, to answer gateways a cycle sooner. `transmit` then
  // also gives frames that are marked `after_save`. The shell sends those, in their order, as soon
  // as that state is synced, and never otherwise.
  void answer_with_save();

  // All that the protocol remembers between wakes. If it has changed while the replica
  // slept, memory is corrupt, and the shell must start a new replica from the disk.
  [[nodiscard]] Regions regions();
  [[nodiscard]] Hash checksum() { return checksum_of(regions()); }
  // For fault injection. The bit is in the law's memory or, if `anywhere`, in anything that the
  // checksum covers.
  void flip_state_bit(std::size_t bit, bool anywhere);

  // What every wake uses, besides this object.
  void add_to(WorkingSet& pages) const;

  [[nodiscard]] bool is_leading() const;
  [[nodiscard]] bool is_catching_up() const { return is_assigned_ && !follower_.is_member(); }
  [[nodiscard]] const Assignment& assignment() const { return persister_.assignment(); }
  [[nodiscard]] Format format() const { return persister_.state().configuration.format; }
  [[nodiscard]] bool is_assigned() const { return is_assigned_; }
  [[nodiscard]] const BranchCounts& branches() const { return output_.branches; }

 private:
  // A candidate stays a learner for this long after a sample.
  static constexpr int learning_wakes = 30;

  // ---- The cycle, in order; replica.cpp ----
  void keep_time(LocalTime now);
  void serve(LocalTime now);
  void reserve_cycles();
  void find_base(LocalTime now);
  void follow_log();
  bool step(const LogEntry& entry);
  [[nodiscard]] bool may_be_deputy() const { return topology_.timetable.timing.horizon_cycles > 0; }
  void vote(LocalTime now);
  [[nodiscard]] Note write_note(const Outlook& replica) const;
  void forward_orders();
  void answer_requests();
  [[nodiscard]] bool may_answer() const;
  void give_checkpoint(const Outlook& replica);
  void send_heartbeats(const Outlook& replica);
  [[nodiscard]] Wake next_wake() const;
  [[nodiscard]] bool awaits_disk_turn() const;

  // ---- Frames; replica_frames.cpp ----
  void on_turbine_frame(const Delivery& frame, LocalTime arrived);
  void on_peer_frame(const Delivery& frame, Cycle now, LocalTime arrived);
  void on_gateway_frame(const Delivery& frame, Cycle now, LocalTime arrived);
  void on_drain_order(const DrainOrder& order, const Delivery& frame, Cycle now);

  [[nodiscard]] const AvailableLaws& laws() const { return follower_.machine().laws(); }
  void reincarnate();
  void follow_assignment();

  [[nodiscard]] Outlook outlook(LocalTime now) const;
  [[nodiscard]] bool is_synchronized() const { return clock_state_ == ClockState::synchronized; }
  [[nodiscard]] bool has_sample() const { return sample_.cycle == cycle_; }
  // Whether it has seen one of the last few cycles confirmed.
  [[nodiscard]] bool is_deciding(std::int64_t cycles = limits::tolerated_empty_cycles + 1) const {
    return follower_.has_state() && std::abs(cycle_ - confirmed_.last().cycle) <= cycles;
  }
  // Whether the unit has another host for this replica, under another date than this host knows.
  [[nodiscard]] bool is_left_out_of(const Assignment& decided) const {
    return decided.since != assignment().since &&
           decided.hosts[topology_.self.index] != topology_.host;
  }
  void log_event(EventKind kind);

  Endpoint endpoint_;
  Follower follower_;
  BaseSearch base_search_;
  RequestQueue requests_;
  SetpointPersister persister_;
  Reporter reporter_;

  // From here to `clock_` is one region of the checksum.
  Laws laws_;
  Ratings ratings_;
  Build build_;
  Topology topology_;
  HeardPeers heard_;
  WaitingOrders orders_;
  ReconfigurationPolicy reconfiguration_;
  ConfirmedStates confirmed_;
  RunChecks run_checks_;
  Sample sample_;  // the latest from the turbine
  Cycle cycle_;
  Cycle stop_requested_in_;
  ClockState clock_state_ = ClockState::cold;  // as of this wake
  std::optional<Leap> leap_;                   // that the clock has yet to take
  std::uint8_t disk_turn_;
  int learning_wakes_ = 0;   // left
  int useless_frames_ = 0;   // the turbine's latest in a row, which brought no sample in time
  bool is_assigned_;         // if not, it is a candidate or a learner; see reconfiguration.hpp
  bool has_served_ = false;  // in this cycle
  bool is_turbine_waiting_ = true;  // it has sent no sample yet, or only its time since
  // These two are since it last served.
  bool has_heard_turbine_ = false;
  bool has_lost_frames_ = false;
  bool votes_twice_ = false;
  ArrayClock clock_;

  ReplicaOutput output_;
  std::vector<std::byte> trial_room_;  // for StateMachine::digest_after
};

static_assert(Node<Replica>);

}  // namespace tidal
