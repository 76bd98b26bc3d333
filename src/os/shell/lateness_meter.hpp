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

  // Call at the end of each wake. Returns a record of it if it ended over a slot after it was due.
  // `queued` is for how long the replica had to wait for the core, once its lane had woken it.
  std::optional<LateWake> finish_wake(TrueTime now, TrueTime called_for, Core core,
                                      Duration queued = {});

  // Call before that, with the time at which the lane sent the frames of the wake before. Returns a
  // record of that wake if they waited for over a slot. The record's time is `sent_at`.
  [[nodiscard]] std::optional<LateWake> note_sending(TrueTime sent_at, TrueTime now) const;

 private:
  Duration slot_;
  TrueTime due_;  // of the last wake
  TrueTime slept_at_ = TrueTime::max();
  Core core_ = 0;
};

}  // namespace tidal::os
