// The graph is the union of two tours (Hamiltonian cycles) in random order, each of which gives a
// replica two peers. The first tour visits units, and links each replica of one unit to the replica
// with the same index in the next. Two units that have each lost a replica still have one of those
// three links, so the graph stays connected. The second tour visits replicas, and makes the graph
// an expander.
//
// Frames to random peers hardly pack, and on a few large hosts they would outnumber all other
// datagrams while clocks are cold. So there a tour finishes with one host before it goes on to the
// next. Its frames then stay off the network, and a host's faulty clocks mislead only each other.
// But then only units hold the hosts' clocks together: a clock follows the median of its four
// peers, and so ignores the one link by which a tour leaves its host.
#include "core/schedule/distant_peers.hpp"

#include <algorithm>

namespace tidal {
namespace {

static_assert(limits::distant_peers == 4, "each of the two tours gives a replica two peers");

// What a tour visits.
enum class TourStop : std::uint8_t { unit, replica };

class Tour {
 public:
  Tour(std::vector<UnitPlan>& units, TourStop stop, std::vector<NodeId>& stops)
      : units_(units),
        replicas_per_stop_(stop == TourStop::unit ? replicas_per_unit : 1),
        stops_(stops) {
    std::erase_if(stops_, [&](NodeId first) { return units[first.unit].retired; });
  }

  // The first call is a Fisher-Yates shuffle, written out because std::shuffle differs between
  // standard libraries. Later calls keep the order, so that each new stop breaks only one link.
  void add_units_from(std::size_t first, Random& random) {
    for (std::size_t unit = first; unit < units_.size(); ++unit) {
      for (ReplicaIndex index = 0; index < replicas_per_unit; index += replicas_per_stop_) {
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

  // Swaps stops until few have conflicts. In a small array some conflicts may remain.
  void reduce_conflicts(Random& random) {
    constexpr int sweeps = 8;  // a swap may spoil a stop that this sweep has already passed
    for (int sweep = 0; sweep < sweeps; ++sweep) {
      for (std::size_t here = 0; here < stops_.size(); ++here) {
        for (const std::size_t neighbour : {before(here), after(here)}) {
          if (conflicts_at(here) > 0) swap_if_better(neighbour, random.below(stops_.size()));
        }
      }
    }
  }

  void group_by_hosts() {
    std::ranges::stable_sort(stops_, {}, [this](NodeId first) {
      std::array<HostId, replicas_per_unit> hosts{};
      for (ReplicaIndex nth = 0; nth < replicas_per_stop_; ++nth) {
        hosts[nth] = units_[first.unit].replicas[first.index + nth].host;
      }
      return hosts;
    });
  }

  void link_neighbours() {
    for (std::size_t here = 0; here < stops_.size(); ++here) {
      for (ReplicaIndex nth = 0; nth < replicas_per_stop_; ++nth) {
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

  // A replica can mask one faulty clock, so it is a conflict if one host or unit supplies two of
  // its readings. A link that cannot be made at all is worse than any number of conflicts.
  [[nodiscard]] int conflicts_at(std::size_t stop, ReplicaIndex nth) const {
    constexpr int missing_link = 100;
    const NodeId self = node_at(stop, nth);
    auto peers = replica(self).distant_peers;
    int conflicts = 0;
    for (const NodeId next : {node_at(before(stop), nth), node_at(after(stop), nth)}) {
      const auto fails_with_next = [&](NodeId other) {
        return other.unit == next.unit || replica(other).host == replica(next).host;
      };
      if (!may_link(self, next)) conflicts += missing_link;
      if (fails_with_next(self)) ++conflicts;
      conflicts += static_cast<int>(std::count_if(peers.begin(), peers.end(), fails_with_next));
      peers.push_back(next);
    }
    return conflicts;
  }

  [[nodiscard]] int conflicts_at(std::size_t stop) const {
    int conflicts = 0;
    for (ReplicaIndex nth = 0; nth < replicas_per_stop_; ++nth)
      conflicts += conflicts_at(stop, nth);
    return conflicts;
  }

  [[nodiscard]] int conflicts_around(std::size_t stop) const {
    return conflicts_at(before(stop)) + conflicts_at(stop) + conflicts_at(after(stop));
  }

  void swap_if_better(std::size_t a, std::size_t b) {
    const int conflicts = conflicts_around(a) + conflicts_around(b);
    std::swap(stops_[a], stops_[b]);
    if (conflicts_around(a) + conflicts_around(b) >= conflicts) std::swap(stops_[a], stops_[b]);
  }

  std::vector<UnitPlan>& units_;
  ReplicaIndex replicas_per_stop_;
  std::vector<NodeId>& stops_;  // the first replica of each
};

// Whether one unit is wholly on hosts below `first_new`, and another wholly on the rest. A first
// placement mixes all hosts evenly, but a stage's new hosts take mostly its new turbines.
bool is_divided_at(std::size_t first_new, const std::vector<UnitPlan>& units) {
  const auto has_unit_on = [&](bool new_hosts) {
    return std::ranges::any_of(units, [&](const UnitPlan& unit) {
      return !unit.retired && std::ranges::all_of(unit.replicas, [&](const ReplicaPlan& replica) {
        return (replica.host >= first_new) == new_hosts;
      });
    });
  };
  return has_unit_on(false) && has_unit_on(true);
}

bool keeps_peers_on_own_host(const std::vector<UnitPlan>& units, const ArrayConfig& config) {
  // A site without stations keeps the links for which its stored keyrings have keys.
  if (config.turbines_per_station == 1) return false;
  return std::ranges::none_of(config.earlier_stages, [&](const EarlierStage& stage) {
    return is_divided_at(stage.roles.size(), units);
  });
}

}  // namespace

void DistantPeers::link(std::vector<UnitPlan>& units, const ArrayConfig& config, Random random) {
  const bool on_own_host = keeps_peers_on_own_host(units, config);
  for (UnitPlan& unit : units) {
    for (ReplicaPlan& replica : unit.replicas) replica.distant_peers.clear();
  }
  for (const TourStop stop : {TourStop::unit, TourStop::replica}) {
    Tour tour{units, stop, stop == TourStop::unit ? tour_of_units_ : tour_of_replicas_};
    tour.add_units_from(units_known_, random);
    if (on_own_host) {
      tour.group_by_hosts();
    } else {
      tour.reduce_conflicts(random);
    }
    tour.link_neighbours();
  }
  units_known_ = units.size();
}

}  // namespace tidal
