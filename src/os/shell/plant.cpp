// The threads that wake a plant's turbines, simulated or real, and the saving of their states.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <deque>
#include <fstream>
#include <functional>
#include <map>
#include <mutex>
#include <system_error>
#include <thread>

#include "core/link/station_schedule.hpp"
#include "core/wire/header.hpp"
#include "os/launch_args.hpp"
#include "os/realtime.hpp"
#include "os/shell/hosted_group.hpp"
#include "os/shell/programs.hpp"
#include "os/shell/recorder_threads.hpp"
#include "os/shell/recording_store.hpp"
#include "os/store.hpp"
#include "os/system.hpp"
#include "os/this_build.hpp"

namespace tidal::os {
namespace {

constexpr Duration save_period = 1s;
constexpr Duration retry_period = 10ms;
constexpr Duration reload_period = 50ms;
constexpr Duration backup_grid = 500us;

// What all the plant's turbines must remember through a restart, in one store.
class PlantStore {
 public:
  // Throws if another process has locked the folder, or the store cannot be read.
  PlantStore(const std::filesystem::path& folder, std::size_t turbines, FaultControls* controls)
      : lock_(lock_process_folder(folder)),
        file_(folder / store_file_name, Store::file_bytes(plant_store_bytes(turbines)), controls),
        store_(file_, plant_store_bytes(turbines)) {
    store_.require_loaded(folder);
    if (const std::optional<Bytes> saved = store_.found()) {
      Decoder decoder{*saved, store_.found_format()};
      if (!unpack(decoder, found_)) require_readable(folder, store_.found_format());
    }
  }

  [[nodiscard]] std::optional<TurbineDiskState> found(TurbineId turbine) const {
    const auto saved = std::ranges::find(found_, turbine, &SavedTurbine::turbine);
    return saved != found_.end() ? std::optional{saved->state} : std::nullopt;
  }

  [[nodiscard]] const std::vector<SavedTurbine>& all_found() const { return found_; }

  bool save(const std::vector<SavedTurbine>& states) {
    Format format = oldest_format;
    for (const SavedTurbine& each : states) format = std::max(format, format_to_save(each));
    std::vector<std::byte> bytes;
    pack(states, bytes, format);
    return store_.write(bytes, format) && store_.sync();
  }

 private:
  Descriptor lock_;
  DiskFile file_;
  Store store_;
  std::vector<SavedTurbine> found_;
};

// The turbines' energy meters, as text that anyone can check a report against. It is overwritten in
// place and never synced, so that it takes nothing from a disk that controllers may share. Lines
// have one length, and none crosses a sector. A meter that is lost begins again at zero.
class MeterFile {
 public:
  explicit MeterFile(const std::filesystem::path& folder) {
    std::ifstream saved{folder / "meters"};
    TurbineId turbine = 0;
    for (std::uint64_t energy_j = 0; saved >> turbine >> energy_j;) energy_j_[turbine] = energy_j;
    file_.open(folder / "meters");
    save();
  }

  std::uint64_t& energy_j(TurbineId turbine) { return energy_j_[turbine]; }

  void save() {
    file_.clear();
    file_.seekp(0);
    for (const auto& [turbine, energy_j] : energy_j_) {
      file_ << fmt::format("{:<10} {:>20}\n", turbine, energy_j);
    }
    file_.flush();
  }

 private:
  std::map<TurbineId, std::uint64_t> energy_j_;
  std::ofstream file_;
};

// The turbines of one I/O station, in their groups, and the port that they share. Either of two
// real-time threads may wake it.
class HostedStation {
 public:
  HostedStation(const NodeConfig& first, std::size_t turbines, const LabMemory* lab)
      : timing_(first.timetable.timing),
        port_({first.address, first.second_ip}, turbines, lab,
              turbines * Port::delayed_for_a_turbine) {
    port_.filter_junk();
  }

  [[nodiscard]] Port& port() { return port_; }
  void add(HostedGroup& group) { groups_.push_back(&group); }

  [[nodiscard]] TrueTime due() const { return due_; }

  // Does nothing if another thread has already woken the station, or is doing so.
  void wake_if_due(Inboxes& inboxes, Semaphore& saver) {
    if (due() > true_now()) return;
    const std::unique_lock lock{mutex_, std::try_to_lock};
    if (lock && due() <= true_now()) wake(inboxes, saver);
  }

 private:
  // What is for none of them goes to the first, which counts it as junk.
  HostedGroup& group_for(Bytes datagram) {
    const NodeId to = addressee_of(datagram).value_or(NodeId{});
    const auto found = std::ranges::lower_bound(groups_, to, {}, &HostedGroup::id);
    return found != groups_.end() && (*found)->id() == to ? **found : *groups_.front();
  }

  void wake(Inboxes& inboxes, Semaphore& saver) {
    const TrueTime began = true_now();
    for (HostedGroup* group : groups_) group->prepare();
    port_.read_fresh(inboxes, [this](const ReceivedDatagram& datagram, NetworkIndex network) {
      return group_for(datagram.bytes).deliver(datagram, network);
    });
    for (HostedGroup* group : groups_) {
      if (group->due() <= began) group->wake();
    }
    schedule_.note_wake(true_now() - began, began - std::exchange(last_wake_, began));
    bool must_save = false;
    for (HostedGroup* group : groups_) must_save |= group->hand_over();
    if (must_save) saver.post();
    const TrueTime next = schedule_.next_wake(groups_, &HostedGroup::due);
    due_ = port_.is_flooded() ? std::min(next, true_now() + timing_.tick()) : next;
  }

  Timing timing_;
  std::mutex mutex_;  // guards all below but `due_`
  StationSchedule schedule_{timing_};
  TrueTime last_wake_;
  Port port_;
  std::vector<HostedGroup*> groups_;  // sorted
  std::atomic<TrueTime> due_;
};

// A real turbine does not stall when one core of a server does. So each station is visited by two
// threads: its own, and a backup that checks shortly after the station was due.
struct Visit {
  HostedStation* station = nullptr;
  bool is_backup = false;
  TrueTime at;

  void plan_next() {
    const TrueTime due = std::max(station->due(), true_now());
    // Rounded to a grid, so that one wake of a backup thread serves many turbines.
    const TrueTime afterwards = due + 2 * backup_grid - due.time_since_epoch() % backup_grid;
    at = is_backup || due > station->due() ? afterwards : due;
  }
};

// The body of one thread, which always makes the visit that is due soonest.
void serve(std::vector<Visit> visits, Semaphore& saver) {
  Inboxes inboxes;
  while (!termination_requested()) {
    std::ranges::pop_heap(visits, std::greater{}, &Visit::at);
    Visit& next = visits.back();
    if (next.at > true_now()) sleep_until(next.at);
    if (termination_requested()) break;
    next.station->wake_if_due(inboxes, saver);
    next.plan_next();
    std::ranges::push_heap(visits, std::greater{}, &Visit::at);
  }
  saver.post();
}

using VisitsByCore = std::map<Core, std::vector<Visit>>;

// The backups of one thread's stations are spread over all other threads, so that none is
// overloaded when a core stalls.
void add_backups(VisitsByCore& visits_by_core) {
  const VisitsByCore own = visits_by_core;
  if (own.size() < 2) return;
  auto backup = visits_by_core.begin();
  for (const auto& [core, visits] : own) {
    for (const Visit& visit : visits) {
      do {
        if (++backup == visits_by_core.end()) backup = visits_by_core.begin();
      } while (backup->first == core);
      backup->second.push_back({visit.station, true});
    }
  }
}

// Opens the station, on this group's core, if the group is its first.
HostedStation& station_of(const NodeArgs& group, const PlantArgs& plant,
                          const ChildContext& context, std::map<Address, HostedStation>& stations,
                          VisitsByCore& visits_by_core) {
  const Address address = group.units.front().address;
  if (!stations.contains(address)) {
    std::size_t turbines = 0;
    for (const NodeArgs& each : plant.stations) {
      if (each.units.front().address == address) turbines += each.units.size();
    }
    stations.try_emplace(address, group.units.front(), turbines, context.lab());
    visits_by_core[group.core].push_back({&stations.at(address)});
  }
  return stations.at(address);
}

using HostedTurbines = std::vector<std::unique_ptr<HostedTurbine>>;

bool save(const HostedTurbines& turbines, PlantStore& store) {
  std::vector<SavedTurbine> states;
  states.reserve(turbines.size());
  for (const auto& turbine : turbines) states.push_back(turbine->to_save());
  if (!store.save(states)) return false;
  for (std::size_t i = 0; i < turbines.size(); ++i) turbines[i]->confirm_saved(states[i].state);
  return true;
}

// Returns false if the plant is told to end first. To give up would be to stay down after the disk
// has recovered, since a service that refuses to start is not started again.
bool save_once_possible(const HostedTurbines& turbines, PlantStore& store,
                        const std::string& folder) {
  for (bool has_warned = false; !save(turbines, store); has_warned = true) {
    if (!has_warned) {
      warn(fmt::format("cannot save to {}: {}; the plant starts once its disk works", folder,
                       std::generic_category().message(errno)));
    }
    if (termination_requested()) return false;
    sleep_until(true_now() + retry_period);
  }
  return true;
}

void save_meters(const HostedTurbines& turbines, MeterFile& meters) {
  for (const auto& turbine : turbines) {
    meters.energy_j(turbine->to_save().turbine) = turbine->energy_j();
  }
  meters.save();
}

// Makes anew each turbine to which the newest arguments give another type.
void replace_retyped(const ChildContext& context, const std::map<TurbineId, TurbineSlot*>& slots,
                     Semaphore& saver) {
  const auto args = context.args<PlantArgs>();
  std::vector<std::pair<const NodeArgs*, const NodeConfig*>> due;
  for (const NodeArgs& node : args.stations) {
    for (const NodeConfig& config : node.units) {
      TurbineSlot& slot = *slots.at(config.self.unit);
      if (slot.type() == config.type) continue;
      slot.withdraw();
      due.emplace_back(&node, &config);
    }
  }
  for (const auto& [node, config] : due) {
    TurbineSlot& slot = *slots.at(config->self.unit);
    for (; !slot.is_withdrawn(); sleep_until(true_now() + retry_period)) {
      if (termination_requested()) return;
    }
    slot.replace(*config, args, HardwareOscillator{node->crystal, node->origin}.read(true_now()));
    saver.post();
  }
}

void follow_types(const ChildContext& context, const std::map<TurbineId, TurbineSlot*>& slots,
                  Semaphore& saver) {
  for (; !termination_requested(); sleep_until(true_now() + reload_period)) {
    if (context.has_new_args()) replace_retyped(context, slots, saver);
  }
}

// A failed save stops nothing. Turbines miss its confirmation, and report that.
void save_until_ended(const HostedTurbines& turbines, PlantStore& store, MeterFile& meters,
                      Semaphore& saver) {
  while (!termination_requested()) {
    saver.wait_until(true_now() + save_period);
    if (!save(turbines, store)) {
      sleep_until(true_now() + retry_period);
      saver.post();
    }
    save_meters(turbines, meters);
  }
}

}  // namespace

void run_turbines(const ChildContext& context, const TurbineMaker& make) {
  catch_termination();
  const auto args = context.args<PlantArgs>();
  // In a drill, the plant's disk has the faults of its first group.
  const Instance first = args.stations.front().self();
  FaultControls* controls = context.lab() != nullptr ? &context.lab()->controls(first) : nullptr;
  PlantStore store{args.data_folder, args.first_count, controls};
  MeterFile meters{args.data_folder};
  const RetainedMemory retained = ChildContext::retained_memory();

  std::map<Address, HostedStation> stations;
  HostedTurbines turbines;
  std::map<TurbineId, TurbineSlot*> slots;
  std::deque<HostedGroup> groups;
  VisitsByCore visits_by_core;
  for (const NodeArgs& node : args.stations) {
    HostedGroup& group = groups.emplace_back(node, context);
    for (const NodeConfig& config : node.units) {
      const TurbineId id = config.self.unit;
      const NodeShell& shell = group.shell();
      auto slot = std::make_unique<TurbineSlot>(
          TurbineSetting{config, args, shell.first_incarnation(), shell.now(), store.found(id),
                         meters.energy_j(id), retained.of(id), shell.controls()},
          make);
      group.add(*slot);
      slots.emplace(id, slot.get());
      turbines.push_back(std::move(slot));
    }
    if (group.is_empty()) continue;
    HostedStation& station = station_of(node, args, context, stations, visits_by_core);
    group.start(node, station.port());
    station.add(group);
  }
  add_backups(visits_by_core);
  // This save erases the proofs that the last shutdown left, so no turbine wakes before it.
  if (!save_once_possible(turbines, store, args.data_folder)) return;
  const RecordingStore recordings{args.data_folder, turbines};
  const RecorderThreads recorders{args.data_folder, turbines};

  Semaphore saver;
  std::vector<std::jthread> threads;
  threads.reserve(visits_by_core.size() + 1);
  for (const auto& core_and_visits : visits_by_core) {
    threads.emplace_back([&core_and_visits, &saver] {
      become_cycle_thread(core_and_visits.first, plant_priority);
      serve(core_and_visits.second, saver);
    });
  }
  threads.emplace_back([&] { follow_types(context, slots, saver); });
  save_until_ended(turbines, store, meters, saver);
  threads.clear();
  for (HostedGroup& group : groups) group.shut_down();
  for (const auto& turbine : turbines) turbine->shut_down();
  if (!save(turbines, store)) {
    warn(fmt::format("cannot save to {}, so its turbines will need `tidal restart --unproven`",
                     args.data_folder));
  }
  save_meters(turbines, meters);
}

void save_retained_proofs(const std::filesystem::path& folder, std::size_t first_count,
                          const RetainedMemory& retained) {
  std::error_code absent;
  if (!exists(folder / store_file_name, absent)) return;
  PlantStore store{folder, first_count, nullptr};
  std::vector<SavedTurbine> turbines = store.all_found();
  bool is_changed = false;
  for (auto& [turbine, state] : turbines) {
    if (state.proof) continue;
    state.proof = retained.of(turbine).read();
    is_changed |= state.proof.has_value();
  }
  if (is_changed && !store.save(turbines)) {
    fail_to("save to " + folder.string(), "its turbines will need `tidal restart --unproven`");
  }
}

}  // namespace tidal::os
