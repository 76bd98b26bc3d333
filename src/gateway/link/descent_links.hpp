// A unit remembers only its last few ancestors (core/unit/ancestry.hpp), so a gateway's very old
// entry would look like one from another branch. Gateways therefore keep what each cold start has
// shown of the unit's descent. Such facts never conflict, so any of them may come from any gateway,
// in any order. One that is missing can only cause a needless objection.
#pragma once

#include <map>
#include <vector>

#include "core/wire/ground_state.hpp"

namespace tidal::gateway {

// From the top of `later` on, its generation has taken in all that was saved up to `earlier`.
struct DescentLink {
  HistoryPoint later;
  HistoryPoint earlier;
  bool is_direct = false;  // as in descends_directly_from
};

enum class Descent : std::uint8_t { any, direct };

// Of one unit.
class DescentLinks {
 public:
  // False if it says nothing new.
  bool add(const DescentLink& link);

  // Like descends_from and descends_directly_from, but it also reaches past the ancestry.
  [[nodiscard]] bool has_passed(const SealedState& state, HistoryPoint point,
                                Descent descent = Descent::any) const;
  // By the links alone.
  [[nodiscard]] bool leads_to(HistoryPoint point, std::vector<HistoryPoint> from,
                              Descent descent) const;

 private:
  std::multimap<GenerationId, DescentLink> by_later_;
};

}  // namespace tidal::gateway
