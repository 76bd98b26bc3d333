// The gateway process: its UDP port, its servers and its clock, around the link and the Api, on one
// thread.
#pragma once

#include "os/launch_args.hpp"

namespace tidal::gateway {

// After SIGTERM or SIGINT it answers the HTTP requests that it has taken, and ends the process.
// Throws InputError if it cannot listen on an address.
void serve(const os::ChildContext& context);

}  // namespace tidal::gateway
