// Puts the stores of an earlier release, which had one for each replica, into the groups that the
// config now makes. Each machine does so alone, from its own disk. See journal/regrouping.md.
//
// A unit's seats change (core/schedule/regrouping.hpp). So whatever names a seat is rewritten in
// the same step that gives a store today's format, and the format says whether that has been done.
//
// Old and new folders may have the same names. The old ones are therefore first moved into a folder
// of their own, and the new ones are all written from there. That folder is renamed once each has
// been read back, so a start that finds it carries on. No old store of a replica is ever changed.
#pragma once

#include "site/supervisor/launch_plan.hpp"

namespace tidal::migration {

// Whether the config has groups, and the data folder has stores that have yet to be put into them.
bool awaits_regrouping(const LaunchPlan& launch);

// Whether some of those are of the share's own hosts. The disk is then this machine's, though no
// folder on it has the name that the config gives it. Throws InputError as Regrouping does.
bool has_own_stores_to_regroup(const LaunchPlan& launch);

// Throws InputError for what `regroup_machine` or the supervisor would refuse, and for a store that
// shows a replica away from its host. It changes nothing, so the old build may still be running.
void require_ready_for_groups(const LaunchPlan& launch);

// Converts the stores of the machine's replicas and plants, if they await that. Call it before
// `migrate_machine`. Throws InputError, and then loses nothing.
void regroup_machine(const LaunchPlan& launch);

}  // namespace tidal::migration
