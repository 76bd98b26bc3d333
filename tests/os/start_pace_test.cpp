#include "os/supervisor/start_pace.hpp"

#include <gtest/gtest.h>

namespace tidal::os {
namespace {

TEST(StartPace, LetsAHostStartAtOnceSpreadsACrowdAndKeepsNobodyLong) {
  StartPace pace;
  const auto wait_of_last = [&](int starts, TrueTime now) {
    while (--starts > 0) pace.take_turn(now);
    return pace.take_turn(now) - now;
  };
  EXPECT_EQ(wait_of_last(30, TrueTime{1s}), 0ms);
  EXPECT_GT(wait_of_last(400, TrueTime{2s}), 300ms);
  EXPECT_EQ(wait_of_last(1'200, TrueTime{3s}), 500ms);
}

}  // namespace
}  // namespace tidal::os
