#include "gateway/client/doors.hpp"

#include <algorithm>
#include <boost/asio/bind_cancellation_slot.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "gateway/json/problem.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
using Clock = std::chrono::steady_clock;

constexpr Duration shunned_for = 2s;

}  // namespace

struct Doors::Race {
  Inquiry call;
  asio::steady_timer bell;  // cancelled whenever an attempt ends
  std::deque<asio::cancellation_signal> attempts;
  std::size_t in_flight = 0;
  bool settled = false;

  asio::awaitable<void> wait_until(Clock::time_point time) {
    boost::system::error_code rung;
    bell.expires_at(time);
    co_await bell.async_wait(asio::redirect_error(asio::use_awaitable, rung));
  }
};

Doors::Doors(const asio::any_io_executor& executor, const Access& access, std::size_t preferred)
    : executor_(executor) {
  const std::size_t count = access.gateways.size();
  if (count == 0) throw InputError("no gateway is named; give the URL of at least one");
  for (std::size_t place = 0; place < count; ++place) {
    doors_.push_back({{executor, access.gateways[(preferred + place) % count], access}});
  }
}

asio::awaitable<void> Doors::make(Inquiry call) {
  Race race{std::move(call), asio::steady_timer{executor_}};
  while (!race.settled && race.attempts.size() < doors_.size()) {
    Door& door = best();
    attempt(door, race);
    if (race.attempts.size() == doors_.size()) break;
    co_await race.wait_until(Clock::now() + race.call.pace.head_start);
    if (!race.settled) door.shun();
  }
  while (!race.settled && race.in_flight > 0) co_await race.wait_until(Clock::time_point::max());

  if (race.settled) {
    for (auto& signal : race.attempts) signal.emit(asio::cancellation_type::terminal);
  } else {
    attempt(best(), race);  // a gateway that has restarted fails once, on its old connection
  }
  while (race.in_flight > 0) co_await race.wait_until(Clock::time_point::max());
}

asio::awaitable<Reply> Doors::ask(std::string method, std::string path, std::string body,
                                  Pace pace) {
  Reply last;
  Inquiry call{std::move(method), std::move(path), body, body, pace};
  call.settles = [&, is_read = call.method == "GET"](Reply reply, bool /*alone*/) {
    if (reply.status != 0 || last.status == 0) last = std::move(reply);
    // Each gateway keeps its own recordings, so what one lacks another may have.
    if (is_read && HttpStatus{last.status} == HttpStatus::not_found) return false;
    return last.status != 0 && HttpStatus{last.status} != HttpStatus::service_unavailable;
  };
  co_await make(std::move(call));
  co_return last;
}

void Doors::Door::shun() { shunned_until = Clock::now() + shunned_for; }

// The first that is not shunned, or else the one that has been for longest.
Doors::Door& Doors::best() {
  const auto now = Clock::now();
  return *std::ranges::min_element(
      doors_, {}, [&](const Door& door) { return std::max(door.shunned_until, now); });
}

void Doors::attempt(Door& door, Race& race) {
  const auto hear = [&door, &race](const std::exception_ptr& /*if cancelled*/, Reply reply) {
    --race.in_flight;
    race.bell.cancel();
    if (race.settled) return;
    race.settled = race.call.settles(std::move(reply), race.attempts.size() == 1);
    door.shunned_until = {};
    if (!race.settled) door.shun();
  };
  const Inquiry& call = race.call;
  const std::string& body = race.attempts.empty() ? call.body : call.repeat_body;
  ++race.in_flight;
  asio::co_spawn(executor_,
                 door.connections.exchange(call.method, call.path, body, call.pace.patience),
                 asio::bind_cancellation_slot(race.attempts.emplace_back().slot(), hear));
}

}  // namespace tidal::gateway
