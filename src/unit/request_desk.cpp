#include "unit/request_desk.hpp"

#include <algorithm>

#include "unit/order_book.hpp"

namespace tidal {
namespace {

constexpr int answers_per_cycle = 8;

std::optional<Outcome> refusal_of(const Request& request, const BookKeeper& keeper) {
  const OrderBook& book = keeper.book();
  if (may_repeat_a_key(book, request)) return Outcome::unchecked;
  if (!is_within_reach(request, keeper.cycle())) return std::nullopt;
  const bool certain = would_remember(book, request);
  // Were the other revision lost in a power cut, the conflict would go with it.
  const std::optional<Revision> other = conflict_of(book, request);
  if (certain && other && keeper.has_saved(*other)) return Outcome::conflict;
  if (keeper.cycle() <= request.expiry) return std::nullopt;
  if (!certain) return Outcome::forgotten;
  // Not before its expiry: another gateway may have sent it too, and have known of the stop.
  return would_undo_a_stop(book, request) ? Outcome::stopped_since : Outcome::expired;
}

std::optional<Answer> answer_to(const Request& request, const BookKeeper& keeper) {
  const Edition newest = keeper.book().newest_edition();
  if (const auto enrolment = enrolment_of(keeper.book(), request.id)) {
    const auto [revision, start] = *enrolment;
    const bool saved = keeper.has_saved(revision);
    if (!saved && !keeper.failed_to_save(revision)) return std::nullopt;
    return Answer{request.id, saved ? Outcome::on_disk : Outcome::disk_failed,
                  revision,   start,
                  newest,     keeper.setpoints_of(revision - 1)};
  }
  const std::optional<Outcome> refusal = refusal_of(request, keeper);
  if (!refusal) return std::nullopt;
  return Answer{.request = request.id, .outcome = *refusal, .newest = newest};
}

enum class Urgency : std::uint8_t { stop, timed, plain };

Urgency urgency_of(const Request& request) {
  if (is_stop(request.change)) return Urgency::stop;
  return request.start != Cycle{} ? Urgency::timed : Urgency::plain;
}

}  // namespace

void RequestDesk::receive(const Request& request, NodeId from, Cycle now) {
  auto* entry = std::find_if(waiting_.begin(), waiting_.end(),
                             [&](const Waiting& each) { return each.request.id == request.id; });
  if (entry == waiting_.end()) {
    if (!is_valid(request.change) || (waiting_.full() && !is_stop(request.change))) return;
    if (waiting_.full()) waiting_.pop_front();
    entry = &waiting_.push_back({request, now});
  }
  Recipients& gateways = entry->gateways;
  if (from.is_gateway() && std::find(gateways.begin(), gateways.end(), from) == gateways.end()) {
    gateways.push_back(from);
  }
}

Bounded<Request, limits::requests_per_cycle> RequestDesk::due(const OrderBook& book,
                                                              Cycle cycle) const {
  Bounded<Request, limits::requests_per_cycle> chosen;
  for (const Urgency urgency : {Urgency::stop, Urgency::timed, Urgency::plain}) {
    for (const Waiting& each : waiting_) {
      if (chosen.full() || urgency_of(each.request) != urgency) continue;
      if (is_due(book, each.request, cycle)) chosen.push_back(each.request);
    }
  }
  return chosen;
}

std::optional<Request> RequestDesk::overlooked(const OrderBook& book, Cycle cycle) const {
  for (const Waiting& each : waiting_) {
    if (each.since < cycle && is_due(book, each.request, cycle + 1)) return each.request;
  }
  return std::nullopt;
}

std::optional<Cycle> RequestDesk::earliest_named_start() const {
  std::optional<Cycle> earliest;
  for (const Waiting& each : waiting_) {
    if (urgency_of(each.request) != Urgency::timed) return std::nullopt;
    earliest = std::min(earliest.value_or(each.request.start), each.request.start);
  }
  return earliest;
}

void RequestDesk::answer(const BookKeeper& keeper, Outbox& outbox) {
  int answered = 0;
  waiting_.erase_if([&](const Waiting& each) {
    if (answered == answers_per_cycle) return false;
    const auto answer = answer_to(each.request, keeper);
    if (!answer) return false;
    outbox.post(each.gateways, *answer);
    ++answered;
    return true;
  });
}

void RequestDesk::discard_stale(Cycle now) {
  constexpr std::int64_t patience = limits::request_lifetime_cycles + limits::receipt_grace_cycles;
  waiting_.erase_if(
      [&](const Waiting& each) { return now < each.since || each.since + patience < now; });
}

}  // namespace tidal
