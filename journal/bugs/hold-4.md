# HOLD-4, LISTED-41: A gateway's very old disk can hold a turbine that has lost nothing

**State:** open, tried

**Found by:** the trial `right_disks_need_nobody`, with seed 240850, on real processes.

**Showed:** No unit's disk went back, but a gateway got its own from nine cold starts before. Three turbines of eight waited for an engineer. That breaks P9 and P16, and loses no data. A confirmation takes that disk's locks, stop and lower limits again.

**Cause:** The fix of [HOLD-1](hold-1.md). A unit remembers eight ancestors, so an older entry looks like one from another branch.

**Fix:** Gateways keep [links of descent](../links-of-descent.md) in their ledger, and follow them past the unit's ancestry. A gateway with a very old disk gets the links from the others, and then vouches. It may object for the moment before that. The trial now holds with seed 971102, which showed the bug just before.

What remains: no ledger has the links, since every gateway's disk is that old, or the site has only one. The turbine is then held. To trust such an entry brings HOLD-1 back. To try: have a unit keep the links on its own disks, and give them on request. A lost latch is followed only along links from format 13, as format 12 does not say which ancestors a confirmation has joined.

**Test:** `AWitness.DISABLED_WithAVeryOldDiskHoldsNoTurbineForALockThatWasRemoved` shows the remainder. The fixed part has `AColdStart.IsNotHeldByAVeryOldDiskOfAGatewayIfAnotherHasSeenWhatCameSince` and `RandomHistories.WithLinksOfDescentHoldNoSoundUnitHoweverOldAGatewaysDiskIs`.

**Cost:** Each cold start of a unit adds about 70 bytes for each gateway to the accounts ledger, for good.
