#include "gateway/core/reconfigurer.hpp"

#include <algorithm>
#include <utility>

#include "core/unit/reconfiguration.hpp"

namespace tidal::gateway {
namespace {

constexpr std::int64_t look_period_cycles = 5;
constexpr std::int64_t patience_cycles = 300;  // for each change

// A unit has no replica to spare while a seat moves, so only about one host's worth are at work.
// As many setbacks end the job.
constexpr std::size_t units_at_once = 32;

// The configuration itself if the goal is reached. Seats that would have to swap hosts stay put.
Configuration next_towards(const Goal& goal, Configuration next) {
  UnitHosts& hosts = next.assignment.hosts;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<HostId> host = goal.hosts[index];
    if (!host || std::ranges::count(hosts, *host) > 0) continue;
    hosts[index] = *host;
    return next;
  }
  if (goal.format.value_or(next.format) != next.format) {
    next.format = goal.format.value_or(next.format);
  } else {
    next.law = goal.law.value_or(next.law);
  }
  return next;
}

bool is_reached(const Goal& goal, const TurbineView& view) {
  const Configuration& now = view.configuration;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<HostId> host = goal.hosts[index];
    if (host && (now.assignment.hosts[index] != *host || !view.configured[index])) return false;
  }
  return next_towards(goal, now) == now && std::ranges::count(view.configured, true) >= 2;
}

Setback setback_of(const Goal& goal, const TurbineView& view) {
  using enum Setback::Kind;
  if (view.whole_replicas == 0) return {goal.turbine, no_answer};
  const UnitHosts& hosts = view.configuration.assignment.hosts;
  const Configuration next = next_towards(goal, view.configuration);
  const std::optional<ReplicaIndex> moving = moved_replica(view.configuration, next);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (index == moving) continue;
    if (moving && index == view.drain.index) return {goal.turbine, drained, hosts[index]};
    if (!view.sound[index]) return {goal.turbine, not_whole, hosts[index]};
  }
  if (moving) return {goal.turbine, not_heard, next.assignment.hosts[*moving]};
  return {goal.turbine, not_ready};
}

}  // namespace

std::vector<Goal> goals_for_law(std::span<const TurbineId> turbines, Hash law) {
  std::vector<Goal> goals;
  for (const TurbineId turbine : turbines) goals.push_back({.turbine = turbine, .law = law});
  return goals;
}

ReconfigurationTicket Reconfigurer::begin(const std::vector<Goal>& goals, LocalTime now) {
  last_ticket_ = last_ticket_ + 1;
  jobs_.push_back({.waiting = {goals.rbegin(), goals.rend()}, .result = {last_ticket_}});
  due_ = now;
  return last_ticket_;
}

std::vector<ReconfigurationLetter> Reconfigurer::advance(const ArrayView& array, LocalTime now) {
  if (!due_ || now < *due_) return {};
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    pursue(*job, array, now);
    if (job->errands.empty() && job->waiting.empty()) {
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

std::vector<ReconfigurationResult> Reconfigurer::take_finished() {
  return std::exchange(finished_, {});
}

void Reconfigurer::pursue(Job& job, const ArrayView& array, LocalTime now) {
  std::erase_if(job.errands, [&](Errand& each) { return pursue(each, job.result, array, now); });
  for (; !job.waiting.empty() && job.errands.size() < units_at_once; job.waiting.pop_back()) {
    Errand errand{.goal = job.waiting.back(), .progress = now};
    if (job.result.setbacks.size() >= units_at_once) {
      job.result.untried.push_back(errand.goal.turbine);
    } else if (!pursue(errand, job.result, array, now)) {
      job.errands.push_back(errand);
    }
  }
}

bool Reconfigurer::pursue(Errand& errand, ReconfigurationResult& result, const ArrayView& array,
                          LocalTime now) {
  const TurbineId turbine = errand.goal.turbine;
  const TurbineView view = array.turbine(turbine, now);
  const Configuration& current = view.configuration;
  if (is_reached(errand.goal, view)) {
    result.reached.push_back(turbine);
    return true;
  }
  // To ask again would have two engineers' jobs switch the law back and forth for ever.
  const bool has_law = errand.goal.law == current.law;
  if (std::exchange(errand.had_law, has_law) && !has_law) {
    result.setbacks.push_back({turbine, Setback::Kind::overtaken});
    return true;
  }
  if (std::exchange(errand.seen, current.since) < current.since) errand.progress = now;
  if (now - errand.progress >= array.cycle_length() * patience_cycles) {
    result.setbacks.push_back(setback_of(errand.goal, view));
    return true;
  }
  const Configuration next = next_towards(errand.goal, current);
  if (view.whole_replicas > 0 && next != current) letters_.push_back({turbine, {next}});
  return false;
}

}  // namespace tidal::gateway
