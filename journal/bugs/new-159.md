# NEW-159: A Modbus stop waits for an outage at another turbine

**State:** fixed

**Found by:** review

**Showed:** One unit hung, which kept two stops to the array open. An operator started another turbine, and the same client's third
stop reached that one about a second late.

**Cause:** Since [NEW-130](new-130.md), a third stop waited until one of the two had an outcome at every turbine.

**Fix:** It waits for 250 ms at most.

**Test:** `ModbusDevice.HoldsAStopOnlyBrieflyForThoseThatWaitForAnOutage`, and
`tests/bugs/promises/repro/third_modbus_stop_waits_for_an_outage.py`.

**Cost:** An address can add four stops a second to the two that it has under way to a block.
