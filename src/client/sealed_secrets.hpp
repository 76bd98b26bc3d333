// The webhook's secret is the one that gateways must keep unhashed, and backups travel further than
// their disks do. So a backup has it sealed with the site token, which a restore needs anyway.
#pragma once

#include "gateway/store/log.hpp"

namespace tidal::gateway {

void seal_secrets(LogSegment& segment, std::string_view site_token);

// A webhook whose secret was sealed with another token is left unsigned. Returns the `revision`
// that each of those would show.
std::vector<std::string> open_secrets(LogSegment& segment, std::string_view site_token);

}  // namespace tidal::gateway
