# NEW-218: A keyed change that was refused applies at its repeat if every gateway has lost its disk

**State:** open, not reached

**Found by:** review

**Showed:** A keyed limit expired while two replicas were paused, and was `refused`. Both gateways lost their disks. The repeat was
then saved. That breaks O1 and O2, and is left of [NEW-116](new-116.md).

**Cause:** Only the gateways' ledgers tie a key to its first attempt. A replica saves the use of a key with the revision that it makes,
and a refusal makes none.

**Fix:** None. Two replicas would have to save each refusal of a keyed change before it is answered, which is a new kind of write.
Or else no keyed change could be taken for an hour at a gateway with a new disk, as at a new site.

**Test:** `tests/bugs/promises/repro/refused_keyed_order_applies_after_every_gateway_disk_is_lost.py`, as an expected failure.

**Cost:** None.
