#include "gateway/core/submission.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "core/unit/setpoint_state.hpp"

namespace tidal::gateway {
namespace {

// Two cycles for the units' phases and the error in a guess of their cycle, and four for a resend.
constexpr std::int64_t start_margin_cycles = limits::start_lead_cycles + 2 + 4;
constexpr std::int64_t turbines_reached_per_cycle = 300;

struct Wording {
  std::string_view name;
  std::string_view explanation;
};

constexpr auto wordings = std::to_array<Wording>({
    {"none", ""},
    {"out_of_range", "a value is outside what a turbine takes"},
    {"expiry_too_far", "the expiry is too far ahead of the turbine's cycle"},
    {"busy", "too many requests for this turbine are waiting"},
    {"unheard", "this gateway has no news of the turbine"},
    {"no_majority", "its controllers are not deciding cycles"},
    {"not_stopped", "no safe stop is latched"},
    {"other_stop",
     "the stop that is latched is not the one named, or may be newer than the restart"},
    {"expired", "its controllers did not decide it before it expired"},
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
     "Idempotency-Key"},
    {"other_law", "it runs a control law that does not take these parameters"},
    {"stopped_since",
     "it may have been sent before the last stop; look at the turbine, and send it anew if it "
     "should run"},
    {"retired", "the turbine has been retired"},
});
static_assert(wordings.size() == static_cast<std::size_t>(Reason::last) + 1);

std::vector<Cycle> cycles_of(const Submission& submission, std::span<const Cycle> cycles) {
  std::vector<Cycle> theirs;
  for (const TurbineId turbine : submission.turbines) theirs.push_back(cycles[turbine]);
  return theirs;
}

}  // namespace

std::size_t Result::count(RequestOutcome outcome) const {
  return std::ranges::count(turbines, outcome, &TurbineResult::outcome);
}

std::size_t Result::count(Reason reason) const {
  return std::ranges::count(turbines, reason, &TurbineResult::reason);
}

bool Result::succeeded() const {
  return std::ranges::all_of(turbines, [](const TurbineResult& one) {
    return one.outcome == RequestOutcome::saved || one.is_passed_over();
  });
}

Result unsent(const Submission& submission, RequestOutcome outcome, Reason reason) {
  const std::optional<Label>& label = submission.label;
  Result result{.id = label ? label->id : RequestId{}, .change = submission.change};
  for (const TurbineId turbine : submission.turbines) {
    result.turbines.push_back({turbine, outcome, reason});
  }
  for (std::size_t place = 0; label && place < label->expiries.size(); ++place) {
    result.turbines[place].expiry = label->expiries[place];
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
  return middle_of(cycles_of(submission, cycles));
}

Cycle start_for(const Submission& submission, std::span<const Cycle> cycles) {
  if (is_stop(submission.change)) return {};
  if (submission.start != Cycle{} || submission.turbines.size() == 1) return submission.start;
  const Cycle now = common_cycle(submission, cycles);
  if (now == Cycle{}) return now;
  const std::int64_t lead =
      std::min(start_margin_cycles + std::ssize(submission.turbines) / turbines_reached_per_cycle,
               furthest_start_cycles);

  // A unit whose clocks have jumped back would sit out the difference, so the start is brought
  // forward for it. That may bring it within the reach of one that is further behind still.
  Cycle start = now + lead;
  std::vector<Cycle> latest_first = cycles_of(submission, cycles);
  std::ranges::sort(latest_first, std::greater{});
  for (const Cycle own : latest_first) {
    const bool may_wait = own != Cycle{} && start <= own + (lifetime_cycles + in_step_cycles);
    if (may_wait) start = std::min(start, own + (lead + in_step_cycles));
  }
  return start;
}

Cycle middle_of(std::vector<Cycle> cycles) {
  std::erase(cycles, Cycle{});
  if (cycles.empty()) return {};
  const auto middle = cycles.begin() + std::ssize(cycles) / 2;
  std::ranges::nth_element(cycles, middle);
  return *middle;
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

}  // namespace tidal::gateway
