// The records of a simulated run of the real protocol, each time with one thing made wrong.
#include <gmock/gmock.h>

#include "core/base/random.hpp"
#include "gateway/link/successor.hpp"
#include "lab/check/check.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/sim/simulation.hpp"

namespace tidal::lab {
namespace {

constexpr const char* scenario_text = R"(
name = "a restart, then a safe stop"
duration_s = 3
array = { turbines = 1, hosts = 3 }
operators = { count = 1, setpoints_per_s = 10 }
event = [{ at_s = 0.5, do = "kill", target = "leader:0", for_ms = 200 },
         { at_s = 2, do = "kill", target = "hosts-of:0:2" }]
)";

class Tampering : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(run.passed()) << summarize(run); }

  [[nodiscard]] bool breaks(PromiseId promise) const {
    return check(run.report.run, run.evidence).tally(promise).broken > 0;
  }

  void drop_events(EventKind kind) {
    std::erase_if(unit.events, [&](const auto& event) {
      return event.kind == kind && event.at > unit.faults.front().at;
    });
  }

  sim::Run run = sim::simulate(parse_scenario(scenario_text, "the test"));
  UnitEvidence& unit = run.evidence.units.at(0);
};

TEST_F(Tampering, AnotherPitchBreaksP1) {
  ++unit.commands.at(20).actuation.pitch_mdeg;
  EXPECT_TRUE(breaks(PromiseId::p1));
}

TEST_F(Tampering, AnotherHashBreaksP2) {
  unit.decisions.at(60).hash = Hash{1};
  EXPECT_TRUE(breaks(PromiseId::p2));
}

TEST_F(Tampering, AnotherSetpointBreaksP3) {
  unit.requests.front().change.power_limit_w = 1;
  EXPECT_TRUE(breaks(PromiseId::p3));
}

TEST_F(Tampering, AStopWithOnlyOneDeathOnRecordBreaksP4) {
  unit.faults.pop_back();
  EXPECT_TRUE(breaks(PromiseId::p4));
}

TEST_F(Tampering, ARestartedReplicaThatIsNeverSynchronizedBreaksP5) {
  drop_events(EventKind::synchronized);
  EXPECT_TRUE(breaks(PromiseId::p5));
}

TEST_F(Tampering, AStopThatNeverLatchesBreaksP6) {
  for (SampleRecord& sample : unit.samples) sample.latched_stop = {};
  EXPECT_TRUE(breaks(PromiseId::p6));
}

TEST_F(Tampering, ARestartedReplicaThatIsNeverAdmittedBreaksP7) {
  drop_events(EventKind::admitted);
  EXPECT_TRUE(breaks(PromiseId::p7));
}

// A broken system leaves strange records, and the checker must still produce a report.
TEST_F(Tampering, RecordsOutOfPlaceNeverCrashTheChecker) {
  Random random{1};
  const auto scramble = [&](auto& records) {
    if (random.chance(0.5)) return;
    auto& one = records.at(random.below(records.size()));
    auto& other = records.at(random.below(records.size()));
    std::swap(one.at, other.at);
    if constexpr (requires { one.cycle; }) one.cycle = {random.below(2 * other.cycle.value + 1)};
  };
  int failed = 0;
  for (int round = 0; round < 200; ++round) {
    Evidence evidence = run.evidence;
    UnitEvidence& records = evidence.units[0];
    std::apply([&](auto&... lists) { (scramble(lists), ...); },
               std::tie(records.steps, records.decisions, records.events, records.samples,
                        records.commands, records.latches, records.probes, records.traffic,
                        records.faults));
    failed += check(run.report.run, evidence).passed() ? 0 : 1;
  }
  EXPECT_GT(failed, 150);
}

// Operators order the turbine to stop and to run, a few times a second.
class TamperingWithStops : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(run.passed()) << summarize(run); }

  [[nodiscard]] std::string verdict() const {
    return summarize(check(run.report.run, run.evidence));
  }

  sim::Run run = sim::simulate(parse_scenario(R"(
      duration_s = 3
      array = { turbines = 1, hosts = 3 }
      operators = { count = 1, setpoints_per_s = 0, races_per_s = 3 })",
                                              "the test"));
  UnitEvidence& unit = run.evidence.units.at(0);
};

TEST_F(TamperingWithStops, BladesThatTurnIntoTheFlowUnderOneBreakP3) {
  for (const Stepped& step : unit.steps) {
    if (step.setpoints.run || step.revision == Revision{}) continue;
    std::ranges::find(unit.samples, step.cycle + 2, &SampleRecord::cycle)->sensors.pitch_mdeg = 0;
    break;
  }
  EXPECT_THAT(verdict(), testing::HasSubstr("driven under an order to stop"));
}

// A client that was told of a reissue has no record of the first id.
TEST_F(TamperingWithStops, OneThatAlsoAppliedUnderItsFirstIdBreaksP3) {
  const auto is_saved_stop = [](const Requested& request) {
    return request.change.run == false && request.outcome == RequestOutcome::saved;
  };
  const auto first = std::ranges::find_if(unit.requests, is_saved_stop);
  const auto second = std::find_if(std::next(first), unit.requests.end(), is_saved_stop);
  ASSERT_NE(second, unit.requests.end());
  const RequestId reissued = gateway::id_after(first->request, gateway::Successor::reissue);
  for (RevisionAssigned& assigned : unit.revisions) {
    if (assigned.request == second->request) assigned.request = reissued;
  }
  second->request = reissued;
  unit.requests.erase(first);
  EXPECT_THAT(verdict(), testing::HasSubstr("was also applied under a later id"));
}

}  // namespace
}  // namespace tidal::lab
