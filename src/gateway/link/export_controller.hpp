// Keeps the whole farm's output at its export limit. core/unit/export_allowance.hpp says what a
// turbine's share and its allowance are. This writes the shares (export_shares.hpp), and closes the
// loop with allowances (export_allocator.hpp).
//
// One gateway grants allowances, and the others stand by for as long as the turbines' reports show
// that it renews them. When it stops, another takes over with a higher priority, long before the
// leases lapse. The units then ignore the first, and it stands by as soon as it sees that. None of
// this needs the gateways to reach each other.
//
// A gateway acts only while it hears a quorum of the units decide, so any two that act meet at a
// unit. It counts a turbine that is unheard, or has a bad power reading, at the most that it may
// give. A gateway that is sure to hear more of the farm than the acting one takes over from it.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "gateway/link/export_allocator.hpp"
#include "gateway/link/export_shares.hpp"
#include "gateway/link/job_list.hpp"

namespace tidal::gateway {

enum class ExportState : std::uint8_t {
  off,
  ramping,
  limited,
  unknown,  // the turbines follow an order that this gateway lacks, or it hears too few of them
  last = unknown,
};

constexpr std::string_view name_of(ExportState state) {
  return name_among(state, "off", "ramping", "limited", "unknown");
}

struct ExportStatus {
  ExportState state = ExportState::off;
  std::optional<std::int64_t> limit_w;
  std::vector<std::optional<std::int64_t>> conflicting_limits_w;  // higher, and perhaps later
  std::optional<std::int64_t> target_w;                           // how far the ramp has come
  std::int64_t ramp_w_s = 0;
  Duration ramp_left{};
  std::int64_t rated_w = 0;              // of the turbines in service
  std::optional<std::int64_t> output_w;  // of those that are measured, if any is
  // Of that over the last 10 s, while the farm is limited. With most turbines silent there is none,
  // unless the rest alone exceed the limit.
  std::optional<std::int64_t> mean_w;
  std::size_t turbines = 0;
  std::size_t silent = 0;
  std::size_t unheard = 0;               // zero unless most are, and then they count as lacking
  std::vector<TurbineId> lacking;        // not known to have the order's share
  std::optional<std::uint16_t> gateway;  // that grants the allowances
  bool is_exceeded = false;
  bool is_above_target = false;  // by the mean, even if it may still have time to shed

  [[nodiscard]] bool is_in_force() const { return lacking.empty(); }
};

class ExportController {
 public:
  explicit ExportController(std::uint16_t gateway) : gateway_(gateway) {}

  // An order is refused unless some unit has been heard to decide.
  [[nodiscard]] static bool is_hearing(const ArrayView& array, LocalTime now);

  // A gateway vouches for a unit only once that has the newest order that the gateway knows of.
  [[nodiscard]] bool may_vouch(const ArrayView& array, TurbineId turbine, LocalTime now) const;
  // While this is false, the gateway's own disk may hold an order that it has not been given.
  void set_has_read_orders(bool has_read) { has_read_orders_ = has_read; }
  // Takes setpoints that this gateway witnessed before it restarted.
  void note_share(const VersionedSetpoints& saved, LocalTime now);
  void note_lost(const VersionedSetpoints& witnessed) { shares_.note_lost(witnessed); }

  // Whether this limit is above that of the newest order at the units, which the ledger may lack.
  [[nodiscard]] bool raises_shares(const ArrayView& array,
                                   std::optional<std::int64_t> limit_w) const;
  // False if this gateway lacks an order that may have named another ramp rate.
  [[nodiscard]] bool knows_ramp(const ArrayView& array) const;
  // That of a new order which names none.
  [[nodiscard]] std::int64_t kept_ramp_w_s(const ArrayView& array) const;

  // An order that ramps from where the farm is now. Without a ramp rate it keeps the last order's.
  // None if another order was given after this one arrived.
  std::optional<LimitOrder> order_for(const ArrayView& array, std::optional<std::int64_t> limit_w,
                                      std::optional<std::int64_t> ramp_w_s, LocalTime arrived,
                                      LocalTime now);

  // Whether this gateway has learned of an order since then, from the ledger or from a unit.
  bool has_order_since(LocalTime time, const ArrayView& array, LocalTime now);

  // Takes each order in the ledger, in any sequence. Until there is one, no turbine's cap is
  // raised.
  void add_order(const ArrayView& array, const LimitOrder& order, LocalTime now);
  // It has been given every order that any gateway had at that time.
  void note_caught_up(LocalTime at);
  [[nodiscard]] const OrderHistory& history() const { return history_; }
  // The order whose limit holds.
  [[nodiscard]] ExportOrder followed() const { return followed_; }

  // For the gateway that took that order from an operator, once it is safe in the ledger.
  void insist(LocalTime now);
  [[nodiscard]] const ShareWriter& shares() const { return shares_; }
  [[nodiscard]] Duration ramp_left(const ArrayView& array, LocalTime now) const;

  struct Actions {
    UnitOrders<ExportAllowance> allowances;
    std::optional<Submission> shares;  // whose result goes to `conclude`
  };
  Actions advance(const ArrayView& array, LocalTime now);
  void conclude(const Result& result);
  [[nodiscard]] std::optional<LocalTime> next_due() const;

  [[nodiscard]] ExportStatus status(const ArrayView& array, LocalTime now) const;
  // For a caller that has every turbine's view already.
  [[nodiscard]] ExportStatus status(const ArrayView& array, std::span<const TurbineView> turbines,
                                    LocalTime now) const;

 private:
  using Turbines = std::span<const TurbineView>;

  struct OutputSample {
    LocalTime at;
    std::int64_t output_w = 0;
    std::int64_t target_w = 0;
    bool is_partial = false;  // most turbines were silent
  };

  // What a turbine may have been given that its reports have not shown.
  struct UnseenCaps {
    std::int32_t share_w = 0;  // the highest of the orders since it last showed the newest
    std::int32_t allowance_w = 0;
    LocalTime allowance_until = LocalTime::min();
    double output_w = 0;  // the most that it may give, as it takes time to shed
  };

  // The target was so far below the limit at that time. It has since moved at the ramp's rate.
  struct Ramp {
    std::int64_t left_w = 0;
    LocalTime at;
  };

  struct QueuedAllowance {
    LocalTime due;
    TurbineId turbine = 0;
    Allowance allowance;
  };

  std::optional<Submission> run_round(const ArrayView& array, LocalTime now);
  void note_ordinal(ExportOrder ordinal, LocalTime at);
  void note_output(const ArrayView& array, Turbines turbines, std::optional<std::int64_t> target_w,
                   LocalTime now);
  void note_unseen_caps(const ArrayView& array, Turbines turbines, LocalTime now);
  void note_shedding(const ArrayView& array, Turbines turbines, LocalTime now);
  bool take_turn(const ArrayView& array, Turbines turbines, LocalTime now);
  bool hears_more_than_rival(const ArrayView& array, Turbines turbines, LocalTime now);
  void grant(const ArrayView& array, Turbines turbines, std::int64_t target_w, LocalTime now);
  void add_mean(ExportStatus& status) const;

  [[nodiscard]] static std::vector<TurbineView> turbines_at(const ArrayView& array, LocalTime now);
  [[nodiscard]] std::int64_t silent_w(const ArrayView& array, Turbines turbines,
                                      LocalTime now) const;
  [[nodiscard]] std::int64_t most_output_w(const ArrayView& array, Turbines turbines,
                                           LocalTime now) const;
  [[nodiscard]] std::int32_t highest_cap_w(Turbines turbines, TurbineId id, LocalTime now) const;
  [[nodiscard]] std::int64_t ramp_w_s(const ArrayView& array) const;
  [[nodiscard]] std::int64_t end_w(const ArrayView& array) const {
    return order_.limit_w.value_or(array.rated_w());
  }
  [[nodiscard]] Ramp present_ramp(const ArrayView& array, Turbines turbines, LocalTime now) const;
  [[nodiscard]] std::int64_t rise_left_w(const ArrayView& array, Turbines turbines,
                                         LocalTime now) const;
  [[nodiscard]] std::int64_t ramp_left_w(const ArrayView& array, Turbines turbines,
                                         LocalTime now) const;
  [[nodiscard]] std::optional<std::int64_t> target_w(const ArrayView& array, Turbines turbines,
                                                     LocalTime now) const;
  [[nodiscard]] static std::int64_t period_cycles(const ArrayView& array);
  [[nodiscard]] static Duration period(const ArrayView& array) {
    return array.cycle_length() * period_cycles(array);
  }

  std::uint16_t gateway_;
  ExportOrder highest_;  // of any order that this gateway has seen or made
  LocalTime highest_since_ = LocalTime::min();
  bool has_order_ = false;
  bool has_target_ = false;  // in the last round
  ExportOrder followed_;
  LimitOrder order_;  // that one, under the ledger's highest ordinal
  LocalTime followed_since_ = LocalTime::min();
  std::optional<std::int64_t> reached_w_;  // by the target at that time
  LocalTime caught_up_at_ = LocalTime::min();
  OrderHistory history_;
  bool has_read_orders_ = true;
  ShareWriter shares_;
  bool is_writing_ = false;
  // No allowance has been seen since most turbines fell silent, so each gateway keeps the ramp.
  bool awaits_plant_ = false;
  LocalTime round_due_;
  std::deque<OutputSample> outputs_;

  LocalTime acts_from_;
  std::optional<ExportAllocator> allocator_;  // while this gateway acts
  std::uint32_t priority_ = 0;
  std::optional<Ramp> ramp_;                     // while it acts on the present order
  LocalTime overtakes_from_ = LocalTime::min();  // a rival that hears less of the farm
  std::vector<UnseenCaps> unseen_;               // by turbine
  std::deque<QueuedAllowance> queue_;
};

}  // namespace tidal::gateway
