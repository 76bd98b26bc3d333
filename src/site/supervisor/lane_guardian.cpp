#include "site/supervisor/lane_guardian.hpp"

#include <sched.h>
#include <unistd.h>

#include <utility>

#include "os/clocks.hpp"

namespace tidal {
namespace {

constexpr int thread_count = 2;
constexpr Duration time_on_fallback = 1s;
constexpr Duration review_period = 100ms;
constexpr int cycles_on_time = 2;         // that a core must show before a lane is moved to it
constexpr Duration move_spacing = 250ms;  // of one lane, on average
constexpr int moves_at_once = 4;
constexpr int busiest_refuge_percent = 70;

// A lane that is later than this is paused, and says nothing about its core's speed.
constexpr int cycles_to_give_up = 3;

}  // namespace

LaneGuardian::LaneGuardian(std::vector<os::Core> own_cores, const Timing& timing, bool keep_log,
                           std::vector<os::Core> relief_cores)
    : own_cores_(std::move(own_cores)),
      relief_cores_(std::move(relief_cores)),
      timing_(timing),
      keep_log_(keep_log) {
  for (const os::Core core : relief_cores_) cores_.try_emplace(core, GuardedCore{CorePace{timing}});
}

void LaneGuardian::watch_lane(Address lane, const os::LaneStatus& status, const SharedPid& process,
                              os::Core home, std::optional<os::Core> fallback) {
  {
    const std::scoped_lock lock{mutex_};
    lanes_[lane] = {&status, &process, home, fallback.value_or(home)};
    for (const os::Core core : {home, fallback.value_or(home)}) {
      cores_.try_emplace(core, GuardedCore{CorePace{timing_}});
    }
  }
  for (int turn = static_cast<int>(threads_.size()); turn < thread_count; ++turn) {
    const os::Core core = own_cores_[own_cores_.size() - 1 - turn % own_cores_.size()];
    threads_.emplace_back([this, core, turn](const std::stop_token& stop) {
      if (os::raise_to_real_time(os::guardian_priority) && os::pin_to(core)) run(stop, turn);
    });
  }
}

void LaneGuardian::watch_replica(Address lane, Instance replica, const os::Mailbox& mailbox,
                                 const SharedPid& process, std::size_t units) {
  const std::scoped_lock lock{mutex_};
  lanes_.at(lane).replicas.push_back(
      {replica, &mailbox, &process, lanes_.at(lane).home, static_cast<int>(wake_weight(units))});
}

void LaneGuardian::run(const std::stop_token& stop, int turn) {
  while (!stop.stop_requested()) {
    const Duration offset = turn * timing_.slot;
    os::sleep_until(rounded_up(os::true_now() - offset, thread_count * timing_.slot) + offset);
    std::unique_lock lock{mutex_};
    const TrueTime now = os::true_now();
    std::erase_if(demotions_, [&](Demotion& each) { return restore_if_moderate(each, now); });
    measure_cores(now);
    look_at_late_lanes(now);
    for (auto& [address, lane] : lanes_) {
      if (const os::Core to = best_core_for(lane, now); to != lane.core) move(lane, to, lock);
      if (lane.core != lane.home && !lane.is_moving) fetch_new_replica(lane, lock);
    }
  }
}

Duration LaneGuardian::lateness_of(const GuardedLane& lane, TrueTime now) {
  const os::WakeDeadline& deadline = lane.status->deadline;
  return *lane.process != 0 && deadline.thread != 0 ? now - deadline.due.load() : 0ns;
}

void LaneGuardian::measure_cores(TrueTime now) {
  for (const auto& [address, lane] : lanes_) {
    const Duration lateness = lateness_of(lane, now);
    if (lane.is_moving || lateness <= 0ns || lateness >= time_on_fallback) continue;
    cores_.at(lane.core).has_late_lane = true;
  }
  for (auto& [number, core] : cores_) {
    const bool is_late = std::exchange(core.has_late_lane, false);
    if (!is_late && !core.pace.is_counting()) continue;
    core.pace.note(os::machine_time(now), is_late, count_wakes_on(number));
  }
}

// Whatever a replica writes in its mailbox, it counts for one wake at most.
int LaneGuardian::count_wakes_on(os::Core core) {
  int wakes = 0;
  for (auto& [address, lane] : lanes_) {
    if (lane.core != core) continue;
    for (GuardedReplica& replica : lane.replicas) {
      const std::uint32_t answered = replica.mailbox->answered.load(std::memory_order_relaxed);
      if (std::exchange(replica.seen_answered, answered) != answered) wakes += replica.weight;
    }
  }
  return wakes;
}

void LaneGuardian::look_at_late_lanes(TrueTime now) {
  for (auto& [address, lane] : lanes_) {
    const Duration lateness = lateness_of(lane, now);
    const std::uint64_t turns = lane.status->turns;
    if (std::exchange(lane.turns, turns) != turns) lane.turned_at = now;
    if (lateness < timing_.slot) continue;
    if (lane.status->shed_units > 0) cores_.at(lane.core).last_late = now;
    const bool has_just_come = lane.is_moving || now < lane.moved_at + 2 * timing_.slot;
    if (!has_just_come && lateness < cycles_to_give_up * timing_.cycle) {
      cores_.at(lane.core).last_late = now;
    }
    for (GuardedReplica& replica : lane.replicas) demote_if_stuck(replica, now);
    demote_spinners(lane, now);
  }
}

// A replica is stuck if it is found in the same wake twice. Until that is known, no lane leaves its
// core, or the replica might be taken along to hold up another.
void LaneGuardian::demote_if_stuck(GuardedReplica& replica, TrueTime now) {
  const std::uint64_t working_on = replica.mailbox->working_on;
  const bool is_same = std::exchange(replica.seen_working_on, working_on) == working_on;
  const pid_t pid = *replica.process;
  if (working_on == os::Mailbox::asleep || pid == 0) return;
  const int priority = os::priority_of(pid);
  if (priority < os::joiner_priority) return;
  cores_.at(replica.core).last_suspect = now;
  const bool is_overwritten = working_on != replica.mailbox->bell;
  if (is_same || is_overwritten) demote(replica, pid, priority, now);
}

// Finds a replica that has taken most of the time in which its lane got no turn, whatever its
// mailbox says. That costs a system call for each replica, and a paused lane gets no turn either.
// So the searches grow further apart.
void LaneGuardian::demote_spinners(GuardedLane& lane, TrueTime now) {
  const Duration waited = std::min(lateness_of(lane, now), now - lane.turned_at);
  const Duration span = now - lane.searched_at;
  if (waited < 3 * timing_.slot || span < std::min(waited / 2, review_period)) return;
  lane.searched_at = now;
  for (GuardedReplica& replica : lane.replicas) {
    const pid_t pid = *replica.process;
    if (pid == 0) continue;
    const Duration before = std::exchange(replica.cpu_time, os::cpu_time_of(pid));
    if (span > waited || replica.cpu_time - before < span / 2) continue;
    if (const int priority = os::priority_of(pid); priority >= os::joiner_priority)
      demote(replica, pid, priority, now);
  }
}

void LaneGuardian::demote(const GuardedReplica& replica, pid_t pid, int priority, TrueTime now) {
  os::raise_to_real_time(os::overrunning_priority, pid);
  demotions_.push_back({replica, false, pid, priority, now, os::cpu_time_of(pid)});
}

// A replica whose core had merely stalled ends its wake at once, and need not wait for a review.
bool LaneGuardian::restore_if_moderate(Demotion& demotion, TrueTime now) const {
  const GuardedReplica& replica = demotion.replica;
  const bool has_just_ended =
      !demotion.is_reviewed && replica.mailbox->working_on != replica.seen_working_on;
  if (!has_just_ended && now < demotion.reviewed_at + review_period) return false;
  demotion.is_reviewed = true;
  const pid_t pid = demotion.pid;
  if (*replica.process != pid || os::priority_of(pid) >= demotion.priority) return true;
  const Duration span = now - std::exchange(demotion.reviewed_at, now);
  const Duration before = std::exchange(demotion.cpu_time, os::cpu_time_of(pid));
  const Duration used = demotion.cpu_time - before;
  // A group may soundly take much of its core, but then it does finish its wakes.
  const bool goes_on = replica.mailbox->working_on != replica.seen_working_on;
  const int allowance = goes_on ? std::min(replica.weight, 7) : 1;
  if (used < allowance * (has_just_ended ? timing_.slot : span / 10)) {
    os::raise_to_real_time(demotion.priority, pid);
    return true;
  }
  // Even at the lowest priority, it would use up the kernel's allowance for real-time threads.
  if (!has_just_ended && used > span / 3) os::leave_real_time(pid);
  return false;
}

// Returns the lane's present core if it is to stay.
os::Core LaneGuardian::best_core_for(const GuardedLane& lane, TrueTime now) const {
  if (lane.is_moving || lane.home == lane.fallback) return lane.core;
  const bool is_away = lane.core != lane.home;
  const os::Core other = is_away ? lane.home : lane.fallback;
  // A new process has pinned its lane to the home core, and the replicas must follow.
  if (is_away && lane.status->deadline.thread != lane.thread) return other;

  // Nothing shows that a core without lanes has stalled, so a move can lead to one. A lane that has
  // had no turn since then tries its two cores in turn, for twice as long each time.
  const Duration lateness = lateness_of(lane, now);
  const Duration on_time_for = now - cores_.at(other).last_late;
  const GuardedCore& core = cores_.at(lane.core);
  const bool may_flee = core.pace.is_slow() && on_time_for > 0ns;
  const bool was_in_vain = lane.status->turns == lane.turns_at_move &&
                           lateness >= 3 * timing_.slot &&
                           now - lane.moved_at >= std::max(3 * timing_.slot, lateness / 2);
  if (may_flee && was_in_vain && lateness < time_on_fallback) return other;

  const bool is_held_up = (core.pace.is_slow() || core.pace.is_full()) &&
                          lateness >= timing_.slot && lateness < time_on_fallback &&
                          now > lane.moved_at + timing_.cycle &&
                          (core.last_suspect != now || lateness >= 3 * timing_.slot);
  if (!is_held_up && (!is_away || now < lane.moved_at + time_on_fallback)) return lane.core;

  if (os::machine_time(now) >= lane.moves.affordable_at(move_spacing)) {
    if (has_room(other, lane, now)) return other;
    const auto free = std::ranges::find_if(
        relief_cores_, [&](os::Core each) { return is_empty(each) && has_room(each, lane, now); });
    if (is_held_up && free != relief_cores_.end()) return *free;
  }

  // A lane that gets no turn at all has nothing to lose, and takes any core that is running now.
  const bool is_stalled = std::min(lateness, now - lane.turned_at) >= 3 * timing_.slot &&
                          lateness < cycles_to_give_up * timing_.cycle;
  return may_flee && is_stalled ? other : lane.core;
}

bool LaneGuardian::is_empty(os::Core core) const {
  return std::ranges::none_of(lanes_,
                              [core](const auto& each) { return each.second.core == core; });
}

bool LaneGuardian::has_room(os::Core core, const GuardedLane& lane, TrueTime now) const {
  if (now - cores_.at(core).last_late < cycles_on_time * timing_.cycle) return false;
  int busy_percent = lane.status->busy_percent / 2;
  for (const auto& [address, other] : lanes_) {
    if (other.core != core) continue;
    if (other.status->shed_units > 0) return false;
    busy_percent += other.status->busy_percent;
  }
  return core == lane.home || busy_percent <= busiest_refuge_percent;
}

// A replica that starts while its lane is away pins itself to the core that the lane has fled.
void LaneGuardian::fetch_new_replica(GuardedLane& lane, std::unique_lock<std::mutex>& lock) {
  for (GuardedReplica& replica : lane.replicas) {
    const pid_t pid = *replica.process;
    if (pid == 0 || pid == replica.started || os::priority_of(pid) <= 0) continue;
    replica.started = pid;
    const os::Core to = lane.core;
    lane.is_moving = true;
    lock.unlock();
    os::pin_to(to, pid);
    lock.lock();
    lane.is_moving = false;
    return;  // the list may have grown meanwhile
  }
}

// The replicas go first, so that the lane finds them there.
void LaneGuardian::move(GuardedLane& lane, os::Core to, std::unique_lock<std::mutex>& lock) {
  cores_.at(lane.core).pace.note_departure(os::machine_time(os::true_now()));
  lane.core = to;
  const pid_t thread = lane.thread = lane.status->deadline.thread;
  const std::vector<GuardedReplica> replicas = lane.replicas;
  lane.turns_at_move = lane.status->turns;
  lane.is_moving = true;
  lock.unlock();
  const TrueTime before = os::true_now();
  for (const GuardedReplica& replica : replicas) {
    if (const pid_t pid = *replica.process) os::pin_to(to, pid);
  }
  if (::tgkill(*lane.process, thread, 0) == 0 && os::pin_to(to, thread)) {
    ::tgkill(*lane.process, thread, os::wake_signal);
  }
  const TrueTime at = lane.status->deadline.moved_by(before, os::true_now());
  lock.lock();
  lane.is_moving = false;
  lane.moved_at = at;
  if (os::machine_time(at) >= lane.moves.affordable_at(move_spacing)) {
    lane.moves.spend(move_spacing, os::machine_time(at), moves_at_once * move_spacing);
  }
  for (GuardedReplica& replica : lane.replicas) {
    const os::Core from = std::exchange(replica.core, to);
    if (keep_log_ && from != to) log_.push_back({at, replica.node, from, to});
  }
}

}  // namespace tidal
