# NEW-36: A host's death and a missed proposal, in the very cycle of a move, put a turbine out until an engineer comes

**State:** open, not reached

**Showed:** In a hand-back, one replica that stays dies just as the move is proposed. The one that leaves, or the leader, pauses for
25 ms. The unit never decides again, though two members and the new host are alive. That was 8 of 600 runs with both faults aimed at
the move. Outside a move, the turbine rides through them. `tidal force-cold-start` and a restart bring it back.

**Cause:** The leaving replica may accept its own exchange ([KNOWN-9](known-9.md)), but no value that builds on it. If it misses that
one proposal, the leader has already built on it. The new host does not count until the exchange is known to be decided.

**Fix:** None yet. The leaving replica cannot simply vote on, since the third may be deciding with the new host by then. Nobody should
build on an undecided exchange, and a takeover should propose it again however old it is. That changes agreement, so it needs the
models first.

**Test:** `tests/bugs/core/repro/death_and_missed_proposal_in_a_move.py`, as an expected failure.

**Cost:** none
