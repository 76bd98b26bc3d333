#include "apps/site/site_folder.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "apps/site/init.hpp"
#include "gateway/maintenance/candidate.hpp"
#include "os/disk_file.hpp"
#include "os/supervisor/keyrings.hpp"
#include "schedule/config/config.hpp"
#include "schedule/stage.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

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
  for (const std::string& address : reload_order(schedule.config)) {
    const fs::path folder = fs::absolute(os::machine_folder(folder_, address));
    if (gateway::output_of(fmt::format("export TIDAL_ADDRESS={} TIDAL_FOLDER={}; exec >&2; {}",
                                       address, gateway::shell_quoted(folder),
                                       reload_.value_or("")))) {
      continue;
    }
    if (!is_retired(address, schedule.config)) {
      throw std::runtime_error(fmt::format("{} did not take the new config; see its log", address));
    }
    fmt::print(stderr, "{} did not take the new config; it is retired, and not needed\n", address);
  }
}

// A new unit takes the array's time from other units' replicas, so all of those must have their
// links before its turbine starts. A new host calls the roll of the old ones, so it follows them.
// Gateways come last, and never miss a turbine. For the same reason they are the first to lose one.
std::vector<std::string> reload_order(const ArrayConfig& config) {
  const ArrayConfig before = before_last_stage(config);
  std::vector<std::string> addresses = os::machine_addresses(config);
  std::erase_if(addresses, [&](const std::string& address) { return is_retired(address, before); });
  const bool retires_turbines = config.retired_turbines != before.retired_turbines;
  std::ranges::stable_sort(addresses, {}, [&](const std::string& address) {
    const os::Share share = os::Share::at(config, address);
    const bool is_new = os::Share::at(before, address).hosts.empty();
    const int rank = !share.plants.empty() ? 2 : share.hosts.empty() ? 3 : is_new ? 1 : 0;
    return retires_turbines ? -rank : rank;
  });
  return addresses;
}

}  // namespace tidal
