// Control laws on real processes: rollouts, laws that fail in service, and the programs that
// examples/own_law builds.
#include <gmock/gmock.h>

#include <csignal>

#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

using testing::HasSubstr;

class LawRollout : public LocalArray {
 protected:
  bool turbine_shows(int turbine, const std::string& pointer, const nlohmann::json& value) {
    return eventually([&] {
      return get(gateway::turbine_path(static_cast<TurbineId>(turbine))).flatten()[pointer] ==
             value;
    });
  }
};

TEST_F(LawRollout, GoesToOneTurbineThenToAllAndBackWithTheirParameters) {
  start(folder_.path());
  tidal({"parameters", "set", "cut_in_mm_s=600", "--all"});
  tidal({"law", "rollout", "storm_control", "--turbine", "1"});
  EXPECT_THAT(tidal({"status", "--turbine", "1"}), HasSubstr("law storm_control"));
  EXPECT_EQ(get("/api/v1/turbines/0")["law"], "pitch_and_brake");
  EXPECT_TRUE(has_audited({{"action", "law"},
                           {"outcome", "saved"},
                           {"before", {{"law", "pitch_and_brake"}}},
                           {"after", {{"law", "storm_control"}}}}));
  EXPECT_THAT(tidal({"parameters", "set", "derating_from_mm_s=2500", "--turbine", "0"}, 1),
              HasSubstr("does not take these parameters"));
  tidal({"parameters", "set", "derating_from_mm_s=2500", "--turbine", "1"});
  EXPECT_THAT(tidal({"parameters"}),
              testing::ContainsRegex("derating_from_mm_s = [0-9]+ at turbine A02\n"));

  EXPECT_THAT(tidal({"law", "rollout", "storm_control", "--all"}), HasSubstr("6 of 6  A01..A02\n"));
  EXPECT_THAT(tidal({"parameters"}), HasSubstr("cut_in_mm_s = 600\n"));
  tidal({"law", "rollout", "pitch_and_brake", "--all"});
  EXPECT_EQ(get("/api/v1/laws")["laws"][0]["running"], (nlohmann::json{0, 1}));
  EXPECT_THAT(tidal({"parameters"}), HasSubstr("cut_in_mm_s = 600\n"));
  EXPECT_THAT(tidal({"law", "rollout", "none", "--all"}, 2), HasSubstr("choose from pitch_and"));
}

// The rollout is held while the controllers are, so that they fail within its watch.
TEST_F(LawRollout, StopsAtATurbineWhoseControllersFailUnderTheNewLaw) {
  start(folder_.path());
  const auto signal_unit = [&](int number) {
    for (const auto& [title, pid] : array_->children()) {
      if (title.starts_with("turbine 0 ")) ::kill(pid, number);
    }
  };
  RunningTidal rollout{{"law", "rollout", "storm_control", "--all", "--untested", "--dir", run_}};
  ASSERT_TRUE(eventually([&] { return rollout.output().find("1 of 1") != std::string::npos; }));
  rollout.signal(SIGSTOP);
  signal_unit(SIGSTOP);
  EXPECT_TRUE(turbine_shows(0, "/state", "unheard"));
  rollout.signal(SIGCONT);
  EXPECT_EQ(rollout.end_with(0), 1);
  EXPECT_THAT(rollout.output(), HasSubstr("turbine 0 has stopped or fallen silent"));
  EXPECT_EQ(get("/api/v1/turbines/1")["law"], "pitch_and_brake");
  signal_unit(SIGCONT);
}

TEST_F(LawRollout, LeavesAParameterThatOnlyTheEarlierLawHasInABackup) {
  const std::string backup = folder_ / "backup";
  const std::string untuned = folder_ / "untuned";
  const auto derating = [&] {
    return get("/api/v1/parameters")["turbines"][0]["parameters"]["derating_from_mm_s"];
  };
  const auto switch_to = [&](const char* law) {
    tidal({"law", "rollout", law, "--turbine", "0", "--untested"});
  };
  start(folder_ / "run");
  tidal({"backup", untuned});
  switch_to("storm_control");
  const nlohmann::json by_default = derating();
  tidal({"parameters", "set", "derating_from_mm_s=2200", "--turbine", "0"});
  switch_to("pitch_and_brake");
  tidal({"backup", backup});
  tidal({"restore", backup, "--setpoints"});

  for (const auto& [file, value] :
       {std::pair{untuned, by_default}, std::pair{backup, nlohmann::json(2200)}}) {
    EXPECT_THAT(tidal({"restore", file, "--setpoints"}, 1), HasSubstr("must run its earlier law"));
    switch_to("storm_control");
    tidal({"restore", file, "--setpoints"});
    EXPECT_TRUE(turbine_shows(0, "/law", "pitch_and_brake"));
    switch_to("storm_control");
    EXPECT_EQ(derating(), value);
    switch_to("pitch_and_brake");
  }
}

struct FaultyLawCase {
  std::string law;
  std::string shown;
};

class AFaultyLaw : public LawRollout, public testing::WithParamInterface<FaultyLawCase> {
 protected:
  AFaultyLaw() { program_ = "faulty_laws/tidal"; }
};

INSTANTIATE_TEST_SUITE_P(InService, AFaultyLaw,
                         testing::Values(FaultyLawCase{"out_of_range", "out_of_range"},
                                         FaultyLawCase{"crashing", "crashed"},
                                         FaultyLawCase{"endless", "overran"},
                                         FaultyLawCase{"erratic", "diverged"}),
                         [](const auto& each) { return each.param.law; });

TEST_P(AFaultyLaw, StopsItsTurbineAndNothingMore) {
  start(folder_.path());
  const std::string& law = GetParam().law;
  const auto processes = array_->children();
  EXPECT_THAT(tidal({"law", "rollout", law, "--all"}, 1), HasSubstr(law + " is refused"));

  tidal({"set", "--all", "--power-kw", "200"});
  EXPECT_THAT(tidal({"law", "rollout", law, "--all", "--untested"}, 1),
              HasSubstr("has stopped turbine 0"));
  EXPECT_TRUE(turbine_shows(0, "/stop/cause", "faulty_law"));
  EXPECT_TRUE(turbine_shows(0, "/law_fault", GetParam().shown));
  EXPECT_TRUE(turbine_shows(0, "/whole_replicas", 3));
  EXPECT_THAT(tidal({"law", "rollout", law, "--all", "--untested"}, 1),
              HasSubstr("has stopped turbine 0"));
  EXPECT_TRUE(turbine_shows(1, "/condition", "commanded"));
  EXPECT_THAT(tidal({"set", "--all", "--speed-rad-s", "1"}), HasSubstr("saved"));

  tidal({"law", "rollout", "pitch_and_brake", "--all"});
  tidal({"restart", "--turbine", "0"});
  EXPECT_TRUE(turbine_shows(0, "/condition", "commanded"));
  EXPECT_EQ(array_->children(), processes);
}

class ALawThatTrips : public LawRollout {
 protected:
  ALawThatTrips() { program_ = "faulty_laws/tidal"; }
};

TEST_F(ALawThatTrips, ReachesOneTurbineHoweverOftenItIsRolledOut) {
  start(folder_.path());
  tidal({"set", "--all", "--power-kw", "200"});
  for (int run = 0; run < 2; ++run) {
    EXPECT_THAT(tidal({"law", "rollout", "tripping", "--all", "--untested"}, 1),
                HasSubstr("may have tripped turbine 0"));
    EXPECT_EQ(get("/api/v1/turbines/1")["law"], "pitch_and_brake");
  }
  for (int run = 0; run < 2; ++run)
    tidal({"law", "rollout", "pitch_and_brake", "--all", "--untested"});
  EXPECT_TRUE(turbine_shows(0, "/stop/cause", "overspeed"));
}

TEST_F(ALawThatTrips, LeavesTheEarlierLawsParametersInABackup) {
  const std::string backup = folder_ / "backup";
  const auto shown = [&] { return get("/api/v1/parameters")["turbines"][0]; };
  start(folder_ / "old");
  tidal({"parameters", "set", "cut_out_mm_s=2200", "--all"});
  tidal({"law", "rollout", "tripping", "--turbine", "0", "--untested"});
  tidal({"backup", backup});
  array_.reset();

  start(folder_ / "new");
  for (int run = 0; run < 2; ++run) {
    tidal({"restore", backup, "--setpoints"});
    ASSERT_TRUE(eventually([&] { return shown()["law"] == "tripping"; }));
  }
  tidal({"law", "rollout", "pitch_and_brake", "--turbine", "0", "--untested"});
  EXPECT_EQ(shown()["parameters"]["cut_out_mm_s"], 2200);
}

TEST_F(ALawThatTrips, IsRestoredWithTheDefaultsOfTheEarlierLawIfTheBackupHadThose) {
  const std::string backup = folder_ / "backup";
  const auto shown = [&] { return get("/api/v1/parameters")["turbines"][0]; };
  const auto switch_to = [&](const char* law) {
    tidal({"law", "rollout", law, "--turbine", "0", "--untested"});
  };
  start(folder_ / "run");
  tidal({"set", "--all", "--stop"});
  const auto defaults = shown()["parameters"];
  switch_to("tripping");
  tidal({"backup", backup});
  switch_to("pitch_and_brake");
  tidal({"parameters", "set", "cut_out_mm_s=2900", "--all"});
  switch_to("tripping");
  EXPECT_THAT(tidal({"restore", backup, "--setpoints"}, 1), HasSubstr("must run its earlier law"));

  switch_to("pitch_and_brake");
  for (int run = 0; run < 2; ++run) {
    tidal({"restore", backup, "--setpoints"});
    ASSERT_TRUE(eventually([&] { return shown()["law"] == "tripping"; }));
  }
  switch_to("pitch_and_brake");
  EXPECT_EQ(shown()["parameters"], defaults);
}

class OwnLaw : public LocalArray {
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
  run_tidal({"sim", TIDAL_SOURCE_DIR "/examples/own_law/trial.toml", "--out", run}, 0, program_);
  run_tidal({"check", run}, 0, program_);
  EXPECT_THAT(run_tidal({"check", run}, 2), HasSubstr("pitch_only"));
}

}  // namespace
}  // namespace tidal
