// The whole array at one instant, worked out once for all who show or judge it.
//
// Silence proves little, since it may be this gateway that is cut off. So a replica counts as down
// only on the evidence of its own unit, and where there is none its health is unknown. A host that
// holds no seat has no unit to speak for it, and counts as lost if this gateway hears only others.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "core/schedule/schedule.hpp"
#include "gateway/core/array_view.hpp"
#include "gateway/core/calendar.hpp"

namespace tidal::gateway {

enum class Health : std::uint8_t {
  unknown,         // none of its unit is heard
  down,            // its unit goes on without it, or is heard while it is not
  unsynchronized,  // its unit goes on without it, and it says that its clock is why
  waiting,         // it is heard, but its unit decides nothing
  serving,
};

enum class HostState : std::uint8_t { up, degraded, lost, unknown, last = unknown };

struct HostSurvey {
  HostRole role = HostRole::active;
  std::vector<TurbineId> turbines;   // in whose units it holds a seat
  std::vector<Health> replicas;      // likewise
  std::set<HostId> standing_in_for;  // as a spare
  std::set<HostId> replaced_by;      // the spares that hold places which the plan gives it
  int replaced_replicas = 0;         // how many those are
  int whole_replicas = 0;
  int sound_replicas = 0;  // whole, and with a disk that works
  int drained_replicas = 0;
  int planned_leaders = 0;  // that the schedule wants to lead
  int leaders = 0;          // that their units have decided on
  int unsure_clocks = 0;
  int failing_disks = 0;
  bool is_losing_records = false;
  std::optional<Duration> clock_bound;  // the widest among its sure replicas
  std::set<Build> builds;               // of the replicas that are heard
  HostState state = HostState::unknown;

  [[nodiscard]] bool is_idle_spare() const { return role == HostRole::spare && replicas.empty(); }
};

struct Survey {
  Calendar calendar;
  Summary summary;
  std::vector<TurbineView> turbines;
  std::vector<std::array<Health, replicas_per_unit>> health;  // by turbine
  std::vector<UnitHosts> holders;                             // likewise
  std::vector<HostSurvey> hosts;
  std::set<Build> sound_builds;           // of all sound replicas
  std::set<Format> turbine_formats;       // the newest that each turbine's interface speaks
  std::optional<std::int64_t> flow_mm_s;  // the mean over the turbines that are measured
};

// As Gateway::hears.
using Hears = std::function<bool(Instance)>;

Survey survey_of(
    const ArrayView& array, const Schedule& schedule, LocalTime now, UtcTime utc,
    const Hears& hears = [](Instance) { return false; });

}  // namespace tidal::gateway
