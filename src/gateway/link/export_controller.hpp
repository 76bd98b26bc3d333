// Keeps the whole farm's output at its export limit. core/unit/export_allowance.hpp says what a
// turbine's share and its allowance are. This writes the shares (export_shares.hpp), and closes the
// loop with allowances (export_allocator.hpp).
//
// One gateway grants allowances, and the others stand by for as long as the turbines' reports show
// that it renews them. When it stops, another takes over with a higher priority, long before the
// leases lapse. The units then ignore the first, and it stands by as soon as it sees that. None of
// this needs the gateways to reach each other.
//
// Whoever acts counts a turbine that it does not hear at its cap. So if two gateways each hear a
// different part of the farm, each spends only that part's shares.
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
  unknown,  // the turbines have shares from an order that this gateway does not know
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
  std::int64_t rated_w = 0;            // of the turbines in service
  std::int64_t output_w = 0;           // of those that are measured
  std::optional<std::int64_t> mean_w;  // of that over the last 10 s, while there is a target
  std::size_t turbines = 0;
  std::size_t silent = 0;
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
  [[nodiscard]] ExportOrder order_for(const ArrayView& array, std::optional<std::int64_t> limit_w,
                                      std::optional<std::int64_t> ramp_w_s, LocalTime now) const;

  // Takes the newest order in the ledger. Until there is one, this changes nothing at any turbine.
  void follow(const ArrayView& array, ExportOrder order, LocalTime now);

  // For the gateway that took that order from an operator, once it is safe in the ledger.
  void insist(LocalTime now);
  // Null without an order.
  [[nodiscard]] const ShareWriter* shares() const { return shares_ ? &*shares_ : nullptr; }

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
  };

  struct QueuedAllowance {
    LocalTime due;
    TurbineId turbine = 0;
    Allowance allowance;
  };

  std::optional<Submission> run_round(const ArrayView& array, LocalTime now);
  bool take_turn(const ArrayView& array, Turbines turbines, LocalTime now);
  void grant(const ArrayView& array, Turbines turbines, std::int64_t target_w, LocalTime now);

  [[nodiscard]] static std::vector<TurbineView> turbines_at(const ArrayView& array, LocalTime now);
  [[nodiscard]] std::int64_t silent_w(const ArrayView& array, Turbines turbines) const;
  [[nodiscard]] static std::int64_t rated_w(const ArrayView& array);
  [[nodiscard]] std::int64_t ramp_w_s(const ArrayView& array) const;
  [[nodiscard]] std::optional<std::int64_t> target_w(const ArrayView& array, LocalTime now) const;
  [[nodiscard]] static std::int64_t period_cycles(const ArrayView& array);
  [[nodiscard]] static Duration period(const ArrayView& array) {
    return array.cycle_length() * period_cycles(array);
  }

  std::uint16_t gateway_;
  ExportOrder order_;
  std::optional<ShareWriter> shares_;  // once there is an order
  bool awaits_shares_ = false;         // the present order's, and not an earlier one's
  bool is_writing_ = false;
  LocalTime round_due_;
  std::deque<OutputSample> outputs_;

  LocalTime acts_from_;
  std::optional<ExportAllocator> allocator_;  // while this gateway acts
  std::uint32_t priority_ = 0;
  std::vector<Allowance> granted_;  // the last to each turbine
  std::deque<QueuedAllowance> queue_;
};

}  // namespace tidal::gateway
