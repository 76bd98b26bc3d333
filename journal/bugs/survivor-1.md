# SURVIVOR-1: An added turbine on empty disks still starts in format 13, which ends the way back

**State:** fixed

**Found by:** an independent test of the fix of [FORMAT-1](format-1.md).

**Showed:** A site of 3bddfc9d grew by one turbine, and was upgraded but not raised. Its hosts and its plant then lost their disks, and its gateways kept theirs. The first turbine came back in format 12, and the added one in 13, with no `raise-format`. A host that was then rolled back did not start at all, since one of its stores "was saved in format 13". That breaks G6. It showed in three runs of three, and not if the site had both turbines from the start. No fix caused it: before that of FORMAT-1, both units came back in 13.

**Cause:** `BaseSearch::choose_format` in src/core/unit/base_search.cpp ignores what the gateways remember if the turbine was added by `tidal grow`. It takes `format_of_gateways` instead, which is the newest format that their build speaks. `tidal grow` makes sure that this is the array's, but only at the time of the growth.

**Fix:** What the gateways remember comes first, for an added unit too.

**Test:** `AUnitInTheOlderFormat.StaysInItOnEmptyDisksThoughAStageHasAddedIt`.

**Cost:** none
