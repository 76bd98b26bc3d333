#include "apps/cli/energy_copy.hpp"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "client/gateway_pool.hpp"
#include "gateway/energy/backup_routes.hpp"

namespace tidal {

std::optional<gateway::Access> energy_source(const std::vector<gateway::Access>& sources,
                                             BackupCounts& counts) {
  std::string why = "no gateway has caught up on it";
  for (int retries = 0; retries < backup_retries; ++retries) {
    for (const gateway::Access& source : sources) {
      gateway::Client one{source};
      const gateway::Reply reply = one.send("GET", gateway::energy_log_path);
      if (gateway::HttpStatus{reply.status} != gateway::HttpStatus::ok) {
        why = gateway::detail_of(reply.body);
      } else if (send_with_retries(one, "GET", "/api/v1/gateways").at("ledger") == "current") {
        return source;
      }
    }
    std::this_thread::sleep_for(backup_retry_period);
  }
  counts.note_unfinished("The backup lacks the energy totals: " + why);
  return std::nullopt;
}

void copy_energy(const gateway::Access& source,
                 const std::function<void(const nlohmann::json&)>& take) {
  gateway::Client client{source};
  for (std::string path = gateway::energy_log_path;;) {
    const nlohmann::json page = send_with_retries(client, "GET", path);
    for (const nlohmann::json& batch : page.at("batches")) take(batch);
    if (!page.contains("next")) return;
    path = fmt::format("{}?after={}", gateway::energy_log_path, page["next"].get<std::string>());
  }
}

EnergyRestore::EnergyRestore(const gateway::Access& access, BackupCounts& counts)
    : access_(access), counts_(counts) {
  for (const std::string& url : access.gateways) gateways_.try_emplace(url, access.only(url));
}

// A gateway that is not named is called at the URL that the others give for it.
void EnergyRestore::add_unnamed_gateways() {
  std::map<std::size_t, std::string> urls;
  std::set<std::size_t> reached;
  std::set<std::string> answered;
  const auto identify = [&](const std::string& url) {
    const gateway::Reply reply = gateways_.at(url).send("GET", "/api/v1/gateways");
    if (gateway::HttpStatus{reply.status} != gateway::HttpStatus::ok) return;
    answered.insert(url);
    const auto answer = nlohmann::json::parse(reply.body);
    for (std::size_t index = 0; const nlohmann::json& each : answer.at("gateways")) {
      urls[index] = each.at("url");
      if (each.at("this") == true) reached.insert(index);
      ++index;
    }
  };
  for (const std::string& url : access_.gateways) identify(url);
  for (const auto& [index, url] : std::map{urls}) {
    if (reached.contains(index)) continue;
    const auto [added, is_new] = gateways_.try_emplace(url, access_.only(url));
    if (is_new) identify(url);
    // One that is named and fails is noted when it is sent a batch.
    if (reached.contains(index) || (!is_new && !answered.contains(url))) continue;
    counts_.note_unfinished(fmt::format(
        "Gateway {} lacks the energy totals, so keep the backup and repeat this with its URL too",
        index));
    if (is_new) gateways_.erase(added);
  }
}

void EnergyRestore::send(const nlohmann::json& batch) {
  if (!std::exchange(has_begun_, true)) add_unnamed_gateways();
  for (auto each = gateways_.begin(); each != gateways_.end();) {
    try {
      send_with_retries(each->second, "POST", gateway::energy_log_path, batch.dump());
      ++each;
    } catch (const std::runtime_error& error) {
      counts_.note_unfinished(
          fmt::format("{} lacks the energy totals, so keep the backup and repeat this: {}",
                      each->first, error.what()));
      each = gateways_.erase(each);
    }
  }
}

}  // namespace tidal
