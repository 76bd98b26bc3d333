#include "os/appointment.hpp"

#include <gtest/gtest.h>

namespace tidal::os {
namespace {

// The mover read the clock at 10 ms and at 50 ms.
TrueTime moved_by(Duration arrived) {
  Appointment appointment;
  appointment.arrived = TrueTime{arrived};
  return appointment.moved_by(TrueTime{10ms}, TrueTime{50ms});
}

TEST(Appointment, AMoverThatStallsDoesNotLengthenAReplicasStayOnItsOldCore) {
  EXPECT_EQ(moved_by(11ms), TrueTime{11ms});
}

TEST(Appointment, AReplicaThatHadNotRunOnItsNewCoreWasHeldUntilTheMoverWasDone) {
  EXPECT_EQ(moved_by(5ms), TrueTime{50ms});
  EXPECT_EQ(moved_by(51ms), TrueTime{50ms});
}

}  // namespace
}  // namespace tidal::os
