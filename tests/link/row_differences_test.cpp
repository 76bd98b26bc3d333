#include <gmock/gmock.h>

#include <map>

#include "link/linked_nodes.hpp"

namespace tidal {
namespace {

using testing::SizeIs;

constexpr TurbineId first = LinkedNodes::first;
constexpr TurbineId units = 50;

class Samples : public testing::Test, protected LinkedNodes {
 protected:
  Samples() : LinkedNodes(station, controller(0), units) {}

  void post_samples() {
    ++cycle;
    for (TurbineId unit = first; unit < first + units; ++unit)
      sender.post(unit, sample_of(unit, cycle));
  }

  // Returns how many arrived. Each must be as it was sent.
  std::size_t send_samples() {
    post_samples();
    const std::vector<Row> rows = run_cycle();
    for (const Row& row : rows)
      EXPECT_EQ(bytes_of(row.delivery.message), bytes_of(sample_of(row.unit, cycle)));
    return rows.size();
  }

  void settle() {
    for (int count = 0; count < 3; ++count) send_samples();
  }

  std::uint64_t cycle = 1000;
};

// Each has a digest of eight bytes and five values that drift by less than a byte.
TEST_F(Samples, OfFiftyTurbinesTakeOneFrameAndLittleMoreThanWhatIsNew) {
  settle();
  for (int count = 0; count < 600; ++count) {
    ASSERT_EQ(send_samples(), units);
    ASSERT_THAT(last_frames, SizeIs(1));
    ASSERT_LE(last_bytes(), 150 + units * 17);
  }
}

TEST_F(Samples, WithoutReferencesAreStillWrittenAgainstEachOther) {
  EXPECT_EQ(send_samples(), units);
  EXPECT_LE(last_bytes(), units * bytes_of(sample_of(first, 1)).size() / 2);
}

TEST_F(Samples, NeedNoFrameThatWasLost) {
  settle();
  for (const int lost : {1, 2, 40, 1}) {
    loses_frames = true;
    for (int count = 0; count < lost; ++count) send_samples();
    loses_frames = false;
    EXPECT_EQ(send_samples(), units);
    EXPECT_THAT(last_frames, SizeIs(1));
  }
  EXPECT_EQ(receiver.links->row_counts().unreadable_frames, 0);
}

TEST_F(Samples, AreNeverWrongAfterAFlippedBitAndLoseOneCycleAtMost) {
  Random random{1};
  for (int flip = 0; flip < 2000; ++flip) {
    settle();
    (flip % 2 == 0 ? sender : receiver).links->flip_reference_bit(random.next());
    int short_cycles = 0;
    for (int count = 0; count < 4; ++count) short_cycles += send_samples() < units ? 1 : 0;
    ASSERT_LE(short_cycles, 1) << flip;
    settle();
    ASSERT_THAT(last_frames, SizeIs(1)) << flip;
  }
  EXPECT_GT(receiver.links->row_counts().unreadable_frames, 50);
}

TEST_F(Samples, ResumeAfterOnlyTheReceiverHasDroppedTheLinkAndTakenItBack) {
  settle();
  receiver.links->relink({});
  receiver.links->relink(receiver.peers);
  settle();
  EXPECT_EQ(send_samples(), units);
}

TEST_F(Samples, ThatAreResentAsABacklogCostLittleMoreThanTheyDidTheFirstTime) {
  constexpr std::size_t entries = 10;
  Backlog backlog;
  for (std::size_t entry = 0; entry < entries; ++entry) {
    const Encoded encoded{sample_of(first, cycle + entry).entry(), first_format};
    backlog.extract.entries.append(encoded.bytes());
  }
  sender.post(first, backlog);
  EXPECT_EQ(bytes_of(run_cycle().at(0).delivery.message), bytes_of(backlog));
  EXPECT_LE(last_bytes(), 200 + entries * 24);
}

TEST(Reports, GetShortThoughTheGatewayHasNothingToSend) {
  LinkedNodes pair{LinkedNodes::controller(0), LinkedNodes::gateway, units};
  for (std::uint64_t cycle = 1; cycle <= 3; ++cycle) {
    for (TurbineId unit = first; unit < first + units; ++unit) {
      const SampleFrame sample = sample_of(unit, cycle);
      pair.sender.post(unit, Report{.sample = sample.sample, .hash = *sample.base});
    }
    ASSERT_THAT(pair.run_cycle(), SizeIs(units));
  }
  EXPECT_LE(pair.last_bytes(), 150 + units * 8);
}

// A station and a controller that send each other rows of many shapes, over a bad network.
class BadLink : protected LinkedNodes {
 public:
  explicit BadLink(std::uint64_t seed)
      : LinkedNodes(station, controller(0), static_cast<TurbineId>(2 + Random{seed}.below(49))),
        random_(seed) {}

  // Returns the share of this cycle's rows that arrived in it.
  double run(bool has_faults) {
    now += LinkedNode::cycle;
    ++cycle_;
    posted_now_ = arrived_now_ = 0;
    for (LinkedNode* node : {&sender, &receiver}) {
      if (has_faults && random_.chance(0.01)) node->restart();
      if (has_faults && random_.chance(0.05)) node->links->flip_reference_bit(random_.next());
      post_rows(*node);
      send(*node, has_faults);
      deliver();
    }
    return static_cast<double>(arrived_now_) / static_cast<double>(posted_now_);
  }

 private:
  struct InFlight {
    LinkedNode* to;
    Packet bytes;
  };

  Message draw_message(const LinkedNode& from, TurbineId unit) {
    SampleFrame sample = sample_of(unit, cycle_);
    if (random_.chance(0.05))
      fill_at_random(sample.poll.note, random_.below(limits::note_bytes), random_);
    Backlog backlog{sample.run};
    switch (random_.below(40)) {
      case 0:
        fill_at_random(backlog.extract.entries, random_.below(limits::bulk_bytes), random_);
        return backlog;
      case 1: return SafeStop{sample.sample.cycle};
      case 5:
        for (std::uint64_t back = random_.below(4); back < 4; ++back)
          backlog.extract.entries.append(Encoded{sample_of(unit, cycle_ - back).entry()}.bytes());
        return backlog;
      case 2: return TimeOnly{};
      case 3: return Leap{sample.sample.cycle, Cycle{random_.next()}};
      case 4: return SignalValues{sample.sample.cycle};
      default: break;
    }
    if (from.self == station) return sample;
    Vote vote{.run = sample.run, .cycle = sample.sample.cycle, .note = sample.poll.note};
    if (random_.chance(0.9)) vote.ballot = Ballot{.digest = sample.poll.obeyed->digest};
    return vote;
  }

  // A row's life is its name here.
  void post_rows(LinkedNode& from) {
    for (const TurbineId unit : from.peers[0].group.units()) {
      const std::uint64_t rows = unit == first || random_.chance(0.9) ? 1 : random_.below(3);
      for (std::uint64_t row = 0; row < rows; ++row) {
        const std::uint64_t name = cycle_ * 8 + row * 2 + (from.self == station ? 1 : 0);
        const Message message = draw_message(from, unit);
        unseen_[{name, unit}] = bytes_of(message);
        from.post(unit, message, {.after_save = random_.chance(0.01)}, {.life = name});
        ++posted_now_;
      }
    }
  }

  void send(LinkedNode& from, bool has_faults) {
    for (const SentFrame& frame : from.transmit(now)) {
      const std::uint64_t copies = has_faults && random_.chance(0.3) ? random_.below(3) : 1;
      for (std::uint64_t copy = 0; copy < copies; ++copy) {
        const std::uint64_t delay = has_faults && random_.chance(0.2) ? random_.below(60) : 0;
        in_flight_.emplace(now + static_cast<int>(delay) * 1ms,
                           InFlight{&from == &sender ? &receiver : &sender, frame.bytes});
      }
    }
  }

  void deliver() {
    while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
      const InFlight frame = in_flight_.extract(in_flight_.begin()).mapped();
      for (const Row& row : frame.to->receive(frame.bytes, now)) {
        const auto posted = unseen_.extract({row.head.life, row.unit});
        ASSERT_TRUE(posted) << "a row came twice, or was never sent";
        ASSERT_EQ(bytes_of(row.delivery.message), posted.mapped());
        arrived_now_ += row.head.life / 8 == cycle_ ? 1 : 0;
      }
    }
  }

  Random random_;
  std::uint64_t cycle_ = 0;
  std::size_t posted_now_ = 0;
  std::size_t arrived_now_ = 0;
  std::map<std::pair<std::uint64_t, TurbineId>, Packet> unseen_;
  std::multimap<LocalTime, InFlight> in_flight_;
};

TEST(ALinkOfAGroup, DeliversOnlyWhatWasSentAndHealsAfterLossDelayCopiesRestartsAndFlippedBits) {
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    BadLink link{seed};
    for (int round = 0; round < 3; ++round) {
      double arrived = 0;
      for (int cycle = 0; cycle < 100; ++cycle) arrived += link.run(true);
      EXPECT_GT(arrived, 40);
      for (int cycle = 0; cycle < 12; ++cycle) link.run(false);
      for (int cycle = 0; cycle < 10; ++cycle) ASSERT_EQ(link.run(false), 1);
    }
  }
}

}  // namespace
}  // namespace tidal
