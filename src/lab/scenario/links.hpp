// What the network does to a datagram while cuts and degradations are in force.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "lab/scenario/nodes.hpp"
#include "os/impairment.hpp"

namespace tidal::lab {

using os::Arrivals;
using os::Impairment;

// Applies to what `target` sends to `others` and, unless it is one way, to what they send back.
struct LinkRule {
  std::uint64_t id = 0;
  Instances target;
  Instances others;
  bool one_way = false;
  Impairment impairment;
};

// A bad link is a fault of its target. But a turbine that is cut from some of its replicas has lost
// just those, and if it is only one, the unit owes it service all the same.
Instances at_fault(const LinkRule& rule, const std::function<UnitHosts(TurbineId)>& holders_of);

// Whether nothing that this replica sends can reach its turbine, even by way of a peer.
bool silences(const LinkRule& rule, Instance replica, const Instances& everyone);

class LinkTable {
 public:
  void add(LinkRule rule);
  void remove(std::uint64_t id);

  // All rules that cover the link, one after the other. Impairment{} if it is healthy.
  [[nodiscard]] Impairment between(Instance from, Instance to) const;
  [[nodiscard]] bool empty() const { return rules_.empty(); }

 private:
  std::vector<LinkRule> rules_;
};

}  // namespace tidal::lab
