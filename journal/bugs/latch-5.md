# LATCH-5: With a dead gateway and a dead host, `restart --unproven` is refused

**State:** fixed

**Found by:** an independent test of the witness's fixes.

**Showed:** After the plant alone lost power, a gateway that had been up throughout answered `unheard`, with half a sentence. `confirm-locks --without-gateway` changed nothing.

**Cause:** The fix of [LISTED-2](listed-2.md) caused it. The silent replica may have shown the silent gateway a trip, and a gateway can be left out only during a hold.

**Fix:** A restart by cause takes `without_gateways`, or `--without-gateway N`, and the refusal names the gateway and that flag. The trail records who was left out. An operator may do this, as a restart by name lifts the same stops. Without the flag the refusal stays, since two dead machines look like two that are cut off together.

**Test:** `ALatch.ThatIsUnprovenIsRestartedWithoutADeadGatewayOnlyIfThatOneIsNamed` and `ALatch.WhoseCauseIsKnownIsSkippedThoughItsWitnessIsLeftOut`. Its first case passes once its restart names the gateway.

**Cost:** None.
