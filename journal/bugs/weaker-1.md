# WEAKER-1: Five promises are weaker than in 793f886a, and are neither restored nor accepted

**State:** open, tried

**Found by:** an independent comparison of the two releases' promises.

**Showed:** They are the last table of [the list of promises](../../tests/system/PROMISES.md#weaker-than-in-an-earlier-release).

**Cause:** Most came with the design of [the turbine's log](../sample-log.md).

**Fix:** A second reader accepted two of the first seven rows, and half of a third, as designed for safety or for the brief. The rest are side effects of designs for load or availability, or need a new capability, and none is restored.

**Test:** Three rows have a case on the real programs.

- P14: `tests/open_bugs/unit/a_law_with_hidden_state_runs_on.py`. It switches over HTTP, since `tidal law rollout` refuses that law after a trial.
- T13: `tests/open_bugs/unit/an_answer_takes_longer_than_in_an_earlier_release.py`.
- G6: `tests/open_bugs/unit/a_host_of_this_build_cannot_join_a_site_on_format_11.py`.

For P4 and P7 we tried two, and kept neither. Two hosts that restart in turn while the plant is paused no longer cause a cold start. A host that is cut from the plant, beside a dead one, stops the turbine in 793f886a too. We have no case for the takeover of X6, or for the law's memory.

That a gateway with a lost or old ledger raises nothing is promised again, as part of X5. `ExportLimit.IsNotRaisedByAGatewayWithALostOrOldLedger` plays 20 such histories, and none raised the output. But such a gateway showed its old limit from a unit's first report of a later order until its loop's next round, at most 0.2 s later. It now shows `unknown` at once, which `ExportRoutesTest.ShowsNoReplacedLimitFromTheMomentThatAUnitReportsALaterOne` holds.

**Cost:** none
