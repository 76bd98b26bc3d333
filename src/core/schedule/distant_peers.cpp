// The graph is the union of two tours in random order, each of which gives a replica two peers. The
// first goes through units, and links every seat of one to the same seat of the next. Two units
// that have each lost a replica still have one of those three links, so the graph stays connected.
// The second goes through replicas, and makes the graph an expander.
#include "core/schedule/distant_peers.hpp"

#include <algorithm>

namespace tidal {
namespace {

static_assert(limits::distant_peers == 4, "each of the two tours gives a replica two peers");

// What a tour visits.
enum class Stop : std::uint8_t { unit, replica };

class Tour {
 public:
  Tour(std::vector<UnitPlan>& units, Stop stop, std::vector<NodeId>& stops)
      : units_(units), seats_per_stop_(stop == Stop::unit ? replicas_per_unit : 1), stops_(stops) {
    std::erase_if(stops_, [&](NodeId first) { return units[first.unit].retired; });
  }

  // Not std::shuffle, whose draws differ between standard libraries. A tour that is in use keeps
  // its order, so that each new stop breaks only one of its links.
  void add_units_from(std::size_t first, Random& random) {
    for (std::size_t unit = first; unit < units_.size(); ++unit) {
      for (ReplicaIndex index = 0; index < replicas_per_unit; index += seats_per_stop_) {
        stops_.push_back(NodeId::replica(static_cast<TurbineId>(unit), index));
        const auto place =
            stops_.begin() + static_cast<std::ptrdiff_t>(random.below(stops_.size()));
        if (first == 0) {
          std::swap(stops_.back(), *place);
        } else {
          std::rotate(place, stops_.end() - 1, stops_.end());
        }
      }
    }
  }

  // Swaps stops around until few have flaws. In a small array some may remain.
  void untangle(Random& random) {
    constexpr int sweeps = 8;  // mending one stop may spoil another that was already passed
    for (int sweep = 0; sweep < sweeps; ++sweep) {
      for (std::size_t here = 0; here < stops_.size(); ++here) {
        for (const std::size_t neighbour : {before(here), after(here)}) {
          if (flaws_at(here) > 0) swap_if_better(neighbour, random.below(stops_.size()));
        }
      }
    }
  }

  void link_neighbours() {
    for (std::size_t here = 0; here < stops_.size(); ++here) {
      for (ReplicaIndex nth = 0; nth < seats_per_stop_; ++nth) {
        const NodeId a = node_at(here, nth);
        const NodeId b = node_at(after(here), nth);
        if (!may_link(a, b)) continue;  // their units are connected without it
        replica(a).distant_peers.push_back(b);
        replica(b).distant_peers.push_back(a);
      }
    }
  }

 private:
  [[nodiscard]] std::size_t after(std::size_t stop) const { return (stop + 1) % stops_.size(); }
  [[nodiscard]] std::size_t before(std::size_t stop) const {
    return (stop == 0 ? stops_.size() : stop) - 1;
  }
  [[nodiscard]] NodeId node_at(std::size_t stop, ReplicaIndex nth) const {
    return NodeId::replica(stops_[stop].unit, static_cast<ReplicaIndex>(stops_[stop].index + nth));
  }
  [[nodiscard]] ReplicaPlan& replica(NodeId id) const { return units_[id.unit].replicas[id.index]; }

  [[nodiscard]] bool may_link(NodeId a, NodeId b) const {
    const auto& peers = replica(a).distant_peers;
    return a.unit != b.unit && std::find(peers.begin(), peers.end(), b) == peers.end();
  }

  // A replica's average masks one bad clock, so no host or unit should supply two of its readings.
  // A link that cannot be made at all is worse than any number of those.
  [[nodiscard]] int flaws_at(std::size_t stop, ReplicaIndex nth) const {
    constexpr int missing_link = 100;
    const NodeId self = node_at(stop, nth);
    auto peers = replica(self).distant_peers;
    int flaws = 0;
    for (const NodeId next : {node_at(before(stop), nth), node_at(after(stop), nth)}) {
      const auto fails_with_next = [&](NodeId other) {
        return other.unit == next.unit || replica(other).host == replica(next).host;
      };
      if (!may_link(self, next)) flaws += missing_link;
      if (fails_with_next(self)) ++flaws;
      flaws += static_cast<int>(std::count_if(peers.begin(), peers.end(), fails_with_next));
      peers.push_back(next);
    }
    return flaws;
  }

  [[nodiscard]] int flaws_at(std::size_t stop) const {
    int flaws = 0;
    for (ReplicaIndex nth = 0; nth < seats_per_stop_; ++nth) flaws += flaws_at(stop, nth);
    return flaws;
  }

  [[nodiscard]] int flaws_around(std::size_t stop) const {
    return flaws_at(before(stop)) + flaws_at(stop) + flaws_at(after(stop));
  }

  void swap_if_better(std::size_t a, std::size_t b) {
    const int flaws = flaws_around(a) + flaws_around(b);
    std::swap(stops_[a], stops_[b]);
    if (flaws_around(a) + flaws_around(b) >= flaws) std::swap(stops_[a], stops_[b]);
  }

  std::vector<UnitPlan>& units_;
  ReplicaIndex seats_per_stop_;
  std::vector<NodeId>& stops_;  // the first replica of each
};

}  // namespace

void DistantPeers::link(std::vector<UnitPlan>& units, Random random) {
  for (UnitPlan& unit : units) {
    for (ReplicaPlan& replica : unit.replicas) replica.distant_peers.clear();
  }
  for (const Stop stop : {Stop::unit, Stop::replica}) {
    Tour tour{units, stop, stop == Stop::unit ? tour_of_units_ : tour_of_replicas_};
    tour.add_units_from(units_known_, random);
    tour.untangle(random);
    tour.link_neighbours();
  }
  units_known_ = units.size();
}

}  // namespace tidal
