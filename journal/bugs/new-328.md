# NEW-328: A gateway may misdate a stop that it missed, if the site blacked out before it and a unit cold-started long after it

**State:** open, tried

**Found by:** review of [NEW-312](new-312.md).

**Showed:** In a unit test a gateway is down through two blackouts, and a stop latches between them. It dates the stop two hours early. That breaks
A5. By reading, it also misdates a stop after one blackout if a unit cold-starts more than 25 minutes later, if no unit decides as the gateway
starts, or if it was cut off from the array and not restarted. The last two need the stop to be over 25 minutes old when the gateway hears of it.

**Cause:** Stops are dated by their cycles, and the gateway knows only that no leap is later than the last cold start.

**Fix:** That of NEW-312 dates the cycles from 25 minutes before the last cold start on. For two blackouts no gateway can do better alone: one of
three hours and then one of an hour leave the same cycles, generations and clocks as the other way round, and the stop between them is two hours
apart. The other cases look like that one, or like a blackout of part of the site. It would take the anchors of a gateway that was up, if there was
one, and they are not shared.

**Test:** `ALateGateway.IsKnownToMisdateAStopBetweenTwoBlackouts`, as an expected failure.

**Cost:** None.
