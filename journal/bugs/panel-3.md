# PANEL-3: With two hosts stalled, the console states three things that are false

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** The export panel said "This gateway does not have the order; set it again", the power tile showed "limit 0.0 MW", and `host_lost` said that its turbines run on two replicas.

**Cause:** A lone replica passes on its turbine's samples, but cannot vouch for its setpoints. The console took a turbine that was not silent for one whose setpoints were known.

**Fix:** The export status says `is_unheard`, and the console and `tidal export-limit` give that reason. A limit that is not known shows as unknown, in the tile and in history. The advice says what holds however many hosts are lost.

**Test:** `console/test/truth.test.ts`.

**Cost:** none
