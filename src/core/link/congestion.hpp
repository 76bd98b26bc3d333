// Notices that the network under a link carries less than the link's budget, and says how much of
// that budget copies and bulk may then use. Without this, a full network loses frames, the losses
// call for copies and backlogs, and those keep it full for ever.
//
// There are two signs. A queue shows in round trips that stay above the least one by more than
// their jitter. And where the queue is too short for that, frames keep getting lost although they
// are sent twice. As in TCP, the share halves at each sign and otherwise grows slowly. Copies stop
// altogether for a while, and for twice as long each time that they fill the network again.
#pragma once

#include "core/base/time.hpp"

namespace tidal {

class Congestion {
 public:
  explicit Congestion(Duration cycle) : cycle_(cycle) {}

  void on_round_trip(Duration round_trip, LocalTime now, bool is_copying);
  void on_loss_despite_copies(LocalTime now);

  [[nodiscard]] double share(LocalTime now) const;
  [[nodiscard]] bool allows_copies(LocalTime now) const;

 private:
  [[nodiscard]] double cycles_since(LocalTime then, LocalTime now) const;
  void back_off(LocalTime now, bool is_copying, double least);

  static constexpr LocalTime long_ago{-max_duration};

  Duration cycle_;
  Duration least_round_trip_ = max_duration;
  Duration last_round_trip_{};
  Duration jitter_{};  // the mean step from one round trip to the next, as in RTP (RFC 3550)
  LocalTime measured_at_ = long_ago;
  int slow_round_trips_ = 0;  // in a row
  double recent_losses_ = 0;  // as of the last, since they fade
  LocalTime lost_at_ = long_ago;
  double share_ = 1;  // when it last backed off
  LocalTime backed_off_at_ = long_ago;
  double pause_cycles_ = 0;  // of copies
  LocalTime paused_at_ = long_ago;
};

}  // namespace tidal
