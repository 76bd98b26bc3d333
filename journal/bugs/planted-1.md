# PLANTED-1: Four planted bugs are no longer caught by their tests

**State:** fixed

**Found by:** CI's planted bugs.

**Showed:** These survive: a-woken-gateway-goes-on-with-a-move, a-date-ahead-is-believed, latch-is-lost-while-its-gateway-is-away, another-confirmation-hides-a-lost-latch. Each was caught before the fixes that came with format 13.

**Cause:** In each, a newer guard had come to cover the test's one case.

- A job now stops asking 1.8 s after it began, and the test's hang lasted 2 s.
- A credential is now issued again if the gateways' clocks differed, and the test set only one ahead.
- In format 13 the ancestry marks what a confirmation has joined. The witness's tests had moved to that format, which left format 12's guard of the other two with no test.

**Fix:** The tests also try a hang of 0.6 s, a clock that is ahead at every gateway, and format 12, with the search over histories. No planted bug is expected to survive, and the code that allowed it is gone.

**Test:** `tests/mutants/plant`, with those names.

**Cost:** The search over histories runs twice.
