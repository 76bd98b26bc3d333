# LISTED-57: The test of latched stops can pass without its own pause latching anything

**State:** fixed

**Found by:** a review of the tests that had been eased.

**Showed:** Any stop ended the wait for the restarted plant's first command, and any stop counted as the latch. With the hosts held up for a second just after that command, the test passed though its pause found every turbine stopped.

**Cause:** The test was wrong. A stall can rightly latch a turbine before the pause, and the wait had been widened to let that pass.

**Fix:** It waits until the old plant is silent, accepts only the causes `watchdog` and `no_majority`, and pauses the hosts only once every turbine runs. If a stall has latched one by then, it says so, restarts it and makes its copies anew. Nothing has been judged by that point.

**Test:** `tests/system/old_disks_test.py`, with `latched`.

**Cost:** none
