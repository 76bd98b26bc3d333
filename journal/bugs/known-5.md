# KNOWN-5: A bare keyed stop applies twice if its repeat reaches a gateway that cannot check the key

**State:** open, tried

**Showed:** The repeat of a stop with a limit, at a gateway that had been down, overwrote a newer
limit.

**Cause:** Stops bypassed the ledger and the unit's check of keys.

**Fix:** A keyed stop takes the path of any keyed change, and from format 11 the unit checks it. If
the key cannot be checked, a stop with values is not applied. A bare stop is then made anew under
the gateway's own id, since a second stop does less harm than none. So a bare stop can still stop a
turbine twice, by choice. The campaign draws keyed stops.

**Remains:** The repeat undoes a start that was saved in between, and is answered `saved` with a new
revision (`tests/bugs/known/repro/bare_keyed_stop_applies_twice.py`). Values beside a stop no longer
apply twice.

**Test:** `IdempotencyKeys.AGatewayThatCannotCheckAKeySendsABareStopAndNoOther`,
`Stops.WhoseKeyTheUnitCannotCheck…`, `RequestConditions.AStopsKeyIsCheckedLikeAnyOther`.

**Cost:** A keyed stop waits for the ledger: a few milliseconds, and 30 ms at most, or 0.3 s
if it sets other values too. A stop without a key does not. The first fix let a bare stop wait the
0.3 s as well, which the audit under load found; see
`IdempotencyKeys.ABareStopDoesNotWaitForAGatewayThatIsAway`.

**Attacked:** With the gateways cut apart. A bare keyed stop got through. One with a limit did not stop the turbine, which it did before this fix; it said `unknown` and what to send.
