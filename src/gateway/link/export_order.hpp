// An order to limit the farm's export, and how a gateway tells which of two is the later.
//
// Each order has an ordinal, which a unit saves with its share. The unit refuses a share of a lower
// ordinal. Ordinals follow the cycle, and old disks can take cycles back. So an order also names
// those that it replaced, which is proof where an ordinal is not. Two orders that were given at
// once, or at gateways that were cut apart, do not name each other. So an order also says whether
// its own ordinal can be trusted. That holds only within one history of the site, and a disk from a
// history that was given up may come back at any time. So an order names generations of its own.
//
// An order stands until another has provably replaced it. If several stand, nothing can tell which
// was given last, so the lowest limit holds. The next order names them all.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "gateway/link/array_view.hpp"

namespace tidal::gateway {

using Generations = std::set<GenerationId>;

struct LimitOrder {
  ExportOrder ordinal;
  std::optional<std::int64_t> limit_w;  // none lifts the limit
  std::int64_t ramp_w_s = 0;            // zero keeps that of the orders before it
  std::int64_t from_w = 0;              // where its ramp begins
  std::vector<ExportOrder> replaces;    // and through them, all that those replaced
  bool outranks_earlier = false;        // see all_have_vouched
  std::size_t in_service = 0;
  TurbineId numbered = 0;  // TurbineNumbers::count
  Generations given_in;    // those of a few units, which is enough to tell histories apart
  // If set, its own ramp is for it alone. Later orders keep this rate, or with zero the one before.
  std::optional<std::int64_t> kept_ramp_w_s;
  // The highest rated power when it was given, so that a new type changes none of its shares. An
  // order of an earlier release has none, and goes by the site's own ratings.
  std::optional<std::int32_t> most_share_w{};
};

// An ordinal begins with a tick, which is above that of any order that its gateway has seen. It
// also keeps up with the cycle, so the later of two orders wins even if their gateways were cut
// apart. Of two with the same tick the lower limit wins, and no two gateways make the same ordinal.
ExportOrder ordinal_for(Cycle tick, double part_of_rated, std::uint16_t gateway);
Cycle tick_of(ExportOrder ordinal);

// Every gateway has vouched for the units since their last cold start, and so has given them its
// newest order. An order that is made now has a higher ordinal than any earlier one.
bool all_have_vouched(std::span<const TurbineView> turbines);

// What a new order names.
Generations present_generations(std::span<const TurbineView> turbines);

// Whether some unit has gone on without a cold start since the order was given.
bool is_of_present_history(const LimitOrder& order, std::span<const TurbineView> turbines);

// A turbine's share once the farm has grown to `numbered`. Retiring a turbine raises no share.
std::optional<std::int32_t> share_of(const LimitOrder& order, TurbineId numbered,
                                     const Ratings& ratings);

// Its answers depend only on which orders it has, so gateways with the same ledger agree.
class OrderHistory {
 public:
  void add(const LimitOrder& order);

  // The standing order with the lowest limit. These four need an order to have been added.
  [[nodiscard]] const LimitOrder& lowest() const;
  [[nodiscard]] const LimitOrder& last() const { return standing_.rbegin()->second; }
  [[nodiscard]] ExportOrder last_ordinal() const { return standing_.rbegin()->first; }
  // The lowest under the last ordinal, or units with a conflicting share would refuse it.
  [[nodiscard]] LimitOrder in_force() const;

  // The rate that this order names, or else the one that it keeps. Zero if there is none.
  [[nodiscard]] std::int64_t ramp_w_s(ExportOrder order) const;
  // The rate of the next order, if that names none.
  [[nodiscard]] std::int64_t ramp_after_w_s(ExportOrder order) const;
  [[nodiscard]] bool has_ramp_for_itself(ExportOrder order) const {
    return own_ramps_w_s_.contains(order);
  }
  // Some order names one that is missing here, and that may have named a later rate.
  [[nodiscard]] bool has_gap_after_last_ramp() const;

  // The higher limits that stand beside it.
  [[nodiscard]] std::vector<std::optional<std::int64_t>> conflicting_limits_w() const;

  // Some order names one that is missing here, and that may have replaced the lowest.
  [[nodiscard]] bool has_gap_after_lowest() const;

  [[nodiscard]] bool stands(ExportOrder order) const { return standing_.contains(order); }

  // False if that order, which may be known only from a unit's share, may be the latest.
  [[nodiscard]] bool is_replaced(ExportOrder order) const { return replaced_.contains(order); }

  // What a new order replaces: each that is at a unit, or that no other has named.
  [[nodiscard]] std::vector<ExportOrder> to_replace(std::span<const TurbineView> turbines) const;

 private:
  [[nodiscard]] bool is_outranked(const LimitOrder& order) const;
  [[nodiscard]] bool has_gap_after(ExportOrder order) const;

  std::map<ExportOrder, LimitOrder> standing_;
  std::map<ExportOrder, std::int64_t> named_ramps_w_s_{{ExportOrder{}, 0}};
  std::map<ExportOrder, std::int64_t> own_ramps_w_s_;  // that no later order keeps
  std::set<ExportOrder> added_;
  std::set<ExportOrder> replaced_;
  std::set<ExportOrder> unnamed_;
  std::map<GenerationId, ExportOrder> last_given_in_;
};

}  // namespace tidal::gateway
