#include "site/supervisor/process_table.hpp"

#include <algorithm>
#include <csignal>

#include "os/shell/programs.hpp"
#include "os/system.hpp"

namespace tidal {
namespace {

// A plant saves its proofs as it ends, and a gateway hands its records over. A replica has nothing
// left to do.
Duration time_to_end(const ProcessSpec& spec) {
  return spec.first().is_turbine() || spec.first().is_gateway() ? 30s : 3s;
}

// A plant that has crashed has its proofs only in memory, which ends with its entry in the table.
void keep_proofs(const ChildProcess& plant) {
  try {
    os::save_retained_proofs(plant.spec.data_folder, plant.spec.first_count,
                             plant.retained.value());
  } catch (const std::runtime_error& error) {
    os::warn(error.what());
  }
}

}  // namespace

void ProcessTable::insert(const std::shared_ptr<ChildProcess>& process) {
  const std::scoped_lock lock{mutex_};
  by_title_[process->spec.title] = {process->spec.nodes.front(), process};
  for (const Instance node : process->spec.nodes) by_node_[node] = process;
}

void ProcessTable::insert(HostId spare, std::shared_ptr<SpareMonitorThread> monitor) {
  const std::scoped_lock lock{mutex_};
  monitors_[spare] = std::move(monitor);
}

void ProcessTable::end(const Processes& processes) {
  for (const auto& process : processes) process->child->retire();
  const auto await_all = [&] {
    const auto now = std::chrono::steady_clock::now();
    for (const auto& each : processes) each->child->await_end(now + time_to_end(each->spec));
  };
  await_all();
  for (const auto& process : processes) {
    if (process->child->pid()) os::warn(process->spec.title + " does not end, so it is killed");
    process->child->signal(SIGKILL);
  }
  await_all();
  for (const auto& process : processes) {
    if (process->retained && !process->child->pid()) keep_proofs(*process);
    const Duration cpu_time = process->child->cpu_time();
    const std::scoped_lock lock{mutex_};
    cpu_of_ended_[process->spec.nodes.front()] += cpu_time;
    by_title_.erase(process->spec.title);
  }
}

std::vector<std::shared_ptr<SpareMonitorThread>> ProcessTable::keep_monitors(
    const std::vector<HostId>& spares) {
  const std::scoped_lock lock{mutex_};
  std::vector<std::shared_ptr<SpareMonitorThread>> others;
  for (auto& [host, monitor] : monitors_) {
    if (std::ranges::count(spares, host) == 0) others.push_back(std::move(monitor));
  }
  return others;
}

std::shared_ptr<ChildProcess> ProcessTable::find(Instance node) const {
  const std::shared_lock lock{mutex_};
  const auto found = by_node_.find(node);
  return found != by_node_.end() ? found->second.lock() : nullptr;
}

std::shared_ptr<ChildProcess> ProcessTable::find(const ProcessSpec& spec) const {
  const std::shared_lock lock{mutex_};
  const auto found = by_title_.find(spec.title);
  return found != by_title_.end() ? found->second.process : nullptr;
}

std::shared_ptr<SpareMonitorThread> ProcessTable::find_monitor(HostId spare) const {
  const std::shared_lock lock{mutex_};
  const auto found = monitors_.find(spare);
  return found != monitors_.end() ? found->second : nullptr;
}

Processes ProcessTable::where(const std::function<bool(const ProcessSpec&)>& chosen) const {
  const std::shared_lock lock{mutex_};
  Processes found;
  for (const auto& [title, row] : by_title_) {
    if (chosen(row.process->spec)) found.push_back(row.process);
  }
  return found;
}

std::vector<Instance> ProcessTable::names() const {
  const std::shared_lock lock{mutex_};
  std::vector<Instance> names;
  names.reserve(by_title_.size());
  for (const auto& [title, row] : by_title_) names.push_back(row.name);
  return names;
}

std::map<Instance, Duration> ProcessTable::cpu_times() const {
  const std::shared_lock lock{mutex_};
  std::map<Instance, Duration> times = cpu_of_ended_;
  for (const auto& [title, row] : by_title_) times[row.name] += row.process->child->cpu_time();
  return times;
}

bool ProcessTable::any_refused_to_start() const {
  const std::shared_lock lock{mutex_};
  return std::ranges::any_of(
      by_title_, [](const auto& each) { return each.second.process->child->refused_to_start(); });
}

}  // namespace tidal
