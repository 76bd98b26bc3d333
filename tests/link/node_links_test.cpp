// What holds for whole rows and for differences alike.
#include <gmock/gmock.h>
#include <malloc.h>

#include "core/link/whole_rows.hpp"
#include "link/linked_nodes.hpp"

namespace tidal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr TurbineId first = LinkedNodes::first;

std::vector<std::size_t> kinds_of(const std::vector<Row>& rows) {
  std::vector<std::size_t> kinds;
  kinds.reserve(rows.size());
  for (const Row& row : rows) kinds.push_back(row.delivery.message.index());
  return kinds;
}

class Rows : public testing::TestWithParam<TurbineId>, protected LinkedNodes {
 protected:
  Rows() : LinkedNodes(controller(0), controller(1), GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(OfGroups, Rows, testing::Values(1, 50));

TEST_P(Rows, ShareAFrameAndArriveWithTheirHeadsAndTheirFramesFacts) {
  const RowHead head{.life = 3, .lead = 20ms, .assignment = {Cycle{5}, {0, 1, 9}}};
  sender.post(first, Heartbeat{.healthy = true}, {}, head);
  sender.post(first, Leap{Cycle{1}, Cycle{2}});
  const std::vector<Row> rows = run_cycle();
  EXPECT_THAT(last_frames, SizeIs(1));
  ASSERT_THAT(kinds_of(rows), ElementsAre(kind_of<Heartbeat>(), kind_of<Leap>()));
  EXPECT_EQ(hash_of(rows[0].head), hash_of(head));
  EXPECT_TRUE(std::get<Heartbeat>(rows[0].delivery.message).healthy);
  EXPECT_EQ(rows[1].delivery.host, 0);
  EXPECT_EQ(rows[1].delivery.stamp.time.time_since_epoch(), now.time_since_epoch());
}

TEST_P(Rows, AreRefusedWithALeadThatIsNegativeOrTooLong) {
  for (const Duration lead : {Duration{-10ms}, max_duration, Duration{10ms}})
    sender.post(first, Heartbeat{}, {}, {.lead = lead});
  EXPECT_THAT(run_cycle(), SizeIs(1));
  EXPECT_EQ(receiver.links->traffic().malformed, 2);
}

TEST_P(Rows, OfAUnitThatTheReceiverHasRetiredAreSkipped) {
  receiver.peers[0].group.retired = 1;
  receiver.links->relink(receiver.peers);
  sender.post(first, Heartbeat{});
  EXPECT_THAT(run_cycle(), IsEmpty());
  EXPECT_EQ(receiver.links->traffic().malformed, 0);
}

TEST_P(Rows, ThatAwaitASaveHaveAFrameOfTheirOwnWhichNoOtherNeeds) {
  sender.post(first, Heartbeat{}, {.after_save = true});
  sender.post(first, Leap{});
  const std::vector<SentFrame> frames = sender.transmit(now);
  ASSERT_THAT(frames, SizeIs(2));
  EXPECT_FALSE(frames[0].datagram.after_save);
  EXPECT_TRUE(frames[1].datagram.after_save);
  EXPECT_THAT(kinds_of(receiver.receive(frames[0].bytes, now)), ElementsAre(kind_of<Leap>()));
  for (int cycle = 0; cycle < 20; ++cycle) {
    sender.post(first, Heartbeat{.saved = {.assignment = Cycle{1} + cycle}});
    ASSERT_THAT(run_cycle(), SizeIs(1));
  }
  EXPECT_THAT(kinds_of(receiver.receive(frames[1].bytes, now)), ElementsAre(kind_of<Heartbeat>()));
}

TEST_P(Rows, MakeAFrameACommandIfAnyOfThemIsOne) {
  sender.post(first, Heartbeat{});
  EXPECT_FALSE(sender.transmit(now).at(0).datagram.has_command);
  sender.post(first, Heartbeat{});
  sender.post(first, Vote{.ballot = Ballot{}});
  const Datagram frame = sender.transmit(now).at(0).datagram;
  EXPECT_TRUE(frame.has_command);
}

TEST_P(Rows, AreDroppedAsTheyWouldLeaveIfTheClockHasLostItsProofOrTheyAreLate) {
  sender.post(first, Leap{}, {.needs_synchronized_clock = true});
  sender.post(first, SafeStop{}, {.not_after = now - 1ns});
  EXPECT_THAT(sender.transmit(now, ClockState::unsynchronized), IsEmpty());
  EXPECT_EQ(sender.links->row_counts().withheld_unsynchronized, 1);
  EXPECT_THAT(run_cycle(), IsEmpty());
}

TEST_P(Rows, StillLeaveAfterANewPlanHasAddedALink) {
  sender.post(first, Heartbeat{});
  std::vector<Peer> peers = sender.peers;
  peers.push_back(peer_of(sender.self, {NodeId::replica(0, 0), 5}, {first, 0}));
  sender.links->relink(peers);
  EXPECT_THAT(run_cycle(), SizeIs(1));
}

TEST_P(Rows, OfTheGreatestLengthArriveWhateverTheyHold) {
  Random random{1};
  for (std::size_t spare = 0; spare < 40; ++spare) {
    SampleFrame sample{.earlier = Extract<256>{}};
    fill_at_random(sample.measurements, PackedMeasurements::room_bytes, random);
    fill_at_random(sample.earlier->entries, 256, random);
    const std::size_t room = message_bytes - Encoded{sample}.bytes().size() - spare;
    fill_at_random(sample.poll.note, room, random);
    sender.post(first, sample);
    const std::vector<Row> rows = run_cycle();
    ASSERT_THAT(rows, SizeIs(1));
    EXPECT_EQ(bytes_of(rows[0].delivery.message), bytes_of(sample));
  }
}

TEST_P(Rows, ThatFindNoRoomAreCountedAndLeaveRoomForVotes) {
  Random random{1};
  CheckpointPart part;
  fill_at_random(part.content, limits::bulk_bytes, random);
  for (int count = 0; count < 2000; ++count) sender.post(first, part);
  const std::uint64_t overflowed = sender.links->row_counts().overflowed;
  for (TurbineId unit = first; unit < first + GetParam(); ++unit) sender.post(unit, Vote{});
  const std::vector<std::size_t> kinds = kinds_of(run_cycle());
  EXPECT_GT(overflowed, 0);
  EXPECT_EQ(std::ranges::count(kinds, kind_of<CheckpointPart>()), 2000 - overflowed);
  EXPECT_EQ(std::ranges::count(kinds, kind_of<Vote>()), GetParam());
}

TEST_P(Rows, TakeNoMoreMemoryAtAControllerWhateverIsPostedOrRelinked) {
  std::vector<Peer> peers = sender.peers;
  for (HostId host = 3; host < 13; ++host)
    peers.push_back(peer_of(sender.self, {{first, 2}, host}, {first, GetParam()}));
  const auto heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const std::size_t before = heap_bytes();
  sender.links->relink(peers);
  for (int row = 0; row < 20'000; ++row)
    sender.post(static_cast<TurbineId>(first + row % GetParam()), Heartbeat{});
  while (const auto frame = sender.links->transmit(now)) receiver.links->open(frame->bytes, now);
  EXPECT_EQ(heap_bytes(), before);
}

TEST_P(Rows, AreInTheNewestFormatOfBothEndsThroughARollbackAndAnUpgrade) {
  sender.restart(next_build);
  Eavesdropper eavesdropper;
  for (const Formats build : {next_build, Formats{}, next_build}) {
    receiver.restart(build);
    shake_hands(sender, receiver, now);
    sender.post(first, Heartbeat{});
    EXPECT_THAT(kinds_of(run_cycle()), ElementsAre(kind_of<Heartbeat>()));
    EXPECT_EQ(eavesdropper.read(last_frames.at(0).bytes).value().rows.at(0).format, build.newest);
  }
}

TEST_P(Rows, InAFormatThatTheReceiverLacksTellOnlyTheTime) {
  sender.restart(next_build);
  shake_hands(sender, receiver, now);
  sender.post(first, Heartbeat{}, {.unit_format = rehearsal_format});
  EXPECT_THAT(kinds_of(run_cycle()), ElementsAre(kind_of<TimeOnly>()));
}

TEST(ASimpleDevice, IsSentWholeRowsForEver) {
  const Instance device = LinkedNodes::station;
  const Instance self = LinkedNodes::controller(0);
  LinkedNode controller{self, {peer_of(self, device, {first, 3})}};
  PlainFrame sent{{.from = device.node, .to = self.node, .incarnation = Incarnation{7}}};
  sent.rows.push_back({first + 1, {}, SampleFrame{}});
  std::size_t votes = 0;
  std::size_t samples = 0;
  for (LocalTime now; now < LocalTime{1s}; now += LinkedNode::cycle) {
    controller.post(first + 1, Vote{});
    for (const SentFrame& frame : controller.transmit(now)) {
      const std::optional<PlainFrame> read = read_frame(frame.bytes);
      ASSERT_TRUE(read);
      votes += read->rows.size();
      sent.header.echoed_incarnation = read->header.incarnation;
      sent.header.echoed_sequence = read->header.sequence;
    }
    ++sent.header.sequence;
    samples += controller.receive(write_frame(sent, LinkedNode::key), now).size();
  }
  EXPECT_EQ(samples, 100);
  EXPECT_EQ(votes, 99);
}

TEST(AFrameOfWholeRows, IsRefusedWholeIfItsLastRowIsCutShort) {
  LinkedNodes pair{LinkedNodes::station, LinkedNodes::controller(0), 1};
  pair.sender.post(first, SampleFrame{});
  pair.sender.post(first, SampleFrame{});
  Packet frame = pair.sender.transmit(pair.now).at(0).bytes;
  frame.resize(frame.size() - sizeof(Tag) - 1);
  const Tag tag = authenticate(LinkedNode::key, frame);
  std::ranges::copy(std::as_bytes(std::span{tag}), std::back_inserter(frame));
  EXPECT_EQ(pair.receiver.links->open(frame, pair.now), nullptr);
  EXPECT_EQ(pair.receiver.links->next_row(), nullptr);
  EXPECT_EQ(pair.receiver.links->traffic().malformed, 1);
}

// A sample with measurements is made to fit: see tests/actuator/sample_log_test.cpp. So are the
// reports, which leave what they have recorded to a second: see tests/unit/reporter_test.cpp.
TEST(AMessage, AlwaysFitsARow) {
  [&]<typename... Each>(const std::variant<Each...>&) {
    EXPECT_LE(
        std::max({max_encoded_bytes<Each>() -
                  (std::is_same_v<Each, SampleFrame> ? PackedMeasurements::room_bytes : 0) -
                  (std::is_same_v<Each, SignalReport> ? max_encoded_bytes<SignalValues>() : 0) -
                  (std::is_same_v<Each, Report> ? 4 * max_encoded_bytes<BlackBoxEntry>() : 0)...}),
        message_bytes);
  }(Message{});
}

}  // namespace
}  // namespace tidal
