# LISTED-11: After two histories, a confirmation could keep the earlier law or parameter

**State:** fixed

**Found by:** a review of the known limits.

**Showed:** The turbine was switched off, but its next start used the earlier value.

**Cause:** Where its dates could not order two values, the confirmation kept one all the same, and only switched the turbine off.

**Fix:** As for [LISTED-1](listed-1.md): it shows both, and needs `--choose witnessed` or `--choose present`. The audit trail has the choice. That was not the whole fix: it missed a unit that was never configured, which [LATCH-3](latch-3.md) mends.

**Test:** `AColdStart.FromAnotherHistoryStaysHeldUntilTheEngineerChoosesItsParameter`, `RandomHistories.LoseNoWitnessedOrderAndHoldNoSoundUnit`.

**Cost:** One more command after two histories with different values.
