# KNOWN-9: One host's failure during a planned move puts a turbine out until an engineer comes

**State:** fixed

**Found by:** the audit.

**Showed:** Four healthy hosts, and a hand-back. Of 25 deaths 10 ms apart, 6 latch a stop. A restart helps in none of them, though
three hosts are alive.

**Cause:** A move left the replica vacant, and then needed both others to save it twice and to admit the new host.

**Fix:** A move is an exchange (`src/core/unit/reconfiguration.hpp`). One step replaces the old incarnation with the candidate's, and
any two of the old three can decide it. It waits until both that stay have saved all setpoints. If one of them then fails, the other
announces the move, and attests to the new host once its own disk and the turbine's have the assignment.

A cold start from two promises would have been simpler. But the two that stay could each have begun one, and it latches the stop.

**Test:** `AMove.OutlivesTheDeathOfEitherReplicaThatStays`, and `EXCHANGE` in both models.

**Cost:** Needs format 11, at the turbine too, and a plant that can save. The death still causes a safe stop, which rides through:
the new host must first synchronize its clock. So P4 goes on counting a move as a failure. While a move waits for a disk, so do
setpoints that are neither stops nor timed: for one or two writes, or up to a second if that disk hangs.

**Attacked:** 900 hand-backs with one fault of any host at any moment. In 6, a replica that stays restarted within 30 ms. It and the
newcomer then both asked to join, so the unit cold-started and the stop latched. The member that is left now has 40 cycles to finish the
move first, and admits the other only then (`AMove.OutlivesAQuickRestartOfEitherReplicaThatStays`). A cold start that is needed just
after a move comes that much later. A death together with a missed proposal is [NEW-36](new-36.md), and what remains of it [NEW-43](new-43.md).
Slow disks under 300 setpoints a second held no move up for good. About 1,200 hand-backs with up to three faults, most then with a power
cut and a lost disk, and some in format 10 or with an older plant, lost no setpoint and made no second history.
