#include "gateway/link/gateway.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "core/unit/interlock.hpp"
#include "core/unit/keyed_stop.hpp"
#include "core/unit/membership.hpp"
#include "core/unit/setpoint_state.hpp"
#include "gateway/link/key_table.hpp"
#include "gateway/link/successor.hpp"

namespace tidal::gateway {
namespace {

constexpr std::int64_t resend_cycles = 3;
// An answer takes up to four cycles: to wait for a wake, enter the log, be confirmed, and be saved.
constexpr std::int64_t overdue_answer_cycles = 5;
constexpr std::int64_t old_echo_cycles = 10 * limits::report_period_cycles;
// Of a stop, for a first report, which takes two report periods.
constexpr std::int64_t first_report_wait_cycles = 100;
constexpr std::int64_t least_wait_cycles = 15;  // for answers, however late a retry comes
// Longer than a unit keeps the receipt of a prompt decision.
constexpr std::int64_t most_wait_cycles = 90;

// A safe stop may begin this long after its outage, and an answer may need a resend.
constexpr std::int64_t ride_through_margin_cycles = limits::late_watchdog_cycles + resend_cycles;

// An array-wide request leaves in batches, 1,280 turbines in each cycle. That gives the shell time
// to read the socket in between, and lets a request for one turbine overtake it.
constexpr std::size_t subrequests_per_batch = 32;
constexpr int batches_per_cycle = 40;

// The last quarter of a gateway's share is kept for requests that it cannot refuse for certain:
// retries, and requests whose idempotency key has been claimed.
std::size_t share_for_new(std::size_t share) { return share * 3 / 4; }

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

bool is_keyed(const Submission& submission) {
  return submission.label && !submission.label->checks.empty();
}

// A label's expiry holds its deadline, and the unit's answer says more than a refusal here could.
// All gateways must send one body under a labelled stop's id, so only the unit takes that apart.
bool is_overdue(const Submission& submission, LocalTime now) {
  if (is_bare_stop(submission.change)) return false;
  if (!submission.label) return submission.deadline.is_over(now);
  return !is_stop(submission.change) && submission.deadline.is_abandoned();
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
bool is_unclaimed(const Submission& submission, Cycle expiry) {
  return expiry == only_ask && is_keyed(submission);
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

}  // namespace

GatewayNodeConfig gateway_node_config_of(std::uint16_t index, const Schedule& schedule,
                                         std::vector<Peer> peers, Laws laws) {
  const std::vector<EarlierStage>& stages = schedule.config.earlier_stages;
  return {.self = NodeId::gateway(index),
          .schedule = schedule.timing_fingerprint,
          .cycle_length = schedule.config.timing.cycle,
          .turbines = schedule.config.turbines,
          .peers = std::move(peers),
          .gateways = schedule.gateways.size(),
          .retired_turbines = schedule.config.retired_turbines,
          .types = schedule.config.types,
          .laws = laws,
          .first_stage = stages.empty() ? schedule.config.turbines : stages.front().turbines,
          .horizon_cycles = schedule.config.timing.horizon_cycles};
}

GatewayNodeConfig gateway_node_config_of(std::uint16_t index, const Schedule& schedule,
                                         const SiteKey& site_key, Laws laws) {
  return gateway_node_config_of(index, schedule,
                                peers_of(NodeId::gateway(index), schedule, site_key), laws);
}

Gateway::Gateway(const GatewayNodeConfig& node_config, Incarnation incarnation, Formats formats)
    : links_(node_config.self, incarnation, node_config.schedule, node_config.cycle_length,
             node_config.peers, formats),
      view_(node_config.turbines, node_config.cycle_length, node_config.types,
            node_config.horizon_cycles),
      witness_(static_cast<GatewayIndex>(node_config.self.unit),
               static_cast<GatewayIndex>(std::max<std::size_t>(node_config.gateways, 1))),
      export_controller_(node_config.self.unit),
      share_(limits::waiting_requests / std::max<std::size_t>(node_config.gateways, 2)),
      id_key_(node_config.peers.at(0).key),
      id_count_{static_cast<std::uint64_t>(incarnation), 0},
      laws_(node_config.laws) {
  view_.follow({node_config.turbines, node_config.retired_turbines, node_config.first_stage});
}

void Gateway::relink(const GatewayNodeConfig& node_config) {
  view_.follow_types(node_config.types);
  links_.relink(node_config.peers);
  view_.follow({node_config.turbines, node_config.retired_turbines, node_config.first_stage});
}

// False if the network may have held the frame up for so long that it is stale. Its round trip may
// also be off because the echoed frame was slow, or is so old that the two clocks have drifted. So
// the sender is given a new one to echo. A small error gets one only now and then, as it may be
// the link's true delay.
bool Gateway::check_delay(const Delivery& delivery, Duration delay) {
  const Duration trip = delivery.least_round_trip;
  const bool is_prompt = std::max(trip, delay) < view_.stale_after();
  const Duration tolerated =
      delivery.held > cycles(old_echo_cycles) ? cycles(1) : view_.stale_after() / 2;
  if (!is_prompt || (delivery.round_trip && abs(trip) > tolerated)) {
    outbox_.push_back({delivery.from, TimeOnly{}});
  }
  return is_prompt;
}

void Gateway::hear_spare(const Delivery& frame, SilentNetworks silent, LocalTime arrived) {
  const HostId spare = frame.from.unit;
  view_.observe_path(spare, silent, arrived);
  if (std::holds_alternative<TimeOnly>(frame.message)) spare_reports_.erase(spare);
  if (const auto* report = std::get_if<SpareReport>(&frame.message))
    spare_reports_[spare] = *report;
}

void Gateway::receive(Bytes bytes, LocalTime arrived, SilentNetworks silent) {
  links_.open(bytes, arrived);
  while (const Delivery* delivery = links_.next()) read(*delivery, arrived, silent);
}

void Gateway::read(const Delivery& delivery, LocalTime arrived, SilentNetworks silent) {
  const NodeId from = delivery.from;
  if (from.is_monitor()) hear_spare(delivery, silent, arrived);
  if (!from.is_replica()) return;
  view_.observe_path(links_.assignment(from.unit).hosts[from.index], silent, arrived);
  const auto observe_stop = [&](SavedStop saved) {
    if (!delivery.overtaken) view_.observe(delivery.from, saved, arrived);
  };
  const auto is_in_order = [&](const VersionedSetpoints& values) {
    return !delivery.overtaken || witness_.is_present(from.unit, values.generation_id);
  };
  if (const auto* saved = std::get_if<SavedStop>(&delivery.message)) {
    observe_stop(*saved);
  } else if (const auto* sealed = std::get_if<SavedSeal>(&delivery.message)) {
    view_.observe(delivery.from.unit, sealed->state.values, arrived, /*is_deciding=*/false);
    if (is_in_order(sealed->state.values)) witness_.on_saved(delivery.from, sealed->state);
  } else if (const auto* signals = std::get_if<SignalReport>(&delivery.message)) {
    if (!view_.is_of_own_type(from, delivery.incarnation)) return;
    view_.observe(from.unit, signals->latest);
    if (signal_listener_) signal_listener_(from.unit, *signals);
  } else if (const auto* part = std::get_if<RecordingPart>(&delivery.message)) {
    if (part_listener_) part_listener_(from.unit, *part);
  } else if (const auto* answer = std::get_if<Answer>(&delivery.message)) {
    view_.observe(delivery.from.unit, answer->newest, arrived, answer->outcome == Outcome::on_disk,
                  arrived - send_times_.note(delivery, arrived));
    not_answering_.erase(delivery.from);
    count(delivery.from, *answer, arrived);
  }

  const auto* report = std::get_if<Report>(&delivery.message);
  if (report == nullptr || !names_only_replicas(report->membership)) return;
  view_.observe_type(from, delivery.incarnation, *report, arrived);
  if (!view_.is_of_own_type(from, delivery.incarnation)) return;
  const Duration delay = arrived - send_times_.note(delivery, arrived);
  const bool is_prompt = check_delay(delivery, delay);
  if (is_prompt) view_.observe(delivery.from, *report, arrived, delay);
  observe_stop(report->saved_stop);
  if (!is_prompt) return;
  if (is_in_order(report->newest)) bear_witness(delivery.from, *report, arrived);
  if (listener_) listener_(delivery.from, *report, delivery.stamp.time, arrived);
}

Ticket Gateway::submit(Submission submission, LocalTime now) {
  const std::optional<RequestLabel>& label = submission.label;
  ensure(!submission.turbines.empty(), "a submission names no turbine");
  ensure(!label || label->expiries.size() == submission.turbines.size(), "a label does not fit");
  ensure(submission.seen.empty() || submission.seen.size() == submission.turbines.size(),
         "the revisions seen do not fit");
  submission.deadline.at = std::min(submission.deadline.at, now + cycles(lifetime_cycles));
  last_ticket_ = last_ticket_ + 1;
  PendingSubmission pending{.result = {.id = label ? label->id : new_id()},
                            .submitted = now,
                            .unfinished = submission.turbines.size()};
  pending.result.change = submission.change;
  pending.result.turbines.resize(pending.unfinished);

  for (std::size_t position = 0; position < pending.unfinished; ++position) {
    const SubrequestKey key{submission.turbines[position], last_ticket_};
    const auto batch = static_cast<std::int64_t>(position / subrequests_per_batch);
    const LocalTime due = now + cycles(batch) / batches_per_cycle;
    Subrequest subrequest{position, due, label ? label->expiries[position] : Cycle{}};
    subrequest.has_hung = is_stop(submission.change) && now > submission.deadline.at;
    subrequest.is_asking = label && label->asks_first;
    const bool is_new = subrequests_.emplace(key, subrequest).second;
    ensure(is_new && key.first < view_.turbines(), "a submission names a turbine wrongly");
    timers_.emplace(due, key);
  }
  pending.submission = std::move(submission);
  submissions_.emplace(last_ticket_, std::move(pending));
  return last_ticket_;
}

// Whoever could predict an id could use it first. So it is made with a secret, for which any link's
// key will do: the text is shorter than any frame.
RequestId Gateway::new_id() {
  ++id_count_[1];
  const Tag tag = authenticate(id_key_, Encoded{id_count_}.bytes());
  return RequestId{std::bit_cast<std::array<std::uint64_t, 2>>(tag)[0] | 1U};
}

void Gateway::send_to_unit(TurbineId turbine, const auto& message, LocalTime until) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    outbox_.push_back({NodeId::replica(turbine, index), message, until});
  }
}

// A replica dates an engineer's order by its frame, which would not show a hang of this gateway.
void Gateway::order_unit(TurbineId turbine, const auto& order, LocalTime now) {
  send_to_unit(turbine, order, now + cycles(limits::report_period_cycles));
}

void Gateway::send_time_to(TurbineId turbine) { send_to_unit(turbine, TimeOnly{}); }

bool Gateway::force_cold_start(TurbineId turbine, Version seen, LocalTime now) {
  if (!is_blocked_at(turbine, seen, now)) return false;
  order_unit(turbine, ForceColdStart{seen, recollection_of(turbine).format}, now);
  return true;
}

// A unit that this gateway has never witnessed is in the format of the others.
Recollection Gateway::recollection_of(TurbineId turbine) const {
  Recollection recollection = witness_.recollection(turbine);
  if (recollection.format == 0) recollection.format = format_of_array_;
  return recollection;
}

// A testimony goes only to the replica that has just reported, which passes it on to its leader.
void Gateway::bear_witness(NodeId replica, const Report& report, LocalTime now) {
  const TurbineId turbine = replica.unit;
  const SealedState state{report.seal, report.newest, report.configuration.law,
                          report.configuration.since, report.ancestry};
  if (is_deciding(report)) witness_.on_decided(turbine, state);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (view_.fresh_gist(turbine, index, now) == nullptr) witness_.on_silence(turbine);
  }
  // A unit that has lost its majority latches a stop, and only a replica that is left can say so.
  if (is_deciding(report) || report.sample.cycle >= view_.turbine(turbine, now).sample.cycle) {
    witness_.on_sample(turbine, report, is_deciding(report));
    view_.set_witnessed_cause(turbine, witness_.latch(turbine).cause(),
                              witness_.awaited_for_a_cause(turbine));
  }
  format_of_array_ = std::max(format_of_array_, report.configuration.format);
  if (report.decided == Cycle{}) outbox_.push_back({replica, recollection_of(turbine)});
  if (!is_deciding(report)) return;
  const std::optional<RunCheck> check = witness_.check_run(turbine, report);
  for (ReplicaIndex index = 0; check && index < replicas_per_unit; ++index) {
    outbox_.push_back({NodeId::replica(turbine, index), *check});
  }
  witness_.reserve_cycles(turbine, report.decided, view_.cycle_length());
  if (report.is_seal_saved) witness_.on_saved(replica, state);
  const std::optional<Reconfiguration> raise = lost_raise(turbine, report, now);
  if (raise) outbox_.push_back({replica, *raise});
  if (!report.seal.is_held && !report.seal.owes_any()) return;

  export_controller_.note_share(witness_.entry(turbine).values, now);
  if (witness_.objects(turbine)) export_controller_.note_lost(witness_.entry(turbine).values);
  const bool is_ready = is_ready_to_vouch(turbine, now);
  view_.set_awaits_export_limit(turbine, !is_ready);
  const std::optional<Testimony> testimony = witness_.testimony(turbine, now, is_ready);
  if (testimony && !(raise && testimony->confirmation)) {
    outbox_.push_back({replica, *testimony});
  }
}

// Old disks may be from before a raise. No order lowers a format, so it takes no engineer to tell
// which is the later. But until it is confirmed, a held unit may yet get its right disks back. And
// a raise that the unit cannot agree on would keep out other changes.
std::optional<Reconfiguration> Gateway::lost_raise(TurbineId turbine, const Report& report,
                                                   LocalTime now) const {
  Configuration wanted = report.configuration;
  wanted.format = witness_.highest_format(turbine);
  if (wanted.format <= report.configuration.format) return std::nullopt;
  if (report.seal.is_held && !witness_.is_confirming(turbine, now)) return std::nullopt;
  const TurbineView view = view_.turbine(turbine, now);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<ReceivedReport>& each = view_.replica(turbine, index);
    if (!each || !view.healthy[index]) return std::nullopt;
    const Build& build = each->report.build;
    if (!build.formats.speaks(wanted.format) || !contains(build.laws, wanted.law))
      return std::nullopt;
  }
  return Reconfiguration{wanted};
}

// No gateway may live to give the turbine its share of the export limit once it runs.
bool Gateway::is_ready_to_vouch(TurbineId turbine, LocalTime now) const {
  return export_controller_.may_vouch(view_, turbine, now);
}

bool Gateway::confirm(TurbineId turbine, GenerationId generation, GatewaySet left_out,
                      LocalTime until, Keep keep) {
  // A confirmation replaces the entry, which is all that shows this after a restart.
  if (export_controller_.shares().may_have_lost_order()) return false;
  return witness_.confirm(turbine, generation, left_out, until, keep);
}

void Gateway::control_export(LocalTime now) {
  ExportController::Actions actions = export_controller_.advance(view_, now);
  for (const auto& [turbine, allowance] : actions.allowances) send_to_unit(turbine, allowance);
  if (actions.shares) shares_ticket_ = submit(std::move(*actions.shares), now);
}

bool Gateway::is_blocked_at(TurbineId turbine, Version seen, LocalTime now) const {
  const TurbineView view = view_.turbine(turbine, now);
  return view.blocked_by != ColdStartBlock::none && view.best_available.version == seen;
}

LocalTime Gateway::advance(LocalTime now) {
  for (const auto& [turbine, order] : drainer_.advance(view_, now)) order_unit(turbine, order, now);
  for (const auto& [turbine, order] : reconfigurer_.advance(view_, now))
    order_unit(turbine, order, now);
  control_export(now);
  const LocalTime latest =
      std::min({drainer_.next_due().value_or(now + 1s), reconfigurer_.next_due().value_or(now + 1s),
                export_controller_.next_due().value_or(now + 1s)});
  for (std::size_t done = 0; !timers_.empty(); ++done) {
    const auto [due, key] = *timers_.begin();
    if (due > now || done == subrequests_per_batch) return std::max(std::min(due, latest), now);
    const auto entry = subrequests_.find(key);
    note_hang(entry, now);
    if (entry->second.request) {
      send_request(entry, now);
    } else {
      begin(entry, now);
    }
  }
  return latest;
}

std::optional<Datagram> Gateway::transmit(LocalTime now) {
  // Messages for a turbine that has just been retired are dropped, and their requests time out.
  // So is an order that has run out, as when this gateway has hung.
  for (const UnsentMessage& unsent : outbox_) {
    const auto* testimony = std::get_if<Testimony>(&unsent.message);
    const bool confirms = testimony != nullptr && testimony->confirmation;
    if (view_.numbers().is_retired(unsent.to.unit)) continue;
    if (confirms && !witness_.is_confirming(unsent.to.unit, now)) continue;
    const LocalTime until = confirms ? std::min(unsent.until, now + cycles(1)) : unsent.until;
    std::visit([&](const auto& message) { links_.post(unsent.to, message, until); },
               unsent.message);
  }
  outbox_.clear();
  return links_.transmit(now);
}

void Gateway::note_replayed(const Result& result) {
  for (const TurbineResult& one : result.turbines) {
    if (one.outcome == RequestOutcome::saved)
      view_.note_acknowledged(one.turbine, one.generation, one.revision);
    if (const auto& current = one.current)
      view_.note_acknowledged(one.turbine, current->generation_id, current->version.revision);
  }
}

std::optional<SpareReport> Gateway::report_of_spare(HostId spare) const {
  const auto found = spare_reports_.find(spare);
  return found == spare_reports_.end() ? std::nullopt : std::optional{found->second};
}

bool Gateway::is_reachable(Instance instance, LocalTime now) const {
  const std::optional<LocalTime> received = links_.last_heard(instance);
  return received && now - *received < view_.stale_after();
}

bool Gateway::check_that_it_answers(NodeId replica, LocalTime now) {
  const auto found = not_answering_.find(replica);
  if (found == not_answering_.end()) return true;
  if (now - found->second >= cycles(limits::report_period_cycles)) {
    found->second = now;
    outbox_.push_back({replica, Request{new_id(), only_ask}});
  }
  return false;
}

std::vector<Finished> Gateway::take_finished() { return std::exchange(finished_, {}); }

// A retry may be pending here alongside its first attempt, so one answer can count for several
// subrequests.
void Gateway::count(NodeId replica, const Answer& answer, LocalTime now) {
  auto next = subrequests_.lower_bound({replica.unit, Ticket{}});
  while (next != subrequests_.end() && next->first.first == replica.unit) {
    const auto entry = next++;
    Subrequest& subrequest = entry->second;
    if (!subrequest.request || subrequest.request->id != answer.request) continue;
    const RequestId receipt = answer.receipt;
    if (receipt != RequestId{} && receipt != receipt_id_of(*subrequest.request)) continue;
    subrequest.tally.count(replica.index, answer);
    if (subrequest.tally.is_final()) conclude(entry, subrequest.tally.result(), now);
  }
}

void Gateway::conclude(Subrequests::iterator entry, const TurbineResult& result, LocalTime now) {
  Subrequest& subrequest = entry->second;
  const PendingSubmission& pending = submissions_.at(entry->first.second);
  note_hang(entry, now);
  if (subrequest.saved_stop) return finish(entry, with_values(*subrequest.saved_stop, result));
  if (std::exchange(subrequest.is_asking, false)) {
    if (is_remembered(result)) return finish(entry, result);
    if (is_unclaimed(pending.submission, subrequest.expiry)) leave_label(subrequest, pending);
  } else if (result.outcome == RequestOutcome::saved && subrequest.is_in_two) {
    subrequest.saved_stop = result;
  } else if (!is_stop(pending.submission.change) || !reissue(subrequest, pending, result, now)) {
    return finish(entry, result);
  }
  subrequest.request.reset();
  subrequest.tally = {};
  postpone(entry, now);
}

// A stop must outlast an outage that is ridden through, or the turbine would run again. An expired
// request never applies, so another may take its place, under a new id. Any gateway may have a
// labelled stop, so its successors are the same at all of them, and so is their number.
bool Gateway::reissue(Subrequest& subrequest, const PendingSubmission& pending,
                      const TurbineResult& result, LocalTime now) {
  // To stop a turbine again does less harm than to leave it running.
  if (is_bare_stop(pending.submission.change) &&
      is_key_in_doubt(subrequest, pending, result.reason, now)) {
    leave_label(subrequest, pending);
    return true;
  }
  if (!result.has_expired()) return false;
  if (!pending.submission.label || subrequest.has_left_label) {
    if (now >= end_of_ride_through(pending)) return false;
    subrequest.reissued_as = reissued_id(pending, new_id());
    return true;
  }
  const Duration covered = cycles(lifetime_cycles * subrequest.reissues++);
  if (pending.submitted + covered >= end_of_ride_through(pending)) return false;
  const bool is_first = subrequest.reissued_as == RequestId{};
  const RequestId last = is_first ? pending.result.id : subrequest.reissued_as;
  subrequest.reissued_as = reissued_id(pending, id_after(last, Successor::reissue));
  subrequest.expiry = subrequest.expiry + lifetime_cycles;
  return true;
}

void Gateway::leave_label(Subrequest& subrequest, const PendingSubmission& pending) {
  subrequest.has_left_label = true;
  subrequest.reissued_as = reissued_id(pending, new_id());
}

// A keyed stop's ids differ in so few bits that chance alone would not keep them from the first.
RequestId Gateway::reissued_id(const PendingSubmission& pending, RequestId fresh) {
  if (!is_keyed(pending.submission)) return fresh;
  constexpr std::uint64_t top_bit = std::uint64_t{1} << 63U;
  const std::uint64_t flipped = ~static_cast<std::uint64_t>(pending.result.id) & top_bit;
  return id_with_key_of(pending.result.id,
                        RequestId{(static_cast<std::uint64_t>(fresh) & ~top_bit) | flipped});
}

// A unit that has cold-started since the gateways last shared their keys cannot rule out an earlier
// use, and so never says "expired". That matters only while an outage can still be ridden through.
bool Gateway::is_key_in_doubt(const Subrequest& subrequest, const PendingSubmission& pending,
                              Reason reason, LocalTime now) const {
  if (!subrequest.request || !subrequest.request->key || subrequest.has_left_label) return false;
  const TurbineView view = view_.turbine(pending.submission.turbines[subrequest.position], now);
  return reason == Reason::key_unchecked ||
         (reason == Reason::forgotten &&
          subrequest.request->key->shared_until < view.newest.version.generation &&
          cycles(view.cycle - subrequest.expiry) < limits::longest_ride_through);
}

// By then, an outage that began before the submission is over, or has latched its stop.
LocalTime Gateway::end_of_ride_through(const PendingSubmission& pending) const {
  return pending.submitted + limits::longest_ride_through + cycles(ride_through_margin_cycles);
}

void Gateway::choose_start(PendingSubmission& pending, LocalTime now) const {
  const Submission& submission = pending.submission;
  pending.has_start = true;
  if (submission.turbines.size() == 1 && submission.start == Cycle{}) return;
  const std::vector<Cycle> cycles = view_.cycles(now);
  pending.result.start = start_for(submission, cycles, view_.horizon_cycles());
  const Cycle common = common_cycle(submission, cycles);
  // A client's guess of the cycle may be a little ahead of this gateway's.
  pending.starts_too_far = pending.result.start > common + (furthest_start_cycles + 2);
  const bool is_to_come = pending.result.start > common && !pending.starts_too_far;
  pending.start_due = now + view_.cycle_length() * (is_to_come ? pending.result.start - common : 0);
}

// To a unit that is far from the others the common cycle means nothing, so it is given the one of
// its own that follows that moment. Two cycles cover its phase and the error in a guess of its
// cycle. So is one that is only a little behind, if it would let the request expire first.
Cycle Gateway::start_at(const PendingSubmission& pending, const TurbineView& view, Cycle expiry,
                        LocalTime now) const {
  const Cycle own = view.cycle + view.cycle_lag;  // at most, so that no start is early
  const Cycle common = pending.result.start;
  const bool is_in_reach = common <= std::max(own + lifetime_cycles, expiry);
  if (pending.start_due > now && (!is_in_reach || std::abs(common - own) > far_apart_cycles)) {
    return own + ((pending.start_due - now) / cycles(1) + 2);
  }
  return is_in_reach ? common : Cycle{};
}

// A stop is issued again after its deadline, with an expiry that would not count the hang.
void Gateway::note_hang(Subrequests::iterator entry, LocalTime now) {
  Subrequest& subrequest = entry->second;
  if (now - subrequest.due <= cycles(lifetime_cycles)) return;
  if (is_stop(submissions_.at(entry->first.second).submission.change)) subrequest.has_hung = true;
}

// A stop that is sent alone never waits for a condition. So values that have one follow it, as do
// those that are overdue. But all gateways must send the same successors of a labelled
// stop, whichever of them hung. So those stay whole, and a gateway that hung sends none.
bool Gateway::is_sent_in_two(const Submission& submission, const Subrequest& subrequest) {
  if (!is_stop(submission.change) || is_bare_stop(submission.change)) return false;
  if (!submission.seen.empty()) return true;
  return subrequest.is_overdue;
}

// This gateway has sent nothing. But another may have, on a retry or once the sender turned to it.
void Gateway::refuse(Subrequests::iterator entry, Reason reason) {
  const Subrequest& subrequest = entry->second;
  const Submission& submission = submissions_.at(entry->first.second).submission;
  const bool is_only_attempt = subrequest.has_hung || subrequest.is_overdue
                                   ? !submission.label
                                   : is_first_attempt(submission);
  const bool certain = is_only_attempt || reason == Reason::out_of_range;
  const RequestOutcome outcome = certain ? RequestOutcome::refused : RequestOutcome::unknown;
  const TurbineResult result{
      .outcome = outcome, .reason = reason, .is_unsent = certain && reason == Reason::locked};
  finish(entry, subrequest.saved_stop ? with_values(*subrequest.saved_stop, result) : result);
}

void Gateway::begin(Subrequests::iterator entry, LocalTime now) {
  const auto [turbine, ticket] = entry->first;
  Subrequest& subrequest = entry->second;
  PendingSubmission& pending = submissions_.at(ticket);
  if (pending.submission.label && subrequest.expiry == skip_turbine) {
    return finish(entry, skipped(pending.submission));
  }
  const TurbineView view = view_.turbine(turbine, now);
  // A gateway that has just started cannot choose a start cycle until it has had a report.
  if (!pending.has_start && view.cycle != Cycle{}) choose_start(pending, now);
  const Change& change = pending.submission.change;
  subrequest.is_overdue = is_overdue(pending.submission, now);
  const bool is_wanted = !subrequest.is_overdue || (is_stop(change) && !subrequest.saved_stop);
  Reason reason = check(turbine, pending, subrequest, now);
  const bool may_pass =
      reason == Reason::unheard || (reason == Reason::locked && view.awaits_locks);
  const LocalTime waits_until = is_stop(change)
                                    ? pending.submitted + cycles(first_report_wait_cycles)
                                    : pending.submission.deadline.at;
  if (may_pass && is_wanted && now < waits_until) {
    subrequest.has_room = has_room(turbine, pending, subrequest);
    if (subrequest.has_room) return postpone(entry, now + cycles(1));
    reason = Reason::busy;
  }
  if (reason != Reason::none) return refuse(entry, reason);
  if (!is_wanted) return refuse(entry, Reason::expired);

  subrequest.has_room = true;
  if ((!pending.submission.label || subrequest.has_left_label) && !subrequest.saved_stop) {
    const bool is_only_a_stop = is_bare_stop(change) || subrequest.is_overdue;
    subrequest.expiry =
        view.cycle +
        (is_only_a_stop ? lifetime_cycles : cycles_left(pending.submission, now, cycles(1)));
  }
  subrequest.is_in_two = is_sent_in_two(pending.submission, subrequest);
  subrequest.request = request_for(pending, subrequest, view);
  subrequest.request->start = start_at(pending, view, subrequest.expiry, now);
  subrequest.request->clock = witness_.clock(now);
  subrequest.is_far_behind = subrequest.request->start < pending.result.start;
  subrequest.request->known_stop = undoable_stops(pending, subrequest.position).saved;
  // A replica with a slow disk can still answer for as long as it keeps the receipt.
  const Cycle last_answer = subrequest.expiry + limits::receipt_kept_cycles;
  subrequest.deadline =
      now + cycles(std::clamp(last_answer - view.cycle, least_wait_cycles, most_wait_cycles));
  if (is_stop(pending.submission.change)) {
    subrequest.deadline = std::max(subrequest.deadline, end_of_ride_through(pending));
  }
  // A stop hardly waits for the answer to a question.
  if (subrequest.is_asking) subrequest.deadline = now + cycles(resend_cycles);
  send_request(entry, now);
}

// The stops that this request may undo. One that names them is held to them, as it may have waited
// elsewhere. A retry may arrive long after its first attempt, so its arrival shows nothing. But an
// order to run that names the revision it saw and its generation meets any later stop as a
// conflict.
KnownStops Gateway::undoable_stops(const PendingSubmission& pending, std::size_t position) const {
  const Submission& submission = pending.submission;
  const TurbineId turbine = submission.turbines[position];
  if (position < submission.known_stops.size()) return submission.known_stops[position];
  const bool is_conditional = submission.change.run && !submission.seen.empty();
  if (!is_first_attempt(submission) && !is_conditional) return {};
  return view_.known_stops(turbine, submission.arrived.value_or(pending.submitted));
}

Request Gateway::request_for(const PendingSubmission& pending, const Subrequest& subrequest,
                             const TurbineView& view) const {
  Request request{pending.result.id, subrequest.expiry,
                  pending.submission.change_for(pending.submission.turbines[subrequest.position])};
  request.lost_latch = {pending.submission.lost_latch};
  request.only_stop = {pending.submission.only_restrains &&
                       raises_a_limit(view.newest.setpoints, request.change)};
  if (subrequest.reissued_as != RequestId{}) request.id = subrequest.reissued_as;
  if (!pending.submission.seen.empty()) request.seen = pending.submission.seen[subrequest.position];
  if (!pending.submission.seen_in.empty()) {
    request.seen_in = pending.submission.seen_in[subrequest.position];
  }
  const std::optional<RequestLabel>& label = pending.submission.label;
  if (label && !label->checks.empty()) {
    request.key = subrequest.has_left_label ? waived_check : label->checks[subrequest.position];
    // A bare stop does not wait for its claim to reach a disk. So a power cut can erase the claim,
    // and the cold start then erases the unit's memory of the key.
    const bool may_be_forgotten =
        is_bare_stop(request.change) && has_restarted_lately(view, view_.cycle_length());
    const bool is_unchecked = subrequest.has_left_label || label->asks_first || may_be_forgotten;
    request.key->needs_known_stop = is_unchecked && !pending.submission.known_stops.empty();
  }
  // A late answer to the question must not pass for one to the claimed stop that follows it.
  if (subrequest.is_asking && std::exchange(request.expiry, only_ask) != only_ask) {
    request.id = id_with_key_of(request.id, id_after(request.id, Successor::question));
  }
  if (subrequest.saved_stop) {
    request.id = id_after(request.id, Successor::values);
    request.change.run.reset();
  } else if (subrequest.is_in_two) {
    request.change = {.run = false};
  }
  if (request.change.release_stop) request.change.release_stop = view.sample.feedback.latch.since;
  return request;
}

void Gateway::send_request(Subrequests::iterator entry, LocalTime now) {
  Subrequest& subrequest = entry->second;
  if (now >= subrequest.deadline || !subrequest.request) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (subrequest.is_asking || subrequest.tally.has_answered(index)) continue;
      not_answering_.try_emplace(NodeId::replica(entry->first.first, index));
    }
    return conclude(entry, subrequest.tally.result(), now);
  }
  const bool is_abandoned = submissions_.at(entry->first.second).submission.deadline.is_abandoned();
  // A stop outlasts its sender and its first expiry, but the limits beside it do not.
  if (is_stop(subrequest.request->change) && !is_bare_stop(subrequest.request->change))
    subrequest.request->only_stop.value |= is_abandoned || subrequest.reissues > 0;
  // Once its sender has left, a change is sent only when it can no longer apply, for its outcome.
  const bool may_send = is_stop(subrequest.request->change) || !is_abandoned ||
                        has_decided_past(subrequest.request->expiry, entry->first.first, view_);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (may_send && subrequest.tally.awaits(index)) {
      outbox_.push_back({NodeId::replica(entry->first.first, index), *subrequest.request});
    }
  }
  // Once its start cycle has come, a change for many turbines has been decided and waits only for
  // disks. Their writes queue up, so resending often would not help.
  const Cycle start = subrequest.request->start;
  const bool has_started =
      start != Cycle{} && view_.turbine(entry->first.first, now).cycle >= start;
  // A stop, or a change that must make its start cycle, cannot wait to see if an answer comes.
  const bool is_pressing = start != Cycle{} || is_stop(subrequest.request->change);
  const std::int64_t wait_cycles = is_pressing ? resend_cycles : overdue_answer_cycles;
  postpone(entry, now + cycles(has_started ? limits::report_period_cycles : wait_cycles));
}

void Gateway::postpone(Subrequests::iterator entry, LocalTime until) {
  timers_.erase({entry->second.due, entry->first});
  entry->second.due = until;
  timers_.emplace(until, entry->first);
}

void Gateway::finish(Subrequests::iterator entry, TurbineResult result) {
  const auto [turbine, ticket] = entry->first;
  const Subrequest& subrequest = entry->second;
  PendingSubmission& pending = submissions_.at(ticket);
  result.turbine = turbine;
  result.expiry = is_unclaimed(pending.submission, subrequest.expiry) ? Cycle{} : subrequest.expiry;
  result.reissued_as = subrequest.reissued_as;
  result.is_far_behind = subrequest.is_far_behind && result.outcome == RequestOutcome::saved;
  // A retry may get the answer to an earlier attempt, which found another stop latched.
  result.released_stop = pending.submission.change.release_stop.value_or(Cycle{});
  if (subrequest.request && is_first_attempt(pending.submission)) {
    result.released_stop = subrequest.request->change.release_stop.value_or(Cycle{});
  }
  const TurbineView view = view_.turbine(turbine, subrequest.due);
  if (result.has_expired() && is_for_other_law(pending.submission.change, view.law, laws_)) {
    result.reason = Reason::other_law;
  }
  const std::string advice = advice_on(result, pending.submission, subrequest.position, view);
  if (!advice.empty()) {
    result.detail += (result.detail.empty() ? "" : "; ") + advice;
  }
  if (subrequest.has_left_label && result.outcome == RequestOutcome::saved) {
    result.may_repeat = true;
    result.detail = "its key could not be checked, so this is a new stop, and may be the second";
  } else if (is_stop(pending.submission.change) && result.reason == Reason::stopped_since) {
    // The stop that was saved since its known_stops were read may be its own first attempt.
    result.outcome = RequestOutcome::unknown;
    result.reason = Reason::key_unchecked;
  }
  if (result.outcome == RequestOutcome::saved && subrequest.request &&
      subrequest.request->start == pending.result.start) {
    pending.earliest_start = std::min(pending.earliest_start, result.start);
  }
  pending.result.turbines[subrequest.position] = result;
  timers_.erase({subrequest.due, entry->first});
  subrequests_.erase(entry);
  if (--pending.unfinished == 0) {
    // Each gateway that gets a labelled order chooses a start for it. The first choice counts.
    if (pending.submission.label && pending.submission.start == Cycle{}) {
      pending.result.start = std::min(pending.result.start, pending.earliest_start);
    }
    if (ticket == shares_ticket_) {
      export_controller_.conclude(pending.result);
    } else {
      finished_.push_back({ticket, std::move(pending.result)});
    }
    submissions_.erase(ticket);
  }
}

Reason Gateway::check(TurbineId turbine, const PendingSubmission& pending,
                      const Subrequest& subrequest, LocalTime now) const {
  const Submission& submission = pending.submission;
  const Change& change = submission.change;
  if (!is_valid(submission.change_for(turbine), view_.ratings(turbine), laws_))
    return Reason::out_of_range;
  if (view_.numbers().is_retired(turbine)) return Reason::retired;
  const bool goes_alone = is_bare_stop(change) || is_sent_in_two(submission, subrequest);
  const bool outlasts_hang = goes_alone && !subrequest.saved_stop && !submission.is_sent_on;
  if (subrequest.has_hung && !outlasts_hang) return Reason::expired;
  const TurbineView view = view_.turbine(turbine, now);
  if (has_other_cause(submission, view)) return Reason::other_cause;
  if (!awaited_by(submission, view).empty()) return Reason::unheard;
  // A retry is sent even without a majority, since the remaining replicas may know its outcome. So
  // is a stop, while the turbine may still resume by itself.
  if (is_first_attempt(submission) && view_.is_known_to_lack_majority(turbine, now) &&
      (!is_stop(change) || is_latched(view))) {
    return Reason::no_majority;
  }
  if (view.cycle == Cycle{}) return Reason::unheard;
  if (is_past_last_cycle(submission, now)) return Reason::expired;
  if (changes_locks(change) && view.configuration.format == 0) return Reason::unheard;
  if ((would_start(change) || is_unlock(change)) && view.awaits_locks) return Reason::locked;
  if (subrequest.expiry > view.cycle + 2 * limits::request_lifetime_cycles) {
    return Reason::expiry_too_far;
  }
  // Only a first attempt is refused for this: an earlier one may have applied before the law was
  // switched.
  if (is_first_attempt(submission) && is_for_other_law(change, view.law, laws_)) {
    return Reason::other_law;
  }
  if (pending.starts_too_far) return Reason::start_too_far;
  if (!has_room(turbine, pending, subrequest)) return Reason::busy;
  if (!change.release_stop) return Reason::none;
  return check_restart(*change.release_stop, view,
                       undoable_stops(pending, subrequest.position).latched);
}

// The other units stand in for one that is unheard.
bool Gateway::is_past_last_cycle(const Submission& submission, LocalTime now) const {
  if (!submission.last_cycle) return false;
  const TurbineId first = submission.turbines.front();
  const Cycle own = view_.turbine(first, now).cycle;
  return (own != Cycle{} ? own : view_.cycles(now)[first]) > *submission.last_cycle;
}

bool Gateway::has_room(TurbineId turbine, const PendingSubmission& pending,
                       const Subrequest& subrequest) const {
  const std::size_t most = is_first_attempt(pending.submission) ? share_for_new(share_) : share_;
  return subrequest.has_room || is_stop(pending.submission.change) || waiting_at(turbine) < most;
}

bool Gateway::has_no_room_for(const Submission& submission) const {
  return !is_stop(submission.change) &&
         std::ranges::all_of(submission.turbines, [&](TurbineId turbine) {
           return waiting_at(turbine) >= share_for_new(share_);
         });
}

std::size_t Gateway::waiting_at(TurbineId turbine) const {
  return std::count_if(subrequests_.lower_bound({turbine, Ticket{}}),
                       subrequests_.upper_bound({turbine, last_ticket_}),
                       [](const auto& entry) { return entry.second.has_room; });
}

}  // namespace tidal::gateway
