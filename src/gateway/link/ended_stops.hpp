// A unit names only the last stop that an operator has lifted, and the last that it has had latched
// again. A gateway that was away for two would take the first for lost (watched_latch.hpp). So
// gateways keep each one that they see named, and give them to each other. Like links of descent,
// such facts never conflict, and one that is missing can only cause a needless stop.
#pragma once

#include <map>
#include <vector>

#include "core/wire/frames.hpp"
#include "gateway/link/descent_links.hpp"

namespace tidal::gateway {

struct EndedStop {
  StopId stop{};
  HistoryPoint by;  // a state that names it
};

// Of one unit.
class EndedStops {
 public:
  // A deciding replica's.
  void observe(const Report& report);
  // Those that it has observed, and that nobody had added.
  std::vector<EndedStop> take_new();
  void add(const EndedStop& end) { known_.emplace(end.stop, end.by); }

  // Only an end in the unit's own past counts, since old disks may have undone any other.
  [[nodiscard]] bool contains(StopId stop, const SealedState& state,
                              const DescentLinks& links) const;

 private:
  std::map<StopId, HistoryPoint> observed_;
  std::multimap<StopId, HistoryPoint> known_;
};

}  // namespace tidal::gateway
