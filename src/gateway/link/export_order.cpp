#include "gateway/link/export_order.hpp"

#include <algorithm>

#include "gateway/link/export_allocator.hpp"

namespace tidal::gateway {
namespace {

// Below its tick, an ordinal has the limit's rank and then the gateway's number.
constexpr std::uint64_t limit_ranks = 1'024;
constexpr std::uint64_t ordinals_per_tick = limit_ranks * limits::gateways;

constexpr std::size_t named_generations = 16;

}  // namespace

ExportOrder ordinal_for(Cycle tick, double part_of_rated, std::uint16_t gateway) {
  const auto rank =
      static_cast<std::uint64_t>((1 - std::clamp(part_of_rated, 0.0, 1.0)) * (limit_ranks - 1));
  return {tick.value * ordinals_per_tick + rank * limits::gateways + gateway};
}

Cycle tick_of(ExportOrder ordinal) { return {ordinal.value / ordinals_per_tick}; }

bool all_have_vouched(std::span<const TurbineView> turbines) {
  bool is_one_deciding = false;
  for (const TurbineView& turbine : turbines) {
    if (turbine.condition == Condition::stale) continue;
    if (turbine.awaits_locks || turbine.seal.owes_any()) return false;
    is_one_deciding |= turbine.reintegrated_replicas > 0;
  }
  return is_one_deciding;
}

// The ids are random, so the lowest are of units all over the farm, and the same at each gateway.
Generations present_generations(std::span<const TurbineView> turbines) {
  Generations lowest;
  for (const TurbineView& turbine : turbines) {
    if (turbine.has_setpoints) lowest.insert(turbine.newest.generation_id);
    if (lowest.size() > named_generations) lowest.erase(*lowest.rbegin());
  }
  return lowest;
}

bool is_of_present_history(const LimitOrder& order, std::span<const TurbineView> turbines) {
  return std::ranges::any_of(turbines, [&](const TurbineView& turbine) {
    return turbine.has_setpoints && order.given_in.contains(turbine.newest.generation_id);
  });
}

std::optional<std::int32_t> share_of(const LimitOrder& order, TurbineId numbered,
                                     const Ratings& ratings) {
  if (!order.limit_w) return std::nullopt;
  const std::size_t added = std::max(numbered, order.numbered) - order.numbered;
  const double turbines = static_cast<double>(std::max<std::size_t>(order.in_service + added, 1));
  const double share_w = static_cast<double>(*order.limit_w) * export_aim / turbines;
  return static_cast<std::int32_t>(
      std::clamp<double>(share_w, 0, order.most_share_w.value_or(ratings.power_w)));
}

void OrderHistory::add(const LimitOrder& order) {
  standing_[order.ordinal] = order;
  added_.insert(order.ordinal);
  const std::int64_t kept_w_s = order.kept_ramp_w_s.value_or(order.ramp_w_s);
  if (kept_w_s > 0) named_ramps_w_s_[order.ordinal] = kept_w_s;
  if (order.kept_ramp_w_s) own_ramps_w_s_[order.ordinal] = order.ramp_w_s;
  if (!is_replaced(order.ordinal)) unnamed_.insert(order.ordinal);
  for (const ExportOrder named : order.replaces) {
    replaced_.insert(named);
    unnamed_.erase(named);
  }
  for (const GenerationId id : order.given_in) {
    last_given_in_[id] = std::max(last_given_in_[id], order.ordinal);
  }
  for (const auto& [ordinal, each] : standing_) {
    if (is_outranked(each)) replaced_.insert(ordinal);
  }
  // An earlier release's orders name none, and must not all come back into force.
  std::erase_if(standing_, [&, last = last_ordinal()](const auto& each) {
    return each.first < last && (is_replaced(each.first) || each.second.replaces.empty());
  });
}

bool OrderHistory::is_outranked(const LimitOrder& order) const {
  const auto has_later = [&](GenerationId id) { return last_given_in_.at(id) > order.ordinal; };
  return order.outranks_earlier && std::ranges::any_of(order.given_in, has_later);
}

const LimitOrder& OrderHistory::lowest() const {
  const auto limit_w = [](const auto& each) { return each.second.limit_w.value_or(INT64_MAX); };
  return std::ranges::min_element(standing_.rbegin(), standing_.rend(), {}, limit_w)->second;
}

LimitOrder OrderHistory::in_force() const {
  LimitOrder order = lowest();
  order.ramp_w_s = ramp_w_s(order.ordinal);
  order.ordinal = last_ordinal();
  return order;
}

std::int64_t OrderHistory::ramp_w_s(ExportOrder order) const {
  return has_ramp_for_itself(order) ? own_ramps_w_s_.at(order) : ramp_after_w_s(order);
}

std::int64_t OrderHistory::ramp_after_w_s(ExportOrder order) const {
  return std::prev(named_ramps_w_s_.upper_bound(order))->second;
}

bool OrderHistory::has_gap_after_last_ramp() const {
  return has_gap_after(named_ramps_w_s_.rbegin()->first);
}

std::vector<std::optional<std::int64_t>> OrderHistory::conflicting_limits_w() const {
  std::vector<std::optional<std::int64_t>> limits_w;
  for (const auto& [ordinal, order] : standing_) {
    if (order.limit_w != lowest().limit_w) limits_w.push_back(order.limit_w);
  }
  return limits_w;
}

bool OrderHistory::has_gap_after_lowest() const { return has_gap_after(lowest().ordinal); }

bool OrderHistory::has_gap_after(ExportOrder order) const {
  return std::any_of(replaced_.upper_bound(order), replaced_.end(),
                     [&](ExportOrder named) { return !added_.contains(named); });
}

std::vector<ExportOrder> OrderHistory::to_replace(std::span<const TurbineView> turbines) const {
  std::set<ExportOrder> orders = unnamed_;
  for (const TurbineView& turbine : turbines) orders.insert(turbine.newest.export_order);
  return {orders.begin(), orders.end()};
}

}  // namespace tidal::gateway
