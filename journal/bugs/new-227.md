# NEW-227: A cut-off third gateway refuses a promoted engineer's unlock and token

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** It gave 403 by her old role. This was left of [NEW-222](new-222.md).

**Cause:** Two checks of the role are made after the router's.

**Fix:** They too ask the other gateways first, and answer 503 if they cannot know.

**Test:** `ThreeGateways.ForbidNoEngineersUnlockOrTokenByAnOlderRole`.

**Cost:** none
