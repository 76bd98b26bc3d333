# RAISE-4: Over a path of 300 ms no law is switched, and sound replicas are blamed

**State:** fixed

**Found by:** an independent test of format 13 and the fixes that came with it.

**Showed:** The gateways' frames took 300 ms to the hosts. Setpoints were saved, but a switch of law failed with "one of its replicas lacks that law; finish the upgrade first". At 330 ms it said that a replica "is not reintegrated or has a failing disk". All three were sound and had the law, which is all that G10 asks. It showed in three runs of three, and not at 200 ms.

**Cause:** The fix of [FRAMES-1](frames-1.md) caused it; before it, the switch is made at 330 ms. `dated` in src/core/unit/replica_frames.cpp gives an engineer's order 30 cycles less its frame's round trip, while a request has 45. `failure_of` in src/gateway/link/reconfigurer.cpp knows no lapsed order, and so names a replica.

**Fix:** An engineer's order lives for 50 cycles, which is the most that a request may.

**Test:** `AWaitingOrder.ToChangeTheLawGetsThroughWhereARequestDoes`.

**Cost:** Of the 3 s that a change may take, a gateway sends its order for 1.8 s, and not 2.2 s.
