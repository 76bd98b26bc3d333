#include "gateway/link/export_shares.hpp"

#include <algorithm>

#include "gateway/link/export_allocator.hpp"

namespace tidal::gateway {
namespace {

constexpr std::int64_t insisting_cycles = 300;
constexpr std::int64_t repair_period_cycles = 150;

std::int32_t as_number(std::optional<std::int32_t> share) {
  return share.value_or(no_export_share);
}

}  // namespace

std::optional<std::int32_t> share_of(const ExportOrder& order, TurbineId numbered,
                                     const Ratings& ratings) {
  if (!order.limit_w) return std::nullopt;
  const std::size_t added = std::max(numbered, order.numbered) - order.numbered;
  const double turbines = static_cast<double>(std::max<std::size_t>(order.in_service + added, 1));
  const double share_w = static_cast<double>(*order.limit_w) * export_aim / turbines;
  return static_cast<std::int32_t>(std::clamp<double>(share_w, 0, ratings.power_w));
}

ShareWriter::ShareWriter(ExportOrder order, const ArrayView& array, LocalTime now)
    : order_(std::move(order)),
      numbers_(array.numbers()),
      ratings_(array.ratings()),
      cycle_length_(array.cycle_length()),
      shares_(array.turbines()),
      repair_due_(now + cycles(repair_period_cycles)) {}

void ShareWriter::insist(LocalTime now) { insists_until_ = now + cycles(insisting_cycles); }

bool ShareWriter::is_insisting(LocalTime now) const {
  return now < insists_until_ && !unsaved().empty();
}

std::vector<TurbineId> ShareWriter::unsaved() const {
  std::vector<TurbineId> turbines = numbers_.in_service();
  std::erase_if(turbines,
                [&](TurbineId id) { return id < shares_.size() && shares_[id].is_saved; });
  return turbines;
}

// For the farm as it is, or as it was before it grew.
bool ShareWriter::is_from_order(std::optional<std::int32_t> share) const {
  for (TurbineId numbered = numbers_.count;; --numbered) {
    if (share == share_of(order_, numbered, ratings_)) return true;
    if (numbered <= order_.numbered) return false;
  }
}

void ShareWriter::review(const TurbineNumbers& numbers, std::span<const TurbineView> turbines) {
  numbers_ = numbers;
  shares_.resize(turbines.size());
  std::size_t own = 0;
  std::size_t others = 0;
  bool has_conflict = false;
  for (std::size_t id = 0; id < turbines.size(); ++id) {
    if (turbines[id].condition == Condition::stale) continue;
    const bool is_own = is_from_order(turbines[id].newest.setpoints.export_share_w.value);
    ++(is_own ? own : others);
    if (is_own) shares_[id].has_conflict = false;
    has_conflict = has_conflict || shares_[id].has_conflict;
  }
  is_confirmed_ = own >= others;
  is_superseded_ = has_conflict && !is_confirmed_;
}

// The revision on which to make the write conditional, or none if there is nothing to write.
std::optional<Revision> ShareWriter::condition_for(TurbineId id, const TurbineView& turbine,
                                                   LocalTime now) const {
  if (turbine.condition == Condition::stale || !takes_export_limit(turbine)) return std::nullopt;
  const Revision present = turbine.newest.version.revision;
  if (now < insists_until_ && !shares_[id].is_saved) return present;

  const std::optional<std::int32_t> share = turbine.newest.setpoints.export_share_w.value;
  const std::optional<std::int32_t> wanted = share_of(order_, numbers_.count, ratings_);
  if (share == wanted || is_superseded_ || now < repair_due_) return std::nullopt;
  if (is_from_order(share)) return present;
  if (!shares_[id].has_conflict) {
    return id < order_.revisions.size() ? order_.revisions[id] : Revision{};
  }
  // Most turbines follow this order, but this one has another's share. Which order is the newer is
  // unknown, so its share is only ever lowered. That is safe, and cannot go back and forth.
  if (as_number(wanted) < as_number(share)) return present;
  return std::nullopt;
}

std::optional<Submission> ShareWriter::next(std::span<const TurbineView> turbines, LocalTime now) {
  if (is_submitted_) return std::nullopt;
  Submission submission;
  submission.change.export_share_w = {as_number(share_of(order_, numbers_.count, ratings_))};
  for (std::size_t index = 0; index < turbines.size(); ++index) {
    const auto id = static_cast<TurbineId>(index);
    const std::optional<Revision> seen = condition_for(id, turbines[id], now);
    if (!seen) continue;
    submission.turbines.push_back(id);
    submission.seen.push_back(*seen);
  }
  if (submission.turbines.empty()) return std::nullopt;
  is_submitted_ = true;
  repair_due_ = now + cycles(repair_period_cycles);
  return submission;
}

void ShareWriter::conclude(const Result& result) {
  is_submitted_ = false;
  for (const TurbineResult& one : result.turbines) {
    ShareState& share = shares_[one.turbine];
    share.is_saved = share.is_saved || one.outcome == RequestOutcome::saved;
    share.has_conflict = share.has_conflict || one.reason == Reason::conflict;
  }
}

}  // namespace tidal::gateway
