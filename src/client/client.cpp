#include "client/client.hpp"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "client/submit.hpp"
#include "client/terminal.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/orders/json.hpp"
#include "os/clocks.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
using asio::awaitable;

constexpr const char* move_path = "/api/v1/places/move";
constexpr const char* format_path = "/api/v1/format";

constexpr std::int64_t drain_timeout_cycles = 400;  // the longest that a gateway spends on a drain
// A spare may first have to end its candidates for another host, and then wait for its turn.
constexpr Duration move_patience = 4s;
// A replica that returns may first have to start its library.
constexpr Duration return_patience = 14s;
// A gateway reconfigures 32 units at a time, and allows 300 cycles for each change.
constexpr std::int64_t reconfiguration_timeout_cycles = 12'000;
constexpr Duration send_timeout = 15s;  // enough to wait for a password's hash, and for two disks

// How long a gateway has to say which units it hears.
constexpr Duration survey_timeout = 500ms;
// A gateway that is cut off may well answer sooner than the chosen one, which was just seen alive.
constexpr Duration hedge_delay_after_choice = 2s;

// With none named, all count. A turbine that the gateway has yet to learn of is unheard.
std::optional<std::size_t> unheard_in(const std::vector<TurbineId>& named, const Reply& reply) {
  const std::optional<Cycles> cycles = cycles_from(reply.body);
  if (!cycles) return std::nullopt;
  if (named.empty()) return cycles->unheard.size();
  return std::ranges::count_if(named, [&](TurbineId turbine) {
    return turbine >= cycles->by_turbine.size() || std::ranges::count(cycles->unheard, turbine) > 0;
  });
}

auto weight_of_failure(const Reply& reply) {
  const bool is_passing = HttpStatus{reply.status} == HttpStatus::service_unavailable;
  return std::tuple{reply.may_have_been_read, reply.status != 0, !is_passing};
}

std::string move_body(std::optional<HostId> host) {
  return host ? fmt::format(R"({{"host":{}}})", *host) : "{}";
}

std::string format_body(Format format) { return fmt::format(R"({{"format":{}}})", format); }

}  // namespace

Access read_access(const std::filesystem::path& file) {
  std::ifstream stream{file};
  if (!stream) {
    throw InputError(
        fmt::format("cannot read {}; start an array with `tidal up --dir {}`, or name one with "
                    "--dir or --gateway",
                    file.string(), shell_word(file.parent_path())));
  }
  try {
    const auto access = nlohmann::json::parse(stream);
    const std::string authority = access.value("authority", "");
    return {access.at("gateways"), access.at("token"),
            authority.empty() ? "" : file.parent_path() / authority};
  } catch (const std::exception&) {
    throw InputError(fmt::format(R"({} must be JSON like {{"gateways": [URL], "token": TOKEN}})",
                                 file.string()));
  }
}

bool leaves_open(const Reply& failure) {
  if (HttpStatus{failure.status} != HttpStatus::service_unavailable) return failure.status >= 500;
  return !nlohmann::json::parse(failure.body, nullptr, false).contains("from");
}

std::string body_of(Reply reply) {
  if (reply.may_have_been_read && reply.status == 0) {
    throw std::runtime_error(
        fmt::format("unknown: no answer came, so a change may have been made; look before you "
                    "repeat it ({})",
                    reply.body));
  }
  if (reply.status == 0) throw std::runtime_error("no gateway answers; " + reply.body);
  const HttpStatus status{reply.status};
  if (status == HttpStatus::ok || status == HttpStatus::created) return std::move(reply.body);
  if (status == HttpStatus::unauthorized) {
    throw InputError(
        "the gateway refuses the token; `tidal login NAME` again, or `tidal logout` to use the one "
        "in "
        "the array's access.json");
  }
  if (is_from_older_build(reply)) {
    throw std::runtime_error("the gateways that answer are of a build without this; upgrade them");
  }
  // The command line sends only the fields that its own build knows.
  const bool is_older = !nlohmann::json::parse(reply.body, nullptr, false).contains("from");
  if (status == HttpStatus::bad_request && is_older &&
      reply.body.find(" is unknown; use ") != std::string::npos) {
    throw InputError(
        fmt::format("the gateway is of an older build, which lacks one of these flags; name an "
                    "upgraded one with --gateway, or use the tidal of its build ({})",
                    detail_of(reply.body)));
  }
  if (status == HttpStatus::too_many_requests || status >= HttpStatus::service_unavailable) {
    throw std::runtime_error(detail_of(reply.body));
  }
  throw InputError(detail_of(reply.body));
}

// The client's thread, and its calls as coroutines that run on that thread.
class Client::Impl {
 public:
  Impl(const Access& access, std::size_t preferred)
      : gateways_(thread_.get_executor(), access, preferred), place_(access.place) {}
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;
  ~Impl() { thread_.join(); }

  template <typename T>
  T wait_for(awaitable<T> call) {
    return asio::co_spawn(thread_, std::move(call), asio::use_future).get();
  }

  [[nodiscard]] std::string hand_back_path() const {
    return place_.empty() ? move_path : fmt::format("{}?place={}", move_path, place_);
  }

  // Only a bug can make a call throw.
  template <typename T>
  void start(
      awaitable<T> call, std::function<void(T)> done = [](const T&) {}) {
    asio::co_spawn(thread_, std::move(call),
                   [done = std::move(done)](const std::exception_ptr& failure, T value) {
                     if (failure) std::rethrow_exception(failure);
                     done(std::move(value));
                   });
  }

  awaitable<Reply> ask(std::string method, std::string path, std::string body,
                       Duration least_timeout = {}) {
    CallTimeouts timeouts = hedged(cycles_.cycle_length());
    timeouts.attempt = std::max(timeouts.attempt, least_timeout);
    if (has_chosen_) timeouts.hedge_delay = hedge_delay_after_choice;
    co_return co_await gateways_.ask(std::move(method), std::move(path), std::move(body), timeouts);
  }

  awaitable<void> prefer_best_informed(std::vector<TurbineId> named) {
    if (gateways_.size() == 1) co_return;
    const CallTimeouts timeouts{hedged(cycles_.cycle_length()).hedge_delay, survey_timeout};
    const GatewayPool::CostOfReply cost_of = std::bind_front(unheard_in, std::move(named));
    has_chosen_ = co_await gateways_.prefer_cheapest("/api/v1/cycles", timeouts, cost_of);
  }

  // This call must not go to two gateways at once, so a harmless one first finds a live gateway.
  awaitable<Reply> send(std::string method, std::string path, std::string body) {
    co_await ask("GET", "/healthz", {});
    if (method == "GET") {
      co_return co_await gateways_.ask("GET", std::move(path), {}, one_at_a_time(send_timeout));
    }
    co_return co_await gateways_.send_once(std::move(method), std::move(path), std::move(body),
                                           send_timeout);
  }

  awaitable<std::optional<Reply>> post_to_next(std::string path, std::string body,
                                               GatewayPool::Tried& tried) {
    if (tried.empty()) co_await ask("GET", "/healthz", {});
    co_return co_await gateways_.post_to_next(std::move(path), std::move(body), tried,
                                              survey_timeout, send_timeout);
  }

  awaitable<Result> submit(Submission submission) {
    return submit_through(gateways_, cycles_, std::move(submission));
  }

  awaitable<Reply> set_drained(HostId host, bool drained, DrainOptions options) {
    const Cycles now = co_await cycles_.current();
    std::string path =
        fmt::format("{}/{}/{}?place={}{}{}", hosts_path, host, drained ? "drain" : "undrain",
                    place_, options.force ? "&force=1" : "", options.in_place ? "&in_place=1" : "");
    co_return co_await gateways_.ask("POST", std::move(path), "{}",
                                     one_at_a_time(now.length * drain_timeout_cycles));
  }

  awaitable<Reply> reconfigure(std::string path, std::string body) {
    co_await ask("GET", "/healthz", {});
    const Duration timeout = cycles_.cycle_length() * reconfiguration_timeout_cycles;
    co_return co_await gateways_.ask("POST", std::move(path), std::move(body),
                                     one_at_a_time(timeout));
  }

  awaitable<Reply> force_cold_start(TurbineId turbine) {
    const std::string path = turbine_path(turbine);
    const Reply status = co_await ask("GET", path, {});
    const std::optional<Version> seen = blocked_version_from(status.body);
    if (!seen) co_return status;
    co_return co_await ask("POST", path + "/reform", to_json(*seen));
  }

 private:
  asio::thread_pool thread_{1};
  GatewayPool gateways_;
  std::string place_;
  CycleEstimate cycles_{gateways_};
  bool has_chosen_ = false;
};

Client::Client(const Access& access, std::size_t preferred)
    : impl_(std::make_unique<Impl>(access, preferred)) {}

Client::Client(const Access& access, BestInformed /*tag*/) : Client(access) {
  prefer_best_informed();
}

Client::~Client() = default;

Reply Client::get(std::string path) {
  return impl_->wait_for(impl_->ask("GET", std::move(path), {}));
}

Reply Client::get_from_disk(std::string path) {
  return impl_->wait_for(impl_->ask("GET", std::move(path), {}, send_timeout));
}

Reply Client::post(std::string path, std::string json) {
  return impl_->wait_for(impl_->ask("POST", std::move(path), std::move(json)));
}

std::optional<Summary> Client::summary() { return summary_from(get(summary_path).body); }

std::vector<Latch> Client::latches() { return latches_from(get(status_path).body); }

Result Client::submit(Submission submission) {
  return impl_->wait_for(impl_->submit(std::move(submission)));
}

Reply Client::send(std::string method, std::string path, std::string json) {
  return impl_->wait_for(impl_->send(std::move(method), std::move(path), std::move(json)));
}

Reply Client::post_in_turn(const std::string& path, const std::string& json,
                           const std::function<bool(const Reply&)>& is_result) {
  GatewayPool::Tried tried;
  Reply known;
  while (auto reply = impl_->wait_for(impl_->post_to_next(path, json, tried))) {
    if (is_result(*reply)) {
      reply->may_have_been_read |= known.may_have_been_read;
      return *reply;
    }
    reply->may_have_been_read |= leaves_open(*reply);
    if (weight_of_failure(*reply) >= weight_of_failure(known)) known = std::move(*reply);
  }
  return known;
}

void Client::prefer_best_informed(std::vector<TurbineId> named) {
  impl_->wait_for(impl_->prefer_best_informed(std::move(named)));
}

int replicas_yet_to_move(const Reply& reply) {
  const auto answer = nlohmann::json::parse(reply.body, nullptr, /*allow_exceptions=*/false);
  return answer.is_object() ? answer.value("moving", 0) : 0;
}

Reply Client::set_drained(HostId host, bool drained, DrainOptions options) {
  int fewest = INT_MAX;
  for (TrueTime progress;; options.force = false) {
    Reply reply = impl_->wait_for(impl_->set_drained(host, drained, options));
    const int moving = replicas_yet_to_move(reply);
    if (moving < fewest) progress = os::true_now();
    fewest = std::min(fewest, moving);
    if (moving == 0 || os::true_now() - progress >= (drained ? move_patience : return_patience))
      return reply;
  }
}

Reply Client::reconfigure(std::string path, std::string json) {
  return impl_->wait_for(impl_->reconfigure(std::move(path), std::move(json)));
}

Reply Client::move_replicas(std::optional<HostId> host) {
  return reconfigure(impl_->hand_back_path(), move_body(host));
}

Reply Client::move_replicas_of_stage() {
  return reconfigure(std::string{move_path} + "?stage=1", move_body(std::nullopt));
}

Reply Client::raise_format(Format format) { return reconfigure(format_path, format_body(format)); }

void Client::get(std::string path, std::function<void(Reply)> done) {
  impl_->start(impl_->ask("GET", std::move(path), {}), std::move(done));
}

void Client::send(std::string method, std::string path, std::string json,
                  std::function<void(Reply)> done) {
  impl_->start(impl_->send(std::move(method), std::move(path), std::move(json)), std::move(done));
}

void Client::submit(Submission submission, std::function<void(Result)> done) {
  impl_->start(impl_->submit(std::move(submission)), std::move(done));
}

void Client::start_post(std::string path, std::string json, std::function<void(Reply)> done) {
  impl_->start(impl_->send("POST", std::move(path), std::move(json)), std::move(done));
}

void Client::start_set_drained(HostId host, bool drained, DrainOptions options) {
  impl_->start(impl_->set_drained(host, drained, options));
}

void Client::start_reconfigure(std::string path, std::string json) {
  impl_->start(impl_->reconfigure(std::move(path), std::move(json)));
}

void Client::start_move_replicas(HostId host) {
  start_reconfigure(impl_->hand_back_path(), move_body(host));
}

void Client::start_raise_format(Format format) {
  start_reconfigure(format_path, format_body(format));
}

void Client::start_force_cold_start(TurbineId turbine) {
  impl_->start(impl_->force_cold_start(turbine));
}

}  // namespace tidal::gateway
