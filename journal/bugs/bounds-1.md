# BOUNDS-1: A gateway read past two arrays in the drain of an unused or unknown host

**State:** fixed

**Found by:** CI's sanitized tests.

**Showed:** Those tests aborted. A release build would have named a wrong host in a refusal, or crashed.

**Cause:** The fix of [MOVES-4](moves-4.md), by which units keep the drains of hosts that they do not use. `answer_for` looked up the host of a replica that the unit does not have, and `replicas_of_host` the role of a host that the plan lacks.

**Fix:** Both test the index first.

**Test:** The tests of drains and the campaign, in `make test-sanitized`.

**Cost:** none
