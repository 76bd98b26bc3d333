// One group in virtual time, using nothing but the core: three controllers and a station. Unless a
// test asks for more, the group is one turbine and its three replicas.
//
// The simulator is the more thorough test. The rig is for when that is too heavy: it is a plain
// value, so a fuzzer can copy a running unit for each input, and it compiles in seconds.
//
// Its nodes send each row whole and in a frame of its own, so that a test can read, lose or delay
// one message. The simulator and tests/link cover how rows are packed.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "core/group/controller.hpp"
#include "core/group/station.hpp"
#include "core/link/plain_frame.hpp"
#include "plant/simulated_turbine.hpp"
#include "rig/scripted_peer.hpp"

namespace tidal {

class Rig {
 public:
  static constexpr Duration trip = 50us;

  struct Frame {
    NodeId from;  // nodes, so they name the group's first unit
    NodeId to;
    Packet bytes;
    Duration delay = trip;
    HostId to_host = no_host;

    [[nodiscard]] Header header() const;
    // A frame may have no row. Its head is then blank, and its message TimeOnly or Challenge.
    [[nodiscard]] std::optional<PlainRow> row() const;
    [[nodiscard]] bool is_of(TurbineId turbine) const;
    [[nodiscard]] RowHead head() const;
    [[nodiscard]] Message message() const;
    template <typename Kind>
    [[nodiscard]] std::optional<Kind> as() const {
      const Message content = message();
      const auto* found = std::get_if<Kind>(&content);
      return found != nullptr ? std::optional{*found} : std::nullopt;
    }
  };

  // Called with each copy of a frame as it leaves. May alter or delay it, and returns whether it
  // arrives.
  using Network = std::function<bool(Frame&)>;
  static bool delivers(Frame& /*frame*/) { return true; }

  static constexpr TurbineId unit = 0;
  static constexpr SiteKey site_key{7};
  // Nodes go by their indices. This stands for the index of a fourth controller.
  static constexpr ReplicaIndex candidate = turbine_node_index + 1;

  // A schedule of a few units, so that the replicas have distant peers. Only `unit` runs.
  static const Schedule& schedule();

  static Laws shipped_laws();
  static ScriptedPeer scripted(NodeId part, const Schedule& planned = schedule());  // with its keys
  // A controller of one unit, which is outside any rig.
  static Controller lone_controller(NodeConfig config, const std::optional<DiskState>& disk = {});
  // A run's key on its way from one part of a unit to another; see core/unit/note.hpp.
  static Tag wrapped(const NoteKey& key, NodeId from, NodeId to,
                     const Schedule& planned = schedule());
  static std::optional<NoteKey> unwrapped(const Tag& wrapped, Hash id, NodeId from, NodeId to,
                                          const Schedule& planned = schedule());

  // The laws must outlive it, and so must the schedule, whose first group it runs.
  explicit Rig(const SeaState& sea = {}, int horizon_cycles = 0, Laws laws = shipped_laws(),
               const Schedule& planned = schedule());

  void run(Duration span, const Network& network = delivers);
  void deliver(ReplicaIndex to, Bytes bytes);

  void restart(ReplicaIndex index, bool keeps_disk, std::optional<Laws> other_laws = {},
               Formats formats = {});
  void start_candidate(Instance node);
  // The turbine loses its retained memory, which `restart` lets it keep with its disk.
  void restart_turbine(const TurbineDiskState& disk, TurbineId of = unit);
  // What a power cut would leave on the turbine's disk now.
  [[nodiscard]] TurbineDiskState turbine_disk(bool with_warning, TurbineId of = unit) const;
  // The rig has no gateway to confirm locks, so only replicas that start after this wait for one.
  void hold_for_locks() { holds_for_locks_ = true; }
  // Likewise, they know of no gateway but the first.
  void have_one_gateway() { has_one_gateway_ = true; }
  // Likewise, they take their unit for one that a stage has added.
  void count_as_added() { was_added_ = true; }
  // Likewise, for the turbine too.
  void bound_clocks(Duration bound) { clock_bound_ = bound; }
  void declare(const SignalCatalog& signals) { signals_ = table_of(signals); }
  // Likewise, for one node.
  void give_type(ReplicaIndex index, TypeTag type) { types_.at(index) = type; }
  // Likewise, for one replica. The laws must outlive it, and a copy of the rig would share them.
  void host(ReplicaIndex index, std::span<const HostedLaw> laws) { hosted_laws_.at(index) = laws; }
  void watch(ReplicaIndex index, UnitWatch& watch) { watches_.at(index) = &watch; }  // likewise
  void tell_of_new_laws(ReplicaIndex index) { controller(index).on_laws_changed(unit); }
  // One step of a rotation, at one node.
  void give_keys(ReplicaIndex index, const SiteKey& key, const std::optional<SiteKey>& alternate);
  // As if during a wake, so that no checksum shows it.
  void flip_bit_of_law(ReplicaIndex index, std::size_t bit);
  std::optional<DiskState>& disk(ReplicaIndex index, TurbineId of = unit) {
    return units_.at(of).disks.at(index);
  }
  void set_sensor_fault(SensorFault fault) { station_.turbines.at(unit).set_sensor_fault(fault); }
  void fail_turbine_saves(bool fail = true) { turbine_saves_ = !fail; }
  void break_disk(ReplicaIndex index) { shells_.at(index).saves = false; }  // until it restarts
  // Each of its saves from now on is synced only after this long.
  void slow_disk(ReplicaIndex index, Duration span) { shells_.at(index).sync_takes = span; }
  void stall(ReplicaIndex index, Duration span) { shells_.at(index).stalled_until = now_ + span; }
  void step_clock(ReplicaIndex index, Duration by) { shells_.at(index).booted -= by; }

  [[nodiscard]] TrueTime now() const { return now_; }
  [[nodiscard]] LocalTime clock_of(ReplicaIndex index) const;
  [[nodiscard]] const Traffic& traffic(ReplicaIndex index) const;
  [[nodiscard]] int wakes(ReplicaIndex index) const { return shells_.at(index).wakes; }
  [[nodiscard]] std::uint64_t count(ReplicaIndex index, Branch branch) const {
    return controllers_.at(index)->branches()[static_cast<std::size_t>(branch)];
  }
  Controller& controller(ReplicaIndex index) { return controllers_.at(index).value(); }
  [[nodiscard]] Stamp stamp_of(ReplicaIndex index, TurbineId of) const {
    return controllers_.at(index)->stamp_of(of, clock_of(index));
  }
  [[nodiscard]] const Station& station() const { return station_.node.value(); }
  [[nodiscard]] bool is_saving(ReplicaIndex index) const {
    return shells_.at(index).save.has_value();
  }

  // A hash of every log entry that any node has made: each sample, decision and verdict.
  [[nodiscard]] Hash history() const { return history_; }
  [[nodiscard]] const CommandRecord& last_obeyed(TurbineId of = unit) const {
    return units_.at(of).last_obeyed;
  }
  [[nodiscard]] const Stepped& last_step(ReplicaIndex index, TurbineId of = unit) const {
    return units_.at(of).last_steps.at(index);
  }

  // What the replicas have logged since `keep_logs`, in the order in which they did.
  void keep_logs() {
    for (Unit& each : units_) each.kept_log.emplace();
  }
  template <typename Entry>
  [[nodiscard]] std::vector<Entry> logged(TurbineId of = unit) const {
    std::vector<Entry> found;
    for (const ReplicaLogEntry& entry : units_.at(of).kept_log.value()) {
      if (const auto* match = std::get_if<Entry>(&entry)) found.push_back(*match);
    }
    return found;
  }

 private:
  template <typename T>
  using ByNode = std::array<T, candidate + 1>;

  struct Save {
    TrueTime synced_at;
    std::vector<std::pair<TurbineId, DiskState>> states;
    std::vector<Frame> frames;  // that wait for the sync
  };

  struct Shell {
    TrueTime booted;
    TrueTime due = TrueTime::max();
    std::optional<TrueTime> latest;  // until its turbine has sent a frame
    TrueTime stalled_until;
    int wakes = 0;
    bool saves = true;
    Duration sync_takes{};
    std::optional<Save> save;
    std::vector<Frame> held;  // for the next save
  };

  struct Unit {
    ByNode<std::optional<DiskState>> disks;
    std::optional<TurbineDiskState> other_turbine_disk;  // for its next start
    ByNode<Stepped> last_steps;
    CommandRecord last_obeyed;
    std::optional<ReplicaLog> kept_log;
  };

  // A station points to its turbines, so a copy needs a station that points to the copies.
  struct StationWithTurbines {
    StationWithTurbines() = default;
    StationWithTurbines(const StationWithTurbines& other) { *this = other; }
    StationWithTurbines& operator=(const StationWithTurbines& other);
    std::vector<StationUnit*> units();

    std::vector<SimulatedTurbine> turbines;
    std::optional<Station> node;
  };

  // Controllers can be copied, but not assigned.
  struct Controllers : ByNode<std::optional<Controller>> {
    Controllers() = default;
    Controllers(const Controllers&) = default;
    Controllers& operator=(const Controllers& other);
  };

  struct SiteKeys {
    SiteKey key = site_key;
    std::optional<SiteKey> alternate;
  };

  [[nodiscard]] Instance instance_of(ReplicaIndex index) const;
  [[nodiscard]] std::vector<NodeConfig> configs_of(ReplicaIndex index) const;
  void start_station(bool keeps_disk);
  void wake(ReplicaIndex index, const Network& network);
  void serve(Node auto& node, ReplicaIndex index, const Network& network);
  void finish_save(ReplicaIndex index, const Network& network);
  void send(Frame frame, const Network& network);
  static void record(Unit& of, ReplicaIndex index, const TurbineLogEntry& entry);
  static void record(Unit& of, ReplicaIndex index, const ReplicaLogEntry& entry);
  [[nodiscard]] TrueTime due(ReplicaIndex index) const;

  const Schedule* schedule_;
  std::optional<Instance> candidate_;
  SeaState sea_;
  int horizon_cycles_;
  Laws laws_;
  ByNode<std::span<const HostedLaw>> hosted_laws_;
  ByNode<UnitWatch*> watches_{};
  ByNode<SiteKeys> keys_;
  Duration clock_bound_ = schedule_->config.timing.clock_bound;
  SignalTable signals_;
  std::array<TypeTag, replicas_per_unit + 2> types_{};
  bool holds_for_locks_ = false;
  bool has_one_gateway_ = false;
  bool was_added_ = false;
  bool turbine_saves_ = true;
  TrueTime now_;
  std::uint64_t incarnations_ = 0;
  ByNode<Shell> shells_;
  std::vector<Unit> units_;
  Controllers controllers_;
  StationWithTurbines station_;
  std::multimap<TrueTime, Frame> in_flight_;  // by arrival
  Hash history_{};
};

}  // namespace tidal
