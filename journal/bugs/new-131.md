# NEW-131, NEW-147: The limit beside a stop with a key or an id can overwrite a newer one after a gateway's short hang

**State:** open, tried

**Found by:** a tester of a fix.

**Showed:** A gateway was paused for 1.4 s with a keyed stop and limit. When it woke, it stopped 32 turbines and put them back over a
newer limit. NEW-147 is the same in format 10.

**Cause:** An expired stop is issued again, for up to 1.4 s, and takes its values along. Every gateway must send the same successors,
whichever of them hung.

**Fix:** Only for a stop with neither key nor id, whose values are left out after a hang at any step. For the others, every gateway
was made to send a successor ahead of its values. That was undone: after any outage, with no hang, one order then made two revisions
and gave a wrong `previous`, which `system.PromisesHoldUnderLoadAndFaults` found. If only the gateway that hung left the values out,
its successor would be `saved` for a gateway that sent it whole, and under a new id the stop could apply twice and undo a start.
Sending a stop and its values as two orders avoids the case.

**Test:** `Stops.LeaveOutTheirValuesIfTheyExpiredWhileTheGatewayHung`, `Stops.WithALabelAreIssuedAgainWholeSoThatTheyMakeOneRevision`.
As expected failures, `values_of_a_keyed_stop_apply_when_its_gateway_wakes.py` and `values_of_a_keyed_stop_apply_late_in_format_10.py`
in `tests/bugs/promises/repro`.

**Cost:** None.
