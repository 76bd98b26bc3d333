#include "lab/scenario/conditions.hpp"

#include <algorithm>
#include <tuple>

#include "base/overloaded.hpp"
#include "lab/scenario/crystals.hpp"

namespace tidal::lab {

void Conditions::impose(std::uint64_t id, const Verb& verb, const Nodes& nodes) {
  for (const NodeId node : nodes) nodes_[node].holds[id] = {&verb, nodes.size()};
  update(nodes);
}

void Conditions::lift(std::uint64_t id, const Nodes& nodes) {
  for (const NodeId node : nodes) nodes_[node].holds.erase(id);
  update(nodes);
}

// Amounts add up. Of two drifts, hogs or sensor faults the newer holds, and of two disk fates the
// worse.
Conditions::Condition Conditions::sum(const Held& held) {
  Condition total{.fate = held.condition.fate};
  for (const auto& entry : held.holds) {
    const Hold& hold = entry.second;
    const auto add =
        Overloaded{[&](const verb::Kill& kill) {
                     total.life = Life::dead;
                     total.fate = std::max(total.fate, kill.disk);
                   },
                   [&](const verb::Pause& pause) {
                     total.life = std::max(
                         total.life, pause.before_send ? Life::pausing_before_send : Life::paused);
                   },
                   [&](const verb::Clock& clock) {
                     if (clock.drift_ppm) total.drift_ppm = clock.drift_ppm;
                   },
                   [&](const verb::SlowDisk& slow) { total.disk.delay += slow.delay; },
                   [&](const verb::FullDisk&) { total.disk.full = true; },
                   [&](const verb::FailingDisk&) { total.disk.failing = true; },
                   [&](const verb::Sensor& sensor) { total.sensor = sensor.fault; },
                   [&](const verb::CpuHog& hog) { total.hog = hog; },
                   [&](const verb::Garbage& garbage) {
                     total.garbage_per_s += garbage.per_s / static_cast<double>(hold.nodes);
                   },
                   [](const auto&) {}};
    std::visit(add, *hold.verb);
  }
  // While any fault holds a node, it gets no better: a dead one is not started while its host is
  // paused, and a paused one does not run on until its next command.
  if (total.life != Life::running) total.life = std::max(total.life, held.condition.life);
  return total;
}

void Conditions::update(const Nodes& nodes) {
  std::map<std::tuple<Life, Life, DiskFate>, Nodes> changes;
  for (const NodeId node : nodes) {
    Held& held = nodes_[node];
    Condition after = sum(held);
    update_surroundings(node, held.condition, after);
    if (after.life != held.condition.life) {
      changes[{held.condition.life, after.life, after.fate}].push_back(node);
    }
    if (after.life != Life::dead) after.fate = DiskFate::keep;
    held.condition = after;
  }
  for (const auto& [change, changed] : changes) {
    const auto [from, to, fate] = change;
    change_life(changed, from, to, fate);
  }
}

void Conditions::update_surroundings(NodeId node, const Condition& before, const Condition& after) {
  if (after.drift_ppm != before.drift_ppm) {
    executor_.set_drift(node, after.drift_ppm.value_or(crystal_of(scenario_, node).drift_ppm));
  }
  if (after.disk != before.disk) executor_.set_disk(node, after.disk);
  if (after.sensor != before.sensor) executor_.set_sensor(node.unit, after.sensor);
  if (after.hog != before.hog) executor_.set_hog(node, after.hog);
  if (after.garbage_per_s != before.garbage_per_s) executor_.set_garbage(node, after.garbage_per_s);
}

void Conditions::change_life(const Nodes& nodes, Life from, Life to, DiskFate fate) {
  switch (to) {
    case Life::running:
      return from == Life::dead ? executor_.start(nodes, fate) : executor_.resume(nodes);
    case Life::pausing_before_send: return executor_.pause_before_send(nodes);
    case Life::paused: return executor_.pause(nodes);
    case Life::dead: return executor_.kill(nodes);
  }
}

}  // namespace tidal::lab
