// First deal the replicas out in a way that is plainly legal and even, but makes the same hosts
// share unit after unit. Then let units trade hosts, which keeps the placement legal and even,
// until no pair of hosts shares more units than `fewest_shared` shows to be unavoidable.
#include "core/schedule/placement.hpp"

#include <algorithm>
#include <map>
#include <numeric>

#include "core/base/errors.hpp"

namespace tidal {
namespace {

// Replicas per host: as even as can be, given that a zone holds at most one of each unit.
std::vector<std::size_t> share_load(std::size_t units, const std::vector<HostId>& zones) {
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
          "a unit's three replicas must fail apart: give three or more hosts, and "
          "either no zones or three or more"};
    }
  }
  return host_load;
}

// Zone by zone, each host takes the next few units, going round the array three times. No zone
// goes all the way round, so none meets a unit twice; and consecutive units differ in phase.
Placement deal(std::size_t units, const std::vector<HostId>& zones,
               const std::vector<std::size_t>& load) {
  std::vector<HostId> hosts(zones.size());
  std::iota(hosts.begin(), hosts.end(), HostId{0});
  std::stable_sort(hosts.begin(), hosts.end(),
                   [&](HostId a, HostId b) { return zones[a] < zones[b]; });
  Placement placement(units);
  std::size_t dealt = 0;
  for (const HostId host : hosts) {
    for (const std::size_t end = dealt + load[host]; dealt < end; ++dealt) {
      placement[dealt % units][dealt / units] = host;
    }
  }
  return placement;
}

// Each replica has two partners, in other zones, so some pair must share at least this many units.
int fewest_shared(const std::vector<HostId>& zones, const std::vector<std::size_t>& load) {
  std::size_t fewest = 0;
  for (std::size_t host = 0; host < zones.size(); ++host) {
    const std::size_t partners = zones.size() - std::count(zones.begin(), zones.end(), zones[host]);
    fewest = std::max(fewest, (2 * load[host] + partners - 1) / partners);
  }
  return static_cast<int>(fewest);
}

// How many units each pair of hosts shares, and how far that is over the goal.
class Sharing {
 public:
  Sharing(std::size_t hosts, int goal) : hosts_(hosts), goal_(goal), shared_(hosts * hosts) {}

  void count(const UnitHosts& unit, int change) {
    for (const std::size_t pair : pairs_of(unit)) {
      excess_ -= penalty(pair);
      shared_[pair] += change;
      excess_ += penalty(pair);
    }
  }

  [[nodiscard]] std::int64_t excess() const { return excess_; }

  [[nodiscard]] bool is_crowded(const UnitHosts& unit) const {
    const auto pairs = pairs_of(unit);
    return std::any_of(pairs.begin(), pairs.end(), [&](auto pair) { return penalty(pair) > 0; });
  }

 private:
  [[nodiscard]] std::array<std::size_t, 3> pairs_of(const UnitHosts& unit) const {
    const auto pair = [&](HostId a, HostId b) { return std::min(a, b) * hosts_ + std::max(a, b); };
    return {pair(unit[0], unit[1]), pair(unit[0], unit[2]), pair(unit[1], unit[2])};
  }

  // Squared, so that the worst pairs are mended first.
  [[nodiscard]] std::int64_t penalty(std::size_t pair) const {
    const std::int64_t over = std::max(0, shared_[pair] - goal_);
    return over * over;
  }

  std::size_t hosts_;
  int goal_;
  std::vector<int> shared_;
  std::int64_t excess_ = 0;
};

class Market {
 public:
  Market(Placement placement, std::vector<HostId> zones, int goal, Random random)
      : placement_(std::move(placement)),
        zones_(std::move(zones)),
        sharing_(zones_.size(), goal),
        random_(random) {
    for (const UnitHosts& unit : placement_) sharing_.count(unit, +1);
  }

  // Crowded units trade with units a multiple of `stride` away, until that stops helping.
  void trade_until_settled(std::size_t stride) {
    constexpr int patience = 100;  // rounds; the goal cannot always be met
    for (int idle = 0; idle < patience && sharing_.excess() > 0;) {
      const std::int64_t before = sharing_.excess();
      for (std::size_t unit = 0; unit < placement_.size(); ++unit) {
        if (!sharing_.is_crowded(placement_[unit])) continue;
        const std::size_t first = unit % stride;
        const std::size_t candidates = (placement_.size() - first + stride - 1) / stride;
        offer_trade(unit, first + stride * random_.below(candidates));
      }
      idle = sharing_.excess() < before ? 0 : idle + 1;
    }
  }

  [[nodiscard]] const Placement& placement() const { return placement_; }

 private:
  void offer_trade(std::size_t buyer, std::size_t seller) {
    const UnitHosts buyer_had = placement_[buyer];
    const UnitHosts seller_had = placement_[seller];
    UnitHosts buyer_gets = buyer_had;
    UnitHosts seller_gets = seller_had;
    const std::size_t given = random_.below(replicas_per_unit);
    const std::size_t taken = random_.below(replicas_per_unit);
    std::swap(buyer_gets[given], seller_gets[taken]);
    if (buyer == seller || !fails_apart(buyer_gets) || !fails_apart(seller_gets)) return;

    const std::int64_t before = sharing_.excess();
    move(buyer, buyer_gets);
    move(seller, seller_gets);
    // A trade that gains nothing may open the way to one that does, so it is kept too, unless
    // it would upset the even spread of a host's replicas over the phases.
    const bool keeps_phases = phase_of(buyer) == phase_of(seller);
    if (sharing_.excess() < before || (sharing_.excess() == before && keeps_phases)) return;
    move(buyer, buyer_had);
    move(seller, seller_had);
  }

  void move(std::size_t unit, const UnitHosts& hosts) {
    sharing_.count(placement_[unit], -1);
    placement_[unit] = hosts;
    sharing_.count(hosts, +1);
  }

  [[nodiscard]] bool fails_apart(const UnitHosts& unit) const {
    return zones_[unit[0]] != zones_[unit[1]] && zones_[unit[0]] != zones_[unit[2]] &&
           zones_[unit[1]] != zones_[unit[2]];
  }

  Placement placement_;
  std::vector<HostId> zones_;
  Sharing sharing_;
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

Placement place_units(const ArrayConfig& config, Random random) {
  const std::vector<HostId> zones = number_zones(config.hosts);
  const std::vector<std::size_t> load = share_load(config.turbines, zones);
  Market market{deal(config.turbines, zones, load), zones, fewest_shared(zones, load), random};
  market.trade_until_settled(phases);
  market.trade_until_settled(1);  // small arrays have too few units in each phase
  return market.placement();
}

}  // namespace tidal
