# LATCH-5: With a dead gateway and a dead host, `restart --unproven` is refused

**State:** open, tried

**Found by:** an independent test of the witness's fixes.

**Showed:** After the plant alone lost power, a gateway that had been up throughout answered `unheard`, with half a sentence. `confirm-locks --without-gateway` changed nothing.

**Cause:** The fix of [LISTED-2](listed-2.md) caused it. The silent replica may have shown the silent gateway a trip, and a gateway can be left out only during a hold.

**Fix:** The refusal is now a whole sentence, and a restart by name works. The refusal stays, since two dead machines look like two that are cut off together. What is open is a way to leave a gateway out of a restart.

**Test:** `tests/open_bugs/cluster/a_dead_gateway_cannot_be_left_out_of_a_restart.py`.

**Cost:** None.
