# NEW-145: A keyed stop that is made anew can draw the id of its first attempt

**State:** fixed

**Found by:** a campaign of fresh seeds.

**Showed:** Seed 4361411653271648 broke P3: one id was applied twice. The stop was made anew after a cold start, which is what remains of
[KNOWN-5](known-5.md), and is still so.

**Cause:** Since that bug's last fix, the ids of one keyed stop differ in only 16 bits, which were drawn at random.

**Fix:** One of those bits is always the opposite of the first attempt's.

**Test:** `Stops.ThatAreMadeAnewCannotDrawTheIdOfTheirFirstAttempt`, and that seed.

**Cost:** None.

**Attacked:** The change was only read, and nothing was found.
