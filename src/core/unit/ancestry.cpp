#include "core/unit/ancestry.hpp"

#include <algorithm>

namespace tidal {
namespace {

// A gateway that is away, for however many cold starts, must still find the last one that it saw.
void forget_an_ancestor(Ancestry& ancestry, const Seal& seal) {
  static_assert(limits::ancestors > limits::gateways);
  GatewaySet unmatched = seal.owed_to;
  const auto is_needed = [&](HistoryPoint point) {
    const GatewaySet before = unmatched;
    for (GatewayIndex gateway = 0; gateway < limits::gateways; ++gateway) {
      if (seal.owed[gateway] == point.top) unmatched.erase(gateway);
    }
    return unmatched != before;
  };
  const HistoryPoint oldest = *std::ranges::find_if_not(ancestry.points, is_needed);
  ancestry.forgotten_top = std::max(ancestry.forgotten_top, oldest.top);
  ancestry.points.erase_if([&](HistoryPoint each) { return each == oldest; });
}

}  // namespace

bool descends_from(HistoryPoint point, GenerationId generation, const Ancestry& ancestry) {
  return point.generation == GenerationId{} || point.generation == generation ||
         std::ranges::any_of(ancestry.points, [&](HistoryPoint each) {
           return each.generation == point.generation && each.top >= point.top;
         });
}

bool has_forked_from(HistoryPoint point, GenerationId generation, const Ancestry& ancestry) {
  const bool is_named =
      std::ranges::count(ancestry.points, point.generation, &HistoryPoint::generation) > 0;
  return !descends_from(point, generation, ancestry) &&
         (is_named || point.top > ancestry.forgotten_top);
}

void add_ancestor(SetpointState& state, HistoryPoint point) {
  if (descends_from(point, state.generation_id, state.ancestry)) return;
  auto& points = state.ancestry.points;
  points.erase_if([&](HistoryPoint each) { return each.generation == point.generation; });
  if (points.full()) forget_an_ancestor(state.ancestry, state.seal);
  points.push_back(point);
}

}  // namespace tidal
