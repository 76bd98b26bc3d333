# CONSOLE-3: A lock from the console does not go to the other gateway

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** With the gateway in use paused, the page was live again within 2 s. The Lock dialog waited 10 s while the turbine generated, and ended with "unknown". No lock existed. docs/console.md says that an unanswered change goes to the next gateway.

**Cause:** Only setpoints and restarts were hedged. A lock went to one gateway.

**Fix:** A lock goes the way of a stop. Its first copies name their last cycle, so a gateway that hung drops its own. See [the design](../reaching-a-sound-gateway.md).

**Test:** `console/test/reach.test.ts`.

**Cost:** none
