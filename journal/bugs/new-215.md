# NEW-215: An OPC UA lock that was removed comes back if a proxy has held a copy

**State:** fixed

**Found by:** review

**Showed:** A proxy between the bridge and a gateway stalled once it had read a Lock. Lock, Unlock and Run were Good through the
other gateway. The proxy then passed its copy on, and the turbine was locked and stopped again. That breaks L2, on the safe side.
This is left of [NEW-163](new-163.md).

**Cause:** A reset withdraws only what the sender's kernel holds. A lock says neither when it was sent nor that it is a copy, so the
gateway dates it by its arrival.

**Fix:** A copy that its sender would repeat elsewhere names a last cycle: 2 s ahead from the bridge, and 5 s from `tidal lock`. A gateway
drops it after that. The last resort, which is sent when no gateway has saved the lock, names none, so a wrong estimate loses no lock.

**Test:** `MaintenanceLocks.AreNotTakenFromACopyThatWasSentOnAndIsPastItsLastCycle`, `ALockOrder.NamesALastCycle…`, "names a last cycle in each
copy of a lock" in `opcua/test/orders.test.js`, and `tests/bugs/promises/repro/lock_via_bridge_returns_from_a_proxy.py`.

**Cost:** One more read for each `tidal lock`. On a link that takes over 2 s, the bridge's stop arrives only as the last resort, and is answered `BadTimeout`.
A gateway of the previous release ignores the last cycle.
