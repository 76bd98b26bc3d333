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
// unit. It counts a turbine that it does not hear at its cap. One that is sure to hear more of the
// farm than the acting one takes over from it.
#pragma once

#include <deque>
#include <optional>
#include <set>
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
  std::optional<std::int64_t> target_w;  // how far the ramp has come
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

  [[nodiscard]] bool is_in_force() const { return lacking.empty(); }
};

class ExportController {
 public:
  explicit ExportController(std::uint16_t gateway) : gateway_(gateway) {}

  // An order is refused unless some unit has reported its format, and none has an old one.
  [[nodiscard]] static bool is_hearing(const ArrayView& array, LocalTime now);
  [[nodiscard]] static std::optional<TurbineId> turbine_in_old_format(const ArrayView& array,
                                                                      LocalTime now);

  // An order that ramps from where the farm is now. Without a ramp rate it keeps the last order's.
  // None if another order was given after this one arrived.
  std::optional<LimitOrder> order_for(const ArrayView& array, std::optional<std::int64_t> limit_w,
                                      std::optional<std::int64_t> ramp_w_s, LocalTime arrived,
                                      LocalTime now);

  // Takes the newest order in the ledger. Until there is one, this raises no turbine's cap.
  void follow(const ArrayView& array, LimitOrder order, LocalTime now);

  // Takes any other order in the ledger. A turbine that is not heard may still have its share.
  void note_order(const ArrayView& array, const LimitOrder& order, LocalTime now);

  // For the gateway that took that order from an operator, once it is safe in the ledger.
  void insist(LocalTime now);
  // For that gateway too: it has been given every order that anyone took since, up to `until`.
  void note_newest_until(ExportOrder taken, std::optional<LocalTime> until);
  // Every unit has been heard to have restarted before the order's rising ramp had run its time.
  [[nodiscard]] bool was_rise_cut_short() const { return was_rise_cut_short_; }
  // The ledger says so of the order that is followed.
  void end_ramp() { has_ramp_ended_ = true; }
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
  [[nodiscard]] std::int32_t highest_cap_w(const ArrayView& array, Turbines turbines, TurbineId id,
                                           LocalTime now) const;
  [[nodiscard]] static std::int64_t rated_w(const ArrayView& array);
  [[nodiscard]] std::int64_t ramp_w_s(const ArrayView& array) const;
  [[nodiscard]] std::optional<std::int64_t> target_w(const ArrayView& array, LocalTime now) const;
  [[nodiscard]] bool is_rise_cut_short(const ArrayView& array, LocalTime now) const;
  [[nodiscard]] static std::int64_t period_cycles(const ArrayView& array);
  [[nodiscard]] static Duration period(const ArrayView& array) {
    return array.cycle_length() * period_cycles(array);
  }

  std::uint16_t gateway_;
  ExportOrder highest_;  // of any order that this gateway has seen or made
  LocalTime highest_since_ = LocalTime::min();
  bool has_order_ = false;
  LimitOrder order_;
  bool has_ramp_ended_ = false;
  bool was_rise_cut_short_ = false;
  bool has_other_arrived_ = false;           // any order, since this one
  std::optional<LocalTime> at_limit_since_;  // as the ramp was seen in every round since
  std::set<std::int32_t> known_shares_w_;    // of every order in the ledger
  std::optional<LocalTime> newest_until_;    // the order is known to have been the newest
  ShareWriter shares_;
  bool awaits_shares_ = false;  // the present order's, and not an earlier one's
  bool is_writing_ = false;
  LocalTime round_due_;
  std::deque<OutputSample> outputs_;

  LocalTime acts_from_;
  std::optional<ExportAllocator> allocator_;  // while this gateway acts
  std::uint32_t priority_ = 0;
  bool has_granted_ = false;                     // under the present order
  LocalTime overtakes_from_ = LocalTime::min();  // a rival that hears less of the farm
  std::vector<UnseenCaps> unseen_;               // by turbine
  std::deque<QueuedAllowance> queue_;
};

}  // namespace tidal::gateway
