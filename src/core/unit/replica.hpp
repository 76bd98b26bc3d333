// One of a turbine's three replicas, which together are its *unit*. The *array* is the farm of
// all units, and operators reach them through *gateways*. A replica has no clock and no links of
// its own: its group's Controller hands it rows and the time. docs/glossary.md has the other terms.
//
// It wakes once in each cycle, whatever has failed, and does the same each time:
//
//   1. It steps the entries that the turbine's samples have brought (follower.hpp).
//   2. It sends the turbine its vote, with a note of the orders that are waiting.
//   3. It answers gateways, and sends its heartbeats and reports.
//
// `receive` only hands each message to the part that it is for. Start reading at `serve`.
#pragma once

#include <bitset>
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
  std::uint64_t life = 0;         // above that of any earlier replica of this unit in the process
  std::optional<DiskState> disk;  // if the disk holds a valid state
  LocalTime now;
  Laws laws;  // they outlive the replica, as do the hosted ones
  Guard guard = unguarded;
  std::span<const HostedLaw> hosted_laws;
  Hash first_law{};  // of a unit that has never run; by default the first of `laws`
  Build build;
  bool holds_for_locks = true;  // see seal.hpp. False only in a rig that has no gateway
};

// For the clock of a node that starts with this disk.
ArrayTime first_guess(const Timetable& timetable, const std::optional<DiskState>& found,
                      LocalTime now);

using Voters = std::bitset<replicas_per_unit>;

class Replica {
 public:
  // The endpoint is that of its node, and outlives it.
  Replica(const NodeConfig& config, const ReplicaStart& start, const Endpoint& endpoint);

  // Returns the peers that, as a sample shows, voted in the cycle before it.
  Voters receive(Row& row, const Arrival& arrival, NodeLinks& node);
  void advance(const Moment& moment);
  // Hands over what `advance` and `answer_with_save` have to send.
  void post(NodeLinks& node, const Moment& moment);
  [[nodiscard]] std::span<const ReplicaLogEntry> log_entries() const { return output_.log; }
  void clear_log_entries() { output_.log.clear(); }
  void relink(const NodeConfig& config);
  void use_endpoint(const Endpoint& endpoint) { endpoint_ = &endpoint; }  // in a copy of its node
  // Call between wakes, after changing the fingerprints of the hosted laws.
  void on_laws_changed();
  void set_losing_records(bool losing) { reporter_.set_losing_records(losing); }
  void set_cpu_load(CpuLoad load) { reporter_.set_cpu_load(load); }

  // After `advance` its controller asks for a state to save. It is given no other until it has
  // called `save_finished`.
  const DiskState* next_save() { return persister_.next_save(cycle_); }
  void save_finished(bool synced);
  // Call after `next_save` has returned a state, to answer gateways a cycle sooner. `post` then
  // also gives rows that are marked `after_save`. The shell sends those, in their order, as soon
  // as that state is synced, and never otherwise.
  void answer_with_save();

  // All that the protocol remembers between wakes. If it has changed while the replica
  // slept, memory is corrupt, and its controller must build a new replica.
  [[nodiscard]] Regions regions();
  [[nodiscard]] Region law_memory() { return follower_.law_memory(); }  // for fault injection

  // What every wake uses, besides this object.
  void add_to(WorkingSet& pages) const;

  [[nodiscard]] bool is_leading() const;
  [[nodiscard]] bool is_catching_up() const { return is_assigned_ && !follower_.is_member(); }
  [[nodiscard]] const Assignment& assignment() const { return persister_.assignment(); }
  [[nodiscard]] Format format() const { return persister_.state().configuration.format; }
  [[nodiscard]] bool is_assigned() const { return is_assigned_; }
  [[nodiscard]] bool is_active() const { return is_assigned_ || learning_wakes_ > 0; }
  [[nodiscard]] bool has_served() const { return has_served_; }  // in this cycle
  // A joiner with an empty disk learns its law only from a whole checkpoint, and would then fetch
  // that again while a library starts. So it starts the one that a neighbour has last seen.
  void share_law(Hash& of_neighbour);
  // Its law has put a step aside. It goes on with its service in a later wake.
  [[nodiscard]] bool awaits_law() const { return follower_.awaits_law() && is_active(); }
  [[nodiscard]] bool has_next_sample() const { return sample_.cycle == cycle_ + 1; }
  [[nodiscard]] Duration lead() const { return links_.lead(); }
  [[nodiscard]] Incarnation incarnation() const { return links_.incarnation(); }
  [[nodiscard]] const BranchCounts& branches() const { return output_.branches; }

 private:
  // A candidate stays a learner for this long after a sample.
  static constexpr int learning_wakes = 30;

  // ---- The cycle, in order; replica.cpp ----
  void keep_time(const Moment& moment);
  void offer_itself();
  void serve(const Moment& moment);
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

  // ---- Rows; replica_frames.cpp ----
  void follow_lead(const Row& row);
  Voters on_turbine_frame(const Delivery& frame, ArrayTime arrived);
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

  UnitLinks links_;
  Follower follower_;
  BaseSearch base_search_;
  RequestQueue requests_;
  SetpointPersister persister_;
  Reporter reporter_;

  // From here to `votes_twice_` is one region of the checksum.
  const Endpoint* endpoint_;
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
  int learning_wakes_ = 0;                     // left
  int useless_frames_ = 0;   // the turbine's latest in a row, which brought no sample in time
  bool is_assigned_;         // if not, it is a candidate or a learner; see reconfiguration.hpp
  bool has_served_ = false;  // in this cycle
  bool is_turbine_waiting_ = true;  // it has sent no sample yet, or only its time since
  // These two are since it last served.
  bool has_heard_turbine_ = false;
  bool has_lost_frames_ = false;
  bool votes_twice_ = false;

  ReplicaOutput output_;
  std::vector<std::byte> trial_room_;  // for StateMachine::digest_after
};

}  // namespace tidal
