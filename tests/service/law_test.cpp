// Control laws are rolled out to real processes, and fail there.
#include <gmock/gmock.h>

#include "service/demo_array.hpp"

namespace tidal {
namespace {

using testing::HasSubstr;

class LawRollout : public DemoArray {
 protected:
  bool comes_to_show(int turbine, const std::string& pointer, const nlohmann::json& value) {
    return eventually([&] {
      return get(gateway::turbine_path(static_cast<TurbineId>(turbine))).flatten()[pointer] ==
             value;
    });
  }

  std::string refusal(std::vector<std::string> arguments, int status) {
    arguments.insert(arguments.end(), {"--dir", run_});
    RunningTidal command{arguments, program_};
    EXPECT_EQ(command.end_with(0), status) << command.output();
    return command.output();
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
  EXPECT_THAT(refusal({"parameters", "set", "derating_from_mm_s=2500", "--turbine", "0"}, 1),
              HasSubstr("does not take these parameters"));
  tidal({"parameters", "set", "derating_from_mm_s=2500", "--turbine", "1"});

  EXPECT_THAT(tidal({"law", "rollout", "storm_control", "--all"}), HasSubstr("6 of 6  0-1\n"));
  EXPECT_THAT(tidal({"parameters"}), HasSubstr("cut_in_mm_s = 600\n"));
  tidal({"law", "rollout", "pitch_and_brake", "--all"});
  EXPECT_EQ(get("/api/v1/laws")["laws"][0]["running"], (nlohmann::json{0, 1}));
  EXPECT_THAT(tidal({"parameters"}), HasSubstr("cut_in_mm_s = 600\n"));
  EXPECT_THAT(refusal({"law", "rollout", "none", "--all"}, 2), HasSubstr("choose from pitch_and"));
}

struct Fault {
  std::string law;
  std::string shown;
};

class AFaultyLaw : public LawRollout, public testing::WithParamInterface<Fault> {
 protected:
  AFaultyLaw() { program_ = "faulty_laws/tidal"; }
};

INSTANTIATE_TEST_SUITE_P(InService, AFaultyLaw,
                         testing::Values(Fault{"out_of_range", "out_of_range"},
                                         Fault{"crashing", "crashed"}, Fault{"endless", "overran"},
                                         Fault{"erratic", "diverged"}),
                         [](const auto& each) { return each.param.law; });

TEST_P(AFaultyLaw, StopsItsTurbineAndNothingMore) {
  start(folder_.path());
  const std::string& law = GetParam().law;
  const auto processes = array_->children();
  EXPECT_THAT(refusal({"law", "rollout", law, "--all"}, 1), HasSubstr(law + " is refused"));

  tidal({"set", "--all", "--power-kw", "200"});
  EXPECT_THAT(refusal({"law", "rollout", law, "--all", "--untested"}, 1),
              HasSubstr("has stopped turbine 0"));
  EXPECT_TRUE(comes_to_show(0, "/stop/cause", "faulty_law"));
  EXPECT_TRUE(comes_to_show(0, "/law_fault", GetParam().shown));
  EXPECT_TRUE(comes_to_show(0, "/whole_replicas", 3));
  EXPECT_TRUE(comes_to_show(1, "/condition", "commanded"));
  EXPECT_THAT(tidal({"set", "--all", "--speed-rad-s", "1"}), HasSubstr("saved"));

  tidal({"law", "rollout", "pitch_and_brake", "--all"});
  tidal({"restart", "--turbine", "0"});
  EXPECT_TRUE(comes_to_show(0, "/condition", "commanded"));
  EXPECT_EQ(array_->children(), processes);
}

}  // namespace
}  // namespace tidal
