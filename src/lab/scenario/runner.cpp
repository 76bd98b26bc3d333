#include "lab/scenario/runner.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <utility>

#include "core/base/overloaded.hpp"
#include "core/schedule/plan.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/scenario/selection.hpp"

namespace tidal::lab {
namespace {

// How much more a healthy link could take, and still be as quick as the plan assumes.
Duration spare_delay(const Scenario& scenario) {
  const Duration planned = std::min(scenario.timing.network_delay,
                                    scenario.timing.turbine_delay - scenario.network.turbine_extra);
  return planned - scenario.network.delay - scenario.network.jitter;
}

Instances within_scope(Instances selected, TargetScope scope, Executor& executor) {
  if (scope == TargetScope::nodes || scope == TargetScope::processes || scope == TargetScope::hosts)
    return selected;
  std::erase_if(selected, [scope](Instance each) {
    return (each.node.is_gateway() && scope != TargetScope::disks) || each.node.is_monitor();
  });
  if (scope != TargetScope::turbines) return selected;
  Instances turbines;
  for (const auto& [node, host] : selected) {
    if (node.is_turbine() || executor.hosts_of_unit(node.unit)[node.index] == host) {
      turbines.push_back({NodeId::turbine(node.unit)});
    }
  }
  return as_set(std::move(turbines));
}

bool is_aimed_at_units(const Verb& verb) {
  const TargetScope scope = traits_of(verb).scope;
  return scope == TargetScope::replicas || scope == TargetScope::parts ||
         scope == TargetScope::turbines;
}

// Whether the fault is over at once, unless its event gives a duration.
bool is_momentary(const Verb& verb) {
  const auto* clock = std::get_if<verb::Clock>(&verb);
  return std::holds_alternative<verb::CorruptState>(verb) ||
         (clock != nullptr && !clock->drift_ppm);
}

std::optional<std::int64_t> scaled(std::optional<double> amount, double factor) {
  if (!amount) return std::nullopt;
  return std::llround(*amount * factor);
}

// Rounds to microseconds, so that the last bit of a logarithm cannot make runs differ between
// machines.
Duration from_us(double amount) { return std::chrono::microseconds{std::llround(amount)}; }

double draw_exponential(Random& random) { return -std::log(1 - random.fraction()); }

// By the Box-Muller transform.
double draw_normal(Random& random) {
  const double radius = std::sqrt(2 * draw_exponential(random));
  return radius * std::cos(2 * std::numbers::pi * random.fraction());
}

double normal_cdf(double z) { return std::erfc(-z / std::numbers::sqrt2) / 2; }

// The first term is for the lengths below the maximum, and the second for those capped at it.
double mean_length_us(const verb::Stall& stall) {
  const double z = std::log(in_us(stall.max) / in_us(stall.median));
  return in_us(stall.median) * std::exp(0.5) * normal_cdf(z - 1) +
         in_us(stall.max) * normal_cdf(-z);
}

}  // namespace

StallSeries::StallSeries(const verb::Stall& stall, Random random, TrueTime from, TrueTime until)
    : stall_(stall), random_(random), running_from_(from), until_(until) {}

std::optional<StallSeries::StallInterval> StallSeries::next() {
  if (stall_.share_percent == 0) return std::nullopt;
  const double mean_gap_us = mean_length_us(stall_) * (100 / stall_.share_percent - 1);
  const double gap_us = mean_gap_us * draw_exponential(random_);
  const TrueTime at = running_from_ + from_us(std::min(in_us(until_ - running_from_), gap_us));
  if (at + 1us > until_) return std::nullopt;
  const Duration drawn = from_us(in_us(stall_.median) * std::exp(draw_normal(random_)));
  running_from_ = std::min(at + std::min(drawn, stall_.max), until_);
  return StallInterval{at, running_from_ - at};
}

ScenarioRunner::ScenarioRunner(const Scenario& scenario, const Schedule& schedule,
                               Executor& executor)
    : scenario_(scenario),
      schedule_(schedule),
      groups_(plan(last_config(scenario))),
      all_nodes_(all_instances(scenario, schedule)),
      all_parts_(groups_.parts_of(all_nodes_)),
      executor_(executor),
      end_(executor.now() + scenario.duration),
      random_(random_for(scenario, RandomStream::events)),
      workload_(scenario, end_ - scenario.duration),
      active_faults_(scenario, executor) {
  for (std::uint32_t index = 0; index < scenario.events.size(); ++index) {
    const ScenarioEvent& event = scenario.events[index];
    pending_.emplace(end_ - scenario.duration + event.at, PendingFiring{index, event.times});
  }
}

TrueTime ScenarioRunner::next_due() const {
  return std::min({end_, workload_.next_due(), pending_.empty() ? end_ : pending_.begin()->first});
}

void ScenarioRunner::run_due() {
  for (TrueTime at = next_due(); at < end_ && at <= executor_.now(); at = next_due()) {
    if (pending_.empty() || pending_.begin()->first > at) {
      executor_.operators().request(workload_.take());
      continue;
    }
    std::visit(Overloaded{[&](const PendingFiring& due) { fire_or_await(due, at); },
                          [&](const PendingUndo& due) { undo(due.firing); },
                          [&](PendingStall due) { pause(std::move(due)); }},
               pending_.extract(pending_.begin()).mapped());
  }
}

void ScenarioRunner::acknowledged(TurbineId turbine) {
  if (executor_.now() >= end_) return;
  for (const PendingFiring& due : std::exchange(awaiting_acknowledgement_, {})) {
    fire(due, executor_.now(), turbine);
  }
}

void ScenarioRunner::finish() {
  for (auto& [id, firing] : in_force_) record(firing, executor_.now(), std::nullopt);
  in_force_.clear();
  pending_.clear();
  awaiting_acknowledgement_.clear();
}

void ScenarioRunner::fire_or_await(const PendingFiring& due, TrueTime at) {
  if (scenario_.events[due.event].on_acknowledgement) {
    awaiting_acknowledgement_.push_back(due);
  } else {
    fire(due, at, 0);
  }
}

void ScenarioRunner::fire(const PendingFiring& due, TrueTime at, TurbineId acknowledged) {
  const ScenarioEvent& event = scenario_.events[due.event];
  Selection selection{scenario_.array, schedule_, all_parts_, executor_, random_, acknowledged};
  const Instances parts =
      within_scope(selection.resolve(event.target), traits_of(event.verb).scope, executor_);
  const Instances target = is_aimed_at_units(event.verb) ? parts : groups_.nodes_of(parts);
  if (std::holds_alternative<verb::Stall>(event.verb)) {
    start_stalls(due, at, target);
  } else {
    begin(due.event, {&event.verb, target, rule_for(event.verb, target, selection)},
          is_momentary(event.verb) ? event.lasts.value_or(0s) : event.lasts);
  }
  // Counted from when it was due, so that a late runner does not delay the next firing.
  if (due.times_left > 1)
    pending_.emplace(at + event.every, PendingFiring{due.event, due.times_left - 1});
}

std::optional<LinkRule> ScenarioRunner::rule_for(const Verb& verb, const Instances& target,
                                                 Selection& selection) const {
  const auto nodes_in = [&](const std::vector<Selector>& from) {
    return from.empty() ? all_nodes_ : groups_.nodes_of(selection.resolve(from));
  };
  if (const auto* cut = std::get_if<verb::Cut>(&verb)) {
    Instances others = nodes_in(cut->from);
    if (cut->from.empty()) {
      std::erase_if(others, [&](Instance each) { return contains(target, each); });
    }
    return LinkRule{0, target, std::move(others), cut->one_way, Impairment::cut(), cut->network};
  }
  if (const auto* degrade = std::get_if<verb::Degrade>(&verb)) {
    return LinkRule{0,
                    target,
                    nodes_in(degrade->from),
                    degrade->one_way,
                    degrade->impairment,
                    degrade->network};
  }
  return std::nullopt;
}

// Each machine draws from a stream of its own, so a drill has the same pauses as the simulator.
void ScenarioRunner::start_stalls(const PendingFiring& due, TrueTime at, const Instances& target) {
  const ScenarioEvent& event = scenario_.events[due.event];
  const TrueTime until = event.lasts ? at + *event.lasts : end_;
  Random seeds =
      random_for(scenario_, RandomStream::stalls).stream(due.event).stream(due.times_left);
  for (Instances& machine : by_machine(target)) {
    const StallSeries series{std::get<verb::Stall>(event.verb), Random{seeds.next()}, at, until};
    schedule_next_stall({due.event, std::move(machine), series});
  }
}

void ScenarioRunner::schedule_next_stall(PendingStall stall) {
  const auto next = stall.series.next();
  if (!next) return;
  stall.length = next->length;
  pending_.emplace(next->at, std::move(stall));
}

void ScenarioRunner::pause(PendingStall stall) {
  static const Verb plain_pause = verb::Pause{};
  begin(stall.event, {&plain_pause, stall.machine}, stall.length);
  schedule_next_stall(std::move(stall));
}

void ScenarioRunner::begin(std::uint32_t index, Firing firing, std::optional<Duration> lasts) {
  const FiringId id = firings_++;
  if (firing.links) firing.links->id = id;
  if (firing.links && scenario_.array.networks == 1) firing.links->network.reset();
  firing.faults = faults_of(index, firing);

  const TrueTime began = executor_.now();
  for (Entry& fault : firing.faults) fault.at = began;
  Firing& applied = in_force_[id] = std::move(firing);
  apply(id, applied);

  // Counted from when its last node was hit, so that a slow runner shortens it for none.
  applied.in_force_from = executor_.now();
  if (lasts) pending_.emplace(applied.in_force_from + *lasts, PendingUndo{id});
}

std::vector<Entry> ScenarioRunner::faults_of(std::uint32_t index, const Firing& firing) {
  std::vector<Entry> faults;
  const std::optional<FaultKind> kind = traits_of(*firing.verb).fault;
  if (!kind) return faults;
  const auto* kill = std::get_if<verb::Kill>(firing.verb);
  const auto* pause = std::get_if<verb::Pause>(firing.verb);
  const auto hosts_of_unit = [this](TurbineId turbine) { return executor_.hosts_of_unit(turbine); };
  const Instances parts =
      is_aimed_at_units(*firing.verb) ? firing.target : groups_.parts_of(firing.target);
  std::optional<LinkRule> between_parts = firing.links;
  if (between_parts) {
    between_parts->target = parts;
    between_parts->others = groups_.parts_of(between_parts->others);
  }
  const bool is_masked = firing.links && links_.is_masked(*firing.links);
  for (const Instance hit : between_parts ? at_fault(*between_parts, hosts_of_unit) : parts) {
    const NodeId node = hit.node;
    if (node.is_monitor()) continue;
    const Fault fault{.event = index,
                      .kind = *kind,
                      .disk = kill != nullptr ? kill->disk : DiskFate::keep,
                      .was_leader = node.is_replica() &&
                                    hosts_of_unit(node.unit)[node.index] == hit.host &&
                                    executor_.leader_of(node.unit) == node.index,
                      .deferred = pause != nullptr && pause->before_send,
                      .silenced = between_parts && silences(*between_parts, hit, all_parts_),
                      .light_loss = firing.links &&
                                    firing.links->impairment.is_light_loss(spare_delay(scenario_)),
                      .warning = kill != nullptr && kill->warning,
                      .masked = is_masked};
    faults.push_back({.node = node, .record = fault, .host = hit.host});
  }
  return faults;
}

void ScenarioRunner::apply(FiringId id, const Firing& firing) {
  const Instances& target = firing.target;
  if (firing.links) {
    links_.add(*firing.links);
    change_links();
  }
  const auto act = Overloaded{[&](const verb::Kill& kill) {
                                if (!kill.copy) return;
                                for (const Instance each : target)
                                  executor_.choose_copy(each, *kill.copy);
                              },
                              [&](const verb::CopyDisks& copy) {
                                for (const Instance each : target)
                                  executor_.copy_disk(each, copy.copy);
                              },
                              [&](const verb::Clock& clock) {
                                if (clock.step == 0ns) return;
                                for (const Instance each : target)
                                  executor_.step_clock(each, clock.step);
                              },
                              [&](const verb::CorruptState& corrupt) {
                                for (const Instance replica : target) {
                                  const Instance node = groups_.node_of(replica);
                                  if (active_faults_.is_dead(node)) continue;
                                  executor_.flip_state_bit(node, replica.node.unit, random_.next(),
                                                           corrupt.anywhere);
                                }
                              },
                              [&](const verb::LoseRows&) { change_row_losses(target); },
                              [&](const verb::Grow&) { executor_.begin_stage(); },
                              [&](const verb::Retire&) { executor_.begin_stage(); },
                              [&](const verb::Install& install) {
                                const Formats build = install.older_build ? Formats{} : next_build;
                                for (const Instance each : target) executor_.set_build(each, build);
                              },
                              [](const auto&) {}};
  active_faults_.add(id, *firing.verb, target);
  std::visit(act, *firing.verb);
  give_order(*firing.verb, target);
}

// For the verbs that are a person's order.
void ScenarioRunner::give_order(const Verb& any_verb, const Instances& target) {
  const auto give = Overloaded{
      [&](const verb::ConfirmLocks& order) {
        for (const TurbineId turbine : turbines_of(target))
          executor_.operators().confirm_locks(turbine, order);
      },
      [&](const verb::WriteLogbook&) { executor_.operators().write_logbook(); },
      [&](const verb::Curtail& curtail) {
        executor_.operators().request(
            curtailment(executor_.now(), turbines_of(target), curtail.percent, scenario_.ratings));
      },
      [&](const verb::ExportLimit& limit) {
        executor_.operators().set_export_limit(scaled(limit.mw, 1e6),
                                               scaled(limit.ramp_mw_min, 1e6 / 60));
      },
      [&](const verb::RestartTurbine&) {
        for (const TurbineId turbine : turbines_of(target))
          executor_.operators().restart_turbine(turbine);
      },
      [&](const verb::Lock& lock) { set_locked(target, lock.holder, true); },
      [&](const verb::Unlock& unlock) { set_locked(target, unlock.holder, false); },
      [&](const verb::OrderColdStart&) {
        for (const TurbineId turbine : turbines_of(target))
          executor_.operators().force_cold_start(turbine);
      },
      [&](const verb::DrainHost& drain) { set_drained(target, true, drain.in_place); },
      [&](const verb::UndrainHost&) { set_drained(target, false); },
      [&](const verb::HandBack&) { executor_.operators().hand_back(hosts_of(target)); },
      [&](const verb::SetLaw& set) { executor_.operators().set_law(turbines_of(target), set.law); },
      [&](const verb::RaiseFormat&) { executor_.operators().raise_format(); },
      [](const auto&) {}};
  std::visit(give, any_verb);
}

// A fault that becomes masked, or ceases to be, is recorded as two.
void ScenarioRunner::change_links() {
  const TrueTime before = executor_.now();
  executor_.set_links(links_);
  for (auto& [id, firing] : in_force_) {
    if (!firing.links || firing.faults.empty()) continue;
    const bool is_masked = links_.is_masked(*firing.links);
    if (is_masked == std::get<Fault>(firing.faults.front().record).masked) continue;
    record(firing, before, executor_.now());
    firing.in_force_from = executor_.now();
    for (Entry& entry : firing.faults) {
      entry.at = before;
      std::get<Fault>(entry.record).masked = is_masked;
    }
  }
}

// Of the losses in force at one part, the highest counts.
void ScenarioRunner::change_row_losses(const Instances& parts) {
  for (const Instance part : parts) {
    double percent = 0;
    for (const auto& [id, firing] : in_force_) {
      const auto* lose = std::get_if<verb::LoseRows>(firing.verb);
      if (lose != nullptr && contains(firing.target, part)) {
        percent = std::max(percent, lose->loss_percent);
      }
    }
    executor_.set_row_loss(groups_.node_of(part), part.node.unit, percent);
  }
}

void ScenarioRunner::undo(FiringId id) {
  Firing firing = std::move(in_force_.extract(id).mapped());
  const TrueTime in_force_until = executor_.now();
  active_faults_.remove(id, firing.target);
  if (firing.links) {
    links_.remove(id);
    change_links();
  }
  if (std::holds_alternative<verb::LoseRows>(*firing.verb)) change_row_losses(firing.target);
  if (std::holds_alternative<verb::Curtail>(*firing.verb)) {
    executor_.operators().request(
        curtailment(executor_.now(), turbines_of(firing.target), 100, scenario_.ratings));
  }
  if (std::holds_alternative<verb::ExportLimit>(*firing.verb)) {
    executor_.operators().set_export_limit(std::nullopt, std::nullopt);
  }
  if (const auto* lock = std::get_if<verb::Lock>(firing.verb))
    set_locked(firing.target, lock->holder, false);
  if (std::holds_alternative<verb::DrainHost>(*firing.verb)) set_drained(firing.target, false);
  if (std::holds_alternative<verb::SetLaw>(*firing.verb)) {
    executor_.operators().set_law(turbines_of(firing.target), first_law(scenario_));
  }
  record(firing, in_force_until, executor_.now());
}

void ScenarioRunner::set_drained(const Instances& target, bool drained, bool in_place) {
  for (const HostId host : hosts_of(target))
    executor_.operators().set_drained(host, drained, in_place);
}

// Each firing is another operator's turn, so one holder's orders take different gateways, and race.
void ScenarioRunner::set_locked(const Instances& target, const std::string& holder, bool locked) {
  const auto sender = static_cast<std::uint16_t>(
      lock_orders_++ % std::max<std::size_t>(scenario_.operators.count, 1));
  for (const TurbineId turbine : turbines_of(target)) {
    OperatorRequest request = lock_order(executor_.now(), turbine, holder, locked);
    request.sender = sender;
    executor_.operators().request(std::move(request));
  }
}

// A fault's own times enclose the work of applying and undoing it, which a stall can draw out for
// any time. So unless that work took none, the span between the two goes on record as well.
void ScenarioRunner::record(Firing& firing, TrueTime in_force_until,
                            std::optional<TrueTime> until) {
  for (Entry& entry : firing.faults) {
    std::get<Fault>(entry.record).until = until;
    executor_.record(entry);
    if (entry.at == firing.in_force_from && until <= in_force_until) continue;
    for (const TrueTime at : {firing.in_force_from, in_force_until}) {
      executor_.record(
          {.at = at, .node = entry.node, .record = FaultInForce{}, .host = entry.host});
    }
  }
}

}  // namespace tidal::lab
