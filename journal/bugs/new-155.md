# NEW-155: `Alt+Shift+S` stops nothing on a Mac

**State:** fixed

**Found by:** a tester of the fix of [DOCS-17](docs-17.md).

**Showed:** A key event like a Mac's stopped no turbine.

**Cause:** There, Alt makes another character of a letter, and a shortcut was known by its character.

**Fix:** With Alt, a key that gives no plain letter is known by its place on the keyboard.

**Test:** "stops by Alt+Shift+S on a Mac…" in `console/test/operating.test.ts`. The test makes the event: no real Mac was tried.

**Cost:** On a Mac, the character of those keys, such as Í, cannot be typed where they stop a turbine. With a Dvorak layout it is the key
in the place of QWERTY's S.

**Attacked:** Its own test passes in Chromium against a real array. Beyond that I only read it, and found nothing but its stated cost. No Mac was
tried.
