#include <gtest/gtest.h>

#include <filesystem>

#include "lab/scenario/scenario.hpp"
#include "skeleton/misses.hpp"

namespace tidal::bench {
namespace {

TEST(Misses, CountsWhatWasPassedOverInsideItsWindow) {
  Misses misses{Cycle{10}, Cycle{20}};
  for (const std::uint64_t cycle : {3, 11, 12, 12, 16, 17, 18, 19, 25}) misses.served(Cycle{cycle});
  EXPECT_EQ(misses.missed(), 4);
  EXPECT_EQ(misses.worst_gap(), 3);
}

TEST(Misses, ASilenceThatLastsToTheEndIsAGap) {
  Misses misses{Cycle{10}, Cycle{20}};
  misses.served(Cycle{10});
  EXPECT_EQ(misses.missed(), 9);
  EXPECT_EQ(misses.worst_gap(), 9);
}

TEST(BenchScenarios, AllStillLoad) {
  for (const auto& file :
       std::filesystem::directory_iterator{TIDAL_SOURCE_DIR "/bench/scenarios"}) {
    EXPECT_NO_THROW(lab::load_scenario(file.path())) << file.path();
  }
}

}  // namespace
}  // namespace tidal::bench
