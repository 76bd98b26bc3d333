#include <gtest/gtest.h>

#include "os/scratch_folder.hpp"
#include "record/run_folder.hpp"

namespace tidal::lab {
namespace {

class Folders : public testing::Test {
 protected:
  void claim(RunKind kind) { claim_run_folder(out_.path(), {.kind = kind, .phases = {0ms}}); }

  ScratchFolder out_;
};

TEST_F(Folders, AnEarlierRunIsClearedAndOtherFilesStay) {
  claim(RunKind::drill);
  create_directory(out_ / "records");
  write_text(out_ / "records/old.0.rec", "");
  write_text(out_ / "notes.txt", "mine");
  write_text(out_ / "plant_faults.csv", "");
  claim(RunKind::drill);
  EXPECT_FALSE(exists(out_ / "records"));
  EXPECT_FALSE(exists(out_ / "plant_faults.csv"));
  EXPECT_TRUE(exists(out_ / "notes.txt"));
}

TEST_F(Folders, DataThatNoExperimentLeftIsNeverDeleted) {
  claim(RunKind::service);
  create_directory(out_ / "data");
  EXPECT_THROW(claim(RunKind::drill), InputError);
  remove(out_ / "run.json");
  EXPECT_THROW(claim(RunKind::drill), InputError);
  EXPECT_TRUE(exists(out_ / "data"));
}

}  // namespace
}  // namespace tidal::lab
