// tidal-controller: the loop that wakes one replica, and the thread that saves its state.
#include <pthread.h>
#include <sched.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <functional>
#include <thread>

#include "core/unit/replica.hpp"
#include "law/library_keeper.hpp"
#include "os/law_guard.hpp"
#include "os/shell/babbler.hpp"
#include "os/shell/lateness_meter.hpp"
#include "os/shell/programs.hpp"
#include "os/shell/shell.hpp"
#include "os/store.hpp"
#include "os/system.hpp"
#include "os/this_build.hpp"

extern "C" const char edata;  // the linker puts it amid the program's global variables

namespace tidal::os {
namespace {

StoreOwner owner_in(const ControllerArgs& args) {
  return {args.site_id, args.node.node_config.self.unit};
}

// A call that is late holds up nobody else, so its budget can leave much slack.
law::LibraryKeeper libraries_for(const ControllerArgs& args) {
  const NodeConfig& node = args.node.node_config;
  const Timing& timing = node.timetable.timing;
  return {args.laws_folder,
          inherited::libraries,
          {.ratings = node.ratings,
           .cycle = timing.cycle,
           .call_budget = std::max<Duration>(2 * timing.slot, 2ms),
           .signals = node.signals},
          "turbine " + std::to_string(node.self.unit)};
}

// Saves a replica's state on a thread of its own, so that the cycle never waits for the disk.
class SaveThread {
 public:
  SaveThread(StoreOf<DiskState>& store, StoreOwner owner, ReplicaEnd& mailbox,
             const std::vector<Core>& cores)
      : store_(store), owner_(owner), mailbox_(mailbox), thread_([this, cores] { serve(cores); }) {}

  ~SaveThread() {
    closing_ = true;
    wake_.post();
    thread_.join();
  }

  // Call again only after `take_outcome` has returned an outcome.
  void save(const DiskState& state) {
    ensure(status_ == SaveStatus::idle, "a save was started while another was in progress");
    state_ = state;
    status_ = SaveStatus::saving;
    wake_.post();
  }

  // Whether the state reached the disk, once that is known.
  std::optional<bool> take_outcome() {
    const SaveStatus status = status_;
    if (status == SaveStatus::idle || status == SaveStatus::saving) return std::nullopt;
    status_ = SaveStatus::idle;
    return status == SaveStatus::synced;
  }

 private:
  enum class SaveStatus : std::uint8_t { idle, saving, synced, failed };

  void serve(const std::vector<Core>& cores) {
    pin_to(cores);  // the thread that started this one may be pinned to a real-time core
    ::pthread_setname_np(::pthread_self(), "tidal-saver");
    while (!closing_) {
      wake_.wait_until();
      if (status_ != SaveStatus::saving) continue;
      const Format format = state_.setpoint_state.configuration.format;
      state_.owner = owner_;
      const bool is_synced = store_.write(state_, format) && store_.sync();
      mailbox_.finish_save(is_synced);
      status_ = is_synced ? SaveStatus::synced : SaveStatus::failed;
    }
  }

  StoreOf<DiskState>& store_;
  StoreOwner owner_;
  ReplicaEnd& mailbox_;
  DiskState state_;  // owned by the saving thread while the status is `saving`
  std::atomic<SaveStatus> status_ = SaveStatus::idle;
  std::atomic<bool> closing_ = false;
  Semaphore wake_;
  std::thread thread_;
};

// A replica with its shell and its store, started from what is on its disk.
class Controller {
 public:
  Controller(const ControllerArgs& args, RecordRing& records, const ChildContext& context,
             law::LibraryKeeper& libraries, const std::vector<Core>& cores)
      : libraries_(libraries),
        index_(args.node.node_config.self.index),
        cycle_(args.node.node_config.timetable.timing.cycle),
        lateness_(args.node.node_config.timetable.timing.slot),
        memory_(Mailbox::in(context.lane_memory(args.mailbox))),
        lock_(lock_folder_if_there(args.data_folder)),
        shell_(args.node, records, context),
        file_(std::filesystem::path{args.data_folder} / store_file_name,
              StoreOf<DiskState>::file_bytes(), shell_.controls()),
        replica_(args.node.node_config,
                 {.incarnation = shell_.first_incarnation(),
                  .disk = if_own(store_.found(), owner_in(args), args.data_folder),
                  .now = shell_.now(),
                  .laws = installed_laws(),
                  .guard = LawGuard::call,
                  .hosted_laws = libraries.laws(),
                  .first_law = args.first_law,
                  .sync = args.node.sync,
                  .disk_turn = args.disk_turn,
                  .build = controller_build(shell_.controls())}),
        save_thread_(store_, owner_in(args), mailbox_, cores),
        flips_seen_(shell_.controls() != nullptr ? shell_.controls()->flips.load() : 0) {
    store_.require_loaded(args.data_folder);
  }

  // Returns when asked to end, or when the replica's memory was corrupted while it slept. Until it
  // has caught up, the replica runs at a lower priority: its first wakes take page faults and step
  // many entries, and must not delay the replicas that are serving.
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
      if (checksum_of(sealed_) != checksum_at_sleep_) {
        shell_.record(true_now(), Event{{}, EventKind::corrupt, index_});
        break;
      }
      if (libraries_.update()) replica_.on_laws_changed();
      const NextWake next = wake(*call);
      seal();
      if (is_joining && !replica_.is_catching_up() &&
          replica_.clock().state(shell_.now()) == ClockState::synchronized) {
        raise_to_real_time(controller_priority);
        is_joining = false;
      }
      if (FaultControls* controls = shell_.controls()) follow_controls(*controls);
      record_lateness(*call, queued);
      answer(next);
    }
    shell_.record_totals(replica_.traffic(), true_now());
    leave_real_time();
  }

 private:
  void seal() {
    sealed_ = replica_.regions();
    checksum_at_sleep_ = checksum_of(sealed_);
  }

  // In about the order in which a wake needs them.
  [[nodiscard]] WorkingSet working_set() const {
    constexpr std::size_t page = 4096;
    WorkingSet pages;
    mailbox_.add_to(pages);
    pages.add_range(::getauxval(AT_SYSINFO_EHDR), 1);  // the kernel's code that reads its clocks
    pages.add(&shell_);
    pages.add(&libraries_);
    replica_.add_to(pages);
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
    replica_.set_lane_load(call.load);
    shell_.prepare(replica_);
    while (const auto each = mailbox_.next_frame()) shell_.deliver(replica_, each->frame, each->at);
    // After a pause, the frames that came meanwhile are in the other inbox. Read them before
    // acting.
    is_behind_ = !is_behind_ && call.age(true_now()) > cycle_;
    if (is_behind_) return {true_now()};

    if (const auto synced = save_thread_.take_outcome()) replica_.save_finished(*synced);
    const NextWake next = shell_.advance(replica_);
    const DiskState* to_save = replica_.next_save();
    if (to_save != nullptr) replica_.answer_with_save();
    shell_.transmit(replica_, std::bind_front(&ReplicaEnd::post, &mailbox_));
    if (to_save != nullptr) save_thread_.save(*to_save);
    // Cold clocks do not agree yet. Their replicas must still wake together, or nothing would pack.
    if (is_cold_) is_cold_ = replica_.clock().state(shell_.now()) == ClockState::cold;
    if (is_cold_ && replica_.is_assigned()) return {rounded_up(next.at, cycle_ / 2)};
    return next;
  }

  void answer(NextWake next) {
    const FaultControls* controls = shell_.controls();
    if (controls == nullptr || controls->babbling == Babbling::none) return mailbox_.answer(next);
    babble(*controls, memory_, mailbox_);
  }

  void record_lateness(const WakeCall& call, Duration queued) {
    const TrueTime now = true_now();
    if (const auto held = lateness_.note_sending(call.sent_at, now))
      shell_.record(call.sent_at, *held);
    const auto late = lateness_.finish_wake(now, call.due, ::sched_getcpu(), queued);
    if (late) shell_.record(now, *late);
  }

  void follow_controls(FaultControls& controls) {
    controls.leading = replica_.is_leading();
    if (replica_.is_assigned()) {
      controls.assigned_since =
          std::max(controls.assigned_since.load(), replica_.assignment().since);
    }
    const std::uint32_t flips = controls.flips;
    if (std::exchange(flips_seen_, flips) == flips) return;
    replica_.flip_state_bit(controls.flipped_bit, controls.flips_anywhere);
    // A flip in the control state imitates one during a wake, which the checksum would not catch.
    if (!controls.flips_anywhere) seal();
  }

  Regions sealed_;
  Hash checksum_at_sleep_{};  // of those
  law::LibraryKeeper& libraries_;
  ReplicaIndex index_;
  Duration cycle_;
  LatenessMeter lateness_;
  Mailbox& memory_;
  ReplicaEnd mailbox_{memory_};
  Descriptor lock_;
  NodeShell shell_;
  DiskFile file_;
  StoreOf<DiskState> store_{file_, these_formats(shell_.controls())};
  Replica replica_;
  SaveThread save_thread_;
  bool is_cold_ = true;
  bool is_behind_ = false;
  std::uint32_t flips_seen_;
};

}  // namespace

std::optional<DiskState> if_own(const std::optional<DiskState>& found, const StoreOwner& owner,
                                const std::filesystem::path& folder) {
  const StoreOwner named = found.value_or(DiskState{}).owner.value_or(owner);
  if (named.may_be(owner)) return found;
  const std::filesystem::path copy = folder / "store.foreign";
  std::error_code ignored;
  std::filesystem::copy_file(folder / store_file_name, copy, ignored);
  warn(folder.string() + " holds the store of turbine " + std::to_string(named.turbine) +
       " at site " + std::to_string(named.site) +
       ", so it counts as empty; if that is this site, set site_id in the config to it");
  return std::nullopt;
}

void run_controller(const ChildContext& context) {
  catch_termination();
  let_termination_interrupt();  // its lane may be gone, and never wake it again
  const auto first = context.args<ControllerArgs>();
  RecordRing& ring = context.ring(first.node.records);
  const std::vector<Core> cores = allowed_cores();
  // Longer than the guardian takes to demote it, and than any call of a library, which inherits it.
  limit_real_time_runs(
      std::max<Duration>(25 * first.node.node_config.timetable.timing.cycle, 250ms));
  installed_laws();  // fingerprints them now, under a guard of its own
  const LawGuard guard{law_budget(first.node.node_config.timetable.timing.slot)};
  law::LibraryKeeper libraries = libraries_for(first);
  // A corrupted replica is replaced by a new incarnation, in the same process.
  while (!termination_requested()) {
    const auto args = context.args<ControllerArgs>();
    Controller{args, ring, context, libraries, cores}.run(args.node.core);
    pin_to(cores);
  }
}

}  // namespace tidal::os
