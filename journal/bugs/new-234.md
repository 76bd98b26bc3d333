# NEW-234: A gateway that is given the older build after the raise still serves if the config has no `site_id`, and its export orders fail

**State:** open, tried

**Found by:** review

**Showed:** A limit of 0.4 MW through that gateway exited with 1, and was said to stand unconfirmed. The farm stayed at 1.2 MW, and both gateways
showed the limit as `unknown`. That breaks G6, and is left of [NEW-177](new-177.md).

**Cause:** The older gateway does not look at the units' format, and its orders have no ordinal.

**Fix:** None. We had a newer gateway give such an order again, with an ordinal. The operator was then told that a newer order had replaced it,
and with the newer gateway down the farm still stayed at 1.2 MW, so we took that out. The older build does refuse a config with a `site_id`,
which every new site has. The manual now has an upgraded site add one after the raise.

**Test:** `tests/bugs/site/repro/gateway_that_gets_the_older_build_after_the_raise_serves.py` with the previous release, as an expected failure.
Its control has a `site_id`.

**Cost:** None.

**Attacked:** On real processes at 854f2ecb, with the previous release, the script still shows the open bug. With a site_id, as the manual now says,
the older gateway refused to start.
