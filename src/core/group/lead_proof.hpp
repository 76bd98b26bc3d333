// Whether a replica knows its unit's lead over the node's clock.
//
// That clock does not move when a unit leaps. So it may be synchronized while one replica, which
// has missed the leap or has just started, is an hour behind its unit. A replica counts as
// synchronized only while fresh rows also confirm its lead (P5). Its turbine's rows decide. Without
// them a peer's will do, unless the other peer has lately shown a greater lead.
#pragma once

#include <optional>

#include "core/base/time.hpp"

namespace tidal {

class LeadProof {
 public:
  // For a row of the unit's turbine or of a peer, once the replica has read it.
  void note(Duration own, Duration theirs, bool is_turbines, LocalTime arrived) {
    if (own != lead_) *this = LeadProof{};
    lead_ = own;
    if (theirs == own) (is_turbines ? by_turbine_ : by_peer_) = arrived;
    if (theirs > own) disputed_ = arrived;
  }

  [[nodiscard]] bool holds(LocalTime now, Duration cycle) const {
    const auto is_within = [&](std::optional<LocalTime> then, int cycles) {
      return then && abs(now - *then) <= cycles * cycle;
    };
    return is_within(by_turbine_, fresh_cycles) ||
           (is_within(by_peer_, fresh_cycles) && !is_within(disputed_, dispute_cycles));
  }

 private:
  // As long as a clock's proof outlasts its newest reading, and a silent clock's last one.
  static constexpr int fresh_cycles = 2;
  static constexpr int dispute_cycles = 15;

  Duration lead_{};
  std::optional<LocalTime> by_turbine_;
  std::optional<LocalTime> by_peer_;
  std::optional<LocalTime> disputed_;
};

}  // namespace tidal
