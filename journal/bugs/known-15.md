# KNOWN-15: A stop under a reused id is answered "saved" and not applied

**State:** fixed

**Found by:** the audit.

**Showed:** A stop with the id of a limit that had just been saved got that limit's answer.

**Cause:** A receipt held only the id.

**Fix:** From format 11 a receipt holds a hash of the id, the change and the expiry, and each answer
repeats that hash. The unit makes it, because only the unit knows exactly when its format was
raised. A gateway that hashed the id would apply a retry twice during an upgrade.

**Test:** `RequestConditions.AnIdThatIsUsedAgainNamesAnotherRequest`,
`…TakenInTheOlderFormatIsNotTakenAgainInTheNewer`,
`Stops.AreNotSavedByTheAnswersToAnotherRequestWithTheirId`.

**Cost:** Format 11; a unit in format 10 behaves as before. An id with another expiry is now always
another request.

**Attacked:** With the same id and expiry at the other gateway. The stop applied.
