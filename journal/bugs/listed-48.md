# LISTED-48: An audit empties the second gateway's disk before the first has caught up

**State:** fixed

**Found by:** a review of the project's own record.

**Showed:** Two overloaded audits lacked about 1,300 and 4,402 entries of the trail. An independent test then lost none of 490,000 orders under a flood, but saw an emptied gateway take 11 to over 60 s to catch up.

**Cause:** The harness was wrong. After 8 s without a recovery it noted a finding and went on, so it could destroy the only copy. The two audits' records are gone, so that this is what happened in them is likely, and not proven. TRACED-3 is a separate, smaller loss in the product.

**Fix:** A recovery that takes over 8 s is still a finding. But no fault follows until it has come, and after two more minutes the run ends with an error.

**Test:** `tests/system/harness_test.py`, in `ASlowRecovery`.

**Cost:** none
