#include "gateway/json/hosts.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "gateway/json/parsed.hpp"
#include "os/this_build.hpp"

namespace tidal {

NLOHMANN_JSON_SERIALIZE_ENUM(HostRole, {{HostRole::active, name_of(HostRole::active)},
                                        {HostRole::spare, name_of(HostRole::spare)},
                                        {HostRole::retired, name_of(HostRole::retired)}})

}  // namespace tidal

namespace tidal::gateway {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BuildFacts, name, format, laws)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostFacts, host, replicas, whole, drained, leading,
                                   planned_leading, role, lost, standing_in_for, replaced_by,
                                   builds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FormatFacts, format, units)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fleet, gateway, gateway_build, schedule, cycle_us, builds, hosts,
                                   laws, formats, turbine_formats)

std::string use_of(HostRole role, const std::set<HostId>& standing_in_for,
                   const std::set<HostId>& replaced_by) {
  if (!replaced_by.empty()) return fmt::format("replaced by host {}", fmt::join(replaced_by, ", "));
  if (!standing_in_for.empty())
    return fmt::format("spare, standing in for host {}", fmt::join(standing_in_for, ", "));
  if (role == HostRole::active) return "";
  return role == HostRole::spare ? "spare, idle" : "retired";
}

std::string text_of(Hash fingerprint) {
  return fmt::format("{:016x}", static_cast<std::uint64_t>(fingerprint));
}

BuildFacts facts_of(const Build& build) { return nlohmann::json::parse(os::to_json(build)); }

std::string to_json(const Fleet& fleet) { return nlohmann::json(fleet).dump(); }
std::optional<Fleet> fleet_from(std::string_view json) { return parsed<Fleet>(json); }
std::optional<BuildFacts> build_from(std::string_view json) { return parsed<BuildFacts>(json); }

}  // namespace tidal::gateway
