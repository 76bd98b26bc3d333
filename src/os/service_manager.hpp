// Tells systemd how a service is doing, as sd_notify(3) describes. That is one datagram, which is
// not worth a library that the controllers' hosts would all have to load.
#pragma once

#include <string_view>

namespace tidal::os {

// Such as "READY=1". Does nothing unless systemd started this process.
void notify_service_manager(std::string_view state);

}  // namespace tidal::os
