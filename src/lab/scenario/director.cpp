#include "lab/scenario/director.hpp"

#include <algorithm>
#include <utility>

#include "core/base/overloaded.hpp"
#include "lab/scenario/selection.hpp"
#include "lab/scenario/verbs.hpp"

namespace tidal::lab {
namespace {

Instances within_reach(Instances selected, Reach reach, Executor& executor) {
  if (reach == Reach::nodes || reach == Reach::processes || reach == Reach::hosts) return selected;
  std::erase_if(selected,
                [](Instance each) { return each.node.is_gateway() || each.node.is_monitor(); });
  if (reach != Reach::turbines) return selected;
  Instances turbines;
  for (const auto& [node, host] : selected) {
    if (node.is_turbine() || executor.holders_of(node.unit)[node.index] == host) {
      turbines.push_back({NodeId::turbine(node.unit)});
    }
  }
  return as_set(std::move(turbines));
}

std::optional<LinkRule> rule_for(const Verb& verb, const Instances& target, Selection& selection,
                                 const Instances& everyone) {
  if (const auto* cut = std::get_if<verb::Cut>(&verb)) {
    Instances others = cut->from.empty() ? everyone : selection.resolve(cut->from);
    if (cut->from.empty()) {
      std::erase_if(others, [&](Instance each) { return contains(target, each); });
    }
    return LinkRule{0, target, std::move(others), cut->one_way, Impairment::cut()};
  }
  if (const auto* degrade = std::get_if<verb::Degrade>(&verb)) {
    Instances others = degrade->from.empty() ? everyone : selection.resolve(degrade->from);
    return LinkRule{0, target, std::move(others), degrade->one_way, degrade->impairment};
  }
  return std::nullopt;
}

// Over as soon as it is done, unless the event says how long it lasts.
bool is_momentary(const Verb& verb) {
  const auto* clock = std::get_if<verb::Clock>(&verb);
  return std::holds_alternative<verb::CorruptState>(verb) ||
         (clock != nullptr && !clock->drift_ppm);
}

}  // namespace

Director::Director(const Scenario& scenario, const Schedule& schedule, Executor& executor)
    : scenario_(scenario),
      schedule_(schedule),
      everyone_(all_instances(scenario, schedule)),
      executor_(executor),
      end_(executor.now() + scenario.duration),
      random_(random_for(scenario, Purpose::events)),
      workload_(scenario, end_ - scenario.duration),
      conditions_(scenario, executor) {
  for (std::uint32_t index = 0; index < scenario.events.size(); ++index) {
    const ScenarioEvent& event = scenario.events[index];
    cues_.emplace(end_ - scenario.duration + event.at, Fire{index, event.times});
  }
}

TrueTime Director::next_due() const {
  return std::min({end_, workload_.next_due(), cues_.empty() ? end_ : cues_.begin()->first});
}

void Director::run_due() {
  for (TrueTime at = next_due(); at < end_ && at <= executor_.now(); at = next_due()) {
    if (cues_.empty() || cues_.begin()->first > at) {
      executor_.request(workload_.take());
      continue;
    }
    std::visit(Overloaded{[&](const Fire& due) { cue(due, at); },
                          [&](const Undo& due) { undo(due.firing); },
                          [&](Stall due) { pause(std::move(due)); }},
               cues_.extract(cues_.begin()).mapped());
  }
}

void Director::acknowledged(TurbineId turbine) {
  if (executor_.now() >= end_) return;
  for (const Fire& due : std::exchange(awaiting_acknowledgement_, {})) {
    fire(due, executor_.now(), turbine);
  }
}

void Director::finish() {
  for (auto& [id, firing] : in_force_) record(firing, std::nullopt);
  in_force_.clear();
  cues_.clear();
  awaiting_acknowledgement_.clear();
}

void Director::cue(const Fire& due, TrueTime at) {
  if (scenario_.events[due.event].on_acknowledgement) {
    awaiting_acknowledgement_.push_back(due);
  } else {
    fire(due, at, 0);
  }
}

void Director::fire(const Fire& due, TrueTime at, TurbineId acknowledged) {
  const ScenarioEvent& event = scenario_.events[due.event];
  Selection selection{scenario_.array, schedule_, everyone_, executor_, random_, acknowledged};
  const Instances target =
      within_reach(selection.resolve(event.target), traits_of(event.verb).reach, executor_);
  if (std::holds_alternative<verb::Stall>(event.verb)) {
    start_stalls(due, at, target);
  } else {
    begin(due.event, {&event.verb, target, rule_for(event.verb, target, selection, everyone_)},
          is_momentary(event.verb) ? event.lasts.value_or(0s) : event.lasts);
  }
  // A director that runs late does not make the next firing any later.
  if (due.times_left > 1) cues_.emplace(at + event.every, Fire{due.event, due.times_left - 1});
}

// Each machine draws from a stream of its own, so a drill has the same pauses as the simulator.
void Director::start_stalls(const Fire& due, TrueTime at, const Instances& target) {
  const ScenarioEvent& event = scenario_.events[due.event];
  const TrueTime until = event.lasts ? at + *event.lasts : end_;
  Random seeds = random_for(scenario_, Purpose::stalls).stream(due.event).stream(due.times_left);
  for (Instances& machine : by_machine(target)) {
    const StallSeries series{std::get<verb::Stall>(event.verb), Random{seeds.next()}, at, until};
    cue_next({due.event, std::move(machine), series});
  }
}

void Director::cue_next(Stall stall) {
  const auto next = stall.series.next();
  if (!next) return;
  stall.length = next->length;
  cues_.emplace(next->at, std::move(stall));
}

void Director::pause(Stall stall) {
  static const Verb plain_pause = verb::Pause{};
  begin(stall.event, {&plain_pause, stall.machine}, stall.length);
  cue_next(std::move(stall));
}

void Director::begin(std::uint32_t index, Firing firing, std::optional<Duration> lasts) {
  const FiringId id = firings_++;
  if (firing.links) firing.links->id = id;
  firing.faults = faults_of(index, firing);

  // A director that runs late does not make the fault any shorter.
  const TrueTime began = executor_.now();
  for (Entry& fault : firing.faults) fault.at = began;
  apply(id, in_force_[id] = std::move(firing));
  if (lasts) cues_.emplace(began + *lasts, Undo{id});
}

std::vector<Entry> Director::faults_of(std::uint32_t index, const Firing& firing) {
  std::vector<Entry> faults;
  const std::optional<FaultKind> kind = traits_of(*firing.verb).fault;
  if (!kind) return faults;
  const auto* kill = std::get_if<verb::Kill>(firing.verb);
  const auto* pause = std::get_if<verb::Pause>(firing.verb);
  const auto holders_of = [this](TurbineId turbine) { return executor_.holders_of(turbine); };
  for (const Instance hit : firing.links ? at_fault(*firing.links, holders_of) : firing.target) {
    const NodeId node = hit.node;
    if (node.is_monitor()) continue;
    const Fault fault{.event = index,
                      .kind = *kind,
                      .disk = kill != nullptr ? kill->disk : DiskFate::keep,
                      .was_leader = node.is_replica() &&
                                    holders_of(node.unit)[node.index] == hit.host &&
                                    executor_.leader_of(node.unit) == node.index,
                      .deferred = pause != nullptr && pause->before_send,
                      .silenced = firing.links && silences(*firing.links, hit, everyone_),
                      .light_loss = firing.links && firing.links->impairment.is_light_loss()};
    faults.push_back({.node = node, .record = fault, .host = hit.host});
  }
  return faults;
}

void Director::apply(FiringId id, const Firing& firing) {
  const Instances& target = firing.target;
  if (firing.links) {
    links_.add(*firing.links);
    executor_.set_links(links_);
  }
  const auto act =
      Overloaded{[&](const verb::Clock& clock) {
                   if (clock.step == 0ns) return;
                   for (const Instance each : target) executor_.step_clock(each, clock.step);
                 },
                 [&](const verb::CorruptState& corrupt) {
                   for (const Instance replica : target) {
                     if (conditions_.is_dead(replica)) continue;
                     executor_.flip_state_bit(replica, random_.next(), corrupt.anywhere);
                   }
                 },
                 [&](const verb::Curtail& curtail) {
                   executor_.request(curtailment(executor_.now(), turbines_of(target),
                                                 curtail.percent, scenario_.ratings));
                 },
                 [&](const verb::RestartTurbine&) {
                   for (const TurbineId turbine : turbines_of(target))
                     executor_.restart_turbine(turbine);
                 },
                 [&](const verb::Reform&) {
                   for (const TurbineId turbine : turbines_of(target)) executor_.reform(turbine);
                 },
                 [&](const verb::Drain&) { set_drained(target, true); },
                 [&](const verb::Undrain&) { set_drained(target, false); },
                 [&](const verb::HandBack&) { executor_.hand_back(hosts_of(target)); },
                 [&](const verb::Grow&) { executor_.begin_stage(); },
                 [&](const verb::Retire&) { executor_.begin_stage(); },
                 [&](const verb::SetLaw& set) { executor_.set_law(turbines_of(target), set.law); },
                 [&](const verb::Install& install) {
                   const Formats build = install.older_build ? older_build : Formats{};
                   for (const Instance each : target) executor_.set_build(each, build);
                 },
                 [&](const verb::RaiseFormat&) { executor_.raise_format(); },
                 [](const auto&) {}};
  conditions_.impose(id, *firing.verb, target);
  std::visit(act, *firing.verb);
}

void Director::undo(FiringId id) {
  Firing firing = std::move(in_force_.extract(id).mapped());
  conditions_.lift(id, firing.target);
  if (firing.links) {
    links_.remove(id);
    executor_.set_links(links_);
  }
  if (std::holds_alternative<verb::Curtail>(*firing.verb)) {
    executor_.request(
        curtailment(executor_.now(), turbines_of(firing.target), 100, scenario_.ratings));
  }
  if (std::holds_alternative<verb::Drain>(*firing.verb)) set_drained(firing.target, false);
  if (std::holds_alternative<verb::SetLaw>(*firing.verb)) {
    executor_.set_law(turbines_of(firing.target), linked_laws().front().name);
  }
  record(firing, executor_.now());
}

void Director::set_drained(const Instances& target, bool drained) {
  for (const HostId host : hosts_of(target)) executor_.set_drained(host, drained);
}

void Director::record(Firing& firing, std::optional<TrueTime> until) {
  for (Entry& entry : firing.faults) {
    std::get<Fault>(entry.record).until = until;
    executor_.record(entry);
  }
}

}  // namespace tidal::lab
