#include "gateway/maintenance/routes.hpp"

#include <fmt/format.h>

#include "core/law/discon.hpp"
#include "gateway/http/fields.hpp"
#include "gateway/http/fresh_view.hpp"
#include "gateway/link/array_view.hpp"
#include "gateway/link/lock_holder.hpp"
#include "gateway/link/reconfigurer.hpp"
#include "gateway/maintenance/answers.hpp"
#include "gateway/maintenance/fleet.hpp"
#include "gateway/orders/known_laws.hpp"
#include "gateway/orders/routes.hpp"
#include "gateway/orders/setpoints.hpp"

namespace tidal::gateway {
namespace {

// Every open call costs work until it ends, and an engineer needs only one at a time.
constexpr std::size_t most_open_calls = 16;

// Those of a drain's `owner_rest` that depend only on the account.
constexpr std::uint32_t account_bits = 0xFFFFF;

constexpr const char* law_trips_kind = "law_trips";

// A unit that failed may be part of the way there, and the last order may still reach it.
AuditOutcome outcome_of(const ReconfigurationResult& result) {
  return result.failures.empty() ? AuditOutcome::saved : AuditOutcome::unknown;
}

AuditOutcome outcome_of(const DrainResult& result) {
  if (result.outcome == DrainOutcome::done) return AuditOutcome::done;
  return result.outcome == DrainOutcome::refused ? AuditOutcome::refused : AuditOutcome::unknown;
}

std::optional<std::string> reason_to_refuse(Format format, const Gateway& gateway,
                                            const Schedule& schedule, LocalTime now) {
  const Format own = gateway.formats().newest;
  if (format < own) return fmt::format("this gateway raises units only to its own format, {}", own);
  if (format > own) {
    return fmt::format("this gateway does not speak format {}; finish the upgrade first", format);
  }
  for (const Location& spare : schedule.spares) {
    const Instance monitor = schedule.planned(NodeId::monitor(spare.host));
    if (gateway.is_reachable(monitor, now) && !gateway.speaks(monitor, format)) {
      return fmt::format("host {}, a spare, does not speak format {}; upgrade it first", spare.host,
                         format);
    }
  }
  const ArrayView& array = gateway.view();
  const std::optional<NodeId> replica = find_obstacle(format, array, now);
  if (!replica) return std::nullopt;
  const bool is_reporting = array.is_fresh(array.replica(replica->unit, replica->index), now);
  return fmt::format(
      "replica {} of turbine {} {}; see `tidal hosts`", replica->index, replica->unit,
      is_reporting ? fmt::format("does not speak format {}", format) : "is not reporting");
}

// Whether a host's replicas have somewhere to go, if it is drained or else undrained.
bool can_replicas_move(HostId host, bool draining, const Snapshot& snapshot) {
  if (snapshot.hosts[host].role != HostRole::active) return false;
  if (!draining) return snapshot.hosts[host].state != HostHealth::lost;
  return std::ranges::any_of(snapshot.hosts, [&](const HostSnapshot& spare) {
    return (spare.is_idle_spare() && spare.state == HostHealth::up) ||
           spare.standing_in_for.contains(host);
  });
}

// A unit lacks the drain of one of its hosts if it has restarted or was added since.
std::vector<DrainObstacle> partial_drains_beside(HostId host, const Snapshot& snapshot) {
  std::vector<DrainObstacle> obstacles;
  for (const TurbineId turbine : snapshot.hosts[host].turbines) {
    const std::optional<HostId> known_to_unit = snapshot.turbines[turbine].drain.host;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const HostId other = snapshot.replica_hosts[turbine][index];
      if (other == host || other == known_to_unit) continue;
      if (snapshot.hosts[other].is_drained_unused || snapshot.hosts[other].drained_replicas > 0) {
        obstacles.push_back({turbine, ObstacleKind::other_drained, index, other});
      }
    }
  }
  return obstacles;
}

Format lowest_format(const ArrayView& array, LocalTime now) {
  Format lowest = UINT8_MAX;
  for (const TurbineId turbine : array.numbers().in_service()) {
    lowest = std::min(lowest, array.turbine(turbine, now).configuration.format);
  }
  return lowest;
}

// The goals all have one law. A turbine that runs it already may still be asked to save it.
std::optional<std::string> reason_to_refuse_law(const std::vector<Goal>& goals,
                                                const ArrayView& array, LocalTime now) {
  const auto is_new = [&](const Goal& goal) {
    return goal.law && array.turbine(goal.turbine, now).law != *goal.law;
  };
  if (std::ranges::none_of(goals, is_new)) return std::nullopt;
  for (const TurbineId turbine : array.numbers().in_service()) {
    const TurbineView view = array.turbine(turbine, now);
    if (view.condition != Condition::stale && view.law == goals.front().law &&
        view.law_fault != LawFault::none && view.law_fault != LawFault::missing) {
      return fmt::format(
          "{} is faulty, and has stopped turbine {}; switch that back or restart it first",
          law_name(view.law), turbine);
    }
  }
  return std::nullopt;
}

// A witness cannot tell a switch on old disks from the law that they brought. So it would not
// notice its loss, and a confirmation could undo it.
std::optional<std::string> reason_to_keep_laws(const std::vector<Goal>& goals,
                                               const Gateway& gateway, LocalTime now) {
  for (const Goal& goal : goals) {
    if (!goal.law) continue;
    const TurbineView view = gateway.view().turbine(goal.turbine, now);
    if (gateway.witness().objects(goal.turbine) || !view.seal.objected.empty()) {
      return fmt::format("turbine {} has lost saved orders; give `tidal confirm-locks` first",
                         goal.turbine);
    }
  }
  return std::nullopt;
}

}  // namespace

MaintenanceRoutes::MaintenanceRoutes(Router& router, Gateway& gateway, const EventLoop& loop,
                                     const Monitoring& monitoring, const Credentials& credentials,
                                     AwaitedCopies& copies, Ledger& ledger, std::uint16_t own_index)
    : gateway_(gateway),
      loop_(loop),
      monitoring_(monitoring),
      credentials_(credentials),
      copies_(copies),
      ledger_(ledger),
      own_index_(own_index) {
  using Self = MaintenanceRoutes;
  ledger.subscribe(law_trips_kind, [this](const LedgerEntry& entry) {
    for (const nlohmann::json& trip : entry.body.at("trips")) {
      noted_trips_.emplace(trip.at(0).get<TurbineId>(), trip.at(1).get<Hash>(), Cycle{trip.at(2)});
    }
  });
  router.add("GET", "/api/v1/hosts", AccessRole::view, &Self::get_hosts, this);
  router.add({"POST", "/api/v1/hosts/{host}/drain", AccessRole::engineer,
              std::bind_front(&Self::set_drained, this, true)});
  router.add({"POST", "/api/v1/hosts/{host}/undrain", AccessRole::engineer,
              std::bind_front(&Self::set_drained, this, false)});
  router.add("POST", "/api/v1/places/move", AccessRole::engineer, &Self::move_replicas, this);
  router.add("GET", laws_path, AccessRole::view, &Self::get_laws, this);
  router.add("POST", law_switch_path, AccessRole::engineer, &Self::switch_law, this);
  router.add("POST", "/api/v1/format", AccessRole::engineer, &Self::raise_format, this);
}

void MaintenanceRoutes::advance() {
  std::erase_if(gateway_checks_, [this](const GatewayCheck& each) { return try_to_finish(each); });
  for (const ReconfigurationResult& result : gateway_.reconfigurer().take_finished()) {
    if (auto call = reconfigurations_.extract(result.ticket)) call.mapped()(result);
  }
  for (const DrainResult& result : gateway_.drainer().take_finished()) {
    drains_.extract(result.ticket).mapped()(result);
  }
}

void MaintenanceRoutes::get_hosts(const Call& call) {
  Fleet fleet = fleet_of(monitoring_.snapshot(), monitoring_.schedule(), own_index_);
  // A confirmation may bring back the law that a held unit has lost.
  for (const TurbineId turbine : array_.numbers().in_service()) {
    const Hash law = gateway_.witness().entry(turbine).law;
    if (gateway_.witness().objects(turbine) && law != Hash{} && !is_library(law))
      fleet.laws.insert(text_of(law));
  }
  call.respond(json_response(to_json(fleet)));
}

void MaintenanceRoutes::require_known_replicas(HostId host, LocalTime now) const {
  const auto turbine = unit_possibly_on(host, array_, monitoring_.schedule(), now);
  if (!turbine) return;
  throw HttpError(
      HttpStatus::service_unavailable,
      fmt::format("host {} may hold a replica of turbine {}, whose unit does not "
                  "answer; try again when it does",
                  monitoring_.names().host(host), monitoring_.names().turbine(*turbine)));
}

// Engineers share the site token, and one may run two upgrades, so the place counts too.
DrainCaller MaintenanceRoutes::owner_for(const Call& call) const {
  const std::string account = credentials_.holder_of(call.caller) + '\n';
  const LockId id = lock_id_of(account + call.text("place").value_or(""));
  const auto high_half = [](LockId hash) {
    return static_cast<std::uint32_t>(static_cast<std::uint64_t>(hash) >> 32U);
  };
  return {.owner =
              static_cast<DrainOwner>(static_cast<std::uint32_t>(short_id_of(id)) % UINT16_MAX + 1),
          .owner_rest =
              (high_half(lock_id_of(account)) & account_bits) | (high_half(id) & ~account_bits)};
}

// A hand-back need not say where it comes from. Then only the account counts.
DrainCaller MaintenanceRoutes::owner_for_hand_back(std::optional<HostId> host,
                                                   const Call& call) const {
  DrainCaller caller = owner_for(call);
  if (!host || call.text("place")) return caller;
  for (const TurbineId turbine : array_.numbers().in_service()) {
    const Drain drain = array_.turbine(turbine, call.now).drain;
    if (drain.host == host && ((drain.owner_rest.value ^ caller.owner_rest) & account_bits) == 0)
      return {.owner = drain.owner, .owner_rest = drain.owner_rest.value};
  }
  return caller;
}

void MaintenanceRoutes::set_drained(bool draining, const Call& call) {
  const auto host =
      static_cast<HostId>(call.index("host", monitoring_.schedule().config.hosts.size()));
  if (!call.request.body.empty()) Fields{call.request.body}.expect_no_more();
  await_reports(call, array_, array_.numbers().in_service());
  if (drains_.size() >= most_open_calls) {
    throw HttpError(HttpStatus::too_many_requests,
                    "too many drains are under way; take one host at a time");
  }
  require_known_replicas(host, call.now);
  const std::string place = call.text("place").value_or("");
  DrainCaller caller = owner_for(call);
  caller.forces = !draining && call.number("force", 0, 1) == 1;
  caller.deadline = call.deadline;
  caller.in_place = draining && call.number("in_place", 0, 1) == 1;
  const HostSnapshot before = monitoring_.snapshot().hosts[host];
  nlohmann::json after{{"drained_replicas", draining ? before.own_replicas() : 0}};
  if (!place.empty()) after["place"] = place;
  if (caller.forces) after["force"] = true;
  if (caller.in_place) after["in_place"] = true;
  call.audit_unless_overdue(
      {.action = draining ? "host.drain" : "host.undrain",
       .subject = fmt::format("host {}", host),
       .before = {{"drained_replicas", before.drained_replicas}},
       .after = after},
      std::bind_front(&MaintenanceRoutes::begin_drain, this, host, draining, caller, call.respond));
}

void MaintenanceRoutes::begin_drain(HostId host, bool draining, DrainCaller caller,
                                    const Respond& respond, const AuditLog::Conclude& conclude) {
  const auto answer =
      std::bind_front(&MaintenanceRoutes::answer_drain, this, host, draining, respond, conclude);
  const Snapshot snapshot = monitoring_.snapshot();
  const std::vector<DrainObstacle> obstacles = partial_drains_beside(host, snapshot);
  if (draining && !obstacles.empty())
    return answer(DrainResult{{}, DrainOutcome::refused, obstacles});
  caller.awaits_moves = !caller.in_place && can_replicas_move(host, draining, snapshot);
  run_drain(host, draining, caller, answer);
}

void MaintenanceRoutes::run_drain(HostId host, bool draining, DrainCaller caller,
                                  std::function<void(const DrainResult&)> done) {
  const LocalTime now = loop_.now();
  const std::vector<NodeId> replicas = replicas_of_host(host, array_, monitoring_.schedule(), now);
  drains_[gateway_.drainer().begin(replicas, draining, now, std::move(caller), host)] =
      std::move(done);
}

void MaintenanceRoutes::answer_drain(HostId host, bool draining, const Respond& respond,
                                     const AuditLog::Conclude& conclude,
                                     const DrainResult& result) const {
  const MaintenanceAnswer answer =
      answer_for(result, host, draining, monitoring_.snapshot().replica_hosts, monitoring_.names());
  conclude({outcome_of(result), answer.detail});
  respond(json_response(answer.json, answer.status));
}

void MaintenanceRoutes::move_replicas(const Call& call) {
  const Schedule& schedule = monitoring_.schedule();
  Fields fields{call.request.body};
  const auto host =
      fields.integer<HostId>("host", 0, static_cast<HostId>(schedule.config.hosts.size() - 1));
  fields.expect_no_more();
  await_reports(call, array_, array_.numbers().in_service());
  if (host && schedule.config.hosts[*host].role == HostRole::spare) {
    require_known_replicas(*host, call.now);
  }
  std::vector<Goal> goals = goals_of_plan(host, array_, schedule, call.now);
  if (call.number("stage", 0, 1) == 1) goals = within_stage(std::move(goals), schedule);
  for (Goal& goal : goals) {
    if (is_library(array_.turbine(goal.turbine, call.now).law)) goal.start_up = longest_start_up;
  }

  std::map<std::string, int> before;
  std::map<std::string, int> after;
  for (const Goal& goal : goals) {
    const UnitHosts replica_hosts =
        replica_hosts_of(goal.turbine, array_.turbine(goal.turbine, call.now), schedule);
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const std::optional<HostId> wanted = goal.hosts[index];
      if (!wanted) continue;
      ++before[fmt::format("on_host_{}", replica_hosts[index])];
      ++after[fmt::format("on_host_{}", *wanted)];
    }
  }
  // Whoever has drained a replaced host puts it back in service by handing back to it by name.
  const bool undrains = host && schedule.config.hosts[*host].role == HostRole::active &&
                        monitoring_.snapshot().hosts[*host].is_drained_unused;
  GoalWording words{.reached = "have their replicas where the plan wants them"};
  if (undrains) {
    words.reached += fmt::format(", and host {} is undrained", monitoring_.names().host(*host));
  }
  reconfigure(call, goals,
              {.action = "places.move",
               .subject = host ? fmt::format("host {}", *host) : "all hosts",
               .before = before,
               .after = after},
              words, 0, undrains ? host : std::nullopt);
}

void MaintenanceRoutes::get_laws(const Call& call) const {
  call.respond(json_response(
      to_json(laws_in_service(array_, monitoring_.schedule().config, call.now, noted_trips_))));
}

void MaintenanceRoutes::switch_law(const Call& call) {
  const LawSwitch order = parse_law_switch(call.request.body, array_.numbers());
  await_reports(call, array_, order.turbines);
  nlohmann::json before;
  for (const TurbineId turbine : order.turbines) {
    const Hash law = array_.turbine(turbine, call.now).law;
    before.push_back(law == Hash{} ? nlohmann::json{} : nlohmann::json{{"law", law_name(law)}});
  }
  const Hash law{std::stoull(order.fingerprint.value_or(""), nullptr, 16)};
  const std::string remedy =
      is_library(law) ? "copy it to every host, and see their logs" : "finish the upgrade first";
  std::vector<Goal> goals =
      goals_for_law(order.turbines, law, is_library(law) ? longest_start_up : 0ns);
  if (const auto seen = call.number("seen_cycle"); seen && !goals.empty()) {
    // As /cycles gave them. A reading that seems to be from the future is of unknown age.
    const std::vector<Cycle> cycles = array_.cycles(call.now);
    const std::int64_t age = cycles.at(goals.front().turbine) - (Cycle{} + *seen);
    for (Goal& goal : goals) {
      const Cycle now = cycles.at(goal.turbine);
      goal.seen_at = age < 0 ? Cycle{} : now - std::min(age, now - Cycle{});
    }
  }
  reconfigure(call, goals,
              {.action = "law", .before = shortened(before), .after = {{"law", order.law}}},
              {"run " + order.law, "one of its replicas lacks that law; " + remedy});
}

void MaintenanceRoutes::raise_format(const Call& call) {
  Fields fields{call.request.body};
  const auto format = fields.integer<Format>("format", first_format, UINT8_MAX);
  fields.expect_no_more();
  if (!format) reject("format", "is missing; give that of the new build");
  const LocalTime now = loop_.now();
  if (const auto reason = reason_to_refuse(*format, gateway_, monitoring_.schedule(), now)) {
    throw HttpError(HttpStatus::conflict, "nothing was changed, as " + *reason);
  }
  reconfigure(call, goals_for(*format, array_),
              {.action = "format.raise",
               .subject = "array",
               .before = {{"format", lowest_format(array_, now)}},
               .after = {{"format", *format}}},
              {fmt::format("are in format {}", *format)},
              lowest_format(array_, now) < *format ? *format : Format{});
}

// A unit dates only its last change. So after a raise, a gateway that starts could not tell that an
// earlier trip came under the present law.
void MaintenanceRoutes::note_trips() {
  nlohmann::json trips;
  for (const auto& trip : trips_under_laws(array_, loop_.now())) {
    const auto& [turbine, law, cycle] = trip;
    if (!noted_trips_.contains(trip)) trips.push_back({turbine, law, cycle.value});
  }
  if (!trips.empty()) ledger_.append(law_trips_kind, {{"trips", trips}}, forever);
}

// Nothing keeps an older gateway from serving after the raise, and the units would then drop its
// orders for the export limit. So one that is away must not be taken on trust, as a spare is.
void MaintenanceRoutes::check_gateways(Format format, const Proceed& proceed) {
  if (format == 0) return proceed({});
  gateway_checks_.push_back({format, loop_.now(), proceed});
  ledger_.start_anti_entropy();
}

bool MaintenanceRoutes::try_to_finish(const GatewayCheck& check) const {
  const bool is_late = loop_.now() - check.since > 2 * peer_timeout;
  if (!is_late && ledger_.status().caught_up_at() < check.since) return false;
  std::optional<std::string> obstacle;
  if (is_late) obstacle = "not every gateway is in touch; bring each back with the new build";
  for (std::uint16_t gateway = 0; gateway < ledger_.gateways() && !obstacle; ++gateway) {
    if (ledger_.format_of(gateway) >= check.format) continue;
    obstacle =
        fmt::format("gateway {} does not speak format {}; upgrade it first", gateway, check.format);
  }
  check.proceed(obstacle);
  return true;
}

void MaintenanceRoutes::await_copies_of_laws(const Reconfigured& done,
                                             ReconfigurationResult result) {
  AwaitedCopies::ByTurbine wanted;
  for (const TurbineId turbine : result.reached) {
    const TurbineView view = array_.turbine(turbine, loop_.now());
    wanted[turbine] = {.generation = view.newest.generation_id,
                       .configured = view.configuration.since};
  }
  copies_.await(std::move(wanted), [done, result = std::move(result)](
                                       const AwaitedCopies::ByTurbine& lacking) mutable {
    for (const auto& each : lacking) {
      std::erase(result.reached, each.first);
      result.failures.push_back({each.first, FailureKind::unwitnessed});
    }
    done(result);
  });
}

void MaintenanceRoutes::reconfigure(const Call& call, const std::vector<Goal>& goals,
                                    AuditEvent event, const GoalWording& words, Format format,
                                    std::optional<HostId> undrained) {
  if (reconfigurations_.size() + gateway_checks_.size() >= most_open_calls) {
    throw HttpError(HttpStatus::too_many_requests,
                    "too many changes are under way; wait until they end");
  }
  for (const Goal& goal : goals) event.turbines.push_back(goal.turbine);
  const auto begin = [=, this, respond = call.respond, deadline = call.deadline](
                         const AuditLog::Conclude& conclude,
                         const std::optional<std::string>& obstacle) {
    if (obstacle) {
      const std::string why = "nothing was changed, as " + *obstacle;
      conclude({AuditOutcome::refused, why});
      return respond(problem_response(HttpStatus::conflict, why));
    }
    if (format != 0) note_trips();
    const Reconfigured done = [this, words, format, respond, conclude](const auto& result) {
      if (format != 0) note_trips();
      const MaintenanceAnswer answer = answer_for(result, words, monitoring_.names());
      conclude({outcome_of(result), answer.detail});
      respond(json_response(answer.json, answer.status));
    };
    const Ticket ticket = gateway_.reconfigurer().begin(goals, loop_.now(), deadline);
    const bool switches_law = !goals.empty() && goals.front().law;
    reconfigurations_[ticket] =
        switches_law ? std::bind_front(&MaintenanceRoutes::await_copies_of_laws, this, done) : done;
  };
  call.audit_unless_overdue(
      std::move(event), [=, this, owner = owner_for_hand_back(undrained, call),
                         respond = call.respond](const AuditLog::Conclude& conclude) {
        if (const auto reason = reason_to_keep_laws(goals, gateway_, loop_.now())) {
          return begin(conclude, reason);
        }
        if (const auto reason = reason_to_refuse_law(goals, array_, loop_.now())) {
          return begin(conclude, reason);
        }
        if (!undrained) return check_gateways(format, std::bind_front(begin, conclude));
        run_drain(*undrained, false, owner, [=, this](const DrainResult& result) {
          if (result.outcome == DrainOutcome::done) return begin(conclude, std::nullopt);
          answer_drain(*undrained, false, respond, conclude, result);
        });
      });
}

}  // namespace tidal::gateway
