#include "lab/sim/control_room.hpp"

#include "os/law_guard.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Duration look_period = 100ms;
constexpr std::int64_t patience_cycles = 300;
constexpr Duration longest_until_repeat = 2500ms;  // well past a receipt's life

// Each replica reports every ten cycles, so this is longer than a sound gateway goes without news.
constexpr std::int64_t longest_silence_cycles = 15;

bool hears_of(const GatewayProcess& gateway, TurbineId turbine) {
  const LocalTime since =
      gateway.local_now() - gateway.view().cycle_length() * longest_silence_cycles;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const auto& heard = gateway.view().replica(turbine, index);
    if (heard && heard->arrived >= since) return true;
  }
  return false;
}

Hash key_of(RequestId call) { return Hash{static_cast<std::uint64_t>(call)}; }

}  // namespace

ControlRoom::ControlRoom(Stage& stage, std::deque<GatewayProcess>& gateways)
    : stage_(stage),
      gateways_(gateways),
      ledger_(stage, gateways),
      shift_(full_size(stage.scenario).turbines),
      turbines_(stage.schedule.config.turbines_in_service()),
      auto_restart_(stage.scenario.operators) {
  stage.agenda.every(look_period, [this] { look_around(); });
}

void ControlRoom::request(OperatorRequest request) {
  std::erase_if(request.turbines, [this](TurbineId turbine) { return !is_run(turbine); });
  if (request.turbines.empty()) return;
  Call call{request, shift_.submission_for(request), RequestId{stage_.random.next()}, stage_.now()};
  const GatewayProcess* asked = running_gateway(request.sender);
  if (asked == nullptr) return give_up(call, RequestOutcome::refused);
  const std::vector<Cycle> cycles = asked->view().cycles(asked->local_now());
  if (request.lead_cycles != 0) {
    call.submission.start = gateway::common_cycle(call.submission, cycles) + request.lead_cycles;
  }
  if (!request.keyed && !request.plain) {
    call.submission.label = {call.id, gateway::expiries_for(request.turbines, cycles)};
    call.submission.label->known_stops =
        asked->view().known_stops(request.turbines, asked->local_now());
    call.submission.start = gateway::start_for(call.submission, cycles);
  }
  attempt(calls_[call.id] = call);
}

void ControlRoom::restart_turbine(TurbineId turbine) {
  if (!is_run(turbine)) return;
  const Latch latch = latch_of(turbine);
  if (!latch.is_set()) return;
  request({.due = stage_.now(), .turbines = {turbine}, .change = {.release_stop = latch.since}});
}

// The engineer vouches for the newest setpoints that any replica shows.
void ControlRoom::reform(TurbineId turbine) {
  GatewayProcess* asked = running_gateway(0);
  if (asked == nullptr || !is_run(turbine)) return;
  Version newest;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const auto& heard = asked->view().replica(turbine, index);
    if (!asked->view().is_fresh(heard, asked->local_now())) continue;
    newest = std::max(newest, heard->report.newest.version);
  }
  asked->reform(turbine, newest);
}

void ControlRoom::set_drained(HostId host, bool drained) {
  std::vector<NodeId> seats;
  for (const TurbineId turbine : turbines_) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (stage_.assignments.holders_of(turbine)[index] == host) seats.push_back({turbine, index});
    }
  }
  if (GatewayProcess* asked = running_gateway(host)) asked->set_drained(seats, drained);
}

void ControlRoom::hand_back(const std::vector<HostId>& hosts) {
  std::vector<gateway::Goal> goals;
  for (const TurbineId turbine : turbines_) {
    gateway::Goal goal{.turbine = turbine};
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const HostId planned = stage_.schedule.planned({turbine, index}).host;
      if (std::ranges::count(hosts, planned) > 0) goal.hosts[index] = planned;
    }
    if (goal.hosts != gateway::Goal{}.hosts) goals.push_back(goal);
  }
  if (GatewayProcess* asked = running_gateway(0)) asked->reconfigure(goals);
}

// The laws take turns at the gateways, so that two switches at once race.
void ControlRoom::set_law(const std::vector<TurbineId>& turbines, std::string_view law) {
  const InstalledLaw& wanted = os::installed_law(law);
  GatewayProcess* asked = running_gateway(&wanted - os::installed_laws().data());
  std::vector<gateway::Goal> goals = gateway::goals_for_law(turbines, wanted.fingerprint);
  std::erase_if(goals, [this](const gateway::Goal& goal) { return !is_run(goal.turbine); });
  if (asked != nullptr) asked->reconfigure(goals);
}

void ControlRoom::raise_format() {
  if (GatewayProcess* asked = running_gateway(0)) asked->raise_format();
}

void ControlRoom::finish() {
  for (const auto& [id, call] : std::exchange(calls_, {})) give_up(call, RequestOutcome::unknown);
  while (!unread_.empty()) settle_unread(unread_.begin()->first);
}

void ControlRoom::attempt(Call& call) {
  GatewayProcess* asked = &gateways_[call.request.sender % gateways_.size()];
  if (call.attempts > 0 || !call.request.may_be_held || !asked->is_alive()) {
    asked = running_gateway(call.request.sender + call.attempts);
  }
  if (asked == nullptr) return;
  call.gateway = asked;
  call.gateway_life = asked->incarnation();
  call.attempted = stage_.now();
  if (call.request.keyed && !asked->is_running()) unread_[call.id] = {asked, call.gateway_life};
  const auto hear = [this, id = call.id, number = ++call.attempts](const gateway::Result& result) {
    const auto open = calls_.find(id);
    if (open == calls_.end() || open->second.attempts != number) return;
    conclude(calls_.extract(open).mapped(), result);
  };
  if (call.submission.label) call.submission.label->first_attempt = call.attempts == 1;
  call.submission.arrived = asked->local_now();
  asked->when_awake([this, asked, call, hear] {
    if (call.attempts == 1) settle_unread(call.id);
    if (call.request.keyed) return ledger_.submit(*asked, key_of(call.id), call.submission, hear);
    asked->submit(call.submission, hear);
  });
}

void ControlRoom::look_around() {
  const TrueTime too_old = stage_.now() - patience_cycles * stage_.scenario.timing.cycle;
  for (auto next = calls_.begin(); next != calls_.end();) {
    const auto open = next++;
    Call& call = open->second;
    if (call.sent < too_old) {
      give_up(calls_.extract(open).mapped(), RequestOutcome::unknown);
    } else if (!call.gateway->is_running() || call.gateway->incarnation() != call.gateway_life) {
      if (is_lost_without_trace(call)) call.sent = stage_.now();
      if (!call.request.plain) attempt(call);
    } else if (!call.request.plain && is_cut_off(call)) {
      attempt(call);
    }
  }

  if (stage_.scenario.operators.auto_restarts == 0) return;
  for (const TurbineId turbine : turbines_) {
    if (auto_restart_.is_due(turbine, latch_of(turbine), stage_.now())) restart_turbine(turbine);
  }
}

// The real client asks a second gateway whenever the first is slow. These operators listen to one
// at a time, so they move only to a gateway that hears a turbine which theirs does not.
bool ControlRoom::is_cut_off(const Call& call) {
  const GatewayProcess& next = *running_gateway(call.request.sender + call.attempts);
  const auto is_heard_by = [&](const GatewayProcess& gateway) {
    return std::ranges::any_of(call.request.turbines,
                               [&](TurbineId turbine) { return hears_of(gateway, turbine); });
  };
  return !is_heard_by(*call.gateway) && is_heard_by(next);
}

// A key says nothing of its age, so a repeat is then the first that any gateway can know of.
bool ControlRoom::is_lost_without_trace(const Call& call) const {
  const auto knows = [&](const GatewayProcess& each) {
    return each.has_written_down(key_of(call.id));
  };
  return call.request.keyed && call.gateway->incarnation() != call.gateway_life &&
         std::ranges::none_of(gateways_, knows);
}

// A client with a key may repeat its request at any time, as if the answer had been lost.
void ControlRoom::conclude(const Call& call, const gateway::Result& result) {
  if (!put_off_record(call, result)) record(call, result);
  if (!call.request.keyed || call.attempts > 2) return;
  stage_.agenda.after(draw_between(stage_.random, 1ms, longest_until_repeat), [this, call] {
    Call& repeat = calls_[call.id] = call;
    repeat.request.due = repeat.sent = stage_.now();
    attempt(repeat);
  });
}

// A second attempt may be answered, with nothing sent, while the first is still unread. Which of
// the two dates the order is known only when the first has been read or lost.
bool ControlRoom::put_off_record(const Call& call, const gateway::Result& result) {
  const auto first = unread_.find(call.id);
  const bool sent_nothing = std::ranges::all_of(result.turbines, [](const auto& one) {
    return one.reason == gateway::Reason::key_unchecked;
  });
  if (first == unread_.end() || call.attempts != 2 || !sent_nothing) return false;
  first->second.answered = {call, result};
  return true;
}

// Only a first attempt that has died with its gateway by now ceases to date the order.
void ControlRoom::settle_unread(RequestId id) {
  const auto first = unread_.extract(id);
  if (!first || !first.mapped().answered) return;
  auto& [call, result] = *first.mapped().answered;
  if (first.mapped().gateway->incarnation() != first.mapped().gateway_life) {
    call.sent = call.attempted;
  }
  record(call, result);
}

void ControlRoom::record(const Call& call, const gateway::Result& result) {
  settle_unread(call.id);
  std::size_t place = 0;
  for (Requested& record : shift_.conclude(call.request, call.submission, call.sent, result)) {
    if (call.request.keyed) record.request = gateway::id_for(key_of(call.id), {});
    record.retried = call.attempts > 1;
    // A gateway that has not heard of the key names a cycle of its own.
    if (call.request.keyed && record.retried) record.named_start = {};
    stage_.record({stage_.now(), NodeId::turbine(result.turbines[place++].turbine), record});
  }
}

void ControlRoom::give_up(const Call& call, RequestOutcome outcome) {
  gateway::Result result{call.id};
  for (const TurbineId turbine : call.request.turbines) {
    result.turbines.push_back({turbine, outcome});
  }
  record(call, result);
}

GatewayProcess* ControlRoom::running_gateway(std::size_t preferred) {
  for (std::size_t tried = 0; tried < gateways_.size(); ++tried) {
    GatewayProcess& candidate = gateways_[(preferred + tried) % gateways_.size()];
    if (candidate.is_running()) return &candidate;
  }
  return nullptr;
}

Latch ControlRoom::latch_of(TurbineId turbine) {
  const GatewayProcess* asked = running_gateway(0);
  if (asked == nullptr) return {};
  return asked->view().turbine(turbine, asked->local_now()).sample.feedback.latch;
}

}  // namespace tidal::lab::sim
