// A replica with all its work taken out: it wakes in its slots and passes a token on.
//
// Seat 0 always leads and wakes twice a cycle, to propose and to command. A follower wakes once, to
// vote. Nothing synchronizes clocks, so slots are counted from when samples arrive.
#pragma once

#include "os/realtime.hpp"
#include "token.hpp"

namespace tidal::bench {

struct BareBrief {
  Timing timing;
  UnitPlan unit;
  ReplicaIndex index = 0;
  os::Core core = 0;
};

class BareReplica {
 public:
  explicit BareReplica(const BareBrief& brief);

  [[noreturn]] void run();

 private:
  void lead(Cycle cycle);
  void follow(Cycle cycle);

  // Sleeps until `slot` of `cycle`, then for as long as `input` is late. False if the cycle ended.
  bool await(Cycle cycle, Slot slot, const Cycle& input);
  void listen();
  void hear_sample(Cycle cycle, TrueTime at);
  [[nodiscard]] TrueTime start_of(Cycle cycle) const;

  Timing timing_;
  UnitPlan unit_;
  bool leads_;
  os::UdpSocket socket_;
  os::Inbox inbox_;

  // The latest cycle of which each was heard.
  Cycle sample_;
  Cycle proposal_;
  Cycle vote_;
  TrueTime sample_cycle_began_;
};

}  // namespace tidal::bench
