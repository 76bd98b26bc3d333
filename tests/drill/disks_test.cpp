#include <gtest/gtest.h>

#include "lab/drill/disks.hpp"
#include "os/disk_file.hpp"
#include "os/scratch_folder.hpp"

namespace tidal::lab {
namespace {

// A replica saves revision 1, writes revision 2, and is killed before or after syncing it.
std::optional<std::uint64_t> revision_found(DiskFate fate, bool synced) {
  const Instance replica{NodeId::replica(0, 0), 0};
  const ScratchFolder folder;
  const os::LabBlock lab{std::vector{replica}};
  const auto open = [&] {
    return os::DiskFile{folder / "store", os::StoreOf<DiskState>::file_bytes(),
                        &lab.panel(replica)};
  };
  os::DiskFile before = open();
  os::StoreOf<DiskState> store{before};
  EXPECT_TRUE(store.write({{.version = {.revision = {1}}}}) && store.sync());
  EXPECT_TRUE(store.write({{.version = {.revision = {2}}}}) && (!synced || store.sync()));

  Disks{{}, lab}.spoil(replica, folder / "store", fate, {});

  os::DiskFile after = open();
  const auto saved = os::StoreOf<DiskState>{after}.found();
  return saved ? std::optional{saved->setpoint_state.version.revision.value} : std::nullopt;
}

TEST(Disks, APowerCutLosesExactlyTheUnsyncedWrite) {
  EXPECT_EQ(revision_found(DiskFate::unsynced_lost, false), 1U);
  EXPECT_EQ(revision_found(DiskFate::unsynced_lost, true), 2U);
  EXPECT_EQ(revision_found(DiskFate::keep, false), 2U);
}

TEST(Disks, NothingSoundIsLeftOnAnEmptyOrCorruptOne) {
  EXPECT_EQ(revision_found(DiskFate::empty, true), std::nullopt);
  EXPECT_EQ(revision_found(DiskFate::corrupt, true), std::nullopt);
}

}  // namespace
}  // namespace tidal::lab
