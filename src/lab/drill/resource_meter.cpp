#include "lab/drill/resource_meter.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "lab/drill/steal.hpp"
#include "os/clocks.hpp"
#include "os/realtime.hpp"

namespace tidal::lab {
namespace {

// None if the process has ended.
std::optional<double> figure_of(pid_t process, std::string_view file, std::string_view label) {
  std::ifstream text{fmt::format("/proc/{}/{}", process, file)};
  for (std::string word; text >> word;) {
    if (double figure = 0; word == label && text >> figure) return figure;
  }
  return std::nullopt;
}

std::vector<pid_t> all_processes() {
  std::vector<pid_t> all;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc"}) {
    const std::string name = entry.path().filename();
    if (name.find_first_not_of("0123456789") == std::string::npos) all.push_back(std::stoi(name));
  }
  return all;
}

pid_t parent_of(pid_t process) {
  return static_cast<pid_t>(figure_of(process, "status", "PPid:").value_or(0));
}

// A template of this process, or a copy of one.
bool is_own_library(pid_t process) {
  std::string name;
  std::ifstream{fmt::format("/proc/{}/comm", process)} >> name;
  if (name != "tidal-law-host") return false;
  const pid_t parent = parent_of(process);
  return parent == getpid() || parent_of(parent) == getpid();
}

std::optional<double> pss_kib(pid_t process) { return figure_of(process, "smaps_rollup", "Pss:"); }

std::optional<double> steal_so_far_s() {
  const std::optional<Duration> steal = read_steal().of_machine;
  return steal ? std::optional{in_s(*steal)} : std::nullopt;
}

}  // namespace

ResourceMeter::ResourceMeter(const Supervisor& supervisor) : supervisor_(supervisor) {
  sample_libraries();
  at_start_ = spent();
}

void ResourceMeter::sample_libraries() {
  std::map<pid_t, SeenProcess> alive;
  for (const pid_t id : all_processes()) {
    const auto [found, is_new] = seen_.try_emplace(id);
    SeenProcess& process = alive[id] = found->second;
    if (is_new) process.is_library = is_own_library(id);
    if (!process.is_library) continue;
    const Duration used = std::max(process.used, os::cpu_time_of(id));
    of_libraries_ += used - std::exchange(process.used, used);
  }
  seen_ = std::move(alive);
}

ResourceUse ResourceMeter::read(const Schedule& schedule) const {
  const CpuTotals now = spent();
  const double elapsed_s = in_s(now.by - at_start_.by);
  return {.controller_cores = in_s(now.controllers - at_start_.controllers) / elapsed_s,
          .plant_cores = in_s(now.plants - at_start_.plants) / elapsed_s,
          .gateway_cores = in_s(now.gateways - at_start_.gateways) / elapsed_s,
          .controller_pss_kib = pss_kib_per_replica(schedule),
          .steal_s = now.steal_s && at_start_.steal_s
                         ? std::optional{*now.steal_s - *at_start_.steal_s}
                         : std::nullopt};
}

ResourceMeter::CpuTotals ResourceMeter::spent() const {
  CpuTotals total{.by = os::true_now(), .controllers = of_libraries_, .steal_s = steal_so_far_s()};
  for (const auto& [process, time] : supervisor_.cpu_times()) {
    const NodeId node = process.node;
    if (node.is_replica()) total.controllers += time;
    if (node.is_turbine()) total.plants += time;
    if (node.is_gateway()) total.gateways += time;
  }
  return total;
}

double ResourceMeter::pss_kib_per_replica(const Schedule& schedule) const {
  double total_kib = 0;
  for (const auto& [id, process] : seen_) {
    if (process.is_library) total_kib += pss_kib(id).value_or(0);
  }
  std::size_t replicas = 0;
  for (const Instance each : supervisor_.processes()) {
    const auto process = each.node.is_replica() ? supervisor_.pid_of(each) : std::nullopt;
    const auto kib = process ? pss_kib(*process) : std::nullopt;
    if (!kib || each.node.unit >= schedule.units.size()) continue;
    total_kib += *kib;
    replicas += schedule.units[each.node.unit].group.units().size();
  }
  return replicas == 0 ? 0 : total_kib / static_cast<double>(replicas);
}

}  // namespace tidal::lab
