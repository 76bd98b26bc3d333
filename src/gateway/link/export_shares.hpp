// An order to limit the farm's export, and the saved shares that keep to it with no gateway alive.
//
// Every gateway that knows the order repairs the shares, but its ledger may be out of date: it may
// be cut off from the others, or restored from a backup. So each order has an ordinal, which a unit
// saves with its share. The unit refuses a share of a lower ordinal, and a gateway that sees a
// higher one than its own knows that it has been superseded.
//
// A unit in format 10 keeps no ordinal, so nobody can tell which order its share came from. Any
// gateway may lower that share, but only the one that took the order from an operator raises it.
// That one raises it again if it can prove that the order which lowered it was an older one.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "gateway/link/array_view.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway {

// A unit's generation when a ramp began. Once it has another, its cycles may have been used before.
struct RampWitness {
  TurbineId turbine = 0;
  std::uint64_t generation = 0;
};

struct LimitOrder {
  ExportOrder ordinal;                  // zero if an older build took the order
  std::optional<std::int64_t> limit_w;  // none lifts the limit
  std::int64_t ramp_w_s = 0;            // zero for the default
  std::int64_t from_w = 0;              // where and when the ramp began
  Cycle from_cycle;
  std::vector<RampWitness> witnesses;
  std::size_t in_service = 0;
  TurbineId numbered = 0;  // TurbineNumbers::count
};

// An ordinal begins with a tick, which is above that of any order that its gateway has seen. It
// also keeps up with the cycle, so the later of two orders wins even if their gateways were cut
// apart. Of two with the same tick the lower limit wins, and no two gateways make the same ordinal.
ExportOrder ordinal_for(Cycle tick, double part_of_rated, std::uint16_t gateway);
Cycle tick_of(ExportOrder ordinal);

// A turbine's share once the farm has grown to `numbered`. Retiring a turbine raises no share.
std::optional<std::int32_t> share_of(const LimitOrder& order, TurbineId numbered,
                                     const Ratings& ratings);

// The order's ordinal as this turbine's unit can hold it.
ExportOrder ordinal_at(const TurbineView& turbine, ExportOrder ordinal);

// The highest that any of them has shown, with its share or its allowance.
ExportOrder highest_ordinal(std::span<const TurbineView> turbines);

// The setpoints with the share of the highest ordinal. Null if no share has one.
const VersionedSetpoints* newest_share(std::span<const TurbineView> turbines);

class ShareWriter {
 public:
  // For a gateway with no order. It only passes on the lower shares of an order that it lacks.
  ShareWriter() = default;
  // The gateway that took the order gets the time to write it before any other tries.
  ShareWriter(LimitOrder order, const ArrayView& array, LocalTime now);

  // For that gateway. For a few seconds it writes every share, until each turbine has said once
  // that it is saved.
  void insist(LocalTime now);
  [[nodiscard]] bool is_insisting(LocalTime now) const;
  [[nodiscard]] std::vector<TurbineId> unsaved() const;

  // For that gateway, in format 10, before a review. If no newer order existed when a share was
  // seen to have been lowered to that of a known order, it is written again at that revision.
  void reclaim(std::span<const TurbineView> turbines, const std::set<std::int32_t>& known_shares_w,
               std::optional<LocalTime> newest_until, LocalTime now);

  // Compares the shares with the order. `has_restarted` says that the units have, since it was
  // given, and `is_last_given` that no gateway can have taken another.
  void review(const ArrayView& array, std::span<const TurbineView> turbines, bool has_restarted,
              bool is_last_given, LocalTime now);

  // What to submit after a review, if anything. Conclude it before asking for more.
  std::optional<Submission> next(std::span<const TurbineView> turbines, LocalTime now);
  void conclude(const Result& result);

  // It may give more than the order allows, or than the one that has replaced it.
  [[nodiscard]] bool lacks_share(const TurbineView& turbine) const;

  // The units show nothing against this order.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  [[nodiscard]] bool is_superseded() const { return is_superseded_; }

 private:
  struct ShareState {
    bool is_saved = false;
    std::optional<Revision> ordered_at;  // in format 10: its revision when this gateway insisted
  };

  // In format 10.
  struct Reclaim {
    std::optional<Generation> ordered_in;  // after a cold start, ordinals may have gone back
    std::optional<Revision> lowered_at;
    LocalTime seen;  // at that revision
    bool is_due = false;
  };

  [[nodiscard]] std::int32_t share_w() const;
  [[nodiscard]] bool awaits(std::size_t id, LocalTime now) const;
  [[nodiscard]] Submission numbered_writes(std::span<const TurbineView> turbines,
                                           LocalTime now) const;
  [[nodiscard]] Submission unnumbered_writes(std::span<const TurbineView> turbines,
                                             LocalTime now) const;
  [[nodiscard]] Duration cycles(std::int64_t count) const { return cycle_length_ * count; }

  LimitOrder order_;
  TurbineNumbers numbers_;  // these three as of the last review
  Ratings ratings_;
  Duration cycle_length_{};
  std::vector<ShareState> shares_;  // by turbine
  std::vector<Reclaim> reclaims_;   // likewise
  LocalTime repair_due_ = LocalTime::min();
  LocalTime written_by_ = LocalTime::min();  // if its gateway could write it at all
  LocalTime insists_until_ = LocalTime::min();
  std::int32_t newest_share_w_ = no_export_share;  // that any unit has
  bool was_numbered_ = false;                      // the last submission
  bool is_outranked_ = false;                      // the units have a later order, or may have
  bool is_confirmed_ = false;
  bool is_superseded_ = false;
};

}  // namespace tidal::gateway
