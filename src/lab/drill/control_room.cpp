#include "lab/drill/control_room.hpp"

#include <algorithm>

#include "gateway/json/laws.hpp"
#include "os/true_clock.hpp"

namespace tidal::lab {
namespace {

constexpr Duration look_period = 100ms;

// False if it was told to stop first.
bool wait_until(const std::stop_token& stop, TrueTime time) {
  while (!stop.stop_requested() && os::true_now() < time) {
    os::sleep_until(std::min(time, os::true_now() + look_period));
  }
  return !stop.stop_requested();
}

}  // namespace

ControlRoom::ControlRoom(const Scenario& scenario, const gateway::Access& access, Logbook& logbook,
                         Acknowledgements& acknowledgements)
    : logbook_(logbook),
      acknowledgements_(acknowledgements),
      shift_(full_size(scenario).turbines),
      served_(array_config(scenario).turbines_in_service()) {
  const Operators& operators = scenario.operators;
  // Even a scenario without operators needs someone to curtail and restart.
  while (clients_.size() < std::max<std::size_t>(operators.count, 1)) {
    clients_.emplace_back(access, clients_.size());
  }

  if (const double hz = operators.watch_hz * operators.count; hz > 0) {
    watcher_ = std::jthread{[this, hz](const std::stop_token& stop) { watch(stop, hz); }};
  }
  if (operators.auto_restarts > 0) {
    restarter_ = std::jthread{[this, operators](const std::stop_token& stop) {
      look_for_stops(stop, AutoRestart{operators});
    }};
  }
}

void ControlRoom::request(OperatorRequest request) {
  std::unique_lock lock{shift_mutex_};
  std::erase_if(request.turbines, [this](TurbineId turbine) {
    return !std::ranges::binary_search(served_, turbine);
  });
  if (request.turbines.empty()) return;
  const gateway::Submission submission = shift_.submission_for(request);
  lock.unlock();
  clients_[request.sender].submit(submission, [this, request, submission, sent = os::true_now()](
                                                  const gateway::Result& result) {
    conclude(request, submission, sent, result);
  });
}

void ControlRoom::restart(TurbineId turbine) {
  request({.due = os::true_now(),
           .sender = static_cast<std::uint16_t>(turbine % clients_.size()),
           .turbines = {turbine},
           .change = {.release_stop = gateway::the_latched_stop}});
}

void ControlRoom::reform(TurbineId turbine) {
  clients_[turbine % clients_.size()].start_force_cold_start(turbine);
}

void ControlRoom::set_drained(HostId host, bool drained) {
  clients_[host % clients_.size()].start_set_drained(host, drained);
}

void ControlRoom::hand_back(HostId host) {
  clients_[host % clients_.size()].start_move_replicas(host);
}

void ControlRoom::serve_only(std::vector<TurbineId> turbines) {
  const std::scoped_lock lock{shift_mutex_};
  served_ = std::move(turbines);
}

void ControlRoom::set_law(const std::vector<TurbineId>& turbines, std::string_view law) {
  clients_.front().start_reconfigure(gateway::law_switch_path,
                                     to_json(gateway::LawSwitch{turbines, std::string{law}}));
}

void ControlRoom::raise_format() { clients_.front().start_raise_format(newest_format); }

Views ControlRoom::finish() {
  watcher_ = {};
  restarter_ = {};
  clients_.clear();
  return {views_asked_, views_served_};
}

void ControlRoom::conclude(const OperatorRequest& request, const gateway::Submission& submission,
                           TrueTime sent, const gateway::Result& result) {
  const TrueTime answered = os::true_now();
  std::unique_lock lock{shift_mutex_};
  const std::vector<Requested> records = shift_.conclude(request, submission, sent, result);
  lock.unlock();
  for (std::size_t place = 0; place < records.size(); ++place) {
    const gateway::TurbineResult& each = result.turbines[place];
    if (each.reason == gateway::Reason::not_stopped) continue;  // there was nothing to restart
    if (each.outcome == RequestOutcome::saved) acknowledgements_.add(each.turbine);
    logbook_.add({answered, NodeId::turbine(each.turbine), records[place]});
  }
}

// The operators take turns, evenly spaced, whether or not earlier views have come.
void ControlRoom::watch(const std::stop_token& stop, double hz) {
  const auto spacing = std::chrono::duration_cast<Duration>(1.0s / hz);
  const auto count_if_served = [this](const gateway::Reply& reply) {
    if (reply.status == 200) ++views_served_;
  };
  for (TrueTime due = os::true_now(); wait_until(stop, due); due += spacing) {
    clients_[views_asked_++ % clients_.size()].get(gateway::status_path, count_if_served);
  }
}

void ControlRoom::look_for_stops(const std::stop_token& stop, AutoRestart policy) {
  while (wait_until(stop, os::true_now() + look_period)) {
    TurbineId turbine = 0;
    for (const Latch& latch : clients_.front().latches()) {
      if (policy.is_due(turbine, latch, os::true_now())) restart(turbine);
      ++turbine;
    }
  }
}

}  // namespace tidal::lab
