#include "core/unit/request_queue.hpp"

#include <algorithm>
#include <utility>

#include "core/unit/interlock.hpp"
#include "core/unit/keyed_stop.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal {
namespace {

constexpr int answers_per_wake = 2 * limits::requests_per_cycle;

std::optional<Outcome> refusal_of(const Request& request, const SetpointPersister& persister) {
  const SetpointState& state = persister.state();
  if (may_repeat_a_key(state, request)) return Outcome::unchecked;
  if (!is_within_reach(request, persister.cycle())) return std::nullopt;
  const bool certain = postdates_generation(state, request) && persister.log().covers(request);
  // The other revision must be saved: if a power cut lost it, the conflict would be gone too.
  const std::optional<Revision> other = conflict_of(state, request);
  if (certain && other && persister.has_saved(*other)) return Outcome::conflict;
  if (persister.cycle() <= request.expiry) return std::nullopt;
  if (!certain) return Outcome::forgotten;
  // Not before its expiry: another gateway may have sent it too, and have known of the stop.
  return would_undo_a_stop(state, request) ? Outcome::stopped_since : Outcome::expired;
}

// Not every replica has the same keyed stops. So they answer only a request that no leader will
// take.
std::optional<AssignedRevision> known_revision_of(const Request& request,
                                                  const SetpointPersister& persister) {
  if (const auto assigned = persister.log().revision_of(request)) return assigned;
  const bool is_closed =
      persister.cycle() > request.expiry || may_repeat_a_key(persister.state(), request);
  return is_closed ? persister.log().keyed_stop_of(request) : std::nullopt;
}

bool has_expired(Outcome outcome) {
  return outcome == Outcome::expired || outcome == Outcome::stopped_since;
}

Answer answer_for(const Request& request, AssignedRevision assigned, Outcome outcome,
                  const SetpointPersister& persister) {
  return {.request = request.id,
          .outcome = outcome,
          .revision = assigned.revision,
          .start = assigned.start,
          .newest = persister.state().newest_setpoints(),
          .before = persister.log().setpoints_of(assigned.revision - 1),
          .receipt = receipt_id_of(request),
          .may_repeat = persister.log().may_repeat_a_stop(request),
          .omission = {assigned.omission}};
}

std::optional<Answer> answer_to(const Request& request, const SetpointPersister& persister) {
  const VersionedSetpoints newest = persister.state().newest_setpoints();
  if (const auto assigned = known_revision_of(request, persister)) {
    const auto [revision, start, omission] = *assigned;
    // A generation that left no trace on any disk may have run without it since that start.
    if (start < newest.version.generation) {
      return Answer{.request = request.id, .outcome = Outcome::forgotten, .newest = newest};
    }
    if (start > persister.cycle()) return std::nullopt;  // what is called saved must be in force
    const bool saved = persister.has_saved(revision);
    if (!saved && !persister.failed_to_save(revision)) return std::nullopt;
    return answer_for(request, *assigned, saved ? Outcome::on_disk : Outcome::disk_failed,
                      persister);
  }
  const std::optional<Outcome> refusal = refusal_of(request, persister);
  if (!refusal) return std::nullopt;
  const bool is_refused = has_expired(*refusal) || *refusal == Outcome::conflict;
  const bool locked = is_refused && is_barred(persister.state(), request.change);
  return Answer{.request = request.id, .outcome = *refusal, .newest = newest, .locked = locked};
}

// A gateway that has lost a key's claim would give its repeat a new expiry. So an expiry counts as
// a use of the key, and is told once that is saved. But a stop must be issued again at once.
bool is_ready_to_tell(const Answer& answer, const Request& request, SetpointPersister& persister) {
  if (!request.key || !has_expired(answer.outcome)) return true;
  const KeyUse use = KeyUse::of(*request.key, request.expiry);
  if (!is_bare_stop(request.change)) persister.note_use(use);
  return is_stop(request.change) || persister.has_saved_use(use);
}

enum class Urgency : std::uint8_t { stop, timed, plain };

Urgency urgency_of(const Request& request) {
  if (is_stop(request.change)) return Urgency::stop;
  return request.start != Cycle{} ? Urgency::timed : Urgency::plain;
}

bool has_all_receipts_after(const SetpointState& state, Cycle decided) {
  return state.version.generation < decided && state.dropped_start <= decided;
}

// A gateway sends another law's parameters if they may have applied before a switch. If they have
// not, they are left to expire.
bool may_be_taken(const auto& waiting, const SetpointState& state, const RevisionLog& log,
                  Cycle cycle, Laws laws) {
  const Change& change = waiting.request.change;
  if (!is_stop(change) && is_for_other_law(change, state.configuration.law, laws)) return false;
  return is_due(state, waiting.request, cycle) && !log.keyed_stop_of(waiting.request) &&
         (has_all_receipts_after(state, waiting.checked_through) ||
          log.rules_out(waiting.request, state));
}

bool are_stops_of_one_key(const Request& one, const Request& other) {
  return one.key && other.key && key_part_of(one.id) == key_part_of(other.id) &&
         is_stop(one.change) && one.change == other.change;
}

}  // namespace

void RequestQueue::receive(const Request& request, NodeId from, Cycle now, Cycle checked_through) {
  auto entry = std::find_if(waiting_.begin(), waiting_.end(), [&](const Waiting& each) {
    return each.request.id == request.id && receipt_id_of(each.request) == receipt_id_of(request);
  });
  if (entry == waiting_.end()) {
    if (waiting_.size() == limits::waiting_requests) {
      const auto decided = std::ranges::find_if(waiting_, &Waiting::awaits_disk);
      if (decided == waiting_.end() && !is_stop(request.change)) return;
      waiting_.erase(decided != waiting_.end() ? decided : waiting_.begin());
    }
    entry = waiting_.insert(waiting_.end(), {request, now});
  }
  if (from.is_gateway()) entry->is_answered_with_save = false;
  entry->request.only_stop.value |= request.only_stop.value;
  entry->checked_through = std::max(entry->checked_through, checked_through);
  Recipients& gateways = entry->gateways;
  if (from.is_gateway() && std::find(gateways.begin(), gateways.end(), from) == gateways.end()) {
    gateways.push_back(from);
  }
}

// Two gateways that cannot check a stop's key give it different ids. The log knows of the first
// only once that is decided, and until then it is still waiting here.
bool RequestQueue::has_taken_its_key(const Request& request, const SetpointState& state,
                                     const Requests& chosen) const {
  if (!request.key || !is_stop(request.change)) return false;
  const auto is_its_twin = [&](const Request& each) { return are_stops_of_one_key(request, each); };
  return std::ranges::any_of(chosen, is_its_twin) ||
         std::ranges::any_of(waiting_, [&](const Waiting& each) {
           return is_its_twin(each.request) && revision_of(state, each.request);
         });
}

Requests RequestQueue::due(const SetpointState& state, const RevisionLog& log, Cycle cycle,
                           std::size_t room_bytes) const {
  Requests chosen;
  for (const Urgency urgency : {Urgency::stop, Urgency::timed, Urgency::plain}) {
    for (const Waiting& each : waiting_) {
      if (chosen.full()) return chosen;
      if (urgency_of(each.request) != urgency || !may_be_taken(each, state, log, cycle, laws_))
        continue;
      if (has_taken_its_key(each.request, state, chosen)) continue;
      Request request = each.request;
      if (!state.seal.is_held) request.clock.reset();  // room for requests is scarce
      const std::size_t bytes = Encoded{request, state.configuration.format}.bytes().size();
      if (bytes > room_bytes) return chosen;
      room_bytes -= bytes;
      chosen.push_back(request);
    }
  }
  return chosen;
}

// A leader that is merely busy has them all, so only one a cycle is forwarded again.
Requests RequestQueue::take_to_forward(const SetpointState& state, const RevisionLog& log,
                                       Cycle cycle) {
  const auto is_overdue = [&](const Waiting& each) {
    return each.since + 1 < cycle && may_be_taken(each, state, log, cycle + 1, laws_);
  };
  const auto rank = [](const Waiting& each) {
    return std::pair{!is_stop(each.request.change), each.forwarded_in};
  };
  Requests chosen;
  const auto choose = [&](Waiting& each) {
    each.forwarded_in = cycle;
    chosen.push_back(each.request);
  };
  Waiting* again = nullptr;
  for (Waiting& each : waiting_) {
    const bool is_next = again == nullptr || rank(each) < rank(*again);
    if (each.forwarded_in != Cycle{} && is_next && is_overdue(each)) again = &each;
  }
  if (again != nullptr) choose(*again);
  for (const bool stops : {true, false}) {
    for (Waiting& each : waiting_) {
      if (chosen.full()) return chosen;
      if (each.forwarded_in == Cycle{} && is_stop(each.request.change) == stops && is_overdue(each))
        choose(each);
    }
  }
  return chosen;
}

// A stop that may have had a few cycles' effect still counts as expired, so that it is issued
// again.
void RequestQueue::answer(SetpointPersister& persister, Outbox& outbox, Cycle deputies_until) {
  int answered = 0;
  for (Waiting& each : waiting_) {
    each.awaits_disk = waiting_.size() > limits::waiting_requests / 2 &&
                       persister.log().revision_of(each.request).has_value();
  }
  std::erase_if(waiting_, [&](const Waiting& each) {
    if (answered == answers_per_wake) return false;
    auto answer = answer_to(each.request, persister);
    if (!answer || !is_ready_to_tell(*answer, each.request, persister)) return false;
    const bool is_refused = has_expired(answer->outcome) || answer->outcome == Outcome::conflict;
    if (is_refused && deputies_until != Cycle{} && is_within_reach(each.request, deputies_until) &&
        !is_stop(each.request.change)) {
      answer->outcome = Outcome::forgotten;
    }
    answer->receipt = receipt_id_of(each.request);
    outbox.post(each.gateways, *answer);
    ++answered;
    return true;
  });
}

void RequestQueue::answer_with_save(const SetpointPersister& persister, Outbox& outbox) {
  int answered = 0;
  for (Waiting& each : waiting_) {
    const std::optional<AssignedRevision> assigned = persister.log().revision_of(each.request);
    if (!assigned || assigned->start < persister.state().version.generation ||
        assigned->start > persister.cycle() || !persister.is_saving(assigned->revision)) {
      continue;
    }
    outbox.post_after_save(each.gateways,
                           answer_for(each.request, *assigned, Outcome::on_disk, persister));
    each.is_answered_with_save = true;
    if (++answered == answers_per_wake) return;
  }
}

void RequestQueue::on_save_finished(bool synced) {
  if (synced)
    std::erase_if(waiting_, [](const Waiting& each) { return each.is_answered_with_save; });
  for (Waiting& each : waiting_) each.is_answered_with_save = false;
}

void RequestQueue::discard_stale(Cycle now) {
  constexpr std::int64_t lifetime_cycles =
      limits::request_lifetime_cycles + limits::receipt_grace_cycles;
  std::erase_if(waiting_, [&](const Waiting& each) {
    return now < each.since || each.since + lifetime_cycles < now;
  });
}

}  // namespace tidal
