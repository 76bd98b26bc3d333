# LANES-3: A replica keeps a joiner's priority for good

**State:** fixed

**Found by:** reading `LaneGuardian`.

**Showed:** In a test, a replica that was demoted both before and after it joined was left at priority 49. A lane does not
yield to such a replica, so it runs only once its lane sleeps.

**Cause:** The first demotion restored the joiner's priority, and the second took that to mean that nothing was left to restore.

**Fix:** A demotion ends only when the replica has the priority that this demotion took.

**Test:** `ACycleThread.ThatSpinsDropsBelowAllOthersUntilItHasBeenModerateForAWhile`, since [the guardian is gone](../direct-sockets.md).

**Cost:** None.
