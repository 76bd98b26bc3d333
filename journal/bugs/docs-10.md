# DOCS-10: `tidal drain ctl-03` answers with "host 2"

**State:** fixed

**Found by:** the audit.

**Showed:** Names count from 1 and numbers from 0, so the answer seemed to be about another host.

**Cause:** The gateway worded it with numbers.

**Fix:** The answers to drains and moves use the names. Their JSON fields keep the numbers.

**Test:** `ADrainsAnswer.CallsHostsByTheirNames`.

**Cost:** None.

**Attacked:** `drain`, its refusal, `undrain` and `wait` all answered with the names.
