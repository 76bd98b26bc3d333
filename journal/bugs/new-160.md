# NEW-160, NEW-211: While the gateways are upgraded, a keyed repeat from a token that the site token made applies again

**State:** fixed

**Found by:** review

**Showed:** With one gateway of each build, the repeat of a limit at the other gateway overwrote a newer limit, both ways round.

**Cause:** Since [NEW-128](new-128.md), the two builds have different digests for such a token's key.

**Fix:** A gateway also looks for an older gateway's claim under the older digest. That does not show whose it is, so the key is
`key_unchecked`. Until the format is raised, it also writes a claim under that digest, for which an older gateway refuses the key.
The first fix wrote two for most orders. An older gateway then made another token's stop with that key again, values and all (NEW-211).

**Test:** `KeysInAnUpgrade.*`, and `tests/bugs/promises/repro/keyed_repeat_applies_twice_during_an_upgrade.py` and
`tests/bugs/promises/repro/keyed_stop_applies_twice_in_an_upgrade_if_another_token_has_its_key.py` with the previous release.

**Cost:** One more entry for each such call until the format is raised. Such a repeat is `unknown`, or a 422, and not the first answer.
At the newer gateway a bare stop is made anew, as in [KNOWN-5](known-5.md). If another token has used the same key at the older gateway itself,
that one still makes any stop under it again.
