#include "unit/order_book.hpp"

#include <algorithm>

#include "control/law.hpp"

namespace tidal {
namespace {

// Visits the revisions that last set the values which `change` names.
void for_each_named(auto& last_set, const Change& change, auto visit) {
  if (change.power_limit_w) visit(last_set.power_limit);
  if (change.speed_limit_urad_s) visit(last_set.speed_limit);
  if (change.run) visit(last_set.run);
  if (change.tuning != Tuning{}) visit(last_set.tuning);
}

// Only a stop may take the last places, so there is room for one whenever the turbine may run.
bool has_room(const OrderBook& book, const Change& change) {
  const std::size_t kept_back = is_stop(change) ? 0 : limits::receipts_kept_for_stops;
  return !book.pending.full() && book.receipts.size() + kept_back < limits::receipts;
}

// Another gateway, working alone, may have used its key in an earlier formation, whose note of that
// could be lost.
bool key_may_predate_formation(const OrderBook& book, const Request& request) {
  return request.key && request.key->shared_until < book.version.formation;
}

// An earlier formation may have refused it for a conflict with a revision that is now lost.
bool may_have_conflicted(const OrderBook& book, const Request& request) {
  return request.seen && !is_stop(request.change) &&
         (is_within_reach(request, book.version.formation) ||
          key_may_predate_formation(book, request));
}

void drop_oldest_receipt(OrderBook& book) {
  book.dropped_start = book.start_of(book.receipts.front());
  book.receipts.pop_front();
}

// Never zero. Two stops of one cycle share a name, and reach each disk together.
StopId stop_decided_in(Cycle cycle) { return static_cast<StopId>(cycle.value % UINT32_MAX + 1); }

void note_lone_work(LoneWork& lone, std::uint8_t gateway, Cycle cycle) {
  lone = {gateway, cycle, lone.latest_but_for(gateway)};
}

}  // namespace

Orders with(Orders orders, const Change& change) {
  Setpoints& setpoints = orders.setpoints;
  setpoints.power_limit_w = change.power_limit_w.value_or(setpoints.power_limit_w);
  setpoints.speed_limit_urad_s = change.speed_limit_urad_s.value_or(setpoints.speed_limit_urad_s);
  setpoints.run = change.run.value_or(setpoints.run);
  for (std::size_t place = 0; place < change.tuning.size(); ++place) {
    if (change.tuning[place] != 0) setpoints.tuning[place] = change.tuning[place];
  }
  orders.released_stop = change.release_stop.value_or(orders.released_stop);
  return orders;
}

bool is_valid(const Change& change) {
  const Setpoints asked = with({}, change).setpoints;
  return 0 <= asked.power_limit_w && asked.power_limit_w <= rated_power_w &&
         lowest_speed_limit_urad_s <= asked.speed_limit_urad_s &&
         asked.speed_limit_urad_s <= rated_speed_urad_s && installed_law().allows(asked.tuning);
}

bool is_stop(const Change& change) { return !change.run.value_or(true); }

bool is_start(const Change& change) { return change.run.value_or(change.release_stop.has_value()); }

bool would_undo_a_stop(const OrderBook& book, const Request& request) {
  return is_start(request.change) && book.last_stop != StopId{} &&
         request.known_stop != book.last_stop;
}

std::optional<Revision> conflict_of(const OrderBook& book, const Request& request) {
  if (!request.seen || is_stop(request.change)) return std::nullopt;
  Revision newest;
  for_each_named(book.last_set, request.change,
                 [&](Revision set) { newest = std::max(newest, set); });
  return newest > *request.seen ? std::optional{newest} : std::nullopt;
}

bool may_repeat_a_key(const OrderBook& book, const Request& request) {
  return request.key && !is_stop(request.change) &&
         book.lone_work.latest_but_for(request.key->gateway) > request.key->shared_until;
}

bool is_within_reach(const Request& request, Cycle cycle) {
  return request.expiry <= cycle + limits::request_lifetime_cycles;
}

bool is_due(const OrderBook& book, const Request& request, Cycle cycle) {
  const bool is_early = cycle + limits::start_lead_cycles < request.start;
  return cycle <= request.expiry && is_within_reach(request, cycle) &&
         !enrolment_of(book, request.id) && (!is_early || is_stop(request.change)) &&
         !conflict_of(book, request) && !may_have_conflicted(book, request) &&
         !may_repeat_a_key(book, request) && !would_undo_a_stop(book, request);
}

// Its receipt could have been dropped since, or lost with an earlier formation.
bool would_remember(const OrderBook& book, const Request& request) {
  if (key_may_predate_formation(book, request)) return false;
  const Cycle lost =
      std::max(book.dropped_start, book.version.formation + limits::start_lead_cycles);
  return request.expiry - lost > limits::request_lifetime_cycles - limits::start_lead_cycles;
}

void turn_to(OrderBook& book, Cycle cycle) {
  const auto still_pending = static_cast<std::size_t>(
      std::count_if(book.receipts.begin(), book.receipts.end(),
                    [&](const Receipt& receipt) { return book.start_of(receipt) > cycle; }));
  while (book.pending.size() > still_pending) {
    book.in_force = book.pending.front();
    book.pending.pop_front();
  }
  while (!book.receipts.empty()) {
    const bool is_crowded =
        book.receipts.size() + limits::requests_per_cycle + limits::receipts_kept_for_stops >
        limits::receipts;
    const std::int64_t age = cycle - book.start_of(book.receipts.front());
    if (age <= (is_crowded ? limits::crowded_receipt_cycles : limits::receipt_kept_cycles)) break;
    drop_oldest_receipt(book);
  }
}

void enrol(OrderBook& book, const Request& request, Cycle cycle) {
  if (!is_valid(request.change) || !is_due(book, request, cycle)) return;
  if (!has_room(book, request.change)) return;
  book.pending.push_back(with(book.newest(), request.change));
  book.newest_start = cycle + limits::start_lead_cycles;
  book.receipts.push_back({request.id, static_cast<std::uint8_t>(book.newest_start.value)});
  book.version.revision = book.version.revision + 1;
  for_each_named(book.last_set, request.change,
                 [&](Revision& set) { set = book.version.revision; });
  if (is_stop(request.change)) book.last_stop = stop_decided_in(cycle);
  if (request.key && request.key->alone)
    note_lone_work(book.lone_work, request.key->gateway, cycle);
}

std::optional<Enrolment> enrolment_of(const OrderBook& book, RequestId request) {
  const auto* found = std::find_if(book.receipts.begin(), book.receipts.end(),
                                   [&](const Receipt& each) { return each.request == request; });
  if (found == book.receipts.end()) return std::nullopt;
  return Enrolment{book.version.revision + (found + 1 - book.receipts.end()),
                   book.start_of(*found)};
}

}  // namespace tidal
