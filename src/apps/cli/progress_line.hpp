// Shows progress on standard error, so that what a script reads stays clean: on a terminal as one
// line that redraws itself, and in a log as a line now and then.
#pragma once

#include "record/progress.hpp"

namespace tidal {

Progress shown_progress();

// Call this before printing anything else.
void clear_progress();

}  // namespace tidal
