# KNOWN-6: A stop that is sent in an outage is dropped, and the turbine resumes

**State:** fixed

**Found by:** the audit.

**Showed:** In an outage of 0.88 s a stop ended `forgotten`. In one of 0.47 s a keyed stop expired.
Both times the turbine ran on.

**Cause:** Replicas forgot after 80 cycles, which is less than a ride-through, and so could not say
"expired". And only the maker of an id reissued it.

**Fix:** A replica's own log reaches back 240 cycles. Gateways reissue a labelled stop too, under
ids and expiries that follow from its label, so all of them issue the same ones.

**Test:** `RequestConditions.AStopThatExpiredInTheLongestOutageIsKnownNotToHaveApplied`,
`Stops.WithALabelAreIssuedAgainAlike…`.

**Cost:** A labelled stop may apply up to 1.4 s after the expiry that it names.

**Attacked:** Broke at a unit that took 12 requests in each cycle just before the outage: its log
had dropped them, and the stop ended `forgotten`. The log now keeps 16 full cycles' worth
(`RequestConditions.AStopThatExpiredInAnOutageIsKnownNotToHaveAppliedAtABusyUnit`). The client's own
reissue lost a condition: [NEW-27](new-27.md).
