#include "lab/sim/monitor_process.hpp"

namespace tidal::lab::sim {

void MonitorProcess::boot(DiskFate disk) {
  if (disk == DiskFate::empty) run_only({});
  monitor_.emplace(node_config(), incarnation(), std::vector(places_.begin(), places_.end()),
                   local_now());
}

MonitorNodeConfig MonitorProcess::node_config() const {
  const Instance self = instance();
  return monitor_node_config_of(self.host, schedule(),
                                keyring_of({&self, 1}, schedule(), site_key));
}

Wake MonitorProcess::advance(LocalTime now) {
  const LocalTime due = monitor_->advance(now);
  run_only(monitor_->places());
  return {due};
}

void MonitorProcess::run_only(const std::set<NodeId>& places) {
  const HostId host = instance().host;
  for (const NodeId place : std::exchange(places_, places)) {
    if (!places.contains(place)) replica_of_({place, host}).remove();
  }
  for (const NodeId place : places) {
    // The plan may have changed since this wake began.
    if (schedule().config.in_service(place.unit)) replica_of_({place, host}).set_wanted(true);
  }
}

}  // namespace tidal::lab::sim
