// A replica with all its work taken out. It is a program of its own, linked like the real
// controller.
//
// Once its sample has come, it sends a frame to its turbine and to both peers. Nothing synchronizes
// clocks, so it sleeps until a slot after the next sample is to be expected.

#include <optional>

#include "os/launch_args.hpp"
#include "protocol.hpp"

namespace tidal::bench {
namespace {

[[noreturn]] void run(const os::ChildContext& context) {
  const auto self = context.args<BareArgs>();
  BarePort port{self.unit.at(self.id.index)};
  os::Inbox inbox;
  os::become_cycle_thread(self.core, os::controller_priority);
  for (BareFrame own{.from = self.id};;) {
    std::optional<TrueTime> sampled;
    port.read(inbox, [&](const BareFrame& frame, TrueTime at) {
      if (!frame.from.is_turbine()) return;
      own.cycle = frame.cycle;
      sampled = at;
    });
    if (!sampled) {
      port.await(os::true_now() + 1s);
      continue;
    }
    for (const ReplicaIndex index :
         {turbine_node_index, ReplicaIndex{0}, ReplicaIndex{1}, ReplicaIndex{2}}) {
      own.to = {self.id.unit, index};
      if (own.to != self.id) port.send(self.unit.at(index), own);
    }
    const Timing& timing = self.timing;
    os::sleep_until(rounded_up(*sampled + timing.cycle + timing.tick(), timing.tick()));
  }
}

}  // namespace
}  // namespace tidal::bench

int main() { return tidal::os::run_child("tidal-skeleton-replica", tidal::bench::run); }
