# SEED-4: A figure without a sample reads 0, and a misspelt limit is refused only after the run

**State:** fixed

**Found by:** runs of the simulator at scale.

**Showed:** `curtail_effect_ms_max` read 0 when no site-wide order was saved, so it met any limit in `[expect]`. An unknown key there was reported after the whole run.

**Cause:** A percentile of nothing was zero, and `[expect]` was read only against the finished report.

**Fix:** Every percentile of nothing is null, and misses any limit. `sim` and `drill` refuse an unknown figure before they start, with status 2.

**Test:** `Expectations.AMisspeltFigureIsBadInput` and `SharedCores.LeaveNoFigureWithoutASampleAtZero`.

**Cost:** A script that reads `report.json` must allow for null.
