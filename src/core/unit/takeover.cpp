// How a replica gives up the lead, grants it and claims it, and how it founds a unit anew.
#include <algorithm>
#include <climits>
#include <utility>

#include "core/base/random.hpp"
#include "core/unit/replica.hpp"

namespace tidal {

// A leader that is deaf, or that the turbine cannot hear, looks healthy to the others. Only it can
// tell, so it falls silent, and the turns do the rest within that cycle. It is not hasty, since
// its followers serve the turbine meanwhile, and takeovers add to the load of cores that are
// behind.
void Replica::review_leadership() {
  constexpr int patience_cycles = 3;
  if (!agreement_.is_leading() || !has_sample() || std::exchange(round_.reviewed, true)) return;
  const ActuatorFeedback& feedback = sample_.feedback;
  const bool unheard = feedback.empty_cycles > 0 || !feedback.hears[self_.index];
  // A vote that is one cycle late still counts as an answer.
  const bool unanswered = !agreement_.is_committed() && cycle() - agreement_.decided_cycle() > 2;
  const bool bars_newcomer = newcomer_wait_.is_overdue();
  troubled_cycles_ = unheard || unanswered || bars_newcomer ? troubled_cycles_ + 1 : 0;
  const bool all_voted =
      detector_.reintegrated(cycle() - 1, true) == std::array{true, true, true} &&
      detector_.have_both_voted_since(cycle() - limits::steady_vote_period_cycles);
  const bool steady = all_voted && !unheard && feedback.cycles_without_majority == 0;
  calm_cycles_ = steady ? std::min(calm_cycles_, INT_MAX - 1) + 1 : 0;

  if (troubled_cycles_ == patience_cycles) {
    count(unanswered ? Branch::stood_down_without_vote
          : unheard  ? Branch::stood_down_on_echo
                     : Branch::stood_down_for_newcomer);
    if (bars_newcomer) newcomer_wait_.stood_down();
    note(EventKind::stood_down);
    stood_down_ = true;
    agreement_.resign();
  }
  // Someone has promised above this epoch and can no longer vote in it. Claim again, above that.
  if (agreement_.is_leading() && highest_epoch_ > agreement_.promised()) {
    count(Branch::outbid);
    agreement_.resign();
  }
}

// A claim shows that its sender lacks the proposal, which may merely be slow. To grant it would
// leave the next cycle without a leader, should the proposal get there first. A second copy is as
// good an answer, and two trips quicker.
void Replica::repeat_proposal() {
  if (!round_.proposed || !prepare_ || prepare_->cycle != cycle() || prepare_->cold_start) return;
  const Epoch epoch = own_proposal_.epoch;
  if (is_decided() || agreement_.promised() != epoch || prepare_->promised > epoch) return;
  count(Branch::repeated_proposal);
  tell(owner_of(prepare_->epoch), own_proposal_);
  prepare_.reset();
}

// The replica whose lead it is may claim at once. Any other must wait until the leader is overdue.
std::optional<ArrayTime> Replica::grant_time() const {
  if (!prepare_ || prepare_->cycle != cycle() || is_decided()) return std::nullopt;
  if (prepare_->cold_start && !has_saved_assignment()) return std::nullopt;
  if (round_.prepared_in && round_.proposed) return std::nullopt;  // it has just won the turn
  // It tries first to found the unit from all three disks. The third may be unable to take part.
  constexpr int attempts = 10;
  if (is_asked_to_leave_one_out() && declined_cycles_ < attempts) return std::nullopt;
  return is_rightful(*prepare_) ? round_.start_of(Slot::proposal)
                                : round_.claims_are_granted_from();
}

bool Replica::is_asked_to_leave_one_out() const {
  return prepare_ && prepare_->cycle == cycle() && prepare_->cold_start && !prepare_->hears_both &&
         hears_both();
}

bool Replica::is_rightful(const Prepare& prepare) const {
  return agreement_.is_member() && membership().leader == owner_of(prepare.epoch);
}

void Replica::grant_claim(ArrayTime time) {
  const Prepare prepare = prepare_.value_or(Prepare{});
  prepare_.reset();
  if (!agreement_.promise(prepare)) return;
  round_.promised_at = time;
  // Under load the claimant may be slow, and a second claim would only undo its work.
  round_.yielded = prepare.cold_start || !is_rightful(prepare);
  if (prepare.cold_start) {
    tell(owner_of(prepare.epoch), offer(prepare.epoch));
  } else {
    tell(owner_of(prepare.epoch), agreement_.last_promise());
  }
}

// A member that the unit has formed anew without, and that is cut off from the leader, would claim
// in vain until the leader failed, and only then learn that it was needed. An old promise tells it.
void Replica::answer_stranger() {
  const std::optional<ReplicaIndex> stranger = std::exchange(stranger_, std::nullopt);
  if (stranger && is_decided()) tell(*stranger, agreement_.last_promise());
}

std::optional<Slot> Replica::turn() const {
  if (!has_sample() || is_decided() || round_.yielded || agreement_.is_leading()) {
    return std::nullopt;
  }
  if (wants_founding()) {
    constexpr std::array by_seat{Slot::first_takeover, Slot::second_takeover, Slot::third_takeover};
    const bool may_claim = !round_.prepared_in && !is_leaving_ && has_saved_assignment();
    return may_claim ? std::optional{by_seat[self_.index]} : std::nullopt;
  }
  if (!agreement_.is_member()) return std::nullopt;
  return round_.turn(place_in_line(membership(), self_.index), stood_down_);
}

void Replica::prepare(Slot turn) {
  round_.prepared_in = turn;
  const Epoch at_least = std::max(round_.least_epoch(turn), highest_epoch_ + 1);
  auto prepare = agreement_.prepare(cycle(), at_least, wants_founding());
  if (!prepare) return;
  prepare->hears_both = hears_both();
  if (prepare->cold_start) cold_start_ = {};
  tell_replicas(*prepare);
}

void Replica::count_promise(const Delivery& frame, const Promise& promise) {
  if (!agreement_.is_member()) return;
  if (agreement_.is_left_behind(promise)) {
    count(Branch::evicted);
    return rejoin();
  }
  const auto prepare = agreement_.open_prepare();
  if (!prepare || prepare->epoch != promise.epoch) return;
  // Its promise would bind this replica to the very value that it has refused. The third's will do.
  if (round_.miscomputed == frame.from.index) return;
  const Hash before = agreement_.accepted().hash;
  if (!agreement_.count(frame.from.index, frame.incarnation, promise)) {
    detector_.heard_stranded(frame.from.index, cycle());
    return count(Branch::voided_promise);
  }
  begin_leading();
  if (!promise.accepted) count(Branch::promised_by_newcomer);
  if (agreement_.accepted().hash != before) count(Branch::adopted_later_value);
  count(round_.prepared_in == Slot::proposal          ? Branch::took_handover
        : round_.prepared_in == Slot::second_takeover ? Branch::took_over_in_second_turn
        : round_.prepared_in == Slot::third_takeover  ? Branch::took_over_in_third_turn
                                                      : Branch::took_over);
}

void Replica::begin_leading() {
  stood_down_ = false;
  troubled_cycles_ = calm_cycles_ = 0;
  newcomer_wait_.begin_leading();
  round_.reviewed = true;
  note(EventKind::leading);
}

void Replica::try_founding() {
  const auto& prepare = agreement_.open_prepare();
  if (!prepare || !prepare->cold_start) return;
  cold_start_.add(self_.index, endpoint_.incarnation(), offer(prepare->epoch));
  if (cold_start_.offers() < std::max(2, 1 + detector_.audible(cycle()))) return;

  // The newest setpoints may be on a host that the plan no longer has.
  const Assignment& saved = cold_start_.best_configuration().assignment;
  const bool lost_a_host = saved.since > assignment_.since && !is_plan_for(saved.hosts);
  const ColdStartBlock blocked_by = lost_a_host ? ColdStartBlock::setpoints_lost
                                                : cold_start_.blocked_by(sample_.feedback.durable);
  setpoints_lost_ = blocked_by == ColdStartBlock::setpoints_lost;
  const bool forced =
      blocked_by != ColdStartBlock::none && has_consent() && consent_->seen == cold_start_.best();
  if (blocked_by != ColdStartBlock::none && !forced) {
    if (setpoints_lost_) count(Branch::held_for_lost_setpoints);
    return agreement_.withdraw_prepare();
  }

  const Configuration configuration = founding_configuration();
  is_leaving_ = configuration.assignment.hosts[self_.index] != host_;
  if (is_leaving_) return agreement_.withdraw_prepare();

  agreement_.found(cold_start_.state(self_.index, configuration, assignment_.hosts));
  const Value& first = agreement_.accepted();
  notes_.push_back(ColdStarted{first.hash, first.state.cycle, cold_start_.best(), forced});
  notes_.push_back(Configured{first.hash, configuration});
  begin_leading();
  count(forced ? Branch::forced_cold_start : Branch::cold_started);
}

bool Replica::wants_founding() const {
  const int joining = detector_.joining(cycle()) + (agreement_.is_member() ? 0 : 1);
  if (has_consent()) return joining >= 1;
  return joining >= 2 && hears_both();
}

bool Replica::has_consent() const { return consent_ && cycle() <= consent_->until; }

ColdStartBlock Replica::blocked_by() const {
  if (persister_.cycle() + limits::watchdog_cycles > cycle()) return ColdStartBlock::none;
  const bool someone_forgot = !agreement_.is_member() || detector_.joining(cycle()) > 0;
  if (someone_forgot && !hears_both()) return ColdStartBlock::replica_missing;
  return setpoints_lost_ ? ColdStartBlock::setpoints_lost : ColdStartBlock::none;
}

ColdStartPromise Replica::offer(Epoch epoch) const {
  const Cycle horizon_end = agreement_.end_of_horizon(timetable_.timing.horizon_cycles);
  return {epoch,
          std::max({sample_.cycle, persister_.cycle(), horizon_end}),
          persister_.setpoint_state(),
          last_decided_.membership.drain,
          assignment_.since,
          build_.formats};
}

// Starts over as a restart would, but keeps the clock and the last decided setpoints.
void Replica::rejoin() {
  const auto next = Incarnation{Random{static_cast<std::uint64_t>(endpoint_.incarnation())}.next()};
  endpoint_.reincarnate(next);
  agreement_.reincarnate(next);
  highest_epoch_ = sample_.feedback.fence;
  to_be_whole_.reset();
  last_decided_.reintegrated = false;
  stood_down_ = false;
  proposal_.reset();
  prepare_.reset();
  endorsement_.reset();
}

}  // namespace tidal
