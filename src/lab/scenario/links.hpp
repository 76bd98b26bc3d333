// What the network does to a datagram while cuts and degradations are in force.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bounded.hpp"
#include "base/random.hpp"
#include "base/time.hpp"
#include "lab/scenario/nodes.hpp"

namespace tidal::lab {

struct Impairment {
  double loss_percent = 0;
  Duration delay{};
  Duration jitter{};  // up to this much more delay, drawn for each datagram
  double duplicate_percent = 0;
  double reorder_percent = 0;  // held back for `reorder_hold`

  static constexpr Impairment cut() { return {.loss_percent = 100}; }
  [[nodiscard]] bool is_cut() const { return loss_percent >= 100; }
  friend bool operator==(const Impairment&, const Impairment&) = default;
};

// A link carries about one frame a cycle, so a frame must wait longer than that to be overtaken.
inline constexpr Duration reorder_hold = 12ms;

// The delay of each copy that arrives, beyond the healthy network's: none if the datagram is lost.
using Arrivals = Bounded<Duration, 2>;
Arrivals draw_arrivals(const Impairment& impairment, Random& random);

// Applies to what `target` sends to `others` and, unless it is one way, to what they send back.
struct LinkRule {
  std::uint64_t id = 0;
  Nodes target;
  Nodes others;
  bool one_way = false;
  Impairment impairment;
};

// A bad link is a fault of its target. But a turbine that is cut from some of its replicas has lost
// just those, and if it is only one, the unit owes it service all the same.
Nodes at_fault(const LinkRule& rule);

// Whether nothing that this replica sends can reach its turbine, even by way of a peer.
bool silences(const LinkRule& rule, NodeId node);

// A plain value, so that another thread can be given a copy.
class LinkTable {
 public:
  void add(LinkRule rule);
  void remove(std::uint64_t id);

  // All rules that cover the link, one after the other. Impairment{} if it is healthy.
  [[nodiscard]] Impairment between(NodeId from, NodeId to) const;
  [[nodiscard]] bool empty() const { return rules_.empty(); }

 private:
  std::vector<LinkRule> rules_;
};

}  // namespace tidal::lab
