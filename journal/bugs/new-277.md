# NEW-277: Beside a turbine of format 10 that has lost its disk, a unit may stay blocked, and cannot be forced

**State:** open, tried

**Found by:** a tester of the operator's tools.

**Showed:** The plant ran the previous release, and lost its disk in a power cut. One unit's hosts booted three seconds late. With all three replicas up, it was blocked as
`replica_missing`, and `tidal force-cold-start` failed. The turbine stays stopped, and nothing saved is lost.

**Cause:** The unit must leap past the cycles on its disks ([CORE-1](core-1.md)), and such a turbine drops that frame. The replicas step back to its time, and try again.

**Fix:** Only the reason is mended: the status has `cannot_leap`, and `tidal status --turbine` says to upgrade the turbine's interface. The unit then leaps and starts.
Two ways to start it were weighed, and not built. A force that skips the leap would begin before the cycles on the disks, where a saved stop is ignored (CORE-1).
And such a turbine steps only to two synchronized replicas, which they cannot prove themselves to be after a leap without it. That needs a third proof for the clocks.

**Test:** `tests/bugs/site/repro/unit_cannot_leap_beside_a_turbine_of_format_10.py`, as an expected failure. It needs the previous release as `OLD_TIDAL`.
For the reason, `EveryScreen.SaysThatAnOlderTurbineMayBeWhatBlocksAColdStart`, which fails without it.

**Cost:** none

**Attacked:** Run on real processes with the previous release's plant. The blocked unit's status had `cannot_leap`, and `tidal status --turbine` said
to upgrade the interface. Once that was done, the unit started with its saved limit and no force.
