#include <gtest/gtest.h>

#include <fstream>

#include "core/base/hash.hpp"
#include "os/group_store.hpp"
#include "os/scratch_folder.hpp"
#include "os/shell/programs.hpp"
#include "os/store.hpp"

namespace tidal::os {
namespace {

using Numbers = StoreOf<std::uint64_t>;

// A disk with a cache in front of it.
class CachedFile final : public File {
 public:
  bool read(std::size_t offset, std::span<std::byte> bytes) override {
    std::ranges::copy(Bytes{cache}.subspan(offset, bytes.size()), bytes.begin());
    return offset != bad_offset;
  }
  bool write(std::size_t offset, Bytes bytes) override {
    std::ranges::copy(bytes, &cache[offset]);
    last_write = offset;
    return true;
  }
  bool sync() override {
    if (syncs) platter = cache;
    return syncs;
  }

  // Only the first bytes of the last write reach the platter.
  void cut_power(std::size_t torn_at) {
    std::copy_n(&cache[last_write], torn_at, &platter[last_write]);
    cache = platter;
  }

  std::vector<std::byte> cache{Numbers::file_bytes()};
  std::vector<std::byte> platter = cache;
  std::size_t last_write = 0;
  std::optional<std::size_t> bad_offset;
  bool syncs = true;
};

bool save(Numbers& store, std::uint64_t value) { return store.write(value) && store.sync(); }

TEST(Store, FindsNothingOnABlankDisk) {
  CachedFile file;
  EXPECT_EQ(Numbers{file}.found(), std::nullopt);
}

TEST(Store, NeverOverwritesAValueOfAnotherVersion) {
  CachedFile file;
  Numbers ours{file};
  ASSERT_TRUE(save(ours, 1) && save(ours, 2));
  const auto covered = std::span{file.cache}.subspan(file.last_write + sizeof(Hash), 14 + 8);
  Encoder{covered}.put(std::uint16_t{newest_format + 1});
  Encoder{std::span{file.cache}.subspan(file.last_write)}.put(hash_bytes(covered));
  const auto before = file.cache;

  Numbers store{file};
  EXPECT_EQ(store.foreign_format(), newest_format + 1);
  EXPECT_FALSE(save(store, 3));
  EXPECT_EQ(file.cache, before);
  EXPECT_THROW(require_readable("data", store.foreign_format()), InputError);
}

TEST(Store, CanBeReadByTheOlderBuildUntilItHoldsSomethingNew) {
  struct Grown {
    Since<rehearsal_format, std::uint8_t> added;
    std::uint8_t old = 0;
  };
  CachedFile file;
  const auto is_read_by_older = [&] { return StoreOf<Grown>{file, Formats{}}.found().has_value(); };
  const auto next = [&] { return StoreOf<Grown>{file, next_build}; };
  ASSERT_TRUE(next().write({.old = 7}));
  EXPECT_TRUE(is_read_by_older());
  EXPECT_EQ(next().found().value().old, 7);

  ASSERT_TRUE(next().write({.added = {1}, .old = 7}, rehearsal_format));
  EXPECT_FALSE(is_read_by_older());
  EXPECT_EQ(next().found().value().added.value, 1);
}

TEST(Store, NeverOverwritesAnIntactValueThatItCannotDecode) {
  CachedFile file;
  ASSERT_TRUE(StoreOf<std::uint16_t>{file}.write(7));
  Numbers store{file};
  EXPECT_FALSE(save(store, 3));
  EXPECT_EQ(StoreOf<std::uint16_t>{file}.found(), 7);
}

TEST(Store, FindsTheLastValueSavedBeforeEachRestart) {
  CachedFile file;
  std::uint64_t value = 0;
  for (int saves = 1; saves <= 4; ++saves) {
    Numbers store{file};
    for (int i = 0; i < saves; ++i) ASSERT_TRUE(save(store, ++value));
    file.cut_power(0);
    EXPECT_EQ(Numbers{file}.found(), value);
  }
}

TEST(Store, AWriteTornAtAnyByteLeavesTheOldValueOrTheNew) {
  for (std::size_t torn_at = 0; torn_at < 64; ++torn_at) {
    CachedFile file;
    Numbers store{file};
    save(store, 1);
    save(store, 2);
    store.write(3);
    file.cut_power(torn_at);
    const auto found = Numbers{file}.found();
    EXPECT_TRUE(found == 2U || found == 3U) << torn_at;
  }
}

TEST(Store, AFlippedBitGivesAValueOnceSavedAndNeverAnother) {
  CachedFile file;
  Numbers store{file};
  save(store, 1);
  save(store, 2);
  int fallbacks = 0;
  for (std::byte& byte : file.cache) {
    byte ^= std::byte{4};
    const auto found = Numbers{file}.found();
    byte ^= std::byte{4};
    ASSERT_TRUE(found == 1U || found == 2U);
    if (found == 1U) ++fallbacks;
  }
  EXPECT_GT(fallbacks, 0);
}

// Linux marks a page clean when it has failed to write it, so a later sync skips it.
class ForgetfulFile final : public File {
 public:
  bool read(std::size_t offset, std::span<std::byte> bytes) override {
    return cached.read(offset, bytes);
  }
  bool write(std::size_t offset, Bytes bytes) override {
    dirty.emplace_back(offset, bytes.size());
    return cached.write(offset, bytes);
  }
  bool sync() override {
    for (const auto& [offset, size] : std::exchange(dirty, {})) {
      if (cached.syncs) std::copy_n(&cached.cache[offset], size, &cached.platter[offset]);
    }
    return cached.syncs;
  }

  CachedFile cached;
  std::vector<std::pair<std::size_t, std::size_t>> dirty;
};

TEST(Store, WritesAgainWhatAnEarlierProcessFailedToSync) {
  ForgetfulFile file;
  Numbers first{file};
  ASSERT_TRUE(save(first, 1));
  file.cached.syncs = false;
  ASSERT_FALSE(save(first, 2));
  file.cached.syncs = true;
  ASSERT_TRUE(Numbers{file}.write(3));
  file.cached.cut_power(12);
  EXPECT_EQ(Numbers{file}.found(), 2U);
}

TEST(Store, FailedSavesNeverTouchTheLastGoodValue) {
  for (std::uint64_t failures = 1; failures <= 3; ++failures) {
    CachedFile file;
    Numbers store{file};
    save(store, 100);
    file.syncs = false;
    for (std::uint64_t value = 0; value < failures; ++value) EXPECT_FALSE(save(store, value));
    file.cut_power(8);
    EXPECT_EQ(Numbers{file}.found(), 100U);
  }
}

TEST(Store, AKillBeforeSyncAndThenAPowerCutDoNotLoseBothSlots) {
  CachedFile file;
  Numbers killed{file};
  save(killed, 1);
  killed.write(2);
  Numbers restarted{file};
  restarted.write(3);
  file.cut_power(8);
  EXPECT_EQ(Numbers{file}.found(), 2U);
}

TEST(Store, NeitherFindsNorOverwritesAnythingIfASlotCannotBeRead) {
  for (const std::size_t bad_offset : {std::size_t{0}, Store::block_bytes}) {
    CachedFile file;
    Numbers first{file};
    for (std::uint64_t value = 1; value <= 4; ++value) save(first, value);
    const auto before = file.cache;
    file.bad_offset = bad_offset;
    Numbers second{file};
    EXPECT_EQ(second.found(), std::nullopt);
    EXPECT_THROW(second.require_loaded("data"), std::system_error);
    file.bad_offset.reset();
    EXPECT_FALSE(save(second, 5));
    EXPECT_EQ(file.cache, before);
    EXPECT_EQ(Numbers{file}.found(), 4U);
  }
}

TEST(DiskFile, IsEmptyOnlyIfItIsMissingOrShort) {
  const ScratchFolder folder;
  const auto error_of = [&](const char* name) {
    DiskFile file{folder / name, Numbers::file_bytes()};
    return Numbers{file}.read_error();
  };
  std::ofstream{folder / "torn"} << "half of a first save";
  std::filesystem::create_directory(folder / "folder");
  std::filesystem::create_symlink(folder / "unmounted" / "store", folder / "link");
  EXPECT_EQ(error_of("missing"), std::nullopt);
  EXPECT_EQ(error_of("torn"), std::nullopt);
  EXPECT_EQ(error_of("folder"), EISDIR);
  EXPECT_EQ(error_of("link"), ENOENT);
}

TEST(DiskFile, IsMadeAtItsFullSizeByTheFirstSave) {
  const ScratchFolder folder;
  DiskFile file{folder / "store", Numbers::file_bytes()};
  Numbers store{file};
  EXPECT_FALSE(std::filesystem::exists(folder / "store"));
  ASSERT_TRUE(save(store, 7));
  EXPECT_EQ(std::filesystem::file_size(folder / "store"), Numbers::file_bytes());
  DiskFile again{folder / "store", Numbers::file_bytes()};
  EXPECT_EQ(Numbers{again}.found(), 7U);
}

TEST(DiskFile, SavesFailWhileTheDiskIsGoneAndWorkOnceItIsBack) {
  const ScratchFolder folder;
  const std::filesystem::path data = folder / "data";
  std::filesystem::create_directories(data / markers_folder_name);
  DiskFile file{data / "replica" / "store", Numbers::file_bytes()};
  Numbers store{file};
  std::filesystem::rename(data, folder / "unmounted");
  EXPECT_FALSE(save(store, 1));
  std::filesystem::create_directory(data);
  EXPECT_FALSE(save(store, 1));
  EXPECT_TRUE(is_empty(data));
  std::filesystem::rename(folder / "unmounted", data);
  EXPECT_TRUE(save(store, 2));
}

TEST(DiskFile, IsUnreadableAndNotEmptyInAFolderThatNobodyInitialized) {
  const ScratchFolder data;
  const auto error = [&] {
    DiskFile file{data / "replica" / "store", Numbers::file_bytes()};
    return Numbers{file}.read_error();
  };
  EXPECT_EQ(error(), ENOENT);
  EXPECT_THROW(lock_process_folder(data / "replica"), std::system_error);
  std::filesystem::create_directory(data / markers_folder_name);
  EXPECT_EQ(error(), std::nullopt);
}

TEST(LockFolder, AdmitsOneHolderAtATime) {
  const ScratchFolder folder;
  Descriptor lock = lock_folder(folder / "data");
  EXPECT_THROW(lock_folder(folder / "data"), InputError);
  lock = {};
  EXPECT_NO_THROW(lock_folder(folder / "data"));
}

TEST(DiskFile, CallsNothingSavedInAFileThatWasDeletedAndMakesANewOne) {
  const ScratchFolder folder;
  DiskFile file{folder / "store", Numbers::file_bytes()};
  Numbers store{file};
  ASSERT_TRUE(save(store, 1));
  std::filesystem::remove(folder / "store");
  EXPECT_FALSE(save(store, 2));
  EXPECT_TRUE(save(store, 3));
  DiskFile again{folder / "store", Numbers::file_bytes()};
  EXPECT_EQ(Numbers{again}.found(), 3U);
}

TEST(DiskFile, CallsNothingSavedThatACopyPutInItsPlaceWouldOutrank) {
  for (const bool keeps_inode : {false, true}) {
    const ScratchFolder folder;
    DiskFile old_file{folder / "old", Numbers::file_bytes()};
    Numbers old{old_file};
    for (std::uint64_t value = 1; value <= 9; ++value) ASSERT_TRUE(save(old, value));
    DiskFile file{folder / "store", Numbers::file_bytes()};
    Numbers store{file};
    ASSERT_TRUE(save(store, 100));
    if (!keeps_inode) std::filesystem::remove(folder / "store");
    copy_file(folder / "old", folder / "store", std::filesystem::copy_options::overwrite_existing);

    ASSERT_TRUE(save(store, 101) || save(store, 101) || save(store, 101));
    DiskFile again{folder / "store", Numbers::file_bytes()};
    EXPECT_EQ(Numbers{again}.found(), 101U);
  }
}

TEST(AReplicasStore, CountsAsEmptyAndIsKeptIfItIsAnotherSitesOrTurbines) {
  const ScratchFolder folder;
  std::filesystem::create_directory(folder / "data");
  DiskFile file{folder / "data" / store_file_name, StoreOf<DiskState>::file_bytes()};
  const auto is_own = [&](const DiskState& saved, std::uint32_t site, TurbineId turbine) {
    StoreOf<DiskState> written{file};
    EXPECT_TRUE(written.write(saved) && written.sync());
    const GroupStore store{file, Group{turbine}, site};
    store.require_loaded(folder / "data");
    store.keep_copy_if_foreign(folder / "data" / store_file_name);
    return store.found(turbine).has_value();
  };
  const DiskState saved{.owner = StoreOwner{7, 3}};
  EXPECT_TRUE(is_own(saved, 7, 3));
  EXPECT_TRUE(is_own(saved, 0, 3));
  EXPECT_TRUE(is_own(DiskState{}, 7, 3));
  EXPECT_FALSE(std::filesystem::exists(folder / "data" / "store.foreign"));
  EXPECT_FALSE(is_own(saved, 8, 3));
  EXPECT_FALSE(is_own(saved, 7, 4));
  EXPECT_TRUE(std::filesystem::exists(folder / "data" / "store.foreign"));
}

}  // namespace
}  // namespace tidal::os
