# NEW-21: The console's test on a phone can see the page move by one pixel

**State:** fixed

**Found by:** a test that failed on a busy machine.

**Showed:** Once, on a busy machine, `console.shift` found the Stop button one pixel higher than a moment before.

**Cause:** Probably the test's own swipe, whose momentum scrolls the page on in that direction. That is not proved: it did not
show again in six runs. No panel changed its height in those, and shifting the figures within their panels moved nothing.

**Fix:** The finger rests before it lifts, so the page has no momentum. The test demands what it did before.

**Test:** `console.shift`.

**Cost:** none
