#include "gateway/link/turbine_order.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "core/unit/interlock.hpp"
#include "core/unit/keyed_stop.hpp"
#include "gateway/link/key_table.hpp"
#include "gateway/link/successor.hpp"

namespace tidal::gateway {
namespace {

// An answer takes up to four cycles: to wait for a wake, enter the log, be confirmed, and be saved.
constexpr std::int64_t overdue_answer_cycles = 5;
// Of a stop, for a first report, which takes two report periods.
constexpr std::int64_t first_report_wait_cycles = 100;
constexpr std::int64_t least_wait_cycles = 15;  // for answers, however late a retry comes
// Longer than a unit keeps the receipt of a prompt decision.
constexpr std::int64_t most_wait_cycles = 90;

// A safe stop may begin this long after its outage, and an answer may need a resend.
constexpr std::int64_t ride_through_margin_cycles = limits::late_watchdog_cycles + resend_cycles;

// A stop that is being ridden through keeps its `since` if it latches. So a restart can name it
// like any other stop, and releases it either way.
Reason check_restart(Cycle named, const TurbineView& view, Cycle known) {
  if (!view.is_measured()) return Reason::unheard;
  const Latch& latch = view.sample.feedback.latch;
  if (!latch.is_set()) return Reason::not_stopped;
  const bool is_meant = latch.since == (named == the_latched_stop ? known : named);
  return is_meant ? Reason::none : Reason::other_stop;
}

bool is_latched(const TurbineView& view) {
  return view.is_measured() && view.sample.feedback.latch.needs_restart();
}

// A label's expiry holds its deadline, and the unit's answer says more than a refusal here could.
// All gateways must send one body under a labelled stop's id, so only the unit takes that apart.
bool is_overdue(const OrderContext& context) {
  const Submission& submission = context.order.submission;
  if (is_bare_stop(submission.change)) return false;
  if (!submission.label) return context.now > submission.deadline.at || context.is_abandoned;
  return !is_stop(submission.change) && context.is_abandoned;
}

// By the unit's own word, since the gateway's guess of its cycle may be ahead.
bool has_decided_past(Cycle expiry, TurbineId turbine, const ArrayView& array) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<ReceivedReport>& received = array.replica(turbine, index);
    if (received && received->report.decided > expiry) return true;
  }
  return false;
}

// Whether this expiry is that of a stop whose key no gateway has claimed.
bool is_unclaimed(const AcceptedOrder& order, Cycle expiry) {
  return expiry == only_ask && order.is_keyed();
}

bool is_remembered(const TurbineResult& result) {
  return result.outcome == RequestOutcome::saved || result.reason == Reason::one_disk;
}

GatewaySet awaited_by(const Submission& restart, const TurbineView& view) {
  return restart.cause ? view.awaited_for_cause.without(restart.left_out) : GatewaySet{};
}

// For a refusal that a fuller request might not have met.
std::string advice_on(const TurbineResult& result, const Submission& submission,
                      std::size_t position, const TurbineView& view) {
  if (result.reason == Reason::stopped_since && !is_first_attempt(submission) &&
      submission.known_stops.empty()) {
    return "what may be a repeat lifts only the stops that it names; look at the turbine, and send "
           "a new order with its known_stops from /api/v1/cycles";
  }
  if (const GatewaySet awaited = awaited_by(submission, view);
      result.reason == Reason::unheard && !awaited.empty()) {
    const std::string first = std::to_string(std::countr_zero(awaited.bits));
    return "gateway " + first +
           " may know of an earlier cause, and has not answered; bring it back or upgrade it, or "
           "check the turbine and add --without-gateway " +
           first;
  }
  if (submission.only_restrains && result.outcome == RequestOutcome::saved &&
      result.reason == Reason::expired) {
    return "this gateway raises no limit, as it may have missed a revocation";
  }
  if (!result.current || submission.seen.empty()) return {};
  const GenerationId named =
      submission.seen_in.empty() ? GenerationId{} : submission.seen_in[position];
  const GenerationId present = result.current->generation_id;
  if (named == present || present == GenerationId{}) return {};
  if (named != GenerationId{}) {
    return "its unit has restarted since that revision was shown; look at the turbine again";
  }
  return "a revision number alone may have been used twice; look at the turbine, and give its "
         "generation along with the revision (if_generation)";
}

TurbineResult with_values(TurbineResult stop, const TurbineResult& values) {
  if (values.outcome == RequestOutcome::saved) {
    TurbineResult both = values;
    if (both.before && stop.before) both.before->run = stop.before->run;
    if (!stop.before) both.before.reset();
    return both;
  }
  const bool is_refused = values.outcome == RequestOutcome::refused;
  if (!is_refused) stop.outcome = RequestOutcome::unknown;
  stop.reason = values.reason;
  stop.current = values.current;
  stop.detail = is_refused ? "only the stop, and not the other values: "
                           : "the stop is saved, but perhaps not the other values: ";
  stop.detail += explain(values.reason);
  return stop;
}

// For a turbine that a restart passes over.
TurbineResult skipped(const Submission& submission) {
  return {.outcome = RequestOutcome::refused,
          .reason = submission.cause ? Reason::other_cause : Reason::not_stopped};
}

bool has_other_cause(const Submission& submission, const TurbineView& view) {
  return submission.cause && view.is_measured() && view.first_cause_of_stop() != submission.cause;
}

bool changes_locks(const Change& change) { return is_lock(change) || is_unlock(change); }

// By then, an outage that began before the submission is over, or has latched its stop.
LocalTime end_of_ride_through(const OrderContext& context) {
  return context.order.submitted + limits::longest_ride_through +
         context.cycles(ride_through_margin_cycles);
}

// A keyed stop's ids differ in so few bits that chance alone would not keep them from the first.
RequestId reissued_id(const AcceptedOrder& order, RequestId fresh) {
  if (!order.is_keyed()) return fresh;
  constexpr std::uint64_t top_bit = std::uint64_t{1} << 63U;
  const std::uint64_t flipped = ~static_cast<std::uint64_t>(order.result.id) & top_bit;
  return id_with_key_of(order.result.id,
                        RequestId{(static_cast<std::uint64_t>(fresh) & ~top_bit) | flipped});
}

// A stop cannot wait to see if an answer comes, and nor can a change while a copy could still make
// its start cycle. Any later copy of that would only make each replica answer twice, so the answers
// are given their time. After the start a change waits only for disks, whose writes queue up.
std::int64_t cycles_until_resend(const Request& request, Cycle unit_cycle) {
  if (request.start == Cycle{})
    return is_stop(request.change) ? resend_cycles : overdue_answer_cycles;
  const std::int64_t left = request.start - unit_cycle;
  if (left <= 0) return limits::report_period_cycles;
  return left > resend_cycles + 1 ? resend_cycles : left + overdue_answer_cycles;
}

}  // namespace

TurbineOrder::TurbineOrder(const AcceptedOrder& order, std::size_t position)
    : turbine_(order.submission.turbines[position]),
      position_(position),
      stage_(order.submission.label && order.submission.label->asks_first ? OrderStage::asking
                                                                          : OrderStage::whole),
      due_(order.submitted),
      expiry_(order.submission.label ? order.submission.label->expiries[position] : Cycle{}),
      has_hung_(order.stops() && order.submitted > order.submission.deadline.at) {}

// ---- Inputs ----

OrderOutput TurbineOrder::on_timer(const OrderContext& context) {
  note_hang(context);
  if (!request_) return begin(context);
  if (context.now >= deadline_) return give_up(context);
  const bool has_start = request_->start != Cycle{};
  return send(has_start ? context.array.turbine(turbine_, context.now).cycle : Cycle{}, context);
}

OrderOutput TurbineOrder::on_answer(ReplicaIndex from, const Answer& answer,
                                    const OrderContext& context) {
  if (!request_ || request_->id != answer.request) return {};
  if (answer.receipt != RequestId{} && answer.receipt != receipt_id_of(*request_)) return {};
  tally_.count(from, answer);
  if (!tally_.is_final()) return {};
  note_hang(context);
  return conclude(tally_.result(), context);
}

// ---- Transitions ----

OrderOutput TurbineOrder::begin(const OrderContext& context) {
  AcceptedOrder& order = context.order;
  const Submission& submission = order.submission;
  const LocalTime now = context.now;
  if (submission.label && expiry_ == skip_turbine) return end(skipped(submission), context);
  const TurbineView view = context.array.turbine(turbine_, now);
  // A gateway that has just started cannot choose a start cycle until it has had a report.
  if (!order.has_start && view.cycle != Cycle{}) order.choose_start(context.array, now);
  is_overdue_ = is_overdue(context);
  const bool is_wanted = !is_overdue_ || (order.stops() && stage_ != OrderStage::values);
  const Reason reason = check(view, context);
  const bool may_pass =
      reason == Reason::unheard || (reason == Reason::locked && view.awaits_locks);
  const LocalTime waits_until = order.stops()
                                    ? order.submitted + context.cycles(first_report_wait_cycles)
                                    : submission.deadline.at;
  if (may_pass && is_wanted && now < waits_until) {
    holds_room_ = has_room(context);
    if (!holds_room_) return refuse(Reason::busy, context);
    due_ = now + context.cycles(1);
    return {};
  }
  if (reason != Reason::none) return refuse(reason, context);
  if (!is_wanted) return refuse(Reason::expired, context);

  holds_room_ = true;
  if ((!submission.label || has_left_label_) && stage_ != OrderStage::values) {
    const bool is_only_a_stop = is_bare_stop(submission.change) || is_overdue_;
    expiry_ = view.cycle +
              (is_only_a_stop ? lifetime_cycles : cycles_left(submission, now, context.cycles(1)));
  }
  if (stage_ == OrderStage::whole && is_sent_in_two(submission)) stage_ = OrderStage::stop;
  request_ = make_request(view, context);
  is_far_behind_ = request_->start < order.result.start;
  deadline_ = last_wait_for_answers(view.cycle, context);
  return send(view.cycle, context);
}

OrderOutput TurbineOrder::send(Cycle unit_cycle, const OrderContext& context) {
  Request& request = request_.value();
  // A stop outlasts its sender and its first expiry, but the limits beside it do not.
  if (is_stop(request.change) && !is_bare_stop(request.change))
    request.only_stop.value |= context.is_abandoned || reissues_ > 0;
  // Once its sender has left, a change is sent only when it can no longer apply, for its outcome.
  const bool may_send = is_stop(request.change) || !context.is_abandoned ||
                        has_decided_past(request.expiry, turbine_, context.array);
  OrderOutput output;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    output.send_to[index] = may_send && tally_.awaits(index);
  }
  due_ =
      std::min(deadline_, context.now + context.cycles(cycles_until_resend(request, unit_cycle)));
  return output;
}

OrderOutput TurbineOrder::give_up(const OrderContext& context) {
  ReplicaSet silent;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    silent[index] = stage_ != OrderStage::asking && !tally_.has_answered(index);
  }
  OrderOutput output = conclude(tally_.result(), context);
  output.silent = silent;
  return output;
}

// The present stage's request has this result.
OrderOutput TurbineOrder::conclude(const TurbineResult& result, const OrderContext& context) {
  if (stage_ == OrderStage::asking) {
    if (is_remembered(result)) return end(result, context);
    if (is_unclaimed(context.order, expiry_)) leave_label(context);
    stage_ = OrderStage::whole;
  } else if (stage_ == OrderStage::stop && result.outcome == RequestOutcome::saved) {
    context.order.result.turbines[position_] = result;
    stage_ = OrderStage::values;
  } else if (stage_ == OrderStage::values || !context.order.stops() || !reissue(result, context)) {
    return end(result, context);
  }
  request_.reset();
  tally_ = {};
  due_ = context.now;
  return {};
}

// This gateway has sent nothing. But another may have, on a retry or once the sender turned to it.
OrderOutput TurbineOrder::refuse(Reason reason, const OrderContext& context) {
  const Submission& submission = context.order.submission;
  const bool is_only_attempt =
      has_hung_ || is_overdue_ ? !submission.label : is_first_attempt(submission);
  const bool certain = is_only_attempt || reason == Reason::out_of_range;
  return end({.outcome = certain ? RequestOutcome::refused : RequestOutcome::unknown,
              .reason = reason,
              .is_unsent = certain && reason == Reason::locked},
             context);
}

OrderOutput TurbineOrder::end(TurbineResult result, const OrderContext& context) {
  AcceptedOrder& order = context.order;
  const Submission& submission = order.submission;
  TurbineResult& kept = order.result.turbines[position_];
  if (stage_ == OrderStage::values) result = with_values(kept, result);
  const bool is_saved = result.outcome == RequestOutcome::saved;
  result.turbine = turbine_;
  result.expiry = is_unclaimed(order, expiry_) ? Cycle{} : expiry_;
  result.reissued_as = reissued_as_;
  result.is_far_behind = is_far_behind_ && is_saved;
  // A retry may get the answer to an earlier attempt, which found another stop latched.
  const Change& sent =
      request_ && is_first_attempt(submission) ? request_->change : submission.change;
  result.released_stop = sent.release_stop.value_or(Cycle{});
  if (!result.is_saved_in_full()) {
    const TurbineView view = context.array.turbine(turbine_, due_);
    if (result.has_expired() && is_for_other_law(submission.change, view.law, context.laws))
      result.reason = Reason::other_law;
    const std::string advice = advice_on(result, submission, position_, view);
    if (!advice.empty()) result.detail += (result.detail.empty() ? "" : "; ") + advice;
  }
  if (has_left_label_ && is_saved) {
    result.may_repeat = true;
    result.detail = "its key could not be checked, so this is a new stop, and may be the second";
  } else if (order.stops() && result.reason == Reason::stopped_since) {
    // The stop that was saved since its known_stops were read may be its own first attempt.
    result.outcome = RequestOutcome::unknown;
    result.reason = Reason::key_unchecked;
  }
  if (result.outcome == RequestOutcome::saved && request_ && request_->start == order.result.start)
    order.earliest_start = std::min(order.earliest_start, result.start);
  kept = std::move(result);
  due_ = LocalTime::max();
  return {.has_ended = true};
}

// ---- Before a request ----

// A stop is issued again after its deadline, with an expiry that would not count the hang.
void TurbineOrder::note_hang(const OrderContext& context) {
  if (context.now - due_ > context.cycles(lifetime_cycles) && context.order.stops())
    has_hung_ = true;
}

// A stop that is sent alone never waits for a condition. So values that have one follow it, as do
// those that are overdue. But all gateways must send the same successors of a labelled
// stop, whichever of them hung. So those stay whole, and a gateway that hung sends none.
bool TurbineOrder::is_sent_in_two(const Submission& submission) const {
  if (!is_stop(submission.change) || is_bare_stop(submission.change)) return false;
  return !submission.seen.empty() || is_overdue_;
}

bool TurbineOrder::has_room(const OrderContext& context) const {
  return holds_room_ || context.order.stops() || context.has_room;
}

Reason TurbineOrder::check(const TurbineView& view, const OrderContext& context) const {
  const ArrayView& array = context.array;
  const Submission& submission = context.order.submission;
  const Change& change = submission.change;
  if (!is_valid(submission.change_for(turbine_), array.ratings(turbine_), context.laws))
    return Reason::out_of_range;
  if (array.numbers().is_retired(turbine_)) return Reason::retired;
  const bool goes_alone = is_bare_stop(change) || is_sent_in_two(submission);
  const bool outlasts_hang = goes_alone && stage_ != OrderStage::values && !submission.is_sent_on;
  if (has_hung_ && !outlasts_hang) return Reason::expired;
  if (has_other_cause(submission, view)) return Reason::other_cause;
  if (!awaited_by(submission, view).empty()) return Reason::unheard;
  // A retry is sent even without a majority, since the remaining replicas may know its outcome. So
  // is a stop, while the turbine may still resume by itself.
  if (is_first_attempt(submission) && array.is_known_to_lack_majority(turbine_, context.now) &&
      (!is_stop(change) || is_latched(view))) {
    return Reason::no_majority;
  }
  if (view.cycle == Cycle{}) return Reason::unheard;
  if (is_past_last_cycle(submission, array, context.now)) return Reason::expired;
  if (changes_locks(change) && view.configuration.format == 0) return Reason::unheard;
  if ((would_start(change) || is_unlock(change)) && view.awaits_locks) return Reason::locked;
  if (expiry_ > view.cycle + 2 * limits::request_lifetime_cycles) return Reason::expiry_too_far;
  // Only a first attempt is refused for this: an earlier one may have applied before the law was
  // switched.
  if (is_first_attempt(submission) && is_for_other_law(change, view.law, context.laws)) {
    return Reason::other_law;
  }
  if (context.order.starts_too_far) return Reason::start_too_far;
  if (!has_room(context)) return Reason::busy;
  if (!change.release_stop) return Reason::none;
  return check_restart(*change.release_stop, view,
                       context.order.undoable_stops(position_, array).latched);
}

Request TurbineOrder::make_request(const TurbineView& view, const OrderContext& context) const {
  const AcceptedOrder& order = context.order;
  const Submission& submission = order.submission;
  Request request{reissued_as_ != RequestId{} ? reissued_as_ : order.result.id, expiry_,
                  submission.change_for(turbine_)};
  request.start = order.start_at(view, expiry_, context.cycles(1), context.now);
  request.known_stop = order.undoable_stops(position_, context.array).saved;
  request.clock = context.clock;
  request.lost_latch = {submission.lost_latch};
  request.only_stop = {submission.only_restrains &&
                       raises_a_limit(view.newest.setpoints, request.change)};
  if (!submission.seen.empty()) request.seen = submission.seen[position_];
  if (!submission.seen_in.empty()) request.seen_in = submission.seen_in[position_];
  if (const std::optional<RequestLabel>& label = submission.label;
      label && !label->checks.empty()) {
    request.key = has_left_label_ ? waived_check : label->checks[position_];
    // A bare stop does not wait for its claim to reach a disk. So a power cut can erase the claim,
    // and the cold start then erases the unit's memory of the key.
    const bool may_be_forgotten =
        is_bare_stop(request.change) && has_restarted_lately(view, context.cycles(1));
    const bool is_unchecked = has_left_label_ || label->asks_first || may_be_forgotten;
    request.key->needs_known_stop = is_unchecked && !submission.known_stops.empty();
  }
  switch (stage_) {
    case OrderStage::asking:
      // A late answer to the question must not pass for one to the claimed stop that follows it.
      if (std::exchange(request.expiry, only_ask) != only_ask)
        request.id = id_with_key_of(request.id, id_after(request.id, Successor::question));
      break;
    case OrderStage::whole: break;
    case OrderStage::stop: request.change = {.run = false}; break;
    case OrderStage::values:
      request.id = id_after(request.id, Successor::values);
      request.change.run.reset();
      break;
  }
  if (request.change.release_stop) request.change.release_stop = view.sample.feedback.latch.since;
  return request;
}

LocalTime TurbineOrder::last_wait_for_answers(Cycle unit_cycle, const OrderContext& context) const {
  // A stop hardly waits to learn whether it is a repeat.
  if (stage_ == OrderStage::asking) return context.now + context.cycles(resend_cycles);
  // A replica with a slow disk can still answer for as long as it keeps the receipt.
  const std::int64_t left = expiry_ + limits::receipt_kept_cycles - unit_cycle;
  const LocalTime last =
      context.now + context.cycles(std::clamp(left, least_wait_cycles, most_wait_cycles));
  return context.order.stops() ? std::max(last, end_of_ride_through(context)) : last;
}

// ---- Making a stop anew ----

// A stop must outlast an outage that is ridden through, or the turbine would run again. An expired
// request never applies, so another may take its place, under a new id. Any gateway may have a
// labelled stop, so its successors are the same at all of them, and so is their number.
bool TurbineOrder::reissue(const TurbineResult& result, const OrderContext& context) {
  const AcceptedOrder& order = context.order;
  // To stop a turbine again does less harm than to leave it running.
  if (is_bare_stop(order.submission.change) && is_key_in_doubt(result.reason, context)) {
    leave_label(context);
    return true;
  }
  if (!result.has_expired()) return false;
  if (!order.submission.label || has_left_label_) {
    if (context.now >= end_of_ride_through(context)) return false;
    reissued_as_ = reissued_id(order, context.ids.next());
    return true;
  }
  const Duration covered = context.cycles(lifetime_cycles * reissues_++);
  if (order.submitted + covered >= end_of_ride_through(context)) return false;
  const RequestId last = reissued_as_ == RequestId{} ? order.result.id : reissued_as_;
  reissued_as_ = reissued_id(order, id_after(last, Successor::reissue));
  expiry_ = expiry_ + lifetime_cycles;
  return true;
}

void TurbineOrder::leave_label(const OrderContext& context) {
  has_left_label_ = true;
  reissued_as_ = reissued_id(context.order, context.ids.next());
}

// A unit that has cold-started since the gateways last shared their keys cannot rule out an earlier
// use, and so never says "expired". That matters only while an outage can still be ridden through.
bool TurbineOrder::is_key_in_doubt(Reason reason, const OrderContext& context) const {
  if (!request_ || !request_->key || has_left_label_) return false;
  const TurbineView view = context.array.turbine(turbine_, context.now);
  return reason == Reason::key_unchecked ||
         (reason == Reason::forgotten &&
          request_->key->shared_until < view.newest.version.generation &&
          context.cycles(view.cycle - expiry_) < limits::longest_ride_through);
}

}  // namespace tidal::gateway
