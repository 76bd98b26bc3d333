// The shell around a gateway's core: its UDP port, its HTTP server and the clock, on one thread.
#pragma once

#include "os/brief.hpp"

namespace tidal::gateway {

// Runs until the process is ended; a gateway has nothing to save. `lab` is null except in a drill,
// and `demo` except under `tidal up`. Throws InputError if an address cannot be had.
void serve(const os::GatewayBrief& brief, const os::LabBlock* lab, const os::DemoBlock* demo);

}  // namespace tidal::gateway
