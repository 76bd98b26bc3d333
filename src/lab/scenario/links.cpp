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

bool covers(const LinkRule& rule, NodeId from, NodeId to) {
  return (contains(rule.target, from) && contains(rule.others, to)) ||
         (!rule.one_way && contains(rule.target, to) && contains(rule.others, from));
}

}  // namespace

Nodes at_fault(const LinkRule& rule) {
  Nodes charged;
  for (const NodeId node : rule.target) {
    Nodes lost;
    for (Seat seat = 0; node.is_turbine() && seat < replicas_per_unit; ++seat) {
      if (contains(rule.others, {node.unit, seat})) lost.push_back({node.unit, seat});
    }
    if (!node.is_turbine() || lost.size() == replicas_per_unit) lost = {node};
    charged.insert(charged.end(), lost.begin(), lost.end());
  }
  return charged;
}

bool silences(const LinkRule& rule, NodeId node) {
  if (!rule.impairment.is_cut() || !node.is_replica() || !contains(rule.target, node)) return false;
  for (Seat seat = 0; seat <= turbine_seat; ++seat) {
    const NodeId peer{node.unit, seat};
    if (!contains(rule.others, peer) && !(peer.is_replica() && contains(rule.target, peer))) {
      return false;
    }
  }
  return true;
}

void LinkTable::add(LinkRule rule) { rules_.push_back(std::move(rule)); }

void LinkTable::remove(std::uint64_t id) {
  std::erase_if(rules_, [id](const LinkRule& rule) { return rule.id == id; });
}

Impairment LinkTable::between(NodeId from, NodeId to) const {
  Impairment total;
  for (const LinkRule& rule : rules_) {
    if (covers(rule, from, to)) total = in_series(total, rule.impairment);
  }
  return total;
}

}  // namespace tidal::lab
