# PANEL-7: A limit's field ignores keys, loses its value on Cancel, and keeps it for the next turbine

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** All three, on the page of a turbine. Keys were ignored after a dialog had been closed with the mouse.

**Cause:** The field was emptied when the question was asked, and never when the turbine changed. Chromium gives the focus back to a field without its caret.

**Fix:** The field is emptied when the order is confirmed, and when the chosen turbines change. A dialog that closes focuses the field anew.

**Test:** `console/test/truth.test.ts`.

**Cost:** none
