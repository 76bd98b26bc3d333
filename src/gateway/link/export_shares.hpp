// The saved shares, which keep the farm to its export limit with no gateway alive.
//
// Every gateway that knows the order repairs the shares, but its ledger may be out of date. Its
// order is replaced once it has seen a higher ordinal, or a lower share under its own ordinal. It
// then only passes that share on. Short of such proof the order can only be in doubt. Doubt forbids
// raising any share, and never keeps the newest order from lowering one.
//
// One doubt is a gap in the ledger that other gateways may fill, since a limit that was replaced
// long ago would come back while the ledger catches up.
//
// A cold start may take cycles back, so that a later order gets a lower ordinal. That ends once
// every gateway has vouched for the unit, because each does so only when the unit has its newest
// order. Until then, an order raises the unit's share only if it has provably replaced that
// share's. An order from before the units' cold starts always needs that proof, since its disk may
// have come back after the vouch. It also waits for any unheard unit, which may know of a later
// one.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "gateway/link/export_order.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway {

struct SavedShare {
  ExportOrder order;
  std::int32_t power_w = no_export_share;
};

// The highest that any of them has shown, with its share or its allowance.
ExportOrder highest_ordinal(std::span<const TurbineView> turbines);

class ShareWriter {
 public:
  // Takes the order that holds. The gateway that took it from an operator gets the time to write it
  // before any other tries. No gateway took the outcome of a conflict, so that is written at once.
  void follow(const OrderHistory& history, const ArrayView& array, LocalTime now);

  // No gateway has the orders that the history lacks, so they are no longer waited for.
  void accept_gaps() { awaits_orders_ = false; }

  // For the gateway that took the order. For a few seconds it writes every share, until each
  // turbine has said once that it is saved.
  void insist(LocalTime now);
  [[nodiscard]] bool is_insisting(LocalTime now) const;
  [[nodiscard]] std::vector<TurbineId> unsaved() const;

  // The newest share is remembered, since old disks may take it from every unit.
  void note(const VersionedSetpoints& saved);
  [[nodiscard]] SavedShare newest() const { return newest_; }
  // With what the units have shown since the last review.
  [[nodiscard]] SavedShare newest(const ArrayView& array) const;

  // For a unit that has gone back. Its lost share may be of a later order with a lower ordinal.
  void note_lost(const VersionedSetpoints& witnessed);

  // Compares the shares with the order.
  void review(const ArrayView& array, std::span<const TurbineView> turbines,
              const OrderHistory& history, LocalTime now);

  // What to submit after a review, if anything. Conclude it before asking for more.
  std::optional<Submission> next(std::span<const TurbineView> turbines, LocalTime now);
  void conclude(const Result& result);

  // Whether the turbine has the newest order that this gateway knows of, with no higher a share.
  [[nodiscard]] bool has_newest(const ArrayView& array, TurbineId id, LocalTime now) const;

  // The units have had a later order than this gateway's.
  [[nodiscard]] bool is_replaced() const { return is_replaced_; }
  [[nodiscard]] bool may_be_replaced() const { return is_replaced_ || is_in_doubt_; }
  [[nodiscard]] bool may_have_lost_order() const { return may_have_lost_order_; }

 private:
  [[nodiscard]] SavedShare own_share(TurbineId numbered) const;
  [[nodiscard]] bool awaits(TurbineId id, LocalTime now) const;
  [[nodiscard]] Submission own_writes(std::span<const TurbineView> turbines, LocalTime now) const;
  [[nodiscard]] Submission passed_on(std::span<const TurbineView> turbines) const;
  [[nodiscard]] Duration cycles(std::int64_t count) const { return cycle_length_ * count; }

  LimitOrder order_;        // with no ordinal until there is one
  LimitOrder last_order_;   // the same, unless the limit of an earlier one holds
  TurbineNumbers numbers_;  // these three as of the last review
  Ratings ratings_;
  Duration cycle_length_{};
  std::set<TurbineId> saved_;
  SavedShare newest_;
  SavedShare lost_;  // the lowest, until the order is known to be of the present history
  bool may_have_lost_order_ = false;
  bool awaits_orders_ = false;  // that may have replaced this one
  LocalTime repair_due_ = LocalTime::min();
  LocalTime insists_until_ = LocalTime::min();
  bool has_heard_first_stage_ = false;
  bool is_replaced_ = false;
  bool is_in_doubt_ = false;
};

}  // namespace tidal::gateway
