# NEW-36: A host's death and a missed proposal, in the very cycle of a move, put a turbine out until an engineer comes

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** In a hand-back, one replica that stays dies just as the move is proposed. The one that leaves, or the leader, pauses for
25 ms. The unit never decides again, though two members and the new host are alive. That was 8 of 600 runs with both faults aimed at
the move. Outside a move, the turbine rides through them. `tidal force-cold-start` and a restart bring it back.

**Cause:** The leaving replica may accept its own exchange ([KNOWN-9](known-9.md)), but no value that builds on it. If it misses that
one proposal, the leader has already built on it. The new host does not count until the exchange is known to be decided.

**Fix:** Until its exchange is decided, the leader proposes nothing else and sends no Prepare, except for a cold start. It repeats the
proposal in each cycle. A follower takes it however old it is, and votes again if it has it already. No rule of agreement changes: the
model already allows any frame to come late or twice.

**Test:** `AMove.OutlivesADeathWhileTheReplicaThatLeavesIsAway`, and four entries in `tests/mutants/mended.toml`.

**Cost:** If no vote for an exchange arrives, the leader proposes no later cycle until one does.

**Attacked:** 2,000 hand-backs with a death and a pause or cut of 12 to 200 ms, both aimed at the move: 63 put the turbine out before,
and none now. Of 4,000 more, with loss and delay as well, one did. That is [NEW-43](new-43.md), which has another cause.
