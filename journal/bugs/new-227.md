# NEW-227: A cut-off third gateway refuses a promoted engineer's unlock and token

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** It gave 403 by her old role. This was left of [NEW-222](new-222.md).

**Cause:** Two checks of the role are made after the router's.

**Fix:** They too ask the other gateways first, and answer 503 if they cannot know.

**Test:** `ThreeGateways.ForbidNoEngineersUnlockOrTokenByAnOlderRole`.

**Cost:** none

**Attacked:** On real processes at 28b0cccb I ran the fix's own script, once each way. The cut-off third gateway gave 503 to the promoted engineer's
lock, unlock and token, and with nothing cut they got 200, 200 and 201. I tried no further attack on this fix.
