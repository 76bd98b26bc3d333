#include "site/kernel_settings.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>
#include <memory>
#include <sstream>

namespace tidal {
namespace {

constexpr std::string_view shipped =
#include "sysctl.conf.inc"
    ;

// A size may be larger than the shipped one, and anything else smaller.
bool suffices(std::string_view key, std::int64_t found, std::int64_t wanted) {
  const bool is_size = key.ends_with("_max") || key.find("_thresh") != std::string_view::npos;
  return is_size ? found >= wanted : found <= wanted;
}

}  // namespace

std::set<std::string> interfaces_of(const Schedule& schedule, const Share& share) {
  std::set<std::uint32_t> ips;
  for (const ArrayPart& part : parts_of(schedule, share)) {
    for (const Address address : schedule.on_each_network(part.probe_address))
      ips.insert(address.ip);
  }
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list{first, ::freeifaddrs};
  std::set<std::string> interfaces;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in*>(each->ifa_addr);
    if (address != nullptr && address->sin_family == AF_INET &&
        (each->ifa_flags & IFF_LOOPBACK) == 0 && ips.contains(ntohl(address->sin_addr.s_addr))) {
      const std::string_view label = each->ifa_name;  // such as eth0:1
      interfaces.emplace(label.substr(0, label.find(':')));
    }
  }
  return interfaces;
}

std::vector<std::string> unfit_kernel_settings(const std::set<std::string>& interfaces,
                                               const std::filesystem::path& root) {
  std::set<std::string> unfit;
  std::istringstream lines{std::string{shipped}};
  for (std::string line; std::getline(lines, line);) {
    std::string key;
    char equals = 0;
    std::int64_t wanted = 0;
    if (line.starts_with('#') || !(std::istringstream{line} >> key >> equals >> wanted)) continue;
    const std::string path = boost::replace_all_copy(key, ".", "/");
    for (const std::string& interface : interfaces) {
      std::ifstream file{root / boost::replace_all_copy(path, "*", interface)};
      std::int64_t found = 0;
      if (!(file >> found) || suffices(key, found, wanted)) continue;
      unfit.insert(fmt::format("{} is {}, not {}", boost::replace_all_copy(key, "*", interface),
                               found, wanted));
    }
  }
  return {unfit.begin(), unfit.end()};
}

}  // namespace tidal
