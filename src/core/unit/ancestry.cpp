#include "core/unit/ancestry.hpp"

#include <algorithm>

namespace tidal {
namespace {

bool is_joined(const Ancestry& ancestry, std::size_t index) {
  return (ancestry.joined.value >> index & 1U) != 0;
}

void append(Ancestry& ancestry, HistoryPoint point, bool joins) {
  if (joins) ancestry.joined.value |= static_cast<std::uint8_t>(1U << ancestry.points.size());
  ancestry.points.push_back(point);
}

void erase(Ancestry& ancestry, GenerationId generation) {
  Ancestry rest{ancestry.forgotten_top};
  for (std::size_t index = 0; index < ancestry.points.size(); ++index) {
    const HistoryPoint point = ancestry.points[index];
    if (point.generation == generation) continue;
    append(rest, point, is_joined(ancestry, index));
    if (is_overridden(point.generation, ancestry)) override_last_ancestor(rest);
  }
  ancestry = rest;
}

// A gateway that is away, for however many cold starts, must still find the last one that it saw.
// If it was left out of that one's hold, it is owed a mark from before that generation's end.
void forget_an_ancestor(Ancestry& ancestry, const Seal& seal) {
  static_assert(limits::ancestors > limits::gateways);
  GatewaySet unmatched = seal.owed_to;
  const auto is_needed = [&](HistoryPoint point) {
    const GatewaySet before = unmatched;
    for (GatewayIndex gateway = 0; gateway < limits::gateways; ++gateway) {
      if (seal.owed[gateway] <= point.top) unmatched.erase(gateway);
    }
    return unmatched != before;
  };
  const HistoryPoint oldest = *std::ranges::find_if_not(ancestry.points, is_needed);
  ancestry.forgotten_top = std::max(ancestry.forgotten_top, oldest.top);
  erase(ancestry, oldest.generation);
}

void add(SetpointState& state, HistoryPoint point, bool joins) {
  if (descends_from(point, state.generation_id, state.ancestry)) return;
  erase(state.ancestry, point.generation);
  if (state.ancestry.points.full()) forget_an_ancestor(state.ancestry, state.seal);
  append(state.ancestry, point, joins);
}

}  // namespace

bool descends_from(HistoryPoint point, GenerationId generation, const Ancestry& ancestry) {
  return point.generation == GenerationId{} || point.generation == generation ||
         std::ranges::any_of(ancestry.points, [&](HistoryPoint each) {
           return each.generation == point.generation && each.top >= point.top;
         });
}

bool descends_directly_from(HistoryPoint point, GenerationId generation, const Ancestry& ancestry) {
  Ancestry own;
  for (std::size_t index = 0; index < ancestry.points.size(); ++index) {
    if (!is_joined(ancestry, index)) own.points.push_back(ancestry.points[index]);
  }
  return descends_from(point, generation, own);
}

bool has_forked_from(HistoryPoint point, GenerationId generation, const Ancestry& ancestry) {
  const bool is_named =
      std::ranges::count(ancestry.points, point.generation, &HistoryPoint::generation) > 0;
  return !descends_from(point, generation, ancestry) &&
         (is_named || point.top > ancestry.forgotten_top);
}

void add_ancestor(SetpointState& state, HistoryPoint point) { add(state, point, /*joins=*/false); }

void override_last_ancestor(Ancestry& ancestry) {
  ancestry.overridden |= static_cast<std::uint8_t>(1U << ancestry.points.size() >> 1U);
}

bool is_overridden(GenerationId generation, const Ancestry& ancestry) {
  const auto* const point =
      std::ranges::find(ancestry.points, generation, &HistoryPoint::generation);
  return point != ancestry.points.end() &&
         (ancestry.overridden >> (point - ancestry.points.begin()) & 1U) != 0;
}

void join_ancestor(SetpointState& state, HistoryPoint point) { add(state, point, /*joins=*/true); }

}  // namespace tidal
