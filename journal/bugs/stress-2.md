# STRESS-2: One slow host silences the healthy replicas on the other hosts

**State:** fixed

**Found by:** an independent test of the system under stress.

**Showed:** While one host kept stalling for 15 to 30 ms, replicas on the two sound hosts fell unsynchronized 506 times in 15 s, and 24 turbines missed 259 cycles. That breaks P18.

**Cause:** A frame is dated back by its wait at the sender, up to 20 ms. That date replaced the newer one of the turbine's sample, so the replica seemed to lack a fresh reading, and withheld its ballot.

**Fix:** Each of the four dates in `ArrayClock::observe` keeps the later value, unless that is over four cycles ahead, as after a jump of the oscillator. The same case then had no missed cycle, and no unsynchronized replica.

**Test:** `ALateFrame.DoesNotSilenceAClockThatHasJustReadItsTurbine`.

**Cost:** none
