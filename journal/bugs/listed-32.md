# LISTED-32: A flipped bit in a library's template keeps that host's restarted replicas `joining`

**State:** open, not reached

**Found by:** a review of the project's own record ([libraries-in-service](../libraries-in-service.md)). It has been reproduced, as far as its test goes.

**Showed:** They never reintegrate until the host's service restarts. That breaks G2 and D2.

**Cause:** src/law/library_server.cpp starts a library once for each host, and copies that template for good.

**Fix:** None yet. To try: renew the template when a copy disagrees.

**Test:** `tests/open_bugs/library/a_damaged_template_keeps_restarted_replicas_out.py`.

**Cost:** none
