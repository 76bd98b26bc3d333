#include "lab/scenario/selection.hpp"

#include <numeric>
#include <utility>

namespace tidal::lab {
namespace {

using Kind = Selector::Kind;
using Pick = Selector::Pick;

bool share_numbers(Kind a, Kind b) {
  return a == b || (is_numbered_by_turbine(a) && is_numbered_by_turbine(b));
}

}  // namespace

Selection::Selection(const ArraySize& array, const Schedule& schedule, Random& random,
                     LeaderOf leader_of, TurbineId acknowledged)
    : array_(array),
      schedule_(schedule),
      random_(random),
      leader_of_(std::move(leader_of)),
      acknowledged_(acknowledged) {}

Nodes Selection::resolve(std::span<const Selector> selectors) {
  drawn_for_earlier_lists_ = drawn_.size();
  for (const Selector& selector : selectors) {
    // What the list names by number is not drawn as well.
    if (selector.pick == Pick::numbered && selector.kind == Kind::host) drawn_.push_back(selector);
  }
  for (const Selector& selector : selectors) {
    for (const std::uint16_t number : numbers_for(selector)) add(selector, number);
  }
  return as_set(std::exchange(nodes_, {}));
}

std::vector<std::uint16_t> Selection::numbers_for(const Selector& selector) {
  switch (selector.kind == Kind::plant ? Pick::all : selector.pick) {
    case Pick::numbered: return {selector.number};
    case Pick::any: return {draw(selector.kind)};
    case Pick::acknowledged: return {acknowledged_};
    case Pick::all: break;
  }
  std::vector<std::uint16_t> all(population(selector.kind, array_));
  std::iota(all.begin(), all.end(), 0);
  return all;
}

std::uint16_t Selection::draw(Kind kind) {
  for (const Selector& earlier : std::span{drawn_}.first(drawn_for_earlier_lists_)) {
    if (earlier.kind != kind && share_numbers(earlier.kind, kind)) return earlier.number;
  }
  std::vector<std::uint16_t> left = numbers_for({.kind = kind, .pick = Pick::all});
  for (const Selector& earlier : drawn_) {
    if (share_numbers(earlier.kind, kind) && left.size() > 1) std::erase(left, earlier.number);
  }
  drawn_.push_back({.kind = kind, .number = left[random_.below(left.size())]});
  return drawn_.back().number;
}

void Selection::add(const Selector& selector, std::uint16_t number) {
  const auto seat = [](std::uint64_t nth) { return static_cast<Seat>(nth % replicas_per_unit); };
  switch (selector.kind) {
    case Kind::host: return add_host(number);
    case Kind::zone:
      for (std::size_t host = number; host < array_.hosts; host += array_.zones) add_host(host);
      return;
    case Kind::plant:
    case Kind::turbine: return nodes_.push_back(NodeId::turbine(number));
    case Kind::leader: return nodes_.push_back(NodeId::replica(number, leader_of_(number)));
    case Kind::follower:
      return nodes_.push_back(
          NodeId::replica(number, seat(leader_of_(number) + 1 + random_.below(2))));
    case Kind::unit:
      for (Seat place = 0; place < replicas_per_unit; ++place) {
        nodes_.push_back(NodeId::replica(number, place));
      }
      return;
    case Kind::hosts_of: {
      const std::uint64_t first = random_.below(replicas_per_unit);
      for (std::uint64_t nth = first; nth < first + selector.count; ++nth) {
        add_host(schedule_.units[number].replicas.at(seat(nth)).host);
      }
      return;
    }
    case Kind::gateway: return nodes_.push_back(NodeId::gateway(number));
  }
}

void Selection::add_host(std::size_t host) {
  for (TurbineId turbine = 0; turbine < array_.turbines; ++turbine) {
    for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
      if (schedule_.units[turbine].replicas.at(seat).host == host) {
        nodes_.push_back(NodeId::replica(turbine, seat));
      }
    }
  }
}

}  // namespace tidal::lab
