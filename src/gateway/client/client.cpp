#include "gateway/client/client.hpp"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>

#include "core/unit/setpoint_state.hpp"
#include "gateway/client/cycle_estimate.hpp"
#include "gateway/client/submit.hpp"
#include "gateway/json/requests.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
using asio::awaitable;

constexpr std::int64_t drain_patience_cycles = 400;  // as long as a gateway can take over a host
// A gateway changes 32 units at a time, and gives each three hundred cycles for each change.
constexpr std::int64_t reconfiguration_patience_cycles = 12'000;
constexpr Duration send_patience = 15s;  // for a queue of passwords, and two disks

// A unit says that a stop has expired only when it has a majority again, so one is usually enough.
constexpr int stop_reissues = 2;

std::string move_order(std::optional<HostId> host) {
  return host ? R"({"host":)" + std::to_string(*host) + '}' : "{}";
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

// The client's thread, and the calls that run on it.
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

  awaitable<Reply> ask(std::string method, std::string path, std::string body) {
    co_return co_await doors_.ask(std::move(method), std::move(path), std::move(body),
                                  usual_pace(cycles_.cycle_length()));
  }

  // This must not go to two gateways at once, so a harmless call first finds one that is awake.
  awaitable<Reply> send(std::string method, std::string path, std::string body) {
    co_await ask("GET", "/healthz", {});
    co_return co_await doors_.ask(std::move(method), std::move(path), std::move(body),
                                  one_at_a_time(send_patience));
  }

  awaitable<Result> submit(Submission submission) {
    Result result = co_await issue(submission);
    for (int left = is_stop(submission.change) ? stop_reissues : 0; left > 0; --left) {
      co_await reissue_where_expired(result);
    }
    co_return result;
  }

  awaitable<Reply> set_drained(HostId host, bool drained) {
    const Cycles now = co_await cycles_.current();
    std::string path = "/api/v1/hosts/" + std::to_string(host) + (drained ? "/drain" : "/undrain");
    co_return co_await doors_.ask("POST", std::move(path), "{}",
                                  one_at_a_time(now.length * drain_patience_cycles));
  }

  awaitable<Reply> reconfigure(std::string path, std::string body) {
    co_await ask("GET", "/healthz", {});
    const Duration patience = cycles_.cycle_length() * reconfiguration_patience_cycles;
    co_return co_await doors_.ask("POST", std::move(path), std::move(body),
                                  one_at_a_time(patience));
  }

  awaitable<void> reform(TurbineId turbine) {
    const std::string path = turbine_path(turbine);
    const Reply reply = co_await ask("GET", path, {});
    if (const std::optional<Version> seen = held_version_from(reply.body)) {
      co_await ask("POST", path + "/reform", to_json(*seen));
    }
  }

 private:
  awaitable<Result> issue(Submission submission) {
    const std::vector<TurbineId>& turbines = submission.turbines;
    const TurbineId highest = turbines.empty() ? 0 : std::ranges::max(turbines);
    Cycles now = co_await cycles_.current(highest);
    co_return co_await submit_through(doors_, std::move(submission), std::move(now));
  }

  // What has expired never applies, through any gateway, so a new id cannot apply it twice.
  awaitable<void> reissue_where_expired(Result& result) {
    Submission again{.change = result.change};
    for (const TurbineResult& one : result.turbines) {
      if (one.has_expired()) again.turbines.push_back(one.turbine);
    }
    if (again.turbines.empty()) co_return;
    const Result later = co_await issue(std::move(again));
    auto next = later.turbines.begin();
    for (TurbineResult& one : result.turbines) {
      if (!one.has_expired() || next == later.turbines.end()) continue;
      one = *next++;
      one.reissued_as = later.id;
    }
  }

  asio::thread_pool thread_{1};
  Doors doors_;
  CycleEstimate cycles_{doors_};
};

Client::Client(const Access& access, std::size_t preferred)
    : engine_(std::make_unique<Engine>(access, preferred)) {}

Client::~Client() = default;

void Client::submit(Submission submission, std::function<void(Result)> done) {
  engine_->start(engine_->submit(std::move(submission)), passing_to(std::move(done)));
}

void Client::get(std::string path, std::function<void(Reply)> done) {
  engine_->start(engine_->ask("GET", std::move(path), {}), passing_to(std::move(done)));
}

void Client::set_drained(HostId host, bool drained, std::function<void(Reply)> done) {
  engine_->start(engine_->set_drained(host, drained), passing_to(std::move(done)));
}

Reply Client::set_drained(HostId host, bool drained) {
  return engine_->start(engine_->set_drained(host, drained), asio::use_future).get();
}

void Client::reconfigure(std::string path, std::string json, std::function<void(Reply)> done) {
  engine_->start(engine_->reconfigure(std::move(path), std::move(json)),
                 passing_to(std::move(done)));
}

Reply Client::reconfigure(std::string path, std::string json) {
  return engine_->start(engine_->reconfigure(std::move(path), std::move(json)), asio::use_future)
      .get();
}

void Client::move_places(HostId host, std::function<void(Reply)> done) {
  reconfigure(move_path, move_order(host), std::move(done));
}

Reply Client::move_places(std::optional<HostId> host) {
  return reconfigure(move_path, move_order(host));
}

void Client::reform(TurbineId turbine) { engine_->start(engine_->reform(turbine), asio::detached); }

Result Client::submit(Submission submission) {
  return engine_->start(engine_->submit(std::move(submission)), asio::use_future).get();
}

Reply Client::get(std::string path) {
  return engine_->start(engine_->ask("GET", std::move(path), {}), asio::use_future).get();
}

Reply Client::post(std::string path, std::string json) {
  return engine_->start(engine_->ask("POST", std::move(path), std::move(json)), asio::use_future)
      .get();
}

Reply Client::send(std::string method, std::string path, std::string json) {
  return engine_
      ->start(engine_->send(std::move(method), std::move(path), std::move(json)), asio::use_future)
      .get();
}

std::optional<Summary> Client::summary() { return summary_from(get(summary_path).body); }

std::vector<Latch> Client::latches() { return latches_from(get(status_path).body); }

}  // namespace tidal::gateway
