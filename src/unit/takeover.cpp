// How a replica gives up the lead, grants it and claims it, and how it founds a unit anew.
#include <algorithm>
#include <climits>
#include <utility>

#include "base/random.hpp"
#include "unit/replica.hpp"

namespace tidal {

// A leader that is deaf, or that the turbine cannot hear, looks healthy to the others. Only it can
// tell, so it falls silent, and the turns do the rest within that cycle. It is not hasty, since
// its followers serve the turbine meanwhile, and takeovers add to the load of cores that are
// behind.
void Replica::review_leadership() {
  constexpr int patience_cycles = 3;
  if (!agreement_.is_leading() || !has_sample() || std::exchange(round_.reviewed, true)) return;
  const Echo& echo = sample_.echo;
  const bool unheard = echo.empty_cycles > 0 || !echo.hears[self_.seat];
  // A vote that is one cycle late still counts as an answer.
  const bool unanswered = !agreement_.is_firm() && cycle() - agreement_.decided_cycle() > 2;
  const bool bars_newcomer = newcomer_wait_.is_overdue();
  troubled_cycles_ = unheard || unanswered || bars_newcomer ? troubled_cycles_ + 1 : 0;
  const bool all_voted = roster_.whole(cycle() - 1, true) == std::array{true, true, true} &&
                         roster_.have_both_voted_since(cycle() - limits::calm_vote_period_cycles);
  const bool calm = all_voted && !unheard && echo.cycles_without_majority == 0;
  calm_cycles_ = calm ? std::min(calm_cycles_, INT_MAX - 1) + 1 : 0;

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
  if (!round_.proposed || !claim_ || claim_->cycle != cycle() || claim_->founding) return;
  const Epoch epoch = own_proposal_.epoch;
  if (is_decided() || agreement_.promised() != epoch || claim_->promised > epoch) return;
  count(Branch::repeated_proposal);
  tell(owner_of(claim_->epoch), own_proposal_);
  claim_.reset();
}

// The replica whose lead it is may claim at once. Any other must wait until the leader is overdue.
std::optional<ArrayTime> Replica::grant_time() const {
  if (!claim_ || claim_->cycle != cycle() || is_decided()) return std::nullopt;
  if (claim_->founding && !has_saved_assignment()) return std::nullopt;
  if (round_.claimed_in && round_.proposed) return std::nullopt;  // it has just won the turn
  // It tries first to found the unit from all three disks. The third may be unable to take part.
  constexpr int attempts = 10;
  if (is_asked_to_leave_one_out() && declined_cycles_ < attempts) return std::nullopt;
  return is_rightful(*claim_) ? round_.start_of(Slot::proposal) : round_.claims_are_granted_from();
}

bool Replica::is_asked_to_leave_one_out() const {
  return claim_ && claim_->cycle == cycle() && claim_->founding && !claim_->hears_both &&
         hears_both();
}

bool Replica::is_rightful(const Claim& claim) const {
  return agreement_.is_member() && membership().leader == owner_of(claim.epoch);
}

void Replica::grant_claim(ArrayTime time) {
  const Claim claim = claim_.value_or(Claim{});
  claim_.reset();
  if (!agreement_.promise(claim)) return;
  round_.promised_at = time;
  // Under load the claimant may be slow, and a second claim would only undo its work.
  round_.yielded = claim.founding || !is_rightful(claim);
  if (claim.founding) {
    tell(owner_of(claim.epoch), offer(claim.epoch));
  } else {
    tell(owner_of(claim.epoch), agreement_.last_promise());
  }
}

// A member that the unit has formed anew without, and that is cut off from the leader, would claim
// in vain until the leader failed, and only then learn that it was needed. An old promise tells it.
void Replica::answer_stranger() {
  const std::optional<Seat> stranger = std::exchange(stranger_, std::nullopt);
  if (stranger && is_decided()) tell(*stranger, agreement_.last_promise());
}

std::optional<Slot> Replica::turn() const {
  if (!has_sample() || is_decided() || round_.yielded || agreement_.is_leading()) {
    return std::nullopt;
  }
  if (wants_founding()) {
    constexpr std::array by_seat{Slot::first_claim, Slot::second_claim, Slot::third_claim};
    const bool may_claim = !round_.claimed_in && !is_leaving_ && has_saved_assignment();
    return may_claim ? std::optional{by_seat[self_.seat]} : std::nullopt;
  }
  if (!agreement_.is_member()) return std::nullopt;
  return round_.turn(place_in_line(membership(), self_.seat), stood_down_);
}

void Replica::claim(Slot turn) {
  round_.claimed_in = turn;
  const Epoch at_least = std::max(round_.least_epoch(turn), highest_epoch_ + 1);
  auto claim = agreement_.claim(cycle(), at_least, wants_founding());
  if (!claim) return;
  claim->hears_both = hears_both();
  if (claim->founding) founding_ = {};
  tell_replicas(*claim);
}

void Replica::count_promise(const Delivery& frame, const Promise& promise) {
  if (!agreement_.is_member()) return;
  if (agreement_.is_left_behind(promise)) {
    count(Branch::evicted);
    return rejoin();
  }
  const auto claim = agreement_.open_claim();
  if (!claim || claim->epoch != promise.epoch) return;
  // Its promise would bind this replica to the very value that it has refused. The third's will do.
  if (round_.miscomputed == frame.from.seat) return;
  const Hash before = agreement_.accepted().hash;
  if (!agreement_.count(frame.from.seat, frame.incarnation, promise)) {
    roster_.heard_stranded(frame.from.seat, cycle());
    return count(Branch::voided_promise);
  }
  begin_leading();
  if (!promise.accepted) count(Branch::promised_by_newcomer);
  if (agreement_.accepted().hash != before) count(Branch::adopted_later_value);
  count(round_.claimed_in == Slot::proposal       ? Branch::took_handover
        : round_.claimed_in == Slot::second_claim ? Branch::took_over_in_second_turn
        : round_.claimed_in == Slot::third_claim  ? Branch::took_over_in_third_turn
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
  const auto& claim = agreement_.open_claim();
  if (!claim || !claim->founding) return;
  founding_.add(self_.seat, endpoint_.incarnation(), offer(claim->epoch));
  if (founding_.offers() < std::max(2, 1 + roster_.audible(cycle()))) return;

  // The newest setpoints may be on a host that the plan no longer has.
  const Assignment& saved = founding_.best_configuration().assignment;
  const bool lost_a_host = saved.since > assignment_.since && !is_plan_for(saved.hosts);
  const Hold hold = lost_a_host ? Hold::setpoints_lost : founding_.hold(sample_.echo.secured);
  setpoints_lost_ = hold == Hold::setpoints_lost;
  const bool overridden = hold != Hold::none && has_consent() && consent_->seen == founding_.best();
  if (hold != Hold::none && !overridden) {
    if (setpoints_lost_) count(Branch::held_for_lost_setpoints);
    return agreement_.withdraw_claim();
  }

  const Configuration configuration = founding_configuration();
  is_leaving_ = configuration.assignment.hosts[self_.seat] != host_;
  if (is_leaving_) return agreement_.withdraw_claim();

  agreement_.found(founding_.state(self_.seat, configuration, assignment_.hosts));
  const Value& first = agreement_.accepted();
  notes_.push_back(Founded{first.hash, first.state.cycle, founding_.best(), overridden});
  notes_.push_back(Configured{first.hash, configuration});
  begin_leading();
  count(overridden ? Branch::founded_on_override : Branch::founded);
}

bool Replica::wants_founding() const {
  const int joining = roster_.joining(cycle()) + (agreement_.is_member() ? 0 : 1);
  if (has_consent()) return joining >= 1;
  return joining >= 2 && hears_both();
}

bool Replica::has_consent() const { return consent_ && cycle() <= consent_->until; }

Hold Replica::hold() const {
  if (keeper_.cycle() + limits::watchdog_cycles > cycle()) return Hold::none;
  const bool someone_forgot = !agreement_.is_member() || roster_.joining(cycle()) > 0;
  if (someone_forgot && !hears_both()) return Hold::replica_missing;
  return setpoints_lost_ ? Hold::setpoints_lost : Hold::none;
}

Offer Replica::offer(Epoch epoch) const {
  const Cycle horizon_end = agreement_.end_of_horizon(timetable_.timing.horizon_cycles);
  return {epoch,
          std::max({sample_.cycle, keeper_.cycle(), horizon_end}),
          keeper_.book(),
          last_decided_.membership.drain,
          assignment_.since,
          build_.formats};
}

// Starts over as a restart would, but keeps the clock and the last decided setpoints.
void Replica::rejoin() {
  const auto next = Incarnation{Random{static_cast<std::uint64_t>(endpoint_.incarnation())}.next()};
  endpoint_.reincarnate(next);
  agreement_.reincarnate(next);
  highest_epoch_ = sample_.echo.fence;
  to_be_whole_.reset();
  last_decided_.whole = false;
  stood_down_ = false;
  proposal_.reset();
  claim_.reset();
  endorsement_.reset();
}

}  // namespace tidal
