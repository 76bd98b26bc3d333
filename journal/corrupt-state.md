# One flipped bit stopped a turbine

**The problem.** P4 counts a replica with corrupt state as one failure. But only the ground state had a hash, and
`corrupt_state` flipped bits only there, so the tests tried just what was guarded. A review flipped the promised epoch
instead, and 51 of its 64 bits stopped the turbine. The replica tells the others of an epoch far in the future. They
believe it, their leader resigns in order to prepare a higher one, and nobody may prepare that until time has caught up.

| Option | |
|---|---|
| Check that values are plausible | It costs nothing, and also sees a bit that flips during a wake. Alone, it cannot see a promise that was flipped downwards, or a corrupted key or link |
| A checksum, and repair in place | A new incarnation keeps its clock, links and setpoints, and any of those may be what is corrupted. The only intact setpoints are on the disk, which the cycle's thread may not read |
| A checksum, and a new replica from the disk | It is an ordinary restart, which P7 already covers. It sees nothing that flips during a wake |

**We took the first and the last.** The shell takes a checksum of `Replica::regions` as the replica goes to sleep, and
compares it at the next wake. And no replica or actuator believes an epoch that the clock cannot have reached.

**Cost.** The checksum covers 7.9 kB of a replica in a quiet unit, and takes 610 to 640 ns with warm caches (200,000
calls on each replica of a `Rig`, on a busy machine). It is taken twice in a wake, and a unit wakes four times in a
cycle, so 400 turbines spend about 0.2 of a core on it. That is arithmetic: we did not measure it with cold caches.

**What each layer does.** In virtual time, with edits made as `tests/mutants/plant` makes them:

| One bit flips | Without the layer | With it |
|---|---|---|
| in the promised epoch of 400 leaders, unseen by the checksum | 321 turbines stop | no cycle is missed |
| the same, in 400 followers | 333 stop | no cycle is missed |
| anywhere, with epochs checked | of 300 runs, 18 break P7, 8 crash, 2 end in an error and 272 pass | 1,000 of 1,000 are found, and no cycle is missed (`Verbs.ABitFlippedAnywhere…`) |

`Findings.NoFlippedBit…` forges authentic frames with each bit flipped, from each replica. Of those 192 cases, 52 fail
without the replicas' check, and 52 without the actuator's. On real processes, a flip in all 400 leaders at once missed
no cycle in three drills, and the replicas were reintegrated in 71 to 77 ms (p99;
`Drills.AControllerWhoseMemoryChanges…` and the same event under `tidal drill`).

**Wrong guesses.**

- That a controller could restore its own cores before it made its next save thread. A replica that is restarting looks
  late, so its supervisor pinned it elsewhere meanwhile. Of 400 new save threads, 57 were left on one real-time core, 13
  of them on their own replica's. Now that thread chooses its own cores, and none is left so.
- That the checksum could be left to catch every flip. The state's own hash then found nothing in 3,000 seeds, though it
  is all that guards a step during a wake. So a plain `corrupt_state` bypasses the checksum, and only `anywhere = true`
  meets it.

**Not covered.** The process around the replica: its stack, the headers of its vectors, and the copy of the setpoints
that is being saved. Buffers that each wake fills anew, and what is only shown to people. And a bit that flips during a
wake, outside the ground state and the promised epoch, becomes part of the next checksum; the last row of the table
shows what such a flip may do.
