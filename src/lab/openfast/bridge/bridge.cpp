// tidal-openfast-bridge.so, which OpenFAST loads as its controller. See lab/openfast/swap.hpp.
#include <sys/socket.h>

#include <cstdio>

#include "lab/openfast/swap.hpp"

// NOLINTNEXTLINE(readability-identifier-naming): OpenFAST looks for this name.
extern "C" void DISCON(float* swap, int* failure, const char* /*input*/, char* /*name*/,
                       char* message) {
  using tidal::lab::bridge_descriptor;
  constexpr ssize_t bytes = sizeof(tidal::lab::SwapRecords);
  const auto message_room = static_cast<std::size_t>(swap[48]);
  const bool is_last_call = swap[0] < 0;
  const bool is_answered =
      is_last_call || (send(bridge_descriptor, swap, bytes, MSG_NOSIGNAL) == bytes &&
                       recv(bridge_descriptor, swap, bytes, 0) == bytes);
  *failure = is_answered ? 0 : -1;
  (void)std::snprintf(message, message_room, "%s", is_answered ? "" : "Tidal does not answer");
}
