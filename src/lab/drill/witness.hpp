// A shared machine fails nodes by itself: the hypervisor takes a core away, or the kernel holds it.
// To tell such faults from the protocol's own, a thread that outranks every node sleeps on each
// core, a slot at a time, and notes when it wakes late.
//
// A stall is a waking at least two slots late. That can cost a node its turn, and ordinary
// jitter is far below it. It is recorded from when the thread should have woken, so every
// stall of three slots is seen, and none is made out to be longer than it was.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <thread>
#include <vector>

#include "lab/drill/logbook.hpp"
#include "lab/scenario/nodes.hpp"
#include "os/supervisor/core_plan.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {

inline constexpr int stall_slots = 2;

struct Stalls {
  std::size_t count = 0;
  Duration longest{};
};

struct Span {
  TrueTime from;
  TrueTime until;

  bool operator==(const Span&) const = default;
};

// What a node felt of a core's stalls, which are in order, during one stay there. It must have
// felt at least `shortest` of a stall, unless the stall found it at home: there it is charged no
// more than a node that cannot move.
std::vector<Span> stalls_felt(const std::vector<Span>& stalls, Span stay, bool at_home,
                              Duration shortest);

class Witness {
 public:
  // Watches each of these cores on behalf of the nodes that begin there.
  Witness(const std::map<os::Core, Instances>& tenants, Duration slot) : slot_(slot) {
    add(tenants);
  }
  void add(const std::map<os::Core, Instances>& tenants);  // some may be known already

  // Stops watching, and records each stall as a fault of the nodes that were on its core, for as
  // long as they were. Sums up the stalls in the run's judged window.
  Stalls testify(Logbook& logbook, const RunInfo& run, const std::deque<os::Move>& moves = {});

 private:
  struct Post {
    std::set<Instance> residents;          // whose home it is
    std::map<Instance, TrueTime> tenants;  // and since when
    std::vector<Span> stalls;
    std::jthread thread;
  };

  static void watch(const std::stop_token& stop, Duration slot, Post& post);

  Duration slot_;
  std::map<os::Core, Post> posts_;
};

}  // namespace tidal::lab
