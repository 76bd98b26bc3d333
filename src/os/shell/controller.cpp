// tidal-controller: the loop that wakes one group's controller.
#include <sched.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <bit>
#include <functional>

#include "core/group/controller.hpp"
#include "core/group/controller_pace.hpp"
#include "core/schedule/precedence.hpp"
#include "core/wire/header.hpp"
#include "law/library_keeper.hpp"
#include "os/cycle_thread.hpp"
#include "os/group_store.hpp"
#include "os/law_guard.hpp"
#include "os/shell/babbler.hpp"
#include "os/shell/held_frames.hpp"
#include "os/shell/lateness_meter.hpp"
#include "os/shell/programs.hpp"
#include "os/shell/roaming_permit.hpp"
#include "os/shell/save_thread.hpp"
#include "os/shell/shell.hpp"
#include "os/system.hpp"
#include "os/this_build.hpp"

extern "C" const char edata;  // the linker puts it amid the program's global variables

namespace tidal::os {
namespace {

using Libraries = std::map<TurbineId, law::LibraryKeeper>;

// A call that is late holds up no other controller, so its budget can leave much slack.
Libraries libraries_for(const ControllerArgs& args, law::GroupKeeper& group) {
  Libraries libraries;
  for (const NodeConfig& unit : args.node.units) {
    const Timing& timing = unit.timetable.timing;
    const law::HostOptions options{.ratings = unit.ratings,
                                   .cycle = timing.cycle,
                                   .call_budget = std::max<Duration>(2 * timing.slot, 2ms),
                                   .signals = unit.signals,
                                   .type = unit.type};
    libraries.try_emplace(unit.self.unit, args.laws_folder, group, options,
                          "turbine " + std::to_string(unit.self.unit));
  }
  return libraries;
}

std::uint64_t bit_of(TurbineId unit, const Group& group) {
  return std::uint64_t{1} << (unit - group.first);
}

// Leaves out the units in which an earlier process has crashed, unless that would leave none.
std::vector<UnitStart> unit_starts(const ControllerArgs& args, const GroupStore& store,
                                   Libraries& libraries, std::uint64_t left_out) {
  store.require_loaded(args.data_folder);
  store.keep_copy_if_foreign(std::filesystem::path{args.data_folder} / store_file_name);
  std::vector<UnitStart> units;
  for (const NodeConfig& config : args.node.units) {
    const TurbineId unit = config.self.unit;
    libraries.at(unit).follow(config);
    units.push_back(
        {config, store.found(unit), libraries.at(unit).laws(), args.first_laws.at(units.size())});
  }
  const auto is_left_out = [left_out](const UnitStart& unit) {
    return (left_out & bit_of(unit.config.self.unit, unit.config.group)) != 0;
  };
  if (!std::ranges::all_of(units, is_left_out)) std::erase_if(units, is_left_out);
  return units;
}

// Shows the supervisor which unit is running.
class StatusWatch final : public UnitWatch {
 public:
  StatusWatch(ControllerStatus& status, const Group& group, const NodeShell& shell)
      : status_(status), group_(group), shell_(shell) {}

  void note_running(std::optional<TurbineId> unit) override {
    if (group_.size > 1) {
      status_.running_unit.store(unit ? bit_of(*unit, group_) : 0, std::memory_order_relaxed);
    }
    FaultControls* controls = shell_.controls();
    if (controls != nullptr && unit && controls->bug != UnitBug::none) strike(*controls, *unit);
  }

  LocalTime now() override { return shell_.now(); }

 private:
  ControllerStatus& status_;
  Group group_;
  const NodeShell& shell_;
};

// What all the controllers of a supervisor share, in one page.
struct SharedPressure {
  HostPressure<std::atomic<LocalTime>> of_host;
  alignas(64) RoamingPermits permits;
};
static_assert(sizeof(SharedPressure) <= sizeof(ControllerStatus));

// What the process keeps when it replaces its controller.
struct ProcessParts {
  ProcessParts(const ControllerArgs& args, const ChildContext& context)
      : records(context.ring(args.node.records)),
        status(context.shared<ControllerStatus>(args.status)),
        pressure(context.shared<SharedPressure>(args.pressure)),
        port(address_of(args.node.units.front()), 1, context.lab(),
             Port::delayed_for_a_turbine * (1 + args.node.units.size() / 8)) {
    port.filter_junk();
  }

  static PortAddress address_of(const NodeConfig& config) {
    return {config.address, config.second_ip, config.host};
  }

  RecordRing records;
  ControllerStatus& status;
  SharedPressure& pressure;
  Port port;
};

// A controller with its shell and its store, started from what is on its disk.
class HostedController {
 public:
  HostedController(const ControllerArgs& args, const ChildContext& context, ProcessParts& process,
                   Libraries& libraries, const std::vector<Core>& cores)
      : group_(args.node.units.front().group),
        timing_(args.node.timing()),
        lateness_(args.node.timing().slot),
        pace_(args.node.timing(), args.node.units.size(), machine_time(true_now())),
        self_(args.node.self()),
        lab_(context.lab()),
        status_(process.status),
        pressure_(process.pressure),
        permit_(process.pressure.permits, args.cores.size()),
        port_(process.port),
        lock_(lock_folder_if_there(args.data_folder)),
        shell_(args.node, process.records, context),
        file_(std::filesystem::path{args.data_folder} / store_file_name,
              GroupStore::file_bytes(group_), shell_.controls()),
        store_(file_, group_, args.site_id, these_formats(shell_.controls())),
        watch_(status_, group_, shell_),
        controller_({.incarnation = shell_.first_incarnation(),
                     .now = shell_.now(),
                     .laws = installed_laws(),
                     .guard = LawGuard::call,
                     .sync = args.node.sync,
                     .build = controller_build(shell_.controls()),
                     .watch = &watch_},
                    unit_starts(args, store_, libraries, status_.units_left_out)),
        save_thread_(store_, save_finished_, cores),
        flips_seen_(shell_.controls() != nullptr ? shell_.controls()->flips.load() : 0) {
    for (auto& [unit, keeper] : libraries) keepers_.emplace_back(unit, &keeper);
  }

  // Returns when asked to end, or when the node's own memory was corrupted while it slept.
  void run(Core home, const std::vector<Core>& all_cores) {
    CycleThread thread{home, all_cores, timing_.cycle / 2};
    seal();
    const WorkingSet pages = working_set();
    while (!termination_requested()) {
      const ControllerPace::Rest rest = pace_.plan_rest(machine_now(), port_.is_flooded());
      // It can be rescued from here on, also if it goes home to a core that has stopped.
      status_.sleeps_until.store(true_time(rest.until), std::memory_order_relaxed);
      thread.finish_wake();
      place(thread);
      const std::byte* next_record = shell_.next_record();
      sleep_through(rest, pages);
      __builtin_prefetch(next_record);
      for (const Region region : sealed_) prefetch_lines(region);
      const TrueTime began = true_now();
      pace_.note_rest_ended(rest.until, machine_time(began));
      if (!is_joining_) pressure_.of_host.note_start(rest.until, machine_time(began), timing_);
      place(thread);
      status_.sleeps_until.store({}, std::memory_order_relaxed);
      if (memory_checksum(sealed_) != checksum_at_sleep_) {
        controller_.for_each_unit([this](NodeId id) {
          shell_.record_of(id, true_now(), Event{{}, EventKind::corrupt, id.index});
        });
        break;
      }
      prepare();
      read_frames();
      if (pace_.due() > machine_now()) {
        seal();
      } else {
        wake(began);
      }
    }
    shell_.record_totals(controller_.traffic(), true_now());
  }

 private:
  static LocalTime machine_now() { return machine_time(true_now()); }

  // Until most replicas have caught up, the controller runs at a lower priority: its first wakes
  // take page faults and step many entries, and must not delay the controllers that are serving.
  void place(CycleThread& thread) {
    const CpuGrant grant = status_.grant.load(std::memory_order_relaxed);
    const LocalTime now = machine_now();
    int priority = grant.priority == 0 || pressure_.of_host.is_short(now) ? grant.priority
                                                                          : controller_priority;
    priority = std::min(priority,
                        is_joining_ || pace_.is_behind() ? joiner_priority : controller_priority);
    const bool is_late = pace_.is_late(now);
    if (is_late && thread.is_rescued()) permit_.note_rescue(now);
    thread.place(priority, grant.must_roam != 0 || (is_late && permit_.holds(now)));
  }

  // The answers that waited for a save leave as soon as it ends, and need no wake of the replicas.
  void sleep_through(ControllerPace::Rest rest, const WorkingSet& pages) {
    const TrueTime until = true_time(rest.until);
    if (rest.ends_at_datagram) {
      port_.await(until);
      return finish_save();
    }
    while (true_now() < until && !termination_requested()) {
      save_finished_.wait_until(until);
      pages.prefetch();
      finish_save();
    }
  }

  void finish_save() {
    const std::optional<bool> synced = save_thread_.take_outcome();
    if (!synced) return;
    held_.finish_save(*synced, [this](const Datagram& frame) { send(frame); });
    controller_.save_finished(*synced);
  }

  void seal() {
    sealed_ = controller_.regions();
    checksum_at_sleep_ = memory_checksum(sealed_);
  }

  // In about the order in which a wake needs them.
  [[nodiscard]] WorkingSet working_set() const {
    constexpr std::size_t page = 4096;
    WorkingSet pages;
    pages.add(&status_);
    pages.add(&pressure_);
    port_.add_to(pages, inboxes_);
    pages.add_range(::getauxval(AT_SYSINFO_EHDR), 1);  // the kernel's code that reads its clocks
    pages.add(&shell_);
    pages.add(keepers_.data());
    pages.add(keepers_.front().second);
    controller_.add_to(pages);
    shell_.add_to(pages);
    pages.add_range(reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) - 3 * page,
                    3 * page);
    pages.add(&errno);  // and the law's guard, which is thread-local too
    pages.add(&installed_laws().front());
    pages.add_range(reinterpret_cast<std::uintptr_t>(&edata) - 3 * page, 4 * page);
    return pages;
  }

  void prepare() {
    for (const auto& [unit, keeper] : keepers_) {
      if (keeper->update()) controller_.on_laws_changed(unit);
    }
    if (!shell_.prepare(controller_)) return;
    for (const NodeConfig& unit : shell_.node_configs()) {
      for (const auto& [id, keeper] : keepers_) {
        if (id == unit.self.unit) keeper->follow(unit);
      }
    }
  }

  // After a pause, which may also fall in the middle of a read, the controller first takes what has
  // come meanwhile, and only then acts.
  void read_frames() {
    constexpr int most_reads = 4;
    const auto take = [this](const ReceivedDatagram& datagram, NetworkIndex network) {
      if (!shell_.deliver(controller_, datagram, network)) return false;
      if (Header header; Decoder{datagram.bytes}.get(header) && header.from.is_turbine()) {
        pace_.note_sample(machine_time(datagram.at));
      }
      return true;
    };
    for (int read = 0; read < most_reads; ++read) {
      const TrueTime began = true_now();
      port_.read_fresh(inboxes_, take);
      if (!port_.has_backlog() && true_now() - began <= timing_.cycle) return;
    }
  }

  void wake(TrueTime began) {
    const CpuLoad of_host = status_.grant.load(std::memory_order_relaxed).load;
    controller_.set_cpu_load({std::max(of_host.busy_percent, pace_.load().busy_percent),
                              std::max(of_host.shed_units, pace_.load().shed_units)});
    finish_save();
    const NextWake asked = shell_.advance(controller_);
    const std::span<const UnitSave> batch = controller_.take_saves();
    shell_.transmit(controller_, [this](const Datagram& frame) {
      frame.after_save ? held_.hold(frame) : send(frame);
    });
    if (!batch.empty()) save_thread_.save(batch);
    seal();
    is_joining_ =
        is_joining_ && (controller_.is_catching_up() ||
                        controller_.clock().state(shell_.now()) != ClockState::synchronized);
    Wake next{.at = machine_time(asked.at), .latest = machine_time(asked.latest)};
    if (FaultControls* controls = shell_.controls()) {
      follow_controls(*controls);
      babble(*controls, status_, next);
    }
    const TrueTime now = true_now();
    record_lateness(true_time(pace_.due()), began, now);
    pace_.finish_wake(next, machine_time(now));
    status_.wakes.store(status_.wakes.load(std::memory_order_relaxed) + 1,
                        std::memory_order_relaxed);
  }

  void send(const Datagram& frame) {
    for (int copies = copies_of_each_frame(shell_.controls()); copies > 0; --copies) {
      if (!pace_.may_send(frame.bytes.size(), machine_now())) return;
      shell_.send(port_, frame);
    }
  }

  void record_lateness(TrueTime due, TrueTime began, TrueTime now) {
    const Core here = ::sched_getcpu();
    const auto late = lateness_.finish_wake(now, due, here, std::max(began - due, 0ns));
    if (!late) return;
    controller_.for_each_unit([&](NodeId id) { shell_.record_of(id, now, *late); });
    if (lab_ == nullptr) return;
    lab_->note({self_, here, late->due, now});
    if (late->core != here) lab_->note({self_, late->core, late->due, now});
  }

  void follow_controls(FaultControls& controls) {
    std::uint64_t units_led = 0;
    int units = 0;
    Cycle assigned_since = controls.assigned_since;
    controller_.for_each_replica([&](TurbineId unit, const Replica& replica) {
      ++units;
      if (replica.is_leading()) units_led |= bit_of(unit, group_);
      if (!replica.is_assigned()) return;
      assigned_since = std::max(assigned_since, replica.assignment().since);
    });
    controls.units_led = units_led;
    controls.leading = 2 * std::popcount(units_led) > units;
    controls.assigned_since = assigned_since;
    const std::uint32_t flips = controls.flips;
    if (std::exchange(flips_seen_, flips) == flips) return;
    controller_.flip_state_bit(controls.flipped_unit, controls.flipped_bit,
                               controls.flips_anywhere);
  }

  Regions sealed_;
  Hash checksum_at_sleep_{};  // of those
  // Listed, so that a wake can read them all at once and need not follow a tree.
  std::vector<std::pair<TurbineId, law::LibraryKeeper*>> keepers_;
  Group group_;
  Timing timing_;
  LatenessMeter lateness_;
  ControllerPace pace_;
  Instance self_;
  const LabMemory* lab_;
  ControllerStatus& status_;
  SharedPressure& pressure_;
  RoamingPermit permit_;
  Port& port_;
  HeldFrames held_;
  Semaphore save_finished_;
  Descriptor lock_;
  NodeShell shell_;
  DiskFile file_;
  GroupStore store_;
  StatusWatch watch_;
  Controller controller_;
  SaveThread save_thread_;  // which ends first, since it reads the controller's states
  bool is_joining_ = true;
  std::uint32_t flips_seen_;
  Inboxes inboxes_;
};

}  // namespace

void run_controller(const ChildContext& context) {
  catch_termination();
  const auto first = context.args<ControllerArgs>();
  ProcessParts process{first, context};
  const std::vector<Core> cores = allowed_cores();
  // Longer than it takes to demote itself, and than any call of a library, which inherits it.
  limit_real_time_runs(std::max<Duration>(25 * first.node.timing().cycle, 250ms));
  installed_laws();  // fingerprints them now, under a guard of its own
  const LawGuard guard{law_budget(first.node.timing().slot)};
  law::GroupKeeper shared{inherited::libraries,
                          static_cast<std::size_t>(first.node.units.front().group.size)};
  Libraries libraries = libraries_for(first, shared);
  // A corrupted controller is replaced by a new incarnation, in the same process.
  while (!termination_requested()) {
    const auto args = context.args<ControllerArgs>();
    HostedController{args, context, process, libraries, cores}.run(args.node.core, args.cores);
    pin_to(cores);
  }
}

}  // namespace tidal::os
