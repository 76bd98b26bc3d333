# MENDED-8: A drain that was ended during a rollback is back after the next upgrade, and bars other drains

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** A replaced host was drained, the gateways were rolled back, and the host was handed back and undrained. After the next upgrade, `drain 1` was refused, "as host 0 is drained".

**Cause:** The fix of MOVES-4. Only a gateway that knew of a note could end it.

**Fix:** A note also ends with a later undrain of its host, or hand-back to it by name, that the audit trail shows as done. It must be later by both the date and the cycle. To end a note whenever its host has replicas again would be simpler, but a hand-back that was already under way would then end a drain, and an idle spare's would never end.

**Test:** `ADrainThatNoUnitKeeps.EndsOnlyWithALaterUndrainOrHandBackThatTheTrailShows`.

**Cost:** While a drain is noted, a gateway reads the last three minutes of the trail once a second. A gateway that lacks the note cannot check the owner, so anybody's undrain there ends the drain: see MOVES-4.
