#include "lab/scenario/conditions.hpp"

#include <algorithm>
#include <tuple>

#include "core/base/overloaded.hpp"
#include "lab/scenario/crystals.hpp"

namespace tidal::lab {

void Conditions::impose(std::uint64_t id, const Verb& verb, const Instances& instances) {
  for (const Instance instance : instances)
    instances_[instance].holds[id] = {&verb, instances.size()};
  update(instances);
}

void Conditions::lift(std::uint64_t id, const Instances& instances) {
  for (const Instance instance : instances) instances_[instance].holds.erase(id);
  update(instances);
}

// Amounts add up. Of two drifts, hogs or sensor faults the newer holds, and of two disk fates the
// worse.
Conditions::Condition Conditions::sum(const Held& held) {
  Condition total{.fate = held.condition.fate};
  for (const auto& entry : held.holds) {
    const ColdStartBlock& hold = entry.second;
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

void Conditions::update(const Instances& instances) {
  std::map<std::tuple<Life, Life, DiskFate>, Instances> changes;
  for (const Instance instance : instances) {
    Held& held = instances_[instance];
    Condition after = sum(held);
    update_surroundings(instance, held.condition, after);
    if (after.life != held.condition.life) {
      changes[{held.condition.life, after.life, after.fate}].push_back(instance);
    }
    if (after.life != Life::dead) after.fate = DiskFate::keep;
    held.condition = after;
  }
  for (const auto& [change, changed] : changes) {
    const auto [from, to, fate] = change;
    change_life(changed, from, to, fate);
  }
}

void Conditions::update_surroundings(Instance instance, const Condition& before,
                                     const Condition& after) {
  if (after.drift_ppm != before.drift_ppm) {
    executor_.set_drift(instance,
                        after.drift_ppm.value_or(crystal_of(scenario_, instance.node).drift_ppm));
  }
  if (after.disk != before.disk) executor_.set_disk(instance, after.disk);
  if (after.sensor != before.sensor) executor_.set_sensor(instance.node.unit, after.sensor);
  if (after.hog != before.hog) executor_.set_hog(instance, after.hog);
  if (after.garbage_per_s != before.garbage_per_s)
    executor_.set_garbage(instance, after.garbage_per_s);
}

void Conditions::change_life(const Instances& instances, Life from, Life to, DiskFate fate) {
  switch (to) {
    case Life::running:
      return from == Life::dead ? executor_.start(instances, fate) : executor_.resume(instances);
    case Life::pausing_before_send: return executor_.pause_before_send(instances);
    case Life::paused: return executor_.pause(instances);
    case Life::dead: return executor_.kill(instances);
  }
}

}  // namespace tidal::lab
