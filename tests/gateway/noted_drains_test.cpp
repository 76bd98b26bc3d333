#include <gtest/gtest.h>

#include "client/backup_history.hpp"
#include "core/unit/membership.hpp"

namespace tidal {
namespace {

// MOVES-4. Until a unit keeps it, only the gateways that have the note know of such a drain.
TEST(AHostsDrain, DISABLED_IsKeptByAUnitWhoseReplicaASpareHasTakenOver) {
  Drain drain;
  apply_drain(drain, {.replica = 0, .owner = DrainOwner{1}, .host = 0}, {3, 1, 2}, Cycle{100},
              newest_format);
  EXPECT_EQ(drain.host, HostId{0});
}

TEST(AHostsDrain, IsNotRestoredFromABackup) {
  gateway::LogSegment segment{
      7, 0, 1, {{.number = 1, .kind = "noted_drain", .body = R"({"host":0,"owner":1})"}}};
  gateway::BackupHistory history;
  history.add(segment);
  history.drop_past(segment);
  EXPECT_TRUE(segment.rows.empty());
}

}  // namespace
}  // namespace tidal
