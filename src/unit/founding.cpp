#include "unit/founding.hpp"

#include <algorithm>

namespace tidal {

void Founding::add(Seat seat, Incarnation incarnation, const Offer& offer) {
  if (offers() == 0) best_ = offer.book;
  incarnations_[seat] = incarnation;
  latest_ = std::max(
      {latest_, offer.latest, offer.book.version.formation + 1, offer.book.configuration.since});
  if (DiskState{offer.book}.version() > DiskState{best_}.version()) best_ = offer.book;
  if (offer.drain.since > drain_.since) drain_ = offer.drain;
  oldest_common_ = std::max(oldest_common_, offer.formats.oldest());
  newest_common_ = std::min(newest_common_, offer.formats.newest);
}

Format Founding::format() const {
  const Format saved = best_.configuration.format;
  const bool is_new = saved == 0 && offers() == replicas_per_unit;
  return is_new ? newest_common_ : std::max(saved, oldest_common_);
}

int Founding::offers() const {
  const auto missing = std::count(incarnations_.begin(), incarnations_.end(), Incarnation{});
  return replicas_per_unit - static_cast<int>(missing);
}

Hold Founding::hold(Version secured) const {
  if (offers() < replicas_per_unit) return Hold::replica_missing;
  return best_.version < secured ? Hold::setpoints_lost : Hold::none;
}

GroundState Founding::state(Seat founder, const Configuration& configuration,
                            const UnitHosts& offerers) const {
  GroundState state{.cycle = latest_, .law = {configuration.law}, .book = best_};
  state.book.version.formation = latest_;
  state.book.configuration = configuration;
  state.membership.leader = founder;
  state.membership.drain = {drain_.seat, latest_};
  for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
    const bool stays = configuration.assignment.hosts[seat] == offerers[seat];
    const Incarnation life = stays ? incarnations_[seat] : Incarnation{};
    state.membership.members[seat] = {
        .incarnation = life, .present = life != Incarnation{}, .steady_since = latest_};
  }
  return state;
}

}  // namespace tidal
