# NEW-116: A keyed repeat counts as new if every gateway has lost its disk and the unit has cold-started

**State:** open, tried

**Found by:** the promise check

**Showed:** Seed 30107. Both gateways' ledgers were damaged at once. Repeats of saved orders were then saved again, or
answered `refused`.

**Cause:** [PROMISES-5](promises-5.md) noticed a lost claim only if its gateway had been alone, as only then does the unit record
the use. Gateways that had all lost their ledgers took them for complete.

**Fix:** Each replica remembers the last use of any key in its generation, and reports it in place of an earlier isolated
one. A gateway with no claim for it claims no key at that turbine for the rest of the hour, and answers `unknown`. That
covers damaged, empty and older disks. No frame changed.

**Remains:** That memory is not on the unit's disks, so it ends with a cold start
(`tests/bugs/promises/repro/keyed_order_applies_twice_after_a_power_cut_takes_every_gateway_disk.py`), or once all three replicas
have restarted. To save it needs room in the state, which a proposal does not have. Nor does a key that was only refused leave a trace,
and a bare stop leaves only that of [KNOWN-5](known-5.md). So the promise check still excuses a key that every gateway has lost.

**Test:** `RequestConditions.TheLastUseOfAKeyIsKnownThoughItsGatewayWasNotAlone`,
`Requests.WithAKeyAreNotClaimedForAnHourAfterAUseWhoseClaimIsLost`.

**Cost:** After such a loss, keyed changes to a turbine that had one in the last hour are `key_unchecked` for up to an hour.

**Attacked:** A tester looked for keys that are wrongly refused: after a named start cycle, a stop with values, 100 keyed changes
at once, restarts of the gateways, the loss of each one's disk in turn, and a cold start. Every later keyed change was saved.
