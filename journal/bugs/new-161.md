# NEW-161: An unlock over HTTP without `known_stops` that is held up in the network removes its holder's later lock

**State:** open, tried

**Found by:** review

**Showed:** Such a request was held up for a second. Its holder unlocked at the other gateway and locked again, and the request then
removed that lock. The turbine stayed stopped. The command line, the console and the OPC UA bridge send `known_stops`
([NEW-139](new-139.md)), so this takes a program of the site's own.

**Cause:** Nothing in the request shows when it was sent, so the gateway dates it by its arrival.

**Fix:** In part: such an order is now refused if its sender has closed the connection ([NEW-231](new-231.md)). What is left is an order whose
connection is still open, because its sender still waits, a proxy keeps it, or its close is lost. A plain order to run can undo a stop in the same way. That
request and a new one are the same bytes on the same kind of connection, so no gateway can refuse one and take the other. To refuse both
would end the plain order to run, which the interface promises, every start over Modbus, and the previous release's `tidal unlock`.

**Test:** `tests/bugs/promises/repro/delayed_bare_unlock_removes_a_later_lock.py`, as an expected failure.

**Cost:** None.
