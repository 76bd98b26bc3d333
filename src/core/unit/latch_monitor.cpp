#include "core/unit/latch_monitor.hpp"

#include <utility>

namespace tidal {
namespace {

// A turbine that has accepted no command since it started is parked.
bool is_new_and_unlatched(const ActuatorFeedback& turbine) {
  return turbine.accepted_cycle == Cycle{} && !turbine.latch.is_set();
}

}  // namespace

void LatchMonitor::on_sample(ReplicaContext& replica, Format turbine_format) {
  const ActuatorFeedback& turbine = replica.sample.feedback;
  turbine_takes_stops_back_ = turbine_format >= LostStop::new_in;
  if (replica.configuration().format < LostStop::new_in || is_new_and_unlatched(turbine)) return;
  if (turbine.latch.needs_restart()) {
    replica.persister.persist(LatchedStop{turbine.latch.since, turbine.latch.cause});
  }
  may_have_missed_a_stop_ = true;
  abstained_cycles_ = 0;
}

void LatchMonitor::watch(ReplicaContext& replica) {
  const ActuatorFeedback& last = replica.sample.feedback;
  const std::int64_t silent_cycles = replica.cycle() - replica.sample.cycle;
  const bool has_just_fallen_silent =
      silent_cycles > 1 && silent_cycles <= limits::late_watchdog_cycles;
  if (has_just_fallen_silent && !last.latch.recoverable && !is_new_and_unlatched(last)) {
    may_have_missed_a_stop_ = false;
  }

  const SetpointState& decided = replica.persister.state();
  const LatchedStop seen = replica.persister.uncopied_stop();
  if (decided.latched.value == seen || decided.in_force.released_stop >= seen.since) {
    replica.persister.persist(LatchedStop{});
  }
  if (std::exchange(answered_, replica.sample.cycle) != replica.sample.cycle)
    answer_sample(replica);
}

bool LatchMonitor::abstains(const ReplicaContext& replica) const {
  if (!is_new_and_unlatched(replica.sample.feedback)) return false;
  const bool unit_has_a_copy = replica.persister.state().latched.value.is_set();
  return (may_have_missed_a_stop_ || replica.persister.uncopied_stop().is_set()) &&
         !unit_has_a_copy;
}

void LatchMonitor::answer_sample(ReplicaContext& replica) {
  const Sample& sample = replica.sample;
  const LatchedStop& seen = replica.persister.uncopied_stop();
  if (seen.is_set() && turbine_takes_stops_back_ && !sample.feedback.latch.needs_restart()) {
    replica.send(turbine_node_index, LostStop{sample.cycle, seen});
  }
  if (!abstains(replica) || !replica.is_synchronized()) return;
  if (abstained_cycles_ < cycles_to_ask_for_stop) {
    ++abstained_cycles_;
  } else {
    replica.request_safe_stop();
  }
}

}  // namespace tidal
