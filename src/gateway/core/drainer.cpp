#include "gateway/core/drainer.hpp"

#include <algorithm>
#include <utility>

namespace tidal::gateway {
namespace {

constexpr std::int64_t look_period_cycles = 3;

// A successor that has only just come back takes the lead after a hundred cycles.
constexpr std::int64_t drain_patience_cycles = 200;
constexpr std::int64_t undrain_patience_cycles = 100;

using Kind = Obstacle::Kind;

bool is_deciding(const TurbineView& view) { return view.whole_replicas > 0; }

// What keeps the host of this replica from being switched off, as far as its unit is concerned.
std::optional<Obstacle> obstacle_to(NodeId replica, std::optional<Cycle> ordered_against,
                                    const TurbineView& view) {
  const auto& [drained, since] = view.drain;
  if (!is_deciding(view)) return Obstacle{replica.unit, Kind::no_answer};
  if (drained && drained != replica.index) {
    return Obstacle{replica.unit, Kind::other_drained, *drained};
  }
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (index != replica.index && !view.sound[index]) {
      return Obstacle{replica.unit, Kind::other_not_whole, index};
    }
  }
  if (!drained) {
    const bool overtaken = ordered_against && ordered_against != since;
    return Obstacle{replica.unit, overtaken ? Kind::overtaken : Kind::no_answer};
  }
  if (view.leader == replica.index) return Obstacle{replica.unit, Kind::still_leading};
  return std::nullopt;
}

// The replica's own host may be dead, so only the rest of its unit need speak.
bool have_others_reported(NodeId replica, const ArrayView& array, LocalTime since) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<Heard>& heard = array.replica(replica.unit, index);
    if (index != replica.index && (!heard || heard->arrived <= since)) return false;
  }
  return true;
}

// The others may be a matter of waiting: for a report, a decision or a handover.
bool is_final(const Obstacle& obstacle) {
  return obstacle.kind == Kind::other_drained || obstacle.kind == Kind::overtaken;
}

}  // namespace

DrainTicket Drainer::begin(const std::vector<NodeId>& replicas, bool draining, LocalTime now) {
  last_ticket_ = last_ticket_ + 1;
  Job job{.draining = draining, .since = now, .result = {last_ticket_}};
  for (const NodeId replica : replicas) job.errands.push_back({replica});
  jobs_.push_back(std::move(job));
  due_ = now;
  return last_ticket_;
}

std::vector<DrainLetter> Drainer::advance(const ArrayView& array, LocalTime now) {
  if (!due_ || now < *due_) return {};
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    if (job->draining ? pursue_drain(*job, array, now) : pursue_undrain(*job, array, now)) {
      finished_.push_back(std::move(job->result));
      job = jobs_.erase(job);
    } else {
      ++job;
    }
  }
  due_ = now + array.cycle_length() * look_period_cycles;
  if (jobs_.empty()) due_.reset();
  return std::exchange(letters_, {});
}

std::vector<DrainResult> Drainer::take_finished() { return std::exchange(finished_, {}); }

bool Drainer::pursue_drain(Job& job, const ArrayView& array, LocalTime now) {
  std::vector<Obstacle> obstacles;
  bool looks_possible = true;
  for (const auto& [replica, ordered_against] : job.errands) {
    const TurbineView view = array.turbine(replica.unit, now);
    const auto obstacle = obstacle_to(replica, ordered_against, view);
    if (!obstacle) continue;
    obstacles.push_back(*obstacle);
    looks_possible = looks_possible && is_deciding(view) && obstacle->kind != Kind::other_not_whole;
  }
  if (obstacles.empty()) {
    job.clear_since = job.clear_since.value_or(now);
    return std::ranges::all_of(job.errands, [&](const Errand& each) {
      return have_others_reported(each.replica, array, *job.clear_since);
    });
  }
  job.clear_since.reset();

  const bool overdue = now - job.since >= array.cycle_length() * drain_patience_cycles;
  if (overdue || std::ranges::any_of(obstacles, is_final)) {
    return refuse(job, std::move(obstacles), now);
  }

  for (auto& [replica, ordered_against] : job.errands) {
    const Drain drain = array.turbine(replica.unit, now).drain;
    if (!looks_possible || drain.index) continue;
    ordered_against = drain.since;
    letters_.push_back({replica.unit, {replica.index, drain.since}});
  }
  return false;
}

// Turns the job round, to take back whatever it has ordered.
bool Drainer::refuse(Job& job, std::vector<Obstacle> obstacles, LocalTime now) {
  // Units that were only waiting for the outcome are not to blame.
  const auto blamed = std::ranges::min(obstacles, {}, &Obstacle::kind).kind;
  std::erase_if(obstacles, [&](const Obstacle& each) { return each.kind != blamed; });
  job.result = {job.result.ticket, DrainOutcome::refused, std::move(obstacles)};
  job.draining = false;
  job.since = now;
  return std::ranges::none_of(job.errands,
                              [](const Errand& each) { return each.ordered_against.has_value(); });
}

bool Drainer::pursue_undrain(Job& job, const ArrayView& array, LocalTime now) {
  std::vector<Obstacle> waiting;
  for (const auto& [replica, ordered_against] : job.errands) {
    const TurbineView view = array.turbine(replica.unit, now);
    // An order that is still on its way is voided by any that is decided before it.
    const bool in_force = view.drain.index == replica.index || ordered_against == view.drain.since;
    if (in_force) letters_.push_back({replica.unit, {std::nullopt, view.drain.since}});
    if (in_force || !is_deciding(view)) waiting.push_back({replica.unit, Kind::no_answer});
  }
  if (waiting.empty()) return true;
  if (now - job.since < array.cycle_length() * undrain_patience_cycles) return false;
  job.result = {job.result.ticket, DrainOutcome::unknown, std::move(waiting)};
  return true;
}

}  // namespace tidal::gateway
