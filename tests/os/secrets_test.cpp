#include <gtest/gtest.h>

#include "core/base/errors.hpp"
#include "os/scratch_folder.hpp"
#include "os/supervisor/secrets.hpp"

namespace tidal::os {
namespace {

namespace fs = std::filesystem;

TEST(APrivateFile, ThatCannotBePutInPlaceLeavesNoCopyOfItsSecretBehind) {
  const ScratchFolder folder;
  fs::create_directory(folder / "token");
  EXPECT_THROW(write_private_file(folder / "token", random_secret()), InputError);
  EXPECT_EQ(std::distance(fs::directory_iterator{folder.path()}, {}), 1);
}

}  // namespace
}  // namespace tidal::os
