// What two successive readings of a turbine say about the time between them: the energy that it
// produced, how available it was, and what it lost to which cause.
//
// Energy is the difference of the turbine's own meter, so it is known even across time that nobody
// watched. Availability and losses are not, and such time adds nothing to them: it is a gap.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "gateway/link/array_view.hpp"

namespace tidal::gateway {

// The information categories of IEC 61400-26-1 that a turbine here can be in. The last two are
// "non-operative", and the others count as available.
enum class TimeCategory : std::uint8_t {
  full_performance,
  partial_performance,
  technical_standby,
  out_of_environmental_specification,
  requested_shutdown,
  scheduled_maintenance,
  forced_outage,
};

inline constexpr auto time_category_names =
    std::to_array<std::string_view>({"full_performance", "partial_performance", "technical_standby",
                                     "out_of_environmental_specification", "requested_shutdown",
                                     "scheduled_maintenance", "forced_outage"});

enum class LossCause : std::uint8_t { export_limit, derate, stop, lock, fault };
inline constexpr std::size_t loss_causes = 5;

// Of one turbine or many, over any time. Every field is a sum.
struct EnergyTotals {
  std::int64_t energy_j = 0;
  std::int64_t gap_energy_j = 0;  // the part of it that the meter counted during gaps
  std::int64_t metered_ms = 0;    // the time whose energy is known, observed or not
  std::array<std::int64_t, time_category_names.size()> time_ms{};
  std::array<std::int64_t, loss_causes> lost_j{};
  std::int64_t unknown_loss_ms = 0;  // the observed time without a measured flow, and so any loss

  // The same fields in the same order, as they are stored and sent.
  using Columns = std::array<std::int64_t, 4 + time_category_names.size() + loss_causes>;
  [[nodiscard]] Columns columns() const;
  static EnergyTotals of(const Columns& columns);

  [[nodiscard]] std::int64_t observed_ms() const;
  [[nodiscard]] std::int64_t available_ms() const;
  [[nodiscard]] std::int64_t lost_in_all_j() const;
  [[nodiscard]] std::int64_t lost_to(LossCause cause) const {
    return lost_j.at(static_cast<std::size_t>(cause));
  }

  [[nodiscard]] EnergyTotals scaled(double factor) const;
  EnergyTotals& operator+=(const EnergyTotals& other);
  friend bool operator==(const EnergyTotals&, const EnergyTotals&) = default;
  friend EnergyTotals operator-(EnergyTotals left, const EnergyTotals& right) {
    return left += right.scaled(-1);
  }
};

// What a turbine is doing at one moment.
struct OperatingPoint {
  TimeCategory category{};
  double power_w = 0;
  std::array<double, loss_causes> lost_w{};
  bool is_loss_unknown = false;
};

// What a turbine's meter showed in one cycle.
struct MeterReading {
  UtcTime at;  // by the clock of the gateway that read it
  Cycle cycle;
  std::uint64_t meter_j = 0;  // zero if the turbine has no meter
};

struct EnergyReading : MeterReading {
  OperatingPoint point;
  bool follows_restart = false;  // of the turbine or its rotor, since the reading before
  RunId run{};                   // zero until the turbine has checked its proof
  std::optional<std::uint64_t> meter_at_start_j;  // none if the turbine does not know
};

// A rotor's way back to power is charged to whatever stopped it, for at most this long.
inline constexpr Duration longest_recovery = 1min;

// Takes the readings of one turbine.
class EnergyReader {
 public:
  // None unless the turbine has a current sample that has not been read yet.
  std::optional<EnergyReading> read(const TurbineView& turbine, const TurbineType& type,
                                    const ClockReadings& now);

 private:
  [[nodiscard]] bool has_restarted(const TurbineView& turbine) const;
  [[nodiscard]] bool was_interrupted(const TurbineView& turbine, const ClockReadings& now) const;
  bool is_first_start(const TurbineView& turbine, LocalTime now);

  std::optional<LocalTime> first_start_ends_;
  bool awaits_first_restart_ = false;
  Cycle last_read_;
  ActuatorFeedback last_feedback_;
  TurbineState last_state_{};
  Cycle last_generation_;
  LocalTime read_at_ = LocalTime::min();
  // A rotor takes a while to get back to power, and that loss belongs to whatever stopped it.
  LossCause stopped_by_{};
  LocalTime stopped_at_ = LocalTime::min();  // when it last was, until it has recovered
};

struct AccountingRules {
  Ratings ratings;
  Duration cycle_length{};
  Duration longest_observed{};  // readings that are further apart have a gap between them
};

// Gateways' wall clocks are taken to be closer than this.
inline constexpr UtcTime::duration tolerated_skew = 1min;

UtcTime::duration time_of(std::int64_t cycles, Duration cycle_length);

// Whether the turbine can have made so much in that time. If not, its meter has jumped.
bool is_possible(std::uint64_t energy_j, UtcTime::duration time, const Ratings& ratings);

// Whether the time between them was observed, or else is a gap. A turbine says nothing while it
// restarts, so that is a gap at every gateway, however close their readings happen to be.
bool is_observed(const EnergyReading& before, const EnergyReading& after,
                 const AccountingRules& rules);

// Of time that was observed.
EnergyTotals totals_between(const EnergyReading& before, const EnergyReading& after,
                            const AccountingRules& rules);

}  // namespace tidal::gateway
