# LIBRARY-5: A library that slows to 0.4 ms briefly stops other turbines

**State:** fixed

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** Eighteen of 24 turbines took a slow branch. The six under the shipped law made 11 or 12 brief safe stops. docs/control-law.md says that other replicas go first after 125 µs.

**Cause:** An untimed call paused only 500 µs after one of the kernel's ticks, and shorter calls raised no alert.

**Fix:** Every call has a timer. The ticks and the alert are deleted. On real processes, the six other turbines now miss no cycle.

**Test:** `Library.GivesWayToTheReplicasIfACallOrTheSearchForItsChangesIsSlow`. The case on real processes needed four cores to itself, and is gone.

**Cost:** Two system calls for each call of a library, and a pause for each sound call that the timer meets. [Measured](../cost-of-the-fixes.md) with 300 turbines under ROSCO, the controllers took 12.9 cores with the timer and 11.1 without. That is most of [TOLL-1](toll-1.md).
