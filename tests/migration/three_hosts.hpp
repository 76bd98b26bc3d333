// A scratch copy of one machine of a site that format 13 ran on three hosts and a spare, with a
// config that now puts turbines 0 to 4 in one group, and turbine 5 in another.
#pragma once

#include "config/config.hpp"
#include "core/schedule/plan.hpp"
#include "migration/folders/regroup.hpp"
#include "migration/old_data.hpp"

namespace tidal::migration {

class OldMachine : public ScratchFolder {
 public:
  static constexpr HostId spare = 3;
  static constexpr HostId plant = 4;

  // `site` is "home" or "away": see make_fixtures.py.
  OldMachine(const std::string& site, HostId machine) {
    const std::filesystem::path stored = TIDAL_FIXTURES "/format-13-three-hosts/" + site;
    SiteConfig config = read_config(stored / "site/array.toml");
    ArrayConfig& array = config.array;
    const PortRange& ports = machine == plant ? array.plants[0].ports : array.hosts[machine].ports;
    copy(stored / "machines" / ports.address / "data", path(),
         std::filesystem::copy_options::recursive);
    array.turbines_per_station = array.turbines_per_controller = 5;
    launch = {.schedule = plan(array), .data = path(), .site_id = config.files.site_id};
    if (machine != plant) launch.share.hosts = {machine};
  }

  LaunchPlan launch;
};

}  // namespace tidal::migration
