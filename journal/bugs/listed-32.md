# LISTED-32: A flipped bit in a library's template keeps that host's restarted replicas `joining`

**State:** fixed

**Found by:** a review of the project's own record ([libraries-in-service](../libraries-in-service.md)). It has been reproduced, as far as its test goes.

**Showed:** They never reintegrate until the host's service restarts. That breaks G2 and D2.

**Cause:** src/law/library_server.cpp starts a library once for each host, and copies that template for good.

**Fix:** A template checks its code, globals and heap before it makes a copy. If they have changed it ends, and a new one is started from the installed files.

**Test:** `Served.ADamagedTemplateIsReplaced`.

**Cost:** Each start of a replica reads the whole library's memory once.
