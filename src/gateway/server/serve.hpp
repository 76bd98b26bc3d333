// The shell around a gateway's core: its UDP port, its HTTP server and the clock, on one thread.
#pragma once

#include "os/brief.hpp"

namespace tidal::gateway {

// Runs until the process is ended; a gateway has nothing to save.
// Throws InputError if an address cannot be had.
void serve(const os::Inheritance& inheritance);

}  // namespace tidal::gateway
