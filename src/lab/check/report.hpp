// The checker's verdict and figures. docs/records.md says what each one means.
#pragma once

#include <fmt/format.h>

#include <array>
#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "record/run_info.hpp"

namespace tidal::lab {

enum class PromiseId : std::uint8_t { p1, p2, p3, p4, p5, p6, p7, p8 };
inline constexpr std::array all_promises{PromiseId::p1, PromiseId::p2, PromiseId::p3,
                                         PromiseId::p4, PromiseId::p5, PromiseId::p6,
                                         PromiseId::p7, PromiseId::p8};

std::string name_of(PromiseId promise);

struct CheckCount {
  std::uint64_t checked = 0;
  std::uint64_t broken = 0;
  std::uint64_t unjudged = 0;  // checks that failed, but for which a lost record may be to blame
};

using CheckCounts = std::array<CheckCount, all_promises.size()>;  // by promise

void add_tallies(CheckCounts& sum, const CheckCounts& more);

// The breaches that a late node could cause: gaps and needless stops (P4), and P7's delays.
struct DelayCount {
  std::uint64_t broken = 0;
  std::uint64_t starved = 0;  // of those, where the machine withheld CPU from the nodes concerned
  std::uint64_t cycles = 0;   // of all turbines
  std::uint64_t withheld_cycles = 0;  // these two are as in lateness.hpp
  std::uint64_t unjudged_cycles = 0;

  DelayCount& operator+=(const DelayCount& more);
};

struct Violation {
  PromiseId promise = PromiseId::p1;
  TurbineId turbine = 0;
  Cycle cycle;
  std::string what;
};

// What a run of this kind cannot show, and the promises that are therefore judged only in part.
struct NotJudged {
  std::vector<PromiseId> promises;
  std::string what;
};

// Why a stop is not ridden through.
enum class RideThroughObstacle : std::uint8_t {
  none,
  switched_off,
  trip,
  new_plant,  // no majority had commanded it before the stop
  new_generation,
  budget,
  age,
  last = age,
};

std::string_view name_of(RideThroughObstacle obstacle);

// A percentile of nothing is empty, and a ratio of nothing is zero.
struct RunFigures {
  Cycle first_cycle;
  Cycle last_cycle;
  std::uint64_t turbine_cycles = 0;
  std::uint64_t unserved = 0;
  double unserved_per_million = 0;
  std::uint64_t longest_unserved = 0;
  std::uint64_t held_cycles = 0;  // of the unserved, those spent feathered after a cold start
  std::uint64_t resume_cycles_max = 0;
  std::uint64_t latched_stops = 0;
  std::uint64_t released_stops = 0;
  std::uint64_t automatic_restarts = 0;  // of stops that are not among the latched ones
  // By reason, the stops that began as recoverable and ceased to be.
  std::array<std::uint64_t, static_cast<std::size_t>(RideThroughObstacle::last) + 1>
      ride_throughs_ended{};
  std::uint64_t deputy_commands = 0;
  std::uint64_t missed = 0;
  double missed_per_million = 0;
  std::uint64_t worst_gap = 0;
  std::uint64_t plant_late_cycles = 0;
  std::uint64_t machine_stall_gaps = 0;
  std::uint64_t leader_faults = 0;
  double missed_per_leader_fault = 0;
  std::uint64_t safe_stops = 0;
  std::uint64_t needless_stops = 0;
  std::uint64_t safe_stop_cycles_max = 0;
  std::uint64_t rejoins = 0;
  std::optional<double> rejoin_ms_p99;
  std::uint64_t moves = 0;
  double spare_ms_max = 0;
  std::optional<double> skew_unit_us_p999;
  std::optional<double> skew_array_us_p999;
  std::uint64_t setpoints_saved = 0;
  std::uint64_t setpoints_refused = 0;
  std::uint64_t setpoints_unknown = 0;
  std::optional<double> setpoint_ack_ms_p99;
  std::optional<double> setpoint_effect_ms_p99;
  std::optional<double> curtail_effect_ms_max;
  double datagrams_per_turbine_cycle = 0;
  double bytes_per_turbine_cycle = 0;
  std::optional<double> peak_datagrams_per_turbine_cycle;  // these two only in an experiment
  std::optional<double> peak_bytes_per_turbine_cycle;
  double wakes_per_turbine_cycle = 0;
  double sync_datagrams_per_node_s = 0;
  std::optional<double> export_over_percent_max;  // see ExportErrors
  std::optional<double> export_under_percent_max;
};

// A crash, hang, leak or NaN of a DISCON library, which its replay has repeated.
struct LibraryFault {
  TurbineId turbine = 0;
  Cycle cycle;
  std::string cause;
};

struct RunReport {
  RunInfo run;  // with its window closed
  CheckCounts promises{};
  DelayCount delays;
  std::vector<Violation> violations;          // the earliest few of each promise, oldest first
  std::vector<std::string> missing_evidence;  // a run with any has not passed
  std::vector<NotJudged> not_judged;
  RunFigures figures;
  std::uint64_t library_commands = 0;  // in the window, and equal to those of a lone copy
  std::vector<LibraryFault> library_faults;

  // As the window closes.
  std::vector<TurbineId> stopped_turbines;      // held by a safe stop
  std::vector<TurbineId> held_turbines;         // feathered until their locks are confirmed
  std::vector<TurbineId> uncommanded_turbines;  // both, and any other with no recent command
  std::vector<TurbineId> degraded_turbines;     // with fewer than three reintegrated replicas
  std::vector<TurbineId> stalled_turbines;      // those of the above that stalls alone explain

  // Those that a stall, or CPU withheld from late nodes, cost a stop, a long gap or their recovery.
  std::vector<TurbineId> starved_turbines;

  [[nodiscard]] const CheckCount& tally(PromiseId promise) const {
    return promises.at(static_cast<std::size_t>(promise));
  }
  [[nodiscard]] bool passed() const;

  // The verdict on every promise is "held". A run may pass without that.
  [[nodiscard]] bool held_in_full() const;

  // Service fell short, and the machine left under half of all cycles to judge. That is no pass.
  [[nodiscard]] bool is_too_starved_to_judge() const;

  // It has not passed, but the records put all that is amiss down to the machine. That is the open
  // bug NOISE-3.
  [[nodiscard]] bool failed_by_starvation() const;

  // Every turbine is commanded at the end, and none had a latched stop or over 0.5 s unserved.
  [[nodiscard]] bool kept_running() const;

  [[nodiscard]] bool recovered() const {
    return uncommanded_turbines.empty() && degraded_turbines.empty();
  }
  [[nodiscard]] bool recovered_but_for_stalls() const;
};

// "held", "broken", "partly judged" or "not judged".
std::string_view verdict_on(const CheckCount& tally, bool judged_in_full = true);

// The phrase that opens every summary of a run or a campaign.
std::string describe_service(double unserved_per_million, std::uint64_t latched_stops);

nlohmann::json report_json(const RunReport& report);

// Writes that as `run`/report.json. Throws InputError.
void write_report(const std::filesystem::path& run, const RunReport& report);

// A few lines for a person, each ending in a newline.
std::string summarize(const RunReport& report);

// Collects the results of the rules for one unit.
class Findings {
 public:
  explicit Findings(TurbineId turbine) : turbine_(turbine) {}

  // Counts one check, and returns whether it held. The message is made only if it did not. Most
  // rules look for a record that justifies another, so where records were lost a failure proves
  // nothing, and is counted as unjudged.
  template <typename... Arguments>
  bool expect(bool held, PromiseId promise, Cycle cycle, fmt::format_string<Arguments...> otherwise,
              Arguments&&... arguments) {
    if (!held && lacks_records_) {
      ++tallies_.at(static_cast<std::size_t>(promise)).unjudged;
      return false;
    }
    return expect_despite_losses(held, promise, cycle, otherwise,
                                 std::forward<Arguments>(arguments)...);
  }

  // For a rule that the records at hand break by themselves, whatever others there were.
  template <typename... Arguments>
  bool expect_despite_losses(bool held, PromiseId promise, Cycle cycle,
                             fmt::format_string<Arguments...> otherwise, Arguments&&... arguments) {
    CheckCount& tally = tallies_.at(static_cast<std::size_t>(promise));
    ++tally.checked;
    if (held) return true;
    ++tally.broken;
    keep_if_early(violations_, {promise, turbine_, cycle,
                                fmt::format(otherwise, std::forward<Arguments>(arguments)...)});
    return false;
  }

  // Notes that the last breach was one that a late node could cause.
  void count_as_delay(bool starved) {
    if (lacks_records_) return;
    ++delays_.broken;
    if (starved) ++delays_.starved;
  }

  void count_cycles(const DelayCount& cycles) { delays_ += cycles; }

  // Counts many checks that held.
  void credit(PromiseId promise, std::uint64_t checks) {
    tallies_.at(static_cast<std::size_t>(promise)).checked += checks;
  }

  void add_missing_evidence(std::string_view what) {
    missing_evidence_.push_back(fmt::format("turbine {}: {}", turbine_, what));
  }

  // Call this before any rule is applied.
  void note_lost_records() { lacks_records_ = true; }
  [[nodiscard]] bool lacks_records() const { return lacks_records_; }

  void add_to(RunReport& report) const;

 private:
  // One bug breaks a promise many times, and only the earliest violations are useful. `kept` stays
  // sorted by cycle, although the rules find violations in another order.
  static void keep_if_early(std::vector<Violation>& kept, Violation violation);

  TurbineId turbine_;
  bool lacks_records_ = false;
  CheckCounts tallies_{};
  DelayCount delays_;
  std::vector<Violation> violations_;
  std::vector<std::string> missing_evidence_;
};

}  // namespace tidal::lab
