# NEW-160: While the gateways are upgraded, a keyed repeat from a token that the site token made applies again

**State:** fixed

**Found by:** review

**Showed:** With one gateway of each build, the repeat of a limit at the other gateway overwrote a newer limit, both ways round.

**Cause:** Since [NEW-128](new-128.md), the two builds have different digests for such a token's key.

**Fix:** A gateway also looks for an older gateway's claim under the older digest. That does not show whose it is, so the key is
`key_unchecked`. Until the format is raised, it also writes claims under that digest which keep an older gateway from applying the key.

**Test:** `KeysInAnUpgrade.*`, and `tests/bugs/promises/repro/keyed_repeat_applies_twice_during_an_upgrade.py` with the previous release.

**Cost:** Two more entries for each such call until the format is raised. Such a repeat is `unknown`, or a 422, and not the first answer.
A bare stop is made anew, as in [KNOWN-5](known-5.md).
