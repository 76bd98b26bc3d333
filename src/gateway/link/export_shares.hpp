// An order to limit the farm's export, and the saved shares that keep to it with no gateway alive.
//
// Every gateway that knows the order repairs the shares, but its ledger may be out of date: it may
// be cut off from the others, or restored from a backup. So an order names each turbine's revision
// at the time, and a share is written on condition that nobody has set it since. The units then
// refuse an old order once a newer one has reached them, and a gateway that is refused knows that
// it has been superseded.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "gateway/link/array_view.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway {

struct ExportOrder {
  std::optional<std::int64_t> limit_w;  // none lifts the limit
  std::int64_t ramp_w_s = 0;            // zero for the default
  std::int64_t from_w = 0;              // where and when the ramp began
  Cycle from_cycle;
  std::size_t in_service = 0;
  TurbineId numbered = 0;           // TurbineNumbers::count
  std::vector<Revision> revisions;  // by turbine; a missing one counts as zero
};

// A turbine's share once the farm has grown to `numbered`. Retiring a turbine raises no share.
std::optional<std::int32_t> share_of(const ExportOrder& order, TurbineId numbered,
                                     const Ratings& ratings);

class ShareWriter {
 public:
  // The gateway that took the order gets the time to write it before any other tries.
  ShareWriter(ExportOrder order, const ArrayView& array, LocalTime now);

  // For that gateway. For a few seconds the order is known to be the newest, so it replaces any
  // share, until each turbine has said once that it is saved.
  void insist(LocalTime now);
  [[nodiscard]] bool is_insisting(LocalTime now) const;
  [[nodiscard]] std::vector<TurbineId> unsaved() const;

  // Compares the shares with the order.
  void review(const TurbineNumbers& numbers, std::span<const TurbineView> turbines);

  // What to submit after a review, if anything. There is no more until it has been concluded.
  std::optional<Submission> next(std::span<const TurbineView> turbines, LocalTime now);
  void conclude(const Result& result);

  // At least half of the turbines that report have this order's share.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  [[nodiscard]] bool is_superseded() const { return is_superseded_; }

 private:
  struct ShareState {
    bool is_saved = false;
    bool has_conflict = false;  // another order has set it since this one was given
  };

  [[nodiscard]] bool is_from_order(std::optional<std::int32_t> share) const;
  [[nodiscard]] std::optional<Revision> condition_for(TurbineId id, const TurbineView& turbine,
                                                      LocalTime now) const;
  [[nodiscard]] Duration cycles(std::int64_t count) const { return cycle_length_ * count; }

  ExportOrder order_;
  TurbineNumbers numbers_;  // as of the last review
  Ratings ratings_;
  Duration cycle_length_;
  std::vector<ShareState> shares_;  // by turbine
  LocalTime repair_due_;
  LocalTime insists_until_ = LocalTime::min();
  bool is_submitted_ = false;
  bool is_confirmed_ = false;
  bool is_superseded_ = false;
};

}  // namespace tidal::gateway
