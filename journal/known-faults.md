# What became of the faults that we half knew

The audit of e275f5e0 listed failing seeds, blind spots of `tidal check` and tests that had been loosened.
This is the state of each. Its bugs have [files of their own](bugs/README.md).

## Seeds

All six pass: 7180270105020140 ([SIM-4](bugs/sim-4.md)), 7180270105003373 ([SIM-15](bugs/sim-15.md)), 7160270107068931,
7160270107096785, 7160270107092282 and 7160270107229133. Only the first two were traced to a fix. The code has
changed so much that the others may just no longer reach their case. The failures that were seen once on real
machines and never traced were not tried again.

The campaign now also draws a fault that outlasts a power cut and the recovery. Before, only a dead host with a
spare did, which is how [SIM-3](bugs/sim-3.md) was missed. With that bug put back, one of the first 300 seeds fails.

## Blind spots of `tidal check`

These states come from reading the checker.

| It passed | Now |
|---|---|
| Lost setpoints at a blocked unit, or a restart that never works | Closed: KNOWN-7 |
| Anything about the plant's disk, which was never harmed | Closed: the campaign slows, fails and destroys it |
| A keyed order to run that undid a stop | Closed: KNOWN-1. No order is dated anew |
| Keyed stops, which were never drawn; any `if_revision` that was high enough | Closed: KNOWN-2. P8's rule on unlocks exempts no start, whatever revision it names |
| A second failure during a move, or under a silent plant | See KNOWN-9 and KNOWN-19 |
| A saved stop that does not stop the rotor, or one that an outage drops | The bugs are fixed (KNOWN-8, KNOWN-6). The checker looks at the blades under a lock, in a safe stop, and under an order to stop. The last only in a drill or simulation that is in format 11 throughout |
| Any excess over the export limit | Closed: 0.5% breaks P3 |
| In a drill, a start that was sent between a stop's sending and its saving; a start from before an unlock | Remains: a drill does not record when an order reached its gateway. The simulator judges both |
| Outside the simulator, a law that was wrongly called crashed, slow or diverged | Remains: it cannot be replayed. The audits fail on any such fault |
| A law switch or move that nobody ordered, a law that a cold start forgot, a format that went back, a spare that came while many hosts looked dead | Remains: engineers' orders are not recorded. Only directed tests and `reconfiguration_test.py` hold these |
| A reissued stop that applied under two ids | Closed for a stop with an id or key, whose later ids follow from its own. Remains for a plain stop, whose later ids are random and on no record |
| Runs that were judged in part | Closed: they exit with 3 ([LISTED-63](bugs/listed-63.md)), and no such promise is called `held`. P4 was, until [SIM-13](bugs/sim-13.md) |
| A stall that Tidal itself caused | Remains, in drills. The simulated twins excuse none |
| Wrong clocks while a second node is lost; 250 µs of slack for a command | The first is narrowed (SIM-6). The slack remains |
| A lock that the turbine and the unit's disks have all lost | Remains: simulated gateways keep no locks, and no record shows a gateway's copy. The checker demands only that the blades stay feathered until the locks are confirmed |
| A conflict that only a later cold start or change explained | Closed: [NEW-60](bugs/new-60.md) |
| A stop that the plant lost before its unit had a copy | Remains: only directed tests hold it, which is how [NEW-61](bugs/new-61.md) was missed |
| A clock that is far out while one host is dead and another drifts at all | Remains: P5 is then called held, though it was judged in part |
| A unit that never decides again, once two of its disks were destroyed at any two times | Closed: [LISTED-63](bugs/listed-63.md) |
| A drill's own file of faults, cut short | Remains, if what was lost explained nothing |
| A deputy's epoch; an added turbine's first command, however late | Remain |

## Tests that had been loosened

| Test | Now |
|---|---|
| The console on a phone | Restored. The cause was a bug, NEW-4 |
| `TheWebhook.*` | Mended: virtual time waits for the disk's workers, and does not sleep |
| A TLS handshake's date | Restored: a client that was late sets the case up again, and the test never skips |
| "replace a dead host" | Restored: lost records are excused for 25 cycles, not the entire episode. It has a forgery |
| The rehearsal's other law | Restored: the status must give that law as the reason |
| `AProposal.FitsADatagram…` | Restored: a second test fills proposals that admit or drain a replica |
| The guard of `interface_test.py` | Stays at 300 s. The cause is the sanitizers, and it demands nothing of Tidal |
| `locks_test.py` | Stays. It waits for the hold that its fault must cause |
| The engineer who undrains at the end | Stays. Since KNOWN-12, 1,500 seeds pass without that, but an outage can still swallow an undrain |
| The engineer who forces an upgrade's cold start | Stays. That happens only if two disks may have been destroyed |
| `--busy-machine`, the hand-back of the reconfiguration audit, `maintenance_test.py`, real drills' last cycles | Not restored: a stall would fail them by chance (NOISE-3). The simulator keeps the strict demands |
| The audit's pauses of two hosts, `latched_stops` after a late stop, folded acknowledgements | Not restored. `locks_test.py` does pause every host for 0.7 s |
| Tests that skip without root or a tool | Unchanged |
| A death and a lost proposal in one cycle; six links | Unchanged. No promise depends on either |
