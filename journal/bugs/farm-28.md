# FARM-28: A receiver that sends a 1xx gets the first message for ever

**State:** fixed

**Found by:** the audit.

**Showed:** The first stop was sent again and again, and the second never: "it answered 103".

**Cause:** Only the first header of the answer was read.

**Fix:** Interim answers are skipped, within the same 10 s.

**Test:** `AnOutgoingPost.GoesByTheAnswerThatFollowsInterimOnes`.

**Cost:** none

**Attacked:** A real gateway posted to receivers that sent interim answers with a length or chunks, a byte at
a time, or followed by a 500 or a close. Each was judged by its final answer. A 101 failed, and an endless
stream of 102 timed out after 10 s.
