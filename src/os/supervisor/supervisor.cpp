#include "os/supervisor/supervisor.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "core/schedule/array_config.hpp"
#include "os/supervisor/lifeguard.hpp"
#include "os/supervisor/process_table.hpp"
#include "os/supervisor/recorder.hpp"
#include "os/true_clock.hpp"

namespace tidal::os {
namespace {

// Differs between supervisors that share a folder.
std::string writer_name(const Share& share) {
  if (!share.hosts.empty()) return fmt::format("host-{}", share.hosts.front());
  if (!share.plants.empty()) return fmt::format("plant-{}", share.plants.front());
  return fmt::format("gateway-{}", fmt::join(share.gateways, "-"));
}

std::vector<HostId> spares_of(const Launch& launch) {
  std::vector<HostId> spares = launch.share.hosts;
  std::erase_if(spares, [&](HostId host) { return !launch.schedule.is_spare(host); });
  return spares;
}

// For all that may come to run here, so that a spare has nothing to plan when it is needed.
CorePlan cores_for(const Launch& launch) {
  std::set<NodeId> nodes;
  for (const auto [node, host] : launch.share.instances(launch.schedule)) {
    if (node.is_replica() || node.is_turbine()) nodes.insert(node);
  }
  return plan_cores(launch.schedule, {nodes.begin(), nodes.end()}, allowed_cores());
}

// Held open, as an upgrade may put another build at their paths.
std::map<std::filesystem::path, Descriptor> open_programs(const Launch& launch) {
  if (!launch.share.hosts.empty()) load_in_huge_pages(launch.programs / "tidal-controller");
  std::map<std::filesystem::path, Descriptor> programs;
  for (const char* name : {"tidal-controller", "tidal-plant", "tidal-gateway"}) {
    const std::filesystem::path path = launch.programs / name;
    programs.emplace(path, ::open(path.c_str(), O_PATH | O_CLOEXEC));
  }
  return programs;
}

// What a spare runs is left to its monitor.
bool stays(const Post& post, const Launch& next) {
  const auto [node, host] = post.nodes.front();
  return next.schedule.is_spare(host) && next.schedule.config.in_service(node.unit);
}

void require_same_address(Instance node, const Schedule& now, const Schedule& next) {
  if (now.address_of(node) == next.address_of(node)) return;
  throw InputError(fmt::format("the config moves {} of this machine to {}, which takes a restart",
                               to_string(now.address_of(node)), to_string(next.address_of(node))));
}

}  // namespace

struct Supervisor::Parts {
  Parts(const Launch& first, const std::vector<Post>& posts)
      : launch(first),
        programs(open_programs(launch)),
        cores(cores_for(launch)),
        ordinary_cores(pinned ? cores.spare : allowed_cores()),
        recorder(launch.share.nodes(launch.schedule), launch.run, writer_name(launch.share),
                 launch.records_cap_bytes, ordinary_cores),
        lifeguard(cores.spare, launch.schedule.config.timing, launch.lab != nullptr) {
    const std::scoped_lock lock{changing};
    for (const Post& post : posts) run(post);
    has_started = true;
    for (const HostId spare : spares_of(launch)) run_monitor(spare);
  }

  // Starts the process, or gives it its new brief.
  void run(const Post& post) {
    std::shared_ptr<Process> process = table.find(post);
    if (!process) process = std::make_shared<Process>(post);
    process->post = post;
    post_brief(process->board, post, launch, origin, std::bind_front(&Parts::allotment_of, this));
    if (process->keeper) return table.enter(process);
    Recipe recipe{post.program, post.title, programs.at(post.program).number(),
                  process->board.descriptor(), recorder.descriptor()};
    if (launch.lab != nullptr) recipe.lab = launch.lab->descriptor();
    if (launch.demo != nullptr && post.first().is_gateway()) {
      recipe.demo = launch.demo->descriptor();
    }
    process->keeper.emplace(std::move(recipe), ordinary_cores,
                            Keeper::Rules{launch.restart_dead, has_started}, pace);
    table.enter(process);
    if (launch.lab == nullptr) return;
    if (const int number = launch.lab->panel(post.nodes.front()).held_by)
      process->keeper->signal(number);
  }

  Allotment allotment_of(Instance self) {
    if (const auto known = allotments.find(self); known != allotments.end()) return known->second;
    const auto [records, ring] = recorder.add_ring();
    const Core core = self.node.is_gateway() ? 0 : cores.core_of.at(self.node);
    if (const auto refuge = cores.refuge_of.find(self.node); refuge != cores.refuge_of.end()) {
      lifeguard.watch(self, ring.appointment(), core, refuge->second);
    }
    return allotments[self] = {records, core};
  }

  void run_monitor(HostId spare) {
    MonitorNodeConfig node_config = monitor_node_config_of(spare, launch.schedule, launch.keyring);
    if (const auto monitor = table.find_monitor(spare))
      return monitor->relink(std::move(node_config));
    const MonitorThread::Setup setup{launch.schedule.address_of(NodeId::monitor(spare)), launch.lab,
                                     ordinary_cores,
                                     std::bind_front(&Parts::places_on_disk, this, spare),
                                     std::bind_front(&Parts::run_places, this, spare)};
    table.enter(spare, std::make_shared<MonitorThread>(std::move(node_config), setup));
  }

  std::vector<NodeId> places_on_disk(HostId spare) {
    const std::scoped_lock lock{changing};
    std::vector<NodeId> places;
    for (const auto [node, host] : Share{{spare}}.instances(launch.schedule)) {
      std::error_code absent;
      if (node.is_replica() && exists(controller_post({node, host}, launch).data_folder, absent)) {
        places.push_back(node);
      }
    }
    return places;
  }

  // Ends go first, as a unit's seats share one port on a spare.
  void run_places(HostId spare, const std::set<NodeId>& places) {
    const std::scoped_lock lock{changing};
    if (!launch.schedule.is_spare(spare)) return;
    std::vector<std::filesystem::path> folders;
    table.end(table.where([&](const Post& post) {
      const bool is_given_up = post.nodes.front().host == spare && !places.contains(post.first());
      if (is_given_up) folders.push_back(post.data_folder);
      return is_given_up;
    }));
    for (const NodeId place : places) {
      if (table.find({place, spare}) || !launch.schedule.config.in_service(place.unit)) continue;
      run(controller_post({place, spare}, launch));
    }
    std::error_code broken;  // a folder that stays is only run once more, at the next start
    for (const auto& folder : folders) remove_all(folder, broken);
  }

  void require_ready(const std::vector<Post>& posts, const Launch& next) const {
    for (const Post& post : posts) {
      if (!table.find(post)) prepare(post, next.schedule);
      for (const Instance node : post.nodes) {
        if (table.find(node)) require_same_address(node, launch.schedule, next.schedule);
      }
    }
    for (const HostId spare : spares_of(next)) {
      const Instance monitor{NodeId::monitor(spare), spare};
      if (table.find_monitor(spare)) {
        require_same_address(monitor, launch.schedule, next.schedule);
      } else {
        UdpSocket{next.schedule.address_of(monitor)};
      }
    }
  }

  // A new unit takes the array's time from other units, so they get their links before its turbine
  // starts. No turbine sees its controllers go.
  void change_to(Launch next, std::vector<Post> posts) {
    CorePlan more = cores_for(next);
    std::erase_if(more.refuge_of, [&](auto each) { return cores.core_of.contains(each.first); });
    {
      const std::scoped_lock lock{reading};
      launch = std::move(next);
      cores.core_of.merge(more.core_of);
      cores.refuge_of.merge(more.refuge_of);
    }
    for (const auto& kept : table.where([&](const Post& post) { return stays(post, launch); })) {
      posts.push_back(kept->post);
    }
    std::stable_partition(posts.begin(), posts.end(),
                          [](const Post& post) { return post.first().is_replica(); });
    std::set<std::string> titles;
    for (const Post& post : posts) {
      run(post);
      titles.insert(post.title);
    }
    for (const HostId spare : spares_of(launch)) run_monitor(spare);
    end_where([&](const Post& post) {
      return post.first().is_turbine() && !titles.contains(post.title);
    });
    end_where([&](const Post& post) { return !titles.contains(post.title); });
  }

  void end_where(const std::function<bool(const Post&)>& chosen) { table.end(table.where(chosen)); }

  std::optional<Core> pinned_to(const std::map<NodeId, Core>& choice, NodeId node) const {
    const std::scoped_lock lock{reading};
    const auto found = choice.find(node);
    return pinned && found != choice.end() ? std::optional{found->second} : std::nullopt;
  }

  std::mutex changing;         // held for as long as the set of processes is changed
  mutable std::mutex reading;  // `launch` and `cores` are written under both
  bool has_started = false;
  const bool pinned = may_run_in_real_time();
  const TrueTime origin = true_now();
  Launch launch;
  const std::map<std::filesystem::path, Descriptor> programs;
  CorePlan cores;
  const std::vector<Core> ordinary_cores;
  Recorder recorder;
  Lifeguard lifeguard;
  std::map<Instance, Allotment> allotments;
  StartPace pace;
  ProcessTable table;  // last, as its monitors use the rest
};

Supervisor::Supervisor(const Launch& launch) {
  allow_many_descriptors();
  const std::vector<Post> posts = planned_posts(launch);
  for (const Post& post : posts) prepare(post, launch.schedule);
  parts_ = std::make_unique<Parts>(launch, posts);
}

Supervisor::~Supervisor() { stop(); }

void Supervisor::stop() {
  parts_->table.keep_monitors({});
  const std::scoped_lock lock{parts_->changing};
  parts_->end_where([](const Post& post) { return post.first().is_turbine(); });
  parts_->lifeguard.finish();
  parts_->end_where([](const Post&) { return true; });
  parts_->recorder.finish();
}

void Supervisor::reload(Schedule schedule, Share share, Keyring keyring) {
  std::vector<std::shared_ptr<MonitorThread>> retired;  // outlive the lock, which they may wait for
  const std::scoped_lock lock{parts_->changing};
  Launch next = parts_->launch;
  next.schedule = std::move(schedule);
  next.share = std::move(share);
  next.keyring = std::move(keyring);
  std::vector<Post> posts = planned_posts(next);
  parts_->require_ready(posts, next);
  retired = parts_->table.keep_monitors(spares_of(next));
  parts_->change_to(std::move(next), std::move(posts));
}

void Supervisor::signal(Instance node, int number) {
  if (const auto process = parts_->table.find(node)) return process->keeper->signal(number);
  if (!node.node.is_monitor()) return;
  if (const auto monitor = parts_->table.find_monitor(node.host)) monitor->signal(number);
}

void Supervisor::kill_for(Instance node, Duration span) {
  if (const auto process = parts_->table.find(node)) process->keeper->kill_for(span);
}

void Supervisor::restart(Instance node, std::function<void()> prepare) {
  if (const auto process = parts_->table.find(node)) {
    return process->keeper->restart(std::move(prepare));
  }
  if (!node.node.is_monitor()) return;
  if (const auto monitor = parts_->table.find_monitor(node.host)) monitor->restart();
}

std::vector<Instance> Supervisor::processes() const { return parts_->table.names(); }

std::optional<pid_t> Supervisor::pid_of(Instance node) const {
  const auto process = parts_->table.find(node);
  return process ? process->keeper->pid() : std::nullopt;
}

std::map<Instance, Duration> Supervisor::cpu_times() const { return parts_->table.cpu_times(); }

std::filesystem::path Supervisor::store_file(Instance replica) const {
  const std::scoped_lock lock{parts_->reading};
  return controller_post(replica, parts_->launch).data_folder / store_file_name;
}

std::optional<Core> Supervisor::core_of(NodeId node) const {
  return parts_->pinned_to(parts_->cores.core_of, node);
}

std::optional<Core> Supervisor::refuge_of(NodeId node) const {
  return parts_->pinned_to(parts_->cores.refuge_of, node);
}

std::vector<Core> Supervisor::spare_cores() const {
  return parts_->pinned ? parts_->cores.spare : std::vector<Core>{};
}

const std::deque<Move>& Supervisor::moves() const { return parts_->lifeguard.log(); }

std::optional<TrueTime> Supervisor::all_commanded_at() const {
  return parts_->recorder.all_commanded_at();
}

bool Supervisor::any_refused_to_start() const { return parts_->table.any_refused_to_start(); }

std::uint64_t Supervisor::records_dropped() const { return parts_->recorder.dropped(); }

}  // namespace tidal::os
