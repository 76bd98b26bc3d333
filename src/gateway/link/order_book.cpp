#include "gateway/link/order_book.hpp"

#include <algorithm>
#include <utility>

namespace tidal::gateway {

OrderBook::OrderBook(std::size_t gateways, Laws laws, const RequestIds& ids)
    : share_(limits::waiting_requests / std::max<std::size_t>(gateways, 2)),
      laws_(laws),
      ids_(ids) {}

Ticket OrderBook::open(Submission submission, const ArrayView& array, LocalTime now) {
  const std::optional<RequestLabel>& label = submission.label;
  const std::size_t count = submission.turbines.size();
  ensure(count > 0, "a submission names no turbine");
  ensure(!label || label->expiries.size() == count, "a label does not fit");
  ensure(submission.seen.empty() || submission.seen.size() == count,
         "the revisions seen do not fit");
  submission.deadline.at =
      std::min(submission.deadline.at, now + array.cycle_length() * lifetime_cycles);
  const Ticket ticket = last_ticket_ = last_ticket_ + 1;
  Result result{.id = label ? label->id : ids_.next(), .change = submission.change};
  result.turbines.resize(count);
  BookedOrder& booked = orders_[ticket];
  booked.order = {std::move(submission), std::move(result), now};
  booked.unfinished = count;
  booked.parts.reserve(count);
  open_at_.resize(array.turbines());
  for (const TurbineId turbine : booked.order.submission.turbines) {
    ensure(turbine < open_at_.size() &&
               (open_at_[turbine].empty() || open_at_[turbine].back().ticket != ticket),
           "a submission names a turbine wrongly");
    open_at_[turbine].push_back({ticket, booked.parts.size()});
    booked.parts.emplace_back(booked.order, booked.parts.size());
  }
  settle(ticket, booked, now);
  return ticket;
}

// The last quarter of a gateway's share is kept for requests that it cannot refuse for certain:
// retries, and requests whose idempotency key has been claimed.
bool OrderBook::has_room_at(TurbineId turbine, bool is_new) const {
  const std::size_t most = is_new ? share_ * 3 / 4 : share_;
  if (turbine >= open_at_.size() || open_at_[turbine].size() < most) return true;
  const auto holds_room = [this](PartOfOrder part) {
    return orders_.at(part.ticket).parts[part.position].holds_room();
  };
  return std::cmp_less(std::ranges::count_if(open_at_[turbine], holds_room), most);
}

bool OrderBook::has_no_room_for(const Submission& submission) const {
  const auto has_room = [this](TurbineId turbine) { return has_room_at(turbine, true); };
  return !is_stop(submission.change) && std::ranges::none_of(submission.turbines, has_room);
}

bool OrderBook::check_that_it_answers(NodeId replica, const ArrayView& array, LocalTime now) {
  const auto found = not_answering_.find(replica);
  if (found == not_answering_.end()) return true;
  if (now - found->second >= array.cycle_length() * limits::report_period_cycles) {
    found->second = now;
    unsent_.push_back(
        {replica.unit, ReplicaSet{}.set(replica.index), {ids_.next(), only_ask}, now});
  }
  return false;
}

LocalTime OrderBook::next_due() const {
  return timers_.empty() ? next_offer_ : std::min(next_offer_, timers_.begin()->first);
}

// One that has waited until its order may send it again is dropped. So is one for a turbine that
// has just been retired, whose order then times out.
void OrderBook::post_to(ArrayLinks& links, const ArrayView& array, LocalTime now) {
  const LocalTime oldest = now - array.cycle_length() * resend_cycles;
  for (UnsentRequest& each : unsent_) {
    const bool is_wanted = each.made > oldest && !array.numbers().is_retired(each.turbine);
    each.replicas =
        is_wanted ? links.offer(each.turbine, each.replicas, each.request, now) : ReplicaSet{};
  }
  std::erase_if(unsent_, [](const UnsentRequest& each) { return each.replicas.none(); });
  next_offer_ = unsent_.empty() ? LocalTime::max() : now + array.cycle_length() / 10;
}

void OrderBook::advance(const ArrayView& array, Mark clock, LocalTime now) {
  std::vector<Ticket> due;
  for (auto timer = timers_.begin(); timer != timers_.end() && timer->first <= now; ++timer) {
    due.push_back(timer->second);
  }
  // An order to many turbines takes a while to leave, so it goes last.
  std::ranges::stable_sort(due, {}, [this](Ticket ticket) {
    const BookedOrder& booked = orders_.at(ticket);
    return std::pair{!booked.order.stops(), booked.parts.size() > 1};
  });
  for (const Ticket ticket : due) serve(ticket, array, clock, now);
}

void OrderBook::serve(Ticket ticket, const ArrayView& array, Mark clock, LocalTime now) {
  BookedOrder& booked = orders_.at(ticket);
  const Submission& submission = booked.order.submission;
  OrderContext context{
      booked.order, array, laws_, ids_, now, clock, submission.deadline.is_abandoned()};
  LocalTime next = LocalTime::max();
  for (std::size_t position = 0; TurbineOrder & part : booked.parts) {
    while (part.due() <= now) {
      context.has_room = has_room_at(submission.turbines[position], is_first_attempt(submission));
      take(part.on_timer(context), {ticket, position}, booked, now);
    }
    next = std::min(next, part.due());
    ++position;
  }
  settle(ticket, booked, next);
}

// A retry may be open here alongside its first attempt, so one answer can count for several orders.
void OrderBook::on_answer(NodeId replica, const Answer& answer, const ArrayView& array,
                          LocalTime now) {
  not_answering_.erase(replica);
  if (replica.unit >= open_at_.size()) return;
  const std::vector<PartOfOrder>& open = open_at_[replica.unit];
  for (std::size_t next = 0; next < open.size();) {
    const auto [ticket, position] = open[next];
    BookedOrder& booked = orders_.at(ticket);
    TurbineOrder& part = booked.parts[position];
    const OrderOutput output =
        part.on_answer(replica.index, answer, {booked.order, array, laws_, ids_, now});
    take(output, {ticket, position}, booked, now);
    if (!output.has_ended) ++next;
    if (booked.unfinished == 0 || part.due() < booked.due) settle(ticket, booked, part.due());
  }
}

void OrderBook::take(const OrderOutput& output, PartOfOrder part, BookedOrder& booked,
                     LocalTime now) {
  const TurbineId turbine = booked.order.submission.turbines[part.position];
  const std::optional<Request>& request = booked.parts[part.position].request();
  if (request && output.send_to.any()) unsent_.push_back({turbine, output.send_to, *request, now});
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (output.silent[index]) not_answering_.try_emplace(NodeId::replica(turbine, index));
  }
  if (!output.has_ended) return;
  std::erase_if(open_at_[turbine], [&](PartOfOrder each) { return each.ticket == part.ticket; });
  --booked.unfinished;
}

void OrderBook::settle(Ticket ticket, BookedOrder& booked, LocalTime due) {
  timers_.erase({std::exchange(booked.due, due), ticket});
  if (booked.unfinished > 0) {
    timers_.emplace(due, ticket);
    return;
  }
  finished_.push_back({ticket, booked.order.take_result()});
  orders_.erase(ticket);
}

}  // namespace tidal::gateway
