// P7: what a replica may do before it is admitted, and how long that may take.
#include "check/scripted_unit.hpp"

namespace tidal::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class P7AfterARestart : public ScriptedUnit {
 protected:
  void SetUp() override {
    fault(2, FaultKind::kill, 100ms);
    serve(10);
    start(2);
  }

  void rejoin_after(int cycles) {
    serve(cycles);
    admit(2);
    serve(10);
  }
};

TEST_F(P7AfterARestart, HoldsWhenTheReplicaWaitsToBeAdmitted) {
  rejoin_after(5);
  const RunReport verdict = report();
  EXPECT_TRUE(verdict.passed());
  EXPECT_TRUE(verdict.recovered());
  EXPECT_EQ(verdict.figures.rejoin_ms_p99, 52);
}

TEST_F(P7AfterARestart, BreaksOnAVoteBeforeAdmission) {
  voting[2] = true;
  rejoin_after(5);
  EXPECT_EQ(broken(), "P7");
}

TEST_F(P7AfterARestart, BreaksWhenItIsAdmittedByAnEntryFromBeforeItStarted) {
  Entry& started = *std::prev(entries.end(), 2);
  rejoin_after(0);
  EXPECT_EQ(broken(), "");
  started.at += 1us;
  EXPECT_EQ(broken(), "P7");
}

// Cycle 120 has no pair.
TEST_F(P7AfterARestart, BreaksWhenItStartsFromAStateThatWasNotConfirmed) {
  fault(turbine_node_index, FaultKind::cut, 5ms);
  idle();
  rejoin_after(0);
  const auto skip_steps_through = [&](Cycle last) {
    std::erase_if(entries, [&](const Entry& entry) {
      const auto* step = std::get_if<Stepped>(&entry.record);
      return step != nullptr && entry.node.index == 2 && step->cycle >= Cycle{110} &&
             step->cycle <= last;
    });
  };
  skip_steps_through(Cycle{119});
  EXPECT_EQ(broken(), "");
  skip_steps_through(Cycle{120});
  EXPECT_THAT(summarize(report()), HasSubstr("went on from a state that was not confirmed"));
}

TEST_F(P7AfterARestart, BreaksWhenItComesBackWithAnotherState) {
  rejoin_after(5);
  record<Decided>(125, 2).hash = Hash{1};
  EXPECT_EQ(broken(), "P2 P7");
}

TEST_F(P7AfterARestart, BreaksWhenItIsNotReintegratedInTwoSeconds) {
  serve(200);
  EXPECT_EQ(broken(), "");
  EXPECT_THAT(report().degraded_turbines, ElementsAre(0));
  serve(2);
  EXPECT_EQ(broken(), "P7");
}

TEST_F(P7AfterARestart, WaitsLongerForAReplicaWhoseDiskFails) {
  fault(2, FaultKind::failing_disk);
  serve(300);
  EXPECT_EQ(broken(), "");
}

TEST_F(P7AfterARestart, WaitsForASaveThatASlowDiskHoldsButNoLonger) {
  const TrueTime began = now() - 10ms;
  serve(300);
  add(2, 0ms, SlowSaveFinished{began});
  EXPECT_EQ(broken(), "");
  serve(10);
  EXPECT_EQ(broken(), "P7");
}

TEST_F(P7AfterARestart, BreaksWhenItIsReintegratedThoughItsDiskTakesNothing) {
  add(2, -10ms, Fault{.kind = FaultKind::full_disk});
  rejoin_after(5);
  EXPECT_EQ(broken(), "P7");
}

TEST_F(P7AfterARestart, BreaksWhenTheRejoinCostsACycle) {
  idle();
  rejoin_after(5);
  EXPECT_EQ(broken(), "P7");
}

TEST_F(P7AfterARestart, PutsAMissDownToTheMachineOnlyIfThatStarvedANodeInService) {
  info.kind = RunKind::drill;
  const auto starve = [&](ReplicaIndex index) {
    add(index, -3ms, LateWake{now() - 9ms, 5});
    add(index, -10ms, CpuWithheld{now() - 3ms, 6ms, 5});
  };
  idle();
  starve(2);
  const auto place = std::ssize(entries);
  starve(0);
  rejoin_after(5);
  EXPECT_TRUE(report().failed_by_starvation());
  entries.erase(entries.begin() + place, entries.begin() + place + 2);
  EXPECT_EQ(broken(), "P7");
  EXPECT_FALSE(report().failed_by_starvation());
}

TEST_F(P7AfterARestart, AttributesAMissToAnyOtherFault) {
  info.kind = RunKind::drill;
  fault(0, FaultKind::machine_stall, 5ms);
  idle();
  rejoin_after(5);
  EXPECT_EQ(broken(), "");
}

using P7 = ScriptedUnit;

TEST_F(P7, BreaksWhenAReplicaDropsOutForNoReason) {
  voting[2] = false;
  serve(250);
  EXPECT_THAT(summarize(report()), HasSubstr("P7, turbine 0, cycle 110"));
}

TEST_F(P7, BreaksWhenACorruptReplicaVotesOn) {
  event(1, EventKind::corrupt);
  serve();
  EXPECT_EQ(broken(), "P7");
}

// Replica 2 votes all along, but is cut off for longer than a spare waits.
class P7AfterACut : public ScriptedUnit {
 protected:
  void SetUp() override {
    info.spares = {spare};
    info.spare_after = 1s;
    add(0, 0ms, Configured{record<Stepped>(100, 0).parent, {.assignment = {{}, {0, 1, 2}}}});
    fault(2, FaultKind::cut, 1500ms);
    serve(150);
  }

  void move_to_the_spare_after(int cycles) {
    serve(cycles);
    const Stepped learnt = record<Stepped>(cycle.value - 1, 2);
    entries.push_back({now(), {0, 2}, learnt, spare});
    const Assignment moved{cycle, {0, 1, spare}};
    serve();
    const Hash step = record<Stepped>(moved.since.value, 0).hash;
    add(0, 0ms, Configured{step, {moved.since, moved}});
    add(0, 0ms, Seated{step, moved});
  }

  static constexpr HostId spare = 3;
};

TEST_F(P7AfterACut, HoldsWhenASpareGetsAReplicaThatNeedNotHaveBeenHeardYet) {
  move_to_the_spare_after(5);
  const RunReport verdict = report();
  EXPECT_TRUE(verdict.passed()) << summarize(verdict);
  EXPECT_EQ(verdict.figures.moves, 1);
}

TEST_F(P7AfterACut, BreaksWhenASpareGetsAReplicaThatMustHaveBeenHeard) {
  move_to_the_spare_after(6);
  EXPECT_THAT(summarize(report()), HasSubstr("spare 3 was given replica 2"));
}

}  // namespace
}  // namespace tidal::lab
