#include "core/unit/cold_start.hpp"

#include <algorithm>

namespace tidal {

void ColdStart::add(ReplicaIndex index, Incarnation incarnation, const ColdStartPromise& offer) {
  if (offers() == 0) best_ = offer.setpoint_state;
  incarnations_[index] = incarnation;
  latest_ = std::max({latest_, offer.latest, offer.setpoint_state.version.generation + 1,
                      offer.setpoint_state.configuration.since});
  if (DiskState{offer.setpoint_state}.version() > DiskState{best_}.version())
    best_ = offer.setpoint_state;
  if (offer.drain.since > drain_.since) drain_ = offer.drain;
  oldest_common_ = std::max(oldest_common_, offer.formats.oldest());
  newest_common_ = std::min(newest_common_, offer.formats.newest);
}

Format ColdStart::format() const {
  const Format saved = best_.configuration.format;
  const bool is_new = saved == 0 && offers() == replicas_per_unit;
  return is_new ? newest_common_ : std::max(saved, oldest_common_);
}

int ColdStart::offers() const {
  const auto missing = std::count(incarnations_.begin(), incarnations_.end(), Incarnation{});
  return replicas_per_unit - static_cast<int>(missing);
}

ColdStartBlock ColdStart::blocked_by(Version durable) const {
  if (offers() < replicas_per_unit) return ColdStartBlock::replica_missing;
  return best_.version < durable ? ColdStartBlock::setpoints_lost : ColdStartBlock::none;
}

GroundState ColdStart::state(ReplicaIndex initiator, const Configuration& configuration,
                             const UnitHosts& offerers) const {
  GroundState state{.cycle = latest_, .law = {configuration.law}, .setpoint_state = best_};
  state.setpoint_state.version.generation = latest_;
  state.setpoint_state.configuration = configuration;
  state.membership.leader = initiator;
  state.membership.drain = {drain_.index, latest_};
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const bool stays = configuration.assignment.hosts[index] == offerers[index];
    const Incarnation life = stays ? incarnations_[index] : Incarnation{};
    state.membership.members[index] = {
        .incarnation = life, .present = life != Incarnation{}, .steady_since = latest_};
  }
  return state;
}

}  // namespace tidal
