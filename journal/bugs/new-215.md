# NEW-215: An OPC UA lock that was removed comes back if a proxy has held a copy

**State:** open, not reached

**Found by:** review

**Showed:** A proxy between the bridge and a gateway stalled once it had read a Lock. Lock, Unlock and Run were Good through the
other gateway. The proxy then passed its copy on, and the turbine was locked and stopped again. That breaks L2, on the safe side.
This is left of [NEW-163](new-163.md).

**Cause:** A reset withdraws only what the sender's kernel holds. A lock says neither when it was sent nor that it is a copy, so the
gateway dates it by its arrival.

**Fix:** None. It needs a new field of the lock, such as a last cycle, on which a gateway may drop it. A wrong one would drop a lock
that a diver waits for.

**Test:** `tests/bugs/promises/repro/lock_via_bridge_returns_from_a_proxy.py`, as an expected failure.

**Cost:** None.
