# NEW-42: In format 10, a forced cold start can start a turbine whose lock is only at a gateway that is away

**State:** open, not reached

**Showed:** A lock was recorded at one gateway alone. The site came back with older disks, and without that
gateway and one host. The status gave only `replica_missing`, an engineer forced the cold start, and the
turbine made 357 kW. This is what is left of [NEW-14](new-14.md).

**Cause:** A block has one reason, and the disks' comes first. The force lifts the wait for the locks too,
though the engineer was never shown it. In format 11 the turbine is held after a forced start.

**Fix:** None yet. The force should name the reason that it overrides, and the unit then be blocked as
`locks_unconfirmed`. Raising the site to format 11 avoids it, unless the disks are from before that.

**Test:** `tests/bugs/promises/repro/forced_cold_start_in_format_10_starts_a_locked_turbine.py`.

**Cost:** none
