# WRACK-4: The energy report can take back time that it has shown in a category

**State:** open, not reached

**Found by:** the trial `time_and_losses_go_to_their_categories`, which failed in three runs of three. It held in two of two at 2826b930.

**Showed:** A turbine started, generated and was limited. A later report had less time in `technical_standby` than an earlier one, and more in `partial_performance`.
The difference was 0.05 s in most runs, and 2.4 s in one. In another, a locked turbine gained 1 ms of `full_performance`. The sum of the times stayed right.

**Cause:** By reading, it is how gateways merge their spans. One span may cover several categories of a running turbine. When the other gateway's span replaces a part of it,
the rest keeps an even share of each category (`EnergySpan::part`), until that is replaced too. It does not show with one gateway.

**Fix:** None yet. A span that is still growing could be left whole until it ends.

**Test:** `tests/open_bugs/cluster/report_takes_back_time_from_a_category.py`.

**Cost:** none
