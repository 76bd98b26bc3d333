// The open bug LISTED-58. tests/open_bugs/run runs this, and expects it to fail.
#include "check/scripted_unit.hpp"

namespace tidal::lab {
namespace {

using StealElsewhere = ScriptedUnit;

TEST_F(StealElsewhere, DISABLED_ExcusesNoCyclesThatPunctualReplicasMissed) {
  info.kind = RunKind::drill;
  info.steal_percent = 5;
  fault(2, FaultKind::kill);
  idle(3);
  serve(10);
  EXPECT_FALSE(report().failed_by_starvation());
}

}  // namespace
}  // namespace tidal::lab
