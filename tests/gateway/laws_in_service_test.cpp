// Which trips a gateway counts against the law that a turbine runs.
#include <gmock/gmock.h>

#include "gateway/maintenance/fleet.hpp"
#include "gateway/scripted_array.hpp"
#include "gateway/site.hpp"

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

TEST_F(ATrip, CountsAgainstItsLawAfterAPowerCutHasHiddenItsCause) {
  configure_as_planned();
  switch_to(Hash{7});
  run(warm_up);
  for_unit(0, [&](Replica& each) {
    each.report.sample.feedback.latch = {cycle(), StopCause::unproven};
  });
  ASSERT_THAT(tripped(), testing::IsEmpty());
  ArrayView view = gateway.view();
  view.set_witnessed_cause(0, StopCause::overspeed, {});
  EXPECT_THAT(laws_in_service(view, schedule.config, now).most_used().tripped,
              testing::ElementsAre(0));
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

class ATripAtTheRaise : public Site {
 protected:
  void for_each_replica(auto change) {
    for (Machine& machine : machines) {
      for (const TurbineId turbine : {TurbineId{0}, TurbineId{1}})
        machine.array.for_unit(turbine, change);
    }
  }

  void configure(Hash law, Format format) {
    for_each_replica([&](auto& each) {
      each.report.law = each.report.configuration.law = law;
      each.report.configuration.format = format;
      each.report.configuration.since = machines[0].array.cycle();
      each.report.configuration_saved = true;
    });
    pass(500ms);
  }

  // The rig keeps a gateway's view of the units through a restart, so it is first shown another
  // law.
  void restart_under(Hash law) {
    configure(Hash{99}, rehearsal_format);
    kill(1);
    configure(law, rehearsal_format);
    start(1);
  }

  std::vector<TurbineId> tripped() {
    return laws_from(call(1, "GET", "laws").body.dump()).most_used().tripped;
  }
};

TEST_F(ATripAtTheRaise, StillCountsAgainstItsLawAtAGatewayThatStartsLater) {
  install_next_build();
  for_each_replica([](auto& each) { each.report.build.formats = next_build; });
  configure(Hash{7}, newest_format);
  const Latch trip{machines[0].array.cycle(), StopCause::overspeed};
  for (Machine& machine : machines)
    machine.array.for_unit(0, [&](auto& each) { each.report.sample.feedback.latch = trip; });
  pass(1500ms);
  const auto raise = ask(0, {"POST",
                             "/api/v1/format",
                             {{"Authorization", "Bearer secret"}},
                             Json{{"format", rehearsal_format}}.dump()});
  ASSERT_TRUE(until([&] { return !machines[0].array.replica(0, 0).wanted.empty(); }))
      << raise->body;
  configure(Hash{7}, rehearsal_format);
  ASSERT_EQ(raise->status, 200);

  restart_under(Hash{7});
  EXPECT_THAT(tripped(), testing::ElementsAre(0));
  restart_under(Hash{8});
  EXPECT_THAT(tripped(), testing::IsEmpty());
}

}  // namespace
}  // namespace tidal::gateway
