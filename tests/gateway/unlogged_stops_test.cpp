// Stops that the units have saved, and the audit trail may lack.
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

class AStoppedTurbine : public Site {
 protected:
  AStoppedTurbine() { pass(5s); }

  Cycle cycle_at(TurbineId id) {
    return machines[0].array.cycle() + machines[0].array.replica(id, 0).offset_cycles;
  }

  void leap_an_hour(TurbineId id) {
    for (Machine& machine : machines) {
      machine.array.for_unit(id, [](ScriptedArray::Replica& it) { it.offset_cycles += 360'000; });
    }
    pass(1s);
  }

  // The unit decides a stop now, and reports it to both gateways.
  void stop_at_unit(TurbineId id) {
    const auto stop = static_cast<StopId>(cycle_at(id).value + 1);
    for (Machine& machine : machines) {
      machine.array.for_unit(id, [&](ScriptedArray::Replica& it) {
        it.report.newest.version.revision = it.report.newest.version.revision + 1;
        it.report.newest.setpoints.run = false;
        it.report.saved_stop = {stop};
      });
    }
  }

  void order_stop(int gateway, TurbineId id) {
    order(gateway, "setpoints", {{"turbines", {id}}, {"run", false}});
  }

  void order(int gateway, const std::string& action, const Json& body) {
    const auto answer = ask(
        gateway, {"POST", "/api/v1/" + action, {{"Authorization", "Bearer secret"}}, body.dump()});
    pass(10ms);
    ScriptedArray& array = machines[gateway].array;
    for (const TurbineId id : body["turbines"]) {
      stop_at_unit(id);
      const Revision revision =
          array.replica(id, 0).report.newest.version.revision + std::exchange(overtaken_by, 0);
      for (ReplicaIndex index = 0; index < 2; ++index) {
        array.answer({id, index}, Outcome::on_disk, revision, cycle_at(id) + 3);
      }
    }
    ASSERT_TRUE(until([&] { return answer->status == 200; }));
    pass(200ms);
  }

  void restart_gateways() {
    for (const int gateway : {0, 1}) kill(gateway);
    for (const int gateway : {0, 1}) start(gateway, /*waits=*/false);
    pass(8s);
  }

  std::vector<Json> found_at(int gateway) {
    std::vector<Json> turbines;
    for (const Json& entry : trail(gateway, "action=stop.found")) {
      turbines.push_back(entry["turbines"]);
    }
    return turbines;
  }

  int overtaken_by = 0;  // so many revisions come before that of the next order's first turbine
  const std::vector<Json> only_the_first{Json::array({0})};
};

TEST_F(AStoppedTurbine, GetsOneEntryIfTheTrailLacksItsStop) {
  order_stop(1, 1);
  stop_at_unit(0);
  for (int restarts = 0; restarts < 2; ++restarts) {
    restart_gateways();
    for (const int gateway : {0, 1}) EXPECT_EQ(found_at(gateway), only_the_first);
  }
}

TEST_F(AStoppedTurbine, GetsAnEntryThoughTheTrailHasAStopFromJustBefore) {
  order_stop(0, 0);
  stop_at_unit(0);
  restart_gateways();
  EXPECT_EQ(found_at(0), only_the_first);
}

TEST_F(AStoppedTurbine, GetsAnEntryThoughTheTrailHasAStopOfSeveralFromJustBefore) {
  order(0, "setpoints", {{"turbines", {0, 1}}, {"run", false}});
  stop_at_unit(0);
  restart_gateways();
  EXPECT_EQ(found_at(0), only_the_first);
}

TEST_F(AStoppedTurbine, GetsAnEntryThoughTheTrailHasALockFromJustBefore) {
  for (const TurbineId id : every_turbine(2)) {
    machines[0].array.configure(id, {.format = newest_format});
  }
  pass(200ms);
  order(0, "lock", {{"turbines", {0, 1}}, {"holder", "eve"}, {"reason", "divers"}});
  stop_at_unit(0);
  restart_gateways();
  EXPECT_EQ(found_at(0), only_the_first);
}

TEST_F(AStoppedTurbine, GetsNoEntryIfItsStopIsManyPagesBack) {
  order_stop(0, 0);
  for (int note = 0; note < 250; ++note) call(0, "POST", "logbook", {{"text", "all is well"}});
  restart_gateways();
  EXPECT_THAT(found_at(0), testing::IsEmpty());
}

TEST_F(AStoppedTurbine, GetsNoEntryWhileTheGatewayThatHasItsStopIsAway) {
  kill(0);
  order_stop(1, 0);
  kill(1);
  start(0, /*waits=*/false);
  pass(8s);
  start(1, /*waits=*/false);
  pass(8s);
  EXPECT_THAT(found_at(0), testing::IsEmpty());
}

// TALLY-3.
TEST_F(AStoppedTurbine, ThatIsAnHourAheadOfTheOthersGetsAnEntryOnlyIfTheTrailLacksItsStop) {
  leap_an_hour(0);
  order(0, "setpoints", {{"turbines", {0, 1}}, {"run", false}});
  restart_gateways();
  EXPECT_THAT(found_at(0), testing::IsEmpty());
  stop_at_unit(0);
  restart_gateways();
  EXPECT_EQ(found_at(0), only_the_first);
}

class ALimitedTurbine : public AStoppedTurbine {
 protected:
  void set_at_unit(TurbineId id, const std::function<void(VersionedSetpoints&)>& change) {
    for (Machine& machine : machines) {
      machine.array.for_unit(id, [&](ScriptedArray::Replica& it) {
        it.report.newest.version.revision = it.report.newest.version.revision + 1;
        it.report.newest.start = cycle_at(id);
        change(it.report.newest);
      });
    }
  }

  void limit_at_unit(TurbineId id) {
    set_at_unit(id, [](VersionedSetpoints& it) { it.setpoints.power_limit_w = 100'000; });
  }
};

TEST_F(ALimitedTurbine, GetsOneEntryIfTheTrailLacksItsLimitThoughItHadThatBefore) {
  order(0, "setpoints", {{"turbines", {0, 1}}, {"power_limit_w", 100'000}});
  pass(6s);
  order(0, "setpoints", {{"turbines", {0}}, {"power_limit_w", 300'000}});
  for (const TurbineId id : every_turbine(2)) limit_at_unit(id);
  for (int restarts = 0; restarts < 2; ++restarts) restart_gateways();
  const Json found = trail(1, "action=limit.found");
  ASSERT_EQ(found.size(), 1) << found;
  EXPECT_EQ(found[0]["turbines"], Json::array({0}));
  EXPECT_EQ(found[0]["after"]["power_limit_w"], 100'000);
}

// TALLY-3. The two orders overlap, and the one that was audited first was carried out last.
TEST_F(ALimitedTurbine, ThatIsAnHourAheadOfTheOthersGetsNoEntryForALimitThatTheTrailHas) {
  leap_an_hour(0);
  overtaken_by = 2;
  order(0, "setpoints", {{"turbines", {0, 1}}, {"power_limit_w", 100'000}});
  order(0, "setpoints", {{"turbines", {0}}, {"power_limit_w", 300'000}});
  for (const TurbineId id : every_turbine(2)) limit_at_unit(id);
  restart_gateways();
  EXPECT_THAT(trail(1, "action=limit.found"), testing::IsEmpty());
}

// TALLY-3.
TEST_F(ALimitedTurbine, ThatIsAnHourAheadGetsAnEntryIfTheTrailLacksItsLimit) {
  order(0, "setpoints", {{"turbines", {0, 1}}, {"power_limit_w", 100'000}});
  pass(6s);
  order(0, "setpoints", {{"turbines", {0}}, {"power_limit_w", 300'000}});
  leap_an_hour(0);
  for (const TurbineId id : every_turbine(2)) limit_at_unit(id);
  restart_gateways();
  EXPECT_EQ(trail(1, "action=limit.found").size(), 1);
}

// PRESS-3. Gateway 1 learns of the order from the other, but cannot write it.
TEST_F(ALimitedTurbine, GetsNoEntryFromAGatewayWhoseDiskHasYetToTakeItsOrder) {
  kill(1);
  order(0, "setpoints", {{"turbines", {0}}, {"power_limit_w", 100'000}, {"run", false}});
  limit_at_unit(0);
  start(1, /*waits=*/false);
  std::optional<FullDisk> full_disk;
  cut(0, 1);
  pass(500ms);
  full_disk.emplace();
  heal();
  pass(8s);
  full_disk.reset();
  pass(8s);
  EXPECT_THAT(trail(0, "who=(unknown)"), testing::IsEmpty());
}

TEST_F(ALimitedTurbine, GetsOneEntryIfTheTrailLacksItsExportOrder) {
  set_at_unit(0, [](VersionedSetpoints& it) {
    it.setpoints.export_share_w = 100'000;
    it.export_order = ordinal_for(it.start, 0.2, 0);
  });
  for (int restarts = 0; restarts < 2; ++restarts) restart_gateways();
  EXPECT_EQ(trail(1, "action=limit.found").size(), 1);
}

}  // namespace
}  // namespace tidal::gateway
