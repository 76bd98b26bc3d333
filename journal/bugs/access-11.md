# ACCESS-11: OPC UA gives a Good "none" as the stop cause of a silent turbine

**State:** fixed

**Found by:** the audit.

**Showed:** StopCause of a latched turbine read Good `none` while its samples were missing.

**Cause:** A frame lists stops only of measured turbines, and the bridge allowed only for stale
ones.

**Fix:** StopCause is Bad unless the turbine is measured.

**Test:** "gives no cause of a stop, not even `none`, while the samples are missing" in
`bridge.test.js`.

**Cost:** none

**Attacked:** Only its own script was run again on the real bridge, and passed; the tag's code was read. No new attack was made.
