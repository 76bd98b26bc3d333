#include "lab/scenario/links.hpp"

#include <algorithm>

namespace tidal::lab {
namespace {

// The chance that at least one of two independent things happens.
double either_percent(double a, double b) { return std::max({a, b, a + b - a * b / 100}); }

Impairment in_series(const Impairment& a, const Impairment& b) {
  return {.loss_percent = either_percent(a.loss_percent, b.loss_percent),
          .delay = a.delay + b.delay,
          .jitter = a.jitter + b.jitter,
          .duplicate_percent = either_percent(a.duplicate_percent, b.duplicate_percent),
          .reorder_percent = either_percent(a.reorder_percent, b.reorder_percent)};
}

bool covers(const LinkRule& rule, Instance from, Instance to) {
  return (contains(rule.target, from) && contains(rule.others, to)) ||
         (!rule.one_way && contains(rule.target, to) && contains(rule.others, from));
}

}  // namespace

Instances at_fault(const LinkRule& rule, const std::function<UnitHosts(TurbineId)>& holders_of) {
  Instances charged;
  for (const Instance instance : rule.target) {
    const NodeId node = instance.node;
    Instances lost{instance};
    if (node.is_turbine()) {
      lost = in_unit(rule.others, node.unit);
      std::erase(lost, instance);
      const UnitHosts holders = holders_of(node.unit);
      const auto holds = [&](Instance each) { return holders[each.node.index] == each.host; };
      if (std::ranges::count_if(lost, holds) == replicas_per_unit) lost = {instance};
    }
    charged.insert(charged.end(), lost.begin(), lost.end());
  }
  return charged;
}

bool silences(const LinkRule& rule, Instance replica, const Instances& everyone) {
  const NodeId node = replica.node;
  if (!rule.impairment.is_cut() || !node.is_replica() || !contains(rule.target, replica)) {
    return false;
  }
  return std::ranges::all_of(in_unit(everyone, node.unit), [&](Instance peer) {
    return peer.node == node || contains(rule.others, peer) ||
           (peer.node.is_replica() && contains(rule.target, peer));
  });
}

void LinkTable::add(LinkRule rule) { rules_.push_back(std::move(rule)); }

void LinkTable::remove(std::uint64_t id) {
  std::erase_if(rules_, [id](const LinkRule& rule) { return rule.id == id; });
}

Impairment LinkTable::between(Instance from, Instance to) const {
  Impairment total;
  for (const LinkRule& rule : rules_) {
    if (covers(rule, from, to)) total = in_series(total, rule.impairment);
  }
  return total;
}

}  // namespace tidal::lab
