#include "site/supervisor/supervisor.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <csignal>

#include "core/schedule/array_config.hpp"
#include "core/schedule/precedence.hpp"
#include "law/library_server.hpp"
#include "os/clocks.hpp"
#include "os/hardware_clock.hpp"
#include "os/store.hpp"
#include "site/supervisor/controller_watch.hpp"
#include "site/supervisor/data_folder.hpp"
#include "site/supervisor/process_table.hpp"
#include "site/supervisor/recorder.hpp"

namespace tidal {
namespace {

// The name of this supervisor's record files, unique among supervisors that share a folder.
std::string writer_name(const Share& share) {
  if (!share.hosts.empty()) return fmt::format("host-{}", share.hosts.front());
  if (!share.plants.empty()) return fmt::format("plant-{}", share.plants.front());
  return fmt::format("gateway-{}", fmt::join(share.gateways, "-"));
}

// A gateway without a disk must still relay a stop order. Other nodes have state to save.
IfUnwritable if_unwritable(const Share& share) {
  return share.hosts.empty() && share.plants.empty() ? IfUnwritable::go_on : IfUnwritable::refuse;
}

std::vector<HostId> spares_of(const LaunchPlan& launch) {
  std::vector<HostId> spares = launch.share.hosts;
  std::erase_if(spares, [&](HostId host) { return !launch.schedule.is_spare(host); });
  return spares;
}

// The store of a replica that a spare gives up may be one of only two that tell of its move, and a
// cold start among the old hosts must find it (core/unit/reconfiguration.hpp). So it is kept until
// that replica next runs here.
std::filesystem::path where_kept(const std::filesystem::path& folder) {
  return folder.parent_path() / released_folder_name / folder.filename();
}

void take_back(const std::filesystem::path& folder) {
  std::error_code absent;
  if (!exists(folder, absent)) rename(where_kept(folder), folder, absent);
}

// If a folder cannot be moved, its replica is merely tried again at the next start.
void set_aside(const std::filesystem::path& folder) {
  const std::filesystem::path kept = where_kept(folder);
  std::error_code ignored;
  os::make_process_folder(kept.parent_path());
  remove_all(kept, ignored);
  rename(folder, kept, ignored);
}

// Plans for every node that may ever run here, so that a spare has nothing to plan when needed.
CorePlan cores_for(const LaunchPlan& launch) {
  return plan_cores(launch.schedule, launch.share.instances(launch.schedule), os::allowed_cores());
}

// The programs are held open, because an upgrade may put another build at their paths.
std::map<std::filesystem::path, os::Descriptor> open_programs(const LaunchPlan& launch) {
  if (!launch.share.hosts.empty()) os::load_in_huge_pages(launch.programs / "tidal-controller");
  std::map<std::filesystem::path, os::Descriptor> programs;
  for (const char* name : {"tidal-controller", "tidal-plant", "tidal-turbine", "tidal-gateway"}) {
    const std::filesystem::path path = launch.programs / name;
    programs.emplace(path, ::open(path.c_str(), O_PATH | O_CLOEXEC));
  }
  return programs;
}

bool is_real_plant(const ProcessSpec& spec) { return spec.program.filename() == "tidal-turbine"; }

PinnedMaps maps_of(const ProcessSpec& spec, const LaunchPlan& launch) {
  if (!is_real_plant(spec)) return {};
  const ArrayConfig& config = launch.schedule.config;
  PinnedMaps maps = pin_maps(launch.config_folder, spec.units, config.types);
  if (maps.warning) os::warn(*maps.warning);
  return maps;
}

bool has_units(NodeId node, const Schedule& schedule) {
  return node.unit < schedule.units.size() && !schedule.units[node.unit].group.units().empty();
}

// A reload keeps a spare's replicas, because only its monitor decides about them.
bool stays(const ProcessSpec& spec, const LaunchPlan& next) {
  const auto [node, host] = spec.nodes.front();
  return node.is_replica() && next.schedule.is_spare(host) && has_units(node, next.schedule);
}

void require_same_address(Instance node, const Schedule& now, const Schedule& next) {
  if (now.second_ip_of(now.address_of(node)) != next.second_ip_of(next.address_of(node))) {
    throw InputError("the config changes this machine's second_address, which takes a restart");
  }
  if (now.address_of(node) == next.address_of(node)) return;
  throw InputError(fmt::format("the config moves {} of this machine to {}, which takes a restart",
                               to_string(now.address_of(node)), to_string(next.address_of(node))));
}

// A gateway reads only at its start where the others are, and how it serves HTTP and Modbus.
void require_same_gateways(std::uint16_t own, const Schedule& now, const Schedule& next) {
  const auto read_at_start = [own](const Schedule& schedule) {
    const GatewayConfig& gateway = schedule.config.gateways.at(own);
    return std::tuple{schedule.gateways,    gateway_urls(schedule.config),
                      gateway.http_address, gateway.modbus.address,
                      gateway.modbus.port,  gateway.modbus.writes_as};
  };
  if (read_at_start(now) == read_at_start(next)) return;
  throw InputError(
      fmt::format("the config changes a gateway's address, or HTTP or Modbus at gateway {}, which "
                  "takes a restart",
                  own));
}

// An old disk may be put back while the machine runs. If it cannot be converted, its process finds
// it unreadable, and is started again.
std::function<void()> migration_of(const ProcessSpec& spec, const LaunchPlan& launch) {
  if (launch.migrate == nullptr || spec.data_folder.empty()) return {};
  return [migrate = launch.migrate, folder = spec.data_folder] {
    try {
      migrate(folder);
    } catch (const InputError& error) {
      os::warn(error.what());
    }
  };
}

// What crashed one replica may well crash the next, and those on the other two hosts. So the unit
// is not tried again by itself, since each try would cost its whole group a controller.
std::function<void(bool)> containment_of(const ProcessSpec& spec, os::ControllerStatus& status) {
  status.units_left_out = 0;
  return [&status, title = spec.title, first = spec.first().unit](bool is_own_fault) {
    const std::uint64_t running = status.running_unit.exchange(0);
    if (!is_own_fault || !std::has_single_bit(running)) return;
    status.units_left_out |= running;
    os::warn(
        fmt::format("{} failed while it served turbine {}, and goes on without that turbine until "
                    "this machine's service is restarted",
                    title, first + std::countr_zero(running)));
  };
}

constexpr Duration poll_period = 10ms;

// Time for the replicas to reintegrate, so that the next fault is not a double fault.
constexpr Duration recovery = 1s;

}  // namespace

struct Supervisor::SupervisorState {
  SupervisorState(const LaunchPlan& first, const std::vector<ProcessSpec>& specs)
      : launch(first),
        programs(open_programs(launch)),
        cores(cores_for(launch)),
        ordinary_cores(pinned ? cores.housekeeping : os::allowed_cores()),
        recorder(launch.share.nodes(launch.schedule), launch.run, writer_name(launch.share),
                 launch.records_cap_bytes, ordinary_cores, if_unwritable(launch.share)),
        watch(ordinary_cores, pinned ? cores.roaming : ordinary_cores,
              launch.schedule.config.timing.cycle, [this](Instance hung) {
                if (const auto process = table.find(hung)) process->child->kill_as_hung();
              }) {
    if (launch.lab != nullptr) recorder.await_service();
    const std::scoped_lock lock{changing};
    note_addresses();
    for (const ProcessSpec& spec : specs) run(spec);
    has_started = true;
    for (const HostId spare : spares_of(launch)) run_monitor(spare);
  }

  void note_addresses() {
    for (const Instance each : launch.share.instances(launch.schedule)) {
      addresses[each] = launch.schedule.address_of(each);
    }
  }

  // Starts the process, or gives a running one its new launch arguments.
  void run(const ProcessSpec& spec) {
    std::shared_ptr<ChildProcess> process = table.find(spec);
    if (!process) process = std::make_shared<ChildProcess>(spec);
    process->spec = spec;
    if (spec.first().is_replica()) watch.watch(planned_use_of(spec));
    if (!process->maps.are_sound) process->maps = maps_of(spec, launch);
    publish_args(process->shared_args, spec, launch, origin,
                 std::bind_front(&SupervisorState::resources_of, this), process->maps.files);
    if (process->child) return table.insert(process);
    os::SpawnOptions options{spec.program, spec.title, programs.at(spec.program).number(),
                             process->shared_args.descriptor(), recorder.descriptor()};
    if (launch.lab != nullptr) options.lab = launch.lab->descriptor();
    if (launch.demo != nullptr && spec.first().is_gateway()) {
      options.demo = launch.demo->descriptor();
    }
    if (spec.first().is_turbine()) options.retained = process->retained.emplace().descriptor();
    ChildMonitor::RelaunchRules rules{launch.restart_dead, has_started, migration_of(spec, launch)};
    const Instance first = spec.nodes.front();
    if (first.node.is_replica()) {
      ControllerWatch::WatchSlot& slot = watch.slot_of(first);
      options.statuses = watch.descriptor();
      rules.shared_pid = &slot.process;
      options.libraries = library_server_of(first.host).socket();
      rules.after_each_end = containment_of(spec, *slot.status);
    }
    process->child.emplace(std::move(options), ordinary_cores, std::move(rules), start_limiter);
    table.insert(process);
    if (launch.lab == nullptr) return;
    if (const int number = launch.lab->controls(spec.nodes.front()).held_by) {
      process->child->signal(number);
    }
  }

  // Hosts that share a machine share no library, as on a site.
  const law::LibraryServer& library_server_of(HostId host) {
    const ArrayConfig& config = launch.schedule.config;
    const law::HostOptions options{.programs = launch.programs, .cycle = config.timing.cycle};
    const auto [server, is_new] =
        library_servers.try_emplace(host, launch.laws, options, ordinary_cores);
    if (is_new) tell_of_types(server->second, launch);
    return server->second;
  }

  static void tell_of_types(law::LibraryServer& server, const LaunchPlan& plan) {
    for (const TurbineType& type : plan.schedule.config.types.all) server.add_type(type);
  }

  // The turbines of a running real plant that `next` gives another type.
  [[nodiscard]] std::vector<TurbineId> to_map_anew(const ProcessSpec& spec,
                                                   const LaunchPlan& next) const {
    if (!is_real_plant(spec) || !table.find(spec)) return {};
    return retyped(launch.schedule.config.types, next.schedule.config.types, spec.units);
  }

  // Comes before any process hears of the new types.
  void prepare_for_types(const std::vector<ProcessSpec>& specs, const LaunchPlan& next) {
    for (auto& [host, server] : library_servers) tell_of_types(server, next);
    for (const ProcessSpec& spec : specs) {
      const std::vector<TurbineId> turbines = to_map_anew(spec, next);
      if (turbines.empty()) continue;
      pin_again(table.find(spec)->maps, next.config_folder, turbines, next.schedule.config.types);
    }
  }

  NodeResources resources_of(Instance self) {
    // A replica that a later stage brings back to this host may have another port.
    const Address address = launch.schedule.address_of(self);
    const std::pair key{self, address};
    if (const auto known = resources.find(key); known != resources.end()) return known->second;
    if (self.node.is_gateway()) return resources[key] = {recorder.add_ring()};
    const std::size_t units = launch.schedule.units[self.node.unit].group.size;
    const os::MemoryWindow records = recorder.add_ring(units);
    if (self.node.is_turbine()) return resources[key] = {records, cores.core_of.at(address)};
    return resources[key] = {records, cores.core_of.at(address), watch.slot_of(self).window,
                             ControllerWatch::pressure_window, cores.roaming};
  }

  [[nodiscard]] CpuUse planned_use_of(const ProcessSpec& controller) const {
    static_assert(os::controller_priority - os::lowest_controller_priority + 1 ==
                  precedence_levels);
    const Instance self = controller.nodes.front();
    return {self, controller.units.size(), cores.core_of.at(launch.schedule.address_of(self)),
            os::controller_priority - precedence_of(launch.schedule, self.node.unit)};
  }

  void run_monitor(HostId spare) {
    MonitorNodeConfig node_config = monitor_node_config_of(spare, launch.schedule, launch.keyring);
    if (const auto monitor = table.find_monitor(spare)) {
      return monitor->relink(std::move(node_config));
    }
    const SpareMonitorThread::MonitorSetup setup{
        os::PortAddress::of({NodeId::monitor(spare), spare}, launch.schedule),
        launch.lab,
        ordinary_cores,
        std::bind_front(&SupervisorState::replicas_on_disk, this, spare),
        std::bind_front(&SupervisorState::run_replicas, this, spare),
        launch.data,
        launch.laws};
    table.insert(spare, std::make_shared<SpareMonitorThread>(std::move(node_config), setup));
  }

  std::vector<NodeId> replicas_on_disk(HostId spare) {
    const std::scoped_lock lock{changing};
    std::vector<NodeId> replicas;
    for (const auto [node, host] : Share{{spare}}.instances(launch.schedule)) {
      std::error_code absent;
      if (node.is_replica() && exists(controller_spec({node, host}, launch).data_folder, absent)) {
        replicas.push_back(node);
      }
    }
    return replicas;
  }

  // Ends processes before starting any, because a spare has one port for each group.
  void run_replicas(HostId spare, const std::set<NodeId>& replicas) {
    const std::scoped_lock lock{changing};
    if (!launch.schedule.is_spare(spare)) return;
    std::vector<std::filesystem::path> folders;
    table.end(table.where([&](const ProcessSpec& spec) {
      const bool is_released = spec.first().is_replica() && spec.nodes.front().host == spare &&
                               !replicas.contains(spec.first());
      if (is_released) folders.push_back(spec.data_folder);
      return is_released;
    }));
    std::vector<ProcessSpec> specs;
    for (const NodeId replica : replicas) {
      if (!has_units(replica, launch.schedule)) continue;
      specs.push_back(controller_spec({replica, spare}, launch));
    }
    for (const ProcessSpec& spec : specs) {
      if (table.find(spec)) continue;
      take_back(spec.data_folder);
      run(spec);
    }
    for (const auto& folder : folders) set_aside(folder);
    if (!folders.empty()) os::sync_folder_and_path(where_kept(folders.front()).parent_path());
  }

  void require_ready(const std::vector<ProcessSpec>& specs, const LaunchPlan& next) const {
    for (const ProcessSpec& spec : specs) {
      if (!table.find(spec)) prepare(spec, next.schedule);
      for (const TurbineId turbine : to_map_anew(spec, next)) {
        const TurbineType& type = next.schedule.config.types.of(turbine);
        read_fitting_map(next.config_folder, turbine, type.ratings, type.signals);
      }
      for (const Instance node : spec.nodes) {
        if (table.find(node)) require_same_address(node, launch.schedule, next.schedule);
      }
    }
    for (const std::uint16_t gateway : next.share.gateways) {
      require_same_gateways(gateway, launch.schedule, next.schedule);
    }
    for (const HostId spare : spares_of(next)) {
      const Instance monitor{NodeId::monitor(spare), spare};
      if (table.find_monitor(spare)) {
        require_same_address(monitor, launch.schedule, next.schedule);
      } else {
        os::require_free(os::PortAddress::of(monitor, next.schedule));
      }
    }
  }

  // Replicas are started or updated first: a new unit gets the array's time from other units, so
  // they need their new links before its turbine starts. Plants are ended first, as in `stop`.
  void change_to(LaunchPlan next, std::vector<ProcessSpec> specs) {
    prepare_for_types(specs, next);
    CorePlan more = cores_for(next);
    {
      const std::scoped_lock lock{reading};
      launch = std::move(next);
      note_addresses();
      cores.core_of.merge(more.core_of);
    }
    for (const auto& kept :
         table.where([&](const ProcessSpec& spec) { return stays(spec, launch); })) {
      specs.push_back(controller_spec(kept->spec.nodes.front(), launch));
    }
    std::stable_partition(specs.begin(), specs.end(),
                          [](const ProcessSpec& spec) { return spec.first().is_replica(); });
    std::set<std::string> titles;
    for (const ProcessSpec& spec : specs) {
      run(spec);
      titles.insert(spec.title);
    }
    for (const HostId spare : spares_of(launch)) run_monitor(spare);
    end_where([&](const ProcessSpec& spec) {
      return spec.first().is_turbine() && !titles.contains(spec.title);
    });
    end_where([&](const ProcessSpec& spec) { return !titles.contains(spec.title); });
  }

  void end_where(const std::function<bool(const ProcessSpec&)>& chosen) {
    table.end(table.where(chosen));
  }

  std::mutex changing;         // held for as long as the set of processes is changed
  mutable std::mutex reading;  // writing `launch`, `cores` or `addresses` takes both mutexes
  bool has_started = false;
  const bool pinned = os::may_run_in_real_time();
  const TrueTime origin = os::ClockPair::now().hardware;
  LaunchPlan launch;
  const std::map<std::filesystem::path, os::Descriptor> programs;
  CorePlan cores;
  std::map<Instance, Address> addresses;  // of all that any plan so far has put here
  const std::vector<os::Core> ordinary_cores;
  Recorder recorder;
  ControllerWatch watch;
  std::map<std::pair<Instance, Address>, NodeResources> resources;
  std::map<HostId, law::LibraryServer> library_servers;
  StartRateLimiter start_limiter;
  ProcessTable table;  // destroyed first, because its monitors use the other members
};

Supervisor::Supervisor(const LaunchPlan& launch) {
  os::allow_many_descriptors();
  const std::vector<ProcessSpec> specs = planned_processes(launch);
  if (launch.initializes_data && !os::is_initialized(launch.data)) initialize_data_folder(launch);
  require_same_groups(launch);
  for (const ProcessSpec& spec : specs) prepare(spec, launch.schedule);
  state_ = std::make_unique<SupervisorState>(launch, specs);
}

Supervisor::~Supervisor() { stop(); }

bool Supervisor::stop() {
  state_->table.keep_monitors({});
  const std::scoped_lock lock{state_->changing};
  const Processes gateways =
      state_->table.where([](const ProcessSpec& spec) { return spec.first().is_gateway(); });
  state_->end_where([](const ProcessSpec& spec) { return spec.first().is_turbine(); });
  state_->watch.finish();
  state_->end_where([](const ProcessSpec&) { return true; });
  state_->recorder.finish();
  return std::ranges::none_of(
      gateways, [](const auto& each) { return each->child->pid() || each->child->has_failed(); });
}

void Supervisor::reload(Schedule schedule, Share share, Keyring keyring, SiteNames names) {
  // Destroyed after the lock is released, because their threads may be waiting for it.
  std::vector<std::shared_ptr<SpareMonitorThread>> retired;
  const std::scoped_lock lock{state_->changing};
  LaunchPlan next = state_->launch;
  next.schedule = std::move(schedule);
  next.share = std::move(share);
  next.keyring = std::move(keyring);
  next.names = std::move(names);
  std::vector<ProcessSpec> specs = planned_processes(next);
  state_->require_ready(specs, next);
  retired = state_->table.keep_monitors(spares_of(next));
  state_->change_to(std::move(next), std::move(specs));
}

void Supervisor::signal(Instance node, int number) {
  if (const auto process = state_->table.find(node)) return process->child->signal(number);
  if (!node.node.is_monitor()) return;
  if (const auto monitor = state_->table.find_monitor(node.host)) monitor->signal(number);
}

void Supervisor::kill_for(Instance node, Duration span) {
  if (const auto process = state_->table.find(node)) process->child->kill_for(span);
}

void Supervisor::restart(Instance node, std::function<void()> prepare) {
  if (const auto process = state_->table.find(node)) {
    return process->child->restart(std::move(prepare));
  }
  if (!node.node.is_monitor()) return;
  if (const auto monitor = state_->table.find_monitor(node.host)) monitor->restart();
}

void Supervisor::erase_retained_memory(Instance node) {
  const auto process = state_->table.find(node);
  if (process && process->retained) process->retained->erase();
}

TurbineId Supervisor::group_of(TurbineId unit) const {
  const std::scoped_lock lock{state_->reading};
  const std::vector<UnitPlan>& units = state_->launch.schedule.units;
  return unit < units.size() ? units[unit].group.first : unit;
}

std::vector<Instance> Supervisor::processes() const { return state_->table.names(); }

std::optional<pid_t> Supervisor::pid_of(Instance node) const {
  const auto process = state_->table.find(node);
  return process ? process->child->pid() : std::nullopt;
}

std::map<Instance, Duration> Supervisor::cpu_times() const { return state_->table.cpu_times(); }

std::filesystem::path Supervisor::store_file(Instance node) const {
  const std::scoped_lock lock{state_->reading};
  node = state_->launch.schedule.node_of(node);
  const ProcessSpec spec = node.node.is_turbine() ? plant_spec(node.node.unit, state_->launch)
                                                  : controller_spec(node, state_->launch);
  return spec.data_folder / os::store_file_name;
}

std::optional<os::Core> Supervisor::core_of(Instance node) const {
  const std::scoped_lock lock{state_->reading};
  const auto address = state_->addresses.find(node);
  if (!state_->pinned || address == state_->addresses.end()) return std::nullopt;
  const auto found = state_->cores.core_of.find(address->second);
  return found != state_->cores.core_of.end() ? std::optional{found->second} : std::nullopt;
}

std::vector<os::Core> Supervisor::roaming_cores() const {
  return state_->pinned ? state_->cores.roaming : std::vector<os::Core>{};
}

std::vector<os::Core> Supervisor::housekeeping_cores() const {
  return state_->pinned ? state_->cores.housekeeping : std::vector<os::Core>{};
}

std::optional<TrueTime> Supervisor::all_commanded_at() const {
  return state_->recorder.all_commanded_at();
}

bool Supervisor::any_refused_to_start() const { return state_->table.any_refused_to_start(); }

std::uint64_t Supervisor::records_dropped() const { return state_->recorder.dropped(); }

DemoFaultInjector::DemoFaultInjector(const os::DemoMailbox& mailbox, Supervisor& supervisor)
    : supervisor_(supervisor), thread_([this, &mailbox](const std::stop_token& stop) {
        for (; !stop.stop_requested(); sleep_for(poll_period, stop)) {
          if (const std::optional<os::DemoFault> fault = mailbox.in_progress()) {
            inject(*fault, stop);
            mailbox.end();
          }
        }
      }) {}

// The request comes from a process that faces the network, so its duration is limited here too.
void DemoFaultInjector::inject(const os::DemoFault& fault, const std::stop_token& stop) {
  const Duration span = 1ms * std::min(fault.for_ms, os::DemoFault::longest_ms);
  const bool stalls = fault.kind == os::DemoFaultKind::stall_host;
  if (stalls) signal_host(fault.target, SIGSTOP);
  const TurbineId first = supervisor_.group_of(fault.target);
  for (const Instance each : supervisor_.processes()) {
    if (each.node.is_replica() && each.node.unit == first && fault.kills(each.node.index)) {
      supervisor_.kill_for(each, span);
    }
  }
  sleep_for(span, stop);
  if (stalls) signal_host(fault.target, SIGCONT);
  sleep_for(recovery, stop);
}

void DemoFaultInjector::signal_host(HostId host, int number) {
  for (const Instance each : supervisor_.processes()) {
    if (each.host == host) supervisor_.signal(each, number);
  }
}

void DemoFaultInjector::sleep_for(Duration span, const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  stopped_.wait_for(lock, stop, span, [] { return false; });
}

}  // namespace tidal
