# NEW-14: A locked turbine starts from disks that are older than the raise to format 11

**State:** open, tried

**Showed:** A site was upgraded and raised, and a turbine was locked. The hosts and the plant came
back with disks from before the upgrade, and the gateways were late. The turbine made 307 kW. This is
what is left of [CORE-12](core-12.md).

**Cause:** Such disks start the unit in format 10, whose state has no hold.

**Fix:** None. The gateways now [restore the lock at once](new-13.md), but nothing holds the
turbine while they are away. Replace the disk images of a site after raising its format.

**Test:** `tests/bugs/promises/repro/locked_turbine_starts_from_disks_of_format_10.py`, as an expected failure.

**Cost:** none
