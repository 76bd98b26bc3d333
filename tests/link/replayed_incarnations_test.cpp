// The open bug LISTED-23. tests/open_bugs/run runs this, and expects it to fail.
#include <gtest/gtest.h>

#include "core/link/copy_filter.hpp"

namespace tidal {
namespace {

TEST(ReplayedFrames, DISABLED_OfFiveIncarnationsDoNotPassForNew) {
  CopyFilter filter;
  int passed = 0;
  for (int round = 0; round < 100; ++round) {
    for (std::uint32_t sender = 1; sender <= 5; ++sender) {
      if (filter.admit(Incarnation{sender}, 1, 0, LocalTime{}) == Novelty::first_copy) ++passed;
    }
  }
  EXPECT_LE(passed, 5);
}

}  // namespace
}  // namespace tidal
