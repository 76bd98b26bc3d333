// One unit whose replicas run two builds. Its gateway asks for a format without first looking at
// the builds, so these tests show what the unit enforces by itself.
#include <gmock/gmock.h>

#include <set>

#include "gateway/link/gateway.hpp"
#include "os/law_guard.hpp"
#include "rig/rig.hpp"

namespace tidal::gateway {
namespace {

using testing::ElementsAre;

constexpr Formats older{};
constexpr Formats newer = next_build;

class AMixedUnit : public testing::Test {
 protected:
  [[nodiscard]] LocalTime now() const { return LocalTime{rig.now().time_since_epoch()}; }
  [[nodiscard]] TurbineView view() const { return gateway.view().turbine(Rig::unit, now()); }
  [[nodiscard]] Format format() const { return view().configuration.format; }

  void run(Duration span) {
    within_unit.clear();
    to_gateway.clear();
    for (; span > 0ms; span -= 10ms) {
      rig.run(10ms, [&](const Rig::Frame& frame) {
        const std::optional<PlainRow> row = frame.row();
        if (frame.to == NodeId::gateway(0)) {
          if (row) to_gateway.insert(row->format);
          gateway.receive(frame.bytes, now());
        } else if (frame.from.is_replica() && frame.to.is_replica() && frame.to.unit == Rig::unit) {
          if (row) within_unit.insert(row->format);
        }
        return true;
      });
      gateway.advance(now());
      while (const auto datagram = gateway.transmit(now())) {
        rig.deliver(datagram->to.index, datagram->bytes);
      }
    }
  }

  void restart_all(bool keep_disks, const std::array<Formats, replicas_per_unit>& builds) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      rig.restart(index, keep_disks, {}, builds.at(index));
    }
    run(6s);
  }

  void restart(ReplicaIndex index, bool keeps_disk, Formats build) {
    rig.restart(index, keeps_disk, {}, build);
    run(2s);
  }

  bool reaches(Format wanted) {
    gateway.reconfigurer().begin({{.turbine = Rig::unit, .format = wanted}}, now());
    run(4s);
    return gateway.reconfigurer().take_finished().at(0).failures.empty();
  }

  Rig rig;
  Gateway gateway{gateway_node_config_of(0, Rig::schedule(), Rig::site_key, os::installed_laws()),
                  Incarnation{77}, newer};
  std::set<Format> within_unit;  // of the frames in the last run
  std::set<Format> to_gateway;
};

TEST_F(AMixedUnit, FirstColdStartsInTheNewestFormatThatAllThreeSpeak) {
  restart_all(false, {newer, newer, newer});
  EXPECT_EQ(format(), newer.newest);
  rig = Rig{};
  gateway = Gateway{gateway_node_config_of(0, Rig::schedule(), Rig::site_key, os::installed_laws()),
                    Incarnation{78}, newer};
  restart_all(false, {newer, newer, older});
  EXPECT_EQ(format(), older.newest);
  EXPECT_EQ(view().reintegrated_replicas, 3);
}

TEST_F(AMixedUnit, IsRaisedAgainAfterItsDisksHaveGoneBackOnceAllThreeCan) {
  gateway.witness().load({});
  restart_all(false, {older, older, older});
  const std::array disks{rig.disk(0), rig.disk(1), rig.disk(2)};
  const TurbineDiskState of_turbine = rig.turbine_disk(true);
  restart_all(true, {newer, newer, newer});
  ASSERT_TRUE(reaches(newer.newest));

  const WitnessNotes notes{gateway.witness().copy_of(0).note};
  gateway = Gateway{gateway_node_config_of(0, Rig::schedule(), Rig::site_key, os::installed_laws()),
                    Incarnation{78}, newer};
  gateway.witness().load({WitnessEntry{}}, notes);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
    rig.disk(index) = disks.at(index);
  rig.restart_turbine(of_turbine);
  restart_all(true, {newer, newer, older});
  ASSERT_EQ(format(), older.newest);
  restart(2, true, newer);
  EXPECT_EQ(format(), newer.newest);
}

TEST_F(AMixedUnit, ThatIsAddedWaitsForAGatewayAndTakesItsFormat) {
  for (const Formats of_array : {older, newer}) {
    rig = Rig{};
    rig.count_as_added();
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
      rig.restart(index, false, {}, newer);
    rig.run(6s, [](const Rig::Frame&) { return true; });
    EXPECT_EQ(rig.last_obeyed().cycle, Cycle{});
    gateway =
        Gateway{gateway_node_config_of(0, Rig::schedule(), Rig::site_key, os::installed_laws()),
                Incarnation{78}, of_array};
    run(2s);
    EXPECT_EQ(format(), of_array.newest);
    EXPECT_EQ(view().reintegrated_replicas, 3);
  }
}

TEST_F(AMixedUnit, ThatIsAddedToARaisedArrayCountsAnOlderBuildAsMissing) {
  for (ReplicaIndex old = 0; old < replicas_per_unit; ++old) {
    rig = Rig{};
    rig.count_as_added();
    gateway =
        Gateway{gateway_node_config_of(0, Rig::schedule(), Rig::site_key, os::installed_laws()),
                Incarnation{78}, newer};
    std::array builds{newer, newer, newer};
    builds.at(old) = older;
    restart_all(false, builds);
    EXPECT_EQ(rig.last_obeyed().cycle, Cycle{});
    EXPECT_EQ(view().blocked_by, ColdStartBlock::replica_missing);
    restart(old, false, newer);
    EXPECT_EQ(format(), newer.newest);
    EXPECT_EQ(view().reintegrated_replicas, 3);
  }
}

TEST_F(AMixedUnit, ThatHasLostAllItsDisksIsForcedToStartInTheArraysFormat) {
  restart_all(false, {older, older, older});
  gateway.submit({.turbines = {Rig::unit}, .change = {.power_limit_w = 77'000}}, now());
  run(1s);
  restart_all(false, {newer, newer, newer});
  ASSERT_EQ(view().blocked_by, ColdStartBlock::setpoints_lost);
  ASSERT_TRUE(gateway.force_cold_start(Rig::unit, view().best_available.version, now()));
  run(2s);
  EXPECT_EQ(view().reintegrated_replicas, 3);
  EXPECT_EQ(format(), older.newest);
}

TEST_F(AMixedUnit, KeepsADrainForItsOwnerThroughAColdStart) {
  const auto outcome_of = [&](bool draining, DrainCaller caller) {
    gateway.drainer().begin({{Rig::unit, 0}}, draining, now(), caller);
    run(4s);
    return gateway.drainer().take_finished().at(0).outcome;
  };
  constexpr DrainOwner ann{1};
  constexpr DrainOwner bob{2};
  restart_all(false, {newer, newer, newer});
  ASSERT_EQ(outcome_of(true, {ann}), DrainOutcome::done);
  rig.restart(0, true, {}, newer);
  restart(1, true, newer);
  run(4s);
  EXPECT_EQ(outcome_of(true, {bob}), DrainOutcome::refused);
  EXPECT_EQ(outcome_of(false, {bob}), DrainOutcome::refused);
  EXPECT_EQ(view().drain.replica, 0);
  EXPECT_EQ(outcome_of(true, {ann}), DrainOutcome::done);
  EXPECT_EQ(outcome_of(false, {ann}), DrainOutcome::done);

  ASSERT_EQ(outcome_of(true, {bob}), DrainOutcome::done);
  EXPECT_EQ(outcome_of(false, {.owner = ann, .forces = true}), DrainOutcome::done);
  EXPECT_EQ(view().drain.replica, std::nullopt);
}

TEST_F(AMixedUnit, RefusesARepeatedDrainBesideADiskThatHasBrokenUnused) {
  restart_all(false, {newer, newer, newer});
  for (const DrainOutcome outcome : {DrainOutcome::done, DrainOutcome::refused}) {
    gateway.drainer().begin({{Rig::unit, 0}}, true, now(), {DrainOwner{1}});
    run(4s);
    EXPECT_EQ(gateway.drainer().take_finished().at(0).outcome, outcome);
    EXPECT_EQ(view().drain.replica, 0);
    rig.break_disk(2);
  }
}

TEST_F(AMixedUnit, GivesADrainToOnlyOneOfTwoWhoAskAtOnce) {
  restart_all(false, {newer, newer, newer});
  for (const DrainOwner owner : {DrainOwner{1}, DrainOwner{2}}) {
    gateway.drainer().begin({{Rig::unit, 0}}, true, now(), {owner});
  }
  run(4s);
  const auto results = gateway.drainer().take_finished();
  EXPECT_EQ(std::ranges::count(results, DrainOutcome::done, &DrainResult::outcome), 1);
  EXPECT_EQ(std::ranges::count(results, DrainOutcome::refused, &DrainResult::outcome), 1);
  EXPECT_EQ(view().drain.replica, 0) << "the loser's rollback has ended the winner's drain";
}

TEST_F(AMixedUnit, IsRaisedOnlyOnceItsLastReplicaSpeaksTheFormat) {
  restart_all(false, {newer, newer, older});
  EXPECT_FALSE(reaches(newer.newest));
  EXPECT_EQ(format(), older.newest);

  restart(2, true, newer);
  run(1s);
  EXPECT_THAT(within_unit, ElementsAre(older.newest));
  EXPECT_THAT(to_gateway, ElementsAre(newer.newest));

  const std::uint32_t missed = view().sample.feedback.missed_cycles;
  EXPECT_TRUE(reaches(newer.newest));
  run(1s);
  EXPECT_THAT(within_unit, ElementsAre(newer.newest));
  EXPECT_EQ(view().sample.feedback.missed_cycles, missed);
}

TEST_F(AMixedUnit, IsNeverLowered) {
  restart_all(false, {newer, newer, newer});
  EXPECT_FALSE(reaches(older.newest));
  EXPECT_EQ(format(), newer.newest);
}

TEST_F(AMixedUnit, KeepsItsFormatThroughAColdStart) {
  restart_all(false, {older, older, older});
  restart_all(true, {newer, newer, newer});
  EXPECT_EQ(format(), older.newest);
  ASSERT_TRUE(reaches(newer.newest));
  restart_all(true, {newer, newer, newer});
  EXPECT_EQ(format(), newer.newest);
  EXPECT_EQ(view().reintegrated_replicas, 3);
}

TEST_F(AMixedUnit, KeepsOutABuildThatIsTooOldAndSaysWhy) {
  restart_all(false, {newer, newer, newer});
  restart(1, false, older);
  EXPECT_THAT(view().reintegrated, ElementsAre(true, false, true));
  EXPECT_EQ(view().condition, Condition::commanded);
  EXPECT_TRUE(gateway.view().is_refused_for_its_format(Rig::unit, 1, now()));
  EXPECT_FALSE(gateway.view().is_refused_for_its_format(Rig::unit, 0, now()));
  restart(1, false, newer);
  EXPECT_EQ(view().reintegrated_replicas, 3);
}

TEST_F(AMixedUnit, CountsABuildThatIsTooOldAsMissingAtAColdStart) {
  restart_all(false, {newer, newer, newer});
  rig.restart(0, true, {}, newer);
  rig.restart(1, true, {}, newer);
  restart(2, false, older);
  ASSERT_EQ(view().blocked_by, ColdStartBlock::replica_missing);
  ASSERT_TRUE(gateway.force_cold_start(Rig::unit, view().best_available.version, now()));
  run(2s);
  EXPECT_THAT(view().reintegrated, ElementsAre(true, true, false));
  EXPECT_EQ(format(), newer.newest);
}

}  // namespace
}  // namespace tidal::gateway
