// Which turbines, and which cycles, are judged in the records of a running array.
#include "check/scripted_unit.hpp"

namespace tidal::lab {
namespace {

class AServiceRun : public ScriptedUnit {
 protected:
  AServiceRun() {
    info.kind = RunKind::service;
    info.judged_from.reset();
  }

  // Its records begin in a stop that an earlier run has left.
  void begin_in_a_stop() {
    latch(StopCause::watchdog);
    entries.clear();
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) start(index);
    cold_start({});
    serve(100);
  }
};

TEST_F(AServiceRun, IsJudgedFromBeforeATurbineWasAdded) {
  serve(200);
  const Cycle first = report().figures.first_cycle;
  Evidence evidence;
  for (Entry entry : entries) {
    evidence.add(entry);
    entry.node.unit = 1;
    if (entry.at > now() - 1s) evidence.add(entry);
  }
  info.phases.resize(2);
  info.added_turbines = 1;
  EXPECT_EQ(check(info, evidence, summing).figures.first_cycle, first);
}

TEST_F(AServiceRun, NeedsNoRecordsOfALastTurbineThatIsRetired) {
  serve(100);
  info.phases.resize(2);
  EXPECT_FALSE(report().passed());
  info.retired_turbines[1] = {};
  EXPECT_THAT(report().missing_evidence, testing::IsEmpty());
  info.kind = RunKind::drill;
  EXPECT_FALSE(report().passed());
}

TEST_F(AServiceRun, NeedsTheRecordsOfALastTurbineThatWasRetiredDuringIt) {
  serve(100);
  info.phases.resize(2);
  info.retired_turbines[1] = now() - 500ms;
  EXPECT_FALSE(report().passed());
}

TEST_F(AServiceRun, MayBeginInALatchedStopThatAnExperimentMayNot) {
  begin_in_a_stop();
  for (const RunKind kind : {RunKind::drill, RunKind::simulation}) {
    info.kind = kind;
    EXPECT_THAT(report().missing_evidence,
                testing::Contains(testing::HasSubstr("never commanded")));
  }
}

TEST_F(AServiceRun, ThatBeginsInALatchedStopLacksNoEvidenceAndCountsTheStop) {
  begin_in_a_stop();
  for (const RunKind kind : {RunKind::service, RunKind::site}) {
    info.kind = kind;
    EXPECT_THAT(report().missing_evidence, testing::IsEmpty());
    EXPECT_EQ(report().figures.latched_stops, 1);
  }
  std::erase_if(entries, [](const Entry& entry) {
    return std::holds_alternative<CommandRecord>(entry.record);
  });
  EXPECT_FALSE(report().missing_evidence.empty());
}

}  // namespace
}  // namespace tidal::lab
