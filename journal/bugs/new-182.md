# NEW-182: A machine that came back in the middle of a key rotation deadlocked it

**State:** fixed

**Found by:** a tester of the operator's tools.

**Showed:** A host that had been left out came back after the first step. The others refused the second, which it would not understand,
and it refused that too, for skipping a step.

**Cause:** A machine skipped steps only if its peers refused its keys, and the keyring that it had missed no longer existed.

**Fix:** It works out the missed step from the two keyrings, and takes that first, if its peers know the new keys. Several such
machines may need a second reload.

**Test:** `Host.MachinesThatAreOneStepBehindInARotationCatchUpByAReload`, and
`tests/bugs/site/repro/machine_that_returns_in_a_rotation_blocks_it_for_good.py`.

**Cost:** none
