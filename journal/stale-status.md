# Stale status of a drained host, and screens that disagreed

## When a drained host may be stopped

**Problem.** The audit saw `tidal upgrade` [restart a host that was leading](auditing-maintenance.md#at-400-turbines). A
drained replica leads if no other can, and the upgrade acted on the drain's answer without checking again. Three more
things acted on stale status:

- The gateway granted a drain on reports that it already had. A unit checks a first drain itself, but nothing checked a
  repeated one, which was granted for up to 400 ms after another of the unit's replicas had died.
- The playbook drained, installed the package, and only then restarted.
- A host's leaders were counted only if the gateway heard that host itself, so one that it could not hear seemed to lead
  nothing.

| Option | Costs each host | |
|---|---|---|
| The upgrade checks again, just before the restart | one call | **Chosen.** Alone it helps nobody else, and may only read the same reports twice. |
| The gateway grants a drain once both other replicas of every unit have reported again | one report period, 100 ms, unless reports are lost | **Chosen.** It serves `tidal drain`, the console and the playbook, which now drains again after installing. |
| Wait until nothing has been amiss for 60 cycles | 600 ms | It proves no more: a replica that died in the last 40 of them still counts as reintegrated. |
| A drained replica never leads | nothing | It would stop turbines that can be served. |

These costs are estimated, not measured. No check can close the window: a takeover after the last report, about 100 ms
before the restart, is still unseen, and the restart is then a leader fault like any other. So the audit's check can
still fail on a machine that stalls. The tests `AnUpgrade` and `ARepeatedDrain` cover the cases above; five of their six
tests failed before.

## One derivation for every screen

**Problem.** The console, the command line, Modbus and the metrics each worked out their own figures. `EveryScreen` puts
a turbine in each state and compares them. All six of its tests failed, some only for want of the new fields.

| Quantity | How they differed | Now |
|---|---|---|
| a turbine's state | the console and the command line each had their own rules; nothing counted turbines that were switched off | `state_of` in `array_view.cpp` |
| mode | Modbus gave the law's mode during a safe stop, which is "starting" | only while the turbine is commanded |
| the array's power limit | Modbus counted turbines that were ordered to stop | they count as zero |
| a host's leaders | `tidal hosts` went by the unit's decision, the rest by the actuator, which obeys nobody during a safe stop | the unit's decision |
| a host's reintegrated replicas | the console and the metrics took a replica's word even if its unit decided nothing, so hosts did not add up to the array | as for the array |
| units by reintegrated replicas | the metrics left out units that were not heard, which let a gateway that was cut off silence the alert | they count as having none |

Two differences remain on purpose. Writable Modbus registers read back the setpoint, even of a turbine that is switched
off. And `tidal hosts` and `tidal wait` do not count a replica as reintegrated while its disk is failing, since
maintenance must wait for that.

Switched off is a new field, and not a new `condition`: outside programs and the alerts rely on `commanded` to mean that
control works, which it does. Nor is it an alarm, since somebody ordered it. The console gives it the lowest mark, a
count, and a line under *Needs attention*.
