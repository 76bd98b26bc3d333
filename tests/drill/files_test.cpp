// What a drill does to files: the disk fates of killed replicas, and its output folder.
#include <gtest/gtest.h>

#include "lab/drill/disk_faults.hpp"
#include "os/scratch_folder.hpp"
#include "os/store.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {
namespace {

// A replica saves revision 1, writes revision 2, and is killed before or after syncing it.
std::optional<std::uint64_t> revision_found(DiskFate fate, bool synced) {
  const Instance replica{NodeId::replica(0, 0), 0};
  const ScratchFolder folder;
  const os::LabMemory lab{std::vector{replica}};
  const auto open = [&] {
    return os::DiskFile{folder / "store", os::StoreOf<DiskState>::file_bytes(),
                        &lab.controls(replica)};
  };
  os::DiskFile before = open();
  os::StoreOf<DiskState> store{before};
  EXPECT_TRUE(store.write({{.version = {.revision = {1}}}}) && store.sync());
  EXPECT_TRUE(store.write({{.version = {.revision = {2}}}}) && (!synced || store.sync()));

  DiskFaults{{}, lab}.apply(replica, folder / "store", fate, {});

  os::DiskFile after = open();
  const auto saved = os::StoreOf<DiskState>{after}.found();
  return saved ? std::optional{saved->setpoint_state.version.revision.value} : std::nullopt;
}

TEST(DiskFaults, APowerCutLosesExactlyTheUnsyncedWrite) {
  EXPECT_EQ(revision_found(DiskFate::unsynced_lost, false), 1U);
  EXPECT_EQ(revision_found(DiskFate::unsynced_lost, true), 2U);
  EXPECT_EQ(revision_found(DiskFate::keep, false), 2U);
}

TEST(DiskFaults, NothingSoundIsLeftOnAnEmptyOrCorruptOne) {
  EXPECT_EQ(revision_found(DiskFate::empty, true), std::nullopt);
  EXPECT_EQ(revision_found(DiskFate::corrupt, true), std::nullopt);
}

class Folders : public testing::Test {
 protected:
  void rank(RunKind kind) { claim_run_folder(out_.path(), {.kind = kind, .phases = {0ms}}); }

  ScratchFolder out_;
};

TEST_F(Folders, AnEarlierRunIsClearedAndOtherFilesStay) {
  rank(RunKind::drill);
  create_directory(out_ / "records");
  write_text(out_ / "records/old.0.rec", "");
  write_text(out_ / "notes.txt", "mine");
  write_text(out_ / "plant_faults.csv", "");
  rank(RunKind::drill);
  EXPECT_FALSE(exists(out_ / "records"));
  EXPECT_FALSE(exists(out_ / "plant_faults.csv"));
  EXPECT_TRUE(exists(out_ / "notes.txt"));
}

TEST_F(Folders, ASimulationLeavesNoDataSoThatIsNotDeletedAfterOne) {
  rank(RunKind::simulation);
  create_directory(out_ / "data");
  write_text(out_ / "clocks.csv", "");
  rank(RunKind::simulation);
  EXPECT_FALSE(exists(out_ / "clocks.csv"));
  EXPECT_THROW(rank(RunKind::drill), InputError);
  EXPECT_TRUE(exists(out_ / "data"));
}

TEST_F(Folders, DataThatNoExperimentLeftIsNeverDeleted) {
  rank(RunKind::service);
  create_directory(out_ / "data");
  EXPECT_THROW(rank(RunKind::drill), InputError);
  remove(out_ / "run.json");
  EXPECT_THROW(rank(RunKind::drill), InputError);
  EXPECT_TRUE(exists(out_ / "data"));
}

}  // namespace

}  // namespace tidal::lab
