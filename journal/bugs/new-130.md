# NEW-130: Modbus clients with many stops open hold up an operator's stop and lock

**State:** fixed

**Found by:** a tester of a fix

**Showed:** With 24 clients that each kept 128 stops to the array open, a stop and a lock over HTTP got no answer
in 20 s.

**Cause:** Since [NEW-69](new-69.md), every one of those was an order of its own, and a stop always has room.

**Fix:** An address has at most two bare stops under way to one block. Those that come meanwhile are made as one.

**Test:** `ModbusDevice.MakesOneStopOfTheManyThatAClientHasOpen`.

**Cost:** A third stop waits for one of the two, which in an outage was up to two seconds ([NEW-159](new-159.md)). Stops that are
made as one have one entry in the audit trail.

**Attacked:** 24 Modbus clients, each from an address of its own, kept 128 stops open to the array, and in another run to all 24
turbines' blocks. An operator's limit, stop and lock were saved within 0.3 s.
