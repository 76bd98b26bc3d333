#include "gateway/orders/deeds.hpp"

#include <gtest/gtest.h>

namespace tidal::gateway {
namespace {

DeedOutcome noted_as(RequestOutcome first, RequestOutcome second) {
  Result result;
  result.turbines = {{.turbine = 0, .outcome = first}, {.turbine = 1, .outcome = second}};
  return conclusion_of(result).outcome;
}

TEST(TheTrail, CallsAnOrderRefusedOnlyIfNoTurbineTookIt) {
  using enum RequestOutcome;
  EXPECT_EQ(noted_as(refused, refused), DeedOutcome::refused);
  EXPECT_EQ(noted_as(saved, refused), DeedOutcome::partial);
  EXPECT_EQ(noted_as(saved, unknown), DeedOutcome::unknown);
  EXPECT_EQ(noted_as(saved, saved), DeedOutcome::saved);
}

}  // namespace
}  // namespace tidal::gateway
