# DRAWS-1: A spare is given a replica whose host has just come back

**State:** open, not reached

**Found by:** a campaign of fresh seeds, in seed 3564333747405037.

**Showed:** A host had been silent for longer than `spare_after_s`. Its replica was reintegrated in cycle 799, and its move to the spare was decided in cycle 800. The checker reports P7.

**Cause:** Probably the note that decides the move was written just before the host was heard again (`may_have_returned` in src/core/unit/reconfiguration.cpp). It is not traced further.

**Fix:** None yet. To try: have the step drop the decision of an unordered move if the poll shows the old host's vote.

**Test:** `tests/open_bugs/scenarios/host-returns-as-its-move-is-decided.toml`. A change to the protocol changes what its seed does.

**Cost:** none
