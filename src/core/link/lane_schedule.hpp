// The decisions of one lane of a communication controller: which replicas to wake and when, and how
// much each may send. It believes nothing that a replica says beyond these bounds, as a bus
// guardian does in TTP.
//
// Replicas are woken a few at a time, and of those that are due, the lowest turbines go first. With
// enough CPU the order hardly matters. Without, the highest turbines are never reached: they are
// shed. Every host sheds in the same order, so the other units keep their replicas, where a fair
// queue would make all of them late.
//
// A replica that has been paused or shed is *behind*: many of its turbine's frames wait for it, and
// its next wakes take many times as long. It catches up in the time that the others leave. Only the
// lowest such turbine keeps its turn, once a cycle, so that a full lane still comes to shed its
// highest.
//
// All this goes by whole controllers. One that has a group's replicas is woken, charged and shed as
// one, in the place of the group's first turbine.
//
// The lanes of one host that share a core keep to one order. Each tells the others the rank of its
// first replica that waits, and wakes none while another's is better. While one of them has to
// rest, all do. See journal/stalls-and-shedding.md.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "core/base/bounded.hpp"
#include "core/schedule/schedule.hpp"
#include "core/wire/link_health.hpp"

namespace tidal {

// A leaky bucket that holds one cycle's worth.
class CycleQuota {
 public:
  // When `cost`, which is a share of `cycle`, can next be spent.
  [[nodiscard]] LocalTime affordable_at(Duration cost) const { return spent_until_ + cost; }
  void spend(Duration cost, LocalTime now, Duration cycle) {
    spent_until_ = std::max(spent_until_, now - cycle) + cost;
  }

 private:
  LocalTime spent_until_{-max_duration};
};

// What the wake of a controller with this many units takes, in wakes of one that has a single unit.
// Most of that one's time goes to the switch between processes and to cold caches.
constexpr std::size_t wake_weight(std::size_t units) { return 1 + (units - 1) / 4; }

// When to serve the first of `items`, so that all within `window` of it can be served together.
template <typename TimeOf = std::identity>
auto end_of_first_group(const auto& items, Duration window, TimeOf time_of = {}) {
  const auto first = std::invoke(time_of, *std::ranges::min_element(items, {}, time_of));
  auto last = first;
  for (const auto& item : items) {
    if (const auto time = std::invoke(time_of, item); time <= first + window) {
      last = std::max(last, time);
    }
  }
  return last;
}

class LaneSchedule {
 public:
  // From a controller of one unit, and for each further 16. Its links' budgets are far lower.
  static constexpr std::size_t bytes_per_cycle = std::size_t{64} << 10U;
  static constexpr std::size_t units_per_quota = 16;
  static constexpr std::size_t most_bytes_per_cycle =
      bytes_per_cycle * (1 + (limits::units_per_group - 1) / units_per_quota);
  static constexpr int wakes_per_cycle = 3;
  static constexpr std::size_t batch_size = replicas_per_batch;

  using Place = std::size_t;  // of a replica in its lane, below `replicas_per_lane`

  struct DueReplica {
    Place place = 0;
    LocalTime since;
  };
  // The lower goes first.
  enum class Rank : std::uint32_t { none = UINT32_MAX };
  using WakeBatch = Bounded<DueReplica, batch_size>;

  LaneSchedule(const Timing& timing, LocalTime now)
      : timing_(timing), idle_until_(now), next_turn_for_behind_(now), measured_from_(now) {}

  // A new replica counts as awake, until it has been seen asleep.
  void add(Place place, TurbineId unit, LocalTime now, std::size_t units = 1);
  void remove(Place place);

  // Call for each frame from the controller's station.
  void note_sample(Place place, LocalTime arrived);
  // `at` and `latest` are as in a Wake (core/clock/node.hpp), and may have any value.
  void note_asleep(Place place, LocalTime at, LocalTime latest, LocalTime now);
  [[nodiscard]] bool is_awake(Place place) const { return replicas_.at(place).is_awake; }
  [[nodiscard]] int weight_of(Place place) const {
    return static_cast<int>(wake_weight(replicas_.at(place).units));
  }
  [[nodiscard]] bool may_be_due(Place place, LocalTime now) const {
    return replicas_.at(place).at <= now;
  }

  // Charges a frame to the replica's quota, unless that is used up.
  bool may_send(Place place, std::size_t frame_bytes, LocalTime now);

  // The replicas to wake now. Let them run before asking again. `elsewhere` is the best rank that
  // waits in the core's other lanes.
  WakeBatch next_batch(LocalTime now, Rank elsewhere = Rank::none);
  // The best of those that it has left waiting.
  [[nodiscard]] Rank first_waiting() const { return first_waiting_; }

  // The best of its groups that will be due by then. A lane with one group never leaves another
  // waiting, so the other lanes on its core must be told of this before it sleeps.
  [[nodiscard]] Rank first_group_due_by(LocalTime time) const;

  // Whether it has been behind for so long that its core must rest in each cycle.
  [[nodiscard]] bool needs_rest(LocalTime now) const {
    return now - idle_until_ >= 3 * timing_.cycle;
  }
  // Says whether that is so of any lane on its core.
  void share_rest(bool is_needed) { shares_rest_ = is_needed; }

  // When the lane next has something to do. That is in the past while it is behind.
  [[nodiscard]] LocalTime next_due(LocalTime now) const;
  // Until when the lane is to sleep. Call it once before each sleep, which counts as idle time.
  LocalTime plan_sleep(LocalTime now, LocalTime due);

  [[nodiscard]] LaneLoad load() const { return load_; }

 private:
  struct ScheduledReplica {
    TurbineId unit = 0;
    std::size_t units = 1;
    bool is_awake = false;
    LocalTime woken_at;
    LocalTime at;
    LocalTime latest;
    LocalTime sample_at = LocalTime::max();  // of the first since it was woken
    std::size_t unread = 0;                  // its station's bursts since then, up to a batch
    LocalTime last_burst_at;
    CycleQuota wakes;
    CycleQuota bytes;

    [[nodiscard]] LocalTime due() const { return std::clamp(sample_at, at, latest); }
    [[nodiscard]] bool is_due(LocalTime now) const { return !is_awake && due() <= now; }
    // A late sample and the next one make two.
    [[nodiscard]] bool is_behind() const { return unread > 2; }
    // What its next wake will take, in usual wakes.
    [[nodiscard]] std::size_t work() const {
      return (is_behind() ? unread : 1) * wake_weight(units);
    }
  };

  [[nodiscard]] const ScheduledReplica* behind_that_keeps_its_turn(LocalTime now) const;
  void ring(ScheduledReplica& replica, LocalTime now) const;
  [[nodiscard]] LocalTime next_look_at(const ScheduledReplica& replica, LocalTime now) const;
  [[nodiscard]] std::size_t wakes_before_rest(LocalTime now) const;

  Timing timing_;
  std::array<ScheduledReplica, replicas_per_lane> replicas_{};
  Bounded<Place, replicas_per_lane> by_unit_;
  LocalTime idle_until_;  // when the lane last had nothing to do
  LocalTime next_turn_for_behind_;
  bool shares_rest_ = false;
  Rank first_waiting_ = Rank::none;
  LocalTime batch_began_;
  std::int64_t untimed_wakes_ = 0;  // of that batch
  Duration per_wake_ = 1us;         // a moving average

  LocalTime measured_from_;
  Duration idle_{};
  std::uint8_t most_shed_ = 0;
  LaneLoad load_;
};

}  // namespace tidal
