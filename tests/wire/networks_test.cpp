// What an Endpoint does with the copies of a frame, and with recordings of old frames.
#include <gtest/gtest.h>

#include <vector>

#include "core/wire/endpoint.hpp"

namespace tidal {
namespace {

using Packet = std::vector<std::byte>;

constexpr NodeId near_id = NodeId::replica(0, 0);
constexpr NodeId far_id = NodeId::turbine(0);
constexpr Address address{.ip = 1, .port = 7};
constexpr std::uint32_t second_ip = 2;

Endpoint start(NodeId self, std::uint64_t incarnation, NetworkIndex networks = 2) {
  const Peer peer{.id = self == near_id ? far_id : near_id,
                  .address = address,
                  .key = {1},
                  .second_ip = second_ip};
  return {self, Incarnation{incarnation}, Hash{1}, std::span{&peer, 1}, address, {}, networks};
}

class TwoNetworks : public testing::Test {
 protected:
  void SetUp() override { shake_hands(); }

  Packet from(Endpoint& sender) const {
    const Bytes bytes = sender.seal(0, {}, now).bytes;
    return {bytes.begin(), bytes.end()};
  }

  void carry_challenges() {
    while (const auto challenge = far.next_challenge(now)) near.open(challenge->bytes, now);
    while (const auto challenge = near.next_challenge(now)) far.open(challenge->bytes, now);
  }

  void shake_hands() {
    now += 10ms;
    far.open(from(near), now);
    carry_challenges();
    carry_challenges();
    far.open(from(near), now);
  }

  // What the next frame says, if it is the first copy to arrive.
  SilentNetworks silence_after(const Packet& frame, NetworkIndex network) {
    const Endpoint::Opened* opened = far.open(frame, now, network);
    return opened != nullptr ? opened->delivery.silent_networks : UINT8_MAX;
  }

  SilentNetworks silence_told_to_near() {
    const Packet frame = from(far);
    const SilentNetworks silent = near.open(frame, now, 0)->delivery.silent_networks;
    near.open(frame, now, 1);
    return silent;
  }

  LocalTime now{1s};
  Endpoint near = start(near_id, 11);
  Endpoint far = start(far_id, 22);
};

TEST_F(TwoNetworks, EachCarryAFrameAndWhicheverCopyComesFirstIsDelivered) {
  const Traffic received_before = far.traffic();
  const std::uint64_t sent_before = near.traffic().sent;
  for (const NetworkIndex first : std::initializer_list<NetworkIndex>{0, 1}) {
    const Datagram frame = near.seal(0, {}, now);
    ASSERT_EQ(frame.routes().size(), 2U);
    EXPECT_EQ(frame.routes()[0].address, address);
    EXPECT_EQ(frame.routes()[1].address, (Address{second_ip, address.port}));
    EXPECT_NE(far.open(frame.bytes, now, frame.routes()[first].network), nullptr);
    EXPECT_EQ(far.open(frame.bytes, now, frame.routes()[1 - first].network), nullptr);
  }
  EXPECT_EQ(far.traffic().delivered, received_before.delivered + 2);
  EXPECT_EQ(far.traffic().stale, received_before.stale);
  EXPECT_EQ(near.traffic().sent, sent_before + 4);
}

TEST_F(TwoNetworks, CarryNoThirdCopyOfAFrameThatOneWouldCarryTwice) {
  for (const NetworkIndex networks : std::initializer_list<NetworkIndex>{1, 2}) {
    near = start(near_id, networks, networks);
    shake_hands();
    EXPECT_EQ(near.seal(0, {}, now).routes().size(), networks);
    const Datagram frame = near.seal(0, {}, now, {}, /*twice=*/true);
    ASSERT_EQ(frame.routes().size(), 2U);
    EXPECT_EQ(frame.routes()[1].network, networks - 1);
    EXPECT_NE(far.open(frame.bytes, now, frame.routes()[1].network), nullptr);
    EXPECT_EQ(far.open(frame.bytes, now, frame.routes()[0].network), nullptr);
  }
}

TEST_F(TwoNetworks, DeliverTheFirstFrameOfANewIncarnationOnce) {
  near = start(near_id, 12);
  now += 10ms;
  far.open(from(near), now);
  near.open(far.next_challenge(now).value().bytes, now);
  const Packet frame = from(near);
  EXPECT_NE(far.open(frame, now, 1), nullptr);
  for (const NetworkIndex network : std::initializer_list<NetworkIndex>{0, 1, 0})
    EXPECT_EQ(far.open(frame, now, network), nullptr);
}

TEST_F(TwoNetworks, OneThatIsDeadIsNoticedAtBothEndsThoughOldFramesAreReplayedOnIt) {
  const Packet old = from(near);
  for (const NetworkIndex network : std::initializer_list<NetworkIndex>{1, 0})
    far.open(old, now, network);
  for (int cycle = 0; cycle < 100; ++cycle, now += 10ms) {
    far.open(old, now, 0);
    EXPECT_EQ(silence_after(from(near), 1), cycle > 50 ? 1 : 0) << cycle;
    EXPECT_EQ(silence_told_to_near(), cycle > 50 ? 1 : 0) << cycle;
  }
  far.open(from(near), now, 0);
  EXPECT_EQ(silence_after(from(near), 1), 0);
}

TEST_F(TwoNetworks, NeitherIsBlamedForASenderThatWasSilent) {
  for (int frames = 0; frames < 10; ++frames, now += 10s) {
    const Packet frame = from(near);
    EXPECT_EQ(silence_after(frame, 0), 0);
    far.open(frame, now, 1);
  }
}

TEST_F(TwoNetworks, NeitherIsBlamedOnceTheSenderFallsQuiet) {
  for (int cycle = 0; cycle < 100; ++cycle, now += 10ms) far.open(from(near), now, 1);
  EXPECT_EQ(silence_told_to_near(), 1);
  now += 1s;
  EXPECT_EQ(silence_told_to_near(), 0);
}

// Each end has outlived several incarnations of the other, and all their frames are on record.
class RecordedFrames : public TwoNetworks {
 protected:
  void record(int incarnations) {
    for (int earlier = 0; earlier < incarnations; ++earlier) {
      for (int frames = 0; frames < 100; ++frames) {
        to_far.push_back(from(near));
        to_near.push_back(from(far));
      }
      near = start(near_id, ++starts);
      far = start(far_id, ++starts);
      shake_hands();
    }
  }

  // Returns how many challenges that cost the far end.
  int replay_all() {
    for (const Packet& frame : to_far) EXPECT_EQ(far.open(frame, now), nullptr);
    for (const Packet& frame : to_near) EXPECT_EQ(near.open(frame, now), nullptr);
    const std::uint64_t before = far.sent_to({near_id});
    carry_challenges();
    return static_cast<int>(far.sent_to({near_id}) - before);
  }

  std::uint64_t starts = 100;
  std::vector<Packet> to_far;
  std::vector<Packet> to_near;
};

TEST_F(RecordedFrames, OfFiveIncarnationsAreNeverDeliveredAndHoldUpNoLiveFrame) {
  record(5);
  for (int cycle = 0; cycle < 100; ++cycle, now += 10ms) {
    ASSERT_LE(replay_all(), 1);
    for (int frames = 0; frames < 20; ++frames) ASSERT_NE(far.open(from(near), now), nullptr);
  }
}

// The recordings always come first, and so would take every challenge.
TEST_F(RecordedFrames, DoNotKeepOutASenderThatHasJustStarted) {
  record(3);
  now += 10ms;
  replay_all();
  near = start(near_id, ++starts);
  for (int cycle = 0; cycle < 2; ++cycle) {
    now += 10ms;
    replay_all();
    far.open(from(near), now);
    carry_challenges();
  }
  EXPECT_NE(far.open(from(near), now), nullptr);
}

}  // namespace
}  // namespace tidal
