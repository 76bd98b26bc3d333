# NEW-237: In an upgrade, a keyed stop with a limit applies twice at the older gateway if the site token uses the same key after it

**State:** open, not reached

**Found by:** review

**Showed:** A token that the site token made gave a stop with a limit at the newer gateway. The site token itself then used the same key there.
The stop's repeat at the older gateway undid a later start, and overwrote a newer limit.

**Cause:** To an older gateway all those callers are one, and it makes any stop whose key has two claims that differ. By reading, the same
follows if the two builds claim a key at the same instant. And it forgets a key an hour after the first claim, whoever made that.

**Fix:** None beyond [NEW-236](new-236.md), which mends the case in which the other claim is first. The newer gateway would have to refuse the
site token's own order, even a bare stop, for another caller's key. The older build cannot be changed, and the gap ends with its upgrade.

**Test:** `tests/bugs/promises/repro/keyed_stop_applies_twice_in_an_upgrade_if_the_site_token_uses_its_key_later.py` with the previous release,
as an expected failure.

**Cost:** None.
