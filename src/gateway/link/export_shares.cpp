#include "gateway/link/export_shares.hpp"

#include <algorithm>
#include <utility>

namespace tidal::gateway {
namespace {

constexpr std::int64_t insisting_cycles = 300;
constexpr std::int64_t repair_period_cycles = 150;

SavedShare share_in(const VersionedSetpoints& saved) {
  return {saved.export_order, saved.setpoints.export_share_w.value_or(no_export_share)};
}

// One ordinal's shares fall as the farm grows, or when a lower limit is found to conflict with it.
bool is_older(SavedShare one, SavedShare other) {
  return std::pair{one.order, other.power_w} < std::pair{other.order, one.power_w};
}

Submission writing(SavedShare share) {
  return {.change = {.export_share_w = share.power_w, .export_order = share.order}};
}

// A unit that does not decide does not show whether it is held.
bool may_be_held(const TurbineView& turbine) {
  return turbine.awaits_locks || turbine.reintegrated_replicas == 0;
}

// A unit that has been deciding since the order was given would have had any later order too.
bool has_one_run_since(const LimitOrder& order, std::span<const TurbineView> turbines) {
  return std::ranges::any_of(turbines, [&](const TurbineView& turbine) {
    return !may_be_held(turbine) && is_of_present_history(order, {&turbine, 1});
  });
}

}  // namespace

ExportOrder highest_ordinal(std::span<const TurbineView> turbines) {
  ExportOrder highest;
  for (const TurbineView& turbine : turbines) {
    highest = std::max(
        {highest, turbine.newest.export_order, turbine.allowance.value_or(Allowance{}).order});
  }
  return highest;
}

void ShareWriter::follow(const OrderHistory& history, const ArrayView& array, LocalTime now) {
  order_ = history.in_force();
  last_order_ = history.last();
  numbers_ = array.numbers();
  ratings_ = array.types().own().ratings;
  cycle_length_ = array.cycle_length();
  saved_.clear();
  const bool has_own_gateway = history.lowest().ordinal == order_.ordinal;
  repair_due_ = has_own_gateway ? now + cycles(repair_period_cycles) : now;
  insists_until_ = LocalTime::min();
  awaits_orders_ = history.has_gap_after_lowest();
  is_replaced_ = newest_.order > order_.ordinal;
  is_in_doubt_ = awaits_orders_;
}

void ShareWriter::insist(LocalTime now) { insists_until_ = now + cycles(insisting_cycles); }

bool ShareWriter::is_insisting(LocalTime now) const {
  return now < insists_until_ && !is_replaced_ && !unsaved().empty();
}

std::vector<TurbineId> ShareWriter::unsaved() const {
  std::vector<TurbineId> turbines = numbers_.in_service();
  std::erase_if(turbines, [&](TurbineId id) { return saved_.contains(id); });
  return turbines;
}

SavedShare ShareWriter::own_share(TurbineId numbered) const {
  return {order_.ordinal, share_of(order_, numbered, ratings_).value_or(no_export_share)};
}

bool ShareWriter::awaits(TurbineId id, LocalTime now) const {
  return now < insists_until_ && !saved_.contains(id);
}

void ShareWriter::note(const VersionedSetpoints& saved) {
  newest_ = std::max(newest_, share_in(saved), is_older);
}

SavedShare ShareWriter::newest(const ArrayView& array) const {
  SavedShare newest = newest_;
  for (const TurbineId id : array.numbers().in_service()) {
    newest = std::max(newest, share_in(array.newest(id)), is_older);
  }
  return newest;
}

void ShareWriter::note_lost(const VersionedSetpoints& witnessed) {
  lost_ = std::ranges::min(lost_, share_in(witnessed), {}, &SavedShare::power_w);
}

// If the gateways have lost the order, only the farm's first turbines can tell a new one of it. One
// that has been ordered to run is not new, since a held unit takes no such order.
bool ShareWriter::has_newest(const ArrayView& array, TurbineId id, LocalTime now) const {
  if (may_have_lost_order_) return false;
  const VersionedSetpoints saved = array.turbine(id, now).newest;
  const SavedShare share = share_in(saved);
  const bool has_run = saved.setpoints.run && saved.version.revision != Revision{};
  const bool is_new = id >= array.numbers().first_stage && !has_run;
  const bool knows_no_order = std::max(share.order, order_.ordinal) == ExportOrder{};
  if (is_new && knows_no_order && !has_heard_first_stage_) return false;
  return !is_older(share, std::max(own_share(array.turbines()), newest_, is_older));
}

void ShareWriter::review(const ArrayView& array, std::span<const TurbineView> turbines,
                         const OrderHistory& history, LocalTime now) {
  numbers_ = array.numbers();
  ratings_ = array.types().own().ratings;
  cycle_length_ = array.cycle_length();
  const std::vector<TurbineId> in_service = numbers_.in_service();
  has_heard_first_stage_ = in_service.empty() || in_service.front() >= numbers_.first_stage;
  const bool may_be_abandoned = !is_of_present_history(order_, turbines);
  std::set<ExportOrder> contested;
  bool would_raise_a_held_unit = false;
  bool is_one_unheard = false;
  for (const TurbineId id : in_service) {
    const TurbineView& turbine = turbines[id];
    const SavedShare share = share_in(turbine.newest);
    note(turbine.newest);
    has_heard_first_stage_ |= id < numbers_.first_stage && turbine.has_setpoints;
    is_one_unheard |= id < order_.numbered && turbine.condition == Condition::stale;
    const bool would_raise = turbine.condition != Condition::stale && !awaits(id, now) &&
                             share.power_w < own_share(numbers_.count).power_w;
    if (!would_raise || share.order == order_.ordinal) continue;
    const bool lacks_a_vouch = may_be_held(turbine) || turbine.seal.owes_any();
    if (lacks_a_vouch || may_be_abandoned) contested.insert(share.order);
    would_raise_a_held_unit |= may_be_held(turbine);
  }
  const auto may_be_later = [&](ExportOrder other) { return !history.is_replaced(other); };
  if (!may_be_abandoned) lost_ = {};
  may_have_lost_order_ = lost_.power_w < own_share(numbers_.count).power_w &&
                         lost_.order < order_.ordinal && may_be_later(lost_.order);
  awaits_orders_ = awaits_orders_ && history.has_gap_after_lowest();
  const bool is_undercut =
      newest_.order != ExportOrder{} && is_older(own_share(numbers_.count), newest_);
  is_replaced_ = highest_ordinal(turbines) > order_.ordinal || is_undercut;
  is_in_doubt_ =
      awaits_orders_ || may_have_lost_order_ || std::ranges::any_of(contested, may_be_later) ||
      (would_raise_a_held_unit && is_one_unheard && !has_one_run_since(order_, turbines));
}

// The share of a turbine that is new, or that the order did not count, is taken from the others'.
// It stays held until it has one, so it gets that only when every turbine that may be running has
// made room.
//
// While the ledger has a gap, the limit that holds may prove to have been replaced. Its share could
// never be raised under the last ordinal, so only the last order's own share is written then.
Submission ShareWriter::own_writes(std::span<const TurbineView> turbines, LocalTime now) const {
  const LimitOrder& order = awaits_orders_ ? last_order_ : order_;
  const SavedShare share{order.ordinal,
                         share_of(order, numbers_.count, ratings_).value_or(no_export_share)};
  // A held turbine gives nothing, so a share that releases it raises its output.
  const auto would_lower = [&](TurbineId id) {
    return share.power_w < share_in(turbines[id].newest).power_w &&
           (awaits(id, now) || !may_be_held(turbines[id]));
  };
  const auto lacks_it = [&](TurbineId id) {
    return is_older(share_in(turbines[id].newest), share);
  };
  const std::vector<TurbineId> in_service = numbers_.in_service();
  const bool is_room = !order_.limit_w || std::ranges::none_of(in_service, [&](TurbineId id) {
    const TurbineView& turbine = turbines[id];
    return lacks_it(id) && !turbine.awaits_locks && turbine.blocked_by == ColdStartBlock::none;
  });
  Submission submission = writing(share);
  for (const TurbineId id : in_service) {
    if (turbines[id].condition == Condition::stale) continue;
    if (is_in_doubt_ && !would_lower(id)) continue;
    const bool is_new = id >= numbers_.first_stage && !turbines[id].newest.setpoints.run &&
                        turbines[id].newest.export_order == ExportOrder{};
    if ((is_new || id >= order_.numbered) && may_be_held(turbines[id]) && !is_room) continue;
    if (awaits(id, now) || (lacks_it(id) && now >= repair_due_)) submission.turbines.push_back(id);
  }
  return submission;
}

// An order that this gateway lacks may have reached only some units before its own gateway failed.
// Every order has counted the turbines of the first stage. For an added one that is held, only the
// order itself tells how far all the shares must be lowered.
Submission ShareWriter::passed_on(std::span<const TurbineView> turbines) const {
  Submission submission = writing(newest_);
  for (const TurbineId id : numbers_.in_service()) {
    const SavedShare share = share_in(turbines[id].newest);
    if (turbines[id].condition == Condition::stale || newest_.order == ExportOrder{}) continue;
    const bool may_be_uncounted = id >= numbers_.first_stage && share.order < newest_.order;
    if (may_be_uncounted && may_be_held(turbines[id]) && newest_.power_w != no_export_share) {
      continue;
    }
    if (is_older(share, newest_) && share.power_w >= newest_.power_w) {
      submission.turbines.push_back(id);
    }
  }
  return submission;
}

std::optional<Submission> ShareWriter::next(std::span<const TurbineView> turbines, LocalTime now) {
  Submission submission = is_replaced_ ? Submission{} : own_writes(turbines, now);
  if (may_be_replaced() && now >= repair_due_) {
    Submission other = passed_on(turbines);
    const bool is_lower =
        !other.turbines.empty() && newest_.power_w < submission.change.export_share_w;
    if (submission.turbines.empty() || is_lower) submission = std::move(other);
  }
  if (submission.turbines.empty()) return std::nullopt;
  // A held unit stays stopped until it has its share, and may miss a write as it cold-starts.
  const bool is_urgent = std::ranges::any_of(
      submission.turbines, [&](TurbineId id) { return may_be_held(turbines[id]); });
  repair_due_ = now + cycles(is_urgent ? limits::report_period_cycles : repair_period_cycles);
  return submission;
}

void ShareWriter::conclude(const Result& result) {
  if (result.change.export_order != order_.ordinal) return;
  for (const TurbineResult& one : result.turbines) {
    if (one.outcome == RequestOutcome::saved) saved_.insert(one.turbine);
  }
}

}  // namespace tidal::gateway
