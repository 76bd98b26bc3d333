#include "gateway/maintenance/candidate.hpp"

#include <gmock/gmock.h>

namespace tidal::gateway {
namespace {

using testing::HasSubstr;

class ACandidate : public testing::Test {
 protected:
  std::string objection() { return objection_to(candidate, fleet).value_or(""); }

  Candidate candidate{{"new", 9, {"law"}}, {"new", 9}, {.fingerprint = Hash{7}}};
  Fleet fleet{.gateway_build = {"old", 9},
              .schedule = text_of(Hash{7}),
              .builds = {{"old", 9, {"law"}}},
              .laws = {"law"}};
};

TEST_F(ACandidate, MayDifferInNameAlone) { EXPECT_EQ(objection(), ""); }

TEST_F(ACandidate, MayBeOneFormatAhead) {
  candidate.controller.format = candidate.gateway.format = 10;
  EXPECT_EQ(objection(), "");
}

TEST_F(ACandidate, IsRefusedTwoFormatsAhead) {
  candidate.controller.format = 11;
  EXPECT_THAT(objection(), HasSubstr("new has format 11, and old, which runs now, has 9"));
}

TEST_F(ACandidate, IsRefusedForItsGatewaysFormat) {
  candidate.gateway.format = 11;
  EXPECT_THAT(objection(), HasSubstr("format 11"));
}

TEST_F(ACandidate, MayBeARollbackUntilOneUnitsFormatIsRaised) {
  candidate.controller.format = candidate.gateway.format = 8;
  fleet.formats = {{8, 400}};
  EXPECT_EQ(objection(), "");
  fleet.formats = {{8, 399}, {9, 1}};
  EXPECT_THAT(objection(), HasSubstr("can no longer be rolled back"));
}

TEST_F(ACandidate, IsRefusedIfTheLastFormatWasNeverRaised) {
  candidate.controller.format = candidate.gateway.format = 10;
  fleet.formats = {{8, 1}, {9, 399}};
  EXPECT_THAT(objection(), HasSubstr("tidal raise-format"));
}

TEST_F(ACandidate, IsRefusedIfItWouldCutATurbineOff) {
  fleet.turbine_formats = {8, 9};
  EXPECT_EQ(objection(), "");
  candidate.controller.format = candidate.gateway.format = 10;
  EXPECT_THAT(objection(), HasSubstr("turbines' interfaces have format 8"));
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
