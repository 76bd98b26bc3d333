// The rules for each promise, which are in files named after it. P4's are in service.cpp, and
// replay.cpp has one more rule of P1 and one of P3.
#pragma once

#include <algorithm>
#include <initializer_list>
#include <map>

#include "lab/check/history.hpp"
#include "lab/check/outages.hpp"
#include "lab/check/report.hpp"
#include "lab/check/service.hpp"
#include "lab/check/unit_run.hpp"

namespace tidal::lab {

// A unit's run, and all that is derived from its records before the rules apply. Each member is
// computed from those above it.
struct AnalyzedRun : UnitRun {
  AnalyzedRun(const UnitRun& run, LoneLaws& laws, Findings& findings)
      : UnitRun(run), replayed(replay(*this, history, generations, laws, findings)) {}
  AnalyzedRun(const AnalyzedRun&) = delete;  // its members point into each other
  AnalyzedRun& operator=(const AnalyzedRun&) = delete;

  Reintegration reintegration{evidence};
  DecisionHistory history{evidence};
  std::vector<GenerationLog> generations = rebuild_generations(evidence, history, timeline);
  Replay replayed;
  std::vector<Outage> outages = find_outages(*this, reintegration, replayed.served);
  Lateness lateness{*this, outages};
  Votes votes{*this};
  std::vector<StopEpisode> stops = follow_stops(*this, generations, replayed, votes, outages);
  Service service = measure_service(*this, replayed, stops, outages, lateness);
};

// From a replica's restart or move until it is reintegrated.
struct Rejoin {
  TrueTime started;
  std::optional<TrueTime> reintegrated;
};

// The rejoins that began in the window.
std::vector<Rejoin> find_rejoins(const UnitRun& run, const Reintegration& reintegration);

// A running turbine went far longer than P6 allows, in true time, with neither a command nor a
// stop.
struct Lapse {
  Cycle since;
  Duration length{};
};

std::vector<Lapse> find_lapses(const UnitRun& run);  // needs the faults on record

// Each request as its client first sent it.
std::map<RequestId, const Requested*> first_attempts(const UnitEvidence& evidence);

// A condition of each replica, such as being synchronized, that its events switch on and off.
class ReplicaFlag {
 public:
  // If the oldest records were deleted, the condition is assumed to hold at first.
  ReplicaFlag(const UnitRun& run, EventKind begins, std::initializer_list<EventKind> ends)
      : blank_{{TrueTime::min(), 0, run.begins_late}} {
    for (const auto& event : run.evidence.events) {
      if (event.kind != begins && std::ranges::count(ends, event.kind) == 0) continue;
      Switches& switches = switches_.try_emplace({event.index, event.host}, blank_).first->second;
      switches.push_back({event.at, event.order, event.kind == begins});
    }
  }

  template <typename T>
  [[nodiscard]] bool held_at(const Recorded<T>& record) const {
    const Switches& switches = switches_of(record.index, record.host);
    return std::prev(std::ranges::upper_bound(switches, record.order, {}, &Switch::order))->on;
  }

  // Whether the condition held in any wake that can have sent a vote for one of these states. A
  // vote with no state behind it is for P6 to report.
  [[nodiscard]] bool held_with_any(std::span<const HeldState> states) const {
    return states.empty() ||
           std::ranges::any_of(states, [&](const HeldState& each) { return held_with(each); });
  }

 private:
  [[nodiscard]] bool held_with(const HeldState& state) const {
    const auto [step, next, vote] = state;
    if (held_at(*step)) return true;
    const Switches& switches = switches_of(step->index, step->host);
    for (auto each = std::ranges::upper_bound(switches, step->order, {}, &Switch::order);
         each != switches.end(); ++each) {
      if (next != nullptr && (each->order > next->order || each->at == next->at)) break;
      if (each->on) return true;
    }
    return false;
  }

  struct Switch {
    TrueTime at;
    std::uint32_t order = 0;
    bool on = false;
  };
  using Switches = std::vector<Switch>;

  [[nodiscard]] const Switches& switches_of(ReplicaIndex index, HostId host) const {
    for (const auto& [writer, switches] : switches_) {
      if (writer.first == index && HostHistory::may_be_same(writer.second, host)) return switches;
    }
    return blank_;
  }

  Switches blank_;
  std::map<std::pair<ReplicaIndex, HostId>, Switches> switches_;
};

void check_fence(const AnalyzedRun& run, Findings& findings);       // P1
void check_agreement(const AnalyzedRun& run, Findings& findings);   // P2
void check_setpoints(const AnalyzedRun& run, Findings& findings);   // P3
void check_effects(const AnalyzedRun& run, Findings& findings);     // P3
void check_silence(const AnalyzedRun& run, Findings& findings);     // P5
void check_safe_stops(const AnalyzedRun& run, Findings& findings);  // P6
void check_membership(const AnalyzedRun& run, Findings& findings);  // P7, for safety
void check_locks(const AnalyzedRun& run, Findings& findings);       // P8
void check_blades(const AnalyzedRun& run, Findings& findings);      // P3, P6 and P8

// P7, for service. `rejoins` are those of the entire array.
void check_rejoining(const AnalyzedRun& run, std::span<const Rejoin> rejoins, Findings& findings);

}  // namespace tidal::lab
