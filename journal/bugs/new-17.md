# NEW-17: A repeat of `confirm-locks` also confirms a later cold start

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** One gateway was away, and an engineer confirmed a cold start's locks under an
`Idempotency-Key`. The unit cold-started again. The repeat under the same key ended the new wait too,
though nobody had checked the locks since.

**Cause:** The route ignores the header, and the order names no generation.

**Fix:** The order must give each turbine's generation as `if_generation`, with a key or without. A
turbine in any other goes on waiting, and is listed as `unknown`. `tidal confirm-locks` reads the
generations from the status when it is run.

**Test:** `MaintenanceLocks.AreNotConfirmedByARepeatOfTheOrderForAnEarlierColdStart`.

**Cost:** Interface: a call without the field is a 400 that says what to send.

**Attacked:** `tidal confirm-locks` was run against real processes with one gateway down, and restored the
lock before it confirmed. The console does not send this order. The command reads the generations when
it is run, so to run it again is a new order.
