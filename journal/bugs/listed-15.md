# LISTED-15: Synchronized clocks may be further apart than a slot

**State:** open, tried

**Found by:** a review of the project's own record ([clock-margin](../clock-margin.md), [time](../time.md), [NEW-272](new-272.md)). It rests on that record, and has not been reproduced since.

**Showed:** Replicas may be 8 ms apart, with slots of 1 ms. After a partial power cut, units stay an hour apart, and one that is under 100 cycles behind starts an order early. That breaks P5 and O4.

**Cause:** The bound is four slots, since a reading is as wide as its trip. Nothing brings units' times together. And a gateway sent no start cycle to a unit that was 15 to 100 cycles behind the one named.

**Fix:** In part. Such a unit is now given the cycle of its own that follows the named moment, and its result says `late`, so no order starts early. The rest stays. Clocks that read each other over trips of 3 to 4 ms cannot prove themselves within a slot, and a bound of 250 µs [latched every turbine](../clock-margin.md) on such a network. P5 promises the bound, which the config can narrow. To join units that are an hour apart is a new capability, and [NEW-272](new-272.md) has the ways that were weighed.

**Second reading:** The argument holds, though this is a limit of the network and no impossibility. The case adds 3 ms each way and demands 1 ms. A clock cannot tell a slow way out from a slow way back, so its error can only be proved to be under half the round trip. A site with faster links may set `clock_bound_us` to a slot or less. No command is wrong at either bound, since P1 to P3 rest on no timing. It is [an assumption](../../docs/promises.md#p5-an-unsynchronized-replica-is-silent) of P5.

**Test:** `tests/open_bugs/scenarios/clocks-part-on-a-slow-network.toml` shows what remains. `AChangeForSeveralTurbines.StartsNoEarlierThanNamedAtAUnitThatIsALittleBehind` guards the rest.

**Cost:** Such a unit starts up to about three cycles after the others.
