# KNOWN-5: A bare keyed stop applies twice if a gateway cannot check the key and the unit does not remember it

**State:** open, tried

**Showed:** The repeat of a stop with a limit, at a gateway that had been down, overwrote a newer
limit.

**Cause:** Stops bypassed the ledger and the unit's check of keys.

**Fix:** A keyed stop takes the path of any keyed change, and from format 11 the unit checks it. If
the key cannot be checked, a stop with values is not applied. Each replica also remembers the last 16
keyed stops of its generation, for 59 minutes. A gateway asks about a bare stop first, and a repeat
gets the first revision. Only a stop that is not remembered is made anew, under the gateway's own id,
and its answer says that it may be the second. The campaign draws keyed stops.

**Remains:** A repeat still undoes a start that was saved in between, in two cases. The replicas may
have forgotten the stop, by a restart or for 16 later ones. Or the first attempt was itself unchecked,
so that they never saw its key, and the repeat reaches a gateway that is apart from that one
(`tests/bugs/known/repro/unchecked_keyed_stop_applies_twice.py`). That answer says that it may be the second, as
does any while a gateway is away or has recorded an unchecked attempt. Only if that record was lost with
its disk, or in a crash before it was written, is there no warning.

The first case has no full fix. With the only gateway that knows the key away, and the unit's memory
of it gone, a repeat and a new stop look alike to all that are left. So either some repeats apply, or
some new stops do not, and a second stop does less harm than none. The second case could be narrowed
if the new stop kept its key, and counted at the unit as an isolated use. That was not built: without
a claim to explain that use, the turbine would take no key for an hour.

**Test:** `IdempotencyKeys.AnUncheckedStopIsMadeOnlyWhereItsUnitDoesNotRememberItAndSaysSo`,
`AGatewayThatCannotCheckAKeySendsABareStopAndNoOther`, `AStopSaysThatItMayBeTheSecond…`,
`Stops.WhoseKeyTheUnitCannotCheck…`,
`RequestConditions.AKeyedStopIsRememberedInItsGenerationForNearlyAsLongAsItsKey`, `AStopsKeyIsCheckedLikeAnyOther`.

**Cost:** A keyed stop waits for the ledger: a few milliseconds, and 30 ms at most, or 0.3 s
if it sets other values too. One whose key cannot be checked waits up to 30 ms more for its unit.
A stop without a key does not wait. The first fix let a bare stop wait the
0.3 s as well, which the audit under load found; see
`IdempotencyKeys.ABareStopDoesNotWaitForAGatewayThatIsAway`.

**Attacked:** With the gateways cut apart. A bare keyed stop got through. One with a limit did not stop the turbine, which it did before this fix; it said `unknown` and what to send.

An unchecked stop whose outcome was unknown left no trace, so its repeat was made anew with no warning
even after the gateways had met. It is still made anew, and now warns.
