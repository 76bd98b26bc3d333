// One lane of a host's communication controller: a port, and the mailboxes of the replicas behind
// it. Its thread shares a core and a priority with those replicas. So it can wake some, yield, and
// find them finished when it runs again, with no timer or signal in between. It never waits for
// one that is dead or paused, and the supervisor demotes one that will not stop running.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "os/mailbox.hpp"
#include "os/port.hpp"
#include "os/realtime.hpp"
#include "os/waiting_lanes.hpp"

namespace tidal::os {

// What a lane shows its supervisor, in memory that no replica maps.
struct alignas(4096) LaneStatus {
  static LaneStatus& in(std::span<std::byte> memory) {
    return *reinterpret_cast<LaneStatus*>(memory.data());
  }

  WakeDeadline deadline;
  std::atomic<std::uint64_t> turns = 0;
  std::atomic<std::uint8_t> busy_percent = 0;
  std::atomic<std::uint8_t> shed_units = 0;
};

struct LaneMember {
  NodeId replica;
  Mailbox* mailbox = nullptr;
  std::vector<Peer> peers;  // with the keys for envelopes
  std::size_t units = 1;
};

class Lane {
 public:
  // Throws InputError if its port is taken.
  Lane(const PortAddress& address, const Timing& timing, LaneStatus& status, WaitingLanes& host,
       const LabMemory* lab);

  // Any thread may call this. The lane takes the new members at one of its next turns.
  void set_members(std::vector<LaneMember> members);

  // Reads the port, wakes the replicas that are due, and sends their frames. Returns until when to
  // sleep. It neither blocks nor allocates.
  TrueTime take_turn();

 private:
  using Place = LaneSchedule::Place;

  struct CarriedReplica {
    NodeId id;
    LaneEnd mailbox;
    TrueTime rung_at;
    bool awaits_save = false;
    std::optional<TrueTime> sent_at{};  // nothing until its last answer has been flushed
  };

  [[nodiscard]] Place place_of(NodeId replica) const;
  void adopt_members(TrueTime now);
  void deliver(const UnpackedFrame& frame, TrueTime at);
  bool wake_batch(TrueTime now);
  void post_first_group_due_at(LocalTime until);
  void prefetch() const;
  void collect();
  void flush();
  void send_frames_of(Place place, CarriedReplica& replica, TrueTime now);

  Timing timing_;
  LaneStatus& status_;
  WaitingLanes& host_;
  std::uint16_t port_number_;
  Port port_;
  LaneSchedule schedule_;
  std::array<std::optional<CarriedReplica>, replicas_per_lane> replicas_;
  Inboxes inboxes_;

  std::mutex mutex_;  // guards `members_`
  std::vector<LaneMember> members_;
  std::atomic<bool> has_new_members_ = false;
};

}  // namespace tidal::os
