#include "apps/site/site_folder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "apps/site/init.hpp"
#include "config/config.hpp"
#include "core/schedule/stage.hpp"
#include "gateway/maintenance/candidate.hpp"
#include "os/disk_file.hpp"
#include "os/supervisor/keyrings.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t reloads_at_once = 10;

bool is_retired(const std::string& address, const ArrayConfig& config) {
  const os::Share share = os::Share::at(config, address);
  return !share.hosts.empty() && share.plants.empty() && share.gateways.empty() &&
         std::ranges::all_of(share.hosts, [&](HostId host) {
           return config.hosts[host].role == HostRole::retired;
         });
}

}  // namespace

SiteFolder::SiteFolder(fs::path folder, std::optional<std::string> reload)
    : folder_(std::move(folder)),
      config_file_(folder_ / up_config_name),
      reload_(std::move(reload)) {
  if (std::error_code absent; !fs::exists(config_file_, absent))
    config_file_ = folder_ / site_config_name;
  if (std::error_code absent; fs::exists(config_file_, absent)) return;
  throw InputError(folder_.string() +
                   " has no config; give the folder of `tidal up` or `tidal init`");
}

void SiteFolder::claim() {
  if (is_site() && !reload_) {
    throw InputError("give --reload, with a command that reloads one machine; or --check");
  }
  lock_ = os::lock_folder(folder_ / "stage.lock");
}

bool SiteFolder::is_site() const { return config_file_.filename() == site_config_name; }

void SiteFolder::hand_out(const Schedule& schedule) const {
  if (!is_site()) return fs::last_write_time(config_file_, fs::file_time_type::clock::now());
  init_site(folder_, std::nullopt);
  for (const std::vector<std::string>& group : reload_order(schedule.config)) {
    std::vector<std::future<bool>> reloads;
    for (const std::string& address : group) {
      if (reloads.size() >= reloads_at_once) reloads[reloads.size() - reloads_at_once].wait();
      reloads.push_back(std::async(std::launch::async, &SiteFolder::reload, this, address));
    }
    std::vector<std::string> failed;
    for (std::size_t nth = 0; nth < group.size(); ++nth) {
      if (!reloads[nth].get() && !is_retired(group[nth], schedule.config))
        failed.push_back(group[nth]);
    }
    if (failed.empty()) continue;
    throw std::runtime_error(
        fmt::format("{} did not take the new config; see the log there", fmt::join(failed, ", ")));
  }
}

bool SiteFolder::reload(const std::string& address) const {
  const fs::path folder = fs::absolute(os::machine_folder(folder_, address));
  return gateway::output_of(fmt::format("export TIDAL_ADDRESS={} TIDAL_FOLDER={}; exec >&2; {}",
                                        address, gateway::shell_quoted(folder),
                                        reload_.value_or("")))
      .has_value();
}

// A new unit takes the array's time from other units' replicas, so all of those must have their
// links before its turbine starts. A new host calls the roll of the old ones, so it follows them.
// Gateways come before plants, so that no turbine runs which an order to stop "all" would miss.
// When turbines are retired, hosts come last.
std::vector<std::vector<std::string>> reload_order(const ArrayConfig& config) {
  enum Group : std::uint8_t { old_hosts, new_hosts, gateways, plants, count };
  const ArrayConfig before = before_last_stage(config);
  std::vector<std::vector<std::string>> groups(count);
  for (const std::string& address : os::machine_addresses(config)) {
    if (is_retired(address, before)) continue;
    const os::Share share = os::Share::at(config, address);
    Group group = os::Share::at(before, address).hosts.empty() ? new_hosts : old_hosts;
    if (share.hosts.empty()) group = gateways;
    if (!share.plants.empty()) group = plants;
    groups[group].push_back(address);
  }
  if (config.retired_turbines != before.retired_turbines) {
    return {groups[gateways], groups[plants], groups[new_hosts], groups[old_hosts]};
  }
  return groups;
}

}  // namespace tidal
