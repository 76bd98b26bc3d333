# SHORE-6: A refused safe state strands a turbine that had run well

**State:** fixed

**Found by:** an independent test with controllers and PLCs as others write them.

**Showed:** A PLC took every demand, but refused to write a single register. After a sensor's fault was mended, a lock stayed unconfirmed and a restart ended in `turbine_fault`.

**Cause:** The safe state was written point by point. Its failure is an alarm, and while that stood, no demand was sent that could end it.

**Fix:** A point that is refused is written with the rest of its block. And with any driver, a rotor at rest gets its demand to stay stopped if failed writes are the only alarm ([shared devices](../silent-and-refusing-devices.md)).

**Test:** `ModbusDriver.GivesTheSafeStateInWholeBlocksToADeviceThatTakesNoLess` and `ATurbineBehindAPlc.IsParkedByDemandsAndGivesAReceiptThoughItRefusesEverySafeState`.

**Cost:** none
