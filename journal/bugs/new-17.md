# NEW-17: A keyed repeat of `confirm-locks` also confirms a later cold start

**State:** open, not reached

**Showed:** One gateway was away, and an engineer confirmed a cold start's locks under an
`Idempotency-Key`. The unit cold-started again. The repeat under the same key ended the new wait too,
though nobody had checked the locks since.

**Cause:** The route ignores the header, and the order names no generation.

**Fix:** None yet. The order should name the generation that the engineer saw, and a keyed one should
need it, as in [NEW-9](new-9.md).

**Test:** `tests/bugs/promises/repro/keyed_repeat_confirms_a_later_cold_start.py`.

**Cost:** none
