// Says which of a unit's nodes were late in a breach of service, and why. That never excuses the
// breach. It tells a fault of the protocol, where every node was punctual, from the system's own
// backlog, and both from a machine that withheld CPU.
//
// Under heavy steal, cores also slow down in ways that no record shows. Nobody can then say whose
// fault a late cycle was, if it overlaps time that was withheld from a core of its own unit. Such a
// cycle is *withheld*, and is not judged. The unit's other cycles are judged as on a quiet machine.
#pragma once

#include <string>
#include <vector>

#include "lab/check/outages.hpp"

namespace tidal::lab {

class Lateness {
 public:
  Lateness(const UnitRun& run, const std::vector<Outage>& outages);

  // A node is starved in the cycles that a late wake overlaps and one more, if the machine had just
  // withheld its core for at least half as long as it was late. A stalled node is starved too.
  [[nodiscard]] bool starved_any_in(CycleRange cycles) const;

  // The same, but of the nodes that were not dead or rejoining then.
  [[nodiscard]] bool starved_any_in_service(CycleRange cycles) const;

  // The cycles in which two replicas, or the turbine, were each either starved or lost.
  [[nodiscard]] const CycleSet& beyond_promise() const { return beyond_promise_; }

  [[nodiscard]] const CycleSet& withheld() const { return withheld_; }

  // Those, and the cycles in which it took the machine to put the unit beyond the promise.
  [[nodiscard]] CycleSet unjudged() const { return beyond_promise_ & any_starved_; }

  // Each node's latest wake in these cycles, as a clause. `otherwise` if none was late.
  [[nodiscard]] std::string describe(CycleRange cycles, std::string_view otherwise) const;

 private:
  struct Delay {
    CycleRange cycles;
    Duration late{};
    std::optional<Duration> queued;
    Duration withheld{};

    [[nodiscard]] bool is_starved() const { return 2 * withheld >= late; }
  };

  std::array<std::vector<Delay>, turbine_node_index + 1> delays_;
  CycleSet withheld_;
  CycleSet any_starved_;
  CycleSet starved_in_service_;
  CycleSet beyond_promise_;
};

}  // namespace tidal::lab
