#include "lab/sim/operators.hpp"

#include <algorithm>

#include "os/law_guard.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Duration poll_period = 100ms;
constexpr std::int64_t timeout_cycles = 300;
constexpr Duration longest_until_repeat = 2500ms;  // far longer than a receipt is kept

// Each replica reports every ten cycles, so a healthy gateway is never this long without a report.
constexpr std::int64_t longest_silence_cycles = 15;

bool has_recent_report(const GatewayProcess& gateway, TurbineId turbine) {
  const LocalTime since =
      gateway.local_now() - gateway.view().cycle_length() * longest_silence_cycles;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const auto& latest = gateway.view().replica(turbine, index);
    if (latest && latest->arrived >= since) return true;
  }
  return false;
}

Hash key_of(RequestId call) { return Hash{static_cast<std::uint64_t>(call)}; }

constexpr Duration exchange_period = 100ms;
constexpr double chance_of_break = 0.03;  // both chances are per period
constexpr double chance_of_repair = 0.1;
constexpr Duration write_time = 3ms;

void send_unchecked(GatewayProcess& asked, Hash key, const gateway::Submission& submission,
                    const GatewayProcess::Done& done) {
  if (!is_bare_stop(submission.change)) return done(gateway::unchecked(submission));
  asked.submit(gateway::with_unchecked_key(submission, key, {}), done);
}

void send(GatewayProcess& asked, Hash key, const gateway::Submission& submission,
          const GatewayProcess::Done& done) {
  const auto labelled = asked.keys().labelled(submission, key);
  if (!labelled) return send_unchecked(asked, key, submission, done);
  asked.submit(*labelled, [&asked, key, done](gateway::Result result) {
    asked.keys().allow_for_competing_claims(result, key);
    done(result);
  });
}

}  // namespace

KeyReplication::KeyReplication(Environment& env, std::deque<GatewayProcess>& gateways)
    : env_(env),
      gateways_(gateways),
      random_(random_for(env.scenario, RandomStream::key_replication)) {
  env.queue.every(exchange_period, [this] {
    if (random_.chance(linked_ ? chance_of_break : chance_of_repair)) linked_ = !linked_;
    exchange();
  });
}

void KeyReplication::submit(GatewayProcess& asked, Hash key, const gateway::Submission& submission,
                            const GatewayProcess::Done& done) {
  const gateway::KeyClaim* made = asked.keys().claim(key, {}, submission, asked.local_now());
  if (made == nullptr) return send_unchecked(asked, key, submission, done);

  const auto settle = [=, this, &asked, claim = *made] {
    asked.store(claim);
    unshared_.push_back(claim);
    if (exchange()) asked.keys().mark_shared(key);
    send(asked, key, submission, done);
  };
  env_.queue.after(write_time, [&asked, settle, started_as = asked.incarnation()] {
    if (asked.incarnation() == started_as) asked.when_awake(settle);
  });
}

bool KeyReplication::exchange() {
  if (!linked_ && gateways_.size() > 1) return false;
  if (!std::ranges::all_of(gateways_, &GatewayProcess::has_read_its_calls)) return false;
  for (std::size_t index = 0; index < gateways_.size(); ++index) {
    GatewayProcess& each = gateways_[index];
    for (const gateway::KeyClaim& claim : unshared_) {
      if (claim.gateway != index) each.store(claim);
    }
    each.keys().advance(each.local_now(), each.local_now());
  }
  unshared_.clear();
  return true;
}

SimulatedOperators::SimulatedOperators(Environment& env, std::deque<GatewayProcess>& gateways,
                                       Oracle* oracle)
    : env_(env),
      gateways_(gateways),
      oracle_(oracle),
      tracker_(full_size(env.scenario).turbines),
      turbines_(env.schedule.config.turbines_in_service()),
      restart_policy_(env.scenario.operators) {
  if (oracle != nullptr) {
    client_.emplace(env, gateways, *oracle);
  } else {
    keys_.emplace(env, gateways);
  }
  env.queue.every(poll_period, [this] { poll(); });
}

void SimulatedOperators::request(OperatorRequest request) {
  std::erase_if(request.turbines, [this](TurbineId turbine) { return !is_run(turbine); });
  if (request.turbines.empty()) return;
  PendingRequest call{request, tracker_.submission_for(request), RequestId{env_.random.next()},
                      env_.now()};
  const GatewayProcess* asked = running_gateway(request.sender);
  if (asked == nullptr) return give_up(call, RequestOutcome::refused);
  const std::vector<Cycle> cycles = asked->view().cycles(asked->local_now());
  if (request.lead_cycles != 0) {
    call.submission.start = gateway::common_cycle(call.submission, cycles) + request.lead_cycles;
  }
  if (!request.plain) {
    call.submission.known_stops = asked->view().known_stops(request.turbines, asked->local_now());
  }
  if (!request.keyed && !request.plain) {
    call.submission.label = {call.id, gateway::expiries_for(request.turbines, cycles)};
    call.submission.start =
        gateway::start_for(call.submission, cycles, asked->view().horizon_cycles());
  }
  attempt(calls_[call.id] = call);
}

void SimulatedOperators::restart_turbine(TurbineId turbine) {
  if (!is_run(turbine)) return;
  const Latch latch = latch_of(turbine);
  if (!latch.is_set()) return;
  request({.due = env_.now(), .turbines = {turbine}, .change = {.release_stop = latch.since}});
}

// The engineer confirms the setpoints that the status shows.
void SimulatedOperators::force_cold_start(TurbineId turbine) {
  GatewayProcess* asked = running_gateway(0);
  if (asked == nullptr || !is_run(turbine)) return;
  if (client_) return client_->force_cold_start(*asked, turbine);
  const gateway::TurbineView view = asked->view().turbine(turbine, asked->local_now());
  asked->force_cold_start(turbine, view.best_available.version);
}

// Orders go to the gateways in turn.
void SimulatedOperators::set_export_limit(std::optional<std::int64_t> limit_w,
                                          std::optional<std::int64_t> ramp_w_s) {
  GatewayProcess* asked = running_gateway(export_periods_.size());
  if (asked == nullptr) return;
  if (client_) {
    export_periods_.push_back({env_.now(), env_.now()});  // with no limit, as the order may fail
    return client_->set_export_limit(*asked, limit_w, ramp_w_s);
  }
  const auto ramp = asked->set_export_limit(limit_w, ramp_w_s);
  if (!ramp) return;
  export_periods_.push_back({env_.now(), env_.now() + *ramp, limit_w});
  copy_export_orders();
}

// A model of the ledger: running gateways copy their orders to each other, unless they are cut
// apart.
void SimulatedOperators::copy_export_orders() {
  for (GatewayProcess& to : gateways_) {
    const auto is_linked = [&](const GatewayProcess& from) {
      return from.is_running() && to.is_running() &&
             !env_.network.is_cut(from.instance(), to.instance());
    };
    for (const GatewayProcess& from : gateways_) {
      if (!is_linked(from)) continue;
      for (const auto& [ordinal, order] : from.export_orders()) to.store(order);
    }
    if (std::ranges::all_of(gateways_, is_linked)) to.note_all_orders_stored();
  }
}

void SimulatedOperators::set_drained(HostId host, bool drained, bool in_place) {
  if (GatewayProcess* asked = running_gateway(host)) asked->set_drained(host, drained, in_place);
}

void SimulatedOperators::hand_back(const std::vector<HostId>& hosts) {
  std::vector<gateway::Goal> goals;
  for (const TurbineId turbine : turbines_) {
    gateway::Goal goal{.turbine = turbine};
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const HostId planned = env_.schedule.planned({turbine, index}).host;
      if (std::ranges::count(hosts, planned) > 0) goal.hosts[index] = planned;
    }
    if (goal.hosts != gateway::Goal{}.hosts) goals.push_back(goal);
  }
  if (GatewayProcess* asked = running_gateway(0)) asked->reconfigure(goals);
}

// Different laws use different gateways, so that two switches at once race.
void SimulatedOperators::set_law(const std::vector<TurbineId>& turbines, std::string_view law) {
  const Laws laws = os::installed_laws();
  const InstalledLaw* built_in = find_law(laws, law);
  GatewayProcess* asked = running_gateway(built_in != nullptr ? built_in - laws.data() : 1);
  std::vector<gateway::Goal> goals =
      gateway::goals_for_law(turbines, built_in != nullptr ? built_in->fingerprint : env_.library);
  std::erase_if(goals, [this](const gateway::Goal& goal) { return !is_run(goal.turbine); });
  if (asked != nullptr) asked->reconfigure(goals);
}

void SimulatedOperators::raise_format() {
  if (GatewayProcess* asked = running_gateway(0)) asked->raise_format(next_build.newest);
}

void SimulatedOperators::confirm_locks(TurbineId turbine, const verb::ConfirmLocks& order) {
  GatewaySet left_out;
  if (order.without_gateway) left_out.insert(static_cast<GatewayIndex>(*order.without_gateway));
  GatewayProcess& asked = gateways_[order.gateway];
  if (asked.is_running()) client_->confirm_locks(asked, turbine, left_out);
}

void SimulatedOperators::write_logbook() {
  if (GatewayProcess* asked = running_gateway(turn_++)) client_->write_logbook(*asked);
}

void SimulatedOperators::finish() {
  for (const auto& [id, call] : std::exchange(calls_, {})) give_up(call, RequestOutcome::unknown);
}

void SimulatedOperators::attempt(PendingRequest& call) {
  GatewayProcess* asked = &gateways_[call.request.sender % gateways_.size()];
  if (call.attempts > 0 || !call.request.may_be_held || !asked->is_alive()) {
    asked = running_gateway(call.request.sender + call.attempts);
  }
  if (asked == nullptr) return;
  call.gateway = asked;
  call.gateway_incarnation = asked->incarnation();
  const auto on_result = [this, id = call.id,
                          number = ++call.attempts](const gateway::Result& result) {
    const auto open = calls_.find(id);
    if (open == calls_.end() || open->second.attempts != number) return;
    conclude(calls_.extract(open).mapped(), result);
  };
  if (call.submission.label) call.submission.label->first_attempt = call.attempts == 1;
  call.submission.arrived = asked->local_now();
  if (oracle_ != nullptr) {
    oracle_->witness.on_attempt(call.id, static_cast<GatewayIndex>(asked->instance().node.unit),
                                call.submission);
  }
  asked->when_awake([this, asked, call, on_result] {
    if (client_)
      return GatewayClient::submit(*asked, call.id, call.request, call.submission, on_result);
    if (call.request.keyed)
      return keys_->submit(*asked, key_of(call.id), call.submission, on_result);
    asked->submit(call.submission, on_result);
  });
}

// A stop whose key cannot be checked goes under a new id, and the routes of locks take none. So the
// answer to one attempt may say nothing of another.
void SimulatedOperators::retry(PendingRequest& call) {
  const bool is_keyed_stop = call.request.keyed && call.request.change.run == false;
  const bool has_no_id = client_ && !call.request.holder.empty();
  if (is_keyed_stop || has_no_id) give_up(call, RequestOutcome::unknown);
  attempt(call);
}

// An engineer who confirms each unit that is behind as soon as the status shows that.
void SimulatedOperators::confirm_units_behind() {
  const auto gateways = static_cast<std::uint16_t>(gateways_.size());
  for (std::uint16_t index = 0; index < gateways; ++index) {
    GatewayProcess& asked = gateways_[index];
    for (const TurbineId turbine : turbines_) {
      if (!asked.is_running() || turbine >= asked.view().turbines()) continue;
      const gateway::TurbineView view = asked.view().turbine(turbine, asked.local_now());
      // A gateway that has lost its entry falls silent, and its objection stands.
      const bool has_forgotten = view.seal.objected.contains(static_cast<GatewayIndex>(index)) &&
                                 !asked.witness().testimony(turbine, asked.local_now());
      if (!view.awaits_locks || !(has_forgotten || asked.witness().objects(turbine))) continue;
      const std::optional<Change> lost = asked.witness().retaking(turbine);
      const auto is_retaking = [&](const auto& call) {
        return call.second.request.change == lost && call.second.request.turbines[0] == turbine;
      };
      if (!lost) {
        asked.confirm(turbine, view.newest.generation_id);
      } else if (std::ranges::none_of(calls_, is_retaking)) {
        request({.due = env_.now(), .sender = index, .turbines = {turbine}, .change = *lost});
      }
    }
  }
}

void SimulatedOperators::poll() {
  if (!client_) copy_export_orders();
  if (!client_) confirm_units_behind();
  const TrueTime too_old = env_.now() - timeout_cycles * env_.scenario.timing.cycle;
  for (auto next = calls_.begin(); next != calls_.end();) {
    const auto open = next++;
    PendingRequest& call = open->second;
    if (call.sent < too_old) {
      give_up(calls_.extract(open).mapped(), RequestOutcome::unknown);
    } else if (!call.gateway->is_running() ||
               call.gateway->incarnation() != call.gateway_incarnation) {
      if (!call.request.plain) retry(call);
    } else if (!call.request.plain && is_cut_off(call)) {
      retry(call);
    }
  }

  if (env_.scenario.operators.auto_restarts == 0) return;
  for (const TurbineId turbine : turbines_) {
    if (restart_policy_.is_due(turbine, latch_of(turbine), env_.now())) restart_turbine(turbine);
  }
}

// The real client asks a second gateway whenever the first is slow. These operators use one gateway
// at a time, so they switch only to one that has reports from a turbine when theirs has none.
bool SimulatedOperators::is_cut_off(const PendingRequest& call) {
  const GatewayProcess& next = *running_gateway(call.request.sender + call.attempts);
  const auto has_reports = [&](const GatewayProcess& gateway) {
    return std::ranges::any_of(call.request.turbines, [&](TurbineId turbine) {
      return has_recent_report(gateway, turbine);
    });
  };
  return !has_reports(*call.gateway) && has_reports(next);
}

// A client with a key may repeat its request at any time, as if the answer had been lost.
void SimulatedOperators::conclude(const PendingRequest& call, const gateway::Result& result) {
  record(call, result);
  if (!call.request.keyed || call.attempts > 2) return;
  env_.queue.after(draw_between(env_.random, 1ms, longest_until_repeat), [this, call] {
    PendingRequest& repeat = calls_[call.id] = call;
    repeat.request.due = repeat.sent = env_.now();
    attempt(repeat);
  });
}

void SimulatedOperators::record(const PendingRequest& call, const gateway::Result& result) {
  if (oracle_ != nullptr) {
    oracle_->witness.on_answer(call.id, result);
    if (call.request.keyed) oracle_->keys.on_answer(call.id, call.request.change, result);
  }
  std::size_t place = 0;
  for (Requested& record : tracker_.conclude(call.request, call.submission, call.sent, result)) {
    // A stop may have gone under another id than its key's.
    if (call.request.keyed && (record.request == call.id || record.request == RequestId{})) {
      record.request = gateway::id_for(key_of(call.id), {});
    }
    const TurbineId turbine = result.turbines[place++].turbine;
    const bool is_stop = record.change.run == false;
    if (call.request.keyed && is_stop && record.outcome == RequestOutcome::saved) {
      record.request = env_.taken_requests.id_of(turbine, record);
    }
    record.retried = call.attempts > 1;
    // A gateway that does not know the key chooses its own start cycle.
    if (call.request.keyed && record.retried) record.named_start = {};
    env_.record({env_.now(), NodeId::turbine(turbine), record});
  }
}

void SimulatedOperators::give_up(const PendingRequest& call, RequestOutcome outcome) {
  gateway::Result result{call.id};
  for (const TurbineId turbine : call.request.turbines) {
    result.turbines.push_back({turbine, outcome});
  }
  record(call, result);
}

GatewayProcess* SimulatedOperators::running_gateway(std::size_t preferred) {
  for (std::size_t tried = 0; tried < gateways_.size(); ++tried) {
    GatewayProcess& candidate = gateways_[(preferred + tried) % gateways_.size()];
    if (candidate.is_running()) return &candidate;
  }
  return nullptr;
}

Latch SimulatedOperators::latch_of(TurbineId turbine) {
  const GatewayProcess* asked = running_gateway(0);
  if (asked == nullptr) return {};
  return asked->view().turbine(turbine, asked->local_now()).sample.feedback.latch;
}

}  // namespace tidal::lab::sim
