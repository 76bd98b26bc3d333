#include <gtest/gtest.h>

#include "os/shell/held_frames.hpp"

namespace tidal::os {
namespace {

class AnAnswerThatWaitsForASave : public testing::Test {
 public:
  void hold(int number, std::size_t size = 3) {
    const std::vector<std::byte> frame(size, static_cast<std::byte>(number));
    held.hold({.bytes = frame, .after_save = true});
  }

  std::vector<int> sent_after_save(bool is_synced) {
    std::vector<int> numbers;
    held.finish_save(is_synced, [&](const Datagram& frame) {
      numbers.push_back(static_cast<int>(frame.bytes.back()));
    });
    return numbers;
  }

  HeldFrames held;
};

TEST_F(AnAnswerThatWaitsForASave, LeavesOnceAndInItsOrderWhenTheSaveIsSynced) {
  hold(1);
  hold(2);
  EXPECT_EQ(sent_after_save(true), (std::vector{1, 2}));
  EXPECT_TRUE(sent_after_save(true).empty());
}

TEST_F(AnAnswerThatWaitsForASave, NeverLeavesIfThatSaveFails) {
  hold(1);
  EXPECT_TRUE(sent_after_save(false).empty());
  EXPECT_TRUE(sent_after_save(true).empty());
}

TEST_F(AnAnswerThatWaitsForASave, IsLostIfThereIsNoRoomAndHarmsNoEarlierOne) {
  hold(1);
  for (int more = 0; more < 1000; ++more) hold(2, limits::datagram_bytes);
  const std::vector<int> sent = sent_after_save(true);
  EXPECT_EQ(sent.front(), 1);
  EXPECT_LT(sent.size(), 1000U);
}

}  // namespace
}  // namespace tidal::os
