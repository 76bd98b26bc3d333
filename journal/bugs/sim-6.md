# SIM-6: The checker stops comparing clocks for as long as a second fault lasts

**State:** fixed

**Found by:** the audit.

**Showed:** With a follower dead, a clock step of 1 µs hid a synchronized clock that was 50 ms off seven seconds later.

**Cause:** The cycles in which a wrong clock cannot be detected ended with the other node's outage, which may be never.

**Fix:** They end when the node whose clock was faulted is back, unless that node is paused. Clocks are still compared only every 50 ms, so a shorter breach can go unseen.

**Test:** `FalsePasses.AWrongClockLongAfterAClockFaultWhileAReplicaStaysDead`.

**Cost:** none

**Attacked:** With a host dead and two clock steps of 1 us, a clock forged to be 50 ms off broke P5. With a lasting drift of 1 ppm
in place of the steps, the same forgery passed as held; the manual admits that clocks are then not compared, but the verdict does
not say so.
