# LISTED-62: The judges' excuses have grown wider than the promises

**State:** open, tried

**Found by:** a review of the project's own record ([tests-changed-for-scale](../tests-changed-for-scale.md), [tests-of-the-new-cycle](../tests-of-the-new-cycle.md), [format-12-review](../format-12-review.md)). It rests on that record, and has not been reproduced since.

**Showed:** They excuse a vouch before a disk swap, sensor stops within 3 s of a fault, an early spare after any cut, an unconfirmed step as a vote, and blades two cycles late. `real_turbine_test.py` restarts stops. Since the fix of [LISTED-55](listed-55.md), P6 judges no unit of a fault until its last signal has been sent. The harness answers any question about two laws that differ. That hides breaches of P1, P4, P7 and P8.

**Cause:** Each excuse was widened in src/lab/check or tests/system/judge for one false alarm.

**Fix:** In part. These are narrowed to their causes:

- A stop may lose its limits only in a hold of that time or after a delay, and in a hold only a higher limit.
- The audits' judge counts only the follower whose vote the turbine paired with the leader's. `tidal export` names it in `seconders.csv`. That does not depend on timing, so no stall can upset it.
- `tidal check` lets a stop get a new name only if a restart of the old name was in force, in P4 and in P6.
- While it kills leaders, `real_turbine_test.py` allows a stop only if it saw the machine stall for a cycle in all. Its other steps still restart such stops.

These remain:

| Excuse | Why it is not narrowed |
|---|---|
| A sensor's stop within 3 s of a fault | The monitor's alarms outlast their causes, and the records have neither their levels nor the input that a fault hit |
| An early spare after any cut | A fault's record does not name the far end |
| P6 until a fault's last signal | A drill records no time for each process |
| Blades two cycles late, with declared signals | A reading that is 20 ms old shows no more |
| An `unproven` stop beside any fault of a gateway, and a survivor that steps late even on idle cores | They came with [format 14](../tests-changed-for-format-14.md), and narrowing them was not tried |
| A vouch before a disk swap, and any answer to a question about two laws | Not tried |

**Test:** `TheChecker.DISABLED_ObjectsToASensorsStopLongAfterAFaultThatStoppedNothing` shows the first. The fixed part has `ARenamedStop.*`, `ALimitBesideAStop` in `tests/system/judge_test.py`, and the forgeries `only_a_bystander_computed_it` and `nobody_seconded`, which each audit also applies to its own record.

**Cost:** `tidal export` writes one more file, with a short row for each command.
