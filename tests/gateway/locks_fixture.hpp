// Two gateways, and two units that both are shown. The units follow the core's rules for locks and
// seals, and answer at once.
#pragma once

#include "core/unit/ancestry.hpp"
#include "core/unit/interlock.hpp"
#include "core/unit/seal.hpp"
#include "core/unit/setpoint_state.hpp"
#include "gateway/link/lock_holder.hpp"
#include "gateway/site.hpp"

namespace tidal::gateway {

class MaintenanceLocks : public Site {
 protected:
  explicit MaintenanceLocks(std::uint16_t gateways = 2) : Site(gateways) {
    for (const TurbineId turbine : every_turbine(2)) {
      report(turbine, [](Report& it) {
        it.configuration.format = newest_format;
        it.newest.version = {{900}, {1}};
        it.newest.generation_id = GenerationId{1};
        it.seal = {.top = {1}};
        it.is_seal_saved = true;
      });
    }
    add_account(0, "olga", "operator");
    add_account(0, "otto", "operator");
    add_account(0, "erin", "engineer");
    olga = log_in(0, "olga");
    otto = log_in(0, "otto");
    erin = log_in(0, "erin");
    pass(200ms);
  }

  void report(TurbineId turbine, const std::function<void(Report&)>& change) {
    for (Machine& machine : machines) {
      machine.array.for_unit(turbine, [&](ScriptedArray::Replica& it) { change(it.report); });
    }
  }

  std::vector<Request>& requests(int gateway, TurbineId turbine) {
    return machines[gateway].array.replica(turbine, 0).requests;
  }

  void decide(int gateway, TurbineId turbine) {
    if (requests(gateway, turbine).empty()) return;
    ScriptedArray& array = machines[gateway].array;
    const Request request = requests(gateway, turbine).back();
    VersionedSetpoints newest = array.replica(turbine, 0).report.newest;
    Seal seal = array.replica(turbine, 0).report.seal;
    const bool is_barred = tidal::is_barred({.locks = newest.locks, .seal = seal}, request.change);
    const Omission omission = request.only_stop.value ? Omission::overdue : Omission::none;
    if (!is_barred) {
      newest.version.revision = newest.version.revision + 1;
      count_revision(seal, request);
      apply_to_locks(newest.locks, request.change, array.cycle());
      newest.setpoints = with({newest.setpoints}, without(request.change, omission)).setpoints;
    }
    report(turbine, [&](Report& it) {
      it.newest = newest;
      it.seal = seal;
      if (!is_barred && is_stop(request.change)) it.saved_stop = {stop_id_of(array.cycle())};
      if (turbine_obeys) it.sample.feedback.locks = newest.locks;
      const StopId lost = request.lost_latch.value.value_or(it.relatched.value);
      if (std::exchange(it.relatched.value, lost) != lost)
        it.sample.feedback.latch = {array.cycle(), StopCause::unproven};
    });
    for (Machine& machine : machines) {
      if (&machine.array != &array && !tells_every_gateway) continue;
      machine.array.for_unit(turbine, [&](ScriptedArray::Replica& it) {
        const Configuration& configuration = it.report.configuration;
        machine.array.say(it, SavedSeal{{seal, newest, configuration.law, configuration.since,
                                         it.report.ancestry}});
      });
    }
    array.for_unit(turbine, [&](ScriptedArray::Replica& it) {
      array.say(it, Answer{.request = request.id,
                           .outcome = is_barred ? Outcome::expired : Outcome::on_disk,
                           .revision = newest.version.revision,
                           .start = array.cycle(),
                           .newest = newest,
                           .locked = is_barred,
                           .omission = {omission}});
      it.requests.clear();
    });
  }

  // These units never look at an unlock's known stops, so any will do.
  std::shared_ptr<Answered> begin(const std::string& token, const std::string& path, Json body,
                                  int gateway = 0) {
    if (path == "unlock") body.emplace("known_stops", Json::array({"0:0"}));
    return ask(gateway,
               {"POST", "/api/v1/" + path, {{"Authorization", "Bearer " + token}}, body.dump()});
  }

  std::shared_ptr<Answered> begin_account(int gateway, const std::string& name) {
    const Json account{{"name", name}, {"role", "operator"}, {"password", password}};
    return begin(site_token, "accounts", account, gateway);
  }

  // Gives a backup of the accounts, from before every gateway lost its disk.
  Json lose_the_accounts() {
    wait_until_caught_up();
    const Json logs = call(0, "GET", "ledgers/accounts").body["by_life"];
    Json backup;
    for (const Json& log : logs) {
      backup.push_back(call(0, "GET", "ledgers/accounts?life=" + log[0].dump()).body);
    }
    for (const int gateway : {0, 1}) {
      kill(gateway);
      remove_all(folder(gateway));
    }
    for (const int gateway : {0, 1}) start(gateway, /*waits=*/false);
    wait_until_caught_up();
    return backup;
  }

  bool decide_until(const std::function<bool()>& condition, int gateway = 0) {
    return until([&] {
      for (const TurbineId turbine : every_turbine(2)) decide(gateway, turbine);
      return condition();
    });
  }

  Answered post(const std::string& token, const std::string& path, const Json& body,
                int gateway = 0) {
    const auto answered = begin(token, path, body, gateway);
    EXPECT_TRUE(decide_until([&] { return answered->status != 0; }, gateway));
    return *answered;
  }

  Answered lock(const std::string& token, const std::string& reason, int gateway = 0) {
    return post(token, "lock", {{"turbines", {1}}, {"reason", reason}}, gateway);
  }

  Json locks(int gateway) { return call(gateway, "GET", "locks").body["locks"]; }

  Json audited(const std::string& action) {
    Json entry;
    EXPECT_TRUE(until([&] {
      entry = trail(0, "action=" + action)[0];
      return entry.is_object() && entry["outcome"] != "begun";
    }));
    return entry;
  }

  // As if the unit and its turbine had both gone back to their first disks.
  void block_cold_start(bool is_blocked) {
    report(1, [&](Report& it) {
      it.blocked_by = is_blocked ? ColdStartBlock::replica_missing : ColdStartBlock::none;
      it.newest = {.version = {is_blocked ? Cycle{900} : Cycle{1000}, {1}}};
      it.sample.feedback.locks = {};
    });
    for (Machine& machine : machines) {
      machine.array.for_unit(1, [&](ScriptedArray::Replica& it) { it.decides = !is_blocked; });
    }
    pass(is_blocked ? 1s : 200ms);
  }

  unsigned force_cold_start(int gateway) {
    return call(gateway, "POST", "turbines/1/reform", {{"formation", 900}, {"revision", 1}}).status;
  }

  // The unit and its turbine start again from disks that have this state.
  void cold_start_from(SealedState disks) {
    GroundState state{.setpoint_state = {.seal = disks.seal, .ancestry = disks.ancestry}};
    add_ancestor(state.setpoint_state, disks.point());
    begin_hold(state.setpoint_state.seal);
    disks.values.version.generation = machines[0].array.cycle();
    disks.values.generation_id = GenerationId{++generations};
    report(1, [&](Report& it) {
      it.newest = disks.values;
      it.seal = state.setpoint_state.seal;
      it.ancestry = state.setpoint_state.ancestry;
      it.sample.feedback.locks = disks.values.locks;
    });
  }

  SealedState disks() {
    return {.seal = unit().seal, .values = unit().newest, .ancestry = unit().ancestry};
  }
  void cut_power() { cold_start_from(disks()); }

  Json generation() { return call(0, "GET", "turbines/1").body["generation"]; }

  const Report& unit() { return machines[0].array.replica(1, 0).report; }
  bool holds(const std::string& name) { return unit().newest.locks.holds(lock_id_of(name)); }

  bool is_held() { return unit().seal.is_held; }

  void take_testimonies(int gateway) {
    GroundState state{.cycle = machines[0].array.cycle(),
                      .setpoint_state = {.generation_id = unit().newest.generation_id,
                                         .seal = unit().seal,
                                         .ancestry = unit().ancestry}};
    machines[gateway].array.for_unit(1, [&](ScriptedArray::Replica& it) {
      for (const Testimony& testimony : std::exchange(it.testimonies, {}))
        apply_testimony(state.setpoint_state, testimony);
    });
    report(1, [&](Report& it) {
      it.seal = state.setpoint_state.seal;
      it.ancestry = state.setpoint_state.ancestry;
      if (state.setpoint_state.turbine_run.id == refuted_run) {
        it.sample.feedback.latch = {state.cycle, StopCause::unproven};
      }
    });
  }

  void switch_law(Hash law, Cycle since) {
    report(1, [&](Report& it) {
      it.law = it.configuration.law = law;
      it.configuration.since = since;
      count_change(it.seal);
    });
  }

  void take_laws(int gateway) {
    ScriptedArray& array = machines[gateway].array;
    for (const auto& order : std::exchange(array.replica(1, 0).wanted, {})) {
      if (switches_laws && order.law != unit().law) switch_law(order.law, array.cycle());
    }
  }

  // Unit 1 serves every gateway.
  void serve(Duration span) {
    for (; span > 0s; span -= 1ms) {
      for (int gateway = 0; gateway < std::ssize(machines); ++gateway) {
        take_testimonies(gateway);
        take_laws(gateway);
        decide(gateway, 1);
      }
      pass(1ms);
    }
  }

  void wait_until_caught_up() {
    pass(1500ms);
    ASSERT_TRUE(until([&] { return is_current(0) && is_current(1); }));
  }

  std::uint32_t generations = 1;
  const Json one{{"turbines", {1}}};
  bool turbine_obeys = true;
  bool tells_every_gateway = false;  // of a saved seal; or the others wait for a report
  bool switches_laws = true;
  std::string olga, otto, erin;
};

}  // namespace tidal::gateway
