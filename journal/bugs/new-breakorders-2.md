# NEW-BREAKORDERS-2: Gateways confirm a cold start without a lock that they had just shown

**State:** fixed

**Showed:** Both gateways lost their disks, and went on showing a lock from the unit's reports. Later
the hosts and the plant came back with old disks. The gateways confirmed, and the turbine generated.

**Cause:** Only a request wrote a lock into the ledger. A copy that was lost was never made again.

**Fix:** A gateway opens an entry for any lock that a unit has held for five seconds without one.
That also gives a second copy to a gateway that is cut off from the one that took the lock.

**Test:** `MaintenanceLocks.WhoseEntriesAreLostAreRecordedAgainFromTheUnit`,
`KeepTheirReasonThoughAGatewayThatWasApartHasRecordedThemToo`.

**Cost:** One ledger row from each gateway for such a lock.
