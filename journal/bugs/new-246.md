# NEW-246: Modbus writes that get exception 1, 2, 3 or 6 are not in the audit trail

**State:** fixed

**Found by:** review

**Showed:** A value out of range and a write to a register that is not writable left no entry. That broke C5, which includes refused
calls.

**Cause:** Only a write that became an HTTP call was audited.

**Fix:** The others are recorded as `modbus.write`, with the register, the values and the reason, at the bounded rate of all refusals.

**Test:** `ModbusDevice.AuditsEachWriteThatItRefusesItselfAndNoRead`, `ModbusConnection.AuditsAWriteThatWaitedTooLong`, and its script
in `tests/bugs/cases.tsv`.

**Cost:** A client that keeps sending such writes adds an entry a second.
