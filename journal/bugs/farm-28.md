# FARM-28: A receiver that sends a 1xx gets the first message for ever

**State:** fixed

**Showed:** The first stop was sent again and again, and the second never: "it answered 103".

**Cause:** Only the first header of the answer was read.

**Fix:** Interim answers are skipped, within the same 10 s.

**Test:** `AnOutgoingPost.GoesByTheAnswerThatFollowsInterimOnes`.

**Cost:** none
