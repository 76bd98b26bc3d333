#include "client/submit.hpp"

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <nlohmann/json.hpp>

#include "core/unit/setpoint_state.hpp"
#include "gateway/orders/json.hpp"
#include "os/system.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
using std::chrono::steady_clock;

constexpr Duration estimate_refreshed_after = 500ms;
constexpr Duration estimate_stale_after = 2s;
constexpr Duration refresh_poll_period = 1ms;
constexpr int refresh_attempts = 5;  // a report period apart, for gateways that have just started

// An order's answer takes up to four cycles at its unit, and a sync at each end. To hedge any
// sooner would have both gateways serve most orders. A gateway also takes longer over many
// turbines.
constexpr std::int64_t order_hedge_delay_cycles = 7;
constexpr std::int64_t turbines_per_further_cycle = 25;
constexpr std::int64_t longest_hedge_delay_cycles = lifetime_cycles / 2;
constexpr std::size_t least_probed_turbines = 100;

// Gateways reissue a stop for as long as one outage is ridden through, but another may follow.
// Other orders are reissued only if a gateway's disk has used up their time.
constexpr int reissues = 2;

// Why a gateway or its proxy rejected the HTTP request itself, if it did.
Reason rejection_in(const Reply& reply) {
  switch (HttpStatus{reply.status}) {
    case HttpStatus::bad_request: return Reason::out_of_range;
    case HttpStatus::unauthorized:
    case HttpStatus::forbidden: return Reason::not_allowed;
    default: return Reason::none;
  }
}

bool blames_disk(const Reply& reply) {
  return nlohmann::json::parse(reply.body).contains("slow_disk");
}

// A restart is not hedged: once it has worked, a second attempt finds no stop to name.
std::int64_t hedge_delay_cycles_for(const Submission& submission, Cycle now) {
  if (submission.change.release_stop) return attempt_timeout_cycles;
  const std::int64_t until_start = std::max(submission.start, now) - now;
  const std::int64_t further = std::ssize(submission.turbines) / turbines_per_further_cycle;
  return until_start + std::min(order_hedge_delay_cycles + further, longest_hedge_delay_cycles);
}

// A gateway may refuse a first attempt without asking the unit. That proves nothing once another
// gateway has been asked too, so then only the replicas' own refusals stand.
void mark_gateway_refusals_unknown(Result& result) {
  for (TurbineResult& one : result.turbines) {
    const bool stands = one.reason == Reason::expired || one.reason == Reason::stopped_since ||
                        one.reason == Reason::conflict || one.reason == Reason::out_of_range ||
                        (one.reason == Reason::locked && !one.is_unsent);
    if (one.outcome == RequestOutcome::refused && !stands) one.outcome = RequestOutcome::unknown;
  }
}

// What one gateway's reply proves, if anything.
std::optional<Result> result_in(const Reply& reply, bool only_attempt,
                                const Submission& submission) {
  std::optional<Result> result = result_from(reply.body);
  if (!result) return std::nullopt;
  result->change = submission.change;
  if (only_attempt) result->written = reply.written;
  if (!only_attempt) mark_gateway_refusals_unknown(*result);
  return result;
}

// What an earlier answer left open, a later one may settle. And that it was applied is always true.
void merge(Result& known, Result later) {
  if (later.turbines.size() != known.turbines.size()) return;
  if (known.count(RequestOutcome::saved) == 0) known.start = later.start;
  for (std::size_t position = 0; TurbineResult & one : known.turbines) {
    TurbineResult& other = later.turbines[position++];
    const bool settles =
        one.outcome == RequestOutcome::unknown &&
        (one.reason == Reason::unwitnessed
             ? other.outcome == RequestOutcome::saved
             : other.outcome != RequestOutcome::unknown || other.reason == Reason::unwitnessed);
    const bool saves = one.outcome != RequestOutcome::saved && other.is_saved_in_full();
    if (settles || saves) one = std::move(other);
  }
}

struct IssuedOrder {
  Result result;
  std::vector<KnownStops> known_stops;  // that it named
  bool met_slow_disk = false;
};

// What the replies without a result show. A rejection may be a proxy's, so it stands only once no
// gateway has done better.
class IdleReplies {
 public:
  void note(const Reply& reply, bool has_result) {
    may_have_acted_ |= has_result || reply.may_have_been_read || leaves_open(reply);
    if (HttpStatus{reply.status} == HttpStatus::service_unavailable)
      why_declined_ = detail_of(reply.body);
    if (rejection_in(reply) != Reason::none) rejection_ = rejection_in(reply);
    ++count_;
  }

  [[nodiscard]] bool are_rejections_by_all(std::size_t gateways) const {
    return !may_have_acted_ && count_ >= gateways && rejection_ != Reason::none;
  }

  [[nodiscard]] Result result_for(const Submission& submission, std::size_t gateways) const {
    if (are_rejections_by_all(gateways))
      return unsent(submission, RequestOutcome::refused, rejection_);
    if (may_have_acted_ || why_declined_.empty())
      return unsent(submission, RequestOutcome::unknown, Reason::no_gateway);
    Result declined = unsent(submission, RequestOutcome::refused, Reason::no_gateway);
    for (TurbineResult& one : declined.turbines) one.detail = why_declined_;
    return declined;
  }

 private:
  Reason rejection_ = Reason::none;
  std::size_t count_ = 0;
  bool may_have_acted_ = false;
  std::string why_declined_;
};

// Under one new label.
asio::awaitable<IssuedOrder> issue(GatewayPool& gateways, CycleEstimate& estimate,
                                   Submission submission) {
  const std::vector<TurbineId>& turbines = submission.turbines;
  const TurbineId highest = turbines.empty() ? 0 : std::ranges::max(turbines);
  // Every copy names the same stops, since one that is held up could otherwise undo a stop which
  // was saved after another copy arrived. They are read anew, or a recent stop could not be lifted.
  const Cycles now = co_await estimate.current(highest, /*asks_anew=*/is_start(submission.change));
  const std::vector<Cycle>& cycles = now.by_turbine;

  RequestLabel& label = submission.label.emplace(RequestLabel{RequestId{os::random_bits()}});
  if (turbines.empty() || highest >= cycles.size()) {
    const Reason reason = cycles.empty() ? Reason::no_gateway : Reason::out_of_range;
    co_return IssuedOrder{unsent(submission, RequestOutcome::refused, reason)};
  }
  label.expiries = expiries_for(turbines, cycles);
  if (is_start(submission.change) && submission.known_stops.empty() &&
      now.known_stops.size() == cycles.size()) {
    for (const TurbineId turbine : turbines) {
      submission.known_stops.push_back(now.known_stops[turbine]);
    }
  }
  submission.start = start_for(submission, cycles, now.horizon_cycles);

  const Cycle common = common_cycle(submission, cycles);
  const std::int64_t delay = hedge_delay_cycles_for(submission, common);
  HedgedCall call{.method = "POST",
                  .path = "/api/v1/" + std::string{action_of(submission.change)},
                  .retry_body = to_json(submission),
                  .timeouts = {now.length * delay, now.length * attempt_timeout_cycles}};
  // By its start cycle it has left the gateway, whose death then delays only the answer.
  if (turbines.size() >= least_probed_turbines && !submission.change.release_stop) {
    call.probe_period = now.length * hedge_delay_cycles;
    call.probed_for = now.length * std::max(submission.start - common, hedge_delay_cycles);
  }
  label.first_attempt = true;
  call.body = to_json(submission);

  std::optional<Result> best;
  IssuedOrder issued{.known_stops = submission.known_stops};
  IdleReplies idle;
  call.accept = [&](const Reply& reply, bool only_attempt) {
    std::optional<Result> result = result_in(reply, only_attempt, submission);
    idle.note(reply, result.has_value());
    if (idle.are_rejections_by_all(gateways.size())) return true;
    if (best) mark_gateway_refusals_unknown(*best);
    if (!result) return false;
    issued.met_slow_disk |= result->count(Reason::expired) > 0 && blames_disk(reply);
    if (best) {
      merge(*best, std::move(*result));
    } else {
      best = std::move(result);
    }
    return best->count(RequestOutcome::unknown) == 0;
  };
  co_await gateways.make(std::move(call));
  issued.result = best ? std::move(*best) : idle.result_for(submission, gateways.size());
  co_return issued;
}

// The same order, with the same conditions, for the turbines at which it has expired.
Submission expired_part(const Submission& submission, const Result& result) {
  Submission part{.change = submission.change,
                  .cause = submission.cause,
                  .left_out = submission.left_out,
                  .power_limits_w = submission.power_limits_w};
  const std::size_t count = std::min(result.turbines.size(), submission.turbines.size());
  for (std::size_t position = 0; position < count; ++position) {
    if (!result.turbines[position].has_expired()) continue;
    part.turbines.push_back(submission.turbines[position]);
    if (!submission.known_stops.empty())
      part.known_stops.push_back(submission.known_stops[position]);
    if (!submission.seen.empty()) part.seen.push_back(submission.seen[position]);
    if (!submission.seen_in.empty()) part.seen_in.push_back(submission.seen_in[position]);
  }
  return part;
}

}  // namespace

asio::awaitable<Result> submit_through(GatewayPool& gateways, CycleEstimate& cycles,
                                       Submission submission) {
  IssuedOrder last = co_await issue(gateways, cycles, submission);
  Result result = last.result;
  submission.known_stops = last.known_stops;

  // An expired request never applies, through any gateway, so a new id cannot apply it twice.
  for (int left = reissues; left > 0; --left) {
    const bool was_held_up = last.met_slow_disk && submission.start == Cycle{};
    if (!is_stop(submission.change) && !was_held_up) break;
    Submission again = expired_part(submission, result);
    if (again.turbines.empty()) break;
    last = co_await issue(gateways, cycles, std::move(again));
    const Result& later = last.result;
    auto next = later.turbines.begin();
    for (TurbineResult& one : result.turbines) {
      if (!one.has_expired() || next == later.turbines.end()) continue;
      one = *next++;
      one.reissued_as = later.id;
    }
  }
  co_return result;
}

asio::awaitable<Cycles> CycleEstimate::current(TurbineId highest_turbine, bool asks_anew) {
  // If each order asked for itself, a gateway that had fallen behind would be given ever more to
  // do.
  const bool waits = !is_fresh() && refreshes_ > 0;
  for (asio::steady_timer pause{gateways_.executor()}; !is_fresh() && refreshes_ > 0;) {
    pause.expires_after(refresh_poll_period);
    co_await pause.async_wait(asio::use_awaitable);
  }
  if (is_fresh() ? asks_anew || highest_turbine >= reported_.by_turbine.size() : !waits) {
    co_await refresh();
  } else if (is_fresh() && steady_clock::now() - asked_at_ > estimate_refreshed_after) {
    asio::co_spawn(gateways_.executor(), refresh(), asio::detached);
  }
  Cycles now = reported_;
  if (!is_fresh()) now.by_turbine.clear();
  const std::int64_t elapsed = (steady_clock::now() - reported_at_) / reported_.length;
  for (Cycle& cycle : now.by_turbine) cycle = cycle + elapsed;
  co_return now;
}

asio::awaitable<void> CycleEstimate::refresh() {
  ++refreshes_;
  co_await ask_until_known();
  --refreshes_;
}

asio::awaitable<void> CycleEstimate::ask_until_known() {
  asked_at_ = steady_clock::now();
  asio::steady_timer pause{gateways_.executor()};
  for (int attempt = 0; attempt < refresh_attempts; ++attempt) {
    std::optional<Cycles> cycles = co_await ask_best_informed();
    if (!cycles) co_return;
    if (cycles->by_turbine.front() != Cycle{}) {
      reported_ = std::move(*cycles);
      reported_at_ = steady_clock::now();
      co_return;
    }
    gateways_.demote_best();  // that gateway has had no report from the array yet
    pause.expires_after(cycles->length * limits::report_period_cycles);
    co_await pause.async_wait(asio::use_awaitable);
  }
}

// A gateway that is cut off from units still answers. So the others are asked too, and the one that
// hears the most is left as the first choice.
asio::awaitable<std::optional<Cycles>> CycleEstimate::ask_best_informed() {
  std::size_t fewest_unheard = SIZE_MAX;
  for (std::size_t asked = 1;; ++asked) {
    const Reply reply = co_await gateways_.ask("GET", "/api/v1/cycles", {}, hedged(cycle_length()));
    std::optional<Cycles> cycles = cycles_from(reply.body);
    if (!cycles || cycles->unheard.empty()) co_return cycles;
    fewest_unheard = std::min(fewest_unheard, cycles->unheard.size());
    const bool is_best = asked >= gateways_.size() && cycles->unheard.size() == fewest_unheard;
    if (is_best || asked == 2 * gateways_.size()) co_return cycles;
    gateways_.demote_best();
  }
}

bool CycleEstimate::is_fresh() const {
  return !reported_.by_turbine.empty() && steady_clock::now() - reported_at_ < estimate_stale_after;
}

}  // namespace tidal::gateway
