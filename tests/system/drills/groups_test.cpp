// Groups of several units, whose replicas share their processes, clocks and links.
#include "system/drills/drill_fixture.hpp"

namespace tidal::lab {
namespace {

class GroupDrills : public Drills, public testing::WithParamInterface<bool> {
 protected:
  [[nodiscard]] bool is_simulated() const override { return GetParam(); }
  [[nodiscard]] ArraySize array_size() const override { return size_; }

  // Its groups have 50, 10 and 3 units.
  ArraySize size_{.turbines = 63,
                  .hosts = 3,
                  .spares = 1,
                  .spare_after = 1s,
                  .turbines_per_station = 60,
                  .turbines_per_controller = 50};
};

INSTANTIATE_TEST_SUITE_P(, GroupDrills, testing::Bool(), [](const auto& simulated) {
  return simulated.param ? "simulated" : "real";
});

TEST_P(GroupDrills, AHostComesBackEmptyWhileOneOfTwoNetworksIsLost) {
  size_.networks = 2;
  drill(3, R"({at_s = 0.1, do = "cut", target = "host:all", network = 0, for_ms = 2000},
              {at_s = 0.3013, do = "kill", target = "host:1", disk = "empty", for_ms = 500})");
  EXPECT_EQ(count<Fault>([](const Fault& fault) { return fault.kind == FaultKind::kill; }), 63U);
  expect_no_latched_stop();
  expect_recovery();
}

TEST_P(GroupDrills, AFlippedBitHitsOneUnitAndAKilledLeaderItsWholeGroup) {
  drill(3, R"({at_s = 0.2013, do = "corrupt_state", target = "follower:7"},
              {at_s = 0.5013, do = "kill", target = "leader:55", for_ms = 200})");
  const Evidence evidence = load_evidence(out_);
  for (TurbineId turbine = 0; turbine < size_.turbines; ++turbine) {
    const auto faults = [&](FaultKind kind) {
      return std::ranges::count(evidence.units.at(turbine).faults, kind, &Fault::kind);
    };
    EXPECT_EQ(faults(FaultKind::corrupt_state), turbine == 7 ? 1 : 0) << turbine;
    EXPECT_EQ(faults(FaultKind::kill), turbine >= 50 && turbine < 60 ? 1 : 0) << turbine;
  }
  EXPECT_EQ(events_of(EventKind::corrupt), 1U);
  expect_no_latched_stop();
  expect_recovery();
}

TEST_P(GroupDrills, ASpareTakesADeadHostsGroupsAndHandsThemBack) {
  drill(5, R"({at_s = 0.2013, do = "kill", target = "host:1", for_ms = 2500},
              {at_s = 3.2, do = "hand_back", target = "host:1"})");
  expect_service(report_.figures.moves == 2 * 63, "each replica moved twice in time");
  expect_recovery();
}

TEST_P(GroupDrills, AHostMayDieWhileAnotherIsDrainedAndOff) {
  drill(6, R"({at_s = 0.2, do = "drain", target = "host:0", for_ms = 4300},
              {at_s = 2.2013, do = "kill", target = "host:0", for_ms = 1500},
              {at_s = 2.5013, do = "kill", target = "host:1", for_ms = 700})");
  expect_service(report_.figures.moves == 2 * 63, "each replica moved twice in time");
  expect_no_latched_stop();
  expect_recovery();
}

TEST_P(GroupDrills, AnArrayGrowsAndThenRetiresAHostAndAGroupsFirstTurbine) {
  drill(6, R"({at_s = 0.2, do = "grow", new_turbines = 20, new_hosts = 1},
              {at_s = 3, do = "retire", target = ["host:1", "turbine:50"]})");
  EXPECT_EQ(read_run_info(out_).added_turbines, 20);
  EXPECT_GE(report_.figures.moves, 50U);
  expect_recovery();
}

}  // namespace
}  // namespace tidal::lab
