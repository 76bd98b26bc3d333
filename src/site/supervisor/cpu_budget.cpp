#include "site/supervisor/cpu_budget.hpp"

#include <algorithm>
#include <map>

namespace tidal {

std::vector<os::CpuGrant> grant_cpu(std::span<const CpuUse> uses, std::size_t cores) {
  constexpr double real_time_share = 0.9;
  std::vector<os::CpuGrant> grants;
  grants.reserve(uses.size());
  double busy = 0;
  std::map<os::Core, double> busy_at_home;
  std::map<HostId, std::size_t> shed_units;
  for (const CpuUse& use : uses) {
    busy += use.cores / static_cast<double>(cores);
    const bool is_shed = busy > real_time_share;
    const bool is_home_full = (busy_at_home[use.home] += use.cores) > real_time_share;
    if (is_shed && use.cores > 0) shed_units[use.controller.host] += use.units;
    grants.push_back({static_cast<std::uint8_t>(is_shed ? 0 : use.priority),
                      static_cast<std::uint8_t>(is_shed || is_home_full)});
  }
  for (std::size_t nth = 0; nth < uses.size(); ++nth) {
    const std::size_t shed = shed_units[uses[nth].controller.host];
    grants[nth].load = {static_cast<std::uint8_t>(100 * std::min(busy, 1.0)),
                        static_cast<std::uint8_t>(std::min<std::size_t>(shed, UINT8_MAX))};
  }
  return grants;
}

}  // namespace tidal
