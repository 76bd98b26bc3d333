#include "check/scripted_unit.hpp"

namespace tidal::lab {
namespace {

class Endings : public ScriptedUnit {
 protected:
  Endings() { info.kind = RunKind::drill; }

  void stop_for_good() {
    idle(2);
    stop(CommandKind::watchdog);
    serve(20);
  }

  void drop_out(ReplicaIndex index) {
    voting.at(index) = false;
    serve(20);
  }

  void expect_blamed_on_stalls(bool blamed) {
    const RunReport verdict = report();
    EXPECT_FALSE(verdict.recovered());
    EXPECT_EQ(verdict.recovered_but_for_stalls(), blamed);
  }
};

TEST_F(Endings, AStopThatStallsCausedIsAttributedToThem) {
  for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}})
    fault(index, FaultKind::machine_stall, 30ms);
  stop_for_good();
  expect_blamed_on_stalls(true);
}

TEST_F(Endings, AStopThatInjectedFaultsCausedIsNotAttributedToStalls) {
  for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}}) {
    fault(index, FaultKind::degrade, 30ms);
    fault(index, FaultKind::machine_stall, 30ms);
  }
  stop_for_good();
  expect_blamed_on_stalls(false);
}

TEST_F(Endings, AStopIsNotAttributedToAStallOfOneReplica) {
  fault(1, FaultKind::machine_stall, 30ms);
  stop_for_good();
  expect_blamed_on_stalls(false);
}

TEST_F(Endings, ASilenceAtTheEndIsAttributedToAStallOfThePlant) {
  fault(turbine_node_index, FaultKind::machine_stall, 80ms);
  sleep(8);
  expect_blamed_on_stalls(true);
}

TEST_F(Endings, ASilenceAtTheEndIsNotAttributedToAPlantThatSampledOnTime) {
  fault(turbine_node_index, FaultKind::machine_stall, 80ms);
  idle(8);
  expect_blamed_on_stalls(false);
}

TEST_F(Endings, AReplicaThatAStallKnockedOutIsAttributedToIt) {
  fault(2, FaultKind::machine_stall, 30ms);
  drop_out(2);
  expect_blamed_on_stalls(true);
}

TEST_F(Endings, AReplicaThatNeverCameBackFromAnInjectedFaultIsNotAttributedToAStall) {
  fault(2, FaultKind::pause, 30ms);
  fault(2, FaultKind::machine_stall, 30ms);
  drop_out(2);
  expect_blamed_on_stalls(false);
}

TEST_F(Endings, AReplicaThatWasOutBeforeAStallIsNotAttributedToIt) {
  drop_out(2);
  fault(2, FaultKind::machine_stall, 30ms);
  serve(5);
  expect_blamed_on_stalls(false);
}

}  // namespace
}  // namespace tidal::lab
