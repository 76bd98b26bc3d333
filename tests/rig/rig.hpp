// One turbine and its three replicas in virtual time, using nothing but the core.
//
// The simulator is the more thorough test. The rig is for when that is too heavy: it is a plain
// value, so a fuzzer can copy a running unit for each input, and it compiles in seconds.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "core/unit/replica.hpp"
#include "plant/simulated_turbine.hpp"

namespace tidal {

using Packet = std::vector<std::byte>;

class Rig {
 public:
  static constexpr Duration trip = 50us;

  struct Frame {
    NodeId from;
    NodeId to;
    Packet bytes;
    Duration delay = trip;

    [[nodiscard]] Header header() const;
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

  // A schedule of a few units, so that the replicas have distant peers. Only `unit` runs.
  static const Schedule& schedule();

  static Laws shipped_laws();
  static Endpoint endpoint_of(NodeId node);  // a new one, with that node's keys

  // The laws must outlive it.
  explicit Rig(const SeaState& sea = {}, int horizon_cycles = 0, Laws laws = shipped_laws());

  void run(Duration span, const Network& network = delivers);
  void deliver(ReplicaIndex to, Bytes bytes);

  void restart(ReplicaIndex index, bool keeps_disk, std::optional<Laws> other_laws = {},
               Formats formats = {});
  // The turbine loses its retained memory, which `restart` lets it keep with its disk.
  void restart_turbine(const TurbineDiskState& disk);
  // What a power cut would leave on the turbine's disk now.
  [[nodiscard]] TurbineDiskState turbine_disk(bool with_warning) const;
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
  void tell_of_new_laws(ReplicaIndex index) { replicas_.at(index)->on_laws_changed(); }
  // One step of a rotation, at one node.
  void give_keys(ReplicaIndex index, const SiteKey& key, const std::optional<SiteKey>& alternate);
  // As if during a wake: the rig takes no checksum.
  void flip_bit_of_law(ReplicaIndex index, std::size_t bit);
  std::optional<DiskState>& disk(ReplicaIndex index) { return shells_.at(index).disk; }
  void set_sensor_fault(SensorFault fault) { turbine_.value().set_sensor_fault(fault); }
  void fail_turbine_saves(bool fail = true) { turbine_saves_ = !fail; }
  void break_disk(ReplicaIndex index) { shells_.at(index).saves = false; }  // until it restarts
  void stall(ReplicaIndex index, Duration span) { shells_.at(index).stalled_until = now_ + span; }
  void step_clock(ReplicaIndex index, Duration by) { shells_.at(index).booted -= by; }

  [[nodiscard]] TrueTime now() const { return now_; }
  [[nodiscard]] const Traffic& traffic(ReplicaIndex index) const;
  [[nodiscard]] int wakes(ReplicaIndex index) const { return shells_.at(index).wakes; }
  [[nodiscard]] std::uint64_t count(ReplicaIndex index, Branch branch) const {
    return replicas_.at(index)->branches()[static_cast<std::size_t>(branch)];
  }

  // A hash of every log entry that any node has made: each sample, decision and verdict.
  [[nodiscard]] Hash history() const { return history_; }
  [[nodiscard]] const CommandRecord& last_obeyed() const { return last_obeyed_; }
  [[nodiscard]] const Stepped& last_step(ReplicaIndex index) const {
    return shells_.at(index).last_step;
  }

  // What the replicas have logged since `keep_logs`, in the order in which they did.
  void keep_logs() { kept_log_.emplace(); }
  template <typename Entry>
  [[nodiscard]] std::vector<Entry> logged() const {
    std::vector<Entry> found;
    for (const ReplicaLogEntry& entry : kept_log_.value()) {
      if (const auto* match = std::get_if<Entry>(&entry)) found.push_back(*match);
    }
    return found;
  }

 private:
  struct Shell {
    TrueTime booted;
    TrueTime due;
    std::optional<TrueTime> latest;  // until its turbine has sent a frame
    TrueTime stalled_until;
    int wakes = 0;
    bool saves = true;
    std::optional<DiskState> disk;
    Stepped last_step;
  };

  struct SiteKeys {
    SiteKey key = site_key;
    std::optional<SiteKey> alternate;
  };

  [[nodiscard]] NodeConfig config_of(ReplicaIndex index) const;
  void wake(ReplicaIndex index, const Network& network);
  void serve(Node auto& node, ReplicaIndex index, const Network& network);
  [[nodiscard]] LocalTime clock_of(ReplicaIndex index) const;
  [[nodiscard]] TrueTime due(ReplicaIndex index) const;

  SeaState sea_;
  int horizon_cycles_;
  Laws laws_;
  std::array<std::span<const HostedLaw>, replicas_per_unit> hosted_laws_;
  std::array<SiteKeys, turbine_node_index + 1> keys_;
  Duration clock_bound_ = schedule().config.timing.clock_bound;
  SignalTable signals_;
  std::array<TypeTag, replicas_per_unit + 1> types_{};
  bool holds_for_locks_ = false;
  bool has_one_gateway_ = false;
  bool was_added_ = false;
  bool turbine_saves_ = true;
  std::optional<TurbineDiskState> other_turbine_disk_;  // for its next start
  TrueTime now_;
  std::uint64_t incarnations_ = 0;
  std::array<Shell, turbine_node_index + 1> shells_;
  std::array<std::optional<Replica>, replicas_per_unit> replicas_;
  std::optional<SimulatedTurbine> turbine_;
  std::multimap<TrueTime, Frame> in_flight_;  // by arrival
  Hash history_{};
  CommandRecord last_obeyed_;
  std::optional<ReplicaLog> kept_log_;
};

}  // namespace tidal
