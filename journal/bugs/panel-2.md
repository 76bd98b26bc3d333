# PANEL-2: A slow reconnect blocks every order for several turbines until a reload

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** When the stream took 150 to 380 ms to open, each such order was refused with "this page's count of cycles was off".

**Cause:** The page counted cycles from the earliest time at which a frame can have been written. That is the safe bound for staleness, but it dated orders ahead by the whole delay.

**Fix:** Orders are dated from the latest such time, which the quickest frame gives.

**Test:** `console/test/truth.test.ts`.

**Cost:** none
