# LISTED-8: A keyed order can apply twice

**State:** open, tried

**Found by:** a review of the project's own record ([NEW-355](new-355.md), [KNOWN-5](known-5.md), [migration](../migration.md)). It has been reproduced.

**Showed:** Two bodies under one key, at gateways that were cut apart, were both `saved`. By the record, so is a retry after cycles went back or across the upgrade, and a bare stop may repeat. By O2 a keyed order applies once.

**Cause:** Each gateway decides a repeat anew (src/gateway/orders/idempotency.cpp), and claims are not bound to a generation.

**Fix:** In part. A retry after the cycles went back was reproduced with scripted units: another gateway sent it with the first attempt's expiry, which lay ahead again. A claim now names each unit's generation. If another one has begun before its expiry, the retry only asks, and is `unknown` unless the unit remembers it. A bare stop is then made as an unchecked one.

We hold that no fix is possible for the two bodies at a site with two gateways. They name different turbines, whose units share nothing, and the gateways cannot reach each other. Neither gateway can tell that from the other's death, in which it must go on serving keys. So either both apply, or one gateway's death ends keyed orders. With two gateways, only a third party that orders all keys could avoid that, which is a new capability, and a new point of failure. To try: with three or more, a majority orders the claims. O2 names this exception. Where the two bodies share a turbine, its unit takes only the first.

A bare stop that is repeated is the same bytes as a new one, and to drop it could leave a turbine running. A claim of the last release names no generation. The retry across the upgrade to format 12 has not been reproduced.

**Test:** `tests/open_bugs/cluster/one_key_applies_two_bodies_at_gateways_cut_apart.py`, for the two bodies. The fixed part has `AKeyWhoseCyclesComeAgain.CannotApplyInThem` and `AKeyWhoseCyclesComeAgain.StillStopsTheTurbineAsAStopThatIsUnchecked`.

**Cost:** A claim is about 11 bytes longer for each turbine. A repeat at a gateway that has yet to hear the unit only asks too.
