# NEW-10: Gateways that lost their disks confirm a cold start without a lock that they have shown for under five seconds

**State:** open, tried

**Showed:** Both gateways lost their disks, and went on showing a lock from the unit's reports. Later
the hosts and the plant came back with old disks. The gateways confirmed, and the turbine generated.

**Cause:** Only a request wrote a lock into the ledger. A copy that was lost was never made again.

**Fix:** A gateway opens an entry for any lock that a unit has held for five seconds without one.
That also gives a second copy to a gateway that is cut off from the one that took the lock.

**Remains:** If the hosts and the plant come back with old disks within those five seconds, the
locked turbine generates, though both gateways ran on and had just shown the lock
(`tests/bugs/promises/repro/lock_just_shown_is_lost_before_it_is_recorded_again.py`). It takes the
loss of all six disks that had the lock.

**Test:** `MaintenanceLocks.WhoseEntriesAreLostAreRecordedAgainFromTheUnit`,
`KeepTheirReasonThoughAGatewayThatWasApartHasRecordedThemToo`.

**Cost:** One ledger row from each gateway for such a lock.
