// The array as a maintainer sees it: by host, by build and by control law. Gateways serve this, and
// the commands that drain hosts and upgrade them read it, also from gateways of the previous build.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "config/site_names.hpp"
#include "core/schedule/schedule.hpp"
#include "core/wire/build.hpp"
#include "gateway/link/array_view.hpp"
#include "gateway/monitoring/snapshot.hpp"
#include "gateway/orders/setpoints.hpp"

namespace tidal::gateway {

// A Build, as the HTTP interface shows it.
struct BuildFacts {
  std::string name;
  Format format = 0;           // the newest that it speaks
  std::set<std::string> laws;  // their fingerprints
};

// The numbers count the host's replicas. In this file the members' names are the JSON keys.
struct HostFacts {
  HostId host = 0;
  int replicas = 0;
  int whole = 0;  // reintegrated, and with a working disk
  int drained = 0;
  int leading = 0;
  int planned_leading = 0;
  HostRole role = HostRole::active;
  bool lost = false;
  std::set<HostId> standing_in_for;
  std::set<HostId> replaced_by;
  std::set<std::string> builds;  // of the replicas that report
  bool lacks_format = false;     // it is a spare that runs, with a build that the units refuse
  int evacuated =
      0;  // on a spare while it is drained. These count as `drained`, but not as `replicas`
  bool drain_noted = false;   // a unit that has no replica there keeps its drain
  bool unfit = false;         // it is a spare that runs, but could not stand in
  std::string spare_build;    // that of an idle spare's `tidal`, if it says
  bool drain_missed = false;  // some unit could use this spare, and lacks its drain

  [[nodiscard]] bool has_drain() const { return drained > 0 || drain_noted; }

  [[nodiscard]] bool is_reintegrated() const { return whole == replicas && !lost; }

  [[nodiscard]] bool is_wholly_drained() const {
    return drained == replicas + evacuated && !drain_missed;
  }

  // The host is dead, and no unit has a replica on it.
  [[nodiscard]] bool is_absent() const { return replicas == 0 && lost; }
};

// Like "spare, standing in for host 7". Empty for a host that is in its planned use.
std::string use_of(HostRole role, const std::set<HostId>& standing_in_for,
                   const std::set<HostId>& replaced_by, bool is_unfit, const SiteNames& names);

struct FormatFacts {
  Format format = 0;
  int units = 0;  // that use it
};

struct Fleet {
  std::uint16_t gateway = 0;  // the one that answered
  BuildFacts gateway_build;
  std::string schedule;  // its fingerprint
  std::int64_t cycle_us = 0;
  // Of reintegrated replicas, which a new build must be compatible with.
  std::vector<BuildFacts> builds;
  std::vector<HostFacts> hosts;
  std::set<std::string> laws;        // the fingerprints of the built-in ones that units run
  std::vector<FormatFacts> formats;  // oldest first
  std::set<Format> turbine_formats;  // the newest that each turbine's interface speaks
};

BuildFacts facts_of(const Build& build);

std::string to_json(const Fleet& fleet);
std::optional<Fleet> fleet_from(std::string_view json);
std::optional<BuildFacts> build_from(std::string_view json);

// As this process, gateway number `gateway`, sees it.
Fleet fleet_of(const Snapshot& snapshot, const Schedule& schedule, std::uint16_t gateway);

inline constexpr const char* laws_path = "/api/v1/laws";
inline constexpr const char* law_switch_path = "/api/v1/laws/switch";

struct LawFacts {
  std::string name;
  std::string fingerprint;
  std::vector<TurbineId> running;
  std::vector<TurbineId> faulty;   // those of them whose units have found the law faulty
  std::size_t held_by = 0;         // how many reporting replicas have it installed
  std::vector<TurbineId> tripped;  // running it, and stopped by a trip since they were switched
};

struct LawsInService {
  std::vector<LawFacts> laws;  // the gateway's own, and any other that a turbine runs
  std::size_t turbines = 0;    // in service
  Timing timing;               // only its cycle and slot
  TurbineTypes types{};
  std::vector<TurbineId> in_service{};

  [[nodiscard]] const LawFacts& most_used() const;
};

// Each is a turbine, its law, and the cycle of a trip under that law.
using LawTrips = std::set<std::tuple<TurbineId, Hash, Cycle>>;

// As far as the dates in this gateway's memory show.
LawTrips trips_under_laws(const ArrayView& array, LocalTime now);

// The `noted` trips count too, whatever the dates.
LawsInService laws_in_service(const ArrayView& array, const ArrayConfig& config, LocalTime now,
                              const LawTrips& noted = {});
std::string to_json(const LawsInService& service);
LawsInService laws_from(std::string_view json);  // throws InputError

struct LawSwitch {
  std::vector<TurbineId> turbines;
  std::string law;
  std::optional<std::string> fingerprint{};  // that the law must have
};

// Throws InputError, also for a law that this build lacks.
LawSwitch parse_law_switch(std::string_view body, const TurbineNumbers& turbines);
std::string to_json(const LawSwitch& order);

}  // namespace tidal::gateway
