# NEW-16: Gateways stop filling each other's energy gaps after both clocks were ahead

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** Both wall clocks were three days ahead past the end of a period, and were then corrected. A
gateway that was down after that did not catch up.

**Cause:** It asked only for periods after the last that it had merged, and that lay in the future.

**Fix:** A mark in the future is ignored, and it asks from the beginning again.

**Test:** `EnergyReport.GatewaysStillCatchUpAfterBothClocksWereAhead`.

**Cost:** None.

**Attacked:** Broke if the gateway was down from the correction until its mark was no longer ahead.
After a start it now asks for every period once more, which for a month's periods should take some
minutes in the background
(`EnergyReport.AGatewayCatchesUpThoughItWasDownUntilItsMarkWasNoLongerAhead`).
