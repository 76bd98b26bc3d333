#include "recording/recording_file.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "core/base/hash.hpp"
#include "core/base/random.hpp"

namespace tidal::recording {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const RecordingHead head{
    {7, Cycle{9'000}},
    10ms,
    {{"cycle"}, {"oil", "degC", 10}, {.name = "oil.quality", .words = {"good", "stuck"}}}};

Buffer file_of(const CycleRows& rows) {
  const Buffer block = pack_rows(rows);
  return write_recording_file(head, std::array{Bytes{block}});
}

TEST(CycleRows, AreUnpackedAsTheyWereWhateverTheirValues) {
  Random random{1};
  for (int round = 0; round < 200; ++round) {
    CycleRows rows{1 + random.below(9)};
    rows.cells.resize(rows.width * random.below(50));
    for (std::int64_t& cell : rows.cells) {
      const std::array choices{no_value, INT64_MAX, std::int64_t{-1},
                               static_cast<std::int64_t>(random.next() >> random.below(64))};
      cell = choices.at(random.below(choices.size()));
    }
    ASSERT_EQ(unpack_rows(pack_rows(rows), rows.width), rows);
  }
}

TEST(RecordingFile, HasOnlyTheCyclesOfItsOwnSpanAndIsDatedRowByRow) {
  const auto table = read_recording_file(
      file_of({3, {2'999, 1, 0, 3'000, 415, 0, 9'001, no_value, 1, 12'000, -5, 0, 12'001, 1, 0}}));
  ASSERT_TRUE(table);
  nlohmann::ordered_json json = table_json(*table);
  json.update({{"cycle", 9'000}, {"utc_ms", 1'799'539'200'005}});
  EXPECT_EQ(table_csv_header(json) + table_csv_rows(json),
            "utc,time (s),cycle,oil (degC),oil.quality\n"
            "2027-01-09T23:59:00.005Z,-60,3000,41.5,good\n"
            "2027-01-10T00:00:00.015Z,0.01,9001,,stuck\n"
            "2027-01-10T00:00:30.005Z,30,12000,-0.5,good\n");
}

// Files outlive the build that wrote them, so this one must stay readable as it is.
TEST(RecordingFile, OfTheFirstReleaseThatHadThemIsRead) {
  const std::string text =
      R"({"turbine":7,"cycle":9000,"cycle_us":10000,"columns":[{"name":"cycle"},{"name":"oil","counts_per_unit":10}]})";
  // One uncompressed zstd frame: two rows, the cycles 9000 and +1, and the counts 415 and -2.
  const auto block = std::to_array<std::uint8_t>(
      {0x28, 0xb5, 0x2f, 0xfd, 0x20, 8, 0x41, 0, 0, 4, 0xd0, 0x8c, 1, 2, 0xbe, 6, 3});
  Buffer file;
  for (const Bytes piece : {as_bytes(std::span{text}), Bytes{as_bytes(std::span{block})}}) {
    file.insert(file.end(), {static_cast<std::byte>(piece.size()), {}, {}, {}});
    file.insert(file.end(), piece.begin(), piece.end());
  }
  std::ranges::copy(Encoded{hash_bytes(file)}.bytes(), std::back_inserter(file));
  EXPECT_THAT(read_recording_file(file).value().rows.cells, ElementsAre(9'000, 415, 9'001, 413));
}

TEST(RecordingFile, ThatIsDamagedIsRefusedAndOneWithAForgedChecksumDoesNoHarm) {
  CycleRows rows{3};
  for (std::int64_t cycle = 8'900; cycle < 9'100; ++cycle)
    rows.append({{cycle, cycle * 7, cycle % 2}});
  const Buffer intact = file_of(rows);
  Random random{2};
  int read = 0;
  for (int round = 0; round < 20'000; ++round) {
    Buffer file = intact;
    file[random.below(file.size())] ^= static_cast<std::byte>(1 + random.below(255));
    if (round % 4 == 0) file.resize(sizeof(Hash) + random.below(file.size() - sizeof(Hash)));
    ASSERT_FALSE(read_recording_file(file));
    file.resize(file.size() - sizeof(Hash));
    std::ranges::copy(Encoded{hash_bytes(file)}.bytes(), std::back_inserter(file));
    const std::optional<RecordingTable> table = read_recording_file(file);
    if (!table) continue;
    ++read;
    ASSERT_LE(table_json(*table).at("cycles").size(), rows.size());
  }
  EXPECT_GT(read, 100);
}

TEST(RecordedColumns, AreChosenWithTheirQualitiesAndAWrongNameIsAnsweredWithTheRightOnes) {
  EXPECT_THAT(choose_columns(head.columns, "oil,oil"), ElementsAre(0, 1, 2));
  for (const char* wrong : {"Oil", "oil,", "cycle"}) {
    EXPECT_THAT([&] { choose_columns(head.columns, wrong); },
                testing::ThrowsMessage<InputError>(HasSubstr("choose from oil")));
  }
  EXPECT_THROW(choose_columns(head.columns, ""), InputError);
}

}  // namespace
}  // namespace tidal::recording
