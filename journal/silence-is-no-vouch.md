# A gateway's silence is no vouch for a restarted turbine

## The problem

Before a restarted turbine obeys anything, its unit [asks the gateways](asking-before-the-first-command.md) whether it has lost a stop. One that said nothing
for 0.3 s counted as having seen none. So a dead or paused gateway and an old plant disk together lifted a trip ([UNIT-1](bugs/unit-1.md)).

## Options

1. **Wait for ever.** The turbine would stand with no stop and no reason shown, and no command could start it.
2. **Latch `unproven` after every restart that a gateway misses.** A crash of the plant's process would then need a person while a gateway is down, though
   retained memory cannot be old.
3. **Latch only if the proof lay on a disk.** Chosen. `tidal restart --unproven --without-gateway N` already exists to end that stop. The wait is 5 s, which covers a
   gateway that systemd restarts after 2 s.

`Preface::saved_by` already says that a turbine found a record on its disk. But it is sent only until the run has a base, so a leader that came later would not know it,
and it says nothing after a crash. So the proof itself says whether a run has been admitted since it last lay on a disk, and each sample carries that.

Silence now stops a turbine, so one replica that is cut off from a gateway must not cause it. Replicas pass on in their heartbeats which gateways have cleared the run.

A trip that no node saw cannot be found by any rule. The device must latch its own faults, and the promises say so.

## The judges

The checker excuses such a stop, and the wait before it, only if the injected faults took the plant's memory and kept a gateway out of reach. The outside judge
accepts an `unproven` stop at the first pair, as before, or from 5 s after it.

## Tests

| Removed or changed | What holds its behaviour |
|---|---|
| `NeedsNoGatewayAfterAnOrderlyRestartOfItsTurbine`, whose behaviour was the bug | `NeedsNoGatewayAfterACrashOfItsTurbinesProcess` and `StartsAfterAnOrderlyRestartOnceItsGatewayAnswers`, with the same 350 ms |
| `ObeysNothingWhileOnlyAFollowerHearsOfALostTrip` ended with a start once the dispute had lapsed | It now demands the latch, and a start after the restart |
| `DISABLED_ObeysNothingAfterAnOldDiskHasLostATripThatNobodySaw` | None can. It is P6's assumption about the device. |

The rig's schedule has a second gateway that never runs. We had not noticed, since its silence passed for a vouch. The tests with a witness now have one gateway.
