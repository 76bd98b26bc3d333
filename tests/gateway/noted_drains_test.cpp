#include <gtest/gtest.h>

#include "core/unit/membership.hpp"

namespace tidal {
namespace {

// MOVES-4. Until a unit keeps it, only the gateways that have the note know of such a drain.
TEST(AHostsDrain, DISABLED_IsKeptByAUnitWhoseReplicaASpareHasTakenOver) {
  Drain drain;
  apply_drain(drain, {.replica = 0, .owner = DrainOwner{1}, .host = 0}, {3, 1, 2}, Cycle{100});
  EXPECT_EQ(drain.host, HostId{0});
}

}  // namespace
}  // namespace tidal
