#include "os/group_store.hpp"

#include <gmock/gmock.h>

#include "core/base/random.hpp"

namespace tidal::os {
namespace {

// A file behind a cache, long enough for any group.
struct LargeCachedFile final : File {
  bool read(std::size_t offset, std::span<std::byte> bytes) override {
    std::ranges::copy(Bytes{cache}.subspan(offset, bytes.size()), bytes.begin());
    return offset != bad_offset;
  }
  bool write(std::size_t offset, Bytes bytes) override {
    std::ranges::copy(bytes, &cache.at(offset));
    ++writes;
    return true;
  }
  bool sync() override {
    ++syncs;
    if (is_syncing) platter = cache;
    return is_syncing;
  }

  // Any of the pieces that were not synced may have reached the platter.
  void cut_power(Random& random) {
    constexpr std::size_t piece = 64;
    for (std::size_t at = 0; at < cache.size(); at += piece) {
      if (random.chance(0.8)) std::copy_n(&cache[at], piece, &platter[at]);
    }
    cache = platter;
  }

  std::vector<std::byte> cache{GroupStore::file_bytes({0, limits::units_per_group})};
  std::vector<std::byte> platter = cache;
  std::optional<std::size_t> bad_offset;
  bool is_syncing = true;
  int syncs = 0;
  int writes = 0;
};

DiskState numbered(std::uint64_t number) { return {.ceiling = Cycle{number}}; }

std::uint64_t number_in(const GroupStore& store, TurbineId unit) {
  return store.found(unit).value_or(DiskState{}).ceiling.value;
}

bool save_all(GroupStore& store, const Group& group, std::uint64_t number) {
  const auto write = [&](TurbineId unit) { return store.write(unit, numbered(number + unit)); };
  return std::ranges::all_of(group.units(), write) && store.sync();
}

TEST(AGroupsStore, OfOneUnitIsThatUnitsOwnFile) {
  LargeCachedFile alone;
  LargeCachedFile grouped;
  StoreOf<DiskState> plain{alone};
  GroupStore store{grouped, Group{7}, 3};
  for (const std::uint64_t number : {1U, 2U, 3U}) {
    DiskState state = numbered(number);
    ASSERT_TRUE(store.write(7, state) && store.sync());
    state.owner = {3, 7};
    ASSERT_TRUE(plain.write(state) && plain.sync());
  }
  EXPECT_TRUE(alone.platter == grouped.platter);
  EXPECT_EQ(grouped.platter[sizeof(Hash) + sizeof(Format)], std::byte{0});
}

TEST(AGroupsStore, SavesABatchWithOneSyncAndSyncsAllThatItFoundWithOneMore) {
  constexpr Group group{100, 50};
  LargeCachedFile file;
  GroupStore first{file, group};
  ASSERT_TRUE(save_all(first, group, 1'000));
  EXPECT_EQ(file.syncs, 1);
  EXPECT_LE(file.writes, 10) << "its states share blocks";

  GroupStore second{file, group};
  for (const TurbineId unit : group.units()) EXPECT_EQ(number_in(second, unit), 1'000U + unit);
  ASSERT_TRUE(save_all(second, group, 2'000) && save_all(second, group, 3'000));
  EXPECT_EQ(file.syncs, 4);
}

TEST(AGroupsStore, LosesNothingSavedToKillsFailedSyncsAndPowerCuts) {
  constexpr Group group{10, 4};
  Random random{1};
  LargeCachedFile file;
  std::optional<GroupStore> store{std::in_place, file, group};
  std::map<TurbineId, std::uint64_t> saved;
  for (std::uint64_t number = 1; number <= 400; ++number) {
    std::vector<TurbineId> batch;
    std::ranges::copy_if(group.units(), std::back_inserter(batch),
                         [&](TurbineId) { return random.chance(0.5); });
    file.is_syncing = random.chance(0.8);
    const bool is_killed = random.chance(0.3);
    const auto write = [&](TurbineId unit) { return store->write(unit, numbered(number)); };
    if (std::ranges::all_of(batch, write) && !is_killed && store->sync()) {
      for (const TurbineId unit : batch) saved[unit] = number;
    }
    if (!is_killed) continue;
    if (random.chance(0.5)) file.cut_power(random);
    store.emplace(file, group);
    for (const auto& [unit, least] : saved) ASSERT_GE(number_in(*store, unit), least) << number;
  }
  EXPECT_EQ(saved.size(), group.size);
}

TEST(AGroupsStore, LosesOnlyTheStatesInADamagedBlockAndIsUntouchedIfOneCannotBeRead) {
  constexpr Group group{0, 3};
  LargeCachedFile file;
  GroupStore store{file, group};
  for (const TurbineId unit : group.units()) {
    ASSERT_TRUE(store.write(unit, numbered(10 + unit)) && store.sync());
  }
  file.cache[Store::block_bytes] ^= std::byte{1};
  const GroupStore damaged{file, group};
  EXPECT_EQ(number_in(damaged, 0), 10U);
  EXPECT_FALSE(damaged.found(1));
  EXPECT_EQ(number_in(damaged, 2), 12U);

  file.bad_offset = 5 * Store::block_bytes;
  GroupStore unread{file, group};
  EXPECT_THROW(unread.require_loaded("data"), std::system_error);
  EXPECT_FALSE(unread.write(0, numbered(20)));
}

TEST(AGroupsStore, KeepsItsOnlyDurableStateHoweverManyProcessesDieUnsynced) {
  constexpr Group group{0, 2};
  LargeCachedFile file;
  GroupStore first{file, group};
  ASSERT_TRUE(save_all(first, group, 10));
  file.is_syncing = false;
  for (int process = 0; process < 8; ++process) {
    GroupStore store{file, group};
    ASSERT_FALSE(save_all(store, group, 20));
  }
  // A power cut tears every block that has changed since the sync.
  for (std::size_t at = 0; at < file.cache.size(); ++at) {
    if (file.cache[at] != file.platter[at]) file.cache[at] = ~file.platter[at];
  }
  EXPECT_EQ(number_in(GroupStore{file, group}, 0), 10U);
}

TEST(AGroupsStore, KeepsAStateThatRestsWhileOthersGoRoundTheFile) {
  constexpr Group group{0, 3};
  LargeCachedFile file;
  GroupStore store{file, group};
  ASSERT_TRUE(save_all(store, group, 10));
  for (std::uint64_t number = 20; number <= 60; ++number) {
    ASSERT_TRUE(store.write(static_cast<TurbineId>(number % 2), numbered(number)) && store.sync());
  }
  const GroupStore again{file, group};
  EXPECT_EQ(number_in(again, 0), 60U);
  EXPECT_EQ(number_in(again, 1), 59U);
  EXPECT_EQ(number_in(again, 2), 12U);
}

TEST(AGroupsStore, CallsNothingSavedThatACopyInItsPlaceWouldOutrank) {
  constexpr Group group{0, 3};
  for (std::uint64_t saves = 1; saves <= 14; ++saves) {
    LargeCachedFile copy;
    GroupStore further{copy, group};
    for (std::uint64_t count = 0; count < saves; ++count) ASSERT_TRUE(save_all(further, group, 10));
    LargeCachedFile file;
    GroupStore store{file, group};
    file.cache = file.platter = copy.platter;
    ASSERT_TRUE(save_all(store, group, 50) || save_all(store, group, 50));
    EXPECT_EQ(number_in(GroupStore{file, group}, 2), 52U) << saves;
  }
}

TEST(AGroupsStore, OfAnotherGroupIsRefusedAndUntouchedWhicheverUnitHasSaved) {
  const std::vector<Group> groups{{0, 1}, {0, 2}, {0, 49}, {0, 50}, {50, 50}, {1, 2}};
  for (const Group& writer : groups) {
    for (const TurbineId unit : {writer.units().front(), writer.units().back()}) {
      LargeCachedFile file;
      GroupStore written{file, writer};
      ASSERT_TRUE(written.write(unit, numbered(1)) && written.sync());
      // Its only intact block then lies beyond the file of a smaller group.
      if (writer.size == limits::units_per_group && unit != writer.first) {
        std::swap_ranges(file.cache.begin(), file.cache.begin() + Store::block_bytes,
                         file.cache.end() - Store::block_bytes);
        file.platter = file.cache;
      }
      for (const Group& reader : groups) {
        if (reader == writer) continue;
        GroupStore store{file, reader};
        EXPECT_THAT([&] { store.require_loaded("data"); },
                    testing::ThrowsMessage<InputError>(testing::HasSubstr("turbines_per_contr")));
        EXPECT_FALSE(store.write(reader.first, numbered(2)) || store.sync());
        EXPECT_TRUE(file.cache == file.platter);
      }
    }
  }
}

TEST(AGroupsStore, OfAnotherSiteCountsAsEmpty) {
  constexpr Group group{0, 3};
  LargeCachedFile file;
  GroupStore theirs{file, group, 1};
  ASSERT_TRUE(save_all(theirs, group, 10));
  GroupStore ours{file, group, 2};
  ours.require_loaded("data");
  ASSERT_TRUE(ours.write(1, numbered(5)) && ours.sync());
  const GroupStore again{file, group, 2};
  EXPECT_FALSE(again.found(0));
  EXPECT_EQ(number_in(again, 1), 5U);
}

}  // namespace
}  // namespace tidal::os
