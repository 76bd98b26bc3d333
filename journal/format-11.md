# Format 11

An audit found that agreement held, and that much around it did not. Cycles, revisions and wall
clocks were compared across events that take them back, and a stop often had one copy. The fixes
needed new fields, and these were designed together. [bugs](bugs/README.md) has each bug.

| Added | Why | Bugs |
|---|---|---|
| a random id for each generation | two starts from the same disks begin in the same cycle | CORE-2, CORE-3 |
| the last revision that cannot have been used twice | now only tells a new unit from one that has run | KNOWN-2, NEW-37 |
| `Leap` | no unit decides before a cycle on its disks | CORE-1 |
| a hold, until `LocksConfirmed` | only the gateways can tell old disks from a power cut | CORE-12 |
| the unit's copy of the latch, each replica's own, `LostStop`, a ceiling, and `disk_failing` | the plant's disk had the only copy | KNOWN-3, KNOWN-11 |
| `stop` in each command | only the law carried a stop out | KNOWN-8 |
| the unit's format, at the turbine | lost disks lowered it | CORE-4 |
| an ordinal for each export order | a share did not say which order it came from | FARM-2 to 7 |
| the export cap, told to the law | a slow ramp of its own broke the limit | FARM-8 |
| receipts that cover the change | a reused id got another request's answer | KNOWN-15 |
| a move that admits its candidate, and the assignment that the turbine has saved | a move needed both other replicas to the end | KNOWN-9, CORE-6 |
| a lineage of the locks that a state has taken | a missed unlock looked like a lost lock | NEW-2, NEW-11 |
| an endorsement in heartbeats | no replica could be admitted without a sample | KNOWN-19 |
| a store's owner, and a tested disk in votes | disks were not what they seemed | SITE-1, SITE-4 |
| the generations that a disk held before, and a peer's in its heartbeat | cycles do not order two histories | NEW-35, NEW-54 |
| a drain's owner | any undrain ended anybody's drain | SITE-8 |
| the last release, at the turbine | an old disk gave a released stop back | NEW-55 |
| the keys that a replica has seen used, in its store | only gateways' disks had them | NEW-116, KNOWN-5 |

## Choices

**Revisions still repeat.** Skipping numbers at each cold start would have let a bare `if_revision`
work for ever. But nothing bounds the numbers that old disks have lost, so it would not be safe. A
condition now names its generation. One that names another, or none, is judged as if it had seen
nothing, so it may conflict needlessly, and the answer says what to send.

That narrows the frozen promise O3, which is a cost of the fix. A bare `if_revision` still overwrites nothing, but it is now
refused whenever the value has ever been set, even if only another value has changed since. Both halves cannot be kept.
Let a client see revision 3, let every disk be lost, and let others then set the limit as revision 1 and the speed as
revisions 2 to 4. A second client sees the new revision 3. Both send the same request for the limit. O3 demands that the first
is refused and the second is taken, and nothing but the generation tells them apart. A gateway could vouch for a unit that has had only one
generation, but not once its own disk may be lost too, and only until the site's first power cut. Numbers that never repeat
would need no second field, but would have to be drawn at random, and revisions could then not be compared across a cold start.
The console sends the generation, and `tidal status` prints both options.

**Every cold start is held**, and not only one that finds the turbine restarted. The narrower rule
needs the turbine to remember that it was confirmed, which one in format 10 cannot. After any other
cold start the turbine waits for a restart anyway. The price is that a restart needs an engineer
while a gateway is away.

**A unit leaps by itself**, and not with the whole array. Its four clocks step by a whole number of
cycles, so its phase stays. Waiting for the cycle could have taken days.

**A proposal had three bytes to spare**, and the new fields take about a hundred. It used to have
room for one request in any state. Now it has room once its pending orders have drained, which takes
three cycles at most. That matters only with a full law memory, six locks and parameters all at once.

## What all the fixes cost

e275f5e0 against 62f2880c, in turn, three runs each, on one VM with 32 cores of an AMD EPYC that ran
nothing else. Each run is `build/tidal drill scenarios/calm.toml`, and then `leaders-killed.toml`.
Every run kept every promise, and latched no stop. The last column is an earlier comparison, of b9568b87.

| | Before | After | Earlier: before; after |
|---|---|---|---|
| Calm: controller cores | 7.61, 6.70, 7.45 | 7.34, 7.43, 7.37 | 7.20, 7.07, 6.71; 7.44, 6.64, 7.95 |
| Calm: plant cores | 1.69, 1.41, 1.62 | 1.45, 1.50, 1.49 | 1.53, 1.54, 1.46; 1.59, 1.41, 1.67 |
| Calm: gateway cores | 0.87, 0.73, 0.80 | 0.85, 0.87, 0.87 | 0.79, 0.77, 0.71; 0.85, 0.74, 0.88 |
| Calm: unserved per million | 0, 0.4, 0 | 0, 0, 0 | 0, 0, 58; 0, 0, 0 |
| Calm: setpoint in effect, p99, ms | 45.4, 43.9, 44.4 | 44.9, 45.3, 45.1 | 44.4, 44.1, 43.9; 45.0, 43.8, 45.4 |
| Calm: memory of a controller, KiB | 273, 271, 271 | 293, 294, 294 | 271, 271, 272; 291, 290, 291 |
| Calm: steal, s | 50.9, 1.0, 8.5 | 1.6, 3.0, 1.5 | 11.7, 2.6, 2.2; 5.0, 0.8, 8.3 |
| Leaders killed: controller cores | 8.42, 7.32, 7.47 | 7.96, 8.36, 8.38 | |
| Leaders killed: missed for each | 0, 0, 0 | 0, 0, 0 | 0, 0, 0; 0, 0, 0 |
| Leaders killed: unserved per million | 0, 0, 0 | 13, 0, 0 | 0, 0, 0; 0, 0, 175 |
| Leaders killed: all reintegrated, p99, ms | 403, 403, 404 | 406, 402, 407 | 401, 403, 403; 406, 403, 404 |
| Leaders killed: setpoint answered, p99, ms | 27, 19, 20 | 27, 30, 25 | 21, 19, 24; 30, 19, 35 |
| Leaders killed: setpoint in effect, p99, ms | 48, 44, 44 | 51, 51, 47 | |

Steal raises the CPU time, and the older build met more of it. Between runs with little steal, the controllers
take about 10% more CPU, and 8% more memory. While leaders are killed, a setpoint takes about 7 ms longer. The 13
and the 175 were not traced. For the time to start, see [CORE-12](bugs/core-12.md).

Later, e275f5e0 against c8dc40f6, in the same way, with `calm.toml` alone. **The newer build's third run broke P4**, once, while the machine
withheld CPU ([NOISE-3](bugs/noise-3.md)). The other five runs kept every promise.

| | Before | After |
|---|---|---|
| Controller cores | 7.26, 6.73, 7.15 | 7.35, 7.02, 8.00 |
| Plant cores | 1.54, 1.44, 1.54 | 1.47, 1.43, 1.69 |
| Gateway cores | 0.78, 0.71, 0.76 | 0.83, 0.78, 0.89 |
| Unserved per million | 19.6, 0, 0 | 0, 0, 942 |
| Setpoint in effect, p99, ms | 44.2, 43.6, 44.2 | 45.0, 44.2, 47.2 |
| Memory of a controller, KiB | 272, 271, 272 | 304, 304, 314 |
| Steal, s | 8.6, 1.4, 23.2 | 1.6, 1.3, 35.6 |

Format 9 is no longer spoken, so a site must have raised its format to 10 before it upgrades. Most
fixes in the unit take effect only once the format has been raised to 11.

Format 11 was mended once more after 8d53ff1d, before any release: heartbeats have a new field ([NEW-54](bugs/new-54.md)), and the step
knows one more condition ([NEW-44](bugs/new-44.md)). So that commit cannot run beside a later one in format 11, though stores are as
they were. After 6e06aa6a it was mended again: the turbine's feedback and both stores have a new field each
([NEW-55](bugs/new-55.md), [NEW-116](bugs/new-116.md)), and a move voids an order to drain ([NEW-150](bugs/new-150.md)). So a later build refuses to start on
disks that those two commits wrote in format 11. Heartbeats and confirmations of locks then got a field each
([NEW-242](bugs/new-242.md), [NEW-266](bugs/new-266.md)), with no change to the stores. Format 10, which the
last release speaks, is unchanged.

## Seeds

Of 20,000 fresh seeds on 82d56edd, 11 failed, all on P4. Ten were [NEW-6](bugs/new-6.md), and pass
now. One was [NEW-18](bugs/new-18.md).

Of 20,000 more on 8b97e7c8, with lasting faults drawn too, 8 failed. Three are [NEW-53](bugs/new-53.md) and one is
[NEW-54](bugs/new-54.md). Two are [NEW-6](bugs/new-6.md), and the others [NEW-55](bugs/new-55.md) and [NEW-56](bugs/new-56.md).

Of 20,000 more on 9d83c80e, 2 failed. One is [NEW-57](bugs/new-57.md). The other, 1126713247416970, is
[NEW-62](bugs/new-62.md). Both were the checker's.

Of 20,000 more on 0a40c7a6, 2 failed. One is [NEW-145](bugs/new-145.md). In the other, 4361411653291464, the turbine's clock is stepped
forward during a stop, which then latches early, as in [NEW-6](bugs/new-6.md).

Of 20,000 more on 987d69b5, none failed.

Of 20,000 more on a294a134, 5 failed. Three were the checker's: [NEW-223](bugs/new-223.md), [NEW-225](bugs/new-225.md) and [NEW-226](bugs/new-226.md).
In 1882815525295247 and 1882815525307152 the turbine's clock is stepped forward around a stop, which looks like [NEW-6](bugs/new-6.md).

## Wrong guesses

- A turbine took its unit's copy of a stop in place of a newer stop of its own. An old restart could
  then have released the newer one. Two fixed seeds showed it.
- Members that refused a rival assignment adopted it one cycle later, once their own had a later
  date but was not yet announced. The first test of that passed even with the bug planted back.
- A keyed stop was made to wait for the ledger like any keyed change. The audit under load found
  that it then took 19 cycles while the gateways were apart.
