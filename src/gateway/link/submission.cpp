#include "gateway/link/submission.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "core/unit/setpoint_state.hpp"

namespace tidal::gateway {
namespace {

// One cycle to wait for a wake and one to enter the log, two for the units' phases and the error in
// a guess of their cycle.
constexpr std::int64_t start_margin_cycles = 2 + 2;
constexpr std::int64_t resend_margin_cycles = 4;

// A grid operator times how soon a large farm's power follows its limit. So that order leaves no
// time for a resend: a unit that needs one starts late, and does not hold up the others.
bool is_dispatch(const Submission& submission) {
  constexpr std::size_t large_farm_turbines = 100;
  return submission.turbines.size() >= large_farm_turbines &&
         submission.change == Change{.power_limit_w = submission.change.power_limit_w};
}

struct Wording {
  std::string_view name;
  std::string_view explanation;
};

constexpr auto wordings = std::to_array<Wording>({
    {"none", ""},
    {"out_of_range", "a value is outside what a turbine takes"},
    {"expiry_too_far", "the expiry is too far ahead of the turbine's cycle"},
    {"busy", "too many requests for this turbine are waiting"},
    {"unheard", "this gateway has no report from the turbine"},
    {"no_majority", "its controllers are not deciding cycles"},
    {"not_stopped", "no safe stop is latched"},
    {"other_stop",
     "the stop that is latched is not the one named, or may be newer than the restart"},
    {"other_cause", "no safe stop with that cause is latched"},
    {"expired", "it expired before its controllers decided it"},
    {"one_disk", "it was decided, but only one disk is known to hold it"},
    {"disk_failed", "it was decided, but a controller's disk could not save it"},
    {"forgotten", "it is too old for its controllers to tell what became of it"},
    {"no_answer", "its controllers did not answer in time"},
    {"no_gateway", "no gateway gave an answer"},
    {"not_allowed", "this session or token does not have the role for it"},
    {"conflict", "someone else has set that value since the revision that was seen"},
    {"start_too_far", "the start is too far ahead of the turbines' cycle"},
    {"key_unchecked",
     "it was not applied now, but this gateway cannot tell whether another has served that "
     "Idempotency-Key; look at the turbine, and send it without a key"},
    {"other_law", "it runs a control law that does not take these parameters"},
    {"stopped_since",
     "it may have been sent before the last stop; look at the turbine, and send it anew if it "
     "should run"},
    {"retired", "the turbine has been retired"},
    {"locked", "it is locked for maintenance"},
    {"not_locked", "it has no such lock"},
    {"too_many_locks", "it has as many locks as it can hold"},
    {"unwitnessed", "it was applied, but no gateway has it on disk; check their disks"},
});
static_assert(wordings.size() == static_cast<std::size_t>(Reason::last) + 1);

std::vector<Cycle> cycles_of(const Submission& submission, std::span<const Cycle> cycles) {
  std::vector<Cycle> theirs;
  for (const TurbineId turbine : submission.turbines) theirs.push_back(cycles[turbine]);
  return theirs;
}

void note_omission(TurbineResult& result, Omission omission) {
  if (omission == Omission::none) return;
  const bool is_held = omission != Omission::overdue;
  result.reason = is_held ? Reason::locked : Reason::expired;
  result.detail = omission == Omission::held_power_limit
                      ? "only the stop and the speed limit, and not the power limit: "
                  : omission == Omission::held_speed_limit
                      ? "only the stop and the power limit, and not the speed limit: "
                      : "only the stop, and not the other values: ";
  result.detail += is_held ? "a turbine takes no higher limit while it is held after a cold start"
                           : explain(Reason::expired);
}

}  // namespace

std::size_t Result::count(RequestOutcome outcome) const {
  return std::ranges::count(turbines, outcome, &TurbineResult::outcome);
}

std::size_t Result::count(Reason reason) const {
  return std::ranges::count(turbines, reason, &TurbineResult::reason);
}

bool Result::succeeded() const {
  const auto is_done = [](const TurbineResult& one) {
    return one.is_saved_in_full() || one.is_skipped();
  };
  const auto done = std::ranges::count_if(turbines, is_done);
  const auto left_out = std::ranges::count_if(turbines, &TurbineResult::is_left_out_for_locks);
  return done + (done > 0 ? left_out : 0) == std::ssize(turbines);
}

std::int64_t cycles_left(const Submission& submission, LocalTime now, Duration cycle_length) {
  const LocalTime end = std::min(submission.deadline.at, now + cycle_length * lifetime_cycles);
  return (end - now + cycle_length - 1ns) / cycle_length;
}

Result unsent(const Submission& submission, RequestOutcome outcome, Reason reason) {
  const std::optional<RequestLabel>& label = submission.label;
  Result result{.id = label ? label->id : RequestId{}, .change = submission.change};
  for (const TurbineId turbine : submission.turbines) {
    result.turbines.push_back({turbine, outcome, reason});
  }
  for (std::size_t position = 0; label && position < label->expiries.size(); ++position) {
    result.turbines[position].expiry = label->expiries[position];
  }
  return result;
}

std::vector<TurbineId> every_turbine(std::size_t turbines) {
  std::vector<TurbineId> all(turbines);
  std::iota(all.begin(), all.end(), TurbineId{0});
  return all;
}

std::vector<Cycle> expiries_for(std::span<const TurbineId> turbines,
                                std::span<const Cycle> cycles) {
  std::vector<Cycle> expiries;
  for (const TurbineId turbine : turbines) expiries.push_back(cycles[turbine] + lifetime_cycles);
  return expiries;
}

Cycle common_cycle(const Submission& submission, std::span<const Cycle> cycles) {
  return median_of(cycles_of(submission, cycles));
}

Cycle start_for(const Submission& submission, std::span<const Cycle> cycles,
                std::int64_t horizon_cycles) {
  if (is_stop(submission.change)) return {};
  if (submission.start != Cycle{} || submission.turbines.size() == 1) return submission.start;
  const Cycle now = common_cycle(submission, cycles);
  if (now == Cycle{}) return now;
  const std::int64_t lead =
      start_margin_cycles + horizon_cycles + (is_dispatch(submission) ? 0 : resend_margin_cycles);

  // A unit whose clocks have jumped back would have to wait out the difference, so the start is
  // moved earlier for it. That may bring the start within reach of a unit that is further behind
  // still.
  Cycle start = now + lead;
  std::vector<Cycle> latest_first = cycles_of(submission, cycles);
  std::ranges::sort(latest_first, std::greater{});
  for (const Cycle own : latest_first) {
    const bool may_wait = own != Cycle{} && start <= own + (lifetime_cycles + in_step_cycles);
    if (may_wait) start = std::min(start, own + (lead + in_step_cycles));
  }
  return start;
}

Cycle median_of(std::vector<Cycle> cycles) {
  std::erase(cycles, Cycle{});
  if (cycles.empty()) return {};
  const auto middle = cycles.begin() + std::ssize(cycles) / 2;
  std::ranges::nth_element(cycles, middle);
  return *middle;
}

void Submission::limit_power(const std::function<std::int32_t(TurbineId)>& limit_w) {
  power_limits_w.clear();
  std::int32_t lowest_w = INT32_MAX;
  for (const TurbineId turbine : turbines) {
    lowest_w = std::min(lowest_w, power_limits_w[turbine] = limit_w(turbine));
  }
  change.power_limit_w = lowest_w;
  const auto is_lowest = [&](const auto& each) { return each.second == lowest_w; };
  if (std::ranges::all_of(power_limits_w, is_lowest)) power_limits_w.clear();
}

Change Submission::change_for(TurbineId turbine) const {
  Change own = change;
  const auto found = power_limits_w.find(turbine);
  if (own.power_limit_w && found != power_limits_w.end()) own.power_limit_w = found->second;
  return own;
}

void curtail(Submission& submission, double percent, const TurbineTypes& types) {
  submission.limit_power([&](TurbineId turbine) {
    return curtailment(percent, types.of(turbine).ratings).power_limit_w.value_or(0);
  });
}

Change curtailment(double percent, const Ratings& ratings) {
  return {.power_limit_w = static_cast<std::int32_t>(std::lround(ratings.power_w * percent / 100))};
}

std::string_view name_of(Reason reason) {
  return wordings.at(static_cast<std::size_t>(reason)).name;
}

std::string_view explain(Reason reason) {
  return wordings.at(static_cast<std::size_t>(reason)).explanation;
}

std::string_view explain(const TurbineResult& one) {
  return one.detail.empty() ? explain(one.reason) : one.detail;
}

bool AnswerTally::awaits(ReplicaIndex index) const {
  const std::optional<Answer>& answer = answers_[index];
  return !answer || answer->outcome != Outcome::on_disk;
}

bool AnswerTally::is_final() const {
  return result().outcome != RequestOutcome::unknown || count_of(Outcome::disk_failed) >= 2 ||
         count_of(Outcome::unchecked) >= 2 || count_of(Outcome::forgotten) == replicas_per_unit;
}

TurbineResult AnswerTally::result() const {
  if (const Answer* saved = on_two_disks()) {
    TurbineResult result{
        .outcome = RequestOutcome::saved, .revision = saved->revision, .start = saved->start};
    result.generation = saved->newest.generation_id;
    note_omission(result, saved->omission.value);
    result.may_repeat = true;  // unless one replica has seen enough to rule that out
    for (const std::optional<Answer>& answer : answers_) {
      if (answer && answer->outcome == Outcome::on_disk) result.may_repeat &= answer->may_repeat;
      if (answer && answer->before && answer->start == saved->start) result.before = answer->before;
    }
    return result;
  }
  // A unit that has cold-started again may have dropped a revision that was already in force. So an
  // answer that the request was decided outweighs an answer that it expired.
  if (count_of(Outcome::disk_failed) > 0) return {.reason = Reason::disk_failed};
  if (count_of(Outcome::on_disk) > 0) return {.reason = Reason::one_disk};
  if (count_of(Outcome::unchecked) > 0) return {.reason = Reason::key_unchecked};
  // To look again would not help the sender of a start that is both stale and locked.
  const bool is_refused = count_of(Outcome::conflict) >= 2 || count_of(Outcome::expired) > 0 ||
                          count_of(Outcome::stopped_since) > 0;
  if (is_refused &&
      std::ranges::any_of(answers_, [](const auto& it) { return it && it->locked; })) {
    return {.outcome = RequestOutcome::refused, .reason = Reason::locked};
  }
  if (count_of(Outcome::conflict) >= 2) {
    return {.outcome = RequestOutcome::refused, .reason = Reason::conflict, .current = newest()};
  }
  if (count_of(Outcome::stopped_since) > 0) {
    return {.outcome = RequestOutcome::refused, .reason = Reason::stopped_since};
  }
  if (count_of(Outcome::expired) > 0) {
    return {.outcome = RequestOutcome::refused, .reason = Reason::expired};
  }
  return {.reason = count_of(Outcome::forgotten) > 0 ? Reason::forgotten : Reason::no_answer};
}

const Answer* AnswerTally::on_two_disks() const {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<Answer>& one = answers_[index];
    const std::optional<Answer>& next = answers_[(index + 1) % replicas_per_unit];
    if (one && next && one->outcome == Outcome::on_disk && next->outcome == Outcome::on_disk &&
        one->revision == next->revision && one->start == next->start) {
      return &*one;
    }
  }
  return nullptr;
}

VersionedSetpoints AnswerTally::newest() const {
  VersionedSetpoints newest;
  for (const std::optional<Answer>& answer : answers_) {
    if (answer && answer->newest.version > newest.version) newest = answer->newest;
  }
  return newest;
}

int AnswerTally::count_of(Outcome outcome) const {
  return static_cast<int>(std::ranges::count_if(
      answers_, [&](const auto& answer) { return answer && answer->outcome == outcome; }));
}

}  // namespace tidal::gateway
