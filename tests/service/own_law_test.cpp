// The programs that examples/own_law builds.
#include <gmock/gmock.h>

#include <csignal>

#include "service/demo_array.hpp"

namespace tidal {
namespace {

using testing::HasSubstr;

class OwnLaw : public DemoArray {
 protected:
  OwnLaw() { program_ = "own_law/tidal"; }
};

TEST_F(OwnLaw, RunsAUnitAndTakesItsOwnParameters) {
  start(folder_.path());
  EXPECT_THAT(tidal({"parameters", "set", "pitch_gain=80", "--all"}), HasSubstr("saved"));
  EXPECT_TRUE(eventually(
      [&] { return tidal({"parameters"}).find("pitch_gain = 80\n") != std::string::npos; }));
  EXPECT_TRUE(
      eventually([&] { return get("/api/v1/turbines/0").value("pitch_mdeg", 90'000) < 80'000; }));
}

TEST_F(OwnLaw, IsReplayedByItsOwnCheckerAndByNoOther) {
  const std::string run = folder_.path();
  RunningTidal sim{{"sim", TIDAL_SOURCE_DIR "/examples/own_law/trial.toml", "--out", run},
                   program_};
  EXPECT_EQ(sim.end_with(0), 0) << sim.output();
  EXPECT_EQ(RunningTidal({"check", run}, program_).end_with(0), 0);
  RunningTidal other{{"check", run}};
  EXPECT_EQ(other.end_with(0), 2);
  EXPECT_THAT(other.output(), HasSubstr("pitch_only"));
}

}  // namespace
}  // namespace tidal
