#include <gtest/gtest.h>

#include <functional>
#include <vector>

#include "core/base/random.hpp"
#include "core/clock/array_clock.hpp"

#include "clock/scripted_clock.hpp"

namespace tidal {
namespace {

constexpr Duration bound = 250us;

Offsets offsets_of(std::initializer_list<Duration> values) {
  Offsets offsets;
  for (const Duration value : values) offsets.push_back(value);
  return offsets;
}

TEST(FaultTolerantAverage, IgnoresOneWildClockInEitherDirection) {
  EXPECT_EQ(fault_tolerant_average(offsets_of({10us, 20us, 1h})), 15us);
  EXPECT_EQ(fault_tolerant_average(offsets_of({10us, 20us, -1h})), 5us);
  EXPECT_EQ(fault_tolerant_average(offsets_of({10us, 1h})), 10us);
  EXPECT_EQ(fault_tolerant_average(offsets_of({1h})), 0us);
}

TEST(Reading, CountsSteeringAwayFromTheOtherClockButNotTowardsIt) {
  const Reading ahead{.offset = 30us, .steered = 100us};
  EXPECT_EQ(ahead.distance(60us), 70us);
  EXPECT_EQ(ahead.distance(120us), 30us);
  EXPECT_EQ(ahead.distance(200us), 70us);
}

// The four clocks of one unit, each reading the other three once a cycle over a jittery wire.
class UnitClocks : public testing::Test {
 protected:
  struct ClockUnderTest {
    Duration offset;
    double drift_ppm;
    ArrayClock clock;
    bool alive = true;
    ClockState reported_at_most = ClockState::synchronized;
  };

  void start(Sync sync) {
    constexpr std::array offsets{0ms, 1000ms, 400ms, 750ms};
    constexpr std::array drifts{200.0, -200.0, 200.0, -200.0};
    for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
      NodeConfig node_config{.self = {0, index}};
      node_config.timetable.timing.clock_bound = bound;
      for (ReplicaIndex other = 0; other <= turbine_node_index; ++other) {
        if (other != index) node_config.peers.push_back({.id = {0, other}});
      }
      if (distant_peer) node_config.peers.push_back({.id = *distant_peer});
      const LocalTime local{offsets[index]};
      members.push_back(
          {offsets[index], drifts[index],
           ArrayClock{node_config, local, ArrayTime{offsets[index]}, ArrayTime{}, sync}});
    }
    run(1s);
  }

  [[nodiscard]] LocalTime local(ReplicaIndex index, Duration later = 0ns) const {
    const ClockUnderTest& member = members[index];
    return LocalTime{now + later + member.offset + gain_over(now + later, member.drift_ppm)};
  }
  [[nodiscard]] ArrayTime time(ReplicaIndex index) const {
    return members[index].clock.estimate(local(index));
  }
  [[nodiscard]] bool is_synchronized(ReplicaIndex index) const {
    return members[index].clock.state(local(index)) == ClockState::synchronized;
  }

  void exchange(ReplicaIndex from, ReplicaIndex to) {
    const auto trip = [&] { return 10us + Duration{random.below(40'000)}; };
    const Duration there = trip();
    Delivery frame{.from = {0, from},
                   .stamp = members[from].clock.stamp(local(from)),
                   .round_trip = there + trip()};
    frame.stamp.time += false_offset(from, to) - slowness(from, to);
    frame.round_trip = frame.round_trip.value_or(0ns) + 2 * slowness(from, to);
    frame.stamp.state = std::min(frame.stamp.state, members[from].reported_at_most);
    members[to].clock.observe(frame, local(to, there));
  }

  // Returns the worst skew between clocks that considered themselves synchronized.
  Duration run(Duration span) {
    Duration worst{};
    for (const Duration end = now + span; now < end; now += 10ms) {
      for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
        if (!members[index].alive) continue;
        for (ReplicaIndex from = 0; from <= turbine_node_index; ++from) {
          if (from != index && members[from].alive && reaches(from, index)) exchange(from, index);
        }
        members[index].clock.correct(local(index));
        for (ReplicaIndex other = 0; other < index; ++other) {
          const bool both_synchronized =
              is_synchronized(index) && is_synchronized(other) && members[other].alive;
          if (both_synchronized) worst = std::max(worst, abs(time(index) - time(other)));
        }
      }
    }
    return worst;
  }

  Duration run_with_replica_0_gaining(double extra_ppm, Duration span) {
    Duration worst{};
    for (const Duration end = now + span; now < end;) {
      members[0].offset += gain_over(10ms, extra_ppm);
      worst = std::max(worst, run(10ms));
    }
    return worst;
  }

  [[nodiscard]] int synchronized_count() const {
    int synchronized = 0;
    for (ReplicaIndex index = 0; index <= turbine_node_index; ++index)
      synchronized += is_synchronized(index) ? 1 : 0;
    return synchronized;
  }

  Duration now{};
  Random random{1};
  std::optional<NodeId> distant_peer;
  std::vector<ClockUnderTest> members;
  std::function<Duration(ReplicaIndex, ReplicaIndex)> false_offset =
      [](ReplicaIndex, ReplicaIndex) { return 0ns; };
  std::function<Duration(ReplicaIndex, ReplicaIndex)> slowness = false_offset;  // of each trip
  std::function<bool(ReplicaIndex, ReplicaIndex)> reaches = [](ReplicaIndex, ReplicaIndex) {
    return true;
  };
};

TEST_F(UnitClocks, AllStepToTheLatestAtAColdStart) {
  start(Sync::on);
  EXPECT_EQ(synchronized_count(), 4);
  EXPECT_NEAR(in_ms(time(0).time_since_epoch() - now), 1000, 1);
}

TEST_F(UnitClocks, StayColdForAWhileAfterTheirLastPeerAppears) {
  reaches = [](ReplicaIndex from, ReplicaIndex to) { return from != 2 && to != 2; };
  start(Sync::on);
  reaches = [](ReplicaIndex, ReplicaIndex) { return true; };
  run(250ms);
  EXPECT_EQ(members[0].clock.state(local(0)), ClockState::cold);
  run(250ms);
  EXPECT_EQ(synchronized_count(), 4);
}

TEST_F(UnitClocks, LeaveTheColdStateThoughOneKeepsRunningAhead) {
  reaches = [](ReplicaIndex, ReplicaIndex) { return false; };
  start(Sync::on);
  reaches = [](ReplicaIndex, ReplicaIndex) { return true; };
  for (int cycle = 0; cycle < 320; ++cycle) {
    members[turbine_node_index].offset += 500us;
    run(10ms);
  }
  for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
    EXPECT_NE(members[index].clock.state(local(index)), ClockState::cold);
  }
}

// Each new reading is so wide that it agrees with the narrow one from before the jump.
TEST_F(UnitClocks, AClockThatJumpsBehindSlowLinksIsUnsynchronizedWithinThreeCycles) {
  start(Sync::on);
  for (const Duration jump : {1200us, -1200us, -9'000us, -18'000us}) {
    run(1s);
    ASSERT_TRUE(is_synchronized(0));
    members[0].offset += jump;
    slowness = [](ReplicaIndex from, ReplicaIndex to) { return from == 0 || to == 0 ? 20ms : 0ms; };
    run(20ms);
    for (int cycle = 0; cycle < 20; ++cycle) {
      run(10ms);
      ASSERT_FALSE(is_synchronized(0)) << jump.count() << ", " << cycle;
    }
    slowness = [](ReplicaIndex, ReplicaIndex) { return 0ms; };
  }
}

// After a cut, the first frames echo nothing that is still remembered, and so give no reading.
TEST_F(UnitClocks, FramesWithoutAReadingDoNotReviveOldOnes) {
  start(Sync::on);
  reaches = [](ReplicaIndex, ReplicaIndex to) { return to != 0; };
  run(80ms);
  for (const ReplicaIndex peer : {ReplicaIndex{1}, ReplicaIndex{2}, turbine_node_index}) {
    const Stamp stepped{time(peer) - 1150us, ClockState::synchronized};
    members[0].clock.observe({.from = {0, peer}, .stamp = stepped}, local(0));
  }
  EXPECT_FALSE(is_synchronized(0));
}

TEST_F(UnitClocks, StayWithinFortyMicrosecondsAtTheExtremesOfDrift) {
  start(Sync::on);
  EXPECT_LT(run(60s), 40us);
  EXPECT_EQ(synchronized_count(), 4);
}

TEST_F(UnitClocks, DriftApartAndFallSilentWithoutSync) {
  start(Sync::off);
  run(2s);
  EXPECT_GT(abs(time(0) - time(1)), 800us);
  EXPECT_EQ(synchronized_count(), 0);
}

TEST_F(UnitClocks, MaskATwoFacedClock) {
  start(Sync::on);
  false_offset = [](ReplicaIndex from, ReplicaIndex to) {
    return from != 2 ? 0us : to == 0 ? 200us : -200us;
  };
  EXPECT_LT(run(10s), 80us);
  EXPECT_EQ(synchronized_count(), 4);
}

TEST_F(UnitClocks, AClockThatJumpsIsUnsynchronizedAtOnceAndReturnsWithoutMovingTheRest) {
  start(Sync::on);
  const Duration lead_before = time(1).time_since_epoch() - now;
  members[0].offset += 5ms;
  run(10ms);
  EXPECT_FALSE(is_synchronized(0));
  EXPECT_EQ(synchronized_count(), 3);
  EXPECT_LT(run(50ms), 100us);
  EXPECT_EQ(synchronized_count(), 4);
  EXPECT_LT(abs(time(1).time_since_epoch() - now - lead_before), 50us);
}

TEST_F(UnitClocks, ThreeStaySynchronizedButTwoCannot) {
  start(Sync::on);
  members[1].alive = false;
  EXPECT_LT(run(10s), 60us);
  EXPECT_EQ(synchronized_count(), 3);
  members[2].alive = false;
  run(200ms);
  EXPECT_EQ(synchronized_count(), 0);
}

TEST_F(UnitClocks, AClockAtTheEdgeOfTheBoundDoesNotSilenceTheOnlyOtherReplica) {
  start(Sync::on);
  members[1].alive = false;
  run(1s);
  members[2].offset += 260us;
  run(10ms);
  EXPECT_FALSE(is_synchronized(2));
  EXPECT_TRUE(is_synchronized(0));
}

// The turbine reads nobody, so it is still off, and unsynchronized, when replica 1's clock fails.
// Readings are about 140 us wide, which leaves the other two hardly any margin.
TEST_F(UnitClocks, TheLastTwoReplicasDoNotStayAtTheEdgeOfTheirTurbinesBound) {
  slowness = [](ReplicaIndex, ReplicaIndex) { return 110us; };
  start(Sync::on);
  reaches = [](ReplicaIndex, ReplicaIndex to) { return to != turbine_node_index; };
  members[turbine_node_index].reported_at_most = ClockState::unsynchronized;
  members[turbine_node_index].offset += 90us;
  members[1].reported_at_most = ClockState::unsynchronized;
  run(30ms);
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{2}}) {
    EXPECT_LT(abs(time(index) - time(turbine_node_index)), 35us) << int{index};
    EXPECT_TRUE(is_synchronized(index)) << int{index};
  }
}

TEST_F(UnitClocks, ATurbineDoesNotStepAwayFromItsOneGoodReplica) {
  start(Sync::on);
  members[1].alive = false;
  run(1s);
  false_offset = [](ReplicaIndex from, ReplicaIndex to) {
    return from == 2 && to == turbine_node_index ? -230us : 0us;
  };
  for (int cycle = 0; cycle < 20; ++cycle) {
    run(10ms);
    EXPECT_LT(abs(time(turbine_node_index) - time(0)), 60us);
  }
}

TEST_F(UnitClocks, AnUnsynchronizedTurbineOnlySlewsToReplicasThatAreWithinTheBound) {
  start(Sync::on);
  ArrayClock& turbine = members[turbine_node_index].clock;
  for (Duration later = 1s; later < 1100ms; later += 10ms) {
    const LocalTime at = local(turbine_node_index, later);
    const ArrayTime before = turbine.estimate(at);
    for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}, ReplicaIndex{2}}) {
      const Stamp stamp{before - 50us, ClockState::synchronized};  // so it seems 150 us ahead
      turbine.observe({.from = {0, index}, .stamp = stamp, .round_trip = 400us}, at);
    }
    turbine.correct(at);
    EXPECT_EQ(turbine.state(at), ClockState::unsynchronized);
    EXPECT_EQ(turbine.estimate(at), before);
  }
}

TEST_F(UnitClocks, AnOvertakenFrameDoesNotUndoWhatIsKnownOfItsSender) {
  start(Sync::on);
  for (const ReplicaIndex peer : {ReplicaIndex{1}, ReplicaIndex{2}, turbine_node_index}) {
    const Delivery old{.from = {0, peer}, .stamp = {.state = ClockState::cold}, .overtaken = true};
    members[0].clock.observe(old, local(0));
  }
  EXPECT_TRUE(is_synchronized(0));
}

TEST_F(UnitClocks, UnsynchronizedReplicasDoNotCountTowardsTheBound) {
  start(Sync::on);
  members[turbine_node_index].alive = false;
  members[1].reported_at_most = members[2].reported_at_most = ClockState::unsynchronized;
  run(500ms);
  EXPECT_FALSE(is_synchronized(0));
}

TEST_F(UnitClocks, ReadingsFromBeforeAClockWasSynchronizedDoNotCount) {
  start(Sync::on);
  members[turbine_node_index].alive = false;
  run(500ms);
  members[1].reported_at_most = members[2].reported_at_most = ClockState::unsynchronized;
  for (const ReplicaIndex peer : {ReplicaIndex{1}, ReplicaIndex{2}}) {
    exchange(peer, 0);
    const Delivery stepped{.from = {0, peer},
                           .stamp = {time(peer) + 5ms, ClockState::synchronized}};
    members[0].clock.observe(stepped, local(0));
  }
  EXPECT_FALSE(is_synchronized(0));
}

// A standing offset uses up part of the bound, and a slow network needs the rest.
TEST_F(UnitClocks, AClockThatRunsFastByTheRateLimitStaysCloseToItsUnit) {
  start(Sync::on);
  members[1].alive = false;
  EXPECT_LT(run_with_replica_0_gaining(500, 3s), 65us);
  // The others correct their rates towards it, so only a larger error shows its standing offset.
  EXPECT_LT(run_with_replica_0_gaining(1500, 3s), 52us);
}

// Otherwise two such units, whose other replicas read only each other, would drift away together.
TEST_F(UnitClocks, OneReplicaThatIsFarBehindTheArraySpeedsUpItsUnit) {
  distant_peer = NodeId::replica(1, 0);
  start(Sync::on);
  members[0].alive = false;
  members[2].drift_ppm = -200;
  run(4s);
  const Duration lead_before = time(turbine_node_index).time_since_epoch() - now;
  for (int cycle = 0; cycle < 300; ++cycle) {
    for (const auto& [index, behind] :
         {std::pair{ReplicaIndex{1}, 1000us}, {ReplicaIndex{2}, 0us}}) {
      const Stamp stamp{time(index) + behind, ClockState::synchronized};
      members[index].clock.observe({.from = *distant_peer, .stamp = stamp, .round_trip = 0us},
                                   local(index));
    }
    run(10ms);
  }
  EXPECT_GT(time(turbine_node_index).time_since_epoch() - now - lead_before, 0us);
}

TEST_F(UnitClocks, AClockWithAWildOscillatorIsNotSynchronizedJustAfterAStep) {
  start(Sync::on);
  for (int cycle = 0; cycle < 100; ++cycle) {
    run_with_replica_0_gaining(50'000, 10ms);
    EXPECT_FALSE(is_synchronized(0)) << cycle;
  }
}

TEST_F(UnitClocks, AClockWhoseOscillatorRecoversDoesNotOvershoot) {
  start(Sync::on);
  run_with_replica_0_gaining(3'000, 1500ms);
  run(200ms);
  EXPECT_LT(time(2) - time(0), 7us);
}

// The worst that a healthy turbine can do unobserved is to drift and correct its rate away, in
// full.
TEST_F(UnitClocks, TheBoundOfAReplicaThatNoLongerHearsItsTurbineCoversTheWorstCase) {
  start(Sync::on);
  members[1].alive = false;
  run(1s);
  const Duration since = now;
  const ArrayTime turbine_then = time(turbine_node_index);
  reaches = [](ReplicaIndex from, ReplicaIndex to) {
    return from != turbine_node_index || to != 0;
  };
  for (int cycle = 0; cycle < 100; ++cycle) {
    run(10ms);
    for (const double ppm : {-700.0, 700.0}) {
      const ArrayTime turbine = turbine_then + (now - since) + gain_over(now - since, ppm);
      ASSERT_GE(members[0].clock.error_bound(local(0)), abs(time(0) - turbine)) << cycle;
    }
  }
}

TEST_F(UnitClocks, AClockThatHasJumpedIsNotHeldBackByItsLastReadingOfADeadOne) {
  start(Sync::on);
  members[0].alive = false;
  run(50ms);
  members[1].offset += 160us;
  run(80ms);
  EXPECT_LT(abs(time(1) - time(turbine_node_index)), 15us);
}

TEST_F(UnitClocks, ACutOffReplicaIsUnsynchronizedBeforeItsPeersCanHaveSteppedAway) {
  reaches = [](ReplicaIndex from, ReplicaIndex to) {
    return from != turbine_node_index || to != 0;
  };
  start(Sync::on);
  ASSERT_TRUE(is_synchronized(0));
  reaches = [](ReplicaIndex, ReplicaIndex to) { return to != 0; };
  run(40ms);
  EXPECT_FALSE(is_synchronized(0));
  EXPECT_GT(members[0].clock.error_bound(local(0)), bound) << "its proof is void";
}

TEST_F(UnitClocks, NeverWakeBeforeTheTimeAskedFor) {
  start(Sync::on);
  for (Duration ahead = 1ns; ahead < 10h; ahead *= 3) {
    const ArrayClock& clock = members[1].clock;
    const Duration overshoot = clock.estimate(clock.when(time(1) + ahead)) - (time(1) + ahead);
    EXPECT_GE(overshoot, 0ns);
    EXPECT_LT(overshoot, 1us);
  }
}

TEST(ALateFrame, DoesNotSilenceAClockThatHasJustReadItsTurbine) {
  auto clock = ScriptedClock::in_step_with(
      {ScriptedClock::peer, ScriptedClock::other_peer, ScriptedClock::turbine});
  clock.pass(2, {ScriptedClock::other_peer, ScriptedClock::turbine}, 0ns);
  clock.hear(ScriptedClock::turbine, 0ns);
  clock.hear_late(ScriptedClock::peer, 19ms);
  clock.pass(1);
  EXPECT_EQ(clock.state(), ClockState::synchronized);
  clock.pass(2);
  EXPECT_EQ(clock.state(), ClockState::unsynchronized);
}

TEST(ClockFilter, ReplacesAReadingWithOneThatOnlyJustOverlapsIt) {
  RemoteClock remote{.reading = Reading{.error = 120us}};
  remote.update({.offset = 100us, .error = 140us}, 0);
  EXPECT_EQ(remote.reading.value().offset, 0us);
  remote.update({.offset = 250us, .error = 140us}, 0);
  EXPECT_EQ(remote.reading.value().offset, 250us);
}

TEST(ClockFilter, ReplacesAReadingWithAWiderOneOnceTheLocalClockHasSteeredAway) {
  RemoteClock remote{.reading = Reading{.error = 2us}};
  remote.update({.error = 100us, .steered = 50us}, 0);
  EXPECT_EQ(remote.reading.value().error, 2us);
  remote.update({.error = 100us, .steered = 130us}, 0);
  EXPECT_EQ(remote.reading.value().error, 100us);
}

}  // namespace
}  // namespace tidal
