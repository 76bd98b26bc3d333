#include "gateway/core/gateway.hpp"

#include <algorithm>
#include <utility>

#include "core/unit/setpoint_state.hpp"
#include "os/law_guard.hpp"

namespace tidal::gateway {
namespace {

constexpr std::int64_t resend_cycles = 3;
constexpr std::int64_t news_wait_cycles = 100;  // for a first report, which takes two periods
constexpr std::int64_t least_wait_cycles = 15;  // for answers, however late a retry comes
constexpr std::int64_t most_wait_cycles = 90;   // outlasts the receipt of a prompt decision

// A safe stop may begin this long after its outage, and an answer may need a resend.
constexpr std::int64_t ride_through_margin_cycles = limits::late_watchdog_cycles + resend_cycles;

// An array-wide request leaves in batches, a cycle's length for 320 turbines. That gives the socket
// time to be read in between, and lets a request for one turbine pass it.
constexpr std::size_t errands_per_batch = 16;
constexpr int batches_per_cycle = 20;

// The last quarter of a gateway's share is kept for what it cannot refuse for certain: a retry, and
// a request whose key has been claimed.
std::size_t share_for_new(std::size_t share) { return share * 3 / 4; }

// A stop that is being ridden through keeps its `since` if it latches. So a restart names it like
// any other, and releases it whichever way it goes.
Reason objection_to_restart(Cycle named, const TurbineView& view, Cycle known) {
  if (!view.is_measured()) return Reason::unheard;
  const Latch& latch = view.sample.feedback.latch;
  if (!latch.is_set()) return Reason::not_stopped;
  const bool is_meant = latch.since == (named == the_latched_stop ? known : named);
  return is_meant ? Reason::none : Reason::other_stop;
}

bool is_latched(const TurbineView& view) {
  return view.is_measured() && view.sample.feedback.latch.needs_restart();
}

}  // namespace

GatewayNodeConfig gateway_node_config_of(std::uint16_t index, const Schedule& schedule,
                                         std::vector<Peer> peers) {
  return {.self = NodeId::gateway(index),
          .schedule = schedule.timing_fingerprint,
          .cycle_length = schedule.config.timing.cycle,
          .turbines = schedule.config.turbines,
          .peers = std::move(peers),
          .gateways = schedule.gateways.size(),
          .retired_turbines = schedule.config.retired_turbines,
          .ratings = schedule.config.ratings,
          .laws = os::installed_laws()};
}

GatewayNodeConfig gateway_node_config_of(std::uint16_t index, const Schedule& schedule,
                                         const SiteKey& site_key) {
  return gateway_node_config_of(index, schedule,
                                peers_of(NodeId::gateway(index), schedule, site_key));
}

Gateway::Gateway(const GatewayNodeConfig& node_config, Incarnation incarnation, Formats formats)
    : endpoint_(node_config.self, incarnation, node_config.schedule, node_config.peers, {},
                formats),
      view_(node_config.turbines, node_config.cycle_length, node_config.ratings),
      share_(limits::waiting_requests / std::max<std::size_t>(node_config.gateways, 2)),
      ids_(Random{static_cast<std::uint64_t>(incarnation)}.stream(node_config.self.unit)),
      laws_(node_config.laws) {
  view_.follow({node_config.turbines, node_config.retired_turbines});
}

void Gateway::relink(const GatewayNodeConfig& node_config) {
  endpoint_.relink(node_config.peers);
  view_.follow({node_config.turbines, node_config.retired_turbines});
}

void Gateway::receive(Bytes bytes, LocalTime arrived) {
  const Delivery* delivery = endpoint_.open(bytes, arrived);
  if (delivery == nullptr || !delivery->from.is_replica()) return;
  const auto hear_stop = [&](SavedStop saved) {
    if (!delivery->overtaken) view_.hear(delivery->from, saved, arrived);
  };
  if (const auto* saved = std::get_if<SavedStop>(&delivery->message)) {
    hear_stop(*saved);
  } else if (const auto* report = std::get_if<Report>(&delivery->message)) {
    view_.hear(delivery->from, *report, arrived);
    hear_stop(report->saved_stop);
    if (listener_) listener_(delivery->from, *report, delivery->stamp.time, arrived);
  } else if (const auto* answer = std::get_if<Answer>(&delivery->message)) {
    view_.hear(delivery->from.unit, answer->newest, arrived);
    count(delivery->from, *answer, arrived);
  }
}

Ticket Gateway::submit(Submission submission, LocalTime now) {
  const std::optional<Label>& label = submission.label;
  ensure(!submission.turbines.empty(), "a submission names no turbine");
  ensure(!label || label->expiries.size() == submission.turbines.size(), "a label does not fit");
  ensure(submission.seen.empty() || submission.seen.size() == submission.turbines.size(),
         "the revisions seen do not fit");
  last_ticket_ = last_ticket_ + 1;
  Job job{.result = {.id = label ? label->id : new_id()},
          .submitted = now,
          .open_errands = submission.turbines.size()};
  job.result.change = submission.change;
  job.result.turbines.resize(job.open_errands);

  for (std::size_t place = 0; place < job.open_errands; ++place) {
    const ErrandKey key{submission.turbines[place], last_ticket_};
    const auto batch = static_cast<std::int64_t>(place / errands_per_batch);
    const LocalTime due = now + cycles(batch) / batches_per_cycle;
    const Errand errand{place, due, label ? label->expiries[place] : Cycle{}};
    const bool is_new = errands_.emplace(key, errand).second;
    ensure(is_new && key.first < view_.turbines(), "a submission names a turbine wrongly");
    agenda_.emplace(due, key);
  }
  job.submission = std::move(submission);
  jobs_.emplace(last_ticket_, std::move(job));
  return last_ticket_;
}

void Gateway::tell_unit(TurbineId turbine, const auto& message) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    outbox_.push_back({NodeId::replica(turbine, index), message});
  }
}

bool Gateway::reform(TurbineId turbine, Version seen, LocalTime now) {
  const TurbineView view = view_.turbine(turbine, now);
  if (view.hold == ColdStartBlock::none || view.at_hand.version != seen) return false;
  tell_unit(turbine, ForceColdStart{seen});
  return true;
}

LocalTime Gateway::advance(LocalTime now) {
  for (const auto& [turbine, order] : drainer_.advance(view_, now)) tell_unit(turbine, order);
  for (const auto& [turbine, order] : reconfigurer_.advance(view_, now)) tell_unit(turbine, order);
  const LocalTime latest =
      std::min(drainer_.next_due().value_or(now + 1s), reconfigurer_.next_due().value_or(now + 1s));
  for (std::size_t done = 0; !agenda_.empty(); ++done) {
    const auto [due, key] = *agenda_.begin();
    if (due > now || done == errands_per_batch) return std::max(std::min(due, latest), now);
    const auto entry = errands_.find(key);
    if (entry->second.request) {
      ask(entry, now);
    } else {
      begin(entry, now);
    }
  }
  return latest;
}

std::optional<Datagram> Gateway::transmit(LocalTime now) {
  if (auto challenge = endpoint_.next_challenge(now)) return challenge;
  // Work that was under way as a turbine was retired runs out of time.
  while (!outbox_.empty() && view_.numbers().is_retired(outbox_.front().to.unit))
    outbox_.pop_front();
  if (outbox_.empty()) return std::nullopt;
  const Outgoing next = outbox_.front();
  outbox_.pop_front();
  return std::visit([&](const auto& message) { return endpoint_.seal(next.to, message, now); },
                    next.message);
}

bool Gateway::hears(Instance instance, LocalTime now) const {
  const std::optional<LocalTime> heard = endpoint_.last_heard(instance);
  return heard && now - *heard < view_.stale_after();
}

std::vector<Finished> Gateway::take_finished() { return std::exchange(finished_, {}); }

// A retry may meet its first attempt here, so an answer can belong to several errands.
void Gateway::count(NodeId replica, const Answer& answer, LocalTime now) {
  auto next = errands_.lower_bound({replica.unit, Ticket{}});
  while (next != errands_.end() && next->first.first == replica.unit) {
    const auto entry = next++;
    Errand& errand = entry->second;
    if (!errand.request || errand.request->id != answer.request) continue;
    errand.tally.count(replica.index, answer);
    if (errand.tally.is_final()) finish_or_reissue(entry, now);
  }
}

// A stop must outlast an outage that is ridden through, or the turbine would run again. One that
// has expired never applies, so whoever made its id may issue it again. That takes a new id, since
// a late answer to the old request would be counted for the new.
void Gateway::finish_or_reissue(Errands::iterator entry, LocalTime now) {
  Errand& errand = entry->second;
  const Job& job = jobs_.at(entry->first.second);
  const TurbineResult result = errand.tally.result();
  const bool is_own_stop = is_stop(job.submission.change) && !job.submission.label;
  if (!is_own_stop || !result.has_expired() || now >= end_of_ride_through(job)) {
    return finish(entry, result);
  }
  errand = {.place = errand.place, .due = errand.due, .reissued_as = new_id()};
  postpone(entry, now);
}

// By then, an outage that had begun when the job was submitted is over, or has latched its stop.
LocalTime Gateway::end_of_ride_through(const Job& job) const {
  return job.submitted + limits::longest_ride_through + cycles(ride_through_margin_cycles);
}

void Gateway::settle_start(Job& job, LocalTime now) const {
  const Submission& submission = job.submission;
  job.is_timed = true;
  if (submission.turbines.size() == 1 && submission.start == Cycle{}) return;
  const std::vector<Cycle> cycles = view_.cycles(now);
  job.result.start = start_for(submission, cycles);
  // A client's guess of the cycle may be a little ahead of this gateway's.
  job.starts_too_far =
      job.result.start > common_cycle(submission, cycles) + (furthest_start_cycles + 2);
}

void Gateway::begin(Errands::iterator entry, LocalTime now) {
  const auto [turbine, ticket] = entry->first;
  Errand& errand = entry->second;
  Job& job = jobs_.at(ticket);
  if (job.submission.label && errand.expiry == passed_over) {
    return finish(entry, {.outcome = RequestOutcome::refused, .reason = Reason::not_stopped});
  }
  const TurbineView view = view_.turbine(turbine, now);
  // A gateway that has just started can name no cycle until it has heard of one.
  if (!job.is_timed && view.cycle != Cycle{}) settle_start(job, now);
  Reason reason = objection(turbine, job, errand, now);
  if (reason == Reason::unheard && now < job.submitted + cycles(news_wait_cycles)) {
    errand.has_room = has_room(turbine, job, errand);
    if (errand.has_room) return postpone(entry, now + cycles(1));
    reason = Reason::busy;
  }
  if (reason != Reason::none) {
    // This gateway has sent nothing, but on a retry another may have.
    const bool certain = is_first_attempt(job.submission) || reason == Reason::out_of_range;
    return finish(entry, {.outcome = certain ? RequestOutcome::refused : RequestOutcome::unknown,
                          .reason = reason});
  }

  errand.has_room = true;
  if (!job.submission.label) errand.expiry = view.cycle + lifetime_cycles;
  errand.request = request_for(job, errand, view);
  errand.request->known_stop = known_to(job, errand.place).saved;
  // A slow disk can answer for as long as its replica has the receipt.
  const Cycle last_answer = errand.expiry + limits::start_lead_cycles + limits::receipt_kept_cycles;
  errand.deadline =
      now + cycles(std::clamp(last_answer - view.cycle, least_wait_cycles, most_wait_cycles));
  if (is_stop(job.submission.change)) {
    errand.deadline = std::max(errand.deadline, end_of_ride_through(job));
  }
  ask(entry, now);
}

// A retry may arrive long after its first attempt, so it knows only what its label says. An order
// to run that names the revision it saw needs no label for that, since a later stop is a conflict.
KnownStops Gateway::known_to(const Job& job, std::size_t place) const {
  const Submission& submission = job.submission;
  if (is_first_attempt(submission) || (submission.change.run && !submission.seen.empty())) {
    return view_.known_stops(submission.turbines[place],
                             submission.arrived.value_or(job.submitted));
  }
  const std::vector<KnownStops>& known = submission.label->known_stops;
  return place < known.size() ? known[place] : KnownStops{};
}

Request Gateway::request_for(const Job& job, const Errand& errand, const TurbineView& view) {
  Request request{job.result.id, errand.expiry, job.submission.change};
  if (errand.reissued_as != RequestId{}) request.id = errand.reissued_as;
  // A unit whose clocks have jumped may be so far behind that it would never reach the start.
  if (job.result.start <= std::max(view.cycle + lifetime_cycles, request.expiry)) {
    request.start = job.result.start;
  }
  if (!job.submission.seen.empty()) request.seen = job.submission.seen[errand.place];
  if (const auto& label = job.submission.label; label && !label->checks.empty()) {
    request.key = label->checks[errand.place];
  }
  if (request.change.release_stop) request.change.release_stop = view.sample.feedback.latch.since;
  return request;
}

void Gateway::ask(Errands::iterator entry, LocalTime now) {
  const Errand& errand = entry->second;
  if (now >= errand.deadline || !errand.request) return finish(entry, errand.tally.result());
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (errand.tally.awaits(index)) {
      outbox_.push_back({NodeId::replica(entry->first.first, index), *errand.request});
    }
  }
  // Once its start has come, a change for many has been decided, and waits only for disks. Those
  // take turns, so asking often would not help.
  const Cycle start = errand.request->start;
  const bool has_started =
      start != Cycle{} && view_.turbine(entry->first.first, now).cycle >= start;
  postpone(entry, now + cycles(has_started ? limits::report_period_cycles : resend_cycles));
}

void Gateway::postpone(Errands::iterator entry, LocalTime until) {
  agenda_.erase({entry->second.due, entry->first});
  entry->second.due = until;
  agenda_.emplace(until, entry->first);
}

void Gateway::finish(Errands::iterator entry, TurbineResult result) {
  const auto [turbine, ticket] = entry->first;
  const Errand& errand = entry->second;
  Job& job = jobs_.at(ticket);
  result.turbine = turbine;
  result.expiry = errand.expiry;
  result.reissued_as = errand.reissued_as;
  // A retry may be answered for an earlier attempt, which found another stop latched.
  result.released_stop = job.submission.change.release_stop.value_or(Cycle{});
  if (errand.request && is_first_attempt(job.submission)) {
    result.released_stop = errand.request->change.release_stop.value_or(Cycle{});
  }
  job.result.turbines[errand.place] = result;
  agenda_.erase({errand.due, entry->first});
  errands_.erase(entry);
  if (--job.open_errands == 0) {
    finished_.push_back({ticket, std::move(job.result)});
    jobs_.erase(ticket);
  }
}

// Why the submission should not be sent to this turbine, if there is a reason.
Reason Gateway::objection(TurbineId turbine, const Job& job, const Errand& errand,
                          LocalTime now) const {
  const Submission& submission = job.submission;
  const Change& change = submission.change;
  if (!is_valid(change, view_.ratings(), laws_)) return Reason::out_of_range;
  if (view_.numbers().is_retired(turbine)) return Reason::retired;
  const TurbineView view = view_.turbine(turbine, now);
  // A retry is sent all the same: the replicas that are left may know what became of it. So is a
  // stop, while the turbine may yet run again by itself.
  if (is_first_attempt(submission) && view_.surely_lacks_majority(turbine, now) &&
      (!is_stop(change) || is_latched(view))) {
    return Reason::no_majority;
  }
  if (view.cycle == Cycle{}) return Reason::unheard;
  if (errand.expiry > view.cycle + 2 * limits::request_lifetime_cycles) {
    return Reason::expiry_too_far;
  }
  // An earlier attempt may have been taken before the law was switched.
  if (change.tuning != Tuning{} && view.law != Hash{} && is_first_attempt(submission)) {
    const InstalledLaw* law = find_law(laws_, view.law);
    if (law == nullptr || !law->takes(change.tuning, change.tuned_for)) return Reason::other_law;
  }
  if (job.starts_too_far) return Reason::start_too_far;
  if (!has_room(turbine, job, errand)) return Reason::busy;
  if (!change.release_stop) return Reason::none;
  return objection_to_restart(*change.release_stop, view, known_to(job, errand.place).latched);
}

bool Gateway::has_room(TurbineId turbine, const Job& job, const Errand& errand) const {
  const std::size_t most = is_first_attempt(job.submission) ? share_for_new(share_) : share_;
  return errand.has_room || is_stop(job.submission.change) || waiting_at(turbine) < most;
}

bool Gateway::has_no_room_for(const Submission& submission) const {
  return !is_stop(submission.change) &&
         std::ranges::all_of(submission.turbines, [&](TurbineId turbine) {
           return waiting_at(turbine) >= share_for_new(share_);
         });
}

std::size_t Gateway::waiting_at(TurbineId turbine) const {
  return std::count_if(errands_.lower_bound({turbine, Ticket{}}),
                       errands_.upper_bound({turbine, last_ticket_}),
                       [](const auto& entry) { return entry.second.has_room; });
}

}  // namespace tidal::gateway
