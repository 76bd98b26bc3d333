#include <gmock/gmock.h>

#include "core/link/lane_schedule.hpp"

namespace tidal {
namespace {

constexpr Timing timing;

LocalTime at(Duration since_start) { return LocalTime{1s + since_start}; }

class ALoneReplica : public testing::Test {
 protected:
  void SetUp() override {
    lane.add(0, 7, at(0ms));
    lane.note_asleep(0, at(1ms), at(9ms), at(0ms));
  }

  bool is_woken_at(Duration time) { return !lane.next_batch(at(time)).empty(); }

  LaneSchedule lane{timing, at(0ms)};
};

TEST_F(ALoneReplica, IsWokenInItsSlotIfItsSampleHasComeAndNotAgainUntilItSleeps) {
  lane.note_sample(0, at(100us));
  EXPECT_FALSE(is_woken_at(999us));
  EXPECT_EQ(lane.next_due(at(200us)), at(1ms));
  EXPECT_TRUE(is_woken_at(1ms));
  lane.note_sample(0, at(10ms));
  EXPECT_FALSE(is_woken_at(50ms));
}

TEST_F(ALoneReplica, IsWokenWithinATickOfALateSample) {
  EXPECT_FALSE(is_woken_at(3ms));
  EXPECT_LE(lane.next_due(at(3ms)), at(3ms) + timing.tick());
  lane.note_sample(0, at(3100us));
  EXPECT_TRUE(is_woken_at(3500us));
}

TEST_F(ALoneReplica, IsWokenInItsLastSlotWithoutASample) {
  EXPECT_FALSE(is_woken_at(8999us));
  EXPECT_TRUE(is_woken_at(9ms));
}

TEST_F(ALoneReplica, CannotSleepForEver) {
  lane.note_asleep(0, LocalTime::max(), LocalTime::min(), at(0ms));
  EXPECT_TRUE(is_woken_at(2 * timing.cycle));
}

TEST_F(ALoneReplica, GetsOnlyItsQuotaOfWakesAndBytes) {
  int wakes = 0;
  std::size_t bytes = 0;
  for (Duration time = 0ms; time < 100 * timing.cycle; time += 10us) {
    if (!is_woken_at(time)) continue;
    ++wakes;
    while (lane.may_send(0, 1000, at(time))) bytes += 1000;
    lane.note_asleep(0, LocalTime::min(), LocalTime::min(), at(time));
  }
  EXPECT_NEAR(wakes, 100 * LaneSchedule::wakes_per_cycle, 4);
  EXPECT_NEAR(static_cast<double>(bytes) / LaneSchedule::bytes_per_cycle, 100, 1.5);
}

// A full lane in virtual time, whose replicas always have their samples.
class AFullLane : public testing::Test {
 protected:
  void SetUp() override {
    for (std::size_t place = 0; place < replicas_per_lane; ++place) {
      lane.add(place, unit_at(place), now);
      put_to_sleep(place);
    }
  }

  static TurbineId unit_at(std::size_t place) {
    return static_cast<TurbineId>(place * 7 % replicas_per_lane);
  }

  void put_to_sleep(std::size_t place) {
    const Duration phase = unit_at(place) % 10 * timing.slot;
    const LocalTime next = now + timing.cycle - (now.time_since_epoch() - phase) % timing.cycle;
    lane.note_asleep(place, next, next, now);
  }

  // Returns the lowest turbine that any wake was too late for.
  std::size_t run(Duration span, Duration per_wake) {
    std::size_t first_late = replicas_per_lane;
    for (const LocalTime end = now + span; now < end;) {
      const auto batch = lane.next_batch(now);
      now += std::ssize(batch) * per_wake;
      for (const auto [place, since] : batch) {
        if (now - since > 8ms) first_late = std::min<std::size_t>(first_late, unit_at(place));
        put_to_sleep(place);
      }
      now = lane.plan_sleep(now, lane.next_due(now));
    }
    return first_late;
  }

  LocalTime now = at(0ms);
  LaneSchedule lane{timing, now};
};

TEST_F(AFullLane, MeasuresItsLoad) {
  EXPECT_EQ(run(2s, 100us), replicas_per_lane);
  EXPECT_NEAR(lane.load().busy_percent, 50, 1);
  EXPECT_EQ(lane.load().shed_units, 0);
}

TEST_F(AFullLane, WithFourFifthsOfItsCpuShedsOnlyItsHighestTurbinesAndLeavesTheKernelItsShare) {
  EXPECT_GE(run(2s, 250us), replicas_per_lane * 7 / 10);
  EXPECT_GT(lane.load().shed_units, 0);
  EXPECT_LE(lane.load().busy_percent, 94);
}

TEST_F(AFullLane, ServesAllAgainWithinTwoCyclesOfAnOverload) {
  run(1s, 1ms);
  run(2 * timing.cycle, 170us);
  EXPECT_EQ(run(1s, 170us), replicas_per_lane);
}

// A full lane whose turbines send a sample in each cycle. A wake takes longer for each frame that
// it reads. A replica that has been away is sent three more frames for every 32 cycles that it
// lacks.
class ALaneWithReplicasAway : public testing::Test {
 protected:
  struct Replica {
    bool is_paused = false;
    bool owes_answer = false;
    int unread = 0;
    int lacking = 0;
    LocalTime due;
    int missed = 0;
  };

  void SetUp() override {
    for (std::size_t unit = 0; unit < replicas.size(); ++unit) {
      lane.add(unit, static_cast<TurbineId>(unit), now);
      replicas[unit].due = now + static_cast<int>(unit % 10) * timing.slot;
      answer(unit);
    }
  }

  void answer(std::size_t unit) {
    Replica& replica = replicas[unit];
    const int frames = std::exchange(replica.unread, 0);
    now += per_wake + std::max(frames - 1, 0) * per_wake / 2;
    if (frames != 1 || replica.lacking > 0 || now > replica.due - 2ms) ++replica.missed;
    replica.lacking = frames > 4 ? frames : std::max(replica.lacking - 32, 0);
    replica.owes_answer = false;
    lane.note_asleep(unit, replica.due, replica.due + 8ms, now);
  }

  void run(Duration span) {
    for (const LocalTime end = now + span; now < end;) {
      for (std::size_t unit = 0; unit < replicas.size(); ++unit) {
        Replica& replica = replicas[unit];
        for (; replica.due <= now; replica.due += timing.cycle) {
          const bool gets_backlog = replica.lacking > 0 && replica.unread == 0;
          for (int frames = gets_backlog ? 4 : 1; frames > 0; --frames, ++replica.unread)
            lane.note_sample(unit, replica.due);
        }
      }
      for (const auto [unit, since] : lane.next_batch(now)) {
        replicas[unit].owes_answer = true;
        if (!replicas[unit].is_paused) answer(unit);
      }
      now = lane.plan_sleep(now, lane.next_due(now));
    }
  }

  void pause(const auto& is_hit, Duration span) {
    for (std::size_t unit = 0; unit < replicas.size(); ++unit)
      replicas[unit].is_paused = is_hit(unit);
    run(span);
    for (std::size_t unit = 0; unit < replicas.size(); ++unit) {
      if (std::exchange(replicas[unit].is_paused, false)) lane.note_asleep(unit, now, now, now);
    }
  }

  // The turbines whose replicas cast no timely vote in some cycle of this span.
  std::vector<std::size_t> missing_in(Duration span) {
    std::vector<int> before;
    for (const Replica& replica : replicas) before.push_back(replica.missed);
    run(span);
    std::vector<std::size_t> units;
    for (std::size_t unit = 0; unit < replicas.size(); ++unit) {
      if (replicas[unit].missed > before[unit] || replicas[unit].unread > 1) units.push_back(unit);
    }
    return units;
  }

  Duration per_wake = 10us;
  LocalTime now = at(0ms);
  LaneSchedule lane{timing, now};
  std::array<Replica, replicas_per_lane> replicas;
};

TEST_F(ALaneWithReplicasAway, LetsThemCatchUpWithoutDelayingTheOthers) {
  const auto is_away = [](std::size_t unit) { return unit % 3 == 0; };
  per_wake = 40us;
  pause(is_away, 1s);
  EXPECT_THAT(missing_in(500ms), testing::Each(testing::Truly(is_away)));
  EXPECT_THAT(missing_in(500ms), testing::IsEmpty());
}

// Otherwise each host would shed whichever turbines had last been away there.
TEST_F(ALaneWithReplicasAway, BringsLowTurbinesBackThoughItIsFull) {
  per_wake = 250us;
  pause([](std::size_t unit) { return unit < 5; }, 100ms);
  run(1s);
  EXPECT_THAT(missing_in(500ms), testing::Each(testing::Ge(replicas_per_lane / 2)));
}

// Each lane has a batch of low turbines and one of high, as with stations. The core has time for
// about three fifths of them, and the lanes take turns.
TEST(LanesOnOneCore, ShedTheHighestTurbinesOfAllOfThem) {
  constexpr std::size_t count = 4;
  LocalTime now = at(0ms);
  std::vector<LaneSchedule> lanes(count, LaneSchedule{timing, now});
  const auto unit_at = [](std::size_t lane, std::size_t place) {
    return (place / replicas_per_batch * count + lane) * replicas_per_batch +
           place % replicas_per_batch;
  };
  const auto put_to_sleep = [&](std::size_t lane, std::size_t place) {
    const LocalTime next = now + timing.cycle - now.time_since_epoch() % timing.cycle;
    lanes[lane].note_asleep(place, next, next, now);
  };
  for (std::size_t each = 0; each < count * replicas_per_lane; ++each) {
    const std::size_t place = each / count;
    lanes[each % count].add(place, static_cast<TurbineId>(unit_at(each % count, place)), now);
    put_to_sleep(each % count, place);
  }
  std::vector<int> wakes(count * replicas_per_lane);
  for (std::size_t turn = 0; now < at(1s); ++turn, now += 5us) {
    LaneSchedule& lane = lanes[turn % count];
    auto elsewhere = LaneSchedule::Rank::none;
    for (const LaneSchedule& other : lanes) {
      if (&other != &lane) elsewhere = std::min(elsewhere, other.first_waiting());
    }
    for (const auto [place, since] : lane.next_batch(now, elsewhere)) {
      now += 75us;
      ++wakes[unit_at(turn % count, place)];
      put_to_sleep(turn % count, place);
    }
    lane.plan_sleep(now, lane.next_due(now));
  }
  EXPECT_THAT(std::vector(wakes.begin(), wakes.begin() + 110), testing::Each(testing::Ge(98)));
  EXPECT_THAT(std::vector(wakes.end() - 50, wakes.end()), testing::Each(testing::Le(2)));
}

// Each group has a lane, and its station's samples come in three frames. The core has time for six.
TEST(LanesOnOneCore, ShedWholeGroupsFromTheHighest) {
  constexpr std::size_t count = 8;
  constexpr std::size_t units = 50;
  LocalTime now = at(0ms);
  std::vector<LaneSchedule> lanes(count, LaneSchedule{timing, now});
  const auto put_to_sleep = [&](LaneSchedule& lane, LocalTime woke) {
    const LocalTime next = woke + timing.cycle - woke.time_since_epoch() % timing.cycle;
    lane.note_asleep(0, next, next + 8ms, now);
  };
  for (std::size_t each = 0; each < count; ++each) {
    lanes[each].add(0, static_cast<TurbineId>(each * units), now, units);
    put_to_sleep(lanes[each], now);
  }
  std::vector<int> wakes(count);
  std::vector<LocalTime> next_samples(count, now + timing.cycle);
  for (std::size_t turn = 0; now < at(2s); ++turn, now += 2us) {
    LaneSchedule& lane = lanes[turn % count];
    for (LocalTime& sent = next_samples[turn % count]; sent <= now; sent += timing.cycle) {
      for (const Duration later : {0us, 1us, 2us}) lane.note_sample(0, sent + later);
    }
    auto elsewhere = LaneSchedule::Rank::none;
    for (const LaneSchedule& other : lanes) {
      if (&other == &lane) continue;
      elsewhere = std::min({elsewhere, other.first_waiting(), other.first_group_due_by(now)});
    }
    if (!lane.next_batch(now, elsewhere).empty()) {
      now += 1500us;
      ++wakes[turn % count];
      put_to_sleep(lane, now - 1500us);
    }
    lane.plan_sleep(now, lane.next_due(now));
  }
  EXPECT_THAT(std::vector(wakes.begin(), wakes.begin() + 5), testing::Each(testing::Ge(195)));
  EXPECT_LE(wakes.back(), 10);
  EXPECT_EQ(lanes.front().load().shed_units, 0);
  EXPECT_EQ(lanes.back().load().shed_units, units);
}

// The first lane has more than the core can do. The second keeps up, but its replicas are due just
// when the first rests.
TEST(LanesOnOneCore, LeaveATwentiethOfItIdleThoughOnlyOneIsBehind) {
  LocalTime now = at(0ms);
  std::vector<LaneSchedule> lanes(2, LaneSchedule{timing, now});
  const std::array<Duration, 2> phase{0ms, timing.cycle - timing.cycle / 16};
  const std::array<Duration, 2> per_wake{500us, 25us};
  const auto put_to_sleep = [&](std::size_t lane, std::size_t place) {
    const LocalTime next = now + timing.cycle -
                           (now.time_since_epoch() + timing.cycle - phase.at(lane)) % timing.cycle;
    lanes[lane].note_asleep(place, next, next, now);
  };
  for (std::size_t each = 0; each < 2 * replicas_per_lane; ++each) {
    lanes[each % 2].add(each / 2, static_cast<TurbineId>(each), now);
    put_to_sleep(each % 2, each / 2);
  }
  Duration busy{};
  std::size_t wakes_of_second = 0;
  for (std::size_t turn = 0; now < at(2s); ++turn, now += 1us) {
    const std::size_t lane = turn % 2;
    lanes[lane].share_rest(lanes[0].needs_rest(now) || lanes[1].needs_rest(now));
    for (const auto [place, since] : lanes[lane].next_batch(now)) {
      now += per_wake.at(lane);
      busy += per_wake.at(lane);
      wakes_of_second += lane;
      put_to_sleep(lane, place);
    }
    lanes[lane].plan_sleep(now, lanes[lane].next_due(now));
  }
  EXPECT_LT(busy, 1900ms);
  EXPECT_GE(wakes_of_second, 195 * replicas_per_lane);
}

// See journal/bugs/shed-2.md. The work takes 97% of each cycle, so the lane is never behind.
TEST(LanesOnOneCore, DISABLED_LeaveATwentiethOfItIdleThoughTheyJustKeepUp) {
  LocalTime now = at(0ms);
  LaneSchedule lane{timing, now};
  const Duration per_wake = timing.cycle * 97 / 100 / static_cast<int>(replicas_per_lane);
  const auto put_to_sleep = [&](std::size_t place) {
    const LocalTime next = now + timing.cycle - now.time_since_epoch() % timing.cycle;
    lane.note_asleep(place, next, next, now);
  };
  for (std::size_t place = 0; place < replicas_per_lane; ++place) {
    lane.add(place, static_cast<TurbineId>(place), now);
    put_to_sleep(place);
  }
  Duration busy{};
  while (now < at(2s)) {
    for (const auto [place, since] : lane.next_batch(now)) {
      now += per_wake;
      busy += per_wake;
      put_to_sleep(place);
    }
    now = lane.plan_sleep(now, lane.next_due(now));
  }
  EXPECT_LT(busy, 1900ms);
}

}  // namespace
}  // namespace tidal
