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

// From a replica's restart or move until it is reintegrated.
struct Rejoin {
  TrueTime started;
  std::optional<TrueTime> reintegrated;
};

// The rejoins that began in the window.
std::vector<Rejoin> find_rejoins(const UnitRun& run, const Reintegration& reintegration);

// The latest moment at which a command can have left its sender.
TrueTime latest_sending(const UnitRun& run, const Recorded<Judged>& command);

// A condition of each replica, such as being synchronized, that its events switch on and off.
class ReplicaFlag {
 public:
  // If the oldest records were deleted, the condition is assumed to hold at first.
  ReplicaFlag(const UnitRun& run, EventKind begins, std::initializer_list<EventKind> ends)
      : host_history_(run.host_history), blank_{{TrueTime::min(), 0, run.begins_late}} {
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

  // Whether the condition held at some time in the interval for the replica that made this command.
  // A deputy may not know of a move since its last decision, so its old host counts too.
  [[nodiscard]] bool held_sometime(const Judged& command, TrueTime from, TrueTime until) const {
    const auto held_for_holder_in = [&](Cycle cycle) {
      const ReplicaIndex index = command.replica;
      return held_sometime(switches_of(index, host_history_.in(index, cycle)), from, until);
    };
    return held_for_holder_in(command.cycle) ||
           (command.is_solo() && held_for_holder_in(command.decided));
  }

 private:
  struct Switch {
    TrueTime at;
    std::uint32_t order = 0;
    bool on = false;
  };
  using Switches = std::vector<Switch>;

  static bool held_sometime(const Switches& switches, TrueTime from, TrueTime until) {
    return std::any_of(std::prev(std::ranges::lower_bound(switches, from, {}, &Switch::at)),
                       std::ranges::upper_bound(switches, std::max(from, until), {}, &Switch::at),
                       [](const Switch& change) { return change.on; });
  }

  [[nodiscard]] const Switches& switches_of(ReplicaIndex index, HostId host) const {
    for (const auto& [writer, switches] : switches_) {
      if (writer.first == index && HostHistory::may_be_same(writer.second, host)) return switches;
    }
    return blank_;
  }

  const HostHistory& host_history_;
  Switches blank_;
  std::map<std::pair<ReplicaIndex, HostId>, Switches> switches_;
};

void check_fence(const UnitRun& run, std::span<const GenerationLog> generations,
                 std::span<const StopEpisode> stops, Findings& findings);
void check_agreement(const UnitRun& run, const DecisionHistory& history, Findings& findings);
void check_setpoints(const UnitRun& run, std::span<const GenerationLog> generations,
                     Findings& findings);
void check_durable_version(const UnitRun& run, std::span<const GenerationLog> generations,
                           const Reintegration& reintegration, const std::vector<Outage>& outages,
                           Findings& findings);

void check_silence(const UnitRun& run, const std::vector<Outage>& outages, Findings& findings);
void check_safe_stops(const UnitRun& run, const std::vector<Outage>& outages, const Votes& votes,
                      std::span<const StopEpisode> stops, Findings& findings);
void check_admission(const UnitRun& run, const DecisionHistory& history,
                     const Reintegration& reintegration, Findings& findings);
void check_moves(const UnitRun& run, const Reintegration& reintegration, Findings& findings);
void check_recovery(const UnitRun& run, const DecisionHistory& history,
                    const Reintegration& reintegration, Findings& findings);

// `rejoins` are those of the entire array.
void check_rejoin_cost(const UnitRun& run, const std::vector<Outage>& outages,
                       const Service& service, std::span<const Rejoin> rejoins, Findings& findings);

}  // namespace tidal::lab
