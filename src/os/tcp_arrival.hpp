// Estimates when a request reached a TCP socket. If the process was paused, that is long before the
// request is read.
//
// The kernel time-stamps each segment as it arrives. But segments that wait in one socket are
// merged and take the newest stamp, even that of a FIN. So a stamp is trusted only if nothing has
// arrived after the request. The estimate may be too early, but is never too late.
#pragma once

#include <optional>

#include "core/base/time.hpp"

namespace tidal::os {

// When the kernel last counted a tick, which is the unit of TCP's own times. That can be several
// ticks ago, if a hypervisor withholds the core that counts them.
TrueTime last_tick();

class TcpArrival {
 public:
  // For a socket that has just been accepted. Nothing may have been sent on it.
  explicit TcpArrival(int socket);

  // The client wrote nothing to this connection before this time.
  [[nodiscard]] TrueTime opened() const { return opened_; }

  // Call before each read. If it returns false, nothing is waiting: read one byte only, and call it
  // again.
  bool note_waiting_bytes(int socket);

  // Call now and then between requests, while all that has been read is dated. If nothing is
  // waiting, the next request is younger than this, even if others follow it closely.
  void note_if_quiet(int socket);

  // Call when a TLS handshake has finished. A client cannot send its request before that. So if the
  // handshake was delayed, a request that follows at once counts as being as old as the connection.
  void note_handshake();

  // The arrival time of the request that has just been read in full. `has_read_more` says whether
  // bytes beyond its end were read too.
  TrueTime of_request(int socket, bool has_read_more);
  // That request had arrived by this time.
  [[nodiscard]] TrueTime latest() const { return latest_; }

 private:
  std::optional<TrueTime> stamp_;
  std::optional<TrueTime> first_stamp_;
  TrueTime held_up_until_;
  TrueTime latest_;
  TrueTime earliest_;  // no later request arrived before this
  TrueTime opened_;
};

}  // namespace tidal::os
