// The end of a replica's cycle: all that is not urgent goes out now, to save waking for it.
#include "core/unit/replica.hpp"

namespace tidal {

void Replica::close(LocalTime now) {
  round_.closed = true;
  repeat_command();
  answer_stranger();
  detector_.count_silence(cycle());
  announce_move();
  choose_wanted(now);
  if (is_asked_to_leave_one_out()) ++declined_cycles_;
  if (is_decided() || !hears_both()) declined_cycles_ = 0;

  // Whoever has been neither spoken to nor skipped hears from it now, and so can read its clock.
  const Heartbeat heartbeat{.promised = agreement_.promised(),
                            .joining = !agreement_.is_member(),
                            .laws = build_.laws,
                            .disagrees_with_both = divergence_.disagrees_with_both(cycle())};
  const bool in_trouble = !is_decided() && !(round_.proposed && own_proposal_.steady);
  for (const NodeId other : other_replicas_) {
    if (!round_.spoke_to[other.index] || in_trouble) tell(other.index, heartbeat);
  }
  if (!round_.spoke_to[turbine_node_index]) tell(turbine_node_index, TimeOnly{});

  answer_requests();

  // Units and seats take turns, so that neither a gateway nor a cycle gets everything at once.
  const std::uint64_t beat = cycle().value + self_.unit + std::uint64_t{3} * self_.index;
  if (beat % limits::report_period_cycles == 0) {
    outbox_.post(gateways_, report(now));
    recorded_.clear();
    report_vacancies();
  } else if (is_spare(host_) && !last_decided_.reintegrated) {
    // Its monitor must know that it has the seat before it is admitted, or may end it as a
    // candidate.
    outbox_.post(NodeId::monitor(host_), TimeOnly{});
  }
  if (clock_state_ == ClockState::cold) {
    outbox_.post(distant_peers_, TimeOnly{});
  } else if (const auto index = (beat - 1) % limits::distant_period_cycles;
             index < distant_peers_.size()) {
    outbox_.post(distant_peers_[index], TimeOnly{});
  }
}

// Whoever is told that a stop is saved may at once ask any gateway to lift it, so all hear first.
void Replica::answer_requests() {
  if (persister_.take_news_of_stop()) outbox_.post(gateways_, persister_.saved_stop());
  has_more_answers_ =
      is_decided() && agreement_.is_member() && requests_.answer(persister_, outbox_);
}

// A change for the whole array is decided everywhere in the same cycle. Replicas that share a disk
// save it in turns, a cycle apart, or every other setpoint would queue behind all of them.
bool Replica::awaits_disk_turn() const {
  const std::optional<Cycle> start = requests_.earliest_named_start();
  return start && last_decided_.reintegrated &&
         cycle() + limits::start_lead_cycles < *start + disk_turn_;
}

bool Replica::awaits_disk() const {
  return !requests_.is_empty() && persister_.is_behind() && !persister_.is_failing() &&
         !awaits_disk_turn();
}

Report Replica::report(LocalTime now) const {
  Report report = last_decided_;
  report.cycle = clock_state_ == ClockState::cold ? Cycle{} : cycle();
  report.role = !agreement_.is_member()   ? Role::joining
                : agreement_.is_leading() ? Role::leading
                                          : Role::following;
  report.blocked_by = blocked_by();
  report.synchronized = clock_state_ == ClockState::synchronized;
  report.reintegrated =
      report.reintegrated && cycle() - report.decided <= limits::tolerated_empty_cycles;
  report.disk_failing = persister_.is_failing();
  report.losing_records = losing_records_;
  report.clock_error = clock_.error_bound(now);
  report.build = build_;
  report.sample = sample_;
  report.turbine_format = turbine_format_;
  report.newest = persister_.setpoint_state().newest_setpoints();
  report.saved_stop = persister_.saved_stop();
  report.configuration = persister_.setpoint_state().configuration;
  report.configuration_saved = persister_.on_disk().configuration == report.configuration.since;
  report.restarts = {persister_.setpoint_state().counted_restarts()};
  report.recorded = recorded_;
  return report;
}

}  // namespace tidal
