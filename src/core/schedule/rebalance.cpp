// Seats without a host go to the least loaded one. A local search does the rest: it moves one seat,
// or exchanges the hosts of two, and keeps every change that does not raise the cost.
#include "core/schedule/rebalance.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <initializer_list>
#include <optional>
#include <utility>

#include "core/base/errors.hpp"

namespace tidal {
namespace {

constexpr UnitHosts no_hosts{no_host, no_host, no_host};

constexpr std::int64_t squared(std::int64_t count) { return count * count; }

// Compared in this order. A sum of squares is least when its terms are even.
struct Cost {
  std::int64_t load = 0;     // squares of each host's replicas
  std::int64_t leaders = 0;  // how far hosts are from leading a third of their units
  std::int64_t excess = 0;   // squares of the units that pairs share beyond `worst_pair`
  std::int64_t moves = 0;
  std::int64_t spread = 0;  // squares of the units that pairs share, and that wake together

  friend auto operator<=>(const Cost&, const Cost&) = default;
};

// The cost of the seats that have been counted.
class CostMeter {
 public:
  CostMeter(std::size_t hosts, int worst_pair)
      : worst_pair_(worst_pair), hosts_(hosts), shared_(hosts * hosts) {}

  // `others` is the unit without this seat.
  void count(NodeId index, HostId host, HostId previous, const UnitHosts& others, int change) {
    Host& counts = hosts_[host];
    add_terms(counts, phase_of(index.unit), -1);
    counts.replicas += change;
    counts.in_phase[phase_of(index.unit)] += change;
    if (index.index == 0) counts.leaders += change;
    add_terms(counts, phase_of(index.unit), +1);

    if (previous != no_host && previous != host) cost_.moves += change;
    for (const HostId other : others) {
      if (other == no_host) continue;
      int& shared = shared_[std::min(host, other) * hosts_.size() + std::max(host, other)];
      add_terms(shared, -1);
      shared += change;
      add_terms(shared, +1);
    }
  }

  [[nodiscard]] const Cost& cost() const { return cost_; }
  [[nodiscard]] int load(HostId host) const { return hosts_[host].replicas; }

 private:
  struct Host {
    int replicas = 0;
    int leaders = 0;
    std::array<int, phases> in_phase{};
  };

  void add_terms(const Host& host, std::size_t phase, std::int64_t sign) {
    const int off_a_third = std::abs(replicas_per_unit * host.leaders - host.replicas);
    cost_.load += sign * squared(host.replicas);
    cost_.leaders += sign * std::max(0, off_a_third - (replicas_per_unit - 1));
    cost_.spread += sign * squared(host.in_phase[phase]);
  }

  void add_terms(int shared, std::int64_t sign) {
    if (worst_pair_ > 0) cost_.excess += sign * squared(std::max(0, shared - worst_pair_));
    cost_.spread += sign * squared(shared);
  }

  int worst_pair_;
  std::vector<Host> hosts_;
  std::vector<int> shared_;
  Cost cost_;
};

class Search {
 public:
  Search(Placement before, const ArrayConfig& config, Random random)
      : zones_(number_zones(config.hosts)),
        active_(config.hosts_that_are(HostRole::active)),
        before_(std::move(before)),
        seats_on_(config.hosts.size()),
        meter_(config.hosts.size(), config.worst_pair),
        random_(random) {
    before_.resize(config.turbines, no_hosts);
    placement_ = before_;
    for (const TurbineId turbine : config.turbines_in_service()) {
      placement_[turbine] = no_hosts;
      for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
        seats_.push_back({turbine, index});
        const HostId host = before_[turbine][index];
        if (std::ranges::binary_search(active_, host)) put(seats_.back(), host);
      }
    }
    for (const NodeId index : seats_) {
      if (host_of(index) == no_host) put(index, first_choice_for(index));
      seats_on_[host_of(index)].push_back(index);
    }
  }

  // Until many tries in a row have gained nothing. Without `spread`, many more changes cost the
  // same, and those lead the search out of dead ends.
  void improve(bool with_spread) {
    with_spread_ = with_spread;
    const std::size_t patience = std::max<std::size_t>(100 * seats_.size(), 10'000);
    for (std::size_t idle = 0; idle < patience;) {
      const Cost before = cost();
      try_a_change();
      idle = cost() < before ? 0 : idle + 1;
    }
  }

  [[nodiscard]] const Placement& placement() const { return placement_; }

 private:
  struct Move {
    NodeId index;
    HostId from = 0;
    HostId to = 0;
  };

  void try_a_change() {
    const NodeId index = seats_[random_.below(seats_.size())];
    const HostId from = host_of(index);
    const HostId previous = previous_of(index);
    const bool may_return = previous != from && std::ranges::binary_search(active_, previous);
    const HostId to =
        may_return && random_.below(2) == 0 ? previous : active_[random_.below(active_.size())];
    if (to == from || keep_if_no_worse({{index, from, to}}) || seats_on_[to].empty()) return;
    const NodeId other = seats_on_[to][random_.below(seats_on_[to].size())];
    keep_if_no_worse({{index, from, to}, {other, to, from}});
  }

  bool keep_if_no_worse(std::initializer_list<Move> moves) {
    if (is_plainly_worse(moves)) return false;
    const Cost before = cost();
    for (const Move& move : moves) put(move.index, move.to);
    const auto is_sound = [&](const Move& move) { return fails_apart(move.index, move.to); };
    if (cost() > before || !std::ranges::all_of(moves, is_sound)) {
      for (const Move& move : moves) put(move.index, move.from);
      return false;
    }
    for (const Move& move : moves) {
      std::erase(seats_on_[move.from], move.index);
      seats_on_[move.to].push_back(move.index);
    }
    return true;
  }

  // Most tries are, and this saves counting them. An exchange leaves all loads as they were.
  [[nodiscard]] bool is_plainly_worse(std::initializer_list<Move> moves) const {
    if (moves.size() == 1) {
      const int difference = meter_.load(moves.begin()->from) - meter_.load(moves.begin()->to);
      if (difference != 1) return difference < 1;
    }
    int more_moves = 0;
    for (const auto& [index, from, to] : moves) {
      if (previous_of(index) == from) ++more_moves;
      if (previous_of(index) == to) --more_moves;
    }
    return more_moves > 0 && meter_.cost().leaders == 0 && meter_.cost().excess == 0;
  }

  // Its own zone comes first, as no other seat of the unit can have that.
  [[nodiscard]] HostId first_choice_for(NodeId index) const {
    const HostId previous = previous_of(index);
    const auto rank = [&](HostId host) {
      return std::pair{previous != no_host && zones_[previous] != zones_[host], meter_.load(host)};
    };
    std::optional<HostId> best;
    for (const HostId host : active_) {
      if (fails_apart(index, host) && (!best || rank(host) < rank(*best))) best = host;
    }
    if (best) return *best;
    throw InputError{
        fmt::format("no host is left for a replica of turbine {} that fails apart from the other "
                    "two: keep three or more hosts, and either no zones or three or more",
                    index.unit)};
  }

  // From the unit's other seats, whether they have moved yet or not.
  [[nodiscard]] bool fails_apart(NodeId index, HostId host) const {
    for (ReplicaIndex other = 0; other < replicas_per_unit; ++other) {
      if (other == index.index) continue;
      for (const HostId taken : {placement_[index.unit][other], before_[index.unit][other]}) {
        if (taken != no_host && zones_[taken] == zones_[host]) return false;
      }
    }
    return true;
  }

  void put(NodeId index, HostId host) {
    UnitHosts& unit = placement_[index.unit];
    const HostId left = std::exchange(unit[index.index], no_host);
    if (left != no_host) meter_.count(index, left, previous_of(index), unit, -1);
    meter_.count(index, host, previous_of(index), unit, +1);
    unit[index.index] = host;
  }

  [[nodiscard]] Cost cost() const {
    Cost cost = meter_.cost();
    if (!with_spread_) cost.spread = 0;
    return cost;
  }
  [[nodiscard]] HostId host_of(NodeId index) const { return placement_[index.unit][index.index]; }
  [[nodiscard]] HostId previous_of(NodeId index) const { return before_[index.unit][index.index]; }

  std::vector<HostId> zones_;
  std::vector<HostId> active_;  // sorted
  Placement before_;
  Placement placement_;
  std::vector<NodeId> seats_;  // of the units in service
  std::vector<std::vector<NodeId>> seats_on_;
  CostMeter meter_;
  Random random_;
  bool with_spread_ = false;
};

}  // namespace

Placement rebalance(const Placement& before, const ArrayConfig& config, Random random) {
  Search search{before, config, random};
  for (const bool with_spread : {false, true}) search.improve(with_spread);
  return search.placement();
}

}  // namespace tidal
