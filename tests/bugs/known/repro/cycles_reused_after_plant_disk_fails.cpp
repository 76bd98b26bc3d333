// The turbine's saves fail from some moment on, which the plant ignores. A little over an hour
// later the site loses power, and the disk comes back with its last good contents. No cycle may be
// commanded twice.
#include <cstdio>

#include "rig/rig.hpp"

using namespace tidal;

int main(int argc, char**) {
  const auto pass = [](Rig::Frame&) { return true; };
  Rig rig;
  rig.run(10s, pass);
  TurbineDiskState on_disk = rig.turbine_->disk_state();

  // As Rig::run, but the turbine is never told of a save.
  for (const TrueTime end = rig.now() + 61min; rig.now() < end;) {
    rig.now_ = std::max(rig.now_, rig.due(turbine_node_index));
    rig.serve(*rig.turbine_, turbine_node_index, pass);
    rig.run(rig.due(turbine_node_index) - rig.now(), pass);
  }
  if (argc > 1) on_disk = rig.turbine_->disk_state();
  const CommandRecord before = rig.last_obeyed();

  rig.in_flight_.clear();
  for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) rig.restart(index, true);
  rig.turbine_.emplace(node_config_of(NodeId::turbine(Rig::unit), Rig::schedule(), Rig::site_key),
                       TurbineStart{.incarnation = Incarnation{1000}, .disk_state = on_disk},
                       SeaState{});
  rig.last_obeyed_ = {};
  for (int left = 2000; left > 0 && rig.last_obeyed().cycle == Cycle{}; --left) rig.run(10ms, pass);
  const CommandRecord after = rig.last_obeyed();
  std::printf(
      "it obeyed cycle %llu in epoch %llu before the power cut, and cycle %llu in epoch %llu after "
      "it\n",
      (unsigned long long)before.cycle.value, (unsigned long long)before.epoch.value,
      (unsigned long long)after.cycle.value, (unsigned long long)after.epoch.value);
  return after.cycle != Cycle{} && after.cycle <= before.cycle;
}
