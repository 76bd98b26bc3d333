#include <gmock/gmock.h>

#include <fstream>

#include "os/scratch_folder.hpp"
#include "record/file_format.hpp"
#include "record/record_reader.hpp"
#include "record/record_writer.hpp"
#include "record/run_info.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

Entry entry(std::uint64_t number) {
  return {TrueTime{1ms * number}, NodeId::replica(7, 1),
          Decided{.cycle = {number}, .hash = hash_of(number)}};
}

class RecordFiles : public testing::Test {
 protected:
  // A chunk for each.
  void write(std::uint64_t first, std::uint64_t last, std::optional<std::uint64_t> cap = {}) {
    RecordWriter writer{run(), "host", cap};
    for (std::uint64_t number = first; number <= last; ++number) {
      writer.append(entry(number));
      writer.flush();
    }
  }

  std::vector<std::uint64_t> read() {
    std::vector<std::uint64_t> numbers;
    losses = read_records(run(), [&](const Entry& found) {
      numbers.push_back(std::get<Decided>(found.record).cycle.value);
      EXPECT_EQ(hash_of(found), hash_of(entry(numbers.back())));
    });
    return numbers;
  }

  void overwrite(std::size_t offset, Bytes bytes) const {
    std::fstream{file(0)}
        .seekp(static_cast<std::streamoff>(offset))
        .write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  }

  [[nodiscard]] fs::path run() const { return scratch.path(); }
  [[nodiscard]] fs::path file(std::uint64_t number) const {
    return segment_path(records_folder(run()), "host", number);
  }

  ScratchFolder scratch;
  RecordLosses losses;
};

TEST_F(RecordFiles, KeepToTheirCapAfterASecondWriterHasComeAndGone) {
  constexpr std::uint64_t cap = 4096;
  {
    RecordWriter writer{run(), "host", cap};
    write(1, 0);
    for (std::uint64_t number = 0; number < 500; ++number) {
      writer.append(entry(number));
      writer.flush();
    }
  }
  std::uint64_t bytes = 0;
  for (const auto& each : fs::directory_iterator{records_folder(run())}) bytes += each.file_size();
  EXPECT_LE(bytes, cap);
  EXPECT_FALSE(exists(file(1)));
  EXPECT_THAT(read(), testing::Contains(499));
  EXPECT_THAT(losses.damage, IsEmpty());
}

TEST_F(RecordFiles, AreWrittenBesideAnEarlierOneThatCannotBeExamined) {
  create_directories(records_folder(run()));
  fs::create_symlink("nowhere", file(0));
  const RecordWriter writer{run(), "host", 4096};
  EXPECT_TRUE(exists(file(1)));
}

TEST_F(RecordFiles, GiveBackEverythingInOrderAcrossChunks) {
  std::vector<std::uint64_t> written;
  {
    RecordWriter writer{run(), "host"};
    while (written.size() < 20'000) writer.append(entry(written.emplace_back(written.size())));
  }
  EXPECT_EQ(read(), written);
  EXPECT_THAT(losses.damage, IsEmpty());
  EXPECT_FALSE(losses.complete_from);
}

TEST_F(RecordFiles, GiveEachLaneItsOwnUnitsInOrderAcrossBatches) {
  std::array<std::vector<std::uint64_t>, 2> written;
  {
    RecordWriter writer{run(), "host"};
    for (std::uint64_t number = 0; number < 150'000; ++number) {
      Entry next = entry(number);
      next.node.unit = static_cast<TurbineId>(number % 5);
      writer.append(next);
      written.at(next.node.unit == 2 || next.node.unit == 3 ? 1 : 0).push_back(number);
    }
  }
  const Lanes lanes{.count = 2, .units_together = 2};
  std::array<std::vector<std::uint64_t>, 2> found;
  const auto take = [&](const Entry& next) {
    found.at(lanes.of(next.node)).push_back(std::get<Decided>(next.record).cycle.value);
  };
  EXPECT_THAT(read_records(run(), take, {}, lanes).damage, IsEmpty());
  EXPECT_EQ(found, written);
}

TEST_F(RecordFiles, TakeABatchThatIsAlreadyEncoded) {
  std::array<std::byte, 256> buffer{};
  Encoder batch{buffer};
  batch.put(std::array{entry(1), entry(2)});
  RecordWriter{run(), "host"}.append_encoded(batch.bytes());
  EXPECT_THAT(read(), ElementsAre(1, 2));
}

TEST_F(RecordFiles, TolerateATornTailAndCarryOnAfterIt) {
  write(1, 3);
  fs::resize_file(file(0), fs::file_size(file(0)) - 5);
  write(4, 4);
  EXPECT_THAT(read(), ElementsAre(1, 2, 4));
  EXPECT_THAT(losses.damage, IsEmpty());
}

TEST_F(RecordFiles, SkipAndReportADamagedChunk) {
  write(1, 3);
  overwrite(chunk_header_bytes + 12, Encoded{UINT32_MAX}.bytes());
  EXPECT_THAT(read(), ElementsAre(2, 3));
  EXPECT_THAT(losses.damage, ElementsAre(HasSubstr("damaged chunk")));
}

TEST_F(RecordFiles, DoNotTakeADamagedLengthForATornTail) {
  write(1, 3);
  overwrite(sizeof(ChunkInfo::format), Encoded{std::uint32_t{99'999}}.bytes());
  EXPECT_THAT(read(), IsEmpty());
  EXPECT_THAT(losses.damage, ElementsAre(HasSubstr("damaged header")));
}

TEST_F(RecordFiles, ReportAMissingFile) {
  for (std::uint64_t number = 1; number <= 3; ++number) write(number, number);
  fs::remove(file(1));
  EXPECT_THAT(read(), ElementsAre(1, 3));
  EXPECT_THAT(losses.damage, ElementsAre(HasSubstr("file 1 is missing")));
}

TEST_F(RecordFiles, DropTheOldestToStayUnderACapAndSaySo) {
  constexpr std::uint64_t cap_bytes = 8000;
  write(1, 1000, cap_bytes);
  std::uint64_t total_bytes = 0;
  for (const auto& found : fs::directory_iterator{records_folder(run())}) {
    total_bytes += found.file_size();
  }
  EXPECT_LE(total_bytes, cap_bytes);
  EXPECT_GE(total_bytes, cap_bytes * 3 / 4);
  const auto numbers = read();
  EXPECT_EQ(numbers.back(), 1000);
  EXPECT_EQ(losses.complete_from, entry(numbers.front()).at);
  EXPECT_THAT(losses.damage, IsEmpty());
}

TEST_F(RecordFiles, OutliveAFullDiskAndReportWhatItRefused) {
  RecordWriter writer{run(), "host"};
  std::optional<FullDisk> full_disk{std::in_place, 10};
  writer.append(entry(1));
  writer.flush();
  full_disk.reset();
  writer.append(entry(2));
  writer.flush();

  EXPECT_EQ(writer.lost().refused, 1);
  EXPECT_THAT(read(), ElementsAre(2));
  EXPECT_THAT(losses.damage, ElementsAre(HasSubstr("the disk refused")));
}

TEST_F(RecordFiles, SayWhatWasLostEvenIfTheDiskNeverTakesAnotherChunk) {
  RecordWriter writer{run(), "host"};
  writer.append(entry(1));
  writer.flush();
  std::optional<FullDisk> full_disk{std::in_place, fs::file_size(file(0))};
  writer.note_overrun(7);
  for (std::uint64_t number = 2; number <= 4; ++number) {
    writer.append(entry(number));
    writer.flush();
  }
  full_disk.reset();

  EXPECT_THAT(read(), ElementsAre(1));
  EXPECT_THAT(losses.damage,
              ElementsAre(HasSubstr("refused 3 records"), HasSubstr("7 records came faster")));
}

TEST_F(RecordFiles, NameTheirFormatAndKeepEveryField) {
  const auto format_of = [&](std::uint64_t number) { return std::ifstream{file(number)}.get(); };
  write(1, 2);
  RecordWriter{run(), "host"}.append({.record = Configured{.drain = {.owner_rest = {3}}}});
  EXPECT_EQ(format_of(0), oldest_format);
  EXPECT_EQ(format_of(1), newest_format);

  std::vector<std::uint32_t> owners;
  losses = read_records(run(), [&](const Entry& found) {
    const auto* configured = std::get_if<Configured>(&found.record);
    owners.push_back(configured != nullptr ? configured->drain.owner_rest.value : 0);
  });
  EXPECT_THAT(owners, ElementsAre(0, 0, 3));
  EXPECT_THAT(losses.damage, IsEmpty());
}

TEST_F(RecordFiles, AreRefusedInAnotherFormat) {
  write(1, 1);
  const ChunkInfo info{.format = newest_format + 1};
  overwrite(0, Encoded{ChunkHeader{info, hash_of(info)}}.bytes());
  EXPECT_THAT([&] { read(); }, ThrowsMessage<InputError>(HasSubstr("record format")));
}

TEST_F(RecordFiles, ThatAreAllMissingAreAnError) {
  EXPECT_THAT([&] { read(); }, ThrowsMessage<InputError>(HasSubstr("no record files")));
}

TEST_F(RecordFiles, KeepARunsDescription) {
  write_run_info(run(), {.name = "stall",
                         .seed = UINT64_MAX,
                         .kind = RunKind::drill,
                         .timing = {.cycle = 20ms},
                         .phases = {0ms, 2ms},
                         .judged_from = TrueTime{5s},
                         .resources = ResourceUse{.plant_cores = 0.5}});
  const RunInfo info = read_run_info(run());
  EXPECT_EQ(info.seed, UINT64_MAX);
  EXPECT_EQ(info.kind, RunKind::drill);
  EXPECT_EQ(info.timing, Timing{.cycle = 20ms});
  EXPECT_THAT(info.phases, ElementsAre(0ms, 2ms));
  EXPECT_EQ(info.judged_from, TrueTime{5s});
  EXPECT_FALSE(info.judged_until);
  EXPECT_EQ(info.resources.value().plant_cores, 0.5);
}

TEST_F(RecordFiles, RefuseARunsDescriptionThatIsMissingOrImpossible) {
  EXPECT_THROW(read_run_info(run()), InputError);
  write_text(run() / "run.json", R"({"name": 3})");
  EXPECT_THROW(read_run_info(run()), InputError);
  write_run_info(run(), {});
  EXPECT_THAT([&] { read_run_info(run()); }, ThrowsMessage<InputError>(HasSubstr("no possible")));
}

}  // namespace
}  // namespace tidal
