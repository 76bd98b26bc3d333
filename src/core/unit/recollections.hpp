// What the gateways remember of a unit. Empty disks cannot tell which format the site is in, nor
// old ones which cycles were used.
//
// A cold start from nothing but empty disks waits for the gateways. That stops nothing, since they
// must vouch for it before the turbine runs. It waits only a second for one that is dead, or cannot
// read its disk. Any other cold start uses what has come by then.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/unit/cold_start.hpp"
#include "core/unit/outlook.hpp"

namespace tidal {

class Recollections {
 public:
  void add(GatewayIndex gateway, const Recollection& recollection) {
    if (gateway < heard_.size()) heard_[gateway] = recollection;
  }

  // Call once in each cycle of waiting. Returns whether the wait is over.
  bool wait(const Outlook& replica) {
    std::size_t answered = 0;
    std::size_t sure = 0;
    for (const NodeId gateway : replica.topology.gateways) {
      const std::optional<Recollection> each = of(gateway);
      if (each) ++answered;
      if (each && each->is_loaded) ++sure;
    }
    if (answered > 0) waited_wakes_ = std::min(waited_wakes_ + 1, patience_wakes);
    return sure == replica.topology.gateways.size() || waited_wakes_ == patience_wakes;
  }

  // Whether any gateway has witnessed something that these disks lack.
  [[nodiscard]] bool are_ahead_of(const ColdStartTally& tally) const {
    return std::ranges::any_of(heard_, [&](const std::optional<Recollection>& each) {
      return each && tally.lacks(each->witnessed);
    });
  }

  // The highest format and resumption.
  [[nodiscard]] Recollection merged(const Outlook& replica) const {
    Recollection all;
    for (const NodeId gateway : replica.topology.gateways) {
      const Recollection each = of(gateway).value_or(Recollection{});
      all.format = std::max(all.format, each.format);
      all.resumption = std::max(all.resumption, each.resumption);
    }
    return all;
  }

 private:
  static constexpr int patience_wakes = 100;

  [[nodiscard]] std::optional<Recollection> of(NodeId gateway) const {
    return gateway.unit < heard_.size() ? heard_[gateway.unit] : std::nullopt;
  }

  std::array<std::optional<Recollection>, limits::gateways> heard_;
  int waited_wakes_ = 0;
};

}  // namespace tidal
