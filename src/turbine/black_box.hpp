// Keeps the cycles around each safe stop that needs a restart, for the operators to study.
//
// A stop usually means that two replicas are gone, or all three, so only the turbine saw it whole.
// It has no link to a gateway. Instead each sample carries one kept cycle, and replicas pass those
// on in their reports. The kept cycles are repeated for as long as the stop is latched, and a
// little longer. So nothing needs acknowledging, and a gateway that returns late still gets them
// all. A turbine that runs well sends none.
//
// A stop that is ridden through is not kept, since one stall may cause that at every turbine. Which
// kind a stop is shows only some cycles after it began, so the ring reaches that much further back.
#pragma once

#include <optional>
#include <vector>

#include "core/schedule/timing.hpp"
#include "core/wire/frames.hpp"

namespace tidal {

class BlackBox {
 public:
  explicit BlackBox(const Timing& timing);

  // Call this for each cycle that was opened, once it has closed.
  void record(const BlackBoxEntry& moment);

  // What the next sample should carry.
  std::optional<BlackBoxEntry> next();

 private:
  void begin_recording(Cycle since);
  void keep(const BlackBoxEntry& moment);

  std::vector<BlackBoxEntry> recent_;  // a ring, indexed by cycle
  std::vector<BlackBoxEntry> kept_;    // in order
  std::size_t next_ = 0;
  Cycle keep_until_;
  Cycle repeat_until_;
};

}  // namespace tidal
