// A group's node on one host: its links, its clock, and one replica of each of the group's units.
// It wakes once in a cycle, and serves the replicas in turn. Each replica has its own log, leader,
// membership and stop, and they share nothing but the links, the clock, the disk's sync and the
// CPU.
//
// A replica whose memory has changed between two wakes, or that breaks an invariant, is built anew
// from what it last saved, while the others go on. The rest of the node is covered by `checksum`,
// which the shell checks.
//
// Votes go first. Replicas that have lately been slow come after the others, and those that are
// still joining come last. A wake that runs long ends early, so that the votes so far can leave,
// and asks to go on at once. See journal/containment-in-a-group.md. A replica whose law has put a
// step aside may take long over it, so it goes on only in a wake that has no other votes to send.
#pragma once

#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "core/group/lead_proof.hpp"
#include "core/group/memory_checksum.hpp"
#include "core/group/seat_clocks.hpp"
#include "core/group/unit_watch.hpp"
#include "core/link/node_links.hpp"
#include "core/unit/replica.hpp"

namespace tidal {

struct ControllerStart {
  Incarnation incarnation{};  // random, never zero
  LocalTime now;
  Laws laws;  // they outlive the controller, as do the hosted ones
  Guard guard = unguarded;
  Sync sync = Sync::on;
  Build build;
  bool holds_for_locks = true;  // see core/unit/seal.hpp. False only in a rig that has no gateway
  // It outlives the controller. Without one, wakes are not timed and a broken invariant aborts,
  // which is what a simulation wants.
  UnitWatch* watch = nullptr;
};

struct UnitStart {
  NodeConfig config;
  std::optional<DiskState> disk{};  // if the disk holds a valid state
  std::span<const HostedLaw> hosted_laws{};
  Hash first_law{};  // of a unit that has never run; by default the first of the built-in laws
};

struct UnitSave {
  TurbineId unit = 0;
  const DiskState* state = nullptr;
};

class Controller {
 public:
  // The units are those in service of one group, in order. There is at least one.
  Controller(const ControllerStart& start, std::span<const UnitStart> units);
  Controller(const Controller& other);  // between wakes, for a test that tries many futures
  Controller& operator=(const Controller&) = delete;

  // See core/clock/node.hpp.
  void receive(Bytes bytes, LocalTime arrived, NetworkIndex network = 0);
  Wake advance(LocalTime now);
  std::optional<Datagram> transmit(LocalTime now);
  void take_log_entries(const auto& record);
  void for_each_unit(const auto& visit) const {
    for (const HostedReplica& member : members_) visit(member.id);
  }
  [[nodiscard]] Stamp stamp_of(TurbineId unit, LocalTime now) const;
  [[nodiscard]] const ArrayClock& clock() const { return clock_; }
  [[nodiscard]] const Traffic& traffic() const { return links_.traffic(); }
  // Call between wakes. A unit that is no longer listed has been retired. One that has another
  // type is built anew from its disk, as after a restart.
  void relink(std::span<const NodeConfig> units);
  // Call just before a wake, after changing the fingerprints of that unit's hosted laws.
  void on_laws_changed(TurbineId unit);
  void set_losing_records(bool losing) { losing_records_ = losing; }
  void set_cpu_load(CpuLoad load) { cpu_load_ = load; }

  // After each `advance` the shell takes the states to save. If there are any, it writes them all
  // on another thread and syncs once. They stay valid and unchanged until it calls `save_finished`,
  // which can wait for a wake, and until then it is given no others. Frames of this wake that are
  // marked `after_save` are to be sent, in their order, as soon as that sync has succeeded, and
  // never otherwise. Those of a wake that ended early wait for the states of a following one.
  std::span<const UnitSave> take_saves();
  void save_finished(bool synced) { save_outcome_ = synced; }

  // What the node remembers between wakes, apart from its replicas. If it has changed while the
  // node slept, memory is corrupt, and the shell must start a new controller from the disk.
  [[nodiscard]] Regions regions();
  [[nodiscard]] Hash checksum() { return memory_checksum(regions()); }
  // For fault injection between wakes. The bit is in the unit's law's memory, as if it had flipped
  // during a wake. With `anywhere`, it is in anything that the replica's checksum covers or the
  // node's does.
  void flip_state_bit(TurbineId unit, std::size_t bit, bool anywhere);
  // Also for fault injection. If bit n is set, the group's nth unit is not given its rows.
  void lose_rows(std::uint64_t units) { units_losing_rows_ = units; }

  // What every wake uses, besides this object.
  void add_to(WorkingSet& pages) const;

  // Null if the unit is not in service here, or is waiting to be built anew.
  [[nodiscard]] const Replica* replica(TurbineId unit) const;
  void for_each_replica(const auto& visit) const {
    for (const HostedReplica& member : members_) {
      if (member.replica) visit(member.id.unit, std::as_const(*member.replica));
    }
  }
  [[nodiscard]] bool is_catching_up() const;  // most of the replicas that are assigned here
  [[nodiscard]] bool is_assigned() const;     // any replica
  [[nodiscard]] BranchCounts branches() const;

 private:
  struct Origin;  // what a replica is built from

  enum class Precedence : std::uint8_t { voting, slow, joining };

  struct HostedReplica {
    NodeId id;
    bool is_awake = true;  // its checksum has been checked since it was last taken
    bool is_saving = false;
    bool has_had_turn = false;     // in this pass over the members
    std::uint8_t slow_passes = 0;  // for which it is still to go after the others
    std::uint8_t breaks = 0;       // of invariants, lately
    LocalTime rebuild_at = LocalTime::min();
    LeadProof lead_proof{};
    Cycle served_in{};       // the node's cycle in which it last served
    bool is_joining = true;  // these five are as of its last use
    bool awaits_law = false;
    bool is_active = false;  // assigned or learning
    UnitHosts hosts{};
    Duration lead{};
    Hash checksum{};
    Regions sealed{};
    std::unique_ptr<Replica> replica{};
    std::shared_ptr<Origin> origin{};

    [[nodiscard]] Precedence precedence() const;
  };

  HostedReplica* member_of(TurbineId unit);
  Replica* awaken(HostedReplica& member);
  bool use(HostedReplica& member, const auto& work);
  void drop(HostedReplica& member);
  void rebuild(HostedReplica& member, LocalTime now);
  static void take_note_of(HostedReplica& member);
  static void seal(HostedReplica& member);
  bool reads_clock_of(const Delivery& frame, LocalTime arrived);
  static void note_lead(HostedReplica& member, const Row& row, LocalTime arrived);
  [[nodiscard]] ClockState state_for(const HostedReplica& member, ClockState of_node,
                                     LocalTime now) const;
  Moment keep_time(LocalTime now);
  void finish_saves(bool synced);
  bool serve_in_order(const Moment& moment);
  void serve_those_put_aside(const Moment& moment);
  void serve(HostedReplica& member, const Moment& of_node);
  void send_time(const Moment& moment);
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] Wake next_wake(const Moment& moment) const;

  // From here to `clock_` is one region of the checksum.
  ControllerStart start_;
  NodeId self_;
  Timetable timetable_;
  Bounded<Instance, limits::distant_peers> distant_peers_;
  SeatClocks seat_clocks_;
  Cycle cycle_;
  Cycle told_time_in_;
  LocalTime woke_at_;
  Cycle pass_cycle_;           // of the pass over the members that is under way
  int early_ends_ = 0;         // of wakes, in that pass
  int early_time_frames_ = 3;  // still to send. The first are answered only with challenges
  ArrayClock clock_;

  NodeLinks links_;
  std::vector<HostedReplica> members_;
  bool has_new_votes_ = false;                       // in this wake
  std::vector<UnitSave> saves_;                      // that the shell is to write, or is writing
  std::vector<std::shared_ptr<Origin>> saved_from_;  // keeps those alive if their unit is retired
  bool has_new_saves_ = false;
  bool is_batch_closed_ = false;  // so it takes no further state
  std::optional<bool> save_outcome_;
  bool losing_records_ = false;
  CpuLoad cpu_load_;
  Hash last_law_{};  // that any replica has shown; only a hint
  std::uint64_t units_losing_rows_ = 0;
  std::vector<NodeId> found_corrupt_;  // since the log was last taken
  BranchCounts earlier_branches_{};    // of replicas that are gone
};

void Controller::take_log_entries(const auto& record) {
  for (const NodeId id : found_corrupt_) {
    record(id, ReplicaLogEntry{Event{{}, EventKind::corrupt, id.index}});
  }
  found_corrupt_.clear();
  for (HostedReplica& member : members_) {
    if (!member.replica) continue;
    for (const ReplicaLogEntry& entry : member.replica->log_entries()) record(member.id, entry);
    member.replica->clear_log_entries();
  }
}

static_assert(Node<Controller>);

}  // namespace tidal
