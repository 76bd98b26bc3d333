// Each replica without a host goes to the least loaded one. A local search does the rest: it moves
// one replica, or exchanges the hosts of two, and keeps every change that does not raise the cost.
#include <fmt/format.h>

#include <algorithm>
#include <initializer_list>
#include <optional>
#include <utility>

#include "core/base/errors.hpp"
#include "core/schedule/placement.hpp"

namespace tidal {
namespace {

constexpr UnitHosts no_hosts{no_host, no_host, no_host};

constexpr std::int64_t squared(std::int64_t count) { return count * count; }

// Compared in this order. A sum of squares is least when its terms are even.
struct PlacementCost {
  std::int64_t load = 0;     // squares of each host's replicas
  std::int64_t leaders = 0;  // how far hosts are from leading a third of their units
  std::int64_t excess = 0;   // squares of the units that pairs share beyond `worst_pair`
  std::int64_t moves = 0;
  std::int64_t spread = 0;  // squares of the units that pairs share, and that wake together

  friend auto operator<=>(const PlacementCost&, const PlacementCost&) = default;
};

// Keeps the cost up to date as replicas are added and removed.
class CostMeter {
 public:
  // Leaders cost nothing while a host is less than `leader_step` from leading a third.
  CostMeter(std::size_t hosts, int worst_pair, int leader_step)
      : worst_pair_(worst_pair), leader_step_(leader_step), hosts_(hosts), shared_(hosts * hosts) {}

  // Adds a controller (`change` is its group's size) or removes it (minus that). `others` is its
  // group without it.
  void count(NodeId replica, HostId host, HostId previous, const UnitHosts& others, int change) {
    HostCounts& counts = hosts_[host];
    add_terms(counts, phase_of(replica.unit), -1);
    counts.replicas += change;
    counts.in_phase[phase_of(replica.unit)] += change;
    if (replica.index == 0) counts.leaders += change;
    add_terms(counts, phase_of(replica.unit), +1);

    if (previous != no_host && previous != host) cost_.moves += change;
    for (const HostId other : others) {
      if (other == no_host) continue;
      int& shared = shared_[std::min(host, other) * hosts_.size() + std::max(host, other)];
      add_terms(shared, -1);
      shared += change;
      add_terms(shared, +1);
    }
  }

  [[nodiscard]] const PlacementCost& cost() const { return cost_; }
  [[nodiscard]] int load(HostId host) const { return hosts_[host].replicas; }

 private:
  struct HostCounts {
    int replicas = 0;
    int leaders = 0;
    std::array<int, phases> in_phase{};
  };

  void add_terms(const HostCounts& host, std::size_t phase, std::int64_t sign) {
    const int off_a_third = std::abs(replicas_per_unit * host.leaders - host.replicas);
    cost_.load += sign * squared(host.replicas);
    cost_.leaders += sign * std::max(0, off_a_third - (replicas_per_unit * leader_step_ - 1));
    cost_.spread += sign * squared(host.in_phase[phase]);
  }

  void add_terms(int shared, std::int64_t sign) {
    if (worst_pair_ > 0) cost_.excess += sign * squared(std::max(0, shared - worst_pair_));
    cost_.spread += sign * squared(shared);
  }

  int worst_pair_;
  int leader_step_;
  std::vector<HostCounts> hosts_;
  std::vector<int> shared_;
  PlacementCost cost_;
};

int largest_in_service(const std::vector<Group>& groups) {
  int largest = 1;
  for (const Group& group : groups) {
    if (!group.units().empty()) largest = std::max<int>(largest, group.size);
  }
  return largest;
}

// Here a NodeId's `unit` is a group's place in `groups`.
class Rebalancer {
 public:
  // The search begins at `start`, and counts the moves from `before`.
  Rebalancer(Placement start, Placement before, const std::vector<Group>& groups,
             const ArrayConfig& config, Random random)
      : groups_(groups),
        largest_group_(largest_in_service(groups)),
        zones_(number_zones(config.hosts)),
        active_(config.hosts_that_are(HostRole::active)),
        before_(std::move(before)),
        replicas_on_(config.hosts.size()),
        meter_(config.hosts.size(), config.worst_pair, before_.empty() ? 1 : largest_group_),
        random_(random) {
    before_.resize(groups.size(), no_hosts);
    start.resize(groups.size(), no_hosts);
    placement_ = start;
    for (std::size_t nth = 0; nth < groups.size(); ++nth) {
      if (groups[nth].units().empty()) continue;
      placement_[nth] = no_hosts;
      for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
        replicas_.push_back({static_cast<TurbineId>(nth), index});
        const HostId host = start[nth][index];
        if (std::ranges::binary_search(active_, host)) put(replicas_.back(), host);
      }
    }
    for (const NodeId replica : replicas_) {
      if (host_of(replica) == no_host) put(replica, first_choice_for(replica));
      replicas_on_[host_of(replica)].push_back(replica);
    }
  }

  // Runs until many tries in a row have gained nothing. Without `spread`, many more changes have
  // equal cost, and those lead the search out of local minima.
  void improve(bool with_spread) {
    with_spread_ = with_spread;
    const std::size_t max_idle_tries = std::max<std::size_t>(100 * replicas_.size(), 10'000);
    for (std::size_t idle = 0; idle < max_idle_tries;) {
      const PlacementCost before = cost();
      try_a_change();
      idle = cost() < before ? 0 : idle + 1;
    }
  }

  [[nodiscard]] const Placement& placement() const { return placement_; }

  [[nodiscard]] bool is_balanced(const std::vector<HostConfig>& hosts) const {
    return std::ranges::all_of(active_, [&](HostId host) {
      return std::ranges::none_of(active_, [&](HostId other) {
        return meter_.load(other) > meter_.load(host) + largest_group_ &&
               hosts[other].zone == hosts[host].zone;
      });
    });
  }

 private:
  struct TrialMove {
    NodeId replica;
    HostId from = 0;
    HostId to = 0;
  };

  void try_a_change() {
    const NodeId replica = replicas_[random_.below(replicas_.size())];
    const HostId from = host_of(replica);
    const HostId previous = previous_of(replica);
    const bool may_return = previous != from && std::ranges::binary_search(active_, previous);
    const HostId to =
        may_return && random_.below(2) == 0 ? previous : active_[random_.below(active_.size())];
    if (to == from || keep_if_no_worse({{replica, from, to}}) || replicas_on_[to].empty()) return;
    const NodeId other = replicas_on_[to][random_.below(replicas_on_[to].size())];
    keep_if_no_worse({{replica, from, to}, {other, to, from}});
  }

  bool keep_if_no_worse(std::initializer_list<TrialMove> moves) {
    if (is_clearly_worse(moves)) return false;
    const PlacementCost before = cost();
    for (const TrialMove& move : moves) put(move.replica, move.to);
    const auto is_allowed = [&](const TrialMove& move) {
      return is_separate_zone(move.replica, move.to);
    };
    if (cost() > before || !std::ranges::all_of(moves, is_allowed)) {
      for (const TrialMove& move : moves) put(move.replica, move.from);
      return false;
    }
    for (const TrialMove& move : moves) {
      std::erase(replicas_on_[move.from], move.replica);
      replicas_on_[move.to].push_back(move.replica);
    }
    return true;
  }

  // A cheap test that rejects most tries without computing their cost. It also rejects moves that
  // would only improve a load that is even enough.
  [[nodiscard]] bool is_clearly_worse(std::initializer_list<TrialMove> moves) const {
    const TrialMove& first = *moves.begin();
    const int difference = meter_.load(first.from) - meter_.load(first.to);
    int shifted = 0;
    for (const TrialMove& move : moves) {
      shifted += (move.from == first.from ? 1 : -1) * size_of(move.replica);
    }
    const int gain = shifted * (difference - shifted);  // half the fall in the squares of the loads
    if (gain < 0) return true;
    if (gain > 0 && std::abs(difference) > largest_group_) return false;
    int more_moves = 0;
    for (const auto& [replica, from, to] : moves) {
      if (previous_of(replica) == from) ++more_moves;
      if (previous_of(replica) == to) --more_moves;
    }
    return more_moves > 0 && meter_.cost().leaders == 0 && meter_.cost().excess == 0;
  }

  // Prefers the replica's previous zone, since no other replica of the unit can be there.
  [[nodiscard]] HostId first_choice_for(NodeId replica) const {
    const HostId previous = previous_of(replica);
    const auto rank = [&](HostId host) {
      return std::pair{previous != no_host && zones_[previous] != zones_[host], meter_.load(host)};
    };
    std::optional<HostId> best;
    for (const HostId host : active_) {
      if (is_separate_zone(replica, host) && (!best || rank(host) < rank(*best))) best = host;
    }
    if (best) return *best;
    throw InputError{
        fmt::format("no host is left for a replica of turbine {} outside the fault domains of the "
                    "other two: keep three or more hosts, and either no zones or three or more",
                    groups_[replica.unit].first)};
  }

  // Whether `host` is in a different zone from the unit's other replicas, before and after they
  // move.
  [[nodiscard]] bool is_separate_zone(NodeId replica, HostId host) const {
    for (ReplicaIndex other = 0; other < replicas_per_unit; ++other) {
      if (other == replica.index) continue;
      for (const HostId taken : {placement_[replica.unit][other], before_[replica.unit][other]}) {
        if (taken != no_host && zones_[taken] == zones_[host]) return false;
      }
    }
    return true;
  }

  void put(NodeId replica, HostId host) {
    UnitHosts& unit = placement_[replica.unit];
    const HostId left = std::exchange(unit[replica.index], no_host);
    if (left != no_host) meter_.count(replica, left, previous_of(replica), unit, -size_of(replica));
    meter_.count(replica, host, previous_of(replica), unit, size_of(replica));
    unit[replica.index] = host;
  }

  [[nodiscard]] PlacementCost cost() const {
    PlacementCost cost = meter_.cost();
    if (!with_spread_) cost.spread = 0;
    return cost;
  }
  [[nodiscard]] int size_of(NodeId replica) const { return groups_[replica.unit].size; }
  [[nodiscard]] HostId host_of(NodeId replica) const {
    return placement_[replica.unit][replica.index];
  }
  [[nodiscard]] HostId previous_of(NodeId replica) const {
    return before_[replica.unit][replica.index];
  }

  const std::vector<Group>& groups_;
  int largest_group_;
  std::vector<HostId> zones_;
  std::vector<HostId> active_;  // sorted
  Placement before_;
  Placement placement_;
  std::vector<NodeId> replicas_;  // of the groups in service
  std::vector<std::vector<NodeId>> replicas_on_;
  CostMeter meter_;
  Random random_;
  bool with_spread_ = false;
};

// A search may end in a local minimum, which `verify` would refuse.
Placement search_from(const Placement& start, const Placement& before,
                      const std::vector<Group>& groups, const ArrayConfig& config, Random random) {
  constexpr std::uint64_t most_retries = 32;
  for (std::uint64_t retries = 0;; ++retries) {
    Rebalancer search{start, before, groups, config,
                      retries == 0 ? random : random.stream(retries)};
    for (const bool with_spread : {false, true}) search.improve(with_spread);
    if (search.is_balanced(config.hosts) || retries == most_retries) return search.placement();
  }
}

}  // namespace

Placement rebalance(const Placement& before, const std::vector<Group>& groups,
                    const ArrayConfig& config, Random random) {
  return search_from(before, before, groups, config, random);
}

Placement balance_by_size(const Placement& first, const std::vector<Group>& groups,
                          const ArrayConfig& config, Random random) {
  return search_from(first, {}, groups, config, random);
}

}  // namespace tidal
