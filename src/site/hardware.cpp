#include "site/hardware.hpp"

#include <unistd.h>

#include <fstream>

#include "os/realtime.hpp"

namespace tidal {

Hardware hardware_of(const std::set<std::string>& interfaces, const std::filesystem::path& root) {
  constexpr std::int64_t bytes_per_mib = 1 << 20;
  const std::int64_t memory_mib =
      ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE) / bytes_per_mib;
  Hardware found{
      {static_cast<double>(os::allowed_cores().size()), static_cast<double>(memory_mib)}};
  for (const std::string& interface : interfaces) {
    double mbit_s = 0;
    std::ifstream{root / interface / "speed"} >> mbit_s;
    if (mbit_s > 0) found.link_mbit_s[interface] = mbit_s;
  }
  return found;
}

}  // namespace tidal
