# ORDERS-5: A gateway that has not read its disk tells the others that it holds nothing

**State:** fixed

**Found by:** the audit.

**Showed:** While one gateway's disk was slow to open, both honoured a revoked token, and a key was
applied twice.

**Cause:** A gateway with a failing disk answered with an empty version vector, and both it and the
asker took that for having caught up.

**Fix:** A reply says `is_unread` until the file has been read. Such a reply counts as no answer,
for being current and for `caught_up_at`, and its gateway is not `in_touch`. A gateway is not
current before it has read its own file.

**Test:** `TwoGateways.DoNotCatchUpFromOneThatHasNotReadItsDisk`,
`HonourNoTokenUntilTheyHaveReadTheirOwnDiskOrAreTrusted` and
`BareLedgers.HaveNotCaughtUpWithOneThatCannotReadItsFile`.

**Cost:** A gateway that starts on a disk that it cannot open serves only the site token, until it
is trusted. An older build neither sends nor reads the flag, so the bug remains until both gateways
are upgraded.

**Attacked:** Three gateways, with both that had a revocation unable to read their disks, and then
one. The token was never honoured.
