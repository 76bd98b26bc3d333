# NEW-52: The checker misses an endorsement by a replica whose clock has jumped ahead

**State:** fixed

**Found by:** a campaign of seeds.

**Showed:** Seed 2943797189149132 breaks P7: "replica 1 joined before the other two had admitted it". Its trace shows that both had
endorsed it, three and four cycles earlier.

**Cause:** An endorser needs no synchronized clock. Both clocks were 2 s ahead, and the checker went by the cycle that each wrote down.

**Fix:** An endorsement also counts if its true time lies in a cycle before the admission.

**Test:** That seed, in `tests/sim/regression_test.cpp`.

**Cost:** none

**Attacked:** Its seed, 300 other seeds, and a scenario in which two clocks jump 2 s ahead as the third replica rejoins all passed
in the simulator. No endorsement was forged, so a false pass was not looked for.
