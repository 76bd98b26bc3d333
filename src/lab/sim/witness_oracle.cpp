#include "lab/sim/witness_oracle.hpp"

#include "lab/sim/export_oracle.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Duration witness_lag = 1s;
constexpr Duration longest_confirmation = 3500ms;  // for which a gateway carries one on
constexpr Duration longest_save = 1500ms;
// A gateway first asks its peers for export orders, and gives the unit its share. It may repeat
// each only after a second.
constexpr Duration longest_vouch = 2s;
constexpr Duration longest_stop = 500ms;

// Stands for any export order, since each may raise the shares.
const Change any_export_order{.export_share_w = INT32_MAX};

std::string name_one_of(const std::vector<NodeId>& keepers) {
  if (keepers.empty()) return "some gateway";
  const NodeId keeper = keepers.front();
  return keeper.is_gateway() ? fmt::format("gateway {}", keeper.unit)
                             : fmt::format("replica {}", keeper.index);
}

}  // namespace

// ---- What people do ----

void WitnessOracle::on_attempt(RequestId call, GatewayIndex gateway,
                               const gateway::Submission& submission) {
  if (orders_.contains(call)) repeated_calls_.insert(call);
  const bool is_urgent = submission.change.run == false && submission.seen.empty();
  for (const TurbineId turbine : submission.turbines) {
    if (!is_urgent || orders_.contains(call)) break;
    units_[turbine].stops.push_back({call, gateway, history_.now()});
  }
  orders_.on_attempt(call, {submission.change, submission.turbines, history_.now(), gateway});
}

void WitnessOracle::on_answer(RequestId call, const gateway::Result& result) {
  const OrderLog::SentOrder* order = orders_.on_answer(call, result, history_.now());
  if (order == nullptr) return;
  for (const gateway::TurbineResult& one : result.turbines) {
    if (!one.is_saved_in_full()) continue;
    const bool is_witnessed = (!order->change.lock.empty() || !repeated_calls_.contains(call)) &&
                              can_witness(order->gateway, one.turbine);
    for (const Restriction& restriction : restrictions_of(order->change)) {
      const FactId id =
          add({restriction, one.turbine, call, order->sent, one.generation, one.revision});
      if (is_witnessed) kept_[NodeId::gateway(order->gateway)].insert(id);
      facts_[id].is_at_some_gateway = order->sent > gateway_disk_lost_at_;
    }
  }
}

void WitnessOracle::on_export_order(RequestId call) {
  orders_.on_attempt(call,
                     {any_export_order, gateway::every_turbine(units_.size()), history_.now()});
}

void WitnessOracle::on_export_answer(RequestId call, bool is_saved,
                                     std::optional<std::int64_t> limit_w) {
  const gateway::Result result =
      gateway::unsent({gateway::every_turbine(units_.size())},
                      is_saved ? RequestOutcome::saved : RequestOutcome::unknown, {});
  const TrueTime sent = orders_.on_answer(call, result, history_.now())->sent;
  for (TurbineId turbine = 0; is_saved && limit_w && turbine < units_.size(); ++turbine) {
    const std::optional<SealedState>& state = history_.unit(turbine).state;
    if (!state || !state->values.setpoints.export_share_w) continue;
    const VersionedSetpoints& values = state->values;
    add({.restriction = {Restriction::Aspect::export_share, *values.setpoints.export_share_w},
         .turbine = turbine,
         .call = call,
         .sent = sent,
         .generation = values.generation_id,
         .revision = values.version.revision,
         .ledger_text = ledger_text_of_limit(*limit_w)});
  }
  find_export_orders();
}

void WitnessOracle::on_engineer(TurbineId turbine, GatewaySet left_out) {
  WatchedUnit& unit = units_[turbine];
  unit.engineer_acted = history_.now();
  for (GatewayIndex gateway = 0; gateway < history_.gateways(); ++gateway) {
    if (left_out.contains(gateway)) unit.left_out.at(gateway) = history_.now();
  }
  history_.count(left_out.empty() ? "an engineer confirmed" : "an engineer left a gateway out");
}

// ---- Which disks have what ----

WitnessOracle::FactId WitnessOracle::add(SavedFact fact) {
  const FactId id = next_id_++;
  const TrueHistory::TrueUnit& unit = history_.unit(fact.turbine);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const SealedState& disk = unit.disks[index];
    if (disk.values.generation_id == fact.generation && is_in(disk, fact)) {
      kept_[{fact.turbine, index}].insert(id);
    }
  }
  facts_[id] = std::move(fact);
  return id;
}

bool WitnessOracle::is_in(const SealedState& state, const SavedFact& fact) {
  const VersionedSetpoints& values = state.values;
  return fact.restriction.is_kept_by(values) &&
         (values.generation_id != fact.generation || values.version.revision >= fact.revision);
}

void WitnessOracle::observe(const Entry& entry) {
  if (const auto* sample = std::get_if<SampleRecord>(&entry.record)) {
    for (const LockId holder : sample->locks.held) {
      units_[entry.node.unit].locked_at_turbine[holder] = entry.at;
    }
  } else if (const auto* step = std::get_if<Stepped>(&entry.record)) {
    std::vector<AwaitedStop>& stops = units_[entry.node.unit].stops;
    if (step->setpoints.run || stops.empty()) return;
    stops.clear();
    history_.count("I4: a stop came in time");
  } else if (const auto* started = std::get_if<ColdStarted>(&entry.record)) {
    // The engineer who forces one gives up what the disks that are away may have.
    for (ReplicaIndex index = 0; started->forced && index < replicas_per_unit; ++index) {
      kept_.erase({entry.node.unit, index});
    }
  }
}

void WitnessOracle::on_synced(NodeId replica, const SealedState& state) {
  const TrueHistory::TrueUnit& unit = history_.unit(replica.unit);
  for (auto& [id, fact] : facts_) {
    if (fact.turbine != replica.unit || state.values.generation_id != unit.generation) continue;
    if (is_in(state, fact)) {
      kept_[replica].insert(id);
    } else if (state.seal.is_held && !fact.restriction.is_kept_by(unit.state->values)) {
      fact.was_lost = true;
    }
    // A copy that came back after the cold start took no part in it, and P7 has it overwritten.
    if (fact.was_lost && !is_in(state, fact) &&
        put_back_in_[{replica, replica.unit}] == unit.generation) {
      kept_[replica].erase(id);
    }
  }
  judge_new_locks(replica.unit);
  judge_facts();
}

void WitnessOracle::on_disk_destroyed(NodeId node, std::optional<int> copy) {
  kept_[node] = copy ? copies_[{node, *copy}] : std::set<FactId>{};
  if (node.is_gateway()) {
    gateway_disk_lost_at_ = history_.now();
    for (auto& each : facts_) each.second.is_at_some_gateway = false;
  }
  if (node.is_replica()) put_back_in_[{node, node.unit}] = history_.unit(node.unit).generation;
  for (TurbineId turbine = 0; node.is_gateway() && turbine < units_.size(); ++turbine) {
    const TrueHistory::TrueUnit& unit = history_.unit(turbine);
    const bool has_vouched =
        unit.state && !unit.state->seal.owes(static_cast<GatewayIndex>(node.unit));
    if (has_vouched) put_back_in_[{node, turbine}] = unit.generation;
  }
  find_export_orders();
  forget_what_no_disk_has();
}

void WitnessOracle::find_export_orders() {
  const auto is_export = [](const auto& each) { return !each.second.ledger_text.empty(); };
  if (std::ranges::none_of(facts_, is_export)) return;
  for (GatewayIndex gateway = 0; gateway < history_.gateways(); ++gateway) {
    const std::string ledger = history_.program(gateway).folder().ledger_bytes();
    std::set<FactId>& kept = kept_[NodeId::gateway(gateway)];
    for (auto& [id, fact] : facts_) {
      if (fact.ledger_text.empty()) continue;
      const bool had_it = kept.erase(id) > 0;
      if (ledger.find(fact.ledger_text) == std::string::npos) continue;
      const TurbineId turbine = fact.turbine;
      const TrueHistory::TrueUnit& unit = history_.unit(turbine);
      const auto was_left_out = [&](NodeId keeper) { return is_left_out(keeper, turbine); };
      if (!had_it && !unit.is_held() && std::ranges::any_of(keepers_of(id), was_left_out)) {
        fact.passed_on.emplace(NodeId::gateway(gateway), unit.generation);
      }
      kept.insert(id);
    }
  }
}

void WitnessOracle::forget_what_no_disk_has() {
  std::erase_if(facts_, [&](const auto& each) {
    return !each.second.is_at_some_gateway && keepers_of(each.first).empty();
  });
}

std::vector<NodeId> WitnessOracle::keepers_of(FactId id) const {
  std::vector<NodeId> keepers;
  for (const auto& [node, kept] : kept_) {
    if (kept.contains(id)) keepers.push_back(node);
  }
  return keepers;
}

bool WitnessOracle::is_left_out(NodeId node, TurbineId turbine) const {
  return node.is_gateway() && units_[turbine].left_out.at(node.unit).has_value();
}

// A gateway that was left out records nothing until it has had its say.
bool WitnessOracle::can_witness(GatewayIndex gateway, TurbineId turbine) const {
  return history_.witnessed_for(gateway, turbine) >= witness_lag &&
         history_.now() - units_[turbine].last_owed.at(gateway) >= witness_lag;
}

void WitnessOracle::follow_gateways(TurbineId turbine) {
  const std::optional<SealedState>& state = history_.unit(turbine).state;
  WatchedUnit& unit = units_[turbine];
  for (GatewayIndex gateway = 0; gateway < history_.gateways(); ++gateway) {
    if (!state || (state->seal.owes(gateway) && state->seal.vouched.contains(gateway))) {
      unit.last_owed.at(gateway) = history_.now();
    }
    std::optional<TrueTime>& named = unit.left_out.at(gateway);
    if (named && history_.now() > *named + longest_confirmation &&
        history_.witnessed_for(gateway, turbine) >= witness_lag) {
      named.reset();
    }
  }
}

void WitnessOracle::let_gateways_learn(FactId id, SavedFact& fact) {
  const TrueHistory::TrueUnit& unit = history_.unit(fact.turbine);
  const auto has_it = [&](const SealedState& disk) {
    return disk.values.generation_id == unit.generation && is_in(disk, fact);
  };
  if (std::ranges::count_if(unit.disks, has_it) < 2) return fact.on_two_disks_since.reset();
  if (!fact.on_two_disks_since) fact.on_two_disks_since = history_.now();
  if (history_.now() - *fact.on_two_disks_since < witness_lag || !fact.ledger_text.empty()) return;
  for (GatewayIndex gateway = 0; gateway < history_.gateways(); ++gateway) {
    if (can_witness(gateway, fact.turbine)) kept_[NodeId::gateway(gateway)].insert(id);
  }
}

// ---- The rules ----

void WitnessOracle::tick() {
  for (const TurbineId turbine : gateway::every_turbine(units_.size())) {
    follow_gateways(turbine);
    judge_hold(turbine);
    judge_stops(turbine);
  }
  for (auto& [id, fact] : facts_) let_gateways_learn(id, fact);
  judge_facts();
}

void WitnessOracle::judge_new_locks(TurbineId turbine) {
  const std::optional<SealedState>& state = history_.unit(turbine).state;
  if (!state) return;
  WatchedUnit& unit = units_[turbine];
  const auto before = std::exchange(unit.values, state->values);
  if (!before || before->generation_id != state->values.generation_id) return;
  const TrueTime lately = history_.now() - longest_save;
  for (const LockId holder : state->values.locks.held) {
    if (before->locks.holds(holder)) continue;
    const auto names_it = [&](const Change& it) { return std::ranges::count(it.lock, holder) > 0; };
    const auto at_turbine = unit.locked_at_turbine.find(holder);
    const bool has_author =
        orders_.may_have_applied(turbine, lately, {}, names_it) ||
        unit.engineer_acted >= lately - longest_confirmation ||
        (at_turbine != unit.locked_at_turbine.end() && at_turbine->second >= lately);
    history_.expect(has_author, PromiseId::p8, turbine, "I1: a lock had an author",
                    [] { return "the unit took a lock on nobody's order"; });
  }
}

void WitnessOracle::judge_facts() {
  for (const auto& each : facts_) {
    const SavedFact& fact = each.second;
    const TrueHistory::TrueUnit& unit = history_.unit(fact.turbine);
    if (unit.is_held()) continue;
    const Restriction& restriction = fact.restriction;
    const bool is_kept = restriction.is_kept_by(unit.state->values);
    if (is_kept && !fact.was_lost) continue;
    const auto lifts = [&](const Change& change) { return restriction.is_lifted_by(change); };
    if (orders_.may_have_applied(fact.turbine, fact.sent, fact.call, lifts)) continue;
    std::vector<NodeId> keepers = keepers_of(each.first);
    std::erase_if(keepers, [&](NodeId keeper) {
      const bool came_too_late =
          fact.was_lost && (put_back_in_[{keeper, fact.turbine}] == unit.generation ||
                            fact.passed_on.contains({keeper, unit.generation}));
      return came_too_late || is_left_out(keeper, fact.turbine);
    });
    const bool is_any_left_out = units_[fact.turbine].left_out != WatchedUnit{}.left_out;
    if (keepers.empty() && (!fact.is_at_some_gateway || is_any_left_out)) continue;
    const bool is_lock = restriction.aspect == Restriction::Aspect::lock;
    history_.expect(is_kept, is_lock ? PromiseId::p8 : PromiseId::p3, fact.turbine,
                    "I2: what was lost came back", [&] {
                      return fmt::format(
                          "the unit is released without the {} of {:.3f} s, though {} has a copy",
                          restriction.describe(), in_s(fact.sent.time_since_epoch()),
                          name_one_of(keepers));
                    });
  }
}

void WitnessOracle::judge_hold(TurbineId turbine) {
  const TrueHistory::TrueUnit& unit = history_.unit(turbine);
  if (unit.may_have_gone_back() || !unit.state) return;
  bool have_all_heard = history_.linked_for() >= longest_vouch;
  for (GatewayIndex gateway = 0; gateway < history_.gateways(); ++gateway) {
    have_all_heard &= history_.witnessed_for(gateway, turbine) >= longest_vouch;
  }
  const bool is_needless = !unit.state->seal.objected.empty() || (have_all_heard && unit.is_held());
  history_.expect(!is_needless, PromiseId::p8, turbine, "I3: no needless hold",
                  [] { return "the unit stays held, though its disks have not gone back"; });
}

// A stop is awaited only from a gateway that has heard the unit all along.
void WitnessOracle::judge_stops(TurbineId turbine) {
  std::erase_if(units_[turbine].stops, [&](const AwaitedStop& stop) {
    const Duration waited = history_.now() - stop.sent;
    if (waited < longest_stop) return false;
    const auto starts = [](const Change& change) { return change.run == true; };
    const bool is_excused = history_.heard_for(stop.gateway, turbine) < waited + witness_lag ||
                            orders_.may_have_applied(turbine, stop.sent, stop.call, starts);
    history_.expect(is_excused, PromiseId::p3, turbine, "I4: a late stop had an excuse", [&] {
      return fmt::format("a stop has waited {:.0f} ms at gateway {}", in_ms(waited), stop.gateway);
    });
    return true;
  });
}

}  // namespace tidal::lab::sim
