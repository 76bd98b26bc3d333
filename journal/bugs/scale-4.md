# SCALE-4: Orders fail on a path that silently drops large datagrams

**State:** open, not reached

**Found by:** independent drills and audits at full size, on a 32-core VM.

**Showed:** With an MTU of 576 at the hosts and the plant, and 1500 at the gateway, twelve `tidal set --all` at once left 22 and 30 of 72 orders unknown or expired. With one MTU everywhere all were saved, as they were under format 11. By O12 a unit takes about 1,000 changes a second.

**Cause:** Not traced. Probably requests are packed into datagrams that the path drops, as in [STRESS-1](stress-1.md).

**Fix:** None yet. To try: pack to each path's MTU.

**Test:** `tests/open_bugs/stress/orders_fail_on_a_path_that_drops_large_datagrams.py`.

**Cost:** none
