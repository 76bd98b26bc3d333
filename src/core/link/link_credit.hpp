// Holds one direction of a link to its budget (core/schedule/link_budget.hpp), as a token bucket
// does. Trouble must not make traffic, because on a real network that traffic is the next trouble.
//
// Credit grows by the budget in each cycle, and a few cycles' worth can be saved. Samples and votes
// always leave, and use it first. Any other frame may begin only while some is left.
#pragma once

#include "core/base/group.hpp"
#include "core/base/time.hpp"

namespace tidal {

class LinkCredit {
 public:
  LinkCredit() = default;
  LinkCredit(LinkBudget budget, Duration cycle, int saved_cycles);

  // Call before the others, whenever time has passed.
  void refill(LocalTime now);

  [[nodiscard]] bool allows_frame() const;
  [[nodiscard]] bool allows_copy(std::size_t bytes) const;
  // `was_allowed` is false for a frame that leaves whatever the credit.
  void spend(std::size_t bytes, bool was_allowed);

  [[nodiscard]] LinkBudget budget() const { return budget_; }

 private:
  LinkBudget budget_;
  Duration cycle_{1};
  double saved_cycles_ = 0;
  double bytes_ = 0;
  double datagrams_ = 0;
  double starved_cycles_ = 0;  // since a frame was last allowed
  LocalTime refilled_at_{-max_duration};
};

}  // namespace tidal
