#include "lab/sim/true_history.hpp"

#include "core/base/overloaded.hpp"
#include "lab/check/unit_run.hpp"

namespace tidal::lab::sim {
namespace {

constexpr std::int64_t longest_gap_cycles = 5;

auto position_of(const SealedState& state) {
  return std::pair{state.seal.top, state.values.version.revision};
}

}  // namespace

TrueHistory::TrueHistory(Environment& env, std::deque<GatewayProcess>& gateways)
    : env_(env), gateways_(gateways), units_(env.scenario.array.turbines), links_(units_.size()) {
  for (TurbineId turbine = 0; turbine < turbines(); ++turbine) findings_.emplace_back(turbine);
}

std::vector<RevisionAssigned> TrueHistory::observe(const Entry& entry) {
  if (entry.node.is_gateway()) return {};
  const TurbineId turbine = entry.node.unit;
  TrueUnit& unit = units_[turbine];
  std::vector<RevisionAssigned> decided;
  const auto take =
      Overloaded{[&](const Stepped& step) {
                   undecided_[{turbine, step.hash}].parent = step.parent;
                 },
                 [&](const RevisionAssigned& taken) {
                   undecided_[{turbine, taken.step}].revisions.push_back(taken);
                 },
                 [&](const ColdStarted& started) {
                   undecided_[{turbine, started.hash}].begins = started.id;
                   if (started.forced) ++unit.setbacks;
                 },
                 [&](const Decided& decision) { decided = decide(turbine, decision.hash); },
                 [&](const SampleRecord& sample) {
                   unit.sampled = sample.cycle;
                   unit.is_stopped = sample.latched_stop != Cycle{};
                 },
                 [&](const CommandRecord& command) {
                   if (is_timely_majority(command)) unit.commanded = now();
                 },
                 [](const auto&) {}};
  std::visit(take, entry.record);
  return decided;
}

// A decision also decides the steps that it was built on.
std::vector<RevisionAssigned> TrueHistory::decide(TurbineId turbine, Hash hash) {
  std::vector<RevisionAssigned> revisions;
  while (const auto found = undecided_.extract({turbine, hash})) {
    const UndecidedStep& step = found.mapped();
    std::ranges::copy(step.revisions, std::back_inserter(revisions));
    hash = step.parent;
    if (!step.begins) continue;
    TrueUnit& unit = units_[turbine];
    unit.generation = *step.begins;
    unit.state.reset();
    for (const SealedState& disk : unit.disks) adopt_if_newest(unit, disk);
  }
  return revisions;
}

void TrueHistory::on_synced(NodeId replica, const SealedState& state) {
  TrueUnit& unit = units_[replica.unit];
  unit.disks[replica.index] = state;
  adopt_if_newest(unit, state);
}

void TrueHistory::adopt_if_newest(TrueUnit& unit, const SealedState& state) {
  if (state.values.generation_id != unit.generation) return;
  if (!unit.state || position_of(state) >= position_of(*unit.state)) unit.state = state;
}

void TrueHistory::on_disk_destroyed(NodeId node) {
  if (!node.is_replica()) return;
  ++units_[node.unit].setbacks;
  units_[node.unit].disks[node.index] = {};
}

bool TrueHistory::is_deciding(TurbineId turbine) const {
  return units_[turbine].commanded >= now() - longest_gap_cycles * env_.scenario.timing.cycle;
}

bool TrueHistory::can_hear(const GatewayProcess& gateway, TurbineId turbine) const {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const Instance replica = env_.schedule.node_of(env_.schedule.planned({turbine, index}));
    if (!env_.network.is_sound(gateway.instance(), replica)) return false;
  }
  return gateway.is_running() && is_deciding(turbine);
}

void TrueHistory::look_at_links() {
  for (const GatewayProcess& one : gateways_) {
    for (const GatewayProcess& other : gateways_) {
      if (&one != &other && !env_.network.is_sound(one.instance(), other.instance()))
        parted_at_ = now();
    }
  }
  for (TurbineId turbine = 0; turbine < turbines(); ++turbine) {
    for (GatewayIndex index = 0; index < gateways(); ++index) {
      const GatewayProcess& gateway = gateways_[index];
      GatewayLink& link = links_[turbine][index];
      if (!can_hear(gateway, turbine) || link.gateway != gateway.incarnation()) {
        link = {gateway.incarnation(), now(), now()};
      } else if (program(index).is_disk_slow()) {
        link.witnessed_since = now();
      }
    }
  }
}

Duration TrueHistory::heard_for(GatewayIndex gateway, TurbineId turbine) const {
  return now() - links_[turbine][gateway].heard_since;
}

Duration TrueHistory::witnessed_for(GatewayIndex gateway, TurbineId turbine) const {
  return now() - links_[turbine][gateway].witnessed_since;
}

void TrueHistory::expect(bool held, PromiseId promise, TurbineId turbine, std::string_view rule,
                         const std::function<std::string()>& describe) {
  count(rule);
  if (held) return findings_[turbine].credit(promise, 1);
  if (!broken_rules_.insert(rule).second) return;
  findings_[turbine].expect(false, promise, units_[turbine].sampled, "at {:.3f} s, {}",
                            in_s(now().time_since_epoch()), describe());
}

void TrueHistory::add_findings_to(RunReport& report) const {
  for (const Findings& each : findings_) each.add_to(report);
}

RunReport TrueHistory::report_alone(const RunInfo& run) const {
  RunReport report{.run = run};
  report.not_judged.push_back(
      {{all_promises.begin(), all_promises.end()},
       "the records, whose cycles may repeat: only the oracle judged this run"});
  for (TurbineId turbine = 0; turbine < turbines(); ++turbine) {
    const TrueUnit& unit = units_[turbine];
    if (unit.is_held()) report.held_turbines.push_back(turbine);
    if (unit.is_stopped) report.stopped_turbines.push_back(turbine);
    if (unit.is_held() || unit.is_stopped || !is_deciding(turbine))
      report.uncommanded_turbines.push_back(turbine);
  }
  return report;
}

}  // namespace tidal::lab::sim
