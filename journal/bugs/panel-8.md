# PANEL-8: The trail hides a token's name, and shows late copies as refusals

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** A token's actions were listed under its owner alone. After a gateway's pause, the copies that had waited in it were listed as refused, though the other gateway had saved those orders.

**Cause:** The token's name was only in a tooltip. An entry did not tell a call that was wrong from one that this gateway could not take.

**Fix:** The trail shows "olga, by token scada". An entry for a call that was answered with 503 has `turned_away`, and the console says that another gateway may have taken it.

**Test:** `console/test/truth.test.ts`.

**Cost:** none
