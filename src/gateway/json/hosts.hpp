// The array as one who maintains it sees it: by host and by build.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/schedule/schedule.hpp"
#include "core/wire/build.hpp"

namespace tidal::gateway {

// A Build, as the interface tells it.
struct BuildFacts {
  std::string name;
  Format format = 0;           // the newest that it speaks
  std::set<std::string> laws;  // their fingerprints
};

// The numbers count the host's replicas.
struct HostFacts {
  HostId host = 0;
  int replicas = 0;
  int whole = 0;  // and with a disk that works
  int drained = 0;
  int leading = 0;
  int planned_leading = 0;
  HostRole role = HostRole::active;
  bool lost = false;
  std::set<HostId> standing_in_for;
  std::set<HostId> replaced_by;
  std::set<std::string> builds;  // of those that are heard

  [[nodiscard]] bool is_whole() const { return whole == replicas && !lost; }

  // It is dead, and no unit misses it.
  [[nodiscard]] bool is_absent() const { return replicas == 0 && lost; }
};

// Like "spare, standing in for host 7". Empty for a host that is in its planned use.
std::string use_of(HostRole role, const std::set<HostId>& standing_in_for,
                   const std::set<HostId>& replaced_by);

struct FormatFacts {
  Format format = 0;
  int units = 0;  // that are in it
};

struct Fleet {
  std::uint16_t gateway = 0;  // the one that tells this
  BuildFacts gateway_build;
  std::string schedule;  // its fingerprint
  std::int64_t cycle_us = 0;
  std::vector<BuildFacts> builds;  // of whole replicas, which a newcomer must get on with
  std::vector<HostFacts> hosts;
  std::set<std::string> laws;        // the fingerprints of those that units run
  std::vector<FormatFacts> formats;  // oldest first
  std::set<Format> turbine_formats;  // the newest that each turbine's interface speaks
};

std::string text_of(Hash fingerprint);
BuildFacts facts_of(const Build& build);

std::string to_json(const Fleet& fleet);
std::optional<Fleet> fleet_from(std::string_view json);
std::optional<BuildFacts> build_from(std::string_view json);

}  // namespace tidal::gateway
