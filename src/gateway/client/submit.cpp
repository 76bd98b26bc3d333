#include "gateway/client/submit.hpp"

#include <algorithm>

#include "core/unit/setpoint_state.hpp"
#include "gateway/json/requests.hpp"
#include "gateway/json/results.hpp"
#include "os/entropy.hpp"

namespace tidal::gateway {
namespace {

// A gateway takes longer over many turbines than over one.
constexpr std::int64_t turbines_per_further_cycle = 25;
constexpr std::int64_t longest_head_start_cycles = lifetime_cycles / 2;

// Why a gateway turned a submission away at the door, if it did.
Reason reason_in(const Reply& reply) {
  switch (HttpStatus{reply.status}) {
    case HttpStatus::bad_request: return Reason::out_of_range;
    case HttpStatus::unauthorized:
    case HttpStatus::forbidden: return Reason::not_allowed;
    default: return Reason::none;
  }
}

// A restart that worked leaves no stop for a second attempt to name, so it is not hurried.
std::int64_t head_start_of(const Submission& submission, Cycle now) {
  if (submission.change.release_stop) return usual_patience_cycles;
  const std::int64_t wait = std::max(submission.start, now) - now;
  return wait + std::min(usual_head_start_cycles +
                             std::ssize(submission.turbines) / turbines_per_further_cycle,
                         longest_head_start_cycles);
}

// A gateway that refuses on its own word believes that no other has been asked.
void doubt_refusals(Result& result) {
  for (TurbineResult& one : result.turbines) {
    if (one.outcome == RequestOutcome::refused && one.reason != Reason::expired &&
        one.reason != Reason::stopped_since && one.reason != Reason::conflict &&
        one.reason != Reason::out_of_range) {
      one.outcome = RequestOutcome::unknown;
    }
  }
}

// What one gateway's reply proves, if anything. `alone` if no other gateway has been asked.
std::optional<Result> result_in(const Reply& reply, bool alone, const Submission& submission) {
  std::optional<Result> result = result_from(reply.body);
  if (const Reason reason = reason_in(reply); !result && alone && reason != Reason::none) {
    result = unsent(submission, RequestOutcome::refused, reason);
  }
  if (!result) return std::nullopt;
  result->change = submission.change;
  if (!alone) doubt_refusals(*result);
  return result;
}

}  // namespace

boost::asio::awaitable<Result> submit_through(Doors& doors, Submission submission, Cycles now) {
  const std::vector<Cycle>& cycles = now.by_turbine;
  const std::vector<TurbineId>& turbines = submission.turbines;
  Label& label = submission.label.emplace(Label{RequestId{os::random_bits()}});
  if (turbines.empty() || std::ranges::max(turbines) >= cycles.size()) {
    const Reason reason = cycles.empty() ? Reason::no_gateway : Reason::out_of_range;
    co_return unsent(submission, RequestOutcome::refused, reason);
  }
  label.expiries = expiries_for(turbines, cycles);
  if (is_start(submission.change) && now.known_stops.size() == cycles.size()) {
    for (const TurbineId turbine : turbines) label.known_stops.push_back(now.known_stops[turbine]);
  }
  submission.start = start_for(submission, cycles);

  const std::int64_t head_start = head_start_of(submission, common_cycle(submission, cycles));
  Inquiry inquiry{.method = "POST",
                  .path = "/api/v1/" + std::string{action_of(submission.change)},
                  .repeat_body = to_json(submission),
                  .pace = {now.length * head_start, now.length * usual_patience_cycles}};
  label.first_attempt = true;
  inquiry.body = to_json(submission);

  std::optional<Result> best;
  inquiry.settles = [&](const Reply& reply, bool alone) {
    std::optional<Result> result = result_in(reply, alone, submission);
    if (!result) return false;
    const std::size_t unknown = result->count(RequestOutcome::unknown);
    if (!best || unknown < best->count(RequestOutcome::unknown)) best = std::move(result);
    return unknown == 0;
  };
  co_await doors.make(std::move(inquiry));
  co_return best ? std::move(*best)
                 : unsent(submission, RequestOutcome::unknown, Reason::no_gateway);
}

}  // namespace tidal::gateway
