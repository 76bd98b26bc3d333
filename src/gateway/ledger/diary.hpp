// The entries that this gateway writes itself. It numbers them, and keeps the last ones at hand, so
// that they reach the other gateways without waiting for a disk.
#pragma once

#include <deque>

#include "gateway/ledger/rows.hpp"

namespace tidal::gateway {

class Diary {
 public:
  Diary();  // begins a new life

  [[nodiscard]] Life life() const { return life_; }
  [[nodiscard]] std::int64_t last_number() const { return last_number_; }

  // Gives the row the next number, and returns it as a stretch of its own.
  Stretch add(LedgerRow row);

  // The next stretch of entries. It is empty if there are none, or they are no longer at hand.
  [[nodiscard]] Stretch after(std::int64_t number) const;

  [[nodiscard]] Stretch all_at_hand() const;

 private:
  Life life_;
  std::int64_t last_number_ = 0;
  std::deque<LedgerRow> at_hand_;
};

}  // namespace tidal::gateway
