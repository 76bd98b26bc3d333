#include <gmock/gmock.h>

#include "link/linked_pair.hpp"

namespace tidal {
namespace {

struct Sent {
  Destination to;
  std::vector<std::byte> bytes;
};

class ALinkLayer : public testing::Test {
 protected:
  void SetUp() override {
    pair.link(pair.sender, near);
    pair.link(pair.receiver, far);
  }

  std::vector<Sent> flush() {
    std::vector<Sent> sent;
    while (const auto envelope = near.next_envelope(now)) {
      sent.push_back({envelope->destination, {envelope->bytes.begin(), envelope->bytes.end()}});
    }
    return sent;
  }

  std::vector<Sent> send_one() {
    near.put(pair.sender, pair.frame(), now);
    return flush();
  }

  std::vector<UnpackedFrame> deliver(const Sent& sent) {
    std::vector<UnpackedFrame> frames;
    far.unpack(sent.bytes, sent.to.network, now,
               [&](const UnpackedFrame& frame) { frames.push_back(frame); });
    return frames;
  }

  LinkedPair pair{plan(with_second_loopback_network(loopback_config(1, 3)))};
  LinkLayer near{1, 2};
  LinkLayer far{1, 2};
  LocalTime now{1s};
};

TEST_F(ALinkLayer, PacksFramesInOrderUpToTheSizeOfADatagram) {
  for (const std::size_t size : {300, 301, 302, 1000, 1}) {
    near.put(pair.sender, pair.frame(size), now);
  }
  std::vector<std::vector<std::size_t>> sizes;
  for (const Sent& sent : flush()) {
    EXPECT_LE(sent.bytes.size(), limits::datagram_bytes);
    if (sent.to.network != 0) continue;
    sizes.emplace_back();
    for (const auto& frame : deliver(sent))
      sizes.back().push_back(LinkedPair::body_of(frame).size());
  }
  EXPECT_EQ(sizes, (decltype(sizes){{300, 301, 302}, {1000, 1}}));
}

TEST_F(ALinkLayer, PacksNoMoreThanANarrowPathCarriesButStillSendsALongerFrame) {
  near.limit_envelopes(1000);
  for (const std::size_t size : {300, 301, 302, 1000, 1}) {
    near.put(pair.sender, pair.frame(size), now);
  }
  std::vector<std::size_t> counts;
  for (const Sent& sent : flush()) {
    if (sent.to.network == 0) counts.push_back(deliver(sent).size());
  }
  EXPECT_THAT(counts, testing::ElementsAre(2, 1, 1, 1));
}

Datagram routine(Datagram frame) {
  frame.may_wait = 4ms;
  return frame;
}

TEST_F(ALinkLayer, SendsRoutineFramesTogetherWhenTheFirstHasWaitedEnough) {
  for (int slot = 0; slot < 4; ++slot, now += 1ms) {
    near.put(pair.sender, routine(pair.frame(400 + slot)), now);
    ASSERT_THAT(flush(), testing::IsEmpty());
    EXPECT_EQ(near.next_envelope_in(now), (4 - slot) * 1ms);
  }
  std::vector<std::size_t> sizes;
  const std::vector<Sent> all = flush();
  for (const Sent& sent : all) {
    for (const auto& frame : deliver(sent)) sizes.push_back(LinkedPair::body_of(frame).size());
  }
  EXPECT_EQ(all.size(), 2U * most_networks);
  EXPECT_THAT(sizes, testing::ElementsAre(400, 401, 402, 403));
  EXPECT_EQ(near.next_envelope_in(now), std::nullopt);
}

TEST_F(ALinkLayer, LetsNoOtherFrameWaitBehindARoutineOne) {
  near.put(pair.sender, routine(pair.frame(7)), now);
  const std::vector<Sent> sent = send_one();
  const auto frames = deliver(sent.at(0));
  ASSERT_EQ(frames.size(), 2U);
  EXPECT_EQ(LinkedPair::body_of(frames[0]).size(), 7U);
}

TEST_F(ALinkLayer, KeepsNoRoutineFrameOnceItHasNoRoom) {
  while (near.has_room()) near.put(pair.sender, routine(pair.frame(1000)), now);
  flush();
  EXPECT_EQ(near.next_envelope_in(now), std::nullopt);
}

TEST_F(ALinkLayer, StatesHowLongEachFrameWaitedAndNeverMore) {
  for (const Duration waited : {300us, -5us, 3'000'000us}) {
    near.put(pair.sender, pair.frame(), now - waited);
  }
  const auto frames = deliver(flush().front());
  ASSERT_EQ(frames.size(), 3U);
  EXPECT_EQ(frames[0].waited, 299us);
  EXPECT_EQ(frames[1].waited, 0us);
  EXPECT_EQ(frames[2].waited, 19'980us);
}

TEST_F(ALinkLayer, DropsAFrameIfAnyBitOfItsEnvelopeIsChangedAndStillTakesTheTrueOne) {
  const Sent genuine = send_one().front();
  for (std::size_t bit = 0; bit < 8 * genuine.bytes.size(); ++bit) {
    Sent altered = genuine;
    altered.bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_THAT(deliver(altered), testing::IsEmpty()) << bit;
  }
  EXPECT_EQ(deliver(genuine).size(), 1U);
}

TEST_F(ALinkLayer, SendsOnBothNetworksAndPassesOnWhicheverCopyComesFirst) {
  for (const int first : {0, 1}) {
    const std::vector<Sent> copies = send_one();
    ASSERT_EQ(copies.size(), 2U);
    EXPECT_EQ(copies[1].to.address, pair.schedule.on_network(copies[0].to.address, 1));
    EXPECT_EQ(deliver(copies[first]).size(), 1U);
    EXPECT_EQ(deliver(copies[1 - first]).size(), 0U);
  }
  EXPECT_EQ(far.take_counts(pair.receiver).repeated, 0U);
  EXPECT_EQ(near.take_counts(pair.sender).datagrams_sent, 4U);
}

TEST_F(ALinkLayer, SendsASecondCopyInADatagramOfItsOwnButNoThird) {
  for (NetworkIndex networks = 1; networks <= most_networks; ++networks) {
    near = LinkLayer{1, networks};
    pair.link(pair.sender, near);
    Datagram frame = pair.frame();
    frame.twice = true;
    near.put(pair.sender, frame, now);
    const std::vector<Sent> copies = flush();
    ASSERT_EQ(copies.size(), 2U);
    EXPECT_EQ(deliver(copies[1]).size(), 1U);
    EXPECT_EQ(deliver(copies[0]).size(), 0U);
  }
}

TEST_F(ALinkLayer, NoticesADeadNetworkThoughOldFramesAreReplayedOnIt) {
  const std::vector<Sent> old = send_one();
  for (const Sent& copy : old) deliver(copy);
  for (int cycle = 0; cycle < 100; ++cycle, now += 10ms) {
    deliver(old[0]);
    EXPECT_EQ(deliver(send_one()[1]).at(0).silent_networks, cycle > 50 ? 1 : 0) << cycle;
  }
  deliver(send_one()[0]);
  EXPECT_EQ(deliver(send_one()[1]).at(0).silent_networks, 0);
}

TEST_F(ALinkLayer, BlamesNoNetworkForASenderThatWasSilent) {
  for (int frame = 0; frame < 10; ++frame, now += 10s) {
    const std::vector<Sent> copies = send_one();
    EXPECT_EQ(deliver(copies[0]).at(0).silent_networks, 0);
    deliver(copies[1]);
  }
}

TEST_F(ALinkLayer, StopsBlamingANetworkWhenTheSenderFallsQuiet) {
  for (int cycle = 0; cycle < 100; ++cycle, now += 10ms) deliver(send_one()[1]);
  const CopyFilter& filter =
      far.link_between(pair.receiver, pair.schedule.planned(pair.sender))->filter;
  EXPECT_TRUE(filter.is_silent(0, now));
  EXPECT_FALSE(filter.is_silent(0, now + 1s));
}

TEST_F(ALinkLayer, DropsReplaysOfEarlierIncarnationsAndNeverTheLiveOnesFrames) {
  std::vector<Sent> recorded;
  for (std::uint64_t run = 1; run <= 10; ++run) {
    pair.incarnation = Incarnation{run};
    pair.sequence = 1000 - 100 * run;
    for (int frame = 0; frame < 3; ++frame) {
      recorded.push_back(send_one().front());
      ASSERT_EQ(deliver(recorded.back()).size(), 1U);
      std::size_t replayed = 0;
      for (const Sent& sent : recorded) replayed += deliver(sent).size();
      EXPECT_TRUE(run > 4 || replayed == 0) << run;
    }
  }
}

// The receiver has outlived five incarnations of the sender, and all their frames are on record.
class ReplayedFrames : public ALinkLayer {
 protected:
  ReplayedFrames() { pair.echoed_incarnation = reverse.incarnation; }

  void SetUp() override {
    ALinkLayer::SetUp();
    far.put(reverse.sender, reverse.frame(), now);
    for (int earlier = 0; earlier < 5; ++earlier) {
      for (int frames = 0; frames < 100; ++frames) recorded.push_back(next_live());
      restart_sender();
    }
  }

  Sent next_live() {
    ++pair.echoed_sequence;
    return send_one().front();
  }

  void restart_sender() {
    pair.incarnation = Incarnation{static_cast<std::uint32_t>(pair.incarnation) + 1};
    pair.sequence = 0;
  }

  std::size_t replay_all() {
    std::size_t passed = 0;
    for (const Sent& sent : recorded) passed += deliver(sent).size();
    return passed;
  }

  LinkedPair reverse{pair.schedule, pair.receiver, pair.sender, Incarnation{77}};
  std::vector<Sent> recorded;
};

TEST_F(ReplayedFrames, OfFiveIncarnationsFillNoInboxAndHoldUpNoLiveFrame) {
  for (int cycle = 0; cycle < 100; ++cycle, now += 10ms) {
    if (cycle == 50) restart_sender();
    for (int frames = 0; frames < 20; ++frames) {
      recorded.push_back(next_live());
      ASSERT_EQ(deliver(recorded.back()).size(), 1U);
    }
    ASSERT_LE(replay_all(), 8U);
  }
}

TEST_F(ReplayedFrames, DoNotKeepOutASenderThatHasYetToHearTheReceiver) {
  deliver(next_live());
  restart_sender();
  pair.echoed_incarnation = {};
  for (int cycle = 0; cycle < 100; ++cycle, now += 10ms) {
    for (int frames = 0; frames < 4; ++frames) ASSERT_EQ(deliver(next_live()).size(), 1U);
  }
}

TEST_F(ALinkLayer, UnderstandsAPeerThatIsOneStepOfARotationAway) {
  const auto relink = [&](LinkLayer& layer, NodeId node, int step) {
    const Instance self = pair.schedule.planned(node);
    const std::array<SiteKey, 2> keys{SiteKey{1}, SiteKey{2}};
    const auto alternate = step % 3 != 0 ? std::optional{keys.at(step % 2)} : std::nullopt;
    const Keyring keyring = keyring_of({&self, 1}, pair.schedule, keys.at(step / 2), alternate);
    layer.relink(node, peers_of(self, pair.schedule, keyring));
  };
  for (int own = 0; own < 4; ++own) {
    for (int theirs = 0; theirs < 4; ++theirs) {
      if (std::abs(own - theirs) == 2) continue;  // understood in one direction only
      relink(near, pair.sender, own);
      relink(far, pair.receiver, theirs);
      EXPECT_EQ(deliver(send_one().front()).size() == 1, std::abs(own - theirs) <= 1);
    }
  }
}

TEST_F(ALinkLayer, LetsNoNodeSendInAnothersNameOrBeyondItsLinks) {
  const NodeId self = pair.sender;
  pair.sender = NodeId::replica(0, 1);
  ASSERT_TRUE(near.put(self, pair.frame(), now));
  EXPECT_THAT(deliver(flush().front()), testing::IsEmpty());

  Datagram astray = pair.frame();
  astray.to = NodeId::turbine(1);
  EXPECT_FALSE(near.put(self, astray, now));
  EXPECT_FALSE(near.put(self, pair.frame(limits::datagram_bytes), now));
}

}  // namespace
}  // namespace tidal
