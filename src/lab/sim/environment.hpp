// What all parts of a simulation share: the scenario, virtual time, the network and the random
// stream.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <tuple>
#include <vector>

#include "core/law/discon.hpp"
#include "core/schedule/schedule.hpp"
#include "core/unit/keyed_stop.hpp"
#include "core/unit/output.hpp"
#include "core/wire/ground_state.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/sim/event_queue.hpp"
#include "lab/sim/network.hpp"
#include "lab/sim/trace.hpp"

namespace tidal::lab::sim {

using Recorder = std::function<void(const Entry&)>;

// A simulation has no secrets.
inline constexpr SiteKey site_key{};

// Uniform from `low` to `high`. The standard distributions would differ between libraries.
inline Duration draw_between(Random& random, Duration low, Duration high) {
  return low + Duration{random.below(static_cast<std::uint64_t>((high - low).count()) + 1)};
}

// Models machines that cannot keep up: from the cold start on, any replica may be delayed at any
// point.
struct Overload {
  Duration longest{};        // of each delay
  double at_wake = 0;        // the chance of a delay as a process wakes
  double between_steps = 0;  // and between any two steps of its loop
  bool plant_too = false;

  [[nodiscard]] bool affects(NodeId node) const {
    return longest > 0ns && (node.is_replica() || (plant_too && node.is_turbine()));
  }
};

// The host of each replica, according to the newest Assignment that any replica has tried to save.
// Only the fault injection and the operators use this; no simulated node can see it.
class Assignments {
 public:
  // A unit begins where the first plan that has it puts it.
  void add_units_of(const Schedule& schedule) {
    while (newest_.size() < schedule.units.size()) {
      const auto& replicas = schedule.units[newest_.size()].replicas;
      newest_.push_back({.hosts = {replicas[0].host, replicas[1].host, replicas[2].host}});
    }
  }

  void update(TurbineId turbine, const Assignment& assignment) {
    if (assignment.since > newest_[turbine].since) newest_[turbine] = assignment;
  }

  [[nodiscard]] UnitHosts hosts_of_unit(TurbineId turbine) const { return newest_[turbine].hosts; }

 private:
  std::vector<Assignment> newest_;  // by turbine
};

// The answer to a keyed stop may be about an earlier request with its key, whose id it does not
// give. The operators' record needs that id, so they look it up here. No simulated node can.
class TakenRequests {
 public:
  void add(TurbineId turbine, const RevisionAssigned& taken) {
    ids_[{turbine, key_part_of(taken.request), taken.revision, taken.start}] = taken.request;
  }

  // The id with that key that became this revision, or else the one given.
  [[nodiscard]] RequestId id_of(TurbineId turbine, const Requested& saved) const {
    const auto found =
        ids_.find({turbine, key_part_of(saved.request), saved.revision, saved.start});
    return found == ids_.end() ? saved.request : found->second;
  }

 private:
  std::map<std::tuple<TurbineId, RequestId, Revision, Cycle>, RequestId> ids_;
};

class GatewayProgram;

struct Environment {
  const Scenario& scenario;
  Schedule& schedule;  // the newest that any machine has
  Recorder record;
  std::optional<Tracer> tracer;
  Random random;
  Overload overload{};
  BranchCounts branches{};  // of every replica that has ended
  EventQueue queue{scenario.array.turbines};
  SimulatedNetwork network{*this};
  Assignments assignments{};
  TakenRequests taken_requests{};
  // Only with a [law]: its fingerprint, and its processes. See library.hpp.
  Hash library{};
  std::array<std::unique_ptr<Discon>, replicas_per_unit> library_hosts{};
  // Only with whole gateways: their programs, and who watches the replicas' disks.
  std::vector<GatewayProgram*> gateway_programs{};
  std::function<void(NodeId, const DiskState&)> on_synced{};

  [[nodiscard]] TrueTime now() const { return queue.now(); }
  void trace(Instance node, std::string_view what) const {
    if (tracer) tracer->fault(now(), node, what);
  }
};

}  // namespace tidal::lab::sim
