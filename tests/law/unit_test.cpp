// One unit on the rig, as its gateway sees it, while laws are switched and fail.
#include <gtest/gtest.h>

#include "fuzz/insider.hpp"
#include "law/faulty_laws.hpp"

namespace tidal::fuzz {
namespace {

constexpr Hash sound{1};
constexpr Hash other{2};

constexpr std::array<InstalledLaw, 2> build_with(ControlLaw law) {
  return {{{pitch_and_brake, sound}, {law, other}}};
}

// Imitates a law whose result depends on its host's library or on an address.
template <int host>
void add_bias(Actuation& actuation) {
  actuation.torque_nm += host;
}
template <int host>
constexpr auto biased = build_with({"biased", faulty::law<add_bias<host>>});

constexpr auto stock = build_with(storm_control);
constexpr auto out_of_range = build_with(faulty::out_of_range);
constexpr auto erratic = build_with(faulty::erratic);

class AUnit : public testing::TestWithParam<int> {
 protected:
  void start(Laws laws) {
    unit = Insider{GetParam(), laws};
    unit.run(30s);
    ASSERT_EQ(view().mode, Mode::generating);
  }

  void upgrade(ReplicaIndex index, Laws laws) {
    unit.upgrade(index, laws);
    unit.run(2s);
  }

  void order(const Change& change) {
    unit.perform(change);
    unit.run(1s);
  }

  void switch_to(Hash law, const Insider::FrameObserver& observer = {}) {
    Configuration wanted = view().configuration;
    wanted.law = law;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      unit.perform(
          Forge{.from = Insider::gateway_id, .to = index, .message = Reconfiguration{wanted}});
    }
    unit.run(500ms, observer);
  }

  // From a fault to a rollback and a restart.
  void expect_a_stop_and_no_more(LawFault fault) {
    order({.power_limit_w = faulty::fatal_limit_w});
    EXPECT_EQ(view().law_fault, fault);
    EXPECT_EQ(latch().cause, StopCause::faulty_law);
    EXPECT_TRUE(latch().needs_restart());
    unit.run(2s);
    EXPECT_EQ(view().reintegrated_replicas, 3);

    const Cycle first_stop = latch().since;
    order({.release_stop = first_stop});
    unit.run(2s);
    EXPECT_GT(latch().since, first_stop) << "a restart tries the law again";
    EXPECT_EQ(latch().cause, StopCause::faulty_law);

    switch_to(sound);
    EXPECT_EQ(view().law_fault, LawFault::none);
    EXPECT_TRUE(latch().needs_restart()) << "only a person lifts the stop";
    order({.release_stop = latch().since});
    EXPECT_EQ(view().condition, gateway::Condition::commanded);
  }

  [[nodiscard]] gateway::TurbineView view() const {
    return unit.gateway().view().turbine(Rig::unit, unit.now());
  }
  [[nodiscard]] Latch latch() const { return view().sample.feedback.latch; }
  [[nodiscard]] std::uint32_t missed() const { return view().sample.feedback.missed_cycles; }

  Insider unit;
};

INSTANTIATE_TEST_SUITE_P(AtEitherHorizon, AUnit, testing::Values(0, 3));

TEST_P(AUnit, SwitchesItsLawAtTheAgreedCycleAndRepeatsTheLastCommandThere) {
  start(stock);
  const Insider unswitched = unit;
  const auto commands_after_switch_to = [&](Hash law) {
    unit = unswitched;
    std::map<Cycle, Actuation> commands;
    switch_to(law, [&](const Rig::Frame& /*frame*/, const Message& message) {
      const auto* vote = std::get_if<Vote>(&message);
      if (vote != nullptr && vote->ballot)
        commands[vote->ballot->command.cycle] = vote->ballot->command.actuation;
    });
    return commands;
  };
  const auto kept = commands_after_switch_to(sound);
  const auto switched = commands_after_switch_to(other);
  const Cycle first = view().configuration.since;
  EXPECT_EQ(switched.at(first - 1), kept.at(first - 1));
  EXPECT_NE(switched.at(first), kept.at(first));
  EXPECT_EQ(switched.at(first), switched.at(first - 1));
  EXPECT_EQ(view().law, other);
  EXPECT_EQ(missed(), 0);
}

TEST_P(AUnit, PutsOffASwitchWhileAReadingIsBadAndSoKeepsItsLoad) {
  start(stock);
  const Actuation before = unit.rig().last_obeyed().actuation;
  unit.rig().keep_logs();
  unit.rig().set_sensor_fault(SensorFault::out_of_range);
  Configuration wanted = view().configuration;
  wanted.law = other;
  unit.tell_replicas(Reconfiguration{wanted});
  for (int passed_ms = 0; passed_ms < 200; ++passed_ms) {
    if (!unit.rig().logged<Configured>().empty()) unit.rig().set_sensor_fault(SensorFault::none);
    unit.run(1ms);
    ASSERT_NEAR(unit.rig().last_obeyed().actuation.torque_nm, before.torque_nm, 830);
    ASSERT_NEAR(unit.rig().last_obeyed().actuation.pitch_mdeg, before.pitch_mdeg, 1'500);
  }
  EXPECT_EQ(view().law, other);
  EXPECT_FALSE(latch().is_set());
}

TEST_P(AUnit, KeepsItsLawWhileOneReplicaLacksTheNewOne) {
  start(stock);
  upgrade(2, Laws{stock}.first(1));
  ASSERT_EQ(view().reintegrated_replicas, 3);
  switch_to(other);
  EXPECT_EQ(view().law, sound);
}

TEST_P(AUnit, AdmitsOnlyAJoinerThatHoldsTheLawInForce) {
  start(stock);
  switch_to(other);
  upgrade(2, Laws{stock}.first(1));
  EXPECT_EQ(view().reintegrated_replicas, 2);
  EXPECT_TRUE(unit.gateway().view().is_refused_for_its_law(Rig::unit, 2, unit.now()));
  upgrade(2, Laws{stock}.last(1));
  EXPECT_EQ(view().reintegrated_replicas, 3);
  EXPECT_EQ(missed(), 0);
}

TEST_P(AUnit, KeepsItsLawThroughAColdStart) {
  start(stock);
  switch_to(other);
  const Cycle generation = view().newest.version.generation;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) unit.perform(Restart{index});
  unit.run(3s);
  EXPECT_GT(view().newest.version.generation, generation);
  EXPECT_EQ(view().law, other);
}

TEST_P(AUnit, StopsRatherThanRunAnotherLawAfterAColdStartWithoutItsOwn) {
  start(stock);
  switch_to(other);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
    unit.upgrade(index, Laws{stock}.first(1));
  unit.run(3s);
  EXPECT_EQ(view().law_fault, LawFault::missing);
  EXPECT_EQ(latch().cause, StopCause::faulty_law);
  upgrade(1, Laws{stock}.first(1));
  switch_to(sound);
  order({.release_stop = latch().since});
  EXPECT_EQ(view().condition, gateway::Condition::commanded);
}

TEST_P(AUnit, StopsForALawWhoseResultIsOutOfRange) {
  start(out_of_range);
  switch_to(other);
  expect_a_stop_and_no_more(LawFault::out_of_range);
}

TEST_P(AUnit, StopsForALawThatDiffersFromCallToCall) {
  start(erratic);
  switch_to(other);
  expect_a_stop_and_no_more(LawFault::diverged);
}

TEST_P(AUnit, StopsForALawThatDiffersFromHostToHost) {
  start(biased<0>);
  upgrade(1, biased<1>);
  upgrade(2, biased<2>);
  switch_to(other);
  expect_a_stop_and_no_more(LawFault::diverged);
}

TEST_P(AUnit, DoesNotBlameTheLawForOneHostThatMiscomputes) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    for (const Laws bad : {Laws{biased<1>}, Laws{erratic}, Laws{out_of_range}}) {
      start(biased<0>);
      upgrade(index, bad);
      switch_to(other);
      unit.run(20s);
      order({.power_limit_w = faulty::fatal_limit_w});
      unit.run(10s);
      EXPECT_EQ(latch().cause, StopCause::none) << int{index} << bad.back().name;
      EXPECT_EQ(view().law_fault, LawFault::none);
    }
  }
}

}  // namespace
}  // namespace tidal::fuzz
