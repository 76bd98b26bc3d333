// The first placement starts round-robin, which is valid and even, but makes the same hosts share
// unit after unit. A local search then swaps hosts between units, which keeps the placement valid
// and even, until no pair of hosts shares more units than the lower bound `fewest_shared`.
#include "core/schedule/placement.hpp"

#include <algorithm>
#include <map>
#include <numeric>

#include "core/base/errors.hpp"

namespace tidal {
namespace {

// The number of replicas on each host: as even as possible, given that a zone holds at most one
// replica of each unit.
std::vector<std::size_t> even_load(std::size_t units, const std::vector<HostId>& zones) {
  std::vector<std::size_t> host_load(zones.size());
  std::vector<std::size_t> zone_load(zones.size());
  for (std::size_t left = units * replicas_per_unit; left > 0;) {
    const std::size_t left_before = left;
    for (std::size_t host = 0; host < zones.size() && left > 0; ++host) {
      if (zone_load[zones[host]] == units) continue;
      ++zone_load[zones[host]];
      ++host_load[host];
      --left;
    }
    if (left == left_before) {
      throw InputError{
          "a unit's three replicas must be in different fault domains: give three or more hosts, "
          "and "
          "either no zones or three or more"};
    }
  }
  return host_load;
}

// Zone by zone, each host takes the next few units, going round the array three times. No zone goes
// all the way round, so none gets a unit twice. Consecutive units differ in phase.
Placement round_robin(std::size_t units, const std::vector<HostId>& zones,
                      const std::vector<std::size_t>& load) {
  std::vector<HostId> hosts(zones.size());
  std::iota(hosts.begin(), hosts.end(), HostId{0});
  std::stable_sort(hosts.begin(), hosts.end(),
                   [&](HostId a, HostId b) { return zones[a] < zones[b]; });
  Placement placement(units);
  std::size_t placed = 0;
  for (const HostId host : hosts) {
    for (const std::size_t end = placed + load[host]; placed < end; ++placed) {
      placement[placed % units][placed / units] = host;
    }
  }
  return placement;
}

// Each replica shares its unit with two hosts in other zones, so by the pigeonhole principle some
// pair of hosts shares at least this many units.
int fewest_shared(const std::vector<HostId>& zones, const std::vector<std::size_t>& load) {
  std::size_t fewest = 0;
  for (std::size_t host = 0; host < zones.size(); ++host) {
    const std::size_t partners = zones.size() - std::count(zones.begin(), zones.end(), zones[host]);
    fewest = std::max(fewest, (2 * load[host] + partners - 1) / partners);
  }
  return static_cast<int>(fewest);
}

// How many units each pair of hosts shares, and how far that is over the goal.
class SharedUnits {
 public:
  SharedUnits(std::size_t hosts, int goal) : hosts_(hosts), goal_(goal), shared_(hosts * hosts) {}

  void count(const UnitHosts& unit, int change) {
    for (const std::size_t pair : pairs_of(unit)) {
      excess_ -= penalty(pair);
      shared_[pair] += change;
      excess_ += penalty(pair);
    }
  }

  [[nodiscard]] std::int64_t excess() const { return excess_; }

  [[nodiscard]] bool exceeds_goal(const UnitHosts& unit) const {
    const auto pairs = pairs_of(unit);
    return std::any_of(pairs.begin(), pairs.end(), [&](auto pair) { return penalty(pair) > 0; });
  }

 private:
  [[nodiscard]] std::array<std::size_t, 3> pairs_of(const UnitHosts& unit) const {
    const auto pair = [&](HostId a, HostId b) { return std::min(a, b) * hosts_ + std::max(a, b); };
    return {pair(unit[0], unit[1]), pair(unit[0], unit[2]), pair(unit[1], unit[2])};
  }

  // Squared, so that the worst pairs are improved first.
  [[nodiscard]] std::int64_t penalty(std::size_t pair) const {
    const std::int64_t over = std::max(0, shared_[pair] - goal_);
    return over * over;
  }

  std::size_t hosts_;
  int goal_;
  std::vector<int> shared_;
  std::int64_t excess_ = 0;
};

class SwapSearch {
 public:
  SwapSearch(Placement placement, std::vector<HostId> zones, int goal, Random random)
      : placement_(std::move(placement)),
        zones_(std::move(zones)),
        sharing_(zones_.size(), goal),
        random_(random) {
    for (const UnitHosts& unit : placement_) sharing_.count(unit, +1);
  }

  // Units that exceed the goal swap hosts with units a multiple of `stride` away, until that stops
  // helping.
  void swap_until_settled(std::size_t stride) {
    constexpr int max_idle_rounds = 100;  // the goal cannot always be met
    for (int idle = 0; idle < max_idle_rounds && sharing_.excess() > 0;) {
      const std::int64_t before = sharing_.excess();
      for (std::size_t unit = 0; unit < placement_.size(); ++unit) {
        if (!sharing_.exceeds_goal(placement_[unit])) continue;
        const std::size_t first = unit % stride;
        const std::size_t candidates = (placement_.size() - first + stride - 1) / stride;
        try_swap(unit, first + stride * random_.below(candidates));
      }
      idle = sharing_.excess() < before ? 0 : idle + 1;
    }
  }

  [[nodiscard]] const Placement& placement() const { return placement_; }

 private:
  void try_swap(std::size_t first, std::size_t second) {
    const UnitHosts first_before = placement_[first];
    const UnitHosts second_before = placement_[second];
    UnitHosts first_after = first_before;
    UnitHosts second_after = second_before;
    const std::size_t first_index = random_.below(replicas_per_unit);
    const std::size_t second_index = random_.below(replicas_per_unit);
    std::swap(first_after[first_index], second_after[second_index]);
    if (first == second || !is_in_three_zones(first_after) || !is_in_three_zones(second_after))
      return;

    const std::int64_t before = sharing_.excess();
    move(first, first_after);
    move(second, second_after);
    // A swap that gains nothing may open the way to one that does. So it is kept too, unless it
    // would upset the even spread of a host's replicas over the phases.
    const bool keeps_phases = phase_of(first) == phase_of(second);
    if (sharing_.excess() < before || (sharing_.excess() == before && keeps_phases)) return;
    move(first, first_before);
    move(second, second_before);
  }

  void move(std::size_t unit, const UnitHosts& hosts) {
    sharing_.count(placement_[unit], -1);
    placement_[unit] = hosts;
    sharing_.count(hosts, +1);
  }

  [[nodiscard]] bool is_in_three_zones(const UnitHosts& unit) const {
    return zones_[unit[0]] != zones_[unit[1]] && zones_[unit[0]] != zones_[unit[2]] &&
           zones_[unit[1]] != zones_[unit[2]];
  }

  Placement placement_;
  std::vector<HostId> zones_;
  SharedUnits sharing_;
  Random random_;
};

}  // namespace

std::vector<HostId> number_zones(const std::vector<HostConfig>& hosts) {
  std::map<std::string_view, HostId> first_host_in;
  std::vector<HostId> zones;
  for (const HostConfig& host : hosts) {
    const auto self = static_cast<HostId>(zones.size());
    zones.push_back(host.zone.empty() ? self
                                      : first_host_in.try_emplace(host.zone, self).first->second);
  }
  return zones;
}

Placement place_groups(std::size_t groups, const std::vector<HostConfig>& hosts, Random random) {
  const std::vector<HostId> zones = number_zones(hosts);
  const std::vector<std::size_t> load = even_load(groups, zones);
  SwapSearch search{round_robin(groups, zones, load), zones, fewest_shared(zones, load), random};
  search.swap_until_settled(phases);
  search.swap_until_settled(1);  // small arrays have too few units in each phase
  return search.placement();
}

}  // namespace tidal
