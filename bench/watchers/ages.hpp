// How old the data was that watchers saw. The gateway's own estimates play no part: each turbine's
// values in a frame are looked up in the plant's records, which say when it truly measured them.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "audience.hpp"

namespace tidal::bench {

// Over every reader, frame and turbine: the age as the frame arrives, and as the next replaces it.
// A value that is missing, or that no recent sample had, counts as two seconds old.
nlohmann::json ages_in(const Showing& showing, const std::filesystem::path& run);

}  // namespace tidal::bench
