// When a request reached a TCP socket, which for a process that was paused is long before it is
// read.
//
// The kernel stamps each segment as it comes. But segments that wait in one socket are merged, and
// take the stamp of the newest, even of the one that ends the connection. So a stamp is believed
// only if nothing has come after the request. The time given may be too early, never too late.
#pragma once

#include <optional>

#include "core/base/time.hpp"

namespace tidal::os {

class TcpArrival {
 public:
  // For a socket that has just been accepted. Nothing may have been sent on it.
  explicit TcpArrival(int socket);

  // Call before each read. False if nothing is waiting; then read one byte only, and call again.
  bool note_waiting_bytes(int socket);

  // Call once a TLS handshake is over. A client sends nothing before that, so if the handshake was
  // held up, a request that comes straight after it is as old as the connection.
  void note_handshake();

  // Of the request that has just been read to its end. `has_read_more` if bytes beyond it were
  // read.
  TrueTime of_request(int socket, bool has_read_more);

 private:
  std::optional<TrueTime> stamp_;
  std::optional<TrueTime> first_stamp_;
  TrueTime held_up_until_;
  TrueTime earliest_;  // no request that is still to come arrived before this
};

}  // namespace tidal::os
