#include "lab/scenario/selection.hpp"

#include <numeric>
#include <utility>

namespace tidal::lab {
namespace {

using NodeKind = Selector::NodeKind;
using Pick = Selector::Pick;

bool share_numbers(NodeKind a, NodeKind b) {
  return a == b || (is_numbered_by_turbine(a) && is_numbered_by_turbine(b));
}

}  // namespace

Selection::Selection(const ArraySize& array, const Schedule& schedule, const Instances& all_parts,
                     Executor& executor, Random& random, TurbineId acknowledged)
    : array_(array),
      schedule_(schedule),
      all_parts_(all_parts),
      executor_(executor),
      random_(random),
      acknowledged_(acknowledged) {}

Instances Selection::resolve(std::span<const Selector> selectors) {
  drawn_for_earlier_lists_ = drawn_.size();
  for (const Selector& selector : selectors) {
    // A host that the list names by number is excluded from the draws.
    if (selector.pick == Pick::numbered && selector.kind == NodeKind::host)
      drawn_.push_back(selector);
  }
  for (const Selector& selector : selectors) {
    const bool is_role = selector.kind == NodeKind::leader || selector.kind == NodeKind::follower;
    if (is_role && selector.pick == Pick::all) {
      add_in_each_group(selector.kind);
      continue;
    }
    for (const std::uint16_t number : numbers_for(selector)) add(selector, number);
  }
  return as_set(std::exchange(selected_, {}));
}

std::vector<std::uint16_t> Selection::numbers_for(const Selector& selector) {
  switch (selector.kind == NodeKind::plant ? Pick::all : selector.pick) {
    case Pick::numbered: return {selector.number};
    case Pick::any: return {draw(selector.kind)};
    case Pick::acknowledged: return {acknowledged_};
    case Pick::all: break;
  }
  return all_of(selector.kind);
}

std::vector<std::uint16_t> Selection::all_of(NodeKind kind) const {
  const ArrayConfig& config = schedule_.config;
  const auto up_to = [](std::size_t count) {
    std::vector<std::uint16_t> numbers(count);
    std::iota(numbers.begin(), numbers.end(), 0);
    return numbers;
  };
  switch (kind) {
    case NodeKind::host: return up_to(config.hosts.size());
    case NodeKind::spare: return up_to(array_.spares);
    case NodeKind::zone: return up_to(array_.zones);
    case NodeKind::gateway: return up_to(array_.gateways);
    default: return config.turbines_in_service();
  }
}

// A random fault should hit something, so `any` skips a host that runs no replica.
bool Selection::is_out_of_use(HostId host) const {
  const ArrayConfig& config = schedule_.config;
  return config.hosts[host].role != HostRole::active &&
         std::ranges::none_of(config.turbines_in_service(), [&](TurbineId turbine) {
           return std::ranges::count(executor_.hosts_of_unit(turbine), host) > 0;
         });
}

std::uint16_t Selection::draw(NodeKind kind) {
  for (const Selector& earlier : std::span{drawn_}.first(drawn_for_earlier_lists_)) {
    if (earlier.kind != kind && share_numbers(earlier.kind, kind)) return earlier.number;
  }
  std::vector<std::uint16_t> left = all_of(kind);
  if (kind == NodeKind::host)
    std::erase_if(left, [this](HostId host) { return is_out_of_use(host); });
  for (const Selector& earlier : drawn_) {
    if (share_numbers(earlier.kind, kind) && left.size() > 1) std::erase(left, earlier.number);
  }
  drawn_.push_back({.kind = kind, .number = left[random_.below(left.size())]});
  return drawn_.back().number;
}

void Selection::add(const Selector& selector, std::uint16_t number) {
  const auto leader = [&] { return executor_.leader_of(number).value_or(0); };
  switch (selector.kind) {
    case NodeKind::host: return add_host(number);
    case NodeKind::spare: return add_host(array_.hosts + number);
    case NodeKind::zone:
      for (const HostId host : all_of(NodeKind::host)) {
        if (host % array_.zones == number) add_host(host);
      }
      return;
    case NodeKind::plant:
    case NodeKind::turbine: return selected_.push_back({NodeId::turbine(number)});
    case NodeKind::leader: return selected_.push_back(instance_of(number, leader()));
    case NodeKind::follower:
      return selected_.push_back(instance_of(number, leader() + 1 + random_.below(2)));
    case NodeKind::unit:
      for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
        selected_.push_back(instance_of(number, index));
      }
      return;
    case NodeKind::hosts_of: {
      const std::uint64_t first = random_.below(replicas_per_unit);
      for (std::uint64_t nth = first; nth < first + selector.count; ++nth) {
        add_host(instance_of(number, nth).host);
      }
      return;
    }
    case NodeKind::gateway: return selected_.push_back({NodeId::gateway(number)});
  }
}

// The units of a group may have different leaders, and a fault of each would take all three of its
// controllers. So this selects one: the controller that leads most of the units, or fewest.
void Selection::add_in_each_group(NodeKind role) {
  for (const Group& group : schedule_.groups()) {
    std::array<std::vector<TurbineId>, replicas_per_unit> led;  // by seat
    for (const TurbineId unit : group.units()) {
      led.at(executor_.leader_of(unit).value_or(0)).push_back(unit);
    }
    const auto count = [&](std::uint64_t seat) { return led.at(seat % replicas_per_unit).size(); };
    const auto* const busiest = std::ranges::max_element(led, {}, &std::vector<TurbineId>::size);
    auto seat = static_cast<std::uint64_t>(busiest - led.begin());
    if (role == NodeKind::follower) {
      const std::uint64_t drawn = random_.below(2);
      seat += count(seat + 2 - drawn) < count(seat + 1 + drawn) ? 2 - drawn : 1 + drawn;
    }
    const auto [replica, host] = instance_of(busiest->front(), seat);
    for (const TurbineId unit : group.units()) selected_.push_back({{unit, replica.index}, host});
  }
}

Instance Selection::instance_of(TurbineId turbine, std::uint64_t nth_replica) {
  const auto index = static_cast<ReplicaIndex>(nth_replica % replicas_per_unit);
  return {NodeId::replica(turbine, index), executor_.hosts_of_unit(turbine)[index]};
}

void Selection::add_host(HostId host) {
  std::ranges::copy_if(all_parts_, std::back_inserter(selected_),
                       [host](Instance instance) { return instance.host == host; });
}

}  // namespace tidal::lab
