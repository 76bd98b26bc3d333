# KEEL-4: A spare that restarts in the middle of a move can leave the other replicas behind for good

**State:** fixed

**Found by:** an independent test of power cuts during moves.

**Showed:** Host 0 was drained and undrained, and then host 1 was drained. The spare lost power as that move began, and its disk kept only some of the names that were not synced. It was back at once. Three of six replicas moved, and the others never did, also after a repeat of the drain. That breaks G15. It showed in three runs of three, and in eight of sixteen series of random cuts, but not on a disk that keeps all such names or none. It also needs no power cut: a spare that had stood in for host 0 died, and the second spare was restarted in good order while one unit could not move yet. That unit then stayed on two replicas beside the running spare, which breaks G3. That showed in two runs of two, and not without the restart. 3bddfc9d does the same, so no fix caused it.

**Cause:** After a start, `SpareMonitor::advance` in src/core/unit/spare_monitor.cpp takes `replacing_` from the planned host of the first replica on its disk. That is the wrong host if the folder is a leftover, or the replica came from another spare. It is reset only once the spare runs nothing, and `choose` offers candidates to no other host. Leftovers return because `set_aside` in src/site/supervisor/supervisor.cpp does not sync its rename.

**Fix:** A spare no longer guesses which host it stands in for. It has room for any replica that has the planned host of one that is assigned to it. Folders that were left over count only while none is. The supervisor syncs its renames.

**Test:** `ASpareWithOneReplica.TakesTheRestOfThatHostsFromADeadSpareAfterARestart`, `ASpareWithOneReplica.TakesTheRestOfThatHostsThoughAnotherHostsFolderWasLeftOver` and `ASpareWithOneReplica.TakesNoneOfAnotherHost`.

**Cost:** One sync of a folder when a spare gives replicas up.
