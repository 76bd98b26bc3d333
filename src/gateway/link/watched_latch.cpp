#include "gateway/link/watched_latch.hpp"

namespace tidal::gateway {
namespace {

// A sample that is further behind the newest may not be late: the cycles may have gone back.
constexpr std::int64_t latest_sample_cycles = 50;

// A turbine obeys only in a run that its unit has saved. So a replica that confirmed its last pair
// has that run, and is on the unit's history, even if it is now alone.
bool has_followed_to_the_end(const Report& report) {
  const Cycle obeyed = report.sample.feedback.accepted_cycle;
  return obeyed != Cycle{} && report.decided + limits::longest_horizon_cycles >= obeyed &&
         report.decided <= report.sample.cycle;
}

}  // namespace

void WatchedLatch::load(StopCause cause, const LatchNote& note) {
  has_missed_nothing_ = is_conclusive_ = false;
  // A latch that was seen while the disk was being read is the later.
  if (cause_ == StopCause::none) note_ = note;
  if (cause_ == StopCause::none || (cause_ == StopCause::unproven && cause != StopCause::none)) {
    cause_ = cause;
  }
}

void WatchedLatch::observe(const Report& report, const ReportStanding& standing) {
  const ActuatorFeedback& feedback = report.sample.feedback;
  const std::int64_t behind = newest_sample_ - report.sample.cycle;
  // A replica that resumes from a pause reports the present cycle with its last sample. If it is
  // still in the unit's generation, no cold start has taken the cycles back.
  const bool has_only_paused =
      report.cycle >= newest_sample_ && report.newest.generation_id == saved_at_.generation;
  const bool is_late = behind > 0 && (behind <= latest_sample_cycles || has_only_paused);
  const Latch shown = feedback.latch.needs_restart() ? feedback.latch : Latch{};
  const bool repeats_a_conclusion = is_conclusive_ && shown == shown_ && feedback.run == run_;
  is_conclusive_ =
      feedback.run != RunId{} && ((standing.is_deciding && !is_late) || repeats_a_conclusion);
  // A stored count may be an earlier latch's, so only one that was just in sight can be replaced.
  const bool replaces_the_noted = shown_.since == note_.since && shown.since != note_.since;
  shown_ = shown;
  if (standing.is_deciding) {
    restarts_ = report.restarts;
    relatched_ = report.relatched.value;
    released_ = report.released.value;
  }
  if (is_late) return;

  newest_sample_ = report.sample.cycle;
  follow_unit(report, standing.is_deciding);
  if (shown_.is_set()) {
    const bool can_tell = replaces_the_noted && standing.is_deciding && standing.is_same_history;
    if (can_tell && has_counted_a_restart()) forget();
    return note_sighting(report, standing);
  }
  if (!standing.is_deciding) return;
  const bool has_ended =
      cause_ == StopCause::none ||
      (is_conclusive_ && (feedback.run == note_.run || !may_be_lost(standing.is_same_history)));
  if (!has_ended) return;
  forget();
  has_missed_nothing_ |= is_conclusive_;
}

void WatchedLatch::follow_unit(const Report& report, bool is_deciding) {
  if (!report.is_seal_saved) return;
  const HistoryPoint point{report.newest.generation_id, report.seal.top};
  const bool is_same_generation = point.generation == saved_at_.generation;
  // It may have been left out of a later cold start, in which the turbine has obeyed nothing.
  const bool has_followed = !is_deciding && has_followed_to_the_end(report) &&
                            (is_same_generation || saved_at_ == HistoryPoint{});
  const bool is_current = is_deciding || has_followed;
  if (is_same_generation ? point.top > saved_at_.top : is_current) saved_at_ = point;
  if (!is_current) return;
  if (report.sample.feedback.run != run_ || !is_same_generation) {
    run_ = report.sample.feedback.run;
    run_shown_in_ = report.sample.cycle;
    is_run_saved_ = false;
  }
  is_run_saved_ |= run_ != RunId{} && (has_followed || report.decided > run_shown_in_);
}

void WatchedLatch::note_sighting(const Report& report, const ReportStanding& standing) {
  const bool is_other_stop = cause_ == StopCause::none || shown_.since != note_.since;
  const bool is_unproven = shown_.cause == StopCause::unproven;
  // Only a deciding replica can tell in which history this stop has taken the last one's place.
  if (is_other_stop && cause_ != StopCause::none && is_unproven && !standing.is_deciding) return;
  if (!is_unproven || cause_ == StopCause::none) cause_ = shown_.cause;
  if (is_other_stop) heard_ = {};
  named_in_sight_ = {report.relatched.value, report.released.value};
  note_.since = shown_.since;
  note_.run = report.sample.feedback.run;
  if (is_other_stop || (standing.is_deciding && !standing.is_same_history)) {
    note_.is_counted = false;
  }
  // The wrong disks cause such a stop themselves, and the right ones need not have it.
  if (is_unproven && standing.is_behind) return;

  const bool is_run_saved = is_run_saved_ && note_.run == run_;
  if (!note_.is_counted) {
    // A latch still shows for a moment after its restart, so the first count is kept.
    note_.restarts = report.restarts;
    note_.is_counted = standing.is_deciding;
    note_.is_run_unsaved = true;
  }
  if (note_.is_run_unsaved) note_.seen_at = saved_at_;
  // An ancestry keeps the last generation that this gateway has checked, and may drop a held one.
  const bool is_released = standing.is_deciding && !report.seal.is_held;
  if (is_released && note_.seen_at.generation != saved_at_.generation) note_.seen_at = saved_at_;
  note_.is_run_unsaved &= !is_run_saved;
}

void WatchedLatch::hear(GatewayIndex gateway, Cycle since, StopCause cause) {
  if (cause_ != StopCause::unproven || since != note_.since || cause == StopCause::none) return;
  heard_.insert(gateway);
  cause_ = cause;
}

void WatchedLatch::forget() {
  cause_ = StopCause::none;
  note_ = {};
}

// A replica that is not deciding may lack restarts from before the latch.
bool WatchedLatch::has_counted_a_restart() const {
  return note_.is_counted && note_.restarts && restarts_ > note_.restarts;
}

bool WatchedLatch::may_be_lost(bool is_same_history) const {
  const StopId stop = stop_id_of(note_.since);
  const bool is_settled =
      has_counted_a_restart() || released_ == stop || relatched_ == stop || ended_ == stop;
  return is_absent() && (!is_same_history || (note_.is_run_unsaved && !is_settled));
}

GatewaySet WatchedLatch::unheard_of(GatewaySet gateways) const {
  return cause_ == StopCause::unproven ? gateways.without(heard_) : GatewaySet{};
}

}  // namespace tidal::gateway
