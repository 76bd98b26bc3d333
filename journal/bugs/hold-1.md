# HOLD-1: A gateway's slow clock can hide an order that was given to old disks

**State:** fixed

**Found by:** trials of wrong disks and wrong clocks on real processes.

**Showed:** A unit, its turbine and one gateway start from old disks, while the other gateway is away. The first gateway's wall clock is an hour behind. It saves an order in the hold. The newer disks are then put in, both gateways vouch, and the turbine starts without that order.

**Cause:** That gateway has never seen the newer disks' top, so it dates the order by its clock alone, and the date is lower.

**Fix:** A unit's state names the generations that it descends from. A gateway whose entry is on another branch compares values, whatever the marks say. See [the journal](../witness.md#descent).

**Test:** `AWitnessWithASlowClock`, in `tests/gateway/witness_test.cpp`.

**Cost:** A gateway that gets a disk from more than eight cold starts ago, just as a unit cold-starts, can hold that turbine for an engineer: [HOLD-4](hold-4.md).
