// What a backup and a restore both read from the array, and how they count what they have done.
#pragma once

#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "client/client.hpp"

namespace tidal {

inline constexpr Duration backup_retry_period = 100ms;
inline constexpr int backup_retries = 100;
inline constexpr int read_back_retries = 50;

inline constexpr std::array parameter_parts{"parameters", "kept_parameters", "unused_parameters"};

struct BackupCounts {
  std::size_t turbines = 0;
  std::set<TurbineId> left_out;
  std::size_t entries = 0;
  std::size_t locks = 0;
  bool is_unfinished = false;                    // for another reason than a turbine
  std::map<TurbineId, std::string> not_started;  // with who has locked it

  // Both say why at once.
  void leave_out(TurbineId turbine, std::string_view why);
  void note_unfinished(const std::string& what);

  // Returns whether nothing is left to do.
  [[nodiscard]] bool print(std::string_view verb, bool json) const;
};

// Retries for a gateway whose disk is busy, or that is catching up.
nlohmann::json send_with_retries(gateway::Client& client, const std::string& method,
                                 const std::string& path, const std::string& body = {});

// A gateway may not have heard of a change that another has just saved. But a report that took long
// on its way is not taken, and one that was taken shows only for as long again.
// Returns each turbine's cycle from before the wait.
std::vector<Cycle> wait_out_older_reports(gateway::Client& client);

// For each turbine {"setpoints": ..., "parameters": ...}, or null if they are not known. A
// retired turbine has an empty object. `laws` gets the name of each turbine's law, or null.
nlohmann::json values_in_force(gateway::Client& client, nlohmann::json& laws);

// The fingerprint, by name, of each of these laws that the array has and that is not built in. A
// name alone could later be given to other files.
nlohmann::json libraries_among(const nlohmann::json& laws, gateway::Client& client);

// A gateway that hears no turbine cannot tell.
// An unheard turbine's last known locks count, as a lock too many is the safer error.
std::optional<nlohmann::json> locks_in_force(gateway::Client& client);

}  // namespace tidal
