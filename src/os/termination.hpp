// Turns SIGINT and SIGTERM into a flag, so that a program ends at a place of its own choosing.
#pragma once

namespace tidal::os {

void catch_termination();
bool termination_requested();
void stop_catching_termination();

// Likewise for SIGHUP. Each is told once.
void catch_reload();
bool take_reload_request();

}  // namespace tidal::os
