// Measures how late a controller's wakes are. A drill's stall detector runs above the replicas, so
// it sees neither a queue of them nor a core that is withheld in small pieces. Only the replica can
// say that it was late.
#pragma once

#include <optional>

#include "os/shell/shell.hpp"

namespace tidal::os {

class LatenessMeter {
 public:
  explicit LatenessMeter(Duration slot) : slot_(slot) {}

  // Call when the wake's frames have left. Returns a record of it if that is over a slot after it
  // was due. `queued` is for how long it then had to wait for a core.
  std::optional<LateWake> finish_wake(TrueTime now, TrueTime called_for, Core core,
                                      Duration queued = {});

 private:
  Duration slot_;
  TrueTime slept_at_ = TrueTime::max();
  Core core_ = 0;
};

}  // namespace tidal::os
