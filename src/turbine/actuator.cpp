#include "turbine/actuator.hpp"

#include "core/control/arithmetic.hpp"

namespace tidal {
namespace {

// Where a safe stop ends.
constexpr Actuation stop_actuation{
    .pitch_mdeg = rounded(Ratings::feathered_deg * 1e3), .brake = true, .mode = Mode::stopping};

// The least torque during a stop, whose last command may have had none. It rises from nothing at a
// speed that no healthy stop reaches to the generator's peak at the law's limit.
double overspeed_torque_nm(const Ratings& ratings, double speed_rad_s) {
  const double from_rad_s = 1.1 * ratings.speed_rad_s();
  const double share = (speed_rad_s - from_rad_s) / (ratings.overspeed_rad_s() - from_rad_s);
  return std::clamp(share, 0.0, 1.0) * ratings.peak_torque_nm();
}

Judged command_row(const Command& command, const Arrival& arrival, Verdict verdict) {
  return {command.cycle,        arrival.cycle, arrival.into_cycle, command.epoch,   arrival.from,
          CommandKind::control, verdict,       command.actuation,  command.revision};
}

bool agree(const Judged& one, const Judged& other) {
  return one.actuation == other.actuation && one.revision == other.revision;
}

}  // namespace

Actuator::Actuator(const Timing& timing, const Ratings& ratings, Latch latch, Version durable)
    : timing_(timing), ratings_(ratings), feedback_{.durable = durable}, stop_(timing, latch) {}

void Actuator::raise_fence(Epoch epoch) { feedback_.fence = std::max(feedback_.fence, epoch); }

void Actuator::open(Cycle cycle, bool on_time, TurbineLogEntries& notes) {
  count_missed_through(cycle - 1);
  stop_.advance_to(cycle, notes);
  open_ = OpenCycle{cycle, on_time};
}

void Actuator::close(TurbineLogEntries& notes) {
  if (!open_) return;
  without_majority_.extend(open_->on_time);
  without_majority_.cut_to(open_->cycle - majority_cycle_);
  if (!open_->majority) {
    stop_.miss_majority();
    choose_deputy(notes);
  }

  const bool commanded = feedback_.accepted_cycle == open_->cycle;
  count_missed_through(open_->cycle);
  if (std::optional<Judged>& asked = open_->held_stop) {
    asked->verdict = commanded ? Verdict::duplicate : Verdict::accepted;
    notes.emplace_back(*asked);
    if (!commanded) stop_.begin(open_->cycle, StopCause::no_majority, notes);
  }
  if (is_armed() && !commanded) count_empty_cycle(notes);
  open_.reset();
}

void Actuator::judge(const MajorityCommand& frame, const Arrival& arrival,
                     TurbineLogEntries& notes) {
  const Command& command = frame.command;
  Judged row = command_row(command, arrival, fence_verdict(command, arrival));
  row.replica = owner_of(command.epoch);
  row.seconder = arrival.from == row.replica ? frame.cosigner : arrival.from;
  if ((arrival.from == row.replica) == (frame.cosigner == row.replica)) {
    row.verdict = Verdict::wrong_owner;
  } else if (open_ && command.cycle <= open_->cycle) {
    majority_cycle_ = std::max(majority_cycle_, command.cycle);
  }

  if (row.verdict == Verdict::accepted && open_->majority) {
    if (command.epoch == open_->majority) {
      feedback_.relayed.by.at(*row.seconder) = true;
      return;
    }
    row.verdict = Verdict::duplicate;
  }
  if (row.verdict == Verdict::accepted) {
    open_->majority = command.epoch;
    feedback_.relayed = {command.cycle, command.epoch};
    feedback_.relayed.by.at(*row.seconder) = true;
    // Operators go on changing setpoints while the turbine is stopped, and those need guarding too.
    feedback_.durable = std::max(feedback_.durable, command.durable);
    if (!stop_.lets_pass(command, notes)) row.verdict = Verdict::latched;
  }
  notes.emplace_back(row);
  if (row.verdict == Verdict::accepted) accept(row, notes);
}

void Actuator::judge(const SoloCommand& frame, const Arrival& arrival, TurbineLogEntries& notes) {
  Judged row = command_row(frame.command, arrival, fence_verdict(frame.command, arrival));
  row.decided = frame.decided;
  if (row.verdict == Verdict::accepted) {
    open_->solos[arrival.from] = row;
  } else {
    notes.emplace_back(row);
  }
}

// A lone replica cannot tell a partition from two deaths, so its request yields to any command.
void Actuator::judge(const SafeStop& stop, const Arrival& arrival, TurbineLogEntries& notes) {
  Judged row = stop_row(CommandKind::safe_stop, stop.cycle, stop.epoch, arrival);
  if (!is_timely(stop.cycle, arrival)) {
    row.verdict = Verdict::wrong_cycle;
  } else if (stop_.latch().is_set()) {
    row.verdict = Verdict::latched;
  } else if (open_->held_stop) {
    row.verdict = Verdict::duplicate;
  } else {
    open_->held_stop = row;
    return;
  }
  notes.emplace_back(row);
}

void Actuator::watch_speed(double speed_rad_s, Cycle next, TurbineLogEntries& notes) {
  if (speed_rad_s > ratings_.trip_speed_rad_s()) stop_.trip(next, Trip::overspeed, notes);
}

// Feathering takes nine seconds, and without its load the rotor would overspeed long before.
Demand Actuator::demand(double speed_rad_s) const {
  const Actuation& last = obeyed_.actuation;
  const auto torque_nm = static_cast<double>(last.torque_nm);
  if (is_armed()) return {last.pitch_mdeg / 1e3, torque_nm, last.brake};
  if (speed_rad_s < Ratings::braking_speed_rad_s) return Demand{};
  return {Ratings::feathered_deg, std::max(torque_nm, overspeed_torque_nm(ratings_, speed_rad_s)),
          false};
}

std::optional<Obeyed> Actuator::obeyed_in(Cycle cycle) const {
  if (cycle != feedback_.accepted_cycle) return std::nullopt;
  return Obeyed{obeyed_.epoch, obeyed_.actuation, obeyed_.is_solo()};
}

ActuatorFeedback Actuator::feedback() const {
  ActuatorFeedback feedback = feedback_;
  feedback.latch = stop_.latch();
  feedback.released_stops = stop_.ride_throughs();
  if (is_armed()) {
    feedback.empty_cycles = without_command_.on_time;
    feedback.cycles_without_majority = without_majority_.on_time;
  }
  return feedback;
}

bool Actuator::is_timely(Cycle cycle, const Arrival& arrival) const {
  return open_ && cycle == open_->cycle && cycle == arrival.cycle;
}

Verdict Actuator::fence_verdict(const Command& command, const Arrival& arrival) const {
  if (!is_timely(command.cycle, arrival)) return Verdict::wrong_cycle;
  if (command.epoch >= epoch_ceiling(open_->cycle)) return Verdict::impossible;
  return command.epoch < feedback_.fence ? Verdict::deposed : Verdict::accepted;
}

Verdict Actuator::deputy_verdict(const Judged& solo) const {
  if (stop_.latch().is_set()) return Verdict::latched;
  const bool in_horizon =
      solo.decided < solo.cycle && solo.cycle - solo.decided <= timing_.horizon_cycles;
  return in_horizon && !without_majority_.is_too_long() ? Verdict::accepted : Verdict::no_majority;
}

// The deputy that knows of the newest decision is obeyed, unless another contradicts it.
void Actuator::choose_deputy(TurbineLogEntries& notes) {
  const Judged* chosen = nullptr;
  bool unanimous = true;
  for (const std::optional<Judged>& solo : open_->solos) {
    if (!solo || deputy_verdict(*solo) != Verdict::accepted) continue;
    unanimous = unanimous && (chosen == nullptr || agree(*chosen, *solo));
    if (chosen == nullptr || solo->decided > chosen->decided) chosen = &*solo;
  }
  for (std::optional<Judged>& solo : open_->solos) {
    if (!solo) continue;
    solo->verdict = deputy_verdict(*solo);
    if (solo->verdict == Verdict::accepted && !unanimous) solo->verdict = Verdict::contradicted;
    if (solo->verdict == Verdict::accepted && &*solo != chosen) solo->verdict = Verdict::duplicate;
    notes.emplace_back(*solo);
  }
  if (chosen == nullptr || !unanimous) return;
  ++feedback_.deputy_commands;
  accept(*chosen, notes);
}

Judged Actuator::stop_row(CommandKind kind, Cycle cycle, Epoch epoch,
                          const Arrival& arrival) const {
  return {cycle, arrival.cycle,     arrival.into_cycle, epoch,           arrival.from,
          kind,  Verdict::accepted, stop_actuation,     obeyed_.revision};
}

void Actuator::accept(const Judged& row, TurbineLogEntries& notes) {
  obeyed_ = row;
  feedback_.accepted_cycle = row.cycle;
  feedback_.fence = row.epoch;
  without_command_ = {};
  stop_.trip(row.cycle, row.actuation.trip, notes);
}

// A turbine that is stopped, or has yet to be commanded, needs no watchdog.
bool Actuator::is_armed() const {
  return feedback_.accepted_cycle != Cycle{} && !stop_.latch().is_set();
}

// A stop that the unit may yet release is no reason to be stopped, so its cycles are missed too.
void Actuator::count_missed_through(Cycle cycle) {
  const std::int64_t missed = cycle - std::max(feedback_.accepted_cycle, feedback_.last_missed);
  if (feedback_.accepted_cycle == Cycle{} || stop_.latch().needs_restart() || missed <= 0) return;
  feedback_.missed_cycles += static_cast<std::uint32_t>(missed);
  feedback_.last_missed = cycle;
}

void Actuator::count_empty_cycle(TurbineLogEntries& notes) {
  without_command_.extend(open_->on_time);
  if (!without_command_.is_too_long() && !without_majority_.is_too_long()) return;
  const Arrival at_the_end{turbine_node_index, open_->cycle, timing_.cycle - 1ns};
  notes.emplace_back(stop_row(CommandKind::watchdog, open_->cycle, feedback_.fence, at_the_end));
  stop_.begin(open_->cycle, StopCause::watchdog, notes);
}

void Actuator::Streak::extend(bool was_on_time) {
  if (is_too_long()) return;
  ++all;
  if (was_on_time) ++on_time;
}

void Actuator::Streak::cut_to(std::int64_t cycles) {
  on_time = static_cast<std::uint8_t>(std::min<std::int64_t>(on_time, cycles));
  all = static_cast<std::uint8_t>(std::min<std::int64_t>(all, cycles));
}

bool Actuator::Streak::is_too_long() const {
  return on_time >= limits::watchdog_cycles || all >= limits::late_watchdog_cycles;
}

}  // namespace tidal
