// What an operator asks of one or many turbines, and what became of it. There are three outcomes,
// and two of them are promises:
//
//   saved     two disks hold it, and it is in force from the cycle named
//   refused   it was not applied and never will be
//   unknown   anything else; the turbine's status tells what is in force
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/time.hpp"
#include "core/schedule/turbine_type.hpp"
#include "gateway/link/call_deadline.hpp"
#include "gateway/link/known_stops.hpp"
#include "record/names.hpp"

namespace tidal::gateway {

// A little less than replicas accept, because outside the unit the cycle is only an estimate.
inline constexpr std::int64_t lifetime_cycles = limits::request_lifetime_cycles - 5;

// A unit may be this far behind the others before their common start is moved earlier for it.
inline constexpr std::int64_t in_step_cycles = 10;

inline constexpr std::int64_t furthest_start_cycles = lifetime_cycles - in_step_cycles;

// A unit whose cycle is further than this from a common start counts from another origin, as after
// a power cut that only some turbines have outlived.
inline constexpr std::int64_t far_apart_cycles = 100;

// As Change::release_stop: whichever stop the gateway sees latched at each turbine.
inline constexpr Cycle the_latched_stop{};

// As an expiry in a label: the restart found this turbine running, so every gateway must skip it.
inline constexpr Cycle skip_turbine{};

// As an expiry in a label: it is long past, so the unit takes nothing, and only says what it knows.
inline constexpr Cycle only_ask{1};

// What makes a retry, through any gateway, apply at most once. A unit remembers an id only until
// shortly after its expiry, so the same id with a later expiry could apply twice. A retry must
// therefore repeat both.
struct RequestLabel {
  RequestId id{};
  // One for each turbine, in order: a unit that was cut off may be far from the others' cycle.
  std::vector<Cycle> expiries;
  // No other gateway has had it, so this one may refuse it without sending it.
  bool first_attempt = false;
  std::vector<KeyCheck> checks;  // one for each turbine, if the request has an idempotency key
  // It is a bare stop that a gateway may have made unchecked, so each unit is asked about it first.
  bool asks_first = false;
};

struct Submission {
  std::vector<TurbineId> turbines;  // at least one, none twice, all in the array
  Change change;
  std::optional<RequestLabel> label;  // if none, the gateway makes one
  std::vector<Revision> seen;         // empty, or Request::seen for each turbine
  Cycle start;                        // if zero, the gateway takes it from `start_for`
  // A lower bound on when this attempt arrived. By default, when it is submitted.
  std::optional<LocalTime> arrived;
  std::vector<GenerationId> seen_in;  // empty, or Request::seen_in for each turbine
  // Empty, or for each turbine the only stops that it may undo. Without them, a first attempt may
  // undo those that were known when it arrived, and any other attempt none.
  std::vector<KnownStops> known_stops;
  bool is_for_all = false;  // `turbines` is what "all" meant when it was first received
  // Its sender turns to another gateway if this one hangs, so not even a stop outlasts a hang.
  bool is_sent_on = false;
  // Of one that is sent on: it has expired once the first of `turbines` is past this.
  std::optional<Cycle> last_cycle;
  // A request's lifetime after it is submitted, at the latest.
  CallDeadline deadline;
  // Of a restart: it skips each turbine whose stop has another cause.
  std::optional<StopCause> cause;
  GatewaySet left_out;               // whose knowledge of an earlier cause it does without
  std::optional<StopId> lost_latch;  // see Request
  // Of a stop whose sender may have been shut out. The unit leaves out limits that would rise.
  bool only_restrains = false;
  // Each turbine's own, if they are not all alike. `change` then has the lowest.
  std::map<TurbineId, std::int32_t> power_limits_w{};

  // Call once `turbines` is complete.
  void limit_power(const std::function<std::int32_t(TurbineId)>& limit_w);
  [[nodiscard]] Change change_for(TurbineId turbine) const;
};

enum class Reason : std::uint8_t {
  none,
  out_of_range,
  expiry_too_far,
  busy,
  unheard,
  no_majority,
  not_stopped,
  other_stop,
  other_cause,
  expired,
  one_disk,
  disk_failed,
  forgotten,
  no_answer,
  no_gateway,
  not_allowed,
  conflict,
  start_too_far,
  key_unchecked,
  other_law,
  stopped_since,
  retired,
  locked,
  not_locked,
  too_many_locks,
  unwitnessed,
  last = unwitnessed,
};

struct TurbineResult {
  TurbineId turbine = 0;
  RequestOutcome outcome = RequestOutcome::unknown;
  Reason reason = Reason::none;  // if saved, why only its stop was
  Revision revision;             // these two if saved
  Cycle start;
  Cycle released_stop;              // the stop that a restart named
  Cycle expiry;                     // zero if the gateway was to choose it, and sent nothing
  std::optional<Setpoints> before;  // if saved, and a replica that answered saw the decision
  std::optional<VersionedSetpoints> current;  // on a conflict
  // The new id of a stop that expired here; the other fields describe that attempt.
  RequestId reissued_as{};
  GenerationId generation{};  // of `revision`
  std::string detail;         // says more than the reason can, such as who has locked the turbine
  // The gateway refused it for a lock without asking the unit, so another may still apply it.
  bool is_unsent = false;
  // It was refused as locked, but the gateway knows of no holder, as when it awaits its locks.
  bool has_no_holder = false;
  // Its unit is so far behind that it started after the common start, though at a lower number.
  bool is_far_behind = false;
  // It is a saved stop, and its idempotency key may have made an earlier one.
  bool may_repeat = false;

  [[nodiscard]] bool has_expired() const {
    return outcome == RequestOutcome::refused && reason == Reason::expired;
  }

  [[nodiscard]] bool is_saved_in_full() const {
    return outcome == RequestOutcome::saved && reason == Reason::none;
  }

  // A restart found the turbine running. That is reported as refused, but is not a failure.
  [[nodiscard]] bool is_skipped() const {
    return outcome == RequestOutcome::refused &&
           (reason == Reason::not_stopped || reason == Reason::other_cause);
  }

  // A start found the turbine locked by somebody, or an unlock found no lock to remove.
  [[nodiscard]] bool is_left_out_for_locks() const {
    return outcome == RequestOutcome::refused &&
           ((reason == Reason::locked && !has_no_holder) || reason == Reason::not_locked);
  }
};

struct Result {
  RequestId id{};
  std::vector<TurbineResult> turbines;  // in the order submitted
  Cycle start;                          // the common start cycle, if there was one
  Change change;                        // as it was asked for
  std::optional<TrueTime> written;      // known to a client that made only one attempt
  // The revision that its key's claim became, if that went to the arbiter; see key_table.hpp.
  std::optional<std::pair<TurbineId, Revision>> claimed_at;

  [[nodiscard]] bool is_late(const TurbineResult& one) const {
    return start != Cycle{} && (one.start > start || one.is_far_behind);
  }

  [[nodiscard]] std::size_t count(RequestOutcome outcome) const;
  [[nodiscard]] std::size_t count(Reason reason) const;

  // Saved everywhere, except that a restart may skip turbines that were running, and that some
  // turbines, but not all, may be left out for locks.
  [[nodiscard]] bool succeeded() const;
};

// Whether no other gateway can have been given this submission.
inline bool is_first_attempt(const Submission& submission) {
  return !submission.label || submission.label->first_attempt;
}

// Until its deadline, rounded up.
std::int64_t cycles_left(const Submission& submission, LocalTime now, Duration cycle_length);

// The result of a submission that was sent to none of its turbines.
Result unsent(const Submission& submission, RequestOutcome outcome, Reason reason);

std::vector<TurbineId> every_turbine(std::size_t turbines);

// The expiries for a label, given the current cycle of every turbine in the array.
std::vector<Cycle> expiries_for(std::span<const TurbineId> turbines, std::span<const Cycle> cycles);

// The median cycle of a submission's turbines. Zero if no cycle is known.
Cycle common_cycle(const Submission& submission, std::span<const Cycle> cycles);

// The cycle from which a submission is to be in force at all its turbines: the one that it names,
// or else the first that leaves time to reach them all with one resend. For a stop, and by default
// for a single turbine, it is zero, which means as soon as possible. With deputies, a unit needs
// its horizon longer (core/unit/in_force.hpp).
Cycle start_for(const Submission& submission, std::span<const Cycle> cycles,
                std::int64_t horizon_cycles = 0);

// The median of those that are not zero, or else zero.
Cycle median_of(std::vector<Cycle> cycles);

// Limits power to `percent`, from 0 to 100, of rated.
Change curtailment(double percent, const Ratings& ratings);
// The same for each of its turbines, by its own rating.
void curtail(Submission& submission, double percent, const TurbineTypes& types);

std::string_view name_of(Reason reason);
std::string_view explain(Reason reason);
std::string_view explain(const TurbineResult& one);  // its detail, or else its reason

// The answers of one unit's replicas to one request, and the outcome that they prove.
class AnswerTally {
 public:
  void count(ReplicaIndex index, const Answer& answer) { answers_[index] = answer; }

  [[nodiscard]] bool has_answered(ReplicaIndex index) const { return answers_[index].has_value(); }

  // Whether asking this replica again could still help.
  [[nodiscard]] bool awaits(ReplicaIndex index) const;

  // Whether further answers cannot improve on `result`.
  [[nodiscard]] bool is_final() const;

  // What may be promised from the answers so far. The turbine is left for the caller to fill in.
  [[nodiscard]] TurbineResult result() const;

 private:
  [[nodiscard]] const Answer* on_two_disks() const;
  [[nodiscard]] VersionedSetpoints newest() const;
  [[nodiscard]] int count_of(Outcome outcome) const;

  std::array<std::optional<Answer>, replicas_per_unit> answers_;
};

}  // namespace tidal::gateway
