# LISTED-68: The documents disagree with each other

**State:** open, not reached

**Found by:** a review of the project's own record ([docs/shift.md](../../docs/shift.md), [docs/api.md](../../docs/api.md), [docs/records.md](../../docs/records.md), [CHANGELOG.md](../../CHANGELOG.md)). It is confirmed in the code.

**Showed:** `saved` is "on three disks", or on two and a gateway's. A gateway "never brings a removed lock back", but see [HOLD-4](hold-4.md). Records outlast a hung disk for 5 s, or for 40. That breaks T8.

**Cause:** Each was changed in one place only.

**Fix:** None yet. To try: state each fact once, as the code has it.

**Test:** None yet. It is a fault of wording, which no program judges.

**Cost:** none
