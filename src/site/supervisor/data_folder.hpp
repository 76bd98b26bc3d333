// No service starts on a folder that nobody initialized.
//
// The empty folder beneath a disk that is not mounted looks exactly like a new disk. A site that
// started on such folders would forget its orders, and later overwrite the disks that have them. So
// a person says once that a disk is new, with `tidal init-disk`. That leaves a marker on the disk
// which names the site and the machine, and `tidal host` waits for it.
//
// A folder that holds the data of this machine's own processes is its disk as well, since only a
// running service makes those. It is given the marker when the service starts. That is how the disk
// of an earlier release gets one, and the disk of a machine whose address has changed. A spare
// has no processes of its own, so it takes no disk that is marked with another address.
#pragma once

#include "site/supervisor/launch_plan.hpp"

namespace tidal {

// Writes the markers of the share's machines, and syncs them. It changes no data. Throws
// InputError.
void initialize_data_folder(const LaunchPlan& launch);

// Whether the folder has neither the markers nor the share's data. That is false for a folder that
// cannot be examined, which is a failing disk and is reported as one.
bool awaits_its_disk(const LaunchPlan& launch);

// Gives the markers to a folder that has the share's data. If the disk refuses, it only warns.
void mark_own_disk(const LaunchPlan& launch);

}  // namespace tidal
