#include "gateway/maintenance/candidate.hpp"

#include <gmock/gmock.h>

namespace tidal::gateway {
namespace {

using testing::HasSubstr;

class ACandidate : public testing::Test {
 protected:
  std::string objection() { return objection_to(candidate, fleet).value_or(""); }

  Candidate candidate{{"new", 2, 2, {"law"}}, {"new", 2}, {.fingerprint = Hash{7}}};
  Fleet fleet{.gateway_build = {"old", 2},
              .schedule = text_of(Hash{7}),
              .builds = {{"old", 2, 2, {"law"}}},
              .laws = {"law"}};
};

TEST_F(ACandidate, MayDifferInNameAlone) { EXPECT_EQ(objection(), ""); }

TEST_F(ACandidate, IsRefusedForItsFrames) {
  ++candidate.controller.frames;
  EXPECT_THAT(objection(), HasSubstr("new has frame version 3, and old, which runs now, has 2"));
}

TEST_F(ACandidate, IsRefusedForItsGatewaysFrames) {
  ++candidate.gateway.frames;
  EXPECT_THAT(objection(), HasSubstr("frame version"));
}

TEST_F(ACandidate, IsRefusedForItsDiskRecords) {
  ++candidate.controller.disk;
  EXPECT_THAT(objection(), HasSubstr("disk version"));
}

TEST_F(ACandidate, IsRefusedUnlessItHoldsEveryLawInService) {
  fleet.laws.insert("other");
  EXPECT_THAT(objection(), HasSubstr("new lacks the control law other"));
  candidate.controller.laws = {"law", "other", "a new one"};
  EXPECT_EQ(objection(), "");
}

TEST_F(ACandidate, IsRefusedForItsSchedule) {
  candidate.schedule.fingerprint = Hash{8};
  EXPECT_THAT(objection(), HasSubstr("schedule"));
}

TEST_F(ACandidate, IsNotPassedByAGatewayThatHearsNobody) {
  fleet.builds.clear();
  EXPECT_NE(objection(), "");
}

}  // namespace
}  // namespace tidal::gateway
