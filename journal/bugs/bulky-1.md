# BULKY-1: A group whose library keeps 8 KiB for each turbine takes over 2 s to rejoin

**State:** open, tried

**Found by:** [a simulation of a group's rejoin](../one-host-for-a-group.md#rejoining).

**Showed:** Fifty replicas took 2.9 s at p99 with a state of 8 KiB, and 3.3 s with 16 KiB. That breaks P7. ROSCO keeps 1.3 KiB, and takes 0.5 s. The turbines are served meanwhile, by two replicas.

**Cause:** A link between two controllers carries two parts of a checkpoint in a cycle, whatever the library. The joiners use only one peer's link at a time, and parts that are on their way are asked for again.

**Fix:** In part. Each joiner fetched its checkpoint two or three times while its library started, which took 5.4 s. The planner cannot know a library's state, so a full fix needs a setting for its size.

**Test:** `tests/open_bugs/scenarios/large-checkpoints.toml`.

**Cost:** none
