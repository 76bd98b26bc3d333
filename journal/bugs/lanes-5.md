# LANES-5: Without real-time priority, a busy machine stops every turbine

**State:** fixed

**Found by:** `tidal up --turbines 12 --hosts 3` as an ordinary user for 12 s, on three cores of a VM, beside six busy loops.

**Showed:** 75% of the cycles were missed in one run, and no turbine was commanded at its end. 793f886a missed none in three.

**Cause:** A lane yields to the replicas that it has woken. An ordinary thread that yields waits for the time slices of all the
busy programs on its core.

**Fix:** Only a lane with real-time priority yields. Any other sleeps, and looks for the answers a little later. That left 298, 1,032,
19 and 34 of about 13,700 cycles missed. Threads that run the cycle without that priority now also ask the kernel for short time
slices, which left 1, 6 and 0.

**Test:** None, since [lanes are gone](../direct-sockets.md), and a controller does not yield after a wake. The short slices have none.

**Cost:** Such a lane does not wait for one batch before it wakes the next, so an overload spares no turbine. Kernels before
6.12 have no short slices.
