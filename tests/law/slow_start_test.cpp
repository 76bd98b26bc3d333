// One unit on the rig, with a law that takes time to start, as a library does.
#include <gtest/gtest.h>

#include "core/control/shipped_laws.hpp"
#include "fuzz/insider.hpp"

namespace tidal::fuzz {
namespace {

constexpr Hash library{2};
constexpr InstalledLaw its_code{storm_control, library};

struct SlowLaw final : RunningLaw {
  bool prepare() override { return is_ready = is_ready || may_start; }
  LawStep step(const LawInput& input) override {
    if (++attempts % attempts_per_step != 0) return {.is_put_aside = true};
    LawStep result = has_state ? law.step(input) : LawStep{.lost = true};
    if (steps_until_flip > 0 && --steps_until_flip == 0) result.actuation.pitch_mdeg ^= 1024;
    return result;
  }
  [[nodiscard]] Hash digest() const override { return law.digest(); }
  [[nodiscard]] Bytes checkpoint(std::span<std::byte> room) const override {
    return law.checkpoint(room);
  }
  bool restore(Bytes checkpoint) override {
    return has_state = prepare() && law.restore(checkpoint);
  }
  void reset() override {
    law.reset();
    has_state = prepare();
  }

  BuiltInLaw law{its_code};
  bool may_start = false;
  bool is_ready = false;
  bool has_state = false;
  int steps_until_flip = 0;
  int attempts = 0;
  int attempts_per_step = 1;
};

struct AUnitWithALibrary : testing::Test {
  explicit AUnitWithALibrary(int horizon_cycles = 0) : unit(horizon_cycles) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      hosted.at(index) = {Hash{}, &laws.at(index), largest_checkpoint_bytes};
      unit.rig().host(index, {&hosted.at(index), 1});
      restart(index, false);
    }
    unit.run(10s);
  }

  void restart(ReplicaIndex index, bool keeps_disk) {
    laws.at(index) = {};
    unit.rig().restart(index, keeps_disk);
  }

  void install(Hash law) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      hosted.at(index).fingerprint = law;
      unit.rig().tell_of_new_laws(index);
    }
  }

  void order_switch() {
    Configuration wanted = view().configuration;
    wanted.law = library;
    unit.tell_replicas(Reconfiguration{wanted});
    unit.run(100ms);
  }

  void run_the_library() {
    install(library);
    for (SlowLaw& law : laws) law.may_start = true;
    order_switch();
    unit.run(1s);
    ASSERT_EQ(view().law, library);
  }

  void expect_service_after_a_restart() {
    unit.run(3s);
    unit.perform(Change{.release_stop = view().sample.feedback.latch.since});
    unit.run(1s);
    EXPECT_EQ(view().law, library);
    EXPECT_EQ(view().law_fault, LawFault::none);
    EXPECT_EQ(view().condition, gateway::Condition::commanded);
    EXPECT_EQ(view().reintegrated_replicas, 3);
  }

  [[nodiscard]] gateway::TurbineView view() const {
    return unit.gateway().view().turbine(Rig::unit, unit.now());
  }
  [[nodiscard]] std::uint32_t missed() const { return view().sample.feedback.missed_cycles; }

  std::array<SlowLaw, replicas_per_unit> laws;
  std::array<HostedLaw, replicas_per_unit> hosted;
  Insider unit;
};

TEST_F(AUnitWithALibrary, SwitchesOnlyOnceAllHaveStartedItEvenIfTheOrderCameBeforeItsFiles) {
  const std::uint32_t before = missed();
  order_switch();
  install(library);
  laws[0].may_start = laws[1].may_start = true;
  unit.run(1s);
  EXPECT_TRUE(laws[0].is_ready);
  EXPECT_NE(view().configuration.law, library);
  run_the_library();
  EXPECT_EQ(missed(), before);
}

// The third replica puts nothing aside, so a step that was half taken would make them differ.
TEST_F(AUnitWithALibrary, MissesNoCycleThoughTwoReplicasPutEveryStepAsideFromTheSwitchOn) {
  const std::uint32_t before = missed();
  laws[0].attempts_per_step = 2;
  laws[1].attempts_per_step = 4;
  run_the_library();
  unit.perform(Change{.power_limit_w = 200'000});
  unit.run(1s);
  EXPECT_EQ(missed(), before);
  EXPECT_EQ(view().reintegrated_replicas, 3);
  EXPECT_GT(laws[1].attempts, 3 * laws[2].attempts);
  EXPECT_EQ(laws[0].digest(), laws[2].digest());
  EXPECT_EQ(laws[1].digest(), laws[2].digest());
}

TEST_F(AUnitWithALibrary, AdmitsAReplicaWithAnEmptyDiskOnceThatHasStartedIt) {
  run_the_library();
  const std::uint32_t before = missed();
  restart(0, false);
  unit.run(5s);
  EXPECT_EQ(view().reintegrated_replicas, 2);
  laws[0].may_start = true;
  unit.run(1s);
  EXPECT_EQ(view().reintegrated_replicas, 3);
  EXPECT_EQ(missed(), before);
}

TEST_F(AUnitWithALibrary, AdmitsNoReplicaThatHasOtherBytes) {
  run_the_library();
  hosted[1].fingerprint = Hash{3};
  restart(1, true);
  laws[1].may_start = true;
  unit.run(3s);
  EXPECT_EQ(view().reintegrated_replicas, 2);
  EXPECT_TRUE(unit.gateway().view().is_refused_for_its_law(Rig::unit, 1, unit.now()));
  install(library);
  unit.run(1s);
  EXPECT_EQ(view().reintegrated_replicas, 3);
}

TEST_F(AUnitWithALibrary, WaitsForItAfterAPowerCutAndDoesNotTakeItForMissing) {
  run_the_library();
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) restart(index, true);
  unit.run(10s);
  EXPECT_EQ(view().reintegrated_replicas, 0);
  for (SlowLaw& law : laws) law.may_start = true;
  expect_service_after_a_restart();
}

TEST_F(AUnitWithALibrary, SaysThatItIsMissingAndRunsItOnceItIsBack) {
  run_the_library();
  install(Hash{});
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) restart(index, true);
  unit.run(5s);
  EXPECT_EQ(view().law_fault, LawFault::missing);
  install(library);
  for (SlowLaw& law : laws) law.may_start = true;
  expect_service_after_a_restart();
}

TEST_F(AUnitWithALibrary, ThatTwoHostsLackCanBeSwitchedBack) {
  const Hash first = view().law;
  run_the_library();
  hosted[0].fingerprint = hosted[1].fingerprint = Hash{};
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) restart(index, true);
  laws[2].may_start = true;
  unit.run(6s);
  ASSERT_EQ(view().law_fault, LawFault::missing);
  unit.gateway().reconfigurer().begin({{.turbine = Rig::unit, .law = first}}, unit.now());
  unit.run(1s);
  EXPECT_EQ(view().law, first);
  EXPECT_EQ(view().reintegrated_replicas, 3);
}

struct ADeputyWithALibrary : AUnitWithALibrary {
  ADeputyWithALibrary() : AUnitWithALibrary(limits::longest_horizon_cycles) {}
};

TEST_F(ADeputyWithALibrary, CommandsNothingFromAStepInWhichABitFlipped) {
  run_the_library();
  Rig& rig = unit.rig();
  for (const int flipped_step : {1, 2}) {
    const std::uint32_t served_alone = view().sample.feedback.deputy_commands;
    const std::int32_t pitch_mdeg = rig.last_obeyed().actuation.pitch_mdeg;
    rig.stall(1, 25ms);
    rig.stall(2, 25ms);
    laws[0].steps_until_flip = flipped_step;
    for (int cycle = 0; cycle < 100; ++cycle) {
      unit.run(10ms);
      if (cycle < 4) {
        EXPECT_NEAR(rig.last_obeyed().actuation.pitch_mdeg, pitch_mdeg, 500);
      }
    }
    EXPECT_GT(view().sample.feedback.deputy_commands, served_alone);
    EXPECT_EQ(view().reintegrated_replicas, 3);
  }
}

}  // namespace
}  // namespace tidal::fuzz
