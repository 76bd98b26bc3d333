# WRACK-4: The energy report can take back time that it has shown in a category

**State:** open, tried

**Found by:** the trial `time_and_losses_go_to_their_categories`, which failed in three runs of three. It held in two of two at 2826b930.

**Showed:** A turbine started, generated and was limited. A later report had less time in `technical_standby` than an earlier one, and more in `partial_performance`.
The difference was 0.05 s in most runs, and 2.4 s in one. In another, a locked turbine gained 1 ms of `full_performance`. The sum of the times stayed right.

**Cause:** Where two gateways had observed the same cycles, the span of the one that had watched for longer replaced the other's. They read a turbine at different moments,
so that moved every change of category by up to a reading. And a span of a running turbine covered up to 20 s of several categories, of which each part got an even share.

**Fix:** A log keeps what it holds, and another span adds only the cycles that it lacks. Those get what that span has beyond the log's totals, and are joined to the span before them.
The first eight changes in a period now each end a span, however short it is. Only a gateway that began to watch too late to know what had stopped a turbine still takes the other's span, for the way back to power.
The trial still failed in its one run since, but nothing was taken back. One gateway had begun to read 29 ms before the other, which learned of that time in `technical_standby` 20 s later.
That is true, and E2 allows it, but the trial allows no gain in a second category. Either gateways must compare their records sooner after a start, or the trial must wait until they have.

**Test:** `tests/open_bugs/cluster/report_takes_back_time_from_a_category.py` no longer shows it. The test EnergyOfTwoWatchers guards the fix, and fails without it. The bug stays open until the trial holds.

**Cost:** Two gateways' times may differ for good, by a reading for each change. A gateway that takes a way back to power from the other also takes its times, which may differ by as much.
