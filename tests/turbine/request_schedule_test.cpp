#include "turbine/drivers/request_schedule.hpp"

#include <gtest/gtest.h>

namespace tidal {
namespace {

using Instant = RequestSchedule::Instant;

struct WorstTimes {
  Duration beat{};
  Duration age{};
};

// A connection in virtual time, on which the read of the number `lost` gets no reply.
WorstTimes worst_with(Duration reply, int to_read, int to_write, Duration stale_after, int lost) {
  RequestSchedule schedule{200ms};
  schedule.on_poll(reply);
  WorstTimes worst;
  Instant now;
  Instant beat_at;
  std::vector<Instant> measured(to_read);
  for (int number = 0, request = 0; number < 100; ++number) {
    if (request == 0 || schedule.is_write_due(now)) {
      schedule.on_demand_taken(now, now + to_write * reply);
      now += to_write * reply;
      worst.beat = std::max(worst.beat, now - std::exchange(beat_at, now));
    }
    if (number == lost) {
      now = schedule.read_deadline(now, measured[request] + stale_after);
      continue;
    }
    worst.age = std::max(worst.age, now + reply - std::exchange(measured[request], now));
    now += reply;
    request = (request + 1) % to_read;
  }
  return worst;
}

TEST(RequestSchedule, FeedsTheWatchdogThoughADemandTakesOverHalfOfItsTime) {
  EXPECT_LE(worst_with(22ms, 8, 5, 600ms, -1).beat, 180ms);
  EXPECT_LE(worst_with(22ms, 8, 5, 600ms, -1).age, 600ms);
}

TEST(RequestSchedule, LetsNoLostReplyTripTheWatchdogOrRaiseAnAlarm) {
  for (Duration reply = 1ms; reply <= 25ms; reply += 1ms) {
    for (const int lost : {50, 51}) {
      const WorstTimes worst = worst_with(reply, 2, 1, 100ms, lost);
      EXPECT_LE(worst.beat, 180ms) << in_ms(reply);
      EXPECT_LE(worst.age, 100ms + least_patience * 3 / 4) << in_ms(reply);
    }
  }
}

}  // namespace
}  // namespace tidal
