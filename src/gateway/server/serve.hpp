// The shell around a gateway's core: its UDP port, its HTTP server and the clock, on one thread.
#pragma once

#include "os/launch_args.hpp"

namespace tidal::gateway {

// After SIGTERM or SIGINT it answers the HTTP requests that it has taken, and ends the process.
// Throws InputError if an address cannot be had.
void serve(const os::ChildContext& context);

}  // namespace tidal::gateway
