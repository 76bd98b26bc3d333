#include "core/link/lane_schedule.hpp"

#include <utility>

namespace tidal {
namespace {

constexpr Duration load_period = 500ms;

// A short frame may cost the lane a datagram, just as a long one does.
constexpr std::size_t least_charge_bytes = 192;

LocalTime next_multiple(LocalTime after, Duration step) {
  const Duration past = (after.time_since_epoch() % step + step) % step;
  return after - past + step;
}

}  // namespace

void LaneSchedule::add(Place place, TurbineId unit, LocalTime now, std::size_t units) {
  replicas_.at(place) = {.unit = unit, .units = units, .is_awake = true, .woken_at = now};
  by_unit_.push_back(place);
  std::ranges::sort(by_unit_, {}, [this](Place each) { return replicas_.at(each).unit; });
}

void LaneSchedule::remove(Place place) {
  replicas_.at(place) = {};
  by_unit_.erase_if([place](Place each) { return each == place; });
}

void LaneSchedule::note_sample(Place place, LocalTime arrived) {
  ScheduledReplica& replica = replicas_.at(place);
  replica.sample_at = std::min(replica.sample_at, arrived);
  // One cycle's samples of a group may fill several frames.
  const bool is_same_burst = replica.units > 1 && replica.unread > 0 &&
                             arrived - replica.last_burst_at < timing_.cycle / 2;
  if (is_same_burst) return;
  replica.last_burst_at = arrived;
  replica.unread = std::min(replica.unread + 1, batch_size);
}

void LaneSchedule::note_asleep(Place place, LocalTime at, LocalTime latest, LocalTime now) {
  ScheduledReplica& replica = replicas_.at(place);
  const LocalTime soonest =
      std::max(now, replica.wakes.affordable_at(timing_.cycle / wakes_per_cycle));
  const LocalTime furthest = soonest + 2 * timing_.cycle;
  replica.is_awake = false;
  replica.at = std::clamp(at, soonest, furthest);
  replica.latest = std::clamp(latest, replica.at, furthest);
}

bool LaneSchedule::may_send(Place place, std::size_t frame_bytes, LocalTime now) {
  const auto charged = static_cast<std::int64_t>(std::max(frame_bytes, least_charge_bytes));
  const std::size_t quotas = 1 + (replicas_.at(place).units - 1) / units_per_quota;
  const Duration cost =
      timing_.cycle * charged / static_cast<std::int64_t>(quotas * bytes_per_cycle);
  CycleQuota& quota = replicas_.at(place).bytes;
  if (quota.affordable_at(cost) > now) return false;
  quota.spend(cost, now, timing_.cycle);
  return true;
}

const LaneSchedule::ScheduledReplica* LaneSchedule::behind_that_keeps_its_turn(
    LocalTime now) const {
  if (now < next_turn_for_behind_) return nullptr;
  for (const Place place : by_unit_) {
    const ScheduledReplica& replica = replicas_.at(place);
    if (!replica.is_awake && replica.is_behind()) return &replica;
  }
  return nullptr;
}

void LaneSchedule::ring(ScheduledReplica& replica, LocalTime now) const {
  replica.is_awake = true;
  replica.woken_at = now;
  replica.sample_at = LocalTime::max();
  replica.unread = 0;
  replica.wakes.spend(timing_.cycle / wakes_per_cycle, now, timing_.cycle);
}

LaneSchedule::WakeBatch LaneSchedule::next_batch(LocalTime now, Rank elsewhere) {
  WakeBatch batch;
  first_waiting_ = Rank::none;
  std::size_t room = wakes_before_rest(now);
  if (room == 0) return batch;
  // On a slow core, a lower turbine that falls due meanwhile must not wait for a whole batch.
  room = std::min(room, static_cast<std::size_t>(2 * timing_.slot / per_wake_));

  constexpr std::uint32_t spare_time = 1U << 16U;  // added to the number of a turbine
  const ScheduledReplica* keeps_turn = behind_that_keeps_its_turn(now);
  Bounded<std::pair<std::uint32_t, Place>, replicas_per_lane> queue;
  for (const Place place : by_unit_) {
    const ScheduledReplica& replica = replicas_.at(place);
    const bool gives_way = replica.is_behind() && &replica != keeps_turn;
    if (replica.is_due(now)) queue.push_back({replica.unit + (gives_way ? spare_time : 0), place});
  }
  std::ranges::sort(queue);

  // Only a batch's first must be the best on the core, or lanes would take turns at every replica.
  for (std::size_t work = 0; const auto& [rank, place] : queue) {
    ScheduledReplica& replica = replicas_.at(place);
    work += replica.work();
    const bool fits = work <= room && rank / spare_time == queue.front().first / spare_time;
    if (batch.empty() ? Rank{rank} > elsewhere : !fits) {
      first_waiting_ = Rank{rank};
      break;
    }
    if (&replica == keeps_turn) next_turn_for_behind_ = now + timing_.cycle - timing_.slot;
    batch.push_back({place, replica.due()});
    ring(replica, now);
  }
  batch_began_ = now;
  untimed_wakes_ = 0;
  for (const DueReplica& each : batch) untimed_wakes_ += weight_of(each.place);
  std::size_t shed = 0;
  for (const Place each : by_unit_) {
    if (replicas_.at(each).is_due(now - timing_.cycle)) shed += replicas_.at(each).units;
  }
  most_shed_ = std::max(most_shed_, static_cast<std::uint8_t>(shed));
  return batch;
}

LaneSchedule::Rank LaneSchedule::first_group_due_by(LocalTime time) const {
  for (const Place place : by_unit_) {
    const ScheduledReplica& replica = replicas_.at(place);
    if (replica.units > 1 && !replica.is_awake && replica.at <= time) return Rank{replica.unit};
  }
  return Rank::none;
}

// Linux stops all real-time threads of a core for 50 ms once they have kept it busy for 950. So
// while one of its lanes stays behind, all leave it idle for the end of each cycle's time.
std::size_t LaneSchedule::wakes_before_rest(LocalTime now) const {
  if (!needs_rest(now) && !shares_rest_) return batch_size;
  const Duration left = next_multiple(now, timing_.cycle) - now;
  const auto fitting =
      static_cast<std::size_t>(std::max(left - timing_.cycle / 16, 0ns) / per_wake_);
  return std::clamp<std::size_t>(fitting, left > timing_.cycle / 4 ? 1 : 0, batch_size);
}

// The lane polls for whatever is late, so that no datagram or replica can add to its wakes.
LocalTime LaneSchedule::next_look_at(const ScheduledReplica& replica, LocalTime now) const {
  if (replica.is_awake) {
    return now + std::clamp((now - replica.woken_at) / 2, timing_.slot / 10, timing_.cycle);
  }
  if (replica.at > now) return replica.at;
  return std::min(replica.due(), next_multiple(now, timing_.tick()));
}

LocalTime LaneSchedule::next_due(LocalTime now) const {
  Bounded<LocalTime, replicas_per_lane + 1> looks;
  looks.push_back(now + timing_.cycle);
  for (const Place place : by_unit_) looks.push_back(next_look_at(replicas_.at(place), now));
  const LocalTime first = std::ranges::min(looks);
  return first <= now ? first : end_of_first_group(looks, timing_.tick());
}

LocalTime LaneSchedule::plan_sleep(LocalTime now, LocalTime due) {
  if (const Duration span = now - measured_from_; span >= load_period) {
    const Duration busy = std::max(span - std::exchange(idle_, {}), 0ns);
    load_ = {static_cast<std::uint8_t>(100 * busy / span), std::exchange(most_shed_, 0)};
    measured_from_ = now;
  }
  if (const std::int64_t wakes = std::exchange(untimed_wakes_, 0); wakes > 0) {
    per_wake_ +=
        (std::clamp<Duration>((now - batch_began_) / wakes, 1us, timing_.slot) - per_wake_) / 4;
  }
  if (due > now) idle_until_ = due;
  const LocalTime until =
      wakes_before_rest(now) == 0 ? next_multiple(now, timing_.cycle) : std::max(due, now);
  idle_ += until - now;
  return until;
}

}  // namespace tidal
