#include "apps/cli/backup_calls.hpp"

#include <fmt/format.h>

#include <thread>

#include "apps/cli/selection.hpp"
#include "client/terminal.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/maintenance/fleet.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/orders/setpoints.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;

}  // namespace

void BackupCounts::leave_out(TurbineId turbine, std::string_view why) {
  if (!left_out.insert(turbine).second) return;
  clear_progress();
  fmt::print(stderr, "Not restored: turbine {}: {}\n", turbine, why);
}

void BackupCounts::note_unfinished(const std::string& what) {
  clear_progress();
  fmt::print(stderr, "{}\n", pasteable(what));
  is_unfinished = true;
}

bool BackupCounts::print(std::string_view verb, bool json) const {
  clear_progress();
  if (json) {
    Json counts{
        {"turbines", turbines}, {"left_out", left_out}, {"entries", entries}, {"locks", locks}};
    for (const auto& [turbine, why] : not_started) {
      counts["not_started"].push_back({{"turbine", turbine}, {"detail", why}});
    }
    fmt::print("{}\n", counts.dump());
  } else {
    fmt::print("{} the setpoints of {} turbines, and {} entries of accounts and the audit trail.\n",
               verb, turbines, entries);
    if (locks > 0) fmt::print("{} {} {}.\n", verb, locks, locks == 1 ? "lock" : "locks");
    for (const auto& [turbine, why] : not_started) {
      fmt::print("turbine {}: not started: {}\n", turbine, why);
    }
    if (!left_out.empty()) {
      const std::string which = selection_text({left_out.begin(), left_out.end()}, {});
      fmt::print("{}", pasteable(fmt::format(
                           "Left out: turbines {0}. See `tidal status --turbine {0}`, and try "
                           "again, which undoes the orders that were given since.\n",
                           which)));
    }
  }
  return left_out.empty() && !is_unfinished;
}

Json send_with_retries(gateway::Client& client, const std::string& method, const std::string& path,
                       const std::string& body) {
  for (int retries = 0;; ++retries, std::this_thread::sleep_for(backup_retry_period)) {
    gateway::Reply reply = client.send(method, path, body);
    const gateway::HttpStatus status{reply.status};
    const bool is_temporary = status == gateway::HttpStatus::too_many_requests ||
                              status == gateway::HttpStatus::service_unavailable;
    if (is_temporary && retries < backup_retries) continue;
    return Json::parse(body_of(std::move(reply)));
  }
}

std::vector<Cycle> wait_out_older_reports(gateway::Client& client) {
  const auto cycles =
      gateway::cycles_from(send_with_retries(client, "GET", "/api/v1/cycles").dump());
  if (!cycles) return {};
  std::this_thread::sleep_for(2 * gateway::stale_cycles * cycles->length);
  return cycles->by_turbine;
}

Json values_in_force(gateway::Client& client, Json& laws) {
  const Json status = send_with_retries(client, "GET", gateway::status_path).at("turbines");
  const Json parameters = send_with_retries(client, "GET", "/api/v1/parameters").at("turbines");
  Json all;
  for (std::size_t turbine = 0; turbine < status.size(); ++turbine) {
    const Json& shown = status[turbine];
    Json& values = all[turbine];
    laws[turbine] = parameters.at(turbine).value("law", Json{});
    if (shown.value("state", "") == "retired") values = Json::object();
    // A blocked unit shows what is on some disk, which may be older than what was saved.
    const bool is_known = shown.value("formation", 0UL) != 0 && !shown.contains("hold") &&
                          !shown.contains("awaits_locks");
    if (!is_known || !parameters.at(turbine).contains("parameters")) continue;
    for (const char* part : parameter_parts) {
      if (parameters[turbine].contains(part))
        values[part]["parameters"] = parameters[turbine][part];
    }
    gateway::for_each_setpoint(
        [&](const char* name, auto... /*rest*/) { values["setpoints"][name] = shown.at(name); });
  }
  return all;
}

Json libraries_among(const Json& laws, gateway::Client& client) {
  Json libraries = Json::object();
  std::set<Json> names(laws.begin(), laws.end());
  names.erase(nullptr);
  for (const ControlLaw& law : linked_laws()) names.erase(law.name);
  if (names.empty()) return libraries;
  const Json known = send_with_retries(client, "GET", gateway::laws_path).at("laws");
  for (const Json& law : known) {
    const std::string name = law.at("name");
    if (names.contains(name)) libraries[name] = law.at("fingerprint");
  }
  return libraries;
}

std::optional<Json> locks_in_force(gateway::Client& client) {
  gateway::Reply reply = client.get("/api/v1/locks");
  const gateway::HttpStatus status{reply.status};
  if (status == gateway::HttpStatus::service_unavailable) return std::nullopt;
  const Json answer = Json::parse(body_of(std::move(reply)));
  Json locks = answer.at("locks");
  for (const Json& lock : answer.value("last_known_locks", Json::array())) locks.push_back(lock);
  return locks;
}

}  // namespace tidal
