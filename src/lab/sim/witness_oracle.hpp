// Judges what gateways and units together promise about old and empty disks:
//
//  I1  Only a person's order, or the turbine's own copy, adds a lock to a unit.
//  I2  A unit that is not held keeps every acknowledged lock, stop and limit that no person has
//      lifted, while any disk has a copy. A gateway that an engineer left out counts once it is
//      back.
//  I3  If the unit's disks have not gone back, no gateway objects, and it starts by itself.
//  I4  A stop waits for no gateway's disk, and for no other gateway.
//
// Which gateway has a copy is not read from its witness, which is under test. A gateway is taken to
// have one after a second in which it could have witnessed it. From the moment of a "saved", some
// gateway is taken to have one: that which answered, if it could witness.
#pragma once

#include "lab/sim/order_log.hpp"
#include "lab/sim/restriction.hpp"
#include "lab/sim/true_history.hpp"

namespace tidal::lab::sim {

class WitnessOracle {
 public:
  explicit WitnessOracle(TrueHistory& history) : history_(history), units_(history.turbines()) {}

  // ---- What people do ----

  void on_attempt(RequestId call, GatewayIndex gateway, const gateway::Submission& submission);
  void on_answer(RequestId call, const gateway::Result& result);
  void on_export_order(RequestId call);
  void on_export_answer(RequestId call, bool is_saved, std::optional<std::int64_t> limit_w);
  void on_engineer(TurbineId turbine, GatewaySet left_out);

  // ---- What happens to the site. The history must have been told first ----

  void observe(const Entry& entry);
  void on_synced(NodeId replica, const SealedState& state);
  void on_disk_copied(NodeId node, int copy) { copies_[{node, copy}] = kept_[node]; }
  void on_disk_destroyed(NodeId node, std::optional<int> copy);
  void tick();

 private:
  using FactId = std::size_t;

  // An acknowledged restriction, for as long as some disk has it.
  struct SavedFact {
    Restriction restriction;
    TurbineId turbine = 0;
    RequestId call{};
    TrueTime sent;
    GenerationId generation{};
    Revision revision;
    bool was_lost = false;  // by the unit, at some time
    std::optional<TrueTime> on_two_disks_since;
    std::string ledger_text;  // by which an export order is found in a gateway's ledger
    // The generation in which a gateway got that order from one that had been left out.
    std::set<std::pair<NodeId, GenerationId>> passed_on;
    bool is_at_some_gateway = false;  // as its answer promised; until any of them loses its disk
  };

  struct AwaitedStop {
    RequestId call{};
    GatewayIndex gateway = 0;
    TrueTime sent;
  };

  struct WatchedUnit {
    std::optional<VersionedSetpoints> values;  // at the last look
    std::map<LockId, TrueTime> locked_at_turbine;
    TrueTime engineer_acted = TrueTime::min();
    std::array<std::optional<TrueTime>, limits::gateways> left_out;  // until it has had its say
    std::array<TrueTime, limits::gateways> last_owed;
    std::vector<AwaitedStop> stops;
  };

  FactId add(SavedFact fact);
  [[nodiscard]] static bool is_in(const SealedState& state, const SavedFact& fact);
  [[nodiscard]] std::vector<NodeId> keepers_of(FactId id) const;
  [[nodiscard]] bool is_left_out(NodeId node, TurbineId turbine) const;
  [[nodiscard]] bool can_witness(GatewayIndex gateway, TurbineId turbine) const;
  void follow_gateways(TurbineId turbine);
  void let_gateways_learn(FactId id, SavedFact& fact);
  void find_export_orders();
  void forget_what_no_disk_has();

  void judge_new_locks(TurbineId turbine);
  void judge_facts();
  void judge_hold(TurbineId turbine);
  void judge_stops(TurbineId turbine);

  TrueHistory& history_;
  OrderLog orders_;
  std::vector<WatchedUnit> units_;
  std::map<FactId, SavedFact> facts_;
  FactId next_id_ = 0;
  std::set<RequestId> repeated_calls_;
  TrueTime gateway_disk_lost_at_ = TrueTime::min();
  std::map<NodeId, std::set<FactId>> kept_;  // by the owner of the disk
  std::map<std::pair<NodeId, int>, std::set<FactId>> copies_;
  // For each disk and unit: a generation whose cold start the disk came back too late to affect.
  std::map<std::pair<NodeId, TurbineId>, std::optional<GenerationId>> put_back_in_;
};

}  // namespace tidal::lab::sim
