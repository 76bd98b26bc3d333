// Which trips a gateway counts against the law that a turbine runs.
#include <gmock/gmock.h>

#include "gateway/maintenance/fleet.hpp"
#include "gateway/scripted_array.hpp"

namespace tidal::gateway {
namespace {

class ATrip : public testing::Test, protected ScriptedArray {
 protected:
  ATrip() : ScriptedArray(2, 1) {}

  void switch_to(Hash law) {
    Configuration next = replica(0, 0).report.configuration;
    next.law = law;
    configure(0, next);
    for_unit(0, [&](Replica& each) { each.report.law = law; });
  }

  std::vector<TurbineId> tripped() {
    run(warm_up);
    return laws_in_service(gateway.view(), schedule.config, now).most_used().tripped;
  }
};

TEST_F(ATrip, CountsAgainstItsLawAfterAMoveButNotAgainstTheNextLaw) {
  configure_as_planned();
  switch_to(Hash{7});
  ASSERT_THAT(tripped(), testing::IsEmpty());
  for_unit(0, [&](Replica& each) {
    each.report.sample.feedback.latch = {cycle(), StopCause::overspeed};
  });
  ASSERT_THAT(tripped(), testing::ElementsAre(0));
  move({0, 1}, 3);
  EXPECT_THAT(tripped(), testing::ElementsAre(0));
  switch_to(Hash{8});
  EXPECT_THAT(tripped(), testing::IsEmpty());
  move({0, 1}, 1);
  EXPECT_THAT(tripped(), testing::IsEmpty());
}

TEST_F(ATrip, CountsAgainstItsLawAfterTheFormatIsRaised) {
  configure_as_planned();
  switch_to(Hash{7});
  ASSERT_THAT(tripped(), testing::IsEmpty());
  for_unit(0, [&](Replica& each) {
    each.report.sample.feedback.latch = {cycle(), StopCause::overspeed};
  });
  ASSERT_THAT(tripped(), testing::ElementsAre(0));
  Configuration raised = replica(0, 0).report.configuration;
  raised.format = newest_format;
  configure(0, raised);
  EXPECT_THAT(tripped(), testing::ElementsAre(0));
}

}  // namespace
}  // namespace tidal::gateway
