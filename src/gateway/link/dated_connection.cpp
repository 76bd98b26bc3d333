#include "gateway/link/dated_connection.hpp"

#include <algorithm>

#include "core/unit/setpoint_state.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration copy_period = 20ms;
constexpr std::size_t copies_kept = 32;

ShownRevision newest_of(const ArrayView& array, TurbineId turbine) {
  const VersionedSetpoints& newest = array.newest(turbine);
  return {newest.generation_id, newest.version.revision};
}

bool has_met_later_change(const TurbineResult& one) {
  return one.reason == Reason::conflict || one.reason == Reason::stopped_since ||
         one.reason == Reason::other_stop;
}

}  // namespace

DatedConnection::Replaceable DatedConnection::replaceable(TurbineId turbine) const {
  if (const auto own = own_.find(turbine); own != own_.end()) return own->second;
  if (!at_opening_ || turbine >= at_opening_->size()) return {};
  const ShownRevision known = (*at_opening_)[turbine];
  return {.generation = known.generation, .unbroken = known.revision};
}

void DatedConnection::add_condition(Submission& order) const {
  // A restart names no value, so only the stops that were known at the opening can hold it back.
  if (order.change.release_stop) {
    order.arrived = opened_;
    return;
  }
  for (const TurbineId turbine : order.turbines) {
    const Replaceable known = replaceable(turbine);
    Revision seen = std::max({known.revisions.power_limit, known.revisions.speed_limit,
                              known.revisions.run, known.revisions.tuning});
    Change values = order.change;
    if (is_stop(values)) values.run.reset();  // a stop waits for no condition
    for_each_named(known.revisions, values, [&](Revision own) { seen = std::min(seen, own); });
    order.seen.push_back(std::max(seen, known.unbroken));
    order.seen_in.push_back(known.generation);
  }
}

bool DatedConnection::finds_unchanged(std::span<const TurbineId> turbines, const ArrayView& array,
                                      LocalTime now) const {
  return std::ranges::all_of(turbines, [&](TurbineId turbine) {
    const Replaceable known = replaceable(turbine);
    return array.turbine(turbine, now).has_setpoints &&
           newest_of(array, turbine) == ShownRevision{known.generation, known.unbroken};
  });
}

void DatedConnection::note(Result& result, bool had_condition) {
  for (TurbineResult& one : result.turbines) {
    if (had_condition && has_met_later_change(one)) {
      is_outdated_ = true;
      const bool is_stopped = one.outcome == RequestOutcome::saved;
      one.detail = is_stopped ? "only the stop, and not the other values: " : "";
      one.detail += changed_since_opening;
    }
    if (!one.is_saved_in_full()) continue;
    Replaceable known = replaceable(one.turbine);
    if (known.generation != one.generation) known = {.generation = one.generation};
    // A stop with values and a condition is made as two revisions, of which this is the second.
    const bool is_second = had_condition && is_stop(result.change) && !is_bare_stop(result.change);
    if (one.revision == known.unbroken + (is_second ? 2 : 1)) known.unbroken = one.revision;
    Change values = result.change;
    // A stop has no condition, so another's stop may lie beneath it, unless the turbine was
    // running.
    if (is_second || (is_stop(values) && !(one.before && one.before->run))) values.run.reset();
    for_each_named(known.revisions, values,
                   [&](Revision& own) { own = std::max(own, one.revision); });
    own_[one.turbine] = known;
  }
}

void RevisionHistory::advance(LocalTime now) {
  if (!copies_.empty() && now - copies_.back().first < copy_period) return;
  auto copy = std::make_shared<ShownRevisions>(array_.turbines());
  for (TurbineId turbine = 0; turbine < array_.turbines(); ++turbine)
    (*copy)[turbine] = newest_of(array_, turbine);
  if (copies_.size() == copies_kept) copies_.pop_front();
  copies_.emplace_back(now, std::move(copy));
}

std::shared_ptr<DatedConnection> RevisionHistory::open(LocalTime opened) const {
  std::shared_ptr<const ShownRevisions> known;
  for (const auto& [taken, copy] : copies_) {
    if (taken <= opened) known = copy;
  }
  return std::make_shared<DatedConnection>(opened, known, array_.cycle_length() * lifetime_cycles);
}

}  // namespace tidal::gateway
