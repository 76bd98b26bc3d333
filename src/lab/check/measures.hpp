// Computes the report's figures. Each unit is measured separately, and percentiles are taken once
// all units are merged.
#pragma once

#include <map>
#include <vector>

#include "lab/check/export_means.hpp"
#include "lab/check/promises.hpp"

namespace tidal::lab {

// The earliest and the latest of some clocks, read at one instant.
struct ClockRange {
  ArrayTime earliest = ArrayTime::max();
  ArrayTime latest = ArrayTime::min();

  void include(ClockRange other) {
    *this = {std::min(earliest, other.earliest), std::max(latest, other.latest)};
  }
};

class Measures {
 public:
  Measures() = default;
  explicit Measures(const AnalyzedRun& run);

  void add_rejoin(Duration wait) { rejoin_waits_.push_back(wait); }
  void add_traffic(const RunInfo& run, const UnitEvidence& evidence);
  void merge(const Measures& other);

  // Fills in every figure except `first_cycle` and `last_cycle`.
  [[nodiscard]] RunFigures figures(const RunInfo& run) const;

 private:
  struct Sent {
    double datagrams = 0;
    double bytes = 0;
  };

  void add_service(const AnalyzedRun& run);
  void add_stops(const AnalyzedRun& run);
  void add_returns(const AnalyzedRun& run);
  void add_moves(const AnalyzedRun& run);
  void add_requests(const AnalyzedRun& run);
  void add_skew(const UnitRun& run);
  void add_to_steps(const Recorded<TrafficTotals>& from, const Recorded<TrafficTotals>& to);
  [[nodiscard]] Sent busiest_window() const;

  RunFigures counts_;
  std::uint64_t missed_at_leader_faults_ = 0;
  double datagrams_ = 0;
  double time_datagrams_ = 0;
  double bytes_ = 0;
  double wakes_ = 0;
  std::map<std::int64_t, Sent> sent_by_step_;  // steps of `clock_probe_period`, in true time
  std::vector<Duration> rejoin_waits_;
  std::vector<Duration> unit_skews_;
  std::map<TrueTime, ClockRange> array_spreads_;
  std::vector<Duration> acknowledgement_waits_;
  std::vector<Duration> effect_waits_;
  std::vector<Duration> curtailment_waits_;
  FarmOutput output_;
};

}  // namespace tidal::lab
