// The messages that a replica sends outside its unit, each on a fixed period: reports to gateways
// and spare hosts.
#pragma once

#include <cstdint>

#include "core/unit/confirmations.hpp"
#include "core/unit/outlook.hpp"

namespace tidal {

// The cycle, offset by phase and replica, so that no gateway gets all its reports in one cycle.
// Replicas that wake together send together, and so share datagrams.
std::uint64_t staggered(Cycle cycle, const Timetable& timetable, ReplicaIndex index);

// As two reports, if its black box entries would make one too long for a frame.
void post_report(const Recipients& to, const Report& report, Outbox& outbox);

class Reporter {
 public:
  // What a report says of the replica itself.
  struct Standing {
    Role role = Role::joining;
    ColdStartBlock blocked_by = ColdStartBlock::none;
    bool is_reintegrated = false;
    Duration clock_error{};
    bool asks_for_check = false;
  };

  void on_sample(const SampleFrame& frame, Format turbine_format);
  void on_recorded(const SignalValues& values);
  void on_other_type();  // a sample was dropped for its tag
  void set_losing_records(bool losing) { losing_records_ = losing; }
  void set_cpu_load(CpuLoad load) { links_.cpu = load; }
  void on_frame_from_unit(ReplicaIndex from, SilentNetworks silent) {
    if (from < links_.silent_networks.size()) links_.silent_networks[from] = silent;
  }

  // ---- In each cycle ----
  [[nodiscard]] static bool is_report_due(const Outlook& replica);
  void send_reports(const Outlook& replica, const DecidedSummary& decided, const Standing& standing,
                    Outbox& outbox);
  static void tell_own_monitor(const Outlook& replica, Outbox& outbox);

  // ---- Once a cycle instead, while the replica is not assigned to this host ----
  // Returns whether its peers are due a heartbeat.
  bool announce_candidate(const Topology& topology, Outbox& outbox);

  void add_regions(Regions& regions) { add_region(regions, candidate_cycles_, losing_records_); }

 private:
  std::uint32_t candidate_cycles_ = 0;
  Format turbine_format_ = 0;
  bool losing_records_ = false;
  bool has_signals_ = false;  // these two since the last report
  bool has_heard_other_type_ = false;
  LinkHealth links_;
  decltype(Report::recorded) black_box_entries_;  // that samples have brought since the last report
  SignalReport signals_;
};

}  // namespace tidal
