// The recorder on a disk that hangs, with the test in the place of the nodes.
#include "site/supervisor/recorder.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "os/scratch_folder.hpp"
#include "record/record_reader.hpp"

namespace {

std::atomic<bool>& disk_hangs() {
  static std::atomic<bool> hangs = false;
  return hangs;
}

}  // namespace

// Takes the place of the C library's in this program. The writer calls it after each chunk.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the library's are reserved
extern "C" int sync_file_range(int file, off64_t offset, off64_t count, unsigned flags) {
  while (disk_hangs()) std::this_thread::sleep_for(std::chrono::milliseconds{1});
  return static_cast<int>(::syscall(SYS_sync_file_range, file, offset, count, flags));
}

namespace tidal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

bool comes_true(const std::function<bool()>& condition) {
  for (int tries = 0; tries < 30'000 && !condition(); ++tries) std::this_thread::sleep_for(1ms);
  return condition();
}

// Writes numbered records into a ring of its own.
struct RecordingNode {
  RecordingNode(Recorder& recorder, NodeId node)
      : id(node), mapping(recorder.descriptor(), recorder.add_ring()) {}

  void fill_half_the_ring() {
    for (std::size_t bytes = 0; bytes < os::RecordRing::footprint / 2; ++pushed) {
      const Encoded<Entry> entry{
          Entry{TrueTime{1ms * pushed}, id, Decided{.cycle = {pushed}, .hash = hash_of(pushed)}}};
      ring().push(entry.bytes());
      bytes += entry.bytes().size();
    }
  }

  [[nodiscard]] bool is_drained() const {
    return comes_true([&] { return ring().is_empty(); });
  }

  [[nodiscard]] os::RecordRing ring() const { return os::RecordRing{mapping.bytes()}; }

  NodeId id;
  os::Mapping mapping;
  std::uint64_t pushed = 0;
};

class Recording : public testing::Test {
 protected:
  void TearDown() override { disk_hangs() = false; }

  // Returns how many records of each node reached the disk, and expects them in order.
  std::array<std::uint64_t, 2> finish() {
    disk_hangs() = false;
    recorder.finish();
    std::array<std::uint64_t, 2> counts{};
    std::array<std::uint64_t, 2> next{};
    losses = read_records(scratch.path(), [&](const Entry& entry) {
      const std::uint64_t number = std::get<Decided>(entry.record).cycle.value;
      EXPECT_GE(number, std::exchange(next.at(entry.node.unit), number + 1));
      ++counts.at(entry.node.unit);
    });
    return counts;
  }

  ScratchFolder scratch;
  Recorder recorder{{}, scratch.path(), "host", {}, os::allowed_cores(), IfUnwritable::refuse};
  RecordingNode node{recorder, NodeId::replica(0, 0)};
  RecordingNode neighbour{recorder, NodeId::replica(1, 0)};
  RecordLosses losses;
};

TEST_F(Recording, LosesNothingWhileTheDiskHangsForSeveralRingsOfRecords) {
  disk_hangs() = true;
  for (int half = 0; half < 12; ++half) {
    node.fill_half_the_ring();
    ASSERT_TRUE(node.is_drained());
  }
  EXPECT_THAT(finish(), ElementsAre(node.pushed, 0));
  EXPECT_THAT(losses.damage, IsEmpty());
}

TEST_F(Recording, ANodeThatOutrunsItsBacklogLosesOnlyItsOwnRecordsAndEachIsCounted) {
  disk_hangs() = true;
  // Rings are drained in turn, so any two rounds give the first node's ring a chance too.
  for (int round = 0; round < 40; ++round) {
    for (int half = 0; half < 3; ++half) node.fill_half_the_ring();
    neighbour.ring().push(
        Encoded<Entry>{Entry{{}, neighbour.id, Decided{.cycle = {neighbour.pushed++}}}}.bytes());
    ASSERT_TRUE(neighbour.is_drained());
  }
  EXPECT_FALSE(node.ring().is_empty()) << "the backlog has no limit";
  EXPECT_THAT(finish(), ElementsAre(node.pushed - recorder.dropped(), neighbour.pushed));
  EXPECT_THAT(losses.damage, testing::Contains(HasSubstr("records came faster")));
}

TEST_F(Recording, ANodeThatScribblesOnItsRingCostsItsNeighbourNothing) {
  reinterpret_cast<std::atomic<std::uint64_t>&>(node.mapping.bytes().front()) = std::uint64_t{1}
                                                                                << 60U;
  neighbour.fill_half_the_ring();
  EXPECT_THAT(finish(), ElementsAre(0, neighbour.pushed));
  EXPECT_EQ(recorder.dropped(), 1U);
}

TEST_F(Recording, TakesItsTurnAmongTheReplicasOnOneThreadOnly) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "it takes real-time priority";
  node.fill_half_the_ring();
  ASSERT_TRUE(node.is_drained());
  const auto is_among_replicas = [](const std::filesystem::directory_entry& thread) {
    return os::priority_of(std::stoi(thread.path().filename())) == os::controller_priority;
  };
  EXPECT_EQ(
      std::count_if(std::filesystem::directory_iterator{"/proc/self/task"}, {}, is_among_replicas),
      1);
}

}  // namespace
}  // namespace tidal
