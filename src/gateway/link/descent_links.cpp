#include "gateway/link/descent_links.hpp"

#include "core/unit/ancestry.hpp"

namespace tidal::gateway {

bool DescentLinks::add(const DescentLink& link) {
  if (leads_to(link.earlier, {link.later}, link.is_direct ? Descent::direct : Descent::any))
    return false;
  by_later_.emplace(link.later.generation, link);
  return true;
}

bool DescentLinks::has_passed(const SealedState& state, HistoryPoint point, Descent descent) const {
  const auto is_remembered = [&](HistoryPoint each) {
    const auto descends = descent == Descent::direct ? descends_directly_from : descends_from;
    return descends(each, state.values.generation_id, state.ancestry);
  };
  if (is_remembered(point)) return true;
  std::vector<HistoryPoint> ancestors;
  for (const HistoryPoint each : state.ancestry.points) {
    if (is_remembered(each)) ancestors.push_back(each);
  }
  return leads_to(point, std::move(ancestors), descent);
}

bool DescentLinks::leads_to(HistoryPoint point, std::vector<HistoryPoint> from,
                            Descent descent) const {
  std::map<GenerationId, Mark> reached;
  while (!from.empty()) {
    const HistoryPoint next = from.back();
    from.pop_back();
    if (next.generation == point.generation && next.top >= point.top) return true;
    const auto [highest, is_first] = reached.try_emplace(next.generation, next.top);
    if (!is_first && highest->second >= next.top) continue;
    highest->second = next.top;
    for (auto [each, end] = by_later_.equal_range(next.generation); each != end; ++each) {
      const DescentLink& link = each->second;
      if (link.later.top <= next.top && (link.is_direct || descent == Descent::any))
        from.push_back(link.earlier);
    }
  }
  return false;
}

}  // namespace tidal::gateway
