# NEW-302: Modbus writes by functions 5, 15, 22 and 23 were not in the audit trail

**State:** fixed

**Found by:** a tester of the gateways.

**Showed:** Each got exception 1, and left no entry. It was left of [NEW-246](new-246.md).

**Cause:** Only the two functions that Tidal serves counted as writes.

**Fix:** These four count too.

**Test:** `ModbusDevice.AuditsWritesByFunctionsThatItLacks`, and its script in `tests/bugs/cases.tsv`.

**Cost:** None. Their entries name no register.
