// tidal-controller: the loop that wakes one group's controller.
#include <sched.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <bit>
#include <functional>

#include "core/group/controller.hpp"
#include "law/library_keeper.hpp"
#include "os/group_store.hpp"
#include "os/law_guard.hpp"
#include "os/shell/babbler.hpp"
#include "os/shell/lateness_meter.hpp"
#include "os/shell/programs.hpp"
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
class MailboxWatch final : public UnitWatch {
 public:
  MailboxWatch(Mailbox& mailbox, const Group& group, const NodeShell& shell)
      : mailbox_(mailbox), group_(group), shell_(shell) {}

  void note_running(std::optional<TurbineId> unit) override {
    if (group_.size > 1) {
      mailbox_.running_unit.store(unit ? bit_of(*unit, group_) : 0, std::memory_order_relaxed);
    }
    FaultControls* controls = shell_.controls();
    if (controls != nullptr && unit && controls->bug != UnitBug::none) strike(*controls, *unit);
  }

  LocalTime now() override { return shell_.now(); }

 private:
  Mailbox& mailbox_;
  Group group_;
  const NodeShell& shell_;
};

// A controller with its shell and its store, started from what is on its disk.
class HostedController {
 public:
  HostedController(const ControllerArgs& args, RecordRing records, const ChildContext& context,
                   Libraries& libraries, const std::vector<Core>& cores)
      : group_(args.node.units.front().group),
        cycle_(args.node.timing().cycle),
        lateness_(args.node.timing().slot),
        memory_(Mailbox::in(context.lane_memory(args.mailbox))),
        lock_(lock_folder_if_there(args.data_folder)),
        shell_(args.node, records, context),
        file_(std::filesystem::path{args.data_folder} / store_file_name,
              GroupStore::file_bytes(group_), shell_.controls()),
        store_(file_, group_, args.site_id, these_formats(shell_.controls())),
        watch_(memory_, group_, shell_),
        controller_({.incarnation = shell_.first_incarnation(),
                     .now = shell_.now(),
                     .laws = installed_laws(),
                     .guard = LawGuard::call,
                     .sync = args.node.sync,
                     .build = controller_build(shell_.controls()),
                     .watch = &watch_},
                    unit_starts(args, store_, libraries, memory_.units_left_out)),
        save_thread_(store_, mailbox_, cores),
        flips_seen_(shell_.controls() != nullptr ? shell_.controls()->flips.load() : 0) {
    for (auto& [unit, keeper] : libraries) keepers_.emplace_back(unit, &keeper);
  }

  // Returns when asked to end, or when the node's own memory was corrupted while it slept. Until
  // most replicas have caught up, the controller runs at a lower priority: its first wakes take
  // page faults and step many entries, and must not delay the controllers that are serving.
  void run(Core core) {
    become_cycle_thread(core, joiner_priority);
    seal();
    const WorkingSet pages = working_set();
    for (bool is_joining = true; !termination_requested();) {
      const std::byte* next_record = shell_.next_record();
      const std::optional<WakeCall> call = mailbox_.await_call(pages);
      __builtin_prefetch(next_record);
      if (!call) continue;
      for (const Region region : sealed_) prefetch_lines(region);
      const Duration queued = call->age(true_now());
      if (memory_checksum(sealed_) != checksum_at_sleep_) {
        controller_.for_each_unit([this](NodeId id) {
          shell_.record_of(id, true_now(), Event{{}, EventKind::corrupt, id.index});
        });
        break;
      }
      for (const auto& [unit, keeper] : keepers_) {
        if (keeper->update()) controller_.on_laws_changed(unit);
      }
      const NextWake next = wake(*call);
      seal();
      if (is_joining && !controller_.is_catching_up() &&
          controller_.clock().state(shell_.now()) == ClockState::synchronized) {
        raise_to_real_time(controller_priority);
        is_joining = false;
      }
      if (FaultControls* controls = shell_.controls()) follow_controls(*controls);
      record_lateness(*call, queued);
      answer(next);
    }
    shell_.record_totals(controller_.traffic(), true_now());
    leave_real_time();
  }

 private:
  void seal() {
    sealed_ = controller_.regions();
    checksum_at_sleep_ = memory_checksum(sealed_);
  }

  // In about the order in which a wake needs them.
  [[nodiscard]] WorkingSet working_set() const {
    constexpr std::size_t page = 4096;
    WorkingSet pages;
    mailbox_.add_to(pages);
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

  NextWake wake(const WakeCall& call) {
    shell_.add(call.counts);
    controller_.set_lane_load(call.load);
    if (shell_.prepare(controller_)) {
      for (const NodeConfig& unit : shell_.node_configs()) {
        for (const auto& [id, keeper] : keepers_) {
          if (id == unit.self.unit) keeper->follow(unit);
        }
      }
    }
    while (const auto each = mailbox_.next_frame())
      shell_.deliver(controller_, each->frame, each->at);
    // After a pause, the frames that came meanwhile are in the other inbox. Read them before
    // acting.
    is_behind_ = !is_behind_ && call.age(true_now()) > cycle_;
    if (is_behind_) return {true_now()};

    if (const auto synced = save_thread_.take_outcome()) controller_.save_finished(*synced);
    const NextWake next = shell_.advance(controller_);
    const std::span<const UnitSave> batch = controller_.take_saves();
    shell_.transmit(controller_, std::bind_front(&ReplicaEnd::post, &mailbox_));
    if (!batch.empty()) save_thread_.save(batch);
    // Cold clocks do not agree yet. Their controllers must still wake together, or nothing would
    // pack.
    if (is_cold_) is_cold_ = controller_.clock().state(shell_.now()) == ClockState::cold;
    if (is_cold_ && controller_.is_assigned()) return {rounded_up(next.at, cycle_ / 2)};
    return next;
  }

  void answer(NextWake next) {
    const FaultControls* controls = shell_.controls();
    if (controls == nullptr || controls->babbling == Babbling::none) return mailbox_.answer(next);
    babble(*controls, memory_, mailbox_);
  }

  void record_lateness(const WakeCall& call, Duration queued) {
    const auto record = [this](TrueTime at, const std::optional<LateWake>& late) {
      if (!late) return;
      controller_.for_each_unit([&](NodeId id) { shell_.record_of(id, at, *late); });
    };
    const TrueTime now = true_now();
    record(call.sent_at, lateness_.note_sending(call.sent_at, now));
    record(now, lateness_.finish_wake(now, call.due, ::sched_getcpu(), queued));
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
  Duration cycle_;
  LatenessMeter lateness_;
  Mailbox& memory_;
  ReplicaEnd mailbox_{memory_};
  Descriptor lock_;
  NodeShell shell_;
  DiskFile file_;
  GroupStore store_;
  MailboxWatch watch_;
  Controller controller_;
  SaveThread save_thread_;  // which ends first, since it reads the controller's states
  bool is_cold_ = true;
  bool is_behind_ = false;
  std::uint32_t flips_seen_;
};

}  // namespace

void run_controller(const ChildContext& context) {
  catch_termination();
  let_termination_interrupt();  // its lane may be gone, and never wake it again
  const auto first = context.args<ControllerArgs>();
  const RecordRing ring = context.ring(first.node.records);
  const std::vector<Core> cores = allowed_cores();
  // Longer than the guardian takes to demote it, and than any call of a library, which inherits it.
  limit_real_time_runs(std::max<Duration>(25 * first.node.timing().cycle, 250ms));
  installed_laws();  // fingerprints them now, under a guard of its own
  const LawGuard guard{law_budget(first.node.timing().slot)};
  law::GroupKeeper shared{inherited::libraries,
                          static_cast<std::size_t>(first.node.units.front().group.size)};
  Libraries libraries = libraries_for(first, shared);
  // A corrupted controller is replaced by a new incarnation, in the same process.
  while (!termination_requested()) {
    const auto args = context.args<ControllerArgs>();
    HostedController{args, ring, context, libraries, cores}.run(args.node.core);
    pin_to(cores);
  }
}

}  // namespace tidal::os
