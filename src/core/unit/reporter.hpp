// The frames that a replica sends on a fixed period: heartbeats to its unit, reports to gateways
// and spare hosts, and time frames to the replicas of other units whose clocks it is compared with.
#pragma once

#include "core/unit/context.hpp"
#include "core/unit/learner.hpp"

namespace tidal {

class Reporter {
 public:
  void on_sample(const Sample& sample, Format turbine_format);
  void set_losing_records(bool losing) { losing_records_ = losing; }

  // ---- At the close of each cycle ----

  // To every node of the unit that has had no frame in this cycle, so that it can read this
  // replica's clock. If the cycle is not going well, to both peers in any case.
  static void send_heartbeats(ReplicaContext& replica, const DivergenceDetector& divergence,
                              bool is_going_well);
  [[nodiscard]] static bool is_report_due(const ReplicaContext& replica);
  void send_reports(ReplicaContext& replica, const Learner& learner, ColdStartBlock blocked_by,
                    Duration clock_error);
  static void send_time_frames(ReplicaContext& replica, const Learner& learner);

  // ---- Once a cycle instead, while the replica is only a candidate ----

  void announce_candidate(ReplicaContext& replica);

  void add_regions(Regions& regions) { add_region(regions, candidate_cycles_, losing_records_); }

 private:
  std::uint32_t candidate_cycles_ = 0;
  Format turbine_format_ = 0;
  bool losing_records_ = false;
  decltype(Report::recorded) black_box_entries_;  // that samples have brought since the last report
};

}  // namespace tidal
