#include "gateway/client/cycle_estimate.hpp"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;

constexpr Duration renewed_after = 500ms;
constexpr Duration trusted_for = 2s;
constexpr int most_attempts = 5;  // a report period apart, for gateways that have just started

}  // namespace

asio::awaitable<Cycles> CycleEstimate::current(TurbineId up_to) {
  if (!is_trusted() || up_to >= told_.by_turbine.size()) {
    co_await renew();
  } else if (Clock::now() - asked_at_ > renewed_after) {
    asio::co_spawn(doors_.executor(), renew(), asio::detached);
  }
  Cycles now = told_;
  if (!is_trusted()) now.by_turbine.clear();
  const std::int64_t elapsed = (Clock::now() - told_at_) / told_.length;
  for (Cycle& cycle : now.by_turbine) cycle = cycle + elapsed;
  co_return now;
}

asio::awaitable<void> CycleEstimate::renew() {
  asked_at_ = Clock::now();
  asio::steady_timer pause{doors_.executor()};
  for (int attempt = 0; attempt < most_attempts; ++attempt) {
    const Reply reply = co_await doors_.ask("GET", "/api/v1/cycles", {}, usual_pace(told_.length));
    std::optional<Cycles> cycles = cycles_from(reply.body);
    if (!cycles) co_return;
    if (cycles->by_turbine.front() != Cycle{}) {
      told_ = std::move(*cycles);
      told_at_ = Clock::now();
      co_return;
    }
    doors_.shun_best();  // it has yet to hear the array
    pause.expires_after(cycles->length * limits::report_period_cycles);
    co_await pause.async_wait(asio::use_awaitable);
  }
}

bool CycleEstimate::is_trusted() const {
  return !told_.by_turbine.empty() && Clock::now() - told_at_ < trusted_for;
}

}  // namespace tidal::gateway
