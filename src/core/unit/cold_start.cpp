#include "core/unit/cold_start.hpp"

#include <algorithm>

#include "core/unit/ancestry.hpp"

namespace tidal {

void ColdStartTally::add(const DiskReport& report) {
  const SetpointState& saved = report.setpoint_state;
  if (disks_.empty() || DiskState{saved}.version() > DiskState{best_}.version()) best_ = saved;
  disks_.push_back({saved.generation_id, saved.version.generation, report.has_decided,
                    report.earlier_generations, saved.sealed()});
  latest_ = std::max({latest_, report.latest, report.assigned, saved.version.generation + 1,
                      saved.configuration.since, saved.newest_start});
  resumption_ = std::max(resumption_, report.resumption.value);
  if (report.drain.since > drain_.since) drain_ = report.drain;
  oldest_common_ = std::max(oldest_common_, report.formats.oldest());
  newest_common_ = std::min(newest_common_, report.formats.newest);
}

void ColdStartTally::add(const ActuatorFeedback& turbine) {
  latest_ = std::max({latest_, turbine.durable.generation + 1, turbine.locks.changed});
  at_turbine_ = turbine.unit_format;
  law_may_hold_stop_ = turbine.law_may_hold_stop;
  has_run_before_ = turbine.durable != Version{};
}

Format ColdStartTally::format(Format of_array) const {
  const Format saved = best_.configuration.format;
  const Format known = std::max(at_turbine_, saved == 0 ? of_array : Format{0});
  if (saved == 0 && known == 0 && disks() == replicas_per_unit) return newest_common_;
  return std::max({saved, oldest_common_, std::min(known, newest_common_)});
}

bool ColdStartTally::has_run_on() const {
  return std::ranges::any_of(
      disks_, [&](const Disk& disk) { return disk.has_decided && disk.id == best_.generation_id; });
}

bool ColdStartTally::lacks(HistoryPoint point) const {
  if (point.generation == best_.generation_id) return point.top > best_.seal.top;
  return has_forked_from(point, best_.generation_id, best_.ancestry);
}

ColdStartBlock ColdStartTally::blocked_by(Version durable) const {
  if (disks() < replicas_per_unit) return ColdStartBlock::replica_missing;
  if (best_.version < durable) return ColdStartBlock::setpoints_lost;
  const auto has_lost_orders = [&](const Disk& disk) { return would_lose_orders_of(disk); };
  if (std::ranges::any_of(disks_, has_lost_orders)) return ColdStartBlock::disks_disagree;
  return is_best_disk_unrelated(durable) ? ColdStartBlock::disks_disagree : ColdStartBlock::none;
}

bool ColdStartTally::shows_no_loss(Version durable) const {
  const GenerationId best = best_.generation_id;
  return disks() == 2 && best != GenerationId{} &&
         std::ranges::count(disks_, best, &Disk::id) == 2 && best_.version >= durable;
}

bool ColdStartTally::would_lose_orders_of(const Disk& disk) const {
  if (is_overridden(disk.id, best_.ancestry)) return false;
  const SealedState& other = disk.state;
  const bool differs = other.values.setpoints != best_.in_force.setpoints ||
                       other.values.locks.held != best_.locks.held ||
                       other.law != best_.configuration.law;
  return differs && has_forked_from(other.point(), best_.generation_id, best_.ancestry);
}

// A *rival* is a disk whose generation the best does not know of. The turbine names a generation
// only by its cycle, which two may share, and its disk may be from the same copy as the best. So
// its word counts against the best before it counts for it, and does not outweigh two rivals.
bool ColdStartTally::is_best_disk_unrelated(Version durable) const {
  const GenerationId best = best_.generation_id;
  const Cycle generation = best_.version.generation;
  const auto is_of_best = [&](const Disk& disk) {
    return disk.id == best && disk.generation == generation;
  };
  const auto vouches = [&](const Disk& disk) { return disk.has_decided && is_of_best(disk); };
  // A replica that has run on may itself have been cut off from a later history.
  if (durable.generation == generation && std::ranges::any_of(disks_, vouches)) return false;
  const auto came_before = [&](const Disk& disk) {
    const bool is_before_raise = disk.id == GenerationId{} && disk.generation == generation;
    return is_before_raise || std::ranges::any_of(disks_, [&](const Disk& other) {
             return is_of_best(other) && std::ranges::count(other.earlier, disk.id) > 0;
           });
  };
  int rivals = 0;
  for (const Disk& disk : disks_) {
    if (disk.id == best || disk.generation == Cycle{} || came_before(disk)) continue;
    if (disk.generation == durable.generation) return true;
    // Cycles begin again on empty disks, but seals follow the gateways' clocks.
    if (disk.state.seal.top > best_.seal.top) return true;
    ++rivals;
  }
  if (rivals != 1) return rivals == 2;
  const bool is_alone = std::ranges::count(disks_, best, &Disk::id) == 1;
  return is_alone && durable.generation != generation && std::ranges::none_of(disks_, came_before);
}

GroundState ColdStartTally::initial_state(const Configuration& configuration, Hash unique) const {
  GroundState state{
      .cycle = latest_, .lineage = unique, .law = {configuration.law}, .setpoint_state = best_};
  state.law.may_hold_stop = law_may_hold_stop_;
  SetpointState& setpoints = state.setpoint_state;
  setpoints.version.generation = latest_;
  setpoints.configuration = configuration;
  setpoints.turbine_run.count = 0;
  setpoints.generation_id = generation_id_from(unique);
  add_ancestor(setpoints, best_.sealed().point());
  setpoints.has_restarted = has_run_before_ || best_.version != Version{};
  state.membership.drain = drain_;
  state.membership.drain.since = latest_;
  for (Member& member : state.membership.members) member.stable_since = latest_;
  return state;
}

}  // namespace tidal
