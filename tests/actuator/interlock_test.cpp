#include <gtest/gtest.h>

#include "actuator/actuator_fixture.hpp"

namespace tidal {
namespace {

class InterlockTest : public ActuatorTest {
 protected:
  static LockSet locked_in(std::uint64_t changed) {
    LockSet locks{Cycle{changed}};
    locks.held.push_back(LockId{7});
    return locks;
  }

  // Every one of these commands asks the turbine to run.
  void serve_with(const LockSet& locks) {
    Command sent = command();
    sent.locks = locks;
    serve(sent);
  }
  [[nodiscard]] bool is_parked() { return actuator.demand(0).brake; }
};

TEST_F(InterlockTest, HoldsTheTurbineWhateverIsCommandedUntilANewerSetIsEmpty) {
  serve_with({});
  EXPECT_FALSE(is_parked());
  serve_with(locked_in(90));
  EXPECT_TRUE(is_parked());
  serve_with({Cycle{89}});  // from a unit that has cold-started from older disks
  EXPECT_TRUE(is_parked());
  serve_with({Cycle{91}});
  EXPECT_FALSE(is_parked());
}

TEST_F(InterlockTest, IsNotLiftedByADeputyOrARestartOfTheTurbine) {
  actuator = Actuator{{.horizon_cycles = 3}, reference_model, {}, {}, locked_in(90)};
  next_cycle();
  serve_with({});
  Command solo = command();
  solo.locks = {Cycle{91}};
  send_alone(1, solo);
  next_cycle();
  ASSERT_EQ(feedback().deputy_commands, 1);
  EXPECT_TRUE(is_parked());
}

TEST_F(ActuatorTest, CarriesOutAnOrderToStopThatTheLawIgnores) {
  Command ignoring = command();
  ignoring.stop = true;
  ASSERT_EQ(serve(ignoring), Verdict::accepted);
  EXPECT_EQ(actuator.demand(1.0).pitch_deg, Ratings::feathered_deg);
  EXPECT_TRUE(actuator.demand(0.0).brake);
  serve();
  EXPECT_EQ(actuator.demand(1.0).pitch_deg, 9.0);
}

TEST_F(ActuatorTest, KeepsARestartWaitingForItsRecordingButNeverAStop) {
  serve();
  actuator.await_recording(true);
  actuator.check_overspeed(too_fast_rad_s, cycle, log);
  ASSERT_TRUE(latch().needs_restart());
  const Cycle stop = latch().since;
  const auto restart = [&] {
    Command releasing = command();
    releasing.released_stop = stop;
    return serve(releasing);
  };
  EXPECT_EQ(restart(), Verdict::recording);
  actuator.await_recording(false);
  EXPECT_EQ(restart(), Verdict::accepted);
}

}  // namespace
}  // namespace tidal
