#include "gateway/client/client.hpp"

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>

#include "gateway/client/doors.hpp"
#include "gateway/json/requests.hpp"
#include "gateway/json/results.hpp"
#include "gateway/json/status.hpp"
#include "os/entropy.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
using asio::awaitable;
using Clock = std::chrono::steady_clock;

// A sound gateway answers for one turbine within the head start, and takes longer for many.
constexpr std::int64_t head_start_cycles = 3;
constexpr std::int64_t turbines_per_further_cycle = 25;
constexpr std::int64_t longest_head_start_cycles = lifetime_cycles / 2;
constexpr std::int64_t patience_cycles = 250;        // as long as a gateway can take
constexpr std::int64_t drain_patience_cycles = 400;  // likewise, to drain a host

constexpr Duration send_patience = 15s;  // for a queue of passwords, and two disks

constexpr Duration cycles_refreshed_after = 500ms;
constexpr Duration cycles_trusted_for = 2s;
constexpr int cycles_attempts = 5;  // a report period apart, for gateways that have just started

Result same_for_all(const std::vector<TurbineId>& turbines, const Label& label,
                    RequestOutcome outcome, Reason reason) {
  Result result{label.id};
  for (const TurbineId turbine : turbines) result.turbines.push_back({turbine, outcome, reason});
  for (std::size_t place = 0; place < label.expiries.size(); ++place) {
    result.turbines[place].expiry = label.expiries[place];
  }
  return result;
}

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
  if (submission.change.release_stop) return patience_cycles;
  const std::int64_t wait = std::max(submission.start, now) - now;
  return wait +
         std::min(head_start_cycles + std::ssize(submission.turbines) / turbines_per_further_cycle,
                  longest_head_start_cycles);
}

// A gateway that refuses on its own word believes that no other has been asked.
void doubt_refusals(Result& result) {
  for (TurbineResult& one : result.turbines) {
    if (one.outcome == RequestOutcome::refused && one.reason != Reason::expired &&
        one.reason != Reason::conflict && one.reason != Reason::out_of_range) {
      one.outcome = RequestOutcome::unknown;
    }
  }
}

// Hands a finished coroutine's value to `done`. Only a bug can make one throw.
template <typename T>
auto passing_to(std::function<void(T)> done) {
  return [done = std::move(done)](const std::exception_ptr& failure, T value) {
    if (failure) std::rethrow_exception(failure);
    done(std::move(value));
  };
}

}  // namespace

class Client::Engine {
 public:
  Engine(const Access& access, std::size_t preferred)
      : doors_(thread_.get_executor(), access, preferred) {}
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  ~Engine() { thread_.join(); }

  auto start(auto task, auto completion) {
    return asio::co_spawn(thread_, std::move(task), std::move(completion));
  }

  awaitable<Reply> call(std::string path, std::string body,
                        std::int64_t head_start = head_start_cycles,
                        std::int64_t patience = patience_cycles, std::string method = {}) {
    Reply last;
    Inquiry call{std::move(path), body, body, span(head_start), span(patience)};
    if (!method.empty()) call.method = std::move(method);
    call.settles = [&, is_read = call.method == "GET"](Reply reply, bool /*alone*/) {
      if (reply.status != 0 || last.status == 0) last = std::move(reply);
      // Each gateway keeps its own recordings, so what one lacks another may have.
      if (is_read && HttpStatus{last.status} == HttpStatus::not_found) return false;
      return last.status != 0 && HttpStatus{last.status} != HttpStatus::service_unavailable;
    };
    co_await doors_.make(std::move(call));
    co_return last;
  }

  // This must not go to two gateways at once, so a harmless call first finds one that is awake.
  awaitable<Reply> send(std::string method, std::string path, std::string body) {
    co_await call("/healthz", {});
    const std::int64_t patience = send_patience / cycles_.length;
    co_return co_await call(std::move(path), std::move(body), patience, patience,
                            std::move(method));
  }

  awaitable<Result> submit(Submission submission) {
    const std::vector<Cycle> cycles = co_await current_cycles();
    const std::vector<TurbineId>& turbines = submission.turbines;
    Label& label = submission.label.emplace(Label{RequestId{os::random_bits()}});
    if (turbines.empty() || std::ranges::max(turbines) >= cycles.size()) {
      const Reason reason = cycles.empty() ? Reason::no_gateway : Reason::out_of_range;
      co_return same_for_all(turbines, label, RequestOutcome::refused, reason);
    }
    label.expiries = expiries_for(turbines, cycles);
    submission.start = start_for(submission, cycles);

    Inquiry call{.path = "/api/v1/" + std::string{action_of(submission.change)},
                 .repeat_body = to_json(submission),
                 .head_start = span(head_start_of(submission, common_cycle(submission, cycles))),
                 .patience = span(patience_cycles)};
    label.first_attempt = true;
    call.body = to_json(submission);

    std::optional<Result> best;
    call.settles = [&](const Reply& reply, bool alone) {
      std::optional<Result> result = result_from(reply.body);
      if (const Reason reason = reason_in(reply); !result && alone && reason != Reason::none) {
        result = same_for_all(turbines, label, RequestOutcome::refused, reason);
      }
      if (!result) return false;
      result->change = submission.change;
      if (!alone) doubt_refusals(*result);
      const std::size_t unknown = result->count(RequestOutcome::unknown);
      if (!best || unknown < best->count(RequestOutcome::unknown)) best = std::move(result);
      return unknown == 0;
    };
    co_await doors_.make(std::move(call));
    co_return best ? std::move(*best)
                   : same_for_all(turbines, label, RequestOutcome::unknown, Reason::no_gateway);
  }

  awaitable<Reply> set_drained(HostId host, bool drained) {
    co_await current_cycles();  // for their length
    std::string path = "/api/v1/hosts/" + std::to_string(host) + (drained ? "/drain" : "/undrain");
    co_return co_await call(std::move(path), "{}", drain_patience_cycles, drain_patience_cycles);
  }

  awaitable<void> reform(TurbineId turbine) {
    const std::string path = turbine_path(turbine);
    const Reply reply = co_await call(path, {});
    if (const std::optional<Version> seen = held_version_from(reply.body)) {
      co_await call(path + "/reform", to_json(*seen));
    }
  }

 private:
  [[nodiscard]] Duration span(std::int64_t cycles) const { return cycles_.length * cycles; }

  // Empty if no gateway can tell. A busy client renews its estimate without waiting for it.
  awaitable<std::vector<Cycle>> current_cycles() {
    if (!knows_cycles()) {
      co_await learn_cycles();
    } else if (Clock::now() - cycles_asked_ > cycles_refreshed_after) {
      start(learn_cycles(), asio::detached);
    }
    std::vector<Cycle> cycles;
    if (knows_cycles()) cycles = cycles_.by_turbine;
    const std::int64_t elapsed = (Clock::now() - cycles_told_) / cycles_.length;
    for (Cycle& cycle : cycles) cycle = cycle + elapsed;
    co_return cycles;
  }

  [[nodiscard]] bool knows_cycles() const {
    return !cycles_.by_turbine.empty() && Clock::now() - cycles_told_ < cycles_trusted_for;
  }

  awaitable<void> learn_cycles() {
    cycles_asked_ = Clock::now();
    asio::steady_timer pause{thread_};
    for (int attempt = 0; attempt < cycles_attempts; ++attempt) {
      const Reply reply = co_await call("/api/v1/cycles", {});
      std::optional<Cycles> cycles = cycles_from(reply.body);
      if (!cycles) co_return;
      if (cycles->by_turbine.front() != Cycle{}) {
        cycles_ = std::move(*cycles);
        cycles_told_ = Clock::now();
        co_return;
      }
      doors_.shun_best();
      pause.expires_after(cycles->length * limits::report_period_cycles);
      co_await pause.async_wait(asio::use_awaitable);
    }
  }

  asio::thread_pool thread_{1};
  Doors doors_;
  Cycles cycles_{.length = Timing{}.cycle};
  Clock::time_point cycles_told_;
  Clock::time_point cycles_asked_;
};

Client::Client(const Access& access, std::size_t preferred)
    : engine_(std::make_unique<Engine>(access, preferred)) {}

Client::~Client() = default;

void Client::submit(Submission submission, std::function<void(Result)> done) {
  engine_->start(engine_->submit(std::move(submission)), passing_to(std::move(done)));
}

void Client::get(std::string path, std::function<void(Reply)> done) {
  engine_->start(engine_->call(std::move(path), {}), passing_to(std::move(done)));
}

void Client::set_drained(HostId host, bool drained, std::function<void(Reply)> done) {
  engine_->start(engine_->set_drained(host, drained), passing_to(std::move(done)));
}

Reply Client::set_drained(HostId host, bool drained) {
  return engine_->start(engine_->set_drained(host, drained), asio::use_future).get();
}

void Client::reform(TurbineId turbine) { engine_->start(engine_->reform(turbine), asio::detached); }

Result Client::submit(Submission submission) {
  return engine_->start(engine_->submit(std::move(submission)), asio::use_future).get();
}

Reply Client::get(std::string path) { return post(std::move(path), {}); }

Reply Client::post(std::string path, std::string json) {
  return engine_->start(engine_->call(std::move(path), std::move(json)), asio::use_future).get();
}

Reply Client::send(std::string method, std::string path, std::string json) {
  return engine_
      ->start(engine_->send(std::move(method), std::move(path), std::move(json)), asio::use_future)
      .get();
}

std::optional<Summary> Client::summary() { return summary_from(get(summary_path).body); }

std::vector<Latch> Client::latches() { return latches_from(get(status_path).body); }

}  // namespace tidal::gateway
