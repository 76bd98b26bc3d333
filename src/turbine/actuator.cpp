#include "turbine/actuator.hpp"

#include "control/arithmetic.hpp"

namespace tidal {
namespace {

// Where a safe stop ends.
constexpr Actuation stop_actuation{
    .pitch_mdeg = rounded(ratings::feathered_deg * 1e3), .brake = true, .mode = Mode::stopping};

StopCause cause_of(Trip trip) {
  return trip == Trip::overspeed ? StopCause::overspeed : StopCause::bad_sensor;
}

Judged command_row(const Command& command, const Arrival& arrival, Verdict verdict) {
  return {command.cycle,        arrival.cycle, arrival.into_cycle, command.epoch,   arrival.from,
          CommandKind::control, verdict,       command.actuation,  command.revision};
}

}  // namespace

Actuator::Actuator(Duration cycle_length, Latch latch, Version secured)
    : cycle_length_(cycle_length), echo_{.latch = latch, .secured = secured} {}

void Actuator::raise_fence(Epoch epoch) { echo_.fence = std::max(echo_.fence, epoch); }

void Actuator::open(Cycle cycle, bool on_time) {
  count_missed_through(cycle - 1);
  open_ = OpenCycle{cycle, on_time};
}

void Actuator::close(TurbineNotes& notes) {
  if (!open_) return;
  use_reserve(notes);
  const bool commanded = echo_.accepted_cycle == open_->cycle;
  count_missed_through(open_->cycle);
  if (open_->held_stop) {
    open_->held_stop->verdict = commanded ? Verdict::duplicate : Verdict::accepted;
    notes.emplace_back(*open_->held_stop);
    if (!commanded) set_latch({open_->cycle, StopCause::no_majority}, notes);
  }
  if (is_armed() && !commanded) count_empty_cycle(notes);
  open_.reset();
}

void Actuator::judge(const Command& command, const Arrival& arrival, TurbineNotes& notes) {
  const Verdict verdict = verdict_on(command, arrival);
  notes.emplace_back(command_row(command, arrival, verdict));
  note_secured(command, verdict);
  if (verdict == Verdict::accepted) accept(command, notes);
}

void Actuator::hold_in_reserve(const Command& command, const Arrival& arrival) {
  const Verdict verdict = verdict_on(command, arrival);
  note_secured(command, verdict);
  if (verdict == Verdict::accepted) open_->reserve = Held{command, arrival};
}

// Operators go on changing setpoints while the turbine is stopped, and those need guarding too.
void Actuator::note_secured(const Command& command, Verdict verdict) {
  if (verdict != Verdict::accepted && verdict != Verdict::latched) return;
  echo_.secured = std::max(echo_.secured, command.secured);
}

void Actuator::use_reserve(TurbineNotes& notes) {
  if (!open_->reserve || echo_.accepted_cycle == open_->cycle) return;
  const auto& [command, arrival] = *open_->reserve;
  Judged row = command_row(command, arrival, Verdict::accepted);
  row.from_reserve = true;
  notes.emplace_back(row);
  accept(command, notes);
  echo_.used_reserve = true;
}

// A lone replica cannot tell a partition from two deaths, so its request yields to any command.
void Actuator::judge(const SafeStop& stop, const Arrival& arrival, TurbineNotes& notes) {
  Judged row = stop_row(CommandKind::safe_stop, stop.cycle, stop.epoch, arrival);
  if (!is_timely(stop.cycle, arrival)) {
    row.verdict = Verdict::wrong_cycle;
  } else if (echo_.latch.is_set()) {
    row.verdict = Verdict::latched;
  } else if (open_->held_stop) {
    row.verdict = Verdict::duplicate;
  } else {
    open_->held_stop = row;
    return;
  }
  notes.emplace_back(row);
}

// Feathering takes nine seconds, and without its load the rotor would overspeed long before.
Demand Actuator::demand(double speed_rad_s) const {
  if (!echo_.latch.is_set()) return commanded_;
  if (speed_rad_s < ratings::braking_speed_rad_s) return Demand{};
  return {ratings::feathered_deg, commanded_.torque_nm, false};
}

std::optional<Obeyed> Actuator::obeyed_in(Cycle cycle) const {
  if (cycle != echo_.accepted_cycle) return std::nullopt;
  return Obeyed{echo_.fence, actuation_, echo_.used_reserve};
}

bool Actuator::is_timely(Cycle cycle, const Arrival& arrival) const {
  return open_ && cycle == open_->cycle && cycle == arrival.cycle;
}

Verdict Actuator::verdict_on(const Command& command, const Arrival& arrival) const {
  if (!is_timely(command.cycle, arrival)) return Verdict::wrong_cycle;
  if (owner_of(command.epoch) != arrival.from) return Verdict::wrong_owner;
  if (command.epoch >= epoch_ceiling(open_->cycle)) return Verdict::impossible;
  if (command.epoch < echo_.fence) return Verdict::deposed;
  if (command.cycle == echo_.accepted_cycle) return Verdict::duplicate;
  if (echo_.latch.is_set() && command.released_stop != echo_.latch.since) return Verdict::latched;
  return Verdict::accepted;
}

Judged Actuator::stop_row(CommandKind kind, Cycle cycle, Epoch epoch,
                          const Arrival& arrival) const {
  return {cycle, arrival.cycle,     arrival.into_cycle, epoch,    arrival.from,
          kind,  Verdict::accepted, stop_actuation,     revision_};
}

void Actuator::accept(const Command& command, TurbineNotes& notes) {
  const Actuation& actuation = command.actuation;
  commanded_ = {actuation.pitch_mdeg / 1e3, static_cast<double>(actuation.torque_nm),
                actuation.brake};
  revision_ = command.revision;
  actuation_ = actuation;
  echo_.accepted_cycle = command.cycle;
  echo_.fence = command.epoch;
  echo_.empty_cycles = 0;
  uncommanded_cycles_ = 0;
  echo_.used_reserve = false;
  if (echo_.latch.is_set()) set_latch({}, notes);
  if (actuation.trip != Trip::none) set_latch({command.cycle, cause_of(actuation.trip)}, notes);
}

// A turbine that is stopped, or has yet to be commanded, misses nothing.
bool Actuator::is_armed() const { return echo_.accepted_cycle != Cycle{} && !echo_.latch.is_set(); }

void Actuator::count_missed_through(Cycle cycle) {
  const std::int64_t missed = cycle - std::max(echo_.accepted_cycle, echo_.last_missed);
  if (!is_armed() || missed <= 0) return;
  echo_.missed_cycles += static_cast<std::uint32_t>(missed);
  echo_.last_missed = cycle;
}

void Actuator::count_empty_cycle(TurbineNotes& notes) {
  if (open_->on_time) ++echo_.empty_cycles;
  ++uncommanded_cycles_;
  const bool expired = echo_.empty_cycles >= limits::watchdog_cycles ||
                       uncommanded_cycles_ >= limits::late_watchdog_cycles;
  if (!expired) return;
  const Arrival at_the_end{turbine_seat, open_->cycle, cycle_length_ - 1ns};
  notes.emplace_back(stop_row(CommandKind::watchdog, open_->cycle, echo_.fence, at_the_end));
  set_latch({open_->cycle, StopCause::watchdog}, notes);
}

void Actuator::set_latch(Latch latch, TurbineNotes& notes) {
  echo_.latch = latch;
  echo_.empty_cycles = 0;
  notes.emplace_back(LatchChanged{open_->cycle, latch});
}

}  // namespace tidal
