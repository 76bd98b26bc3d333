#include "os/shell/controller.hpp"

#include <sched.h>
#include <unistd.h>

#include "core/unit/replica.hpp"
#include "os/disk_file.hpp"
#include "os/law_guard.hpp"
#include "os/shell/book_saver.hpp"
#include "os/shell/shell.hpp"
#include "os/termination.hpp"
#include "os/this_build.hpp"

namespace tidal::os {
namespace {

class Controller {
 public:
  Controller(const ControllerBrief& brief, RecordRing& records, const Inheritance& inheritance,
             const std::vector<Core>& cores)
      : index_(brief.node.node_config.self.index),
        tick_(brief.node.node_config.timetable.timing.tick()),
        appointment_(records.appointment()),
        lock_(lock_folder_if_there(brief.data_folder)),
        shell_(brief.node, records, inheritance),
        file_(std::filesystem::path{brief.data_folder} / store_file_name,
              StoreOf<DiskState>::file_bytes(), shell_.panel()),
        replica_(brief.node.node_config, {.incarnation = shell_.first_incarnation(),
                                          .disk = store_.found(),
                                          .now = shell_.now(),
                                          .laws = installed_laws(),
                                          .guard = LawGuard::call,
                                          .sync = brief.node.sync,
                                          .disk_turn = brief.disk_turn,
                                          .build = controller_build(shell_.panel())}),
        saver_(store_, cores),
        flips_seen_(shell_.panel() != nullptr ? shell_.panel()->flips.load() : 0) {
    require_readable(brief.data_folder, store_.foreign_format());
  }

  // A newcomer's first wakes fault its pages in, so it gives way to the replicas that are serving.
  // It returns when told to end, or when the replica's memory has changed while it slept.
  void run(Core core) {
    become_cycle_thread(core, newcomer_priority);
    appointment_.thread = ::gettid();
    at_sleep_ = replica_.checksum();
    for (bool is_new = true; !termination_requested();) {
      if (replica_.checksum() != at_sleep_) {
        shell_.record(true_now(), Event{{}, EventKind::corrupt, index_});
        break;
      }
      const Alarm alarm = wake();
      at_sleep_ = replica_.checksum();
      if (is_new && replica_.clock().state(shell_.now()) == ClockState::synchronized) {
        raise_to_real_time(controller_priority);
        is_new = false;
      }
      if (LabPanel* panel = shell_.panel()) attend(*panel);
      if (const Core here = ::sched_getcpu(); std::exchange(core, here) != here) {
        appointment_.arrived = true_now();
      }
      appointment_.due.store(alarm.on_datagram ? alarm.at : rounded_up(alarm.at, tick_),
                             std::memory_order_release);
      if (alarm.on_datagram) {
        shell_.port().await(alarm.at);
      } else {
        sleep_until_tick(alarm.at, tick_);
      }
    }
    appointment_.due = TrueTime{};  // or it would be taken for late, and moved
    shell_.record_totals(replica_.traffic(), true_now());
    leave_real_time();
  }

 private:
  Alarm wake() {
    shell_.listen(replica_, inbox_);
    if (const auto synced = saver_.take_outcome()) replica_.save_finished(*synced);
    const Alarm alarm = shell_.advance(replica_);
    shell_.transmit(replica_);
    if (const DiskState* state = replica_.next_save()) saver_.save(*state);
    return alarm;
  }

  void attend(LabPanel& panel) {
    panel.leading = replica_.is_leading();
    if (replica_.is_assigned()) {
      panel.seated_since = std::max(panel.seated_since.load(), replica_.assignment().since);
    }
    const std::uint32_t flips = panel.flips;
    if (std::exchange(flips_seen_, flips) == flips) return;
    replica_.flip_state_bit(panel.flipped_bit, panel.flips_anywhere);
    if (!panel.flips_anywhere) at_sleep_ = replica_.checksum();  // as if during the wake
  }

  ReplicaIndex index_;
  Duration tick_;
  Appointment& appointment_;
  Descriptor lock_;
  Shell shell_;
  DiskFile file_;
  StoreOf<DiskState> store_{file_, these_formats(shell_.panel())};
  Replica replica_;
  BookSaver saver_;
  Inbox inbox_;
  std::uint32_t flips_seen_;
  Hash at_sleep_{};  // the replica's checksum
};

}  // namespace

void run_controller(const Inheritance& inheritance) {
  catch_termination();
  const NodeBrief first = inheritance.brief<ControllerBrief>().node;
  RecordRing& ring = inheritance.ring(first.records);
  const std::vector<Core> cores = allowed_cores();
  installed_laws();  // their trial has a guard of its own
  const LawGuard guard{law_budget(first.node_config.timetable.timing.slot)};
  while (!termination_requested()) {
    const auto brief = inheritance.brief<ControllerBrief>();
    Controller{brief, ring, inheritance, cores}.run(brief.node.core);
    pin_to(cores);
  }
}

}  // namespace tidal::os
