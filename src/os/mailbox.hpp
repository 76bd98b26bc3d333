// The memory between one replica and its lane, like the communication network interface of the
// time-triggered architecture. The replica makes no socket call and sets no timer:
//
//   the lane      fills an inbox, and rings the bell
//   the replica   reads that inbox, fills the outbox, says when to wake it next, and answers
//   the lane      sends what is in the outbox
//
// Answers that wait for a save are posted later, by the thread that saves, and need no wake.
//
// There are two inboxes, so the lane can fill one while the replica reads the other, and never has
// to wait. Each buffer is filled from its start, so a usual wake touches only its first lines,
// and the room that only a large group needs costs a small one no memory.
//
// A faulty replica may write anything here, at any time. So the lane keeps its own copy of all that
// it relies on, and checks whatever it reads. The supervisor owns the memory, and either side may
// be restarted without the other. All zeros is an empty mailbox.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "core/base/working_set.hpp"
#include "core/link/lane_schedule.hpp"
#include "core/link/link_layer.hpp"

namespace tidal::os {

// A node's Wake, converted to true time.
struct NextWake {
  TrueTime at;
  TrueTime latest = at;
};

// What a lane tells a replica as it wakes it.
struct WakeCall {
  TrueTime due;
  TrueTime rung_at;
  TrueTime sent_at;   // when the frames of the last wake left
  LinkCounts counts;  // since the last call
  LaneLoad load;

  // A stray write may have left any value in `rung_at`, and the answer ends up in the records.
  [[nodiscard]] Duration age(TrueTime now) const;
};

struct ArrivedFrame {
  UnpackedFrame frame;
  TrueTime at;
};

struct SealedFrame {
  Datagram datagram;
  TrueTime at;
};

struct alignas(4096) Mailbox {
  static constexpr std::size_t inbox_room = 2 * LaneSchedule::bytes_per_cycle;
  static constexpr std::size_t released_room = LaneSchedule::most_bytes_per_cycle / 2;
  // Not zero, so that a mailbox that has been wiped does not show it.
  static constexpr std::uint64_t asleep = 0x7065'656c'7361;

  static Mailbox& in(std::span<std::byte> memory) {
    return *reinterpret_cast<Mailbox*>(memory.data());
  }

  // Written by the lane. The bell counts the wakes, and its last bit chooses the inbox.
  std::atomic<std::uint32_t> bell;
  std::atomic<std::uint32_t> inbox_bytes;
  WakeCall call;

  // Written by the replica.
  std::atomic<std::uint64_t> working_on;  // the bell of the wake that it is in, or `asleep`
  std::atomic<std::uint32_t> answered;    // the bell of the last wake that it has finished
  std::atomic<std::uint32_t> outbox_bytes;
  std::atomic<TrueTime> wake_at;
  std::atomic<TrueTime> wake_latest;
  std::atomic<std::uint32_t> held_bytes;  // of frames that wait for a save
  std::atomic<std::uint32_t> released_bytes;

  std::array<std::byte, LaneSchedule::most_bytes_per_cycle> outbox;
  std::array<std::array<std::byte, inbox_room>, 2> inboxes;
  std::array<std::byte, released_room> released;

  // The controller writes the first while it uses a replica. If it then crashes or hangs, the
  // supervisor adds that to the second, which the next process starts without. Bit n is for the
  // group's first unit plus n.
  std::atomic<std::uint64_t> running_unit;
  std::atomic<std::uint64_t> units_left_out;
};

// The replica's side of its mailbox.
class ReplicaEnd {
 public:
  explicit ReplicaEnd(Mailbox& mailbox)
      : mailbox_(mailbox), held_(std::make_unique_for_overwrite<HeldBytes>()) {}

  // Sleeps until the bell has rung. Returns nothing if a signal or a repeated ring comes first.
  std::optional<WakeCall> await_call(const WorkingSet& to_prefetch = {});
  void add_to(WorkingSet& pages) const {
    pages.add(&mailbox_.bell);
    for (const auto& inbox : mailbox_.inboxes) pages.add(inbox.data());
  }
  std::optional<ArrivedFrame> next_frame();
  // A frame that finds the outbox full is lost.
  void post(const Datagram& datagram, TrueTime sealed);
  void answer(NextWake next);

  // For the thread that saves: posts the frames that were marked `after_save`, or drops them.
  void finish_save(bool is_synced);

 private:
  using HeldBytes = std::array<std::byte, Mailbox::released_room>;

  Mailbox& mailbox_;
  std::uint32_t bell_ = 0;
  Bytes unread_;
  std::size_t posted_bytes_ = 0;
  // These are not yet true, so they stay out of the mailbox.
  std::unique_ptr<HeldBytes> held_;
  std::size_t held_bytes_ = 0;
};

// The lane's side of a mailbox.
class LaneEnd {
 public:
  explicit LaneEnd(Mailbox& mailbox) : mailbox_(&mailbox), bell_(mailbox.bell) {}

  // See core/base/working_set.hpp.
  void prefetch() const {
    __builtin_prefetch(&mailbox_->answered);
    __builtin_prefetch(mailbox_->inboxes.at((bell_ + 1) % 2).data());
  }

  // A full inbox is emptied first. Its replica has been away, and needs the newest frames most.
  void deliver(const UnpackedFrame& frame, TrueTime at);

  // Only after the last call has been answered.
  void ring(const WakeCall& call);
  // For a replica that has not answered, in case it has overwritten the bell.
  void ring_again() const;

  // Nothing until the replica has answered. `next_frame` then gives what it has posted.
  std::optional<NextWake> take_answer();
  // Likewise for the frames that a save has released. Returns whether more are waiting for one.
  bool take_released();
  std::optional<SealedFrame> next_frame(TrueTime now);

 private:
  Mailbox* mailbox_;
  std::uint32_t bell_;
  std::size_t delivered_bytes_ = 0;
  Bytes unsent_;
};

}  // namespace tidal::os
