// Holds one direction of a link to its budget (core/schedule/link_budget.hpp), as a token bucket
// does. Trouble must not make traffic, because on a real network that traffic is the next trouble.
//
// Credit grows by the budget in each cycle, and a few cycles' worth can be saved. Samples and votes
// always leave, and use it first. Any other frame may begin only while some is left. On a congested
// network, bulk is also held to a share of the budget. Credit that goes unused fills a *reserve*,
// for the backlogs that end an outage.
#pragma once

#include "core/base/group.hpp"
#include "core/base/time.hpp"
#include "core/link/row_traits.hpp"

namespace tidal {

class LinkCredit {
 public:
  LinkCredit() = default;
  LinkCredit(LinkBudget budget, Duration cycle, int saved_cycles);

  // Call before the others, whenever time has passed.
  void refill(LocalTime now, double bulk_share);

  [[nodiscard]] bool allows(RowClass row_class) const;
  [[nodiscard]] bool allows_copy(std::size_t bytes) const;
  // Moves a frame's worth from the reserve to the credit, if it has that much.
  bool draw_on_reserve();
  // A frame has the class of its most urgent row, and a copy is `cyclic`.
  void spend(std::size_t bytes, RowClass row_class);

  [[nodiscard]] LinkBudget budget() const { return budget_; }

 private:
  LinkBudget budget_;
  Duration cycle_{1};
  double saved_cycles_ = 0;
  double bytes_ = 0;
  double datagrams_ = 0;
  double bulk_bytes_ = 0;
  double reserve_bytes_ = 0;
  double starved_cycles_ = 0;  // since the last frame that was not cyclic
  double cycles_without_bulk_ = 0;
  LocalTime refilled_at_{-max_duration};
};

}  // namespace tidal
